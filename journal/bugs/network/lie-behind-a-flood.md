# A leader could keep an agent from showing a lie until the round was certified

**How it showed.** A leader sent an agent eight headers that no turn allows, and then a second header for the round under way, with other prices. The others certified the true
round, and the leader was named 21 ms later. Nobody acted on the lie, but it was not caught in its round.

**Found by.** The review of 582b9f50.

**Cause.** An agent shows only eight unsigned headers of one replica each second, so that a flood cannot fill its line. It cannot tell which of them conflicts with what the others were sent.
By the same token it never showed a header that had first come inside a false certificate, since that was no longer news.

**Fix.** No larger ration would do, since a leader has 100,000 round numbers for each earlier turn. So the agent and the witnesses share the work. Whatever the ration, and however
the headers came, the agent shows two of those beyond the certified round. A witness therefore sees either the lie or two other headers. In the second case it shows the true header
to each agent that has not answered, and waits 0.3 s before it signs. An agent that holds both sends the proof, which has no ration.

A lie that reaches an agent after the certificate, or one that is late or cut off, is still proven only afterwards. No protocol can prevent that.

**Test.** `TestRoundIsNotCertifiedWhileAnAgentHoldsAnotherHeaderThatItMayNotShow`, `TestNoFloodOfHeadersKeepsALieFromBeingProvenInItsRound`, `TestASpentRationHidesNoHeaderThatCouldBeCertifiedNext`,
`TestAHeaderIsShownHoweverItFirstCame` and `TestAWitnessShowsTheHeaderToAnAgentThatAFloodMayHaveMuted`.

**Cost.** In format 2 a replica may send an agent a bare header. A hostile replica can make an agent show two more headers for each certified round.
If an honest leader has dropped two rounds since the last certificate, its next waits up to 0.3 s for any agent that is missing.
