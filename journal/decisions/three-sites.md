# 70,000 buses over three sites

## The question

On one machine, with agents capped at 10 Mbit/s and replicas at 100, `bench/run site` saved every interval of ACTIVSg70k in 400 regions: 20 s cold, 3.5 to 5.6 s warm, and 29 to 32 s with a site lost in the shortage.
But there a leader may use all 32 cores, ten agents share a process and its skeleton, and a proxy stands in for the lines. It has no slow start, loses no packet, and never overflows a queue.

**Do real TCP and separate processors keep those times, and does the pool still survive that loss with nobody else left out?** Losing 133 agents of 400 leaves exactly a quorum, so one more that is thought late would stop it.
The same sites can time 9,000 buses with 0.1% of packets lost, which the proxy cannot.

## The set-up

`3379c3c3`, under [bench/machines/links](../../bench/machines), on 13 virtual machines for half an hour. Each site had a replica with 8 cores and three machines of 4 cores for its agents. The client was on B, and the leader on A.
A and B were 20 ms apart, B and C 50, and A and C 80, with 0.1% of packets lost each way and no delay inside a site. Packets were of 1,500 bytes. Every party was a process with its own capped line.

The two large pools had their default deadline of 159 s, and shared the machines with their openings 80 s apart. Site C was cut off silently 4 s into the shortage, for two minutes, and again just after that, from 40 s before the next opening.
The small pool (`synth --market`, seed 5501) had a period of 20 s. Traffic went through tunnels that use the machines' own cores, and processors may differ twofold.

## The answer

**The pool survives, and separate machines are somewhat slower.** [The manual](../../docs/performance.md#three-sites) has the times. In 400 regions they are within a tenth or so of one machine's, but for the interval without the site: 18.4 s against 13 to 15.
This build already had a faster solver than that one, so the true gap is wider. At 9,000 buses the median is 1.55 s, where one machine with no loss gives 1.09. We have not traced that difference.

All 29 intervals were saved. Only the regions of site C were ever absent, nobody was named, and no process crashed. Every dispatch passed `tieline verify`, and the judge or, at 70,000 buses, its KKT conditions.
A replica peaked at 1.28 GB among 400 regions and 1.51 among 40, and the largest agent at 0.79.

**The final round is most of a lost site's cost:** 17 s of the 27.6, and 12 of the 18.4. Its audits are some 200 MB, over two lines of 100 Mbit/s.

**The recorder's check failed in 40 regions,** and passed for the other two pools. With 30 s between reads it had not fetched the last dispatch, so it took the agents that had it in force for wrong.
The timing client had verified that dispatch half a second before the complaints that we looked at. The recorder now asks for the newest outcome before it reads the history. That pool was not run again.

## Not run

The loss of the leader's site or of the largest region's, five replicas, a deadline of 60 s, and a leader on the central site.
