# The drill's network

**Problem.** The drill must delay, cut, count and forge what passes between unmodified processes,
and start faults at a given round, without itself showing up in the times that it reports.

## Where to stand

| option | why not |
| --- | --- |
| hooks in the nodes | The product would have a switch that makes it lie. |
| a TCP relay, or the kernel's own delays | Sees only ciphertext: no rounds, no frames, no forgeries. |
| **a proxy that holds the keys and ends TLS on both sides** | Chosen. It costs a second encryption of each frame. |

Only the third was built. It reads a frame's first byte, and a header if there is one; it decodes a
whole frame only for an attacker that has a use for that link.

## Timers

`BenchmarkRoundTrip` in `internal/lab/drill/proxy`: one link to an echoing replica, the median of 100
round trips over what was asked for, three runs, on a busy 32-core machine.

| | asked for | excess |
| --- | --- | --- |
| no delay (this includes both ends' own TLS) | 0 ms | 91, 95, 111 µs |
| Go's timers alone (`timerSlack = 0`) | 40 ms | 916, 922, 951 µs |
| Go's timers to within 1.5 ms, then `nanosleep` | 40 ms | 563, 607, 634 µs |

The gain is a third of a millisecond a round trip, less than expected. It stays because it is ten lines.

## What a cut does to frames

Dropping them is simpler, but a TLS stream cannot have a gap, so no real cut looks like that. They
are held, and arrive in a burst when it heals. For the same reason a late frame holds up its link.
When a `slow` fault ends its frames are let go; otherwise a delay of a minute would make a region
absent from an interval that no fault touches.

## Open files

4,000 agents and 3 replicas are 24,000 sockets, and a process here may have 20,000. A proxy for each
replica would put one attacker's links in several processes, since an agent lies to every replica.
So the split is by agent: those that attackers deal with stay in the drill, and the rest overflow
into relays.

## What we got wrong

- The first equivocator hid the proof from its own core so well that the core went on sending rounds
  after it was barred: 11 rounds, of which 4 were its leftovers. A single lie now ends when the attacker
  hears that it is accused. One with `for_s` or `until_interval` still clings on.
- The first censor took forwarded reports out of a message and left their equivalents in, so the
  leader threw away the whole message, other regions' reports included.

## What the drill found

- Killing an agent's process for 1 s stalled 4 intervals of 6 for 8 s. The record showed a witness asking
  the leader, again and again, for reports that a round named. Both had dropped them on seeing the
  restarted agents' new openings. With those kept, all 6 took 1.2 to 1.5 s.
- An agent whose shares stayed bad for two intervals had both refused, and was then left out of two
  more. Its approval had counted although its share was invalid. Now that is silence, and each
  interval is saved without it in 5.2 to 5.5 s.
