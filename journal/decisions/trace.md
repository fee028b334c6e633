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
