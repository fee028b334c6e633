# A last call for leaders, and a sum with a margin

All times are simulated, at a deadline of 60 s and 40 ms round trips. [`sum_test.go`](../../internal/lab/sim/sum_test.go) plays the cases.

## The problem

[The sum](../../docs/protocol.md#the-sum) came to exactly the 56 s at which an interval is refused. It took solves and audits to be free, and left out
[three costs](../reviews/attack-rounds.md#what-the-sum-left-out). Played together, they had the interval of a pool of four refused, even with the rule below. Yet 6.9 s of the sum went on honest leaders
whose shares ran out between a closing round and its seal. The same waste had every pool refused whose jobs took 7 s.

## Where a turn ends

| option | what happened |
| --- | --- |
| Let the next leader close on the last one's round. | Not built. A hostile leader could have used up an agent's nonce in secret, so this touches the signer's rules. |
| Leave out whoever starts over once the pool hurries. | Not built. It saves about 5 s, but one hostile party and a quick restart would then cost an honest region its place. |
| A longer share after a slow turn, as before. | It [helps a liar](../reviews/attack-time.md#a-longer-second-share-was-tried) who leads next, and the slow turn's work is still lost. |
| A leader begins no update in the last four answers of its share, if anyone straggles. | A change of leader repeats nothing. But honest turns are short, so a liar comes round sooner: a hostile agent and leader took 33.4 s, for 22.8. |
| The same for the last two answers only. | 28.9 s. |
| **The last four, but only when the pool is about to hurry.** | 26.7 s. Before the hurry a lost round costs the sum nothing. |

After the last call the share's clock also stands during the replica's own solves and checks, for one update and its dispatch. That is an excuse, but
a counted one: a liar gets four jobs, and cannot ask for a fifth. It stands too while an agent's allowance runs, which the sum has counted already.

We had guessed that handing over between updates wastes nothing. But a leader hands over just as it leaves an agent out, and its successor's own account
may be a moment behind. It made another dispatch with that agent: 22.3 s for 20.0. A new leader now goes by the majority's accounts.

## The three costs

- **An audit once the pool hurries** was charged to the slow region. That special case is gone, and the sum has a row for audits.
- **A small pool needs the slow region's share.** We found no rule that removes this, since a hostile agent need only act like a second slow one. It is
  worse than we had thought: it reaches pools of nine when a fault has taken one agent, and an answer can take three allowed delays. So those pools
  hurry at 20 s, and are told that the sum needs 117 s. At 60 s, the worst of 74 runs with four or seven agents then took 50.5 s.
- **An agent at fault at one replica alone.** Each replica now counts the incarnations that its peers show it, even backdated ones, so all come to seven together.

A restart repeats two of the slow region's answers and not three, since the others' data is at hand. What was saved went to the audits, 6 s for
solves, and a margin of 1 s. The pool hurries at 23.7 s in place of 26.05. We had allowed 5 s, until Westmark's central solve turned out to take 0.71 s.

## Slow jobs

Every solve and check takes equally long, in a pool of seven. The liar is the worst of five kinds, and leads first or second.

| the longest job up to which every interval was saved | before | now |
| --- | --- | --- |
| bids | 6 s | 12 s |
| bids, with a hostile leader | 3.25 s | 6 s |
| ADMM rounds | under 3.5 s | 8 s |
| ADMM rounds, with a hostile leader | | 4 s |

Those are near what arithmetic allows: one round and a dispatch are four jobs, a central solve six, and a liar may waste four more. The sum itself, with a fault
and a slow region too, promises only 0.75 s for each central solve. A replica logs `slow` beyond that.

A slow pool hurries sooner. It goes by the *shorter* of a solve and a check: a pool that is merely large has long solves and short checks, and its central solve
would be far longer than its rounds. Nor does it hurry once the six jobs no longer fit, since bids may need only four.

That rule first had no floor. At a deadline of 20 s there is no room for a wasteful leader even with quick jobs, so a pool hurried after a second or two, and a leader could have
the regions' data for the asking. Eight seeds of 27,000 with rigged bids showed it, as did a slow cold start. The jobs are now counted back from two thirds of the deadline at the earliest.

## 150 rounds on thin lines

With five replicas and lines of 1 Mbit/s, the first interval was refused. We had blamed the region whose reports are 72 kB. But those cross its line once, and
it was the regions just under 9 kB that took 0.36 s of each round for their five copies. A pool that is held to many rounds now passes on smaller reports too: 43 s.

Under ADMM the same pool had its large region left out, with three replicas as well. The rounds outran it, witnesses asked for copies, and those filled its line.
In rounds that cannot end the interval it now need only keep its reports coming: 42 and 45 s.

## A region that a majority have given up on

A new leader first left out any such region when time was short. But a witness agrees to an absence at 80% of the patience, and never takes that back. So an agent that had
restarted just in time was left out by a later leader, though it owed nothing. Two seeds of 156,000 showed it, both at short deadlines. The region must now also be late at that moment.
