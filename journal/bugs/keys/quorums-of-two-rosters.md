# Two dispatches could be saved for one interval when regions joined or left

**How it showed.** In the simulator, four operators took in three more, and the amendments reached only one side of a split network. With one lying replica and one lying agent, each side saved its own dispatch, and both verified. With six joiners no agent had to lie.

**Found by.** The review of 582b9f50.

**Cause.** A roster votes as soon as a party has it, and nothing compared its quorum with earlier ones. Two quorums share *q*₁ + *q*₂ − *u* agents, where *u* are in either roster, and all of those could be faulty. Neither the formal model nor the signer's hostile caller made an amendment.

**Fix.** `signer.Review` holds a draft against every roster back to the newest whose agents have confirmed an outcome, by each roster's own allowance for faults. Only its result can sign a consent, and the commands, the demo and the simulator all go through it. A first cure lay in the command alone, and also trusted a refusal that only the replicas had signed. `pool propose` makes the check first, and `--outcome` lets an operator with no data consent. A rule of the protocol was tried too, and dropped: a stopped pool may lack its old quorum, and could then never be amended.

**Test.** `TestAmendmentInAnOpenIntervalCannotHaveTwoDispatchesSaved`, `TestAmendmentsThatAddRegionsCannotSaveTwoDispatches`, `TestConsentKeepsWhatAHighQuorumPromises`, `TestNoCallerGetsTwoOutcomesByAmendingThePool`, and six cases in `model/cases`.

**Cost.** A pool of 40 can add or remove only two regions for each saved interval, and a swap takes two amendments. Changes of keys are not affected.
