# If every solve takes 7 s, one hostile leader has the interval refused

**How it showed.** A fault test had a row in which every solve and check takes 7 s, and the leader deserts just before the dispatch. That row had failed, and
had been shortened. Put back as it was, it is refused.

**Found by.** The review of 582b9f50.

**Cause.** The deserter's four jobs and its successor's four take 56 s, and a refusal falls due before that. Until it deserts, the leader does just what an
honest one would. In the test it leaves after three, but its successor's solver is then busy for 6 s more with the check of its dispatch.

**Fix.** Still open. We tried giving a replica a second solver when a turn ends during a long job. The test then passes, but a leader that falls silent after 26.5 s still has the interval refused.
And on a machine that is short of processors the two jobs would slow each other, which the simulator does not show. So we did not keep it.
Ending the first turn sooner would refuse the intervals of an honest pool whose jobs take 12 s, which the same test
demands be saved. The successor would have to take over its predecessor's checked work. Such a pool is nine times slower than [the
sum](../../../docs/protocol.md#the-sum) allows, and logs `slow`.

We then built that, in part: [a new leader repeats the last closing round](long-jobs-and-a-deserter/close-again.patch) under a new number, which spares a solve. The test passes with it.
But a leader that falls mute after 10, 13, 16 or 19 s still has the interval refused, which is 4 of the 15 times that we tried. So it only hides the bug, and we did not keep it.
It is also unfit for a pool that is not slow, since answers that break a pair would make it a round in vain.

**Test.** `TestPoolWhoseJobsTakeSevenSecondsOutlastsADeserterAsItOnceDid`, which is expected to fail.

**Cost.** None yet.
