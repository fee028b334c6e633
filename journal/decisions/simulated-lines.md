# Thin lines in the simulator

## The problem

Real links have an [outbox](outbox.md), which reorders frames across lanes, replaces them and drops them. The
simulator's links delivered everything in order, so no seed had met any of that.

## The model

Each party has one line each way. Each link has the real outbox, routed by `protocol.Route`, with real
acknowledgements. A chunk passes the sender's line, then the receiver's, and then the latency and weather that
were there before. A link may have only two chunks past its outbox. So links share a line about evenly, and a
sender feels a full line at the far end, as with TCP. There is no slow start, no retransmission and no pacing of
the uplink; the [drill](thin-links.md) has real TCP.

The grids are small, so chunks are 512 bytes and lines carry tens of kilobytes a second. A third of each
campaign's seeds draw them, from a stream of their own, so the rest of a seed's scenario is what it was. The referee
was not told: it allows a round no more time than before.

## What it found

| an agent's line, for each replica | thin seeds | failures |
| --- | --- | --- |
| 10 to 200 kB/s, as the campaigns draw it | about 1,000 | none; of 5.2 million frames queued, 80,000 were replaced, and 237,000 more were dropped as copies |
| 3 to 50 kB/s | about 600 | 9, all with five replicas on 42 to 60 kB/s |

Replicas' lines were scaled alike. Eight of the nine had too little room for their rounds. In the four that we
traced, heartbeats took about half of a replica's line, because each repeats every replica's signature on the
last turn.

The ninth was a collapse. A leader showed the agents a lock and never asked them to confirm it. Every replica then
asked every agent for the missing vote, every 150 ms, and each answer was two certificates and a share. Heartbeats
alone filled what was left of the links between replicas, and since their lane goes first, Raft's votes waited for
seconds and no later leader was seated. The interval carried 6.3 MB and was not settled. With the asking confined to
locks of the present turn, it carried 0.6 MB and was saved in 6.2 s.

## One party on a trickle

Seven regions, whose clean interval takes 0.6 s. One party's line shrinks to 300, 1,000 or 3,000 bytes a second.

| whose line | that interval | the next |
| --- | --- | --- |
| a witness's | 0.6 to 0.7 s | the same |
| the leader's | 1.6 to 2.3 s | 0.6 to 0.7 s |
| an agent's | 2.5 to 12.1 s | 3.9 to 7.2 s |

No other region was left out. But the pool does wait for a slow agent until its allowances are used up, in every
interval. Only one that has fallen silent costs no wait.
