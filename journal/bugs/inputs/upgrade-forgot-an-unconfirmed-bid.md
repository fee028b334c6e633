# An upgraded agent called its inputs lost, with every disk whole

**How it showed.** A bid of 55123b86 had a change that was still on its way. The agent was stopped just after the save, and sat out on the new program.

**Found by.** A test that checked a record of requests against the promises, on real processes.

**Cause.** That program notes such a bid in `data/inputs-pending`, which the new one did not read.

**Fix.** It reads that note as it does its own mark, and writes it until the switch, for an agent that goes back.

**Test.** `TestAnUpgradedAgentKnowsThatItsLastBidHadAChangeThatWasNeverConfirmed` and `TestFormat3sProgramIsLeftItsNoteOfAChangeThatWasOnItsWay`.

**Cost.** One small unsynced write for such a bid.
