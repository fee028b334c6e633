# Who was awaited

## The problem

An agent was stopped for 4 s, within the patience. The interval was saved with it, four seconds late, and afterwards nothing named it.
The status lists who is late only while the interval runs. The log names only those who are left out.

## What is recorded

At each step the replica says what it is waiting for, and from whom. That holds until its next step. The state machine does this, and not the node, since only it knows what a round still lacks.
No role reads the result. The simulator therefore tests it, with every party stalled at every step.

| option | what happened |
| --- | --- |
| Always keep [the trace](trace.md), and work it out from that. | Not built. It takes megabytes an interval, and every party's file. |
| Show the register's lateness. | Not built. It excuses the allowed delay, and counts only from a quorum. When a third of the agents stall, nobody is late. |
| Count from when the question was asked. | Not built. Every agent would be charged for the distance, and for a slow witness. |
| **Count from the first agent's answer, and give the part after a quorum apart.** | Chosen. In the simulator a stall of 4 s shows as 3.97 to 4.01 s, at each of four steps and by all three replicas. On real processes it showed as 4.17 to 4.20 s, with 4.05 to 4.07 after the quorum. |

## Two wrong guesses

- **We counted by the running time,** as every time limit does. That clock drops a replica's own pauses. So a leader that had been stopped for 4 s said that the interval took 0.5 s, and charged two agents 0.25 s each.
  The account now goes by the wall clock, and a gap between steps is put down to the replica itself.
- **We thought that some question is always open.** When three of seven agents stalled, the leader was replaced, and the next could not take its seat. Both witnesses then blamed it for 2.5 s, and the agents for only 1.5.
  While too few agents are heard, the silent ones are now awaited.

## Where it is kept

| option | why |
| --- | --- |
| In the ledger's record, beside the notes of rounds and time. | Not built. Records are copied between replicas, so one's word would be served as another's. And it would change what is stored for ever. |
| In the store. | Not built. That is held in memory, and synced before anything is sent. |
| **A file of 2,016 slots, each with a checksum, never synced.** | Chosen. One write of 4 kB comes before the outcome is announced. A slot that is torn, or another interval's, reads as none. |

## A liar's account

A replica may accuse anyone. So nothing is merged: each account stands under the name that the reader's own roster has for that URL, beside the others.
The client bounds an account, and takes only plain words for a step. A bad one costs only its own place.
