# `solve --correct` took what no agent could have bid

**How it showed.** An offer of $4,000 under a cap of $1,000 was dispatched. An obligation in an unknown zone was dropped, and of a bus given twice the last row counted.

**Found by.** A test of disputes.

**Cause.** Those checks are the agent's store's, and a rerun only decoded the body.

**Fix.** It calls them, through `inputs.CheckCorrection`.

**Test.** `TestACorrectionThatNoAgentWouldTakeIsRefused`.

**Cost.** None.
