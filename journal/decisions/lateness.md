# No lateness makes work

**The problem.** With 400 agents, 9,000 buses, the whole market and N-1 on two cores, an interval took 12 to 47 s, and one that needs 15,000 messages sent 80,000 to 230,000.
And a region that had fallen silent cost its patience and then all the rounds.

## What was sent

We counted frames by kind in the drill's network, from one interval's end to the next. These are warm intervals of three or four rounds, on two cores that all 44 processes shared.

| kind | needed | before | with slack and fewer statuses | and the vault's beat |
| --- | --- | --- | --- | --- |
| agents' statuses | about 1,200 | 23,000 to 25,000 | 5,100 to 8,600 | 3,900 to 5,900 |
| detours, each signed and checked twice | 0 | 19,000 to 20,000 | 250 to 600 | 100 to 1,000 |
| the vault's offers, receipts and marks | 4,800 | 24,000 to 29,000 | 16,000 to 27,000 | 11,000 to 20,000 |
| copies of the dispatch | 400 | 765 to 853 | 437 to 520 | 427 to 499 |
| copies of the lock | 400 | 980 to 1,127 | 400 | 400 |
| all, from the opening to the outcome | 15,000 | 78,000 to 84,000 | 41,000 to 52,000 | 33,000 to 42,000 |
| seconds | | 12.2 to 12.3 | 7.6 to 10.4 | 5.6 to 7.1 |

The later columns also have faster dispatches and agents, from other work, so trust their counts more than their seconds.
On a new seed, all eight intervals were then saved with nobody absent, and the judge passed them: the cold one in 18.2 s, and the others in 4.1 to 9.4.

We had guessed that repeated rounds were the bulk. They were a twentieth. The heartbeats made the work: a slow agent missed one, so its replica opened a detour, and both ends then sent everything twice.

## The cure

- **Slack.** A replica times each step from the answers of a sixth of the agents to those of half, which is a third of them. The last third may take as long, and its tail is heavy, so the slack is four times that, less the 0.1 s that the sum allows a round.
- **A debt starts later by the slack,** and nothing else in the account changes. The prototype added to the allowed delay instead. But a delay that can shrink again would let a leader starve a slow region while the witnesses hold back their help, and then have it charged.
- **A large pool's agents send fewer statuses:** 400 a second to each replica in all, until each is down to one a second. Pools of up to 160 are as they were.
- **A vault's writer waits as long as a majority last took,** up to a second, before it asks again or has every agent woken to settle.
- **A straggler no longer has the leader send every certificate too.** Its status is always old, which the leader took for a witness that was holding certificates back.

A pool that is held to many ADMM rounds needs 3,200 messages a round among 400 agents. With a straggler, a busy machine once sent 5,165, so 38% were needless. On four cores, over 27 rounds and with the
interval's opening and ending, it was 4,860 before, and is 4,100 to 4,400. The certificates fell from 18,500 to 13,300, of 10,400 that are needed.

| option | why not |
| --- | --- |
| Measure from the first answer to the quorum's, as the prototype did. | One hostile agent sets the first. With a region away, a faulty one and a slow one, the slow one sets the quorum's, and the hostile one would gain 4 s an answer. |
| End the slack with every turn. | Built. A cold interval then had an honest agent left out for a moment, and a leader deposed for idling, while the agents were still at work on the first round. The slack now stays if the opening was slow. |
| No central solve for age alone. | A hostile agent could then use up the deadline of a slow pool. The hurry is as it was. |

## Work while waiting

Ordinary rounds now go without a region that is *missing*, and every replica makes the dispatch meanwhile. The patience and the short wait are as they were. In the simulator, at 40 ms, the first interval of an absence takes 5.28 s, and later ones 1.78.
With 40 agents and 9,000 buses under N-1, on four cores, it was 5.64 s and then 2.05 to 2.18, and the judge passed each. The opening and the wait are the floor, and what follows is the final and the confirming round.

We first meant to send the dispatch out early too, and hold back only its certificate. That would save two round trips more. But of three replicas the leader's header and one lying witness are a majority, and that witness could have saved it at once. [The leader's vouch](fault-rows.md) later made that safe.

A region counts as missing only after half the patience, so that a restart or a lost link changes nothing. We forgot the agent whose own clock rules the interval out, which then cost more than a silent one. A long test showed that, and it is missing too.

## What a liar might try

- Make slack as leader, by sending its round to half of the agents late, and have it outlast its turn. The slack of an interval's last steps does carry over to the next opening.
- Stretch the opening, with a sixth of the agents opening early on demand, so that the slack outlasts a turn.
- As leader, run ordinary rounds without an honest region whose link to one witness is down, and so run down the steps.
- As an agent, fall silent for 2.5 s and return, to have rounds run at other prices and more offers bid.
- Have the leader sign the dispatch that it holds back, by a report that arrives as the wait ends.
- As the witness that certifies, keep the certificate from another agent in each round, since a late agent no longer makes the leader send them.
- Claim a large report in an interval in which the replicas have started, for up to 15 s.
