# Past bids were called gone while they were being fetched

**How it showed.** After a takeover, a read of a past interval got 503, then 410, then 200.

**Found by.** A test that checked a record of requests against the promises, on real processes.

**Cause.** A reader of the vault reported a gap only if the write before was missing when it asked. One that arrived just after the scan had passed its place was neither read nor missed.

**Fix.** A write that the scan should have met, and did not, is a gap even if it is there by now. The answer is 503.

**Test.** `TestAWriteThatArrivesBehindAReadersBackIsNotPassedOverInSilence`.

**Cost.** None.
