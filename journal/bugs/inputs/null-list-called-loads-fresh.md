# A list that was `null` got 204, and called old loads fresh

**How it showed.** A desk sent `{"outages": null}` to call off a planned outage. It got 204, but the line was dispatched as out of service. The dispatch also dated the region's loads from that interval, though their feed was dead.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Go and Python write `null` for an empty list that was never made, and JavaScript writes it for NaN. The agent read it as if the field had been left out. That request was therefore `{}`, which says that the loads have not changed.

**Fix.** A request with `null` anywhere in it gets 400, as the API's schema has always said.

**Test.** `TestNullIsNotTakenForSomethingThatWasLeftOut`.

**Cost.** A feed that wrote `null` for what it did not mean to change must leave that out.
