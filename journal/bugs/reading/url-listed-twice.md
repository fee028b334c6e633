# A replica whose URL was listed twice counted as a majority

**How it showed.** By reading, and then in the test below. A client was given one replica's URL twice, and confirmed on that replica's word alone that there was nothing newer.

**Found by.** A tester of the clients and connectors, by reading.

**Cause.** The client counted answers, and not replicas.

**Fix.** It asks each URL once. Two different names for one machine still count as two, since a client cannot tell. Our first cure let a replica that enrolled another's URL, with a slash at its end, hide that one's token. A second tester found that, and tokens now go by the URL without the slash.

**Test.** `TestAReplicaThatIsListedTwiceIsNoMajority` and `TestAReplicaThatTakesAnothersURLDoesNotCostThatOneItsToken`.

**Cost.** None.
