# A DELETE that named one list in its query deleted them all

**How it showed.** `DELETE /v1/regions/R/inputs/N?list=outages` got 204, and took back the interval's loads and offers with its outages.

**Found by.** A tester, on real processes.

**Cause.** A list is named in the path. Only a `PUT` looked at its query, and it already turned away anything but `?after=`.

**Fix.** No request that changes something passes over a query. A `DELETE` that has a query or a body gets 400, and is listed among the inputs that were turned away.
A `POST` to a replica that has a query gets 400 too, since `?dry_run=1` on an amendment would have made it for good.

**Test.** `TestADeleteThatNamesItsListInTheWrongPlaceDeletesNothing` and `TestAQueryThatIsNotKnownChangesNothing`. `TestAMisspeltAfterIsNotPassedOver` was there already.

**Cost.** A client that adds a query or a body of its own to these requests must stop doing so. That includes an empty body that is sent in chunks.
