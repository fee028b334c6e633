# A cold start that outlasts its deadline

## The problem

At `e9d505af`, goc10000 in 400 regions with a period and a deadline of 4 s had 16 of 16 intervals refused on six cores, though a warm interval took 1.5 s.
A calm ACTIVSg70k with a deadline of 60 s had 5 of 5 refused. With 159 s the same cores saved that cold interval in 22 to 27 s. There were two causes.

- A region kept its prices only from a saved dispatch. So each interval began cold again.
- The pool hurried at 20 s. It left rounds that were a few seconds from their end for a central solve of over 29 s, which also discloses every region's data.

## Going on from a refused interval

A region now keeps the last ordinary round that it answered, as it keeps a saved one. That is one state, so what is kept is bounded. No message or check has changed.
These are the rounds of five intervals in one process, of goc10000 in 400 regions. Each interval is cut off after some round, and is then marked x.

| rounds allowed | intervals 1 to 5 | before |
| --- | --- | --- |
| any number | 8, 1, 1, 1, 1 | the same |
| 6 | 6x, 2, 1, 1, 1 | never |
| 4 | 4x, 4x, 2, 1, 1 | never |
| 3 | 3x, 3x, 2, 1, 1 | never |
| 2 | 2x, 2x, 2x, 2x, 1 | never |

| choice | why |
| --- | --- |
| The six cold steps are counted across intervals, and a region bids only after all six. | Bids at prices that are still far out show offers that the market never comes near. |
| An interval that follows fewer than six opens as a cold one does, and plays up to six more. | An opening report may state only a few steps, and a new one would be a new format. It costs up to five rounds, once. |
| A round whose multipliers have reached $100,000 is not kept. | An infeasible interval's prices run away, and are a worse start than the last saved ones. |
| A central solve that was not saved is not kept, but the round before it is. | The request for the data has no prices. |

We feared that an early round would be a worse start than none. With the first interval cut after 1, 2, 4, 6 or 7 rounds, the second took these. The first figure is that of a cold start.

| grid | rounds with bids | the most offers bid | plain rounds |
| --- | --- | --- | --- |
| goc2000 in 40 | 7; 7, 7, 7, 1, 1 | 374; 367 to 381 | 12; 14, 10, 8, 8, 7 |
| goc10000 in 40 | 9; 8, 8, 8, 3, 3 | 841; 562 to 848 | 22; 21, 21, 17, 17, 15 |
| goc10000 in 400 | 8; 9, 7, 8, 2, 1 | 1,361; 1,207 to 1,368 | 21; 22, 20, 17, 14, 13 |

**A liar** that has an interval refused also has a say in where the next one starts. It has that in a saved interval too, by its offers. A start changes how many rounds an interval takes, and never its answer.
An agent that restarts loses what it kept, and starts from the dispatch in force as before.

## Not leaving rounds that are about to end

Where the time limits add up, the sum needs every second from the hurry on, so nothing can change. This is for a pool whose central solve outlasts the patience, and whose deadline is too short for four.

| option | why |
| --- | --- |
| Estimate both methods' ends, and take the sooner. | Not built. The leader and its witnesses would estimate differently, and any agent can make the rounds look nearly done. |
| Let the rounds run until one central solve just fits. | Not built. With a deadline of 150 s that gives up three of the solves that a liar can force. |
| **Give the rounds only the time that could buy no further central solve, and only while they have taken at most five steps of bids.** | Chosen. At 70,000 buses and 60 s the rounds may go on until 33 s, where they ended at 20. |

An agent that keeps the rounds from settling passes five steps, and the pool then hurries when it always did. The steps are signed, so a witness counts the same as its leader.
All else that hurrying means still begins at 20 s: there are no more second chances, and a leader hands over after its last call.

**The cost.** The sum's solve is that of four cores. On eight a second one might have fitted from 20 s, and cannot from 33. It takes slow rounds and a fault in one interval to feel that.

## On real processes

These were played on eight cores that other work was using too. The load varied, so the seconds are only a guide.

| drill | before | after |
| --- | --- | --- |
| goc10000 in 400, period and deadline of 4 s | 8 of 8 refused | The first was refused, and the other seven saved, in 1.2 to 1.8 s. |
| the same, twice, with the machine about three times as loaded | not played | Once, all were saved from the third on, and the judge passed those six. Once, only the third was, and we did not find out why. The load had just risen. |
| ACTIVSg70k in 400 on thin lines, deadline of 60 s | 2 of 2 refused, each after the regions had disclosed their data | All four were saved, with no central solve. The cold one took 42 s, and its last update left at 33.3, so it had no time to spare. |

The last row has [the later trials](later-trials.md) too, which leave the witnesses' cores to the rounds. We did not take the two apart.
