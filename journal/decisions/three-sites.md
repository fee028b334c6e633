# 70,000 buses over three sites

## The question

On one machine, with agents capped at 10 Mbit/s and replicas at 100, `bench/run site` saved every interval of ACTIVSg70k in 400 regions: 20 s cold, 3.5 to 5.6 s warm, and 29 to 32 s with a site lost in the shortage.
But there a leader may use all 32 cores, ten agents share a process and its skeleton, and a proxy stands in for the lines. It has no slow start, loses no packet, and never overflows a queue.

**Do real TCP and separate processors keep those times, and does the pool still survive that loss with nobody else left out?** Losing 133 agents of 400 leaves exactly a quorum, so one more that is thought late would stop it.
The same sites can time 9,000 buses with 0.1% of packets lost, which the proxy cannot.
