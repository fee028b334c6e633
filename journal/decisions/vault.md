# The vault

[docs/vault.md](../../docs/vault.md) has the design. This is how we came to it.

## The problem

A planned outage that had got 204 lived on one disk. Some 2,900 lines only detected its loss, after which the region sat out until someone restated everything. With the example `control.py`,
a region was still absent eight intervals after losing its disk. While a replica was away, those lines had each request canvass every agent, and 400 at once took 7 to 9 s.

## When is a write safe?

`go test ./internal/protocol/vault -run NoConfirmed -seeds 1000` plays liars, snapshots, partitions, blackouts and two live runs, on 3 and 5 replicas. The first two rows were measured on the draft.

| confirmed by | of 1,000 runs |
| --- | --- |
| A majority's word after a short wait, which saves some 200 lines | 56 lose a write, silently. One replica on a snapshot and two short delays are enough. |
| All the replicas | 708 are stuck. |
| **All the replicas, or a majority that have settled it with the agents** | none fails |

Whole snapshots in each interval were only reasoned about. They keep no planned outage, and stored at the replicas they need the same rules.

`-variant` changes the faults. With `FAULT_MOVES`, in which every replica's disk is then replaced in turn, none of 1,000 fails. With `MOST_REPLICAS_FAULTY,DISK_KEPT`, 452 are stuck and none loses a write.

## What the draft got wrong

A second reading of the draft found thirteen faults. Those of the vault had five causes.

**The seal waited for it.** Opening an interval was a write, so that no later run could bid that interval anew. But while a replica is away all regions share one barrier, and three separate ways to jam it each had every interval refused.
We closed those three, and then deleted the wait, since we expect a fourth. An agent now takes no inputs for an interval that opened before it started. The wait had also let a false carrier have a region left out, in 12 of 30 cases,
and the cure for that, sending by every carrier, once swamped 400 agents with 500,000 messages. Both are gone. In the simulator at 40 agents, the wait had cost 0.74 s against 0.28 with a replica away.

**A standby took over by itself.** One partition then gave each side a quorum, and an interval two dispatches. No claim can prevent that. The writer's standby phase is deleted.

**Keys were never retired.** Each key now has its own runs, and an enrolment can name the entry to go on from. We first thought that every rotation should name one. But the agent goes on confirming writes
while the consents are collected, and would lose those. So naming is for thefts, and an ordinary rotation writes at once under the new key. An entry's place is also bound into its encryption,
so a retired signing key can no longer put an old entry on top. The draft allowed 255 keys for a party, and now 4,096.

**A new replica had notes, but not entries.** Replacing each disk once the last was ready lost a write. We weighed having gossip say how far back each peer's copy goes, but a peer that has just restarted does not know that until it has read it all.
A plain "I lack it" needs no such knowledge. The goal is fixed when the notes have come, or a hostile agent could move it for ever.

**Nothing was bounded.** One agent had a replica store 100 MB in a second, and 100 small requests drew 61 MB from an agent. Every entry was in every replica's memory.

Settling across a change of members had not been argued, and was wrong. Four agents grow to thirteen, and nine of those are a quorum that has marked nothing.
Without the old rosters' quorums, `TestAQuorumOfNewMembersCannotHideWhatTheOldOnesMarked` reads an empty vault.

## Files

We reasoned about the first three, and built only the last.

| | why not |
| --- | --- |
| An embedded B-tree, such as bbolt | Its lock keeps `backup` out of a running replica, and it goes round `disk.FS`, so that no simulated power cut would reach it. |
| One log for all regions | It needs one sync where we need 400. But its index grows in memory or needs a file of its own, and an idle region's plans pin everyone's old segments. |
| The party's store, moved to files in bundles | Every vote's write copies that map, which would have some 25,000 keys. |
| **A file for each 256 places of one run, with a slot for each** | It takes a sync for each region that has written. Those run side by side, beside the replica's loop. |

A place is found by arithmetic, so there is no index and no recovery. That needed each entry to be named by its run and number as well as its digest.

## The quota

At 9,000 buses the draft measured 201 kB an interval for all loads and telemetry, or 148 GB in seven years. With a day's forecast every hour it was 1.8 TB. Hence a period as well as a quota.

A replica that simply refuses at the quota blocks every later entry of the chain, and so the coming interval. One that simply drops the oldest lets a thief flush out the entry that the operator will want to name.
So the agent turns plans away at half, the replica drops early only what has been out of force for a day by its own clock, and a new start gets a new quota.

## Overload

These are simulated, for 400 agents at 40 ms: `go test ./internal/protocol/vault -v -costs -run Cost`.

| | draft | now |
| --- | --- | --- |
| Messages for each write, all at once: all replicas up; one away | 12; 25 | 12; 18 |
| The wait with one away, for writes at random times: median; longest | 0.7 s; 1.4 | 0.34 s; 0.8 |
| Messages for a lone write with one away | 958 | 1,337 |
| While idle | every region's row to each peer, each second | nothing |

A lone write still wakes every agent, and costs more than it did because fewer share each waking. That is under 3,800 messages a second for the whole pool, however many write.
We saw no way round it: a smaller committee of agents would need a stronger assumption.

Lateness no longer makes work. A writer asks to settle only when a replica is behind *the others*, repeats itself only to those that have not answered, and backs off. A replica signs one inventory at a time.
A write that takes 16 s is offered at most eight times.

On real processes, with all 400 agents, the replicas and the proxy on **four** cores, and so only as a comparison:

| all 400 at once, with a replica away | median | longest |
| --- | --- | --- |
| Agents woken at most every 0.75 s | 1.21 s | 2.08 |
| And listing just before they are woken | 1.19 | 2.31 |

We had expected the second to save a whole gap, and by itself it showed nothing there. We kept it, and cut the gap to 0.5 s. In simulation the two together took the longest wait from 1.63 s to 0.80.
A replica's memory stayed at 95 to 96 MB while its vaults grew from 5 to 33 MB.

## A second reading of the result

It found that two *restored* replicas could settle a claim between them while the third was cut off, so that the agent went on from their backups. We had reasoned that the agents' marks made it safe for a new disk to answer at once.
That holds for one. Writes that all the replicas confirmed leave no marks. Now new disks make no majority among themselves.

It also found that a liar who sent one entry at a time kept a region out for over 20 s, that a liar's "I lack it" counted towards a new disk's being ready in a pool of five, and that forged gossip cost 800 checks.
Writing tests for `scripts/mutants` found one more: a stolen key could fill the quota of the region's *next* key.

## The details, in format 3

1. The agent sends the entry to every replica. In an open interval it syncs only just after an answer, or once the next round is 0.15 s in coming. A replica answers once its disk has that, and every earlier entry that is still in force or planned.

Entries are in the files `data/vault-*`, and a party holds only each file's size in memory. A replica also holds `vault-log`, its last 8 MB. A replica gets at most 16 kB/s from an agent, beyond what is in force and what is newly written. An agent gets at most 4 MB/s from each replica, beyond its first 16 MB.

**Settling** is for when a replica lags a quarter of a second behind the others, or up to 2 s among thousands of agents. A majority's word would not do, since two majorities may share only a liar.
Each replica that is asked signs an **inventory** of all the regions' notes. A peer *holds* that once it has those notes too. The replicas tell the agents which inventories they hold.
Each agent stores, for each replica, the newest that a majority hold, and echoes those **marks**. A replica counts an echo only once it holds all that the echo names, and has settled its inventory when a quorum of echoes name it.

**Across a change of members** two quorums need not share an agent. So inventories and echoes name their roster, and a replica counts only echoes of its own.
Its first settling under a new roster takes a quorum of every roster since it last settled. One of those agents is correct and echoed any inventory that was settled under that older roster.
It did so before it moved on, so its echo now names that inventory, and the replica holds it from then on. A replica that has had every peer's notes under the new roster needs no old quorum.
An agent that has left is not waited for, and so counts among the faulty of the rosters that had it.

Every replica also reads all its entries after each start and once a week, and fetches what is missing or damaged.

While a replica is away, even a lone write wakes every agent. All regions share that work, which happens at most twice a second at 400 agents. If a quorum of the agents is away as well, writes get 503 and an agent that restarts stays out.
`go run ./bench/vault` [times all this](../../bench/README.md#the-vault).
