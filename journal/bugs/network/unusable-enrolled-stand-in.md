# An enrolled stand-in that cannot be used has intervals refused (open)

**How it shows.** A newcomer drafts its own admission, encrypts rubbish in place of its stand-in, and stays away. Every interval is refused, with its name, until it answers or the pool removes it.
A member could also enrol lines that cannot be held beside those that it has signed, or tune a loop in a pool that allows capacitors under no pledge.
By reading, the bound on compensation does not see a capacitor that is open in the file and closed by an input. That has not been tried.

**Found by.** Whoever built [enrolled stand-ins](../../decisions/enrolled-stand-ins.md), by asking what a liar could do with them.

**Cause.** Those who consent may not see a stand-in, so only `assemble` and `propose` check it.

**What was weighed.** None of these was built.

| option | why not |
| --- | --- |
| Open the region's ties if its stand-in cannot be used. | That is a dispatch for another grid, and agents cannot check the replicas' reason. |
| Have a replica turn down an amendment that it cannot read. | Any party may spread an amendment, and it counts once it has the consents. |
| Have a majority of the replicas sign each draft that enrols a stand-in. | It is the one to build. It adds a step to every such amendment, and needs the replicas' operators to make one. |

**Test.** `TestANewcomerThatDraftsItsOwnAdmissionStopsNothing` is expected to fail.

A second look weighed treating such a stand-in as one whose ties are open, which a liar could enrol anyway. Auditors could check that of rubbish under the right key. They could not of a key that is wrongly wrapped,
which a clerk can do to an honest region, and a refusal would then become a dispatch for another grid. Half a cure stops no liar, so nothing was built.
