# After the upgrade, an honest agent's result of format 1 could convict it

**How it showed.** With the program of 582b9f50, a certified round told an agent that an interface was overloaded and had the same price at both its limits. The prices cancel, so the agent converged and signed its result.
That program finds nothing wrong with the report. This one took it for a proof of contradiction. No honest witness countersigns such a round, so it takes a majority of lying replicas.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Format 2 lists such an interface twice, and format 1 once. A reader worked the list out again by the new rule. No recorded round showed it, since no honest leader of format 1 priced both limits of an overloaded interface.

**Fix.** The list of a result is worked out by the rule of its roster's format.

**Test.** That report is among those of `TestAProofOfFormat1GetsTheVerdictThatItsOwnProgramGave`.

**Cost.** None.
