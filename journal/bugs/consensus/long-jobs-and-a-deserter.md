# If every solve takes 7 s, one hostile leader has the interval refused

**How it showed.** A fault test had a row in which every solve and check takes 7 s, and the leader deserts just before the dispatch. That row had failed, and
had been shortened. Put back as it was, it is refused.

**Found by.** The review of 582b9f50.

**Cause.** The deserter's four jobs and its successor's four take 56 s, and a refusal falls due before that. Until it deserts, the leader does just what an
honest one would. In the test it leaves after three, but its successor's solver is then busy for 6 s more with the check of its dispatch.

**What was tried first.** We tried giving a replica a second solver when a turn ends during a long job. The test then passes, but a leader that falls silent after 26.5 s still has the interval refused.
And on a machine that is short of processors the two jobs would slow each other, which the simulator does not show. So we did not keep it.
Ending the first turn sooner would refuse the intervals of an honest pool whose jobs take 12 s, which the same test
demands be saved. The successor would have to take over its predecessor's checked work. Such a pool is nine times slower than [the
sum](../../../docs/protocol.md#the-sum) allows, and logs `slow`.

We then built that, in part: [a new leader repeats the last closing round](long-jobs-and-a-deserter/close-again.patch) under a new number, which spares a solve. The test passes with it.
But a leader that falls mute after 10, 13, 16 or 19 s still has the interval refused, which is 4 of the 15 times that we tried. So it only hides the bug, and we did not keep it.
It is also unfit for a pool that is not slow, since answers that break a pair would make it a round in vain.

**Fix.** That patch spared the solve, and the witnesses then checked the same update again. Each replica now remembers the roots of the last update that it made or checked, and does not check that again if a new leader begins with it.
And a new leader repeats a round only if it has itself made a dispatch of the answers, which every witness now does. So no round is in vain, and the rule needs no test of slowness.

The leader was cut off, or sent only heartbeats, from every third second of its work. Each job took:

| | honest leader | saved before | saved now | the slowest now |
| --- | --- | --- | --- | --- |
| 7 s | 28 s | 10 of 18 | 18 of 18 | 44 s |
| 8 s | 32 s | 8 of 22 | 22 of 22 | 50 s |
| 9 s | 36 s | 9 of 24 | 15 of 24 | refused |

**Still open** for longer jobs. No design saves an interval whose work outlasts the deadline, and none can tell a slow leader from a deserter at no cost. So some length of job always suits an honest leader and not a liar.
The sum promises 0.75 s. A deserter now wastes the dispatch's two jobs at most. A leader that also idles, and then has its witnesses check a wrong round, wastes its share and four jobs.
By arithmetic that is enough once a job takes over 5 s. We did not build that leader.

**A third attempt.** A leader that sends only heartbeats has the dispatch made twice. So we had [a witness certify a final round](long-jobs-and-a-deserter/take-over-the-seal.patch) whose leader has gone quiet, for the next leader to put forward as it stands.
A slow witness also put off its audit until the header came. The leader deserted at every other second:

| each job | refused now | with that patch |
| --- | --- | --- |
| 9 s | 13 of 18 | 9 of 18 |
| 10 s | 15 of 20 | 10 of 20 |
| 12 s | 24 of 24 | 18 of 24 |

It saves only the intervals whose leader has sent the final header, as the test's has. So it would hide the bug. It would also lock witnesses that could otherwise give notice. We did not keep it.

**Test.** `TestPoolWhoseJobsTakeSevenSecondsOutlastsADeserterAsItOnceDid` and `TestPoolWhoseJobsTakeSevenSecondsIsSavedWheneverItsLeaderDeserts`. `TestPoolWhoseJobsTakeNineSecondsOutlastsADeserter` is expected to fail.

**Cost.** None.

## What a liar might try

- Have a witness check an update while that lacks the round before, and so without its pairs. Then, in a later turn, issue it again once the witness has that round.
- Desert just as its round is certified, before any witness has begun the dispatch.

## Why 9 s stays open

In the test the witnesses finish the deserter's dispatch after 36 s, and a new one takes two more jobs. That is 54 s of work, and the refusal is due at 54.5. It comes at 56 s, which is in time.
To save it, the replicas would have to skip the audit of a dispatch that resembles one which they have audited. We did not weaken a check for a pool that is six times slower than the sum allows.
