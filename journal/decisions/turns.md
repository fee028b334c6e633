# Leading by turns, and how long a turn lasts

## The problem

An audit showed that any one replica could halt the pool for as long as it liked. It unseated the
leader with a Raft reply of a newer term, won the vote, and had itself elected again every 1.5 s. Each
new term restarted the witnesses' timers, so nobody ever gave up on it. Nothing was settled in 30
simulated minutes. Raft trusts every member with the term, and we had been patching around that with
rationed elections, shunning, and terms bounded by the clock.

## The options

| option | what became of it |
| --- | --- |
| Charge time without progress to a replica across terms, and withhold votes from it. | Not built. It is one more patch on elections, and each replica would keep a reputation that a restart wipes. |
| A Byzantine engine among the replicas. | It needs four independent sites: see [settling](settling.md). |
| **Fixed turns, which end when a majority have signed that they are done.** | Chosen. A prototype on our Raft driver never stuck in 300 runs for each lasting fault, and got stuck in all 300 once Raft heard every message. |

With turns, Raft has little left to do. It has one candidate a term, an empty log in each, and no
state on disk. It still seats the leader, and gets each final round to the witnesses without our
writing a retransmission rule for it. We kept it for that, and could not say that it earns its 250 lines.

## When is a replica done with a leader?

The simplest rule is one timer: a quarter of the deadline. We kept it as the backstop, since it needs no
judgement. But every fault would then cost 15 s, so four things end a turn sooner: silence for 1 s, a
proof, a round that no honest leader would send, and 8 s with no round certified.

An honest leader's long solve must not look like a stall. At 8,000 agents the first two solves take 6 to
13 s, and the old timer deposed one leader after another. The leader could say that it is busy, but so
could a liar. So a witness that has waited 2 s runs the same solve itself, and stops the leader's clock
while that runs. The simulator saves an interval whose jobs take 20 s without a change of leader.

## What we got wrong

A reviewer attacked the first version with hostile programs of their own, and broke three of its rules.
Random seeds had found none of this in 6,000 runs.

- **We stopped the clock during any check.** A leader signed one right update under rising numbers, kept
  the witnesses checking, and had the interval refused. Now only the first job after a certified round
  counts, and only once it has run for a quarter of a second.
- **We doubled the timeouts once every replica had run out of them,** as partially synchronous protocols do. One
  slow agent made both honest leaders run out, and the liar's second turn then lasted 30 s. Now nothing
  doubles until the interval is due to be refused.
- **A turn that began at 45 s could last until 60.** After 36 s a leader now gets only its share of the time that is left.

The formal model found a fourth. We had let any replica send the lock, to save a hop of 10 ms. A liar could then
complete the certificate of each try that an honest leader had given up, and lock voters on it just as the
next began. Only the turn's leader may now ask for a confirmation.

A recorded run with a 20 s deadline found a fifth. One agent drew out the rounds, another withheld its seal, and 5% of
the messages were 500 ms late. Each hurried leader had 1 s, which was too short for the second agent's lateness to add up,
so seven dispatches in a row failed at the seal. We first guessed that the pool hurried too late, and then that it ran needless rounds
after the disclosure. The second guess was simply wrong. Hurrying sooner (at 8 s, not 12), giving a hurried leader at least 2 s, and
carrying a debt's age into the next dispatch each failed to save it, without the rest. Together, with the hurried
allowance kept at 1 s, they saved it in three runs of three, after 12.8 to 14.0 s.

But hurrying sooner then left out an honest region on a slow link, in another recorded run, and made honest pools disclose their
data. Those are worse than a refusal, so we took that part back and kept the other two. The first run was refused again, until we [separated the two things](time-budget.md) that hurrying did.

## What it costs

A change of leader takes one round trip to the agents more than it did, because the new leader first hears from
enough voters. A liar that stays just within its share keeps the lead, and can make every interval take nearly 15 s.

## The details, in format 3

The limits other than the share double with each turn that ends in the interval, up to the patience, so a pool that is merely slow soon has long
enough ones. The time to refuse doubles only once more leaders have failed than may be faulty.
A new leader that has itself made a dispatch of the last round's answers repeats that round, and no witness checks it twice.
A new leader that has only just seen a round of the last one first gives the agents a grace to show it, so a lie that arrives as its turn ends is also named before the next round. If that leader has hung up, the grace ends once every agent is in the new turn.
A new pool has no leader until a quorum of agents has connected.

If the leader says that it is at work on a long solve, a witness runs the same solve, and the leader is not keeping it waiting meanwhile.
Nor is it while an agent is late. The leader in turn allows a witness's check twice as long as its own solve took.

A dispatch must be made from the answers to a round of its own turn, so a turn that ended between the two would waste both. After the **last call**, 5.4 s into its share,
a leader therefore begins no update if the pool is about to hurry. It finishes the one under way, or else hands over, and its successor does not wait again for a region that a majority have given up on.
If it has just left a region out for an answer that is barely late, it first waits up to 0.3 s, until that answer is late at its successor too.
The share's clock stands only for what each replica measures itself and no leader can repeat: two agents' allowances in an interval,
after the last call the solves and checks of one update and its dispatch, and once in a turn [the bytes of a long audit](floods.md#long-audits). So no leader gets more than its share, four jobs and one audit.

A replica is done with a turn if the leader:

- is silent for a second (two among 4,000 agents), is barred, has restarted, or is itself done with the turn;
- is the interval's first, and has a far slower link than the other replicas;
- shuts agents out, or sends anything that an honest leader would not;
- keeps the pool waiting for 1.5 s, or for five times that if there may be a reason which this replica cannot confirm;
- has used its **share** of the interval, which is 10 s; or
- has not refused the interval 2.2 s after it should.
