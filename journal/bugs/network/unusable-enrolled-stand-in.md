# An enrolled stand-in that cannot be used has intervals refused (open)

**How it shows.** A newcomer tunes a line so that a loop through several regions resonates, and stays away. Every interval is refused, and the reason names the capacitor.
That lasts until a neighbour opens a tie of the loop, the newcomer answers with another line, or the pool removes it.
A member that drafts its own amendment can also encrypt rubbish, or enrol lines that cannot be held beside those that it has signed. Only an amendment, or its return, ends that.
Replicas on new folders cannot read an older stand-in either. If most are new, an amendment that needs one has intervals refused while its region is absent.

**Found by.** Whoever built [enrolled stand-ins](../../decisions/enrolled-stand-ins.md), by asking what a liar could do with them.

**Cause.** Those who consent may not see a stand-in. `assemble` checks all the founders' together, but `propose` has only those of its own amendment.

**What was weighed.** None of these was built.

| option | why not |
| --- | --- |
| Open the region's ties if its stand-in cannot be used. | That is a dispatch for another grid, and agents cannot check the replicas' reason. |
| Have `propose` refuse a region whose own capacitors could cancel a loop. | [A check by each region alone](../../decisions/take-back.md) refused 21 of 49 honest cuts. It also misses a line that is tuned to another's capacitor. |
| Have a majority of the replicas sign each draft that enrols a stand-in. | That would cure the first two. It adds a step to every such amendment, and needs replicas up to make one. |

**Test.** `TestANewcomerThatEnrolsAResonanceStopsNothing` is expected to fail.
