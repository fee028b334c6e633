# Two checks failed when the host withheld the machine

**The problem.** CI failed twice on a virtual machine of 32 cores, with no fault in the program.

- `goc10000-400-150rounds`, under either method, had an interval refused at 55 s. An interval takes about 250 s of processor time, and about 25 s on the wall.
  In spells of 10 s to over 10 minutes, `/proc/stat` showed that the host withheld about half of the machine. The drill then got 6.5 cores, and a round took 0.42 s, not 0.17.
- The sweep failed 38 of 15,053 runs for "bounded work". A step took 5 to 21 s on the wall, and 0.02 to 0.63 s of processor time. Such steps ended at the same moment, three or four at a time.
  Six times as many threads as cores stretched no step beyond 0.94 s, so the likely cause is a pause by the host. That is not proved.

**The program is no slower.** On a machine with steady processors, played alternately, the second interval took 27.7, 24.7 and 24.5 s at 673c2de9, and 26.6, 24.7 and 25.4 s at 42341437.

| option for the drill | result |
| --- | --- |
| Give it the machine to itself. | Done before. It still failed. |
| Keep it to 12 cores, so that fewer must wake. | 38 and 40 s with nothing withheld, which leaves less slack. |
| Keep every core awake with an idle loop. | The host still withheld 46 to 58%. |
| Skip it on a starved machine, as on one of under eight cores. | CI could pass with the deadline never shown. |
| Play it again if it fails. | That would hide a bug that shows now and then. |
| **Play it again if the host has withheld over a fifth, whatever the result.** | Chosen. It costs up to four more plays of two minutes. |

The least disturbed of at most three plays is judged as before, so CI still fails if none had its cores. The others are judged too, and excused only a refusal for time.

| option for the sweep | result |
| --- | --- |
| Drop the limit on the wall. | The work of other goroutines would go unseen. |
| Give it the machine to itself. | Done at first. It is then exposed for minutes, not for the half hour of the busy steps. That alone does not end the risk. |
| Count the processor time of the whole process, with one run in each. | That would miss a step that sleeps, and each process would need its own tables of signatures. |
| Time any strategy that overran once more, alone and on one processor. | Built, and [rejected by a second reader](../reviews/changed-tests-clocks.md): two planted faults passed. |
| Time one that overran only on the wall twice more, alone: on all processors, and on one. | Chosen at first, and wrongly. A failure started the replay, so 8 s of work that was done only once passed. |

## The sweep now counts the work

The limit of 5 s on the wall stood for work in other goroutines, and for sleep. A step is now charged its whole process's processor time, with one run at a time in each process, plus its sleep on the clock of `testing/synctest`.
That sum is never less than the wall of an undisturbed step that computes or sleeps. Both limits are the same, nothing is replayed, and the sweep needs no quiet machine.

| planted in one step, once, with two processors | result |
| --- | --- |
| 1.2 s of work on the step's thread | fails |
| 5.2 s of work in each of two other goroutines | fails |
| 5.2 s asleep | fails |
| 5.2 s asleep, whenever there are several processors | fails |
| 8 s of work in another goroutine | fails |
| A loop in another goroutine until `time.Now` has moved by 8 s | fails after 30 s: on that clock it never ends, and a guard names the strategy |
| The process is stopped for 7 s | passes |

We had feared that each process would need its own tables of signatures. A twenty-fourth of the sweep took 67 s of processor time with bids (296 runs) and 95 s under ADMM (341), with its survey.
That is 0.25 s a run, as before.

**What it can miss.** A step that blocks in the kernel, which the state machines have no way to do. A step that sleeps while another goroutine waits for its mutex hangs, and fails only when the job is ended.

## Every job with deadlines follows the drill's rule

[`scripts/queue/quiet.go`](../../scripts/queue/quiet.go) has it, once. The share is now that of the job's own cores, in the worst span as long as its deadlines: 60 s for a drill, and 10 s for the rest.
An average over the whole play would hide a pause of 5 s in 200. Before each play the cores are loaded for half a second, since an idle core shows nothing withheld, and the job waits while over a fifth is.

| option | why not |
| --- | --- |
| Play again only a disturbed play that has failed. | It would be quicker, but the result would have a say. |
| Excuse a disturbed play of Go's tests only for a missed deadline. | Their messages do not tell that from a wrong answer. A data race is never excused. |
| Count the share of the time that was wanted, and not of all. | A pool mostly waits, and each waking of a core counts as withheld. Not measured. |

**What can still fail it.** A spell that outlasts the patience, or three plays. A spell of under a fifth that falls on one core at the wrong moment.
**What it can miss.** A failure of a Go test that shows only in a disturbed play. It is printed, and does not count.
