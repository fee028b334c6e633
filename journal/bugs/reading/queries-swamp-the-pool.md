# The agents' queries swamped a pool of 400

**How it showed.** In a drill of 400 agents on three cores, each agent was sent one request an interval. With every replica up, an interval took 19 s and 369,000 messages, where it had taken 5 s and 44,000.
With one replica down it took up to 48 s, and over 40 honest regions were left out. With 400 processes and no interval open, every request got 503, and so did a lone one 25 s later.

**Found by.** A tester, on real processes.

**Cause.** [The cure for a hidden loss](../inputs/snapshot-hides-a-loss.md) has an agent ask all the others when a replica is late. A replica that was merely busy for 0.35 s made every agent ask, which is 160,000 signed replies, and that made
everything later still. Each query was sent again every second to agents that already had it, none was ever withdrawn, and nothing gave way to the rounds.

**Fix.** What it takes to confirm a change, or to clear a disk, is unchanged. The times here are for 400 agents, and shrink with the pool.

- *A budget.* A replica sends queries with notes in batches of 32, every 0.5 s, and only every 3 s once an interval has opened. No number of requests, and no hostile agent, can raise that. The queries of agents that have just started
  keep their own line and ration, since the rounds wait for those.
- *A longer wait for a replica that has had a link:* 2.15 s, or 0.95 s at a start. One that keeps its link and never answers is waited for once, and then counts as away. One that answers just in time costs each request that wait, and no queries.
- *No needless copies.* A replica sends an agent the same query again only after 4 s or on a new link, and gathers the replies until they make a quorum or 0.5 s has passed. The agent that asked checks only a quorum, and withdraws a query that is settled.
- *Fewer checks.* An agent does not check a query that a majority of the replicas have brought, since a correct one has. The notes already assume that only a minority lie. Should a majority forge a note all the same, it cannot keep
  a region out, since an agent checks a note before it shows that as a loss.
- *Fewer wakings.* An agent no longer steps 20 times a second while it waits for replies.

The work is bounded, but still grows with the square of the pool. One signature over a Merkle root for each batch would save the signing alone, since each asker must still check a quorum of them. We did not build that.

That leaves a case open. A second tester ran 400 agents, each as its own process, on three cores, and restarted two at the opening. The first interval was refused in 4 runs of 4, and 8ea4c56f saved it in 3 of 3. With 200 processes the two builds are level.

We traced that, in part. The restarts are not the cause, since it was refused without them too. On so few cores a replica is one of 400 processes that want to run, and it falls seconds behind whenever the agents are busy.
Each bid makes a new note. Once a replica has left that unanswered for 2.15 s, the agent asks all the others, and one replica got 789 such requests in 2 s of the first round. That makes it later still. The queries with which 400 agents start also make that start slower.

We then played three builds in turn, three times each, after the pool had settled, on three cores of a busy machine.

| build | saved | the agents' processor time |
| --- | --- | --- |
| 8ea4c56f, with no queries | 3 of 3 | 23 to 65 s |
| with queries | 1 of 3 | 47 to 146 s |
| with queries at a start, and none for notes | 2 of 3 | 63 to 115 s |

So the queries for notes make it worse, but to leave them out is no cure, and these samples are too small to say more. All three builds are near the limit of those cores.
We kept the queries then, since the bug that they cured lost confirmed inputs.

**Test.** `TestQueriesWithNotesCannotSwampAnOpenIntervalOrHoldUpAStart` counts what a replica of 400 agents sends. Also `TestAnAgentThatIsSlowToReplyIsSentAQueryAgainOnlyMuchLaterOrOnANewLink`, `TestAQueryThatIsSettledIsTakenOutOfLine`,
`TestInALargePoolAReplicaThatHasALinkIsWaitedForButOnlyOnce` and `TestAMinorityOfTheReplicasCannotHaveAForgedNoteKept`.

**Cost.** The tester's drill, on three cores of a shared machine, with replica 3 down for intervals 2 and 3. The middle column is the tester's run. No region was absent in the other two.

| Interval | Before there were queries (8ea4c56f) | With the bug | Now |
| --- | --- | --- | --- |
| 1 | 5.4 s, 46,000 messages | 18.9 s, 369,000 | 4.4 s, 47,000 |
| 2 | 2.8 s, 15,000 | 29.0 s, 488,000 | 4.2 s, 23,000 |
| 3 | 2.2 s, 12,000 | 48.3 s, 670,000 | 7.6 s, 35,000 |
| 4 | 1.8 s, 21,000 | 22.4 s, 535,000 | 2.7 s, 39,000 |

With 400 processes on those cores, one request each is confirmed within 0.15 s while every replica is up. While one is down:

- An agent's first request takes about 2.4 s.
- If all 400 send one at once, the last waits 6 s for the budget alone. On the three cores, all got 204, within 14 s in one run and 19.6 s in the next. That is close to the limit of 20 s, and costs 40 to 60 s of processor time in all.
- While an interval is open, the pool confirms only about 10 requests a second. If it stays open for 20 s, those beyond the first 200 or so get 503. They are stored and bid all the same.
- A query that is lost on a link which stays up is made good only after 4 s, unless the other replica has brought it.

**Fixed** by [the vault](../../decisions/vault.md), which has no queries. `TestOneRequestFromEachAgentCostsEachNoMoreInALargerPool` holds a request to 40 messages at 40 and at 400 agents, with or without a replica away.
The run of 400 processes on three cores has not been repeated. What is left of that is [a pool that is short of processors](../consensus/overloaded-pool-saves-nothing.md).
