# A false update that no witness had checked left no proof (mended for prices)

**How it showed.** A leader told everyone the same lie, and every replica was killed within 0.1 s. Nobody acted on the lie, but for 2 of 5 such lies nobody was named, and on a busy machine for most.
A liar needed no crash, since it could send its round to the agents alone.

**Found by.** The outside rig's scenario `lie-then-crash`, on real processes.

**Cause.** The proof was the whole round with its reports, which only the witnesses are sent. The agents showed its header afterwards, but one header proves nothing.

**Fix.** From format 4 the agents [hand back what they were sent](../../../docs/protocol.md#evidence-that-comes-late). The slices of a region and its neighbours convict if a boundary price does not follow from the rest.
So does one region's part of a dispatch, if its prices are not those of its boundary values.

The check of slices is part of the measure that a leader takes before it issues an update, at a tenth of the proof's tolerance. So no hostile report can make an honest update convict. The proof of a part uses
a check that every replica makes of each report, with a thousand times the tolerance. Neither rule concerns which headers may be signed, so the formal models are unchanged.

**Cures that lost, on paper.** A witness could store each round on arrival, which does not help if it is killed first, or is sent nothing. The whole round could be put together from the slices,
but that takes every agent, the list of pairs and the absent regions' slices, which no agent has.

**A second failure of that scenario** was a lie "proven only after a later round began". In both runs that we traced, both witnesses had the proof over 0.4 s before that round. Each had found it while its links to the other replicas were down.
The rig looks for a proof on the links, and none was ever sent again, even to the accused, whose operator should learn of it. A replica now repeats the open interval's small proofs on each new link.

**Test.** `TestALieToAllIsNamedThoughEveryReplicaCrashesBeforeItIsChecked`, `TestALieToAllTheAgentsIsNamedThoughNoWitnessIsSentItsRound`, `TestAReplicaWhoseLinksWereDownAsItWasNamedIsSentTheProof`, and `excerpt_test.go` in `signed`.

**Cost.** One more pass over the boundary buses in each check of an update. An agent sends its uncertified slices again on a new link.

**Still open.** In a round that no witness has, a lie about anything but prices leaves no proof. Nor does one in a central solve, in a slice of over 32 KiB, or on a report that no replica can get any more.
`TestALieAboutAnglesIsNamedThoughNoWitnessIsSentItsRound` is expected to fail.

An agent keeps its slices only in memory, and only until the interval ends. With an even seed the rig kills every agent too, from 0 to 0.1 s after the lie is sent, and still asks for a proof. One such run passed, and another
left 3 of 4 skews unnamed. No design can always pass that: a party that is killed before the lie reaches its disk restarts just as under an honest leader. [Storing at once](evidence-that-is-lost.md) would narrow the gap, and failed.
`TestALieToAllIsNamedThoughEveryPartyCrashesBeforeItIsChecked` is expected to fail.

**The even seeds, traced.** Seed 7302, with a round trip of 20 ms and 13 regions on two cores, left all 4 skews and 3 of 8 equivocations unnamed. No lie was certified, nobody else was named, and every interval was saved.

- The rig draws a wait of 0, 10, 20, 40 or 100 ms. It counts from the first frame that the attacker holds back, and the skews left the attacker 2 to 70 ms after that, with 10 ms still to travel.
  So at the first two waits the parties are due to be killed before a lie can reach them, whatever they would store.
- It excuses an equivocation, whose victims it has marked as hindered. It does not excuse a skew, since it takes the two killed witnesses for victims that were well.
- In the simulator, a skew of round 1 goes unnamed if everyone is killed 5, 10 or 20 ms after it is sent, and is named at 30, 40, 60, 100 and 200 ms.

A header on disk proves no skew, so agents would have to store each slice, or witnesses each round, on arrival. That is a sync in every round, which cost an interval on slow disks when agents stored only headers.
It would gain only the time of a witness's check. We did not build it.
