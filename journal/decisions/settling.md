# Settling an interval so that nobody can hold it up

## The problem

At commit bfefb97 no test had lost a dispatch or settled an interval twice. But the pool could stop,
and stay stopped until a person acted. Its intervals were then "unknown", not even refused. Three
kinds of study found this.

- **The first formal model** ([model.md](model.md)) showed two stalls, and we wrote them down as the
  price of needing only a majority of honest replicas.
- **Ordinary faults** showed that they were not rare. That was 75 pools of 40 agent processes, read by
  an outside client, in 1,307 intervals in which nobody lied.
- **An audit** wrote attacks that take one faulty party, who is never named. They are now the
  `TestAudit` tests in `internal/lab/sim`.

| what stopped the pool | found by |
| --- | --- |
| A replica is away, and an agent fails at the seal. An agent whose disk is full fails so every time. | model, faults |
| A site with one replica and three agents is lost during sealing. | faults |
| One replica of three is away, and another restarts. Or all lose power, and one does not come back. | faults |
| A site is lost with 14 of the 40 agents. Of three sites, one has at least 14. | faults |
| A replica raises Raft's term and has itself elected again every 1.5 s. Nothing settled in 30 simulated minutes. | audit |
| A leader has one agent seal another dispatch than the rest. Nothing settled in 30 simulated minutes. | audit |
| Among five, a liar and an old disk leave the honest replicas split for good. | model |

Our simulator had passed all along, because it ended every fault after two deadlines and asked for
progress only then.

Most of these have one cause: **the step that could not be undone, the seal, needed every agent.** Once
some had sealed, nobody could tell whether a seal existed, and three replicas cannot agree on that if
one may lie. The rest come from asking the replicas alone who leads, and what is newest.

## The designs that lost

**Pledges** (built: commit bfefb97, and [saving.md](saving.md)). An agent sealed one dispatch for an
interval, or pledged never to seal any. A refusal needed a quorum of pledges or, if too many had sealed,
every replica. Replicas reached that in three steps, and needed a fourth state to back out of them. A
restarted replica waited for both others. It was safe, and each of those rules was a way round the seal.

**Patching it** (rejected by argument). Any rule among three replicas alone must either wait for a silent
one or trust it. Quorums of 3 of 4, or 4 of 5, are a Byzantine engine again, and one built by us.

**A Byzantine engine among the replicas** would have deleted the most code of ours. We ran CometBFT
v1.0.1 as a library, tuned for latency, with 20 ms round trips on loopback and a transaction of 96 kB,
the size of a dispatch ([settling/cometbft](settling/cometbft)). The time is until a majority has decided.
The first run was made when we chose. The second is the same program, run again for this entry on a
busy shared machine.

| replicas | fault | decisions | first run: median, slowest | second run |
| --- | --- | --- | --- | --- |
| 4 | none | 51 | 68 ms, 82 ms | 57 ms, 67 ms |
| 4 | one away | 12 | 67 ms, 1.2 s | 58 ms, 1.2 s |
| 4 | one away, and another restarts | 12 | 71 ms, 1.2 s | 60 ms, 1.2 s |
| 4 | the same, with an empty disk | 12 | 72 ms, 1.2 s | 59 ms, 2.4 s |
| 3 | one away | | **nothing in 20 s** | **nothing in 20 s** |
| 4, 5 or 6 | two away | | **nothing in 20 s** | **nothing in 20 s** |

So it is quick enough, and would suit a pool with four independent sites. Ours have three. With four,
five or six replicas some site has two: losing that site stops the pool, and breaking into it can fork
the pool. CometBFT also brings 66 modules, and its own sockets, stores and clocks, so it could not run in
our simulator. From its source, its check for an old disk is off by default, and stops the node rather
than mending it.

**SmartBFT** (only read: we could not download its module) is small, and would take our transport. Its
quorum is 3 of 4, 4 of 5 or 4 of 6, and among three it tolerates no liar. Six replicas would outlast a
lost site, but not a compromised one. An old disk counts as its one liar, fetching history is left to
us, and it runs goroutines and timers of its own.

**Either engine among the agents** (by argument). Every voter hears every vote, which is the quadratic
cost that Tieline exists to avoid.

**Letting the next interval settle the last** (by argument) saves a round trip, but the answer comes
five minutes late.

## What we chose, and why

The agents are already many, independent and able to sign together. So **let their certificates decide.**
The seal moves into the final round, and binds nobody. Its old round trip becomes a confirming round,
which needs only a quorum of agents and a majority of replicas. The two rules, in
[`internal/protocol/vote`](../../internal/protocol/vote), are Tendermint's lock (Buchman, Kwon and Milosevic, 2018), with the
votes gathered into one certificate as in HotStuff (Yin and others, 2019).

- No step that binds needs any particular party. A region that fails at the seal is left out by a
  second dispatch in the same interval.
- Three replicas are still enough, since the agents break the tie that a liar can make among them.
  Restarts and reads ask the agents too, when a replica is silent.
- Replicas lead in turns, and a turn ends when a majority say so. Raft stays, behind the turns.
- By count it adds no round trip: only one BLS aggregation, and one write at each agent.

The price is that a seal alone no longer says "saved". An interval may have several seals, or a seal and
a refusal, and the confirmations tell them apart. And the lost site with 14 agents takes a lower quorum,
which each pool must choose: 26 of 40 outlasts it, and is safe against 11 dishonest agents instead of 13.

Before building it we ran the turns alone, with the real Raft driver, in a seeded simulation whose liar
was a fuzzer. In each of 1,800 runs, with three or five replicas and a minority lying or away, every
entry was committed within 12.7 s. It stuck in 300 of 300 runs when Raft heard messages from outside the
turn, and in 18 of 300 when the log outlived its turn.

## Wrong guesses

[model/](../../model) searches every state of a small pool. Each of these is now a case that must break.

- **That a voter may lock on any certificate that it sees.** A liar can then reveal one after each of an
  honest leader's tries, and the leader never catches up (`LOCK_ON_SIGHT`).
- **That only voters who decline need show their locks.** Two tries are then not enough
  (`ONLY_DECLINERS_SHOW_LOCKS`).
- **That a lock proves itself, so it does not matter who sends it.** The first draft had the leader sign a
  separate confirming header, and we dropped that as a needless signature. But it had also said that the
  leader *knew* of the lock. Without it, one lying replica can complete the certificate of a failed try in
  secret, have a witness confirm it just as the next try sets out, and do so again after every try
  (`CONFIRM_FROM_ANYONE`). So a voter confirms a lock only when the leader of the turn sends it.
- **That a restarted replica can have led only the interval that its probe finds open.** The probe may
  show no more than a lock on an outcome that the replica had itself seen settled. It may then have signed
  headers for the interval after that too (a rule that [a later one](round-numbers.md#an-old-disk-and-a-liar) has replaced).

The old design's model was for Spin, and this one is a small Go program. That lets a test hold its rules
to the code that runs, and lets it play the honest leader against the liars from every state.
