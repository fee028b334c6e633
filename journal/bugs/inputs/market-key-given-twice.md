# A `market.json` that gave a price twice was read as the last

**How it showed.** A file had `shortage_price` as 5000 and then as 20. `tieline solve` took the second without a word, and left 595 MW unserved.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** Go's parser lets the last of two keys win.

**Fix.** A key that is given twice is an error.

**Test.** `TestAMarketThatGivesAPriceTwiceIsTurnedAway`.

**Cost.** None.
