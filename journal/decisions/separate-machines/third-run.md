# The third run's tables

These are of `8c976b59`, from `go run ./bench/spent`. [The entry](../separate-machines.md) has the method. A machine's letter is its site.

## Time and limit, s

| case | n | rounds | typical | slowest 1% | limit | distance + bytes + mathematics + syncs | typical / limit | limit in two rounds | withheld from the leader, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 38 | 2 to 4 | 1.64 | 2.21 | 0.61 | 0.28 + 0.21 + 0.10 + 0.02 | 2.7 | 0.49 | 69; 66 |
| 70k/400 cold | 1 | 6 | 9.84 | 9.84 | 3.78 | 0.53 + 1.04 + 2.18 + 0.03 | 2.6 | 1.93 | 59; 59 |
| 70k/400 warm | 4 | 3 | 3.32 | 7.72 | 1.58 | 0.29 + 0.58 + 0.70 + 0.02 | 2.1 | 1.30 | 28; 71 |
| 70k/400 lost | 1 | 5 | 15.91 | 15.91 | 8.75 | 0.32 + 4.83 + 3.58 + 0.02 | 1.8 | 6.29 | 38; 38 |
| 70k/400 away | 1 | 2 | 5.31 | 5.31 | 3.61 | 0.17 + 2.68 + 0.74 + 0.02 | 1.5 | 3.61 | 32; 32 |
| 70k/40 cold | 1 | 7 | 8.26 | 8.26 | 4.63 | 0.60 + 1.39 + 2.63 + 0.01 | 1.8 | 1.71 | 4; 4 |
| 70k/40 warm | 4 | 3 to 4 | 2.89 | 3.51 | 1.30 | 0.28 + 0.44 + 0.56 + 0.02 | 2.2 | 1.01 | 3; 14 |
| 70k/40 lost | 1 | 5 | 21.44 | 21.44 | 5.31 | 0.32 + 2.47 + 2.51 + 0.02 | 4.0 | 3.72 | 24; 24 |
| 70k/40 away | 1 | 2 | 4.67 | 4.67 | 1.67 | 0.17 + 0.69 + 0.80 + 0.01 | 2.8 | 1.67 | 5; 5 |
| worst cold | 1 | 8 | 38.71 | 38.71 | 13.70 | 0.62 + 5.15 + 7.91 + 0.01 | 2.8 | 6.19 | 4; 4 |
| worst calm | 2 | 2 to 3 | 7.48 | 10.99 | 3.24 | 0.14 + 0.88 + 2.20 + 0.01 | 2.3 | 3.24 | 22; 3 |
| worst lost | 1 | 5 | 22.61 | 22.61 | 11.99 | 0.12 + 6.42 + 5.44 + 0.01 | 1.9 | 8.86 | 15; 15 |
| worst away | 1 | 3 | 16.24 | 16.24 | 9.10 | 0.08 + 4.71 + 4.30 + 0.01 | 1.8 | 8.00 | 10; 10 |
| worst, seed 926417, cold | 1 | 8 | 30.89 | 30.89 | 12.19 | 0.62 + 3.42 + 8.15 + 0.01 | 2.5 | 4.48 | 2; 2 |

## The critical path, mean s

| case | distance | lost packets | lines to agents | lines from agents | lines between replicas | leader's solves | dispatch, checks | agents | replicas' loops | no core | syncs | timers | client | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 0.38 | 0.26 | 0.21 | 0.06 | 0.04 | 0.15 | 0.16 | 0.03 | 0.09 | 0.03 | 0.11 | 0.12 | 0.06 | 1.71 |
| 70k/400 cold | 0.91 | 0.97 | 0.66 | 0.10 | 0.17 | 5.34 | 1.06 | 0.04 | 0.22 | 0.04 | 0.06 | 0.10 | 0.19 | 9.84 |
| 70k/400 warm | 0.33 | 0.23 | 0.64 | 0.09 | 0.05 | 1.92 | 0.64 | 0.08 | 0.16 | 0.15 | 0.02 | 0.04 | 0.18 | 4.54 |
| 70k/400 lost | 0.72 | 0.21 | 4.01 | 0.15 | 0.47 | 6.53 | 0.68 | 0.73 | 0.32 | 0.54 | 0.07 | 1.34 | 0.15 | 15.91 |
| 70k/400 away | 0.19 | 0.10 | 2.56 | 0.07 | 0.18 | 1.00 | 0.47 | 0.20 | 0.17 | 0.12 | 0.06 | 0.04 | 0.15 | 5.31 |
| 70k/40 cold | 0.56 | 0.00 | 0.32 | 1.07 | 0.09 | 3.82 | 0.23 | 1.36 | 0.58 | 0.00 | 0.01 | 0.01 | 0.20 | 8.26 |
| 70k/40 warm | 0.14 | 0.00 | 0.40 | 0.32 | 0.00 | 0.88 | 0.16 | 0.71 | 0.15 | 0.04 | 0.02 | 0.10 | 0.08 | 3.01 |
| 70k/40 lost | 0.89 | 0.00 | 1.81 | 0.36 | 0.24 | 7.84 | 0.52 | 6.10 | 0.36 | 0.48 | 0.04 | 2.55 | 0.23 | 21.44 |
| 70k/40 away | 0.38 | 0.00 | 0.72 | 0.21 | 0.00 | 1.02 | 0.33 | 1.36 | 0.10 | 0.38 | 0.06 | 0.00 | 0.09 | 4.67 |
| worst cold | 0.38 | 0.02 | 4.01 | 4.86 | 0.42 | 10.20 | 1.36 | 14.38 | 1.24 | 0.07 | 0.04 | 1.49 | 0.25 | 38.71 |
| worst calm | 0.22 | 0.00 | 0.60 | 0.89 | 0.00 | 2.67 | 0.90 | 3.44 | 0.28 | 0.01 | 0.03 | 0.02 | 0.19 | 9.24 |
| worst lost | 0.21 | 0.00 | 7.26 | 1.02 | 0.49 | 7.97 | 2.46 | 1.80 | 0.73 | 0.00 | 0.03 | 0.48 | 0.16 | 22.61 |
| worst away | 0.15 | 0.00 | 4.69 | 0.83 | 0.27 | 4.60 | 2.95 | 1.62 | 0.68 | 0.00 | 0.03 | 0.23 | 0.19 | 16.24 |
| worst, seed 926417, cold | 0.74 | 0.74 | 1.35 | 3.25 | 0.67 | 12.24 | 1.75 | 5.90 | 1.33 | 0.01 | 0.02 | 2.68 | 0.20 | 30.89 |

## Phases: half / 90% / last, s

| case | interval | opening reports in | last update out | its answers in | copies out | seals in | confirmations in | verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 16 | 0.07 / 0.13 / 0.17 | 0.73 / 0.75 / 0.81 | 0.95 / 1.02 / 1.02 | 1.36 / 1.40 / 1.44 | 1.41 / 1.44 / 1.48 | 1.57 / 1.68 / 1.68 | 1.64 |
| its slowest | 27 | 0.10 / 0.15 / 0.22 | 0.88 / 0.92 / 1.01 | 1.11 / 1.14 / 1.16 | 1.57 / 1.90 / 1.98 | 1.61 / 1.91 / 2.04 | 2.13 / 2.21 / 2.23 | 2.21 |
| 70k/400 cold | 1 | 0.12 / 0.20 / 0.42 | 7.36 / 7.38 / 7.40 | 7.77 / 7.83 / 7.87 | 9.30 / 9.37 / 9.45 | 9.33 / 9.42 / 9.62 | 9.64 / 9.76 / 9.76 | 9.84 |
| 70k/400 warm | 3 | 0.07 / 0.08 / 0.09 | 1.50 / 1.54 / 1.72 | 1.88 / 1.91 / 1.91 | 2.65 / 2.83 / 3.00 | 2.67 / 2.87 / 3.00 | 3.12 / 3.20 / 3.20 | 3.32 |
| its slowest | 5 | 0.15 / 0.27 / 0.33 | 5.19 / 5.23 / 5.29 | 5.45 / 5.58 / 5.63 | 6.97 / 7.04 / 7.26 | 7.01 / 7.09 / 7.28 | 7.38 / 7.48 / 7.70 | 7.72 |
| 70k/400 lost | 6 | 0.04 / 0.06 / 0.07 | 9.07 / 9.14 / 9.15 | 9.34 / 9.36 / 9.37 | 10.21 / 10.59 / 11.16 | 14.77 / 15.03 / 15.53 | 15.70 / 15.70 / 15.71 | 15.91 |
| 70k/400 away | 7 | 0.04 / 0.06 / 0.07 | 1.18 / 1.24 / 1.25 | 1.49 / 1.52 / 1.54 | 2.42 / 2.77 / 3.35 | 4.72 / 4.87 / 5.00 | 5.07 / 5.10 / 5.14 | 5.31 |
| 70k/40 cold | 1 | 0.09 / 0.24 / 0.62 | 6.47 / 6.52 / 6.54 | 6.66 / 6.79 / 7.19 | 7.58 / 7.88 / 7.92 | 7.64 / 7.93 / 7.95 | 7.99 / 8.07 / 8.07 | 8.26 |
| 70k/40 warm | 3 | 0.04 / 0.13 / 0.34 | 1.47 / 1.52 / 1.64 | 1.63 / 1.74 / 2.18 | 2.49 / 2.61 / 2.62 | 2.55 / 2.63 / 2.71 | 2.75 / 2.83 / 2.84 | 2.89 |
| its slowest | 5 | 0.04 / 0.07 / 0.36 | 1.94 / 1.98 / 2.07 | 2.16 / 2.22 / 2.62 | 2.92 / 3.16 / 3.18 | 2.96 / 3.21 / 3.30 | 3.37 / 3.42 / 3.43 | 3.51 |
| 70k/40 lost | 6 | 0.05 / 0.69 / 0.78 | 10.22 / 10.26 / 10.27 | 10.52 / 10.55 / 10.56 | 11.22 / 11.27 / 11.28 | 15.16 / 20.16 / 21.09 | 21.16 / 21.17 / 21.18 | 21.44 |
| 70k/40 away | 7 | 0.03 / 0.15 / 0.18 | 1.10 / 1.12 / 1.13 | 1.29 / 1.38 / 1.42 | 1.90 / 2.08 / 2.15 | 2.91 / 4.16 / 4.46 | 4.53 / 4.55 / 4.55 | 4.67 |
| worst cold | 1 | 0.16 / 0.26 / 1.35 | 31.40 / 31.46 / 31.66 | 32.21 / 32.32 / 33.38 | 34.76 / 34.96 / 37.93 | 34.89 / 35.11 / 38.24 | 38.27 / 38.46 / 38.46 | 38.71 |
| worst calm | 3 | 0.08 / 0.15 / 0.90 | 3.63 / 3.66 / 3.73 | 3.86 / 3.92 / 4.55 | 5.93 / 6.06 / 6.22 | 5.99 / 6.11 / 7.14 | 7.19 / 7.29 / 7.29 | 7.48 |
| its slowest | 2 | 0.12 / 0.18 / 1.29 | 6.80 / 6.83 / 6.92 | 7.03 / 7.11 / 7.92 | 9.16 / 9.38 / 9.56 | 9.24 / 9.49 / 10.67 | 10.72 / 10.81 / 10.81 | 10.99 |
| worst lost | 4 | 0.07 / 0.12 / 0.97 | 11.86 / 11.88 / 11.94 | 12.31 / 12.37 / 13.03 | 14.57 / 15.66 / 19.13 | 18.73 / 19.09 / 22.30 | 22.33 / 22.34 / 22.34 | 22.61 |
| worst away | 5 | 0.07 / 0.11 / 1.25 | 7.64 / 7.66 / 7.74 | 8.00 / 8.04 / 8.82 | 10.75 / 12.01 / 14.18 | 13.17 / 14.73 / 15.88 | 15.92 / 15.95 / 15.95 | 16.24 |
| worst, seed 926417, cold | 1 | 0.14 / 0.20 / 0.68 | 26.24 / 26.29 / 26.38 | 26.91 / 26.96 / 28.00 | 29.47 / 29.81 / 29.92 | 29.51 / 29.90 / 30.49 | 30.53 / 30.73 / 30.73 | 30.89 |

## Up to the 90%, % of the time: the mean agent's; the leader's

| case | disk | no core | computing | sending | wait: line | wait: distance | wait: replica's job | wait: others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 3; 13 | 0; 3 | 1; 47 | 13; 23 | 12; 9 | 7; 3 | 26; 0 | 37; 1 |
| 70k/400 cold | 0; 1 | 0; 1 | 1; 82 | 5; 11 | 6; 3 | 2; 1 | 69; 0 | 17; 1 |
| 70k/400 warm | 1; 3 | 1; 1 | 2; 72 | 4; 13 | 9; 5 | 2; 4 | 62; 0 | 19; 1 |
| 70k/400 lost | 0; 1 | 1; 2 | 3; 60 | 2; 25 | 27; 1 | 1; 1 | 53; 9 | 13; 2 |
| 70k/400 away | 1; 2 | 1; 1 | 4; 56 | 2; 35 | 46; 1 | 2; 1 | 28; 2 | 17; 2 |
| 70k/40 cold | 0; 1 | 0; 0 | 3; 64 | 4; 14 | 2; 14 | 3; 5 | 64; 1 | 24; 1 |
| 70k/40 warm | 1; 1 | 1; 0 | 4; 49 | 4; 24 | 4; 15 | 4; 4 | 46; 2 | 35; 5 |
| 70k/40 lost | 0; 0 | 1; 0 | 12; 32 | 2; 26 | 6; 3 | 1; 4 | 44; 13 | 33; 22 |
| 70k/40 away | 1; 1 | 2; 0 | 16; 35 | 1; 31 | 9; 7 | 2; 10 | 29; 1 | 39; 15 |
| worst cold | 0; 0 | 0; 0 | 2; 36 | 2; 17 | 2; 9 | 1; 2 | 36; 3 | 56; 32 |
| worst calm | 0; 1 | 0; 0 | 3; 49 | 2; 10 | 4; 10 | 1; 2 | 43; 1 | 47; 28 |
| worst lost | 0; 0 | 0; 0 | 8; 52 | 1; 32 | 14; 5 | 0; 1 | 46; 4 | 30; 6 |
| worst away | 0; 0 | 1; 0 | 9; 54 | 1; 27 | 10; 5 | 0; 2 | 47; 5 | 31; 8 |
| worst, seed 926417, cold | 0; 0 | 0; 0 | 2; 43 | 15; 29 | 2; 5 | 1; 2 | 55; 10 | 25; 11 |

## Why the last were last

| case | tails, mean s | in which phases | where the last agent lost most | which agent | its machine |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 0.56 | update 19%, answers 18% | lost packets: Certificate 17%, lost packets: Update 14%, lost packets: Final 12%, lines to agents: Final 9% |  | c5 13% |
| 70k/400 cold | 1.76 | update 24%, certificate 23% | lost packets: Certificate 33%, lost packets: Update 19%, lost packets: Report 15%, lost packets: Share 11% | agent-366 (172 buses) 21%, agent-57 (176 buses) 16% | c2 42% |
| 70k/400 warm | 0.67 | copies 25%, seals 21% | lines to agents: Final 46%, lost packets: Update 12%, no core 10%, lost packets: Confirmation 8% | agent-178 (164 buses) 30%, agent-118 (172 buses) 11% | a4 30% |
| 70k/400 lost | 1.76 | copies 32%, seals 28% | lines to agents: Final 32%, lines to agents: AuditReply 28%, lost packets: Update 12%, lost packets: Certificate 11% | agent-273 (170 buses) 32%, agent-287 (176 buses) 28% | b8 43% |
| 70k/400 away | 0.87 | copies 67%, seals 15% | lines to agents: Final 67%, lines to agents: AuditReply 15%, lost packets: Certificate 12% | agent-171 (173 buses) 67%, agent-324 (175 buses) 15% | c1 67% |
| 70k/40 cold | 1.85 | answers 70%, opening 21% | agents 84%, lines from agents: Report 7% | agent-1 (15194 buses) 92% | a10 92% |
| 70k/40 warm | 1.02 | answers 44%, opening 23% | agents 63%, lines to agents: Update 11%, lines from agents: Report 9%, lines to agents: Final 7% | agent-1 (15194 buses) 81%, agent-34 (2629 buses) 6% | a10 81% |
| 70k/40 lost | 1.25 | seals 74%, answers 11% | agents 87% | agent-21 (2531 buses) 78%, agent-1 (15194 buses) 8% | c10 85% |
| 70k/40 away | 0.47 | seals 64%, copies 14% | agents 69%, dispatch, checks: dispatch 14%, lines from agents: Report 10%, distance 5% | agent-39 (656 buses) 64%, agent-30 (1397 buses) 16% | c10 90% |
| worst cold | 26.13 | answers 70%, seals 12% | agents 70%, lines to agents: Final 23%, lines from agents: Report 4% | agent-1 (17628 buses) 76%, agent-13 (3507 buses) 23% | a10 76% |
| worst calm | 4.38 | answers 46%, seals 25% | agents 81%, lines from agents: Report 13% | agent-1 (17628 buses) 94% | a10 97% |
| worst lost | 9.03 | copies 38%, seals 35% | lines to agents: Final 74%, agents 18%, lines from agents: Report 5% | agent-13 (3507 buses) 74%, agent-1 (17628 buses) 25% | a11 74% |
| worst away | 5.46 | copies 40%, seals 21% | lines to agents: Final 61%, agents 36% | agent-13 (3507 buses) 61%, agent-1 (17628 buses) 39% | a11 61% |
| worst, seed 926417, cold | 14.27 | answers 88%, seals 4% | agents 85%, lines from agents: Report 11% | agent-1 (17444 buses) 99% | a10 99% |

## Bytes, mean MB

| case | leader out | leader in | busiest witness out | busiest agent out | busiest agent in |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | **3.73**: Final 43%, Update 19%, Round 10%, Decision 8% | **1.90**: Report 35%, heartbeats, vault 30%, Share 24%, Report, passed on 7% | **2.23**: Final 64%, Certificate 14%, heartbeats, vault 13% | **0.06**: Report 48%, heartbeats, vault 45%, Share 6% | **0.04**: Final 80%, Update 9% |
| 70k/400 cold | **10.42**: Final 36%, Update 29%, Round 28% | **9.18**: Report 68%, Report, passed on 11%, Share 9%, Equivalent 7% | **5.19**: Final 72%, Certificate 15%, Report, passed on 9% | **0.11**: Report 80%, Equivalent 11%, Share 6% | **0.08**: Final 82%, Update 14% |
| 70k/400 warm | **7.72**: Final 49%, Round 22%, Update 20% | **3.70**: Report 54%, Report, passed on 23%, Share 12%, heartbeats, vault 10% | **4.68**: Final 80%, Report, passed on 8%, Certificate 7% | **0.04**: Report 82%, Share 9%, heartbeats, vault 7% | **0.08**: Final 89%, Update 7% |
| 70k/400 lost | **61.02**: AuditReply 82%, Final 7%, Round 5% | **5.59**: Report 58%, heartbeats, vault 12%, Share 12%, AuditRequest 11% | **57.64**: AuditReply 91%, Final 7% | **0.07**: Report 41%, Detour 32%, Share 9%, heartbeats, vault 8% | **0.59**: AuditReply 85%, Final 13% |
| 70k/400 away | **34.23**: AuditReply 82%, Final 12% | **3.70**: Report 41%, AuditRequest 35%, Share 9%, heartbeats, vault 8% | **31.18**: AuditReply 85%, Final 13% | **0.04**: Report 53%, AuditRequest 34%, heartbeats, vault 6%, Share 6% | **0.32**: AuditReply 88%, Final 10% |
| 70k/40 cold | **8.85**: Report, passed on 44%, Round 24%, Final 15%, Update 14% | **5.60**: Report 92% | **1.38**: Final 61%, Update 33%, heartbeats, vault 6% | **1.26**: Report 98% | **1.12**: Update 86%, Final 14% |
| 70k/40 warm | **3.90**: Final 34%, Report, passed on 25%, Round 22%, Update 15% | **1.62**: Report 91% | **0.91**: Final 69%, Update 15%, heartbeats, vault 10% | **0.33**: Report 96% | **0.58**: Update 79%, Final 20% |
| 70k/40 lost | **30.72**: AuditReply 86%, Round 6%, Final 5% | **2.13**: Report 71%, heartbeats, vault 12%, Report, passed on 6% | **26.25**: AuditReply 98% | **0.33**: Report 92%, heartbeats, vault 5% | **2.59**: AuditReply 97% |
| 70k/40 away | **8.44**: AuditReply 75%, Final 16%, Round 5% | **0.89**: Report 77%, AuditRequest 11%, heartbeats, vault 8% | **7.16**: AuditReply 95%, Final 4% | **0.16**: Report 90%, AuditRequest 5% | **0.63**: AuditReply 89%, Final 11% |
| worst cold | **24.34**: Final 47%, Report, passed on 23%, Round 11%, Update 8% | **17.71**: Report 45%, Report, passed on 27%, heartbeats, vault 19%, Records 5% | **19.71**: Report, passed on 40%, Round 33%, Update 15%, Records 9% | **10.21**: heartbeats, vault 60%, Report 40% | **4.69**: Update 78%, Final 21% |
| worst calm | **12.61**: Final 46%, Report, passed on 25%, Round 20%, Update 7% | **4.04**: Report 74%, heartbeats, vault 25% | **1.20**: Records 38%, Update 26%, Final 21%, Decision 7% | **0.76**: Report 96% | **1.09**: Update 72%, Final 28% |
| worst lost | **59.98**: AuditReply 71%, Final 14%, Round 7% | **3.88**: Report 72%, heartbeats, vault 18% | **50.51**: AuditReply 92%, heartbeats, vault 5% | **1.11**: Report 77%, Switching 19% | **6.98**: Final 52%, AuditReply 44% |
| worst away | **34.42**: AuditReply 58%, Final 25%, Round 6%, Report, passed on 5% | **3.84**: Report 73%, heartbeats, vault 17%, AuditRequest 4% | **25.62**: AuditReply 88%, heartbeats, vault 8% | **0.80**: Report 80%, Switching 15% | **5.10**: Final 70%, AuditReply 27% |
| worst, seed 926417, cold | **17.69**: Final 52%, Report, passed on 20%, Round 15%, Update 10% | **14.05**: Report 54%, Round 15%, Report, passed on 13%, heartbeats, vault 8% | **15.23**: Round 51%, Report, passed on 23%, Update 17%, Records 6% | **3.98**: Report 99% | **3.42**: Update 81%, Final 18% |

## Machines

| case | processor s: leader | witnesses | agents | clocks differ by, ms | withheld from each, % |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 2.32 | 3.61 | 22.96 | 5.6 | a0 58, a1 22, a2 15, a3 18, a4 53, a5 62, a6 34, a7 37, a8 39, b0 34, b1 28, b2 71, b3 2, b4 72, b5 31, b6 36, b7 7, b8 60, c0 55, c1 30, c2 44, c3 27, c4 59, c5 64, c6 45, c7 32, c8 34 |
| 70k/400 cold | 21.78 | 27.69 | 74.20 | 3.6 | a0 59, a1 44, a2 46, a3 55, a4 80, a5 13, a6 45, a7 37, a8 20, b0 1, b1 49, b2 75, b3 1, b4 74, b5 34, b6 23, b7 51, b8 25, c0 4, c1 61, c2 78, c3 61, c4 63, c5 24, c6 9, c7 7, c8 38 |
| 70k/400 warm | 10.17 | 12.60 | 52.75 | 3.6 | a0 35, a1 25, a2 48, a3 41, a4 49, a5 22, a6 34, a7 26, a8 32, b0 16, b1 44, b2 62, b3 13, b4 32, b5 32, b6 15, b7 45, b8 48, c0 38, c1 31, c2 42, c3 30, c4 52, c5 61, c6 26, c7 30, c8 38 |
| 70k/400 lost | 36.01 | 43.70 | 274.18 | 3.6 | a0 78, a1 70, a2 67, a3 25, a4 8, a5 8, a6 35, a7 27, a8 23, b0 38, b1 23, b2 51, b3 3, b4 14, b5 16, b6 14, b7 38, b8 73, c0 12, c1 20, c2 13, c3 10, c4 31, c5 36, c6 46, c7 29, c8 28 |
| 70k/400 away | 10.05 | 10.73 | 119.90 | 3.6 | a0 73, a1 22, a2 28, a3 59, a4 70, a5 10, a6 7, a7 40, a8 49, b0 32, b1 16, b2 58, b3 1, b4 47, b5 7, b6 13, b7 18, b8 51, c0 10, c1 7, c2 27, c3 11, c4 68, c5 47, c6 14, c7 54, c8 45 |
| 70k/40 cold | 25.46 | 39.75 | 18.46 | 1.1 | a10 23, a11 25, a12 25, a9 4, b10 36, b11 20, b12 43, b9 1, c10 64, c11 28, c12 26, c9 30 |
| 70k/40 warm | 7.17 | 10.47 | 8.62 | 1.1 | a10 47, a11 47, a12 65, a9 5, b10 46, b11 41, b12 44, b9 1, c10 52, c11 50, c12 27, c9 42 |
| 70k/40 lost | 27.13 | 33.65 | 108.32 | 1.1 | a10 76, a11 24, a12 60, a9 10, b10 33, b11 46, b12 20, b9 24, c10 67, c11 15, c12 39, c9 56 |
| 70k/40 away | 7.66 | 7.84 | 27.89 | 1.1 | a10 25, a11 39, a12 65, a9 8, b10 21, b11 9, b12 15, b9 5, c10 65, c11 8, c12 42, c9 15 |
| worst cold | 75.59 | 105.47 | 80.94 | 1.3 | a10 72, a11 19, a12 40, a9 3, b10 61, b11 55, b12 39, b9 4, c10 81, c11 46, c12 21, c9 12 |
| worst calm | 22.57 | 31.39 | 21.89 | 1.3 | a10 66, a11 15, a12 69, a9 6, b10 58, b11 24, b12 37, b9 12, c10 49, c11 47, c12 12, c9 11 |
| worst lost | 56.53 | 52.08 | 102.85 | 1.3 | a10 21, a11 18, a12 53, a9 2, b10 13, b11 28, b12 10, b9 15, c10 67, c11 11, c12 8, c9 1 |
| worst away | 46.10 | 35.59 | 77.38 | 1.3 | a10 47, a11 9, a12 3, a9 2, b10 35, b11 21, b12 9, b9 10, c10 68, c11 11, c12 34, c9 14 |
| worst, seed 926417, cold | 70.34 | 116.48 | 66.73 | 0.9 | a10 52, a11 20, a12 59, a9 9, b10 25, b11 23, b12 8, b9 2, c10 58, c11 8, c12 19, c9 78 |
