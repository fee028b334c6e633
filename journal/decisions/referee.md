# A referee without waivers

## The problem

An outside audit showed that one party could halt the pool, or move money, in runs that the simulator
passed. Its referee asked for progress only once all faults were over, believed the reason that a
refusal gave, skipped any dispatch that a dishonest agent had touched, and judged no prices while a
region was absent. Its attackers were tame too: a lying agent fell silent, and a lying replica never
fought for the lead.

## What the referee asks now

| it used to excuse | now |
| --- | --- |
| any halt while a fault lasted | If enough voters have been sound for one deadline, the interval is settled. Every sound party learns the outcome, catches up after a start, and answers reads. |
| a refusal that spoke of held regions | A missed interval fails the run, unless a linear program of the referee's own finds no dispatch with some of the faulty regions held, or the faults add up to more time than there is. |
| a dispatch with a dishonest agent's outputs | The region is fixed at what it published. The grid must balance, and every price outside it or on its boundary must be right. |
| prices, with a region absent | The same linear program must find shadow prices for that region's full lines that explain all the others. With that the optimality conditions are whole, so the cost is right too. |
| two certificates for a round, under two leaders | Only if too many agents have lied or lost their disks in that interval. |
| late detection, unless the whole run was punctual | Only if the victims, or most replicas, were hindered in that interval. |
| a stale read, once a replica had lied | Never, not even for an outcome that only the liar could have shown. |
| round numbers that start over after a restart | Only for an agent whose disk was lost or put back. |

The referee allows a fault some time: twice the patience for an agent, and one turn for a replica. That
sum could hide a slow bug, so the campaigns with one hostile party (`Siege` and `Attack`) allow nothing.

We did not use the product's solver to decide feasibility, since one mistake would then pass both. The
simplex method in `gridtest` is about a hundred lines, and shares nothing with it.

Two checks look at one party and not at an outcome, because an outcome goes wrong only when several
faults meet. Each voter must keep the two rules of package `vote`. And a sound replica must never find a
sound agent late, since a liar needs only one such witness of three.

## Can it fail?

We planted 15 bugs in the agent and the coordinator, one at a time. Nine were caught at once. Five
more passed, each because an attacker or a scenario stopped halfway, and are caught now.

| planted bug | what was missing |
| --- | --- |
| a restarted leader uses its round numbers again | a scenario in which its first header reaches nobody |
| a witness agrees to any absence | a censor from before the opening; a later one is deposed for another reason |
| a witness signs any refusal | a liar that gathers the signatures and makes the lock |
| a witness ignores a rival dispatch | a liar that steals the nonce *before* the true dispatch |
| a witness does not wait for the agents' headers | a victim that answers after the quorum |

The last, a witness that does not check the sum of the nonces, passes the leaders' scenarios and the usual
few seeds of `Mixed` and `Attack`. We have no attack that makes it break a promise.

## Bugs that it found in the product

| what went wrong | found by |
| --- | --- |
| With a deadline of 12 s a turn was shorter than the patience, and a debt ended with its turn. So an agent that withheld its share of the seal vetoed every interval. | a named scenario |
| An agent whose disk took no writes cleared its debts with each restart, and cost 17 s. | a named scenario |
| A leader made its dispatch of results so old that no agent still held the nonce. Every honest agent then looked late. | reading, then `Antiquarian` |
| A leader showed one agent a later certificate, after which it would not act on the update that witnesses pushed. It too looked late. | reading, then `Overtaker` |
| An agent could sign a round in the step that reserved its number, before the disk had it. | reading |

Random seeds found none of these: 2,800 of them passed while the third and fourth were there. The attacks
that matter against attendance are well timed, not random, and still have to be thought of.

## A campaign of 101,000 seeds

Twenty-nine seeds failed. We took each for the product's fault until its trace showed otherwise. Two were.
An agent that declined every dispatch got three fresh tries in each turn. And a node threw away a proposal
whose content failed its check, together with the signed header on it, so one agent could be sent two
headers and not tell. That was one seed of the fuzzer's, and is now a named test.

Two more were attackers that crashed. In the rest the simulator asked for something that is not promised:

| seeds | what happened | what is asked now | planted bug that still fails |
| --- | --- | --- | --- |
| 7 | Most replicas' clocks, or over a third of the agents', leapt past the deadline. The refusal came so soon that the fault counted as brief. | Such clocks count when we ask whether enough voters were left, and for nothing else. | one agent's clock sets the opening |
| 5 | Two replicas of three restarted with new keys while the third was away, so no agent could link. | Operators hand an agent `pool.json` if it knows only a minority's keys, and none of those is sound. | agents are sent no amendments |
| 5 | An honest leader and a lying witness were a majority before Raft had sent the dispatch. | It must be on that leader's disk, and is judged when it comes to light. | the leader does not store it |
| 2 | A skewed round went unnamed. One was not the turn's leader's, and one was under a roster that the witness had left. | Neither may ever be certified, but no witness has to check it. | a witness names nobody |
| 1 | The same reports led first to prices and later to a request for data, so the prices looked skewed. | An update is skewed if it departs from all that the state machines made of its inputs. | a witness accepts any update |
| 1 | A leader turned liar after a quorum had signed its only header, which the referee had not noted. | Headers are noted while the leader is honest too. | a witness does not wait for the agents' headers |
| 2 | A receipt was written just before a crash, and first seen at the next start. | What is read back from a ledger is not a new vote. | see below |
| 1 | Of an outcome's two holders, one lost its disk and one was slow to start. The others settled it again from its lock. | If a lost disk has left an outcome with a minority, a voter that lacks only that one may vote for it. | see below |
| 1 | The run ended while a replica was fetching one more dispatch. | The run waits for the newest dispatch. | none needed: it asks more |

A replica that rejoins without a probe cast no vote from behind in the runs that we tried, since the others never ask
it for one. So a test tells the referee of such votes directly.

The first two rows are real ways to lose an interval. They need more faults than we assume, and SECURITY.md lists them.

Of 6,000 fresh seeds after these changes one failed, on the spoilt proposal again.

A seed costs about half a second of one core, much of it in signatures.

## Two failures in 100,000 seeds

At `70cdd73` we ran 100,960 fresh seeds, and two failed. Both are replayed by
`go test ./internal/lab/sim -run MixedFaults -seeds N -log 1`.

In seed 330317, five agents' clocks of seven leapt to within a second of the time for refusing. A witness allows the
leader's clock that second, and the referee had not. That was the referee's error, and is mended.

In seed 321167, an agent's absurd report drove some prices to 4e11 $/MWh, and the leader raised another region's by
0.0625. The witness scaled every bus's tolerance by the largest price in the pool, and so accepted the round.
We first took that for unavoidable rounding, and changed the referee to allow it. A second reader measured that honest solves
differ by only 1e-11 in that region, so the change was a waiver, and we took it back. The fault was the product's, and
[checking-updates.md](checking-updates.md#runaway-prices) has the fix.
