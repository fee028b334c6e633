# An amendment destroyed a sealed bid, or kept one above the new cap

**How it showed.** An amendment came while a dispatch was being sealed. With a new line, the saved interval's bid was lost. With an offer cap and a late outcome, every agent said that its inputs were lost, and the pool stopped.
An agent that learned of a cap of $30 just after an opening was dispatched at $47.20.

**Found by.** Tests of the amendments.

**Cause.** The store had one bid for each interval. It replaced that for new equipment, reused it for a new cap, and deleted it when the agent left an interval in round 0, to which an amendment puts the round back.

**Fix.** The agent asks for its data again under each roster. Each bid is made from the inputs that the interval opened with, and the earlier ones stay in the vault as rivals until the saved commitment picks one.
A start keeps as a rival the bid that the last run may have made. Only an interval that the clock has not reached is released.

**Test.** `TestASealedBidOutlastsAnAmendmentThatStartsItsIntervalOver`, `TestAnOpenIntervalIsBidUnderEachRostersCap`, `TestABidThatWasNeverWrittenDownOutlastsWhatChangedWhileTheAgentWasDown` and `TestAnAmendmentHasTheOpenIntervalBidAfresh`.

**Cost.** One more write when an interval is bid twice. A list that the cap changes is also stored as it was offered.
