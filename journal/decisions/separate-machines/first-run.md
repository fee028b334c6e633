# The first run's tables

These are of `6b98f595`, from `go run ./bench/spent`. [The entry](../separate-machines.md) has the method. A machine's letter is its site.

## Time and limit, s

| case | n | rounds | typical | slowest 1% | limit | distance + bytes + mathematics + syncs | typical / limit | limit in two rounds | withheld from the leader, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| site cold | 1 | 11 | 7.84 | 7.84 | 4.49 | 0.93 + 1.51 + 2.04 + 0.00 | 1.7 | 1.67 | 2; 2 |
| site calm | 2 | 2 to 3 | 1.84 | 2.35 | 1.01 | 0.21 + 0.52 + 0.29 + 0.00 | 1.8 | 1.01 | 2; 5 |
| site lost | 1 | 6 | 14.80 | 14.80 | 9.44 | 0.40 + 5.87 + 3.16 + 0.00 | 1.6 | 7.07 | 22; 22 |
| site away | 1 | 3 | 6.49 | 6.49 | 4.05 | 0.22 + 2.98 + 0.84 + 0.00 | 1.6 | 3.66 | 26; 26 |
| forty-site cold | 1 | 11 | 10.74 | 10.74 | 6.40 | 0.92 + 2.44 + 3.04 + 0.00 | 1.7 | 1.94 | 1; 1 |
| forty-site calm | 2 | 3 | 2.22 | 2.33 | 1.14 | 0.28 + 0.35 + 0.49 + 0.00 | 2.0 | 0.87 | 7; 30 |
| forty-site lost | 1 | 4 | 12.44 | 12.44 | 5.52 | 0.27 + 3.65 + 1.59 + 0.00 | 2.3 | 4.59 | 0; 0 |
| forty-site away | 1 | 5 | 15.81 | 15.81 | 5.27 | 0.32 + 0.81 + 4.14 + 0.00 | 3.0 | 4.35 | 1; 1 |
| worst cold | 1 | 12 | 23.28 | 23.28 | 12.50 | 1.00 + 4.35 + 7.14 + 0.00 | 1.9 | 5.62 | 1; 1 |
| worst calm | 2 | 2 to 3 | 5.84 | 6.01 | 3.58 | 0.28 + 1.06 + 2.23 + 0.00 | 1.6 | 2.91 | 1; 3 |
| worst lost | 1 | 4 | 25.96 | 25.96 | 13.53 | 0.11 + 8.19 + 5.23 + 0.00 | 1.9 | 10.98 | 3; 3 |
| worst away | 1 | 4 | 20.46 | 20.46 | 10.80 | 0.11 + 4.21 + 6.48 + 0.00 | 1.9 | 7.31 | 1; 1 |

## The critical path, mean s

| case | distance | lost packets | lines to agents | lines from agents | lines between replicas | leader's solves | dispatch, checks | agents | replicas' loops | no core | syncs | timers | client | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| site cold | 1.16 | 1.25 | 0.93 | 0.14 | 0.28 | 2.43 | 0.30 | 0.06 | 0.39 | 0.01 | 0.01 | 0.64 | 0.23 | 7.84 |
| site calm | 0.17 | 0.04 | 0.52 | 0.03 | 0.26 | 0.39 | 0.33 | 0.02 | 0.13 | 0.01 | 0.01 | 0.04 | 0.15 | 2.09 |
| site lost | 0.58 | 0.39 | 5.63 | 0.09 | 0.41 | 5.36 | 1.33 | 0.32 | 0.30 | 0.09 | 0.03 | 0.10 | 0.15 | 14.80 |
| site away | 0.40 | 0.19 | 2.53 | 0.04 | 0.14 | 1.42 | 0.70 | 0.18 | 0.21 | 0.37 | 0.03 | 0.09 | 0.20 | 6.49 |
| forty-site cold | 0.78 | 0.13 | 1.11 | 2.28 | 0.17 | 4.42 | 0.24 | 1.10 | 0.36 | 0.00 | 0.01 | 0.02 | 0.12 | 10.74 |
| forty-site calm | 0.22 | 0.00 | 0.29 | 0.31 | 0.00 | 0.63 | 0.21 | 0.33 | 0.14 | 0.00 | 0.01 | 0.01 | 0.12 | 2.27 |
| forty-site lost | 0.82 | 0.00 | 2.83 | 0.34 | 0.08 | 3.07 | 1.18 | 2.07 | 0.19 | 0.02 | 0.01 | 1.75 | 0.10 | 12.44 |
| forty-site away | 0.43 | 0.10 | 0.54 | 0.29 | 0.29 | 6.76 | 6.01 | 0.65 | 0.50 | 0.07 | 0.01 | 0.04 | 0.12 | 15.81 |
| worst cold | 0.68 | 0.00 | 2.64 | 3.32 | 0.51 | 9.84 | 1.54 | 2.66 | 0.91 | 0.00 | 0.01 | 0.70 | 0.44 | 23.28 |
| worst calm | 0.12 | 0.07 | 0.70 | 0.89 | 0.05 | 1.82 | 0.98 | 0.75 | 0.26 | 0.02 | 0.02 | 0.01 | 0.22 | 5.92 |
| worst lost | 0.09 | 0.00 | 9.88 | 1.17 | 0.23 | 7.52 | 1.86 | 2.07 | 1.25 | 0.07 | 0.02 | 1.51 | 0.28 | 25.96 |
| worst away | 0.10 | 0.00 | 3.76 | 1.38 | 0.13 | 7.66 | 1.16 | 2.34 | 1.50 | 0.00 | 0.02 | 2.17 | 0.24 | 20.46 |

## Phases: half / 90% / last, s

| case | interval | opening reports in | last update out | its answers in | copies out | seals in | confirmations in | verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| site cold | 1 | 0.12 / 0.19 / 0.21 | 5.81 / 5.86 / 5.86 | 6.01 / 6.09 / 6.11 | 6.80 / 7.41 / 7.49 | 6.82 / 7.43 / 7.50 | 7.56 / 7.62 / 7.65 | 7.84 |
| site calm | 3 | 0.03 / 0.05 / 0.07 | 0.40 / 0.47 / 0.50 | 0.59 / 0.64 / 0.65 | 1.12 / 1.41 / 1.59 | 1.13 / 1.43 / 1.63 | 1.66 / 1.71 / 1.86 | 1.84 |
| its slowest | 2 | 0.03 / 0.06 / 0.24 | 1.06 / 1.09 / 1.14 | 1.23 / 1.27 / 1.27 | 1.77 / 1.90 / 2.05 | 1.79 / 1.94 / 2.26 | 2.13 / 2.20 / 2.46 | 2.35 |
| site lost | 4 | 0.03 / 0.06 / 0.12 | 7.10 / 7.14 / 7.16 | 7.70 / 7.72 / 7.78 | 8.52 / 8.91 / 9.20 | 13.82 / 14.21 / 14.41 | 14.55 / 14.56 / 14.60 | 14.80 |
| site away | 5 | 0.06 / 0.07 / 0.09 | 2.07 / 2.13 / 2.21 | 2.33 / 2.36 / 2.40 | 3.16 / 3.48 / 3.99 | 5.66 / 5.87 / 6.07 | 6.20 / 6.20 / 6.23 | 6.49 |
| forty-site cold | 1 | 0.07 / 0.14 / 0.44 | 8.69 / 8.71 / 8.73 | 8.87 / 8.94 / 9.24 | 10.17 / 10.39 / 10.41 | 10.20 / 10.41 / 10.50 | 10.54 / 10.67 / 10.67 | 10.74 |
| forty-site calm | 3 | 0.04 / 0.08 / 0.30 | 1.15 / 1.18 / 1.19 | 1.29 / 1.34 / 1.50 | 1.86 / 1.90 / 1.94 | 1.89 / 1.92 / 1.99 | 2.04 / 2.10 / 2.10 | 2.22 |
| its slowest | 2 | 0.09 / 0.11 / 0.36 | 1.24 / 1.27 / 1.28 | 1.39 / 1.46 / 1.59 | 1.98 / 2.03 / 2.07 | 2.02 / 2.05 / 2.12 | 2.18 / 2.24 / 2.24 | 2.33 |
| forty-site lost | 4 | 0.05 / 0.08 / 0.25 | 5.45 / 5.48 / 5.48 | 6.57 / 6.58 / 6.61 | 7.06 / 7.09 / 7.12 | 11.27 / 11.99 / 12.23 | 12.30 / 12.30 / 12.32 | 12.44 |
| forty-site away | 5 | 0.05 / 0.09 / 0.14 | 8.29 / 8.31 / 8.32 | 13.77 / 13.84 / 13.87 | 14.21 / 14.28 / 14.38 | 14.89 / 15.30 / 15.57 | 15.63 / 15.64 / 15.65 | 15.81 |
| worst cold | 1 | 0.10 / 0.14 / 0.44 | 15.44 / 15.46 / 15.47 | 15.83 / 15.94 / 16.91 | 20.51 / 21.00 / 21.41 | 20.69 / 21.26 / 22.60 | 22.66 / 22.85 / 22.85 | 23.28 |
| worst calm | 3 | 0.08 / 0.15 / 0.27 | 2.61 / 2.62 / 2.71 | 2.95 / 3.02 / 3.61 | 5.02 / 5.13 / 5.29 | 5.07 / 5.25 / 5.48 | 5.54 / 5.66 / 5.66 | 5.84 |
| its slowest | 2 | 0.17 / 0.25 / 0.77 | 2.39 / 2.40 / 2.42 | 2.80 / 2.91 / 3.52 | 5.04 / 5.13 / 5.30 | 5.11 / 5.21 / 5.61 | 5.66 / 5.80 / 5.80 | 6.01 |
| worst lost | 4 | 0.08 / 0.18 / 0.64 | 10.61 / 10.62 / 10.63 | 11.60 / 11.80 / 12.34 | 14.09 / 15.28 / 15.93 | 21.89 / 23.56 / 25.52 | 25.57 / 25.57 / 25.58 | 25.96 |
| worst away | 5 | 0.09 / 0.17 / 0.72 | 12.31 / 12.32 / 12.39 | 12.57 / 12.64 / 13.21 | 15.15 / 16.10 / 17.05 | 18.05 / 18.86 / 20.05 | 20.10 / 20.11 / 20.11 | 20.46 |

## Up to the 90%, % of the time: the mean agent's; the leader's

| case | disk | no core | computing | sending | wait: line | wait: distance | wait: replica's job | wait: others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| site cold | 0; 1 | 0; 0 | 1; 53 | 6; 27 | 10; 7 | 4; 6 | 58; 3 | 21; 2 |
| site calm | 1; 2 | 0; 0 | 1; 50 | 7; 27 | 18; 13 | 5; 6 | 39; 1 | 30; 1 |
| site lost | 0; 0 | 1; 0 | 4; 54 | 2; 36 | 37; 2 | 1; 1 | 45; 6 | 10; 1 |
| site away | 0; 1 | 1; 0 | 3; 51 | 2; 33 | 41; 3 | 2; 2 | 33; 7 | 18; 3 |
| forty-site cold | 0; 0 | 0; 0 | 2; 60 | 7; 12 | 7; 22 | 3; 5 | 47; 0 | 35; 1 |
| forty-site calm | 0; 1 | 0; 0 | 3; 57 | 5; 18 | 7; 12 | 5; 5 | 42; 0 | 37; 7 |
| forty-site lost | 0; 0 | 0; 0 | 10; 25 | 5; 50 | 23; 2 | 1; 8 | 39; 6 | 22; 9 |
| forty-site away | 0; 0 | 0; 0 | 3; 51 | 1; 9 | 3; 2 | 1; 3 | 81; 34 | 10; 2 |
| worst cold | 0; 0 | 0; 0 | 2; 58 | 5; 20 | 9; 13 | 2; 4 | 57; 3 | 25; 2 |
| worst calm | 0; 0 | 0; 0 | 3; 60 | 5; 24 | 8; 8 | 2; 3 | 57; 0 | 25; 4 |
| worst lost | 0; 0 | 1; 0 | 10; 40 | 2; 39 | 23; 4 | 0; 0 | 38; 7 | 26; 8 |
| worst away | 0; 0 | 0; 0 | 8; 57 | 2; 19 | 10; 7 | 0; 2 | 54; 7 | 25; 6 |

## Why the last were last

| case | tails, mean s | in which phases | where the last agent lost most | which agent | its machine |
| --- | --- | --- | --- | --- | --- |
| site cold | 2.52 | answers 51%, certificate 22% | lost packets: Certificate 31%, lost packets: Report 29%, lost packets: Update 17%, lines to agents: Certificate 9% | agent-381 (175 buses) 16%, agent-249 (175 buses) 14% | c7 38% |
| site calm | 0.79 | seals 33%, copies 21% | lost packets: Share 33%, lines to agents: Final 21%, lost packets: Confirmation 17%, lost packets: Report 12% | agent-362 (171 buses) 21%, agent-282 (174 buses) 20% | c6 28% |
| site lost | 1.14 | copies 25%, certificate 21% | lines to agents: Final 25%, lost packets: Certificate 18%, lines to agents: AuditReply 17%, distance 11% | agent-302 (169 buses) 25%, agent-179 (179 buses) 19% | b4 42% |
| site away | 1.07 | copies 48%, seals 19% | lines to agents: Final 48%, no core 21%, lost packets: Certificate 15%, lost packets: Update 7% | agent-182 (171 buses) 48%, agent-131 (178 buses) 19% | b5 48% |
| forty-site cold | 2.42 | answers 74%, opening 12% | lines from agents: Report 74%, agents 17%, lost packets: Update 4% | agent-1 (15572 buses) 90%, agent-33 (1589 buses) 4% | a2 90% |
| forty-site calm | 0.53 | opening 45%, answers 29% | lines from agents: Report 52%, agents 28%, lines to agents: Final 15% | agent-1 (15572 buses) 94% | a2 94% |
| forty-site lost | 0.63 | seals 39%, opening 27% | agents 66%, lines from agents: Report 18%, distance 15% | agent-9 (1556 buses) 39%, agent-1 (15572 buses) 27% | c7 39% |
| forty-site away | 0.66 | seals 40%, answers 21% | lines to agents: AuditReply 40%, replicas' loops 19%, distance 9%, lines from agents: Report 8% | agent-39 (1045 buses) 56%, agent-30 (1046 buses) 12% | c2 68% |
| worst cold | 5.25 | answers 59%, seals 26% | lines from agents: Report 56%, agents 42% | agent-1 (17221 buses) 98% | a4 98% |
| worst calm | 1.51 | answers 42%, opening 21% | lines from agents: Report 40%, agents 34%, lines to agents: Final 19% | agent-1 (17221 buses) 94% | a4 94% |
| worst lost | 3.84 | seals 51%, answers 18% | lines to agents: AuditReply 51%, lines to agents: Final 17%, agents 15%, lines from agents: Report 14% | agent-1 (17221 buses) 81%, agent-7 (1731 buses) 17% | a4 81% |
| worst away | 4.26 | answers 30%, seals 28% | lines to agents: Final 50%, lines from agents: Report 28%, agents 16%, lines to agents: Update 4% | agent-1 (17221 buses) 93%, agent-26 (2130 buses) 6% | a4 93% |

## Bytes, mean MB

| case | leader out | leader in | busiest witness out | busiest agent out | busiest agent in |
| --- | --- | --- | --- | --- | --- |
| site cold | **20.00**: Final 50%, Update 25%, Round 20% | **15.73**: Report 57%, Report, passed on 26%, Share 10%, Equivalent 4% | **8.59**: Final 58%, Report, passed on 23%, Certificate 16% | **0.18**: Report 88%, Share 6% | **0.19**: Final 84%, Update 12% |
| site calm | **7.04**: Final 51%, Round 22%, Update 18% | **3.44**: Report 71%, Share 11%, Report, passed on 9%, heartbeats, vault 7% | **4.26**: Final 85%, Certificate 5%, Report, passed on 4% | **0.04**: Report 88%, Share 7%, heartbeats, vault 4% | **0.07**: Final 88%, Update 7% |
| site lost | **74.91**: AuditReply 85%, Final 5%, Round 4% | **6.36**: Report 62%, Share 13%, heartbeats, vault 8%, AuditRequest 7% | **68.98**: AuditReply 92%, Final 6% | **0.08**: Report 81%, Share 9%, heartbeats, vault 5% | **0.71**: AuditReply 96% |
| site away | **37.83**: AuditReply 81%, Final 10% | **4.07**: Report 53%, AuditRequest 22%, Share 11%, heartbeats, vault 8% | **34.15**: AuditReply 87%, Final 11% | **0.04**: Report 64%, AuditRequest 21%, Share 7%, heartbeats, vault 5% | **0.40**: AuditReply 84%, Final 14% |
| forty-site cold | **19.12**: Final 52%, Report, passed on 28%, Round 12%, Update 7% | **12.01**: Report 94% | **0.60**: Final 47%, Certificate 27%, heartbeats, vault 15%, Update 7% | **2.68**: Report 97% | **0.61**: Final 67%, Update 31% |
| forty-site calm | **4.42**: Final 52%, Report, passed on 18%, Round 17%, Update 11% | **1.87**: Report 94% | **0.17**: Final 57%, Certificate 19%, heartbeats, vault 17% | **0.38**: Report 98% | **0.18**: Final 80%, Update 18% |
| forty-site lost | **45.36**: AuditReply 92%, Final 4% | **2.20**: Report 78%, heartbeats, vault 7%, Report, passed on 5%, Detour 4% | **42.65**: AuditReply 99% | **0.24**: Report 90% | **3.70**: AuditReply 97% |
| forty-site away | **11.18**: AuditReply 54%, Final 17%, Round 17%, Update 11% | **3.31**: Report 84%, heartbeats, vault 6%, Report, passed on 4% | **4.60**: AuditReply 93% | **0.38**: Report 94% | **0.59**: AuditReply 78%, Final 12%, Update 9% |
| worst cold | **64.63**: Final 48%, Report, passed on 34%, Round 10%, Update 5% | **21.51**: Report 92%, heartbeats, vault 6% | **1.34**: Records 69%, heartbeats, vault 14%, Update 10%, Decision 6% | **4.34**: Report 88%, heartbeats, vault 10% | **2.24**: Final 80%, Update 19% |
| worst calm | **18.68**: Report, passed on 50%, Final 34%, Round 8%, Update 5% | **6.80**: Report 84%, heartbeats, vault 15% | **0.59**: Records 78%, heartbeats, vault 11%, Update 5%, Certificate 4% | **1.16**: Report 92%, heartbeats, vault 8% | **0.45**: Final 76%, Update 23% |
| worst lost | **104.47**: AuditReply 85%, Final 6% | **6.35**: Report 74%, heartbeats, vault 15%, Lines 8% | **91.62**: AuditReply 99% | **1.73**: Report 61%, Lines 19%, heartbeats, vault 17% | **8.96**: AuditReply 90%, Final 7% |
| worst away | **47.32**: AuditReply 61%, Final 17%, Report, passed on 11%, Round 6% | **7.79**: Report 83%, heartbeats, vault 9% | **31.78**: AuditReply 96% | **1.68**: Report 96% | **3.54**: AuditReply 91%, Final 7% |

## Machines

| case | processor s: leader | witnesses | agents | clocks differ by, ms | withheld from each, % |
| --- | --- | --- | --- | --- | --- |
| site cold | 22.76 | 42.95 | 69.41 | 1.4 | a0 2, b0 9, a7 49, a8 2, b1 12, b2 18, b3 64, b4 40, b5 2, b6 3, b7 0, b8 47, c0 27, c1 23, c2 15, c3 28, c4 1, c5 36, c6 36, c7 58, c8 50, a1 30, a2 8, a3 8, a4 15, a5 57, a6 38 |
| site calm | 5.49 | 10.58 | 22.16 | 1.4 | a0 4, b0 14, a7 48, a8 16, b1 31, b2 14, b3 23, b4 75, b5 15, b6 7, b7 12, b8 49, c0 26, c1 31, c2 22, c3 11, c4 3, c5 29, c6 5, c7 35, c8 17, a1 6, a2 24, a3 12, a4 12, a5 53, a6 42 |
| site lost | 36.50 | 32.85 | 301.67 | 1.4 | a0 4, b0 22, a7 45, a8 49, b1 5, b2 10, b3 1, b4 65, b5 4, b6 25, b7 7, b8 39, c0 40, c1 21, c2 35, c3 18, c4 5, c5 4, c6 4, c7 20, c8 19, a1 0, a2 12, a3 5, a4 1, a5 36, a6 80 |
| site away | 12.18 | 10.50 | 116.67 | 1.4 | a0 7, b0 26, a7 46, a8 32, b1 8, b2 13, b3 4, b4 72, b5 8, b6 14, b7 13, b8 46, c0 39, c1 3, c2 27, c3 2, c4 2, c5 22, c6 29, c7 9, c8 59, a1 0, a2 28, a3 7, a4 20, a5 68, a6 80 |
| forty-site cold | 31.42 | 37.04 | 19.26 | 1.1 | a7 31, b1 0, b2 3, b3 44, b7 11, c1 1, c2 69, c3 18, c7 37, a1 1, a2 2, a3 42 |
| forty-site calm | 5.49 | 5.84 | 5.98 | 1.1 | a7 20, b1 2, b2 9, b3 13, b7 37, c1 21, c2 43, c3 7, c7 18, a1 18, a2 2, a3 30 |
| forty-site lost | 16.17 | 30.93 | 67.13 | 1.1 | a7 3, b1 0, b2 1, b3 3, b7 46, c1 4, c2 25, c3 2, c7 8, a1 1, a2 16, a3 5 |
| forty-site away | 37.76 | 48.01 | 29.78 | 1.1 | a7 46, b1 1, b2 1, b3 15, b7 33, c1 27, c2 40, c3 38, c7 3, a1 56, a2 36, a3 11 |
| worst cold | 68.52 | 125.97 | 47.30 | 0.9 | a0 1, b0 2, b4 74, b5 10, b6 26, c0 1, c4 7, c5 48, c6 31, a4 8, a5 49, a6 54 |
| worst calm | 20.80 | 33.48 | 16.56 | 0.9 | a0 2, b0 1, b4 70, b5 9, b6 31, c0 3, c4 6, c5 58, c6 13, a4 11, a5 26, a6 28 |
| worst lost | 52.81 | 76.52 | 138.77 | 0.9 | a0 3, b0 6, b4 63, b5 51, b6 37, c0 4, c4 48, c5 54, c6 21, a4 4, a5 29, a6 12 |
| worst away | 60.61 | 66.52 | 91.71 | 0.9 | a0 1, b0 1, b4 48, b5 33, b6 10, c0 62, c4 65, c5 68, c6 27, a4 13, a5 31, a6 26 |
