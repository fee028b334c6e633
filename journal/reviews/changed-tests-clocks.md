# Tests changed for a host that withholds its processors

[withheld-processors](../decisions/withheld-processors.md) has the reasons. A second reader, who wrote neither change, accepts the first, and rejects the second as it stood at fbe6864a.

## The longest drill, at 43f0bb72

**Accepted.** The old check was wrong to hold a play to its deadline whatever cores it got. One play is still judged in full, and no result has a say in which, or in whether there is another.

The script was run with stand-ins for the drill and for `/proc/stat`, and with the real judge and `verify` on two real results, some of them doctored.

| plays, with the share withheld | verdict |
| --- | --- |
| Refused at 50%, then good at 0%. | Passes. |
| Refused at 20%. | Fails, with no second play. |
| Good at 50%, then refused at 0%. | Fails. |
| Three disturbed plays, of which the least disturbed is refused. | Fails, even if the other two are good. |
| At 50%, a wrong price, a missed liar, an innocent accused, another reason, a refusal after 61 s, a crashed party, a drill that dies or a judge that does. Then good at 0%. | Each fails. So does a refusal that has passed the liar's round without naming it. |

**What it can miss.** A stall that shows only on starved cores. A disturbed play is excused a refusal for time even if it made no round, held a region, or refused both intervals. The old check could not tell that from slowness either.

## The sweep's bounded work, at fbe6864a

**Rejected: it replays a failure, and is less strict than it need be.** The old test was wrong to take 5 s on the wall, once, for the program's work. Nothing showed its limit on the thread's own time to be wrong.
And the only replay is on one processor, where `parallel.Share` and `dense` take other paths. A stall in their shared helpers could end several steps at once, just as a pause does.

Each fault was planted in one step of a shortened sweep. The old test fails on all six, by its condition.

| planted | at fbe6864a | with the remedy |
| --- | --- | --- |
| 1.2 s of work on the step's thread | fails | fails |
| 5.2 s of work in each of two other goroutines | fails | fails |
| 5.2 s asleep | fails | fails |
| 5.2 s asleep, whenever there are several processors | **passes** | fails |
| 1.2 s of work on the step's thread, the first time only, as with a cold cache | **passes** | fails |
| One pause of 5.2 s | passes | passes |

**The remedy, which the reader wrote and accepts, is in place.** A step that overruns its thread's limit fails at once. A strategy that overran only on the wall must pass alone twice: on all processors, and on one.
That can still miss a wait of over 5 s that does not repeat alone. The survey and `-strategy` replay nothing, so a pause can still fail them.

One processor fails no ordinary strategy: 255 from both stages passed on it, and their longest step took 0.39 s on the wall and 0.04 s of its thread's time.
