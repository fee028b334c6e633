# A step that passed while the agent was away locked good files out

**How it showed.** With `max_jump_mw` at 10, an agent was down for four intervals, in the second of which a load truly rose by 15 MW. Its start turned `loads.csv` away for that step, though it was long past and five jumps were allowed by then.
The region was dispatched on its old loads, as stale, until somebody wrote the file again. A restart did not help.

**Found by.** A tester, on real processes, while attacking [an earlier cure](files-judged-again.md).

**Cause.** A start judges the files before the agent has caught up, and so takes the interval after its last bid for the next one. That cure made such a verdict final. An agent that was only cut off did the same.

**Fix.** A verdict is provisional if the agent has not caught up since its start, or if the clock has gone beyond the interval that it takes for the next one. It is then not stored.
Once the agent has caught up, the files are judged once more if it was indeed behind, and the verdict becomes final if it was not. One that was final before a start stays so.
Our first cure also took an agent for behind that had merely not bid in the open interval, and a tester had a typing error get in so.

**Test.** `TestAStepThatPassedWhileTheAgentWasAwayDoesNotLockItsFilesOut`, `TestATypingErrorThatComesJustAfterTheOpeningDoesNotGetInByItself` and `TestCatchingUpGivesATypingErrorOnlyTheJudgementThatItWasOwed`.

**Cost.** Files that are written while their agent is behind are allowed the jumps of the moment at which it catches up, as if they had been written then.
In a pool that runs on demand, an agent that is cut off cannot tell that it is behind. Its verdict is final, and the files must be written again.
