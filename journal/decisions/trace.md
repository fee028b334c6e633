# A trace, and one command for its tables

## The problem

A drill's record shows frames as the proxy sees them. It cannot tell computing from waiting, and separate machines have no proxy.
[The first table at full size](time-at-full-size.md) therefore came from a patch. That could not stay as it was:

| the prototype | why not | now |
| --- | --- | --- |
| One global trace, switched on by the environment. | A drill has ten agents in a process. | A file for each party, and `--trace DIR`. |
| The replica's state machine wrapped its jobs in timers, and named them from the call stack. | State machines have no clock, and a renamed function changed the tables. | A job carries its task, and the node times it. |
| A switch let a period be shorter than the deadline. | It loosened a check of the roster. | A pool with no period plays its intervals back to back, under the usual limits. |
| Sites, round trips and cores were written into the script. | It fitted one set of machines. | Distances are measured from the quickest frames, and each trace begins with its party's cores and rate. |
| It panicked if its file would not open, and grew without end. | An operator may leave it on. | It stops with a warning, at 1 GiB or a failed write. No party waits for its disk. |
| Python with NumPy, and a second copy of the format. | The benchmarks need no NumPy. | Go, with the same type that writes the records. |

## What it costs

goc10000 in 400 regions played eight intervals on thin lines, three times each way, in turn. The machine was overloaded by other work, so its seconds say nothing, and processor time is noisy.

| processor seconds | without | with | of the medians |
| --- | --- | --- | --- |
| 400 agents | 54.1, 55.8, 60.1 | 64.9, 75.0, 61.5 | 16% more |
| three replicas | 38.7, 39.5, 42.4 | 42.9, 50.1, 40.8 | 9% more |

A profile of one traced drill gives less: 4.8% of all its samples, with the proxy and the start. That is 1.5% for reading `/proc/stat`, 1.1 for encoding and writing, 1.1 for `getrusage`, and 1.0 for asking TCP what it has repeated.
The first two are off the parties' loops. So take the cost as 5 to 16%, and time an interval against its target without a trace. We have not measured it on a quiet machine.

Those eight intervals left 18 MB at a replica, 0.16 MB at an agent and 102 MB in all. Leaving out the steps that do nothing saved a seventh of that, and no processor time that we could see.

## Options that lost

| option | why |
| --- | --- |
| `runtime/trace` | Not built. It shows goroutines, and the question is which message a party waited for. |
| OpenTelemetry's spans | Not built. A span's parent must travel in the frame, which changes the messages and their sizes. A checksum matches the two ends with no byte more. |
| Having each state machine state the cause of what it sends | Not built. It would be exact, but every role would carry it. A table of what may cause what is one file of the benchmark. |

## Against the prototype

The tables have the same columns, but for these:

- The limit leaves out the client's download, since the client's requests are not traced. So it is a little lower.
- "No core" has a column of its own on the critical path. On one machine it can be the largest.
- A frame between two parties of one machine is never called lost. Our first drill put 0.67 s of a cold start down to lost packets, on loopback: a link repeats a packet soon, and the proxy had only been slow to read.
