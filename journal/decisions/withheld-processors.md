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
| **Give it the machine to itself.** | Chosen. It is then exposed for minutes, not for the half hour of the busy steps. That alone does not end the risk. |
| Count the processor time of the whole process, with one run in each. | That would miss a step that sleeps, and each process would need its own tables of signatures. |
| Time any strategy that overran once more, alone and on one processor. | Built, and [rejected by a second reader](../reviews/changed-tests-clocks.md): two planted faults passed. |
| **Time one that overran only on the wall twice more, alone: on all processors, and on one.** | Chosen. It must pass both times. The limits are the same, and a strategy does the same work each time. |

Every other test on the clock can still fail in such a spell.
