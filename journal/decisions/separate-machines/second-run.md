# The second run's tables

These are of `72acdc3e`, from `go run ./bench/spent`. [The entry](../separate-machines.md) has the method. A machine's letter is its site.

## Time and limit, s

| case | n | rounds | typical | slowest 1% | limit | distance + bytes + mathematics + syncs | typical / limit | limit in two rounds | withheld from the leader, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 47 | 2 to 4 | 1.21 | 1.76 | 0.56 | 0.28 + 0.22 + 0.05 + 0.00 | 2.2 | 0.43 | 1; 2 |
| 70k/400 cold | 1 | 6 | 7.12 | 7.12 | 3.37 | 0.52 + 1.10 + 1.74 + 0.01 | 2.1 | 1.77 | 41; 41 |
| 70k/400 warm | 4 | 3 | 2.27 | 3.13 | 1.47 | 0.28 + 0.56 + 0.62 + 0.01 | 1.5 | 1.21 | 4; 1 |
| 70k/400 lost | 1 | 6 | 14.70 | 14.70 | 9.72 | 0.40 + 5.78 + 3.53 + 0.00 | 1.5 | 6.91 | 0; 0 |
| 70k/400 away | 1 | 2 | 7.03 | 7.03 | 4.06 | 0.17 + 3.09 + 0.80 + 0.00 | 1.7 | 4.06 | 1; 1 |
| 70k/40 cold | 1 | 7 | 13.40 | 13.40 | 5.29 | 0.60 + 1.95 + 2.74 + 0.00 | 2.5 | 2.33 | 4; 4 |
| 70k/40 warm | 4 | 3 to 4 | 2.70 | 4.13 | 1.41 | 0.28 + 0.50 + 0.63 + 0.00 | 1.9 | 0.99 | 9; 33 |
| 70k/40 lost | 1 | 5 | 14.66 | 14.66 | 7.88 | 0.32 + 4.67 + 2.88 + 0.00 | 1.9 | 6.09 | 36; 36 |
| 70k/40 away | 1 | 2 | 4.19 | 4.19 | 1.76 | 0.17 + 0.61 + 0.97 + 0.00 | 2.4 | 1.76 | 37; 37 |
| worst cold | 1 | 7 | 19.44 | 19.44 | 10.35 | 0.60 + 4.46 + 5.29 + 0.00 | 1.9 | 6.15 | 2; 2 |
| worst calm | 2 | 3 | 6.09 | 6.57 | 2.96 | 0.28 + 0.68 + 2.00 + 0.00 | 2.1 | 2.24 | 1; 3 |
| worst lost | 1 | 4 | 29.78 | 29.78 | 17.21 | 0.11 + 13.48 + 3.62 + 0.00 | 1.7 | 15.37 | 29; 29 |
| worst away | 1 | 3 | 24.01 | 24.01 | 11.31 | 0.09 + 6.10 + 5.11 + 0.00 | 2.1 | 9.61 | 48; 48 |

## The critical path, mean s

| case | distance | lost packets | lines to agents | lines from agents | lines between replicas | leader's solves | dispatch, checks | agents | replicas' loops | no core | syncs | timers | client | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 0.38 | 0.19 | 0.22 | 0.04 | 0.02 | 0.05 | 0.04 | 0.04 | 0.06 | 0.01 | 0.05 | 0.13 | 0.03 | 1.27 |
| 70k/400 cold | 0.54 | 0.36 | 0.98 | 0.15 | 0.03 | 3.12 | 0.32 | 0.06 | 0.71 | 0.08 | 0.01 | 0.66 | 0.09 | 7.12 |
| 70k/400 warm | 0.29 | 0.26 | 0.56 | 0.04 | 0.03 | 0.61 | 0.18 | 0.11 | 0.09 | 0.17 | 0.01 | 0.12 | 0.09 | 2.57 |
| 70k/400 lost | 0.51 | 0.45 | 3.69 | 0.17 | 0.45 | 5.26 | 0.48 | 0.60 | 0.42 | 0.35 | 0.04 | 2.18 | 0.11 | 14.70 |
| 70k/400 away | 0.14 | 0.43 | 3.25 | 0.03 | 0.02 | 2.52 | 0.32 | 0.03 | 0.10 | 0.00 | 0.02 | 0.00 | 0.15 | 7.03 |
| 70k/40 cold | 0.38 | 0.00 | 1.13 | 1.10 | 0.31 | 4.12 | 0.40 | 5.23 | 0.55 | 0.03 | 0.02 | 0.04 | 0.08 | 13.40 |
| 70k/40 warm | 0.22 | 0.00 | 0.26 | 0.33 | 0.10 | 1.03 | 0.26 | 0.73 | 0.26 | 0.02 | 0.01 | 0.02 | 0.10 | 3.34 |
| 70k/40 lost | 0.50 | 0.00 | 4.52 | 0.31 | 0.03 | 5.33 | 0.41 | 1.79 | 0.29 | 0.00 | 0.02 | 1.37 | 0.10 | 14.66 |
| 70k/40 away | 0.19 | 0.00 | 0.56 | 0.13 | 0.01 | 1.81 | 0.31 | 0.43 | 0.09 | 0.00 | 0.01 | 0.57 | 0.08 | 4.19 |
| worst cold | 0.45 | 0.00 | 4.53 | 1.48 | 1.39 | 6.78 | 1.85 | 1.68 | 0.79 | 0.00 | 0.01 | 0.13 | 0.36 | 19.44 |
| worst calm | 0.27 | 0.00 | 0.41 | 0.48 | 0.39 | 2.25 | 1.04 | 0.97 | 0.29 | 0.00 | 0.01 | 0.03 | 0.18 | 6.33 |
| worst lost | 0.09 | 0.04 | 18.60 | 0.61 | 0.06 | 6.85 | 0.75 | 1.26 | 0.67 | 0.00 | 0.01 | 0.66 | 0.19 | 29.78 |
| worst away | 0.08 | 0.00 | 6.76 | 0.54 | 0.03 | 10.37 | 2.54 | 1.44 | 1.43 | 0.10 | 0.01 | 0.46 | 0.24 | 24.01 |

## Phases: half / 90% / last, s

| case | interval | opening reports in | last update out | its answers in | copies out | seals in | confirmations in | verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 29 | 0.04 / 0.09 / 0.15 | 0.62 / 0.63 / 0.64 | 0.71 / 0.76 / 0.82 | 0.98 / 1.03 / 1.06 | 1.00 / 1.05 / 1.10 | 1.15 / 1.20 / 1.31 | 1.21 |
| its slowest | 3 | 0.05 / 0.11 / 0.31 | 0.87 / 0.88 / 1.03 | 1.09 / 1.15 / 1.30 | 1.35 / 1.56 / 1.61 | 1.37 / 1.58 / 1.63 | 1.69 / 1.75 / 1.81 | 1.76 |
| 70k/400 cold | 1 | 0.28 / 0.32 / 0.33 | 4.82 / 4.86 / 4.88 | 5.03 / 5.10 / 5.10 | 5.93 / 6.78 / 6.87 | 5.94 / 6.79 / 6.90 | 6.97 / 7.07 / 7.29 | 7.12 |
| 70k/400 warm | 5 | 0.03 / 0.06 / 0.10 | 1.05 / 1.10 / 1.13 | 1.25 / 1.29 / 1.33 | 1.83 / 1.92 / 2.05 | 1.84 / 1.96 / 2.07 | 2.12 / 2.19 / 2.29 | 2.27 |
| its slowest | 4 | 0.02 / 0.06 / 0.11 | 1.85 / 1.86 / 1.94 | 2.02 / 2.07 / 2.17 | 2.63 / 2.75 / 2.90 | 2.64 / 2.79 / 2.92 | 2.99 / 3.05 / 3.06 | 3.13 |
| 70k/400 lost | 6 | 0.03 / 0.06 / 0.07 | 7.56 / 7.64 / 7.65 | 7.73 / 7.77 / 7.78 | 8.44 / 8.86 / 9.26 | 13.62 / 13.99 / 14.27 | 14.54 / 14.55 / 14.57 | 14.70 |
| 70k/400 away | 7 | 0.04 / 0.05 / 0.06 | 0.98 / 1.02 / 1.03 | 2.78 / 2.82 / 2.89 | 3.62 / 4.11 / 4.55 | 6.38 / 6.57 / 6.74 | 6.82 / 6.83 / 6.86 | 7.03 |
| 70k/40 cold | 1 | 0.10 / 0.26 / 0.61 | 10.51 / 10.55 / 10.61 | 10.74 / 10.88 / 11.37 | 12.22 / 12.56 / 13.11 | 12.25 / 12.59 / 13.20 | 13.23 / 13.36 / 13.36 | 13.40 |
| 70k/40 warm | 3 | 0.03 / 0.07 / 0.23 | 1.67 / 1.71 / 1.73 | 1.84 / 1.90 / 2.05 | 2.33 / 2.37 / 2.43 | 2.36 / 2.42 / 2.53 | 2.56 / 2.62 / 2.62 | 2.70 |
| its slowest | 5 | 0.05 / 0.10 / 0.55 | 2.45 / 2.48 / 2.56 | 2.66 / 2.72 / 3.26 | 3.62 / 3.67 / 3.78 | 3.66 / 3.69 / 3.91 | 3.97 / 4.03 / 4.03 | 4.13 |
| 70k/40 lost | 6 | 0.03 / 0.11 / 0.56 | 7.05 / 7.07 / 7.07 | 7.14 / 7.19 / 7.19 | 7.79 / 7.84 / 7.92 | 13.75 / 14.19 / 14.32 | 14.45 / 14.45 / 14.48 | 14.66 |
| 70k/40 away | 7 | 0.04 / 0.10 / 0.14 | 1.99 / 1.99 / 2.01 | 2.08 / 2.12 / 2.15 | 2.60 / 2.75 / 2.82 | 3.43 / 3.77 / 3.95 | 4.07 / 4.07 / 4.09 | 4.19 |
| worst cold | 1 | 0.16 / 0.22 / 0.53 | 11.07 / 11.09 / 11.10 | 12.27 / 12.37 / 13.12 | 16.33 / 17.42 / 18.66 | 16.46 / 17.61 / 18.91 | 18.95 / 19.08 / 19.08 | 19.44 |
| worst calm | 3 | 0.08 / 0.14 / 0.34 | 3.09 / 3.13 / 3.14 | 3.93 / 4.00 / 4.37 | 5.36 / 5.45 / 5.52 | 5.41 / 5.55 / 5.63 | 5.80 / 5.92 / 5.92 | 6.09 |
| its slowest | 2 | 0.12 / 0.16 / 0.74 | 3.65 / 3.67 / 3.69 | 4.28 / 4.35 / 4.73 | 5.80 / 5.88 / 5.91 | 5.87 / 5.95 / 6.26 | 6.32 / 6.40 / 6.40 | 6.57 |
| worst lost | 4 | 0.07 / 0.13 / 0.77 | 8.44 / 8.47 / 8.64 | 8.85 / 8.94 / 9.34 | 10.65 / 13.30 / 18.07 | 23.90 / 26.89 / 29.44 | 29.49 / 29.49 / 29.52 | 29.78 |
| worst away | 5 | 0.07 / 0.14 / 0.87 | 12.50 / 12.52 / 12.57 | 12.73 / 12.78 / 13.29 | 16.32 / 18.13 / 19.03 | 19.67 / 22.94 / 23.45 | 23.54 / 23.57 / 23.65 | 24.01 |

## Up to the 90%, % of the time: the mean agent's; the leader's

| case | disk | no core | computing | sending | wait: line | wait: distance | wait: replica's job | wait: others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 2; 4 | 0; 0 | 2; 27 | 15; 47 | 14; 14 | 8; 7 | 16; 0 | 44; 1 |
| 70k/400 cold | 0; 0 | 0; 1 | 1; 70 | 18; 23 | 9; 1 | 3; 1 | 62; 2 | 8; 1 |
| 70k/400 warm | 1; 1 | 2; 0 | 3; 50 | 8; 30 | 16; 10 | 4; 7 | 45; 1 | 22; 1 |
| 70k/400 lost | 0; 0 | 1; 0 | 3; 51 | 1; 33 | 37; 2 | 1; 1 | 42; 7 | 14; 5 |
| 70k/400 away | 0; 0 | 0; 0 | 2; 36 | 2; 37 | 43; 3 | 1; 2 | 40; 22 | 11; 1 |
| 70k/40 cold | 0; 0 | 0; 0 | 3; 45 | 3; 17 | 5; 12 | 2; 3 | 45; 4 | 43; 19 |
| 70k/40 warm | 0; 0 | 0; 0 | 3; 52 | 3; 15 | 4; 15 | 4; 8 | 49; 3 | 36; 7 |
| 70k/40 lost | 0; 0 | 0; 0 | 15; 45 | 2; 34 | 24; 5 | 1; 6 | 39; 3 | 19; 7 |
| 70k/40 away | 0; 0 | 0; 0 | 12; 60 | 1; 24 | 9; 4 | 2; 5 | 51; 1 | 24; 6 |
| worst cold | 0; 0 | 0; 0 | 2; 56 | 9; 32 | 13; 4 | 2; 2 | 64; 4 | 11; 2 |
| worst calm | 0; 0 | 0; 0 | 3; 59 | 4; 18 | 6; 7 | 2; 4 | 70; 8 | 14; 4 |
| worst lost | 0; 0 | 1; 0 | 8; 29 | 1; 64 | 40; 2 | 0; 0 | 27; 3 | 24; 2 |
| worst away | 0; 0 | 0; 0 | 6; 69 | 1; 25 | 13; 2 | 0; 0 | 53; 1 | 25; 3 |

## Why the last were last

| case | tails, mean s | in which phases | where the last agent lost most | which agent | its machine |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 0.56 | answers 25%, update 16% | lost packets: Report 16%, lost packets: Final 12%, lost packets: Update 10%, lines to agents: Certificate 9% |  | b7 15% |
| 70k/400 cold | 1.34 | certificate 34%, answers 33% | lost packets: Certificate 49%, lines to agents: Final 15%, no core 10%, lines to agents: Update 8% | agent-327 (176 buses) 22%, agent-24 (177 buses) 22% | b7 35% |
| 70k/400 warm | 0.72 | seals 20%, answers 19% | no core 18%, lines to agents: Final 16%, lost packets: Certificate 15%, lost packets: Update 15% | agent-308 (169 buses) 15%, agent-324 (175 buses) 11% | b7 30% |
| 70k/400 lost | 1.23 | copies 33%, seals 23% | lines to agents: Final 33%, timers 24%, lost packets: Certificate 12%, lost packets: Report 8% | agent-111 (170 buses) 33%, agent-212 (163 buses) 23% | b7 42% |
| 70k/400 away | 0.86 | copies 52%, seals 20% | lines to agents: Final 52%, lost packets: Certificate 23%, lines to agents: AuditReply 20% | agent-351 (174 buses) 52%, agent-71 (171 buses) 23% | c5 75% |
| 70k/40 cold | 6.41 | answers 74%, seals 10% | agents 84%, lines to agents: Final 9%, lines from agents: Report 5% | agent-1 (15194 buses) 83%, agent-10 (3291 buses) 16% | a10 100% |
| 70k/40 warm | 1.11 | answers 43%, opening 29% | agents 80%, lines to agents: Final 8%, lines to agents: Update 8% | agent-1 (15194 buses) 88%, agent-10 (3291 buses) 8% | a10 96% |
| 70k/40 lost | 0.88 | opening 52%, seals 14% | agents 52%, timers 14%, distance 14%, lines to agents: Final 9% | agent-1 (15194 buses) 52%, agent-8 (965 buses) 14% | a10 52% |
| 70k/40 away | 0.39 | seals 47%, copies 20% | timers 47%, lines to agents: Final 20%, lines from agents: Report 12%, distance 10% | agent-26 (392 buses) 47%, agent-5 (3062 buses) 39% | b12 47% |
| worst cold | 4.82 | answers 38%, seals 27% | lines to agents: Final 53%, agents 28%, lines from agents: Report 17% | agent-14 (1752 buses) 53%, agent-1 (17847 buses) 45% | b11 53% |
| worst calm | 1.13 | answers 39%, opening 34% | agents 74%, lines from agents: Report 17% | agent-1 (17847 buses) 88%, agent-13 (2076 buses) 8% | a10 88% |
| worst lost | 8.83 | copies 54%, seals 29% | lines to agents: Final 83%, agents 9%, lines from agents: Report 5% | agent-7 (980 buses) 83%, agent-1 (17847 buses) 14% | a12 83% |
| worst away | 3.29 | answers 28%, copies 27% | agents 37%, lines to agents: Final 27%, lines to agents: AuditReply 15%, replicas' loops 13% | agent-1 (17847 buses) 39%, agent-14 (1752 buses) 27% | a10 39% |

## Bytes, mean MB

| case | leader out | leader in | busiest witness out | busiest agent out | busiest agent in |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | **3.93**: Final 43%, Update 19%, Round 12%, heartbeats, vault 7% | **2.02**: Report 33%, heartbeats, vault 26%, Share 22%, Report, passed on 16% | **2.29**: Final 61%, Certificate 14%, heartbeats, vault 12%, Report, passed on 7% | **0.06**: Report 50%, heartbeats, vault 43%, Share 6% | **0.04**: Final 81%, Update 9% |
| 70k/400 cold | **19.10**: Final 52%, Round 29%, Update 16% | **8.18**: Report 71%, Share 10%, Equivalent 8%, Report, passed on 6% | **6.33**: Final 78%, Certificate 12%, Report, passed on 6% | **0.11**: Report 80%, Equivalent 12%, Share 6% | **0.17**: Final 87%, Update 10% |
| 70k/400 warm | **8.37**: Final 54%, Round 20%, Update 19% | **3.14**: Report 64%, Share 14%, Report, passed on 12%, heartbeats, vault 8% | **4.32**: Final 84%, Certificate 7%, Report, passed on 5% | **0.04**: Report 85%, Share 9% | **0.07**: Final 87%, Update 8% |
| 70k/400 lost | **73.99**: AuditReply 84%, Final 6%, Round 4% | **6.93**: Report 61%, Share 12%, heartbeats, vault 8%, AuditRequest 6% | **67.60**: AuditReply 91%, Final 6% | **0.08**: Report 55%, Detour 25%, Share 9%, heartbeats, vault 6% | **0.71**: AuditReply 89%, Final 7% |
| 70k/400 away | **40.67**: AuditReply 85%, Final 10% | **3.48**: Report 45%, AuditRequest 26%, Share 10%, heartbeats, vault 9% | **34.93**: AuditReply 87%, Final 11% | **0.04**: Detour 35%, Report 32%, AuditRequest 17%, Share 7% | **0.39**: AuditReply 86%, Final 12% |
| 70k/40 cold | **18.45**: Final 60%, Report, passed on 21%, Round 11%, Update 7% | **5.87**: Report 87%, heartbeats, vault 4% | **1.42**: Update 55%, Final 21%, Report, passed on 16%, heartbeats, vault 7% | **1.26**: Report 98% | **2.03**: Update 73%, Final 26% |
| 70k/40 warm | **4.49**: Final 38%, Round 24%, Report, passed on 22%, Update 13% | **1.54**: Report 91%, heartbeats, vault 5% | **0.77**: heartbeats, vault 56%, Update 24%, Final 14% | **0.36**: Report 96% | **0.63**: Update 56%, heartbeats, vault 24%, Final 19% |
| 70k/40 lost | **58.23**: AuditReply 92% | **2.10**: Report 72%, heartbeats, vault 9%, Detour 5%, Report, passed on 5% | **54.34**: AuditReply 99% | **0.32**: Report 92% | **4.57**: AuditReply 99% |
| 70k/40 away | **7.76**: AuditReply 73%, Final 18%, Round 6% | **0.91**: Report 76%, AuditRequest 12%, heartbeats, vault 7% | **5.90**: AuditReply 98% | **0.16**: Report 90%, AuditRequest 5% | **0.57**: AuditReply 84%, Final 14% |
| worst cold | **61.98**: Final 63%, Round 18%, Report, passed on 12%, Update 4% | **11.53**: Report 74%, Report, passed on 12%, heartbeats, vault 10% | **3.54**: Report, passed on 75%, Update 20% | **2.58**: Report 87%, heartbeats, vault 12% | **3.59**: Final 98% |
| worst calm | **12.01**: Final 43%, Report, passed on 23%, Round 20%, Update 9% | **3.84**: Report 76%, heartbeats, vault 23% | **0.62**: Body 75%, Update 14%, heartbeats, vault 9% | **0.59**: Report 95%, heartbeats, vault 4% | **0.53**: Update 59%, Final 41% |
| worst lost | **172.31**: AuditReply 89%, Final 8% | **3.37**: Report 69%, heartbeats, vault 24% | **173.88**: AuditReply 100% | **0.68**: Report 85%, Switching 10% | **16.20**: AuditReply 98% |
| worst away | **63.97**: AuditReply 76%, Final 16% | **3.40**: Report 60%, heartbeats, vault 21%, AuditRequest 9% | **56.44**: AuditReply 90%, heartbeats, vault 8% | **0.65**: Report 84%, Switching 8% | **7.29**: AuditReply 78%, heartbeats, vault 19% |

## Machines

| case | processor s: leader | witnesses | agents | clocks differ by, ms | withheld from each, % |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 1.61 | 3.46 | 18.95 | 5.9 | a0 2, b0 4, a7 47, a8 21, b1 29, b2 23, b3 47, b4 32, b5 14, b6 11, b7 60, b8 38, c0 49, c1 30, c2 57, c3 26, c4 16, c5 64, c6 16, c7 25, c8 14, a1 67, a2 31, a3 18, a4 61, a5 15, a6 58 |
| 70k/400 cold | 19.03 | 31.79 | 58.72 | 7.7 | a0 41, b0 0, a7 71, a8 59, b1 17, b2 21, b3 14, b4 41, b5 64, b6 29, b7 86, b8 71, c0 62, c1 76, c2 50, c3 12, c4 18, c5 14, c6 12, c7 70, c8 1, a1 56, a2 21, a3 47, a4 9, a5 45, a6 65 |
| 70k/400 warm | 6.68 | 11.62 | 41.97 | 7.7 | a0 9, b0 1, a7 30, a8 17, b1 15, b2 18, b3 34, b4 5, b5 22, b6 21, b7 80, b8 57, c0 39, c1 49, c2 18, c3 3, c4 4, c5 33, c6 11, c7 15, c8 32, a1 70, a2 31, a3 36, a4 48, a5 41, a6 44 |
| 70k/400 lost | 38.66 | 40.28 | 264.54 | 7.7 | a0 1, b0 0, a7 15, a8 19, b1 21, b2 24, b3 32, b4 4, b5 1, b6 13, b7 69, b8 2, c0 5, c1 9, c2 23, c3 13, c4 5, c5 57, c6 9, c7 9, c8 20, a1 53, a2 34, a3 18, a4 37, a5 13, a6 76 |
| 70k/400 away | 10.60 | 12.97 | 103.83 | 7.7 | a0 1, b0 1, a7 58, a8 71, b1 6, b2 7, b3 15, b4 9, b5 27, b6 6, b7 61, b8 70, c0 57, c1 50, c2 2, c3 6, c4 4, c5 64, c6 19, c7 21, c8 35, a1 87, a2 71, a3 54, a4 45, a5 3, a6 74 |
| 70k/40 cold | 27.01 | 42.15 | 31.61 | 2.4 | a9 4, b9 33, c9 7, a10 61, a11 50, a12 14, b10 12, b11 24, b12 40, c10 27, c11 45, c12 29 |
| 70k/40 warm | 7.53 | 10.85 | 8.63 | 2.4 | a9 11, b9 37, c9 14, a10 46, a11 53, a12 15, b10 31, b11 7, b12 24, c10 6, c11 12, c12 38 |
| 70k/40 lost | 28.12 | 31.85 | 104.20 | 2.4 | a9 11, b9 36, c9 24, a10 76, a11 70, a12 54, b10 4, b11 11, b12 26, c10 0, c11 0, c12 10 |
| 70k/40 away | 8.81 | 9.43 | 20.99 | 2.4 | a9 14, b9 37, c9 15, a10 41, a11 44, a12 50, b10 2, b11 13, b12 23, c10 16, c11 6, c12 30 |
| worst cold | 52.12 | 62.72 | 39.20 | 0.7 | a9 2, b9 64, c9 19, a10 6, a11 24, a12 16, b10 7, b11 50, b12 6, c10 20, c11 9, c12 24 |
| worst calm | 19.58 | 27.92 | 16.34 | 0.7 | a9 2, b9 43, c9 7, a10 34, a11 33, a12 11, b10 39, b11 33, b12 5, c10 14, c11 32, c12 19 |
| worst lost | 41.85 | 67.70 | 135.91 | 0.7 | a9 29, b9 29, c9 6, a10 12, a11 69, a12 10, b10 10, b11 29, b12 7, c10 15, c11 25, c12 2 |
| worst away | 51.83 | 42.80 | 85.36 | 0.7 | a9 48, b9 41, c9 31, a10 25, a11 61, a12 5, b10 24, b11 18, b12 11, c10 11, c11 36, c12 10 |
