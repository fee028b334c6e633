# A replica on a snapshot, or a liar, could hide an agent's loss

**How it showed.** An agent confirmed 20 MW more load while replica 3 was restarting. One site then went back to a snapshot, with that agent and replica 1. Replica 2 was slow. Dispatches were saved with 325 MW of load in place of 345, until replica 2 answered.

**Found by.** A tester, on real processes.

**Cause.** Two majorities of three may share one replica, and that one may be faulty. Replica 2 alone then has [the note](lost-before-any-bid.md). If it stays away [through an amendment or 16 restarts](late-note-masked.md), it can no longer show the loss at all.

**Fix.** A majority of the replicas is no longer enough, either for a 204 or for a start. It takes all the replicas, or else a majority and a quorum of the agents. All the replicas share a correct one with any
majority, and two quorums share a correct agent, so each of the four pairings finds the loss. The protocol has the rules. Three simpler cures fail:

- *A replica that has just started answers only once it has all its peers' notes, or an agent waits for every replica.* Take a second run, in which no request is sent, the same parties merely restart, and replica 2 is gone.
  Every disk and message is the same in both runs, so the agent would wait in both. After a blackout from which one replica did not return, no agent would ever bid. A majority of the replicas must be enough (P20, P22, P24).
- *An agent waits a while for a replica that is slow.* It goes on asking as it is, and [leaves the interval](loss-found-while-open.md) if the answer comes before its seal. So a wait helps only inside an open interval. There it comes out of the
  patience, and an agent that restarted within the patience would be left out whenever a replica was away (P28). Nor would it cure anything for a replica that is slower still.
- *A change is confirmed only once every replica has its note.* Then no request gets 204 while one replica is down, and a liar can see to that for ever. The change would be lost just the same, after a 503.

Asking the agents costs no interval, since none is saved without a quorum of them. While every replica answers, they are not asked at all. These hazards shaped the rest:

- *A replica that makes up or replays replies.* Each agent signs the whole query, which is new each time. Replicas check no reply, since that would be 160,000 signatures among 400 agents. The agent that asked checks each once.
- *A liar that keeps back a note of a later count, from a history that was then abandoned,* and has it displace the confirmed one. An agent cannot tell a replayed query from a live one. So a query says, over its signature, which run
  counted what, and nobody gives up a note that this disk lacks.
- *A blackout.* Every agent starts at once, so each replies before it has caught up.
- *Retired keys.* Replies count only under the roster in force, and only once the agent has rejoined and so knows which that is.
- *Amendments that replace the agents, or disks that are lost one by one.* Agents give the replicas their notes on each new link and after each amendment. A correct replica that has a note keeps it and passes it on.
- *An agent or a replica that floods.* One note is kept for each region. Queries, replies and writes each have a ration, and regions take turns.
- *Busy desks.* At first all queries shared one line. Among 400 agents a restarted one could have waited there for longer than the patience, so starts have a line of their own.
- *An agent that invents a loss.* It needs a note that only the region's own agent can sign.

We did not have the replicas aggregate BLS shares over a batch of queries. That would save half the bytes, but one hostile agent could spoil every batch with a later note of its own, and each agent must be sent each note anyway.

Two limits remain. A reply speaks for a disk, so an agent that has lost a note counts among the third that may be faulty until a correct replica has that note, and a pool that lowers its quorum allows for fewer.
And a disk remembers the authors of 16 runs under one roster. Beyond that it could pass for whole only if it had counted further than the confirmed note by itself, unseen by enough parties in all those runs.

**Test.** `TestAReplicaOnASnapshotDoesNotHideALossWhileTheOtherThatHadItsNoteIsAway`, and script 23 with a liar.
`TestAChangeIsConfirmedOnlyByAllTheReplicasOrByAMajorityAndAQuorumOfTheAgents`, `TestAMajorityOfTheReplicasCannotClearADiskWithoutAQuorumOfTheAgents`, `TestAReplicaCannotMakeUpOrReplayAnAgentsReply`,
`TestANoteThatWasKeptBackDoesNotDisplaceAConfirmedOne` and `TestAnAgentThatKeepsAskingCrowdsOutNoOther`.

**Cost.** Three kinds of message, so earlier builds make no link with this one, and a key for each region in an agent's store. Other agents may learn when a region's inputs change, though not how.
The rest is paid only while a replica is away, slow or hostile:

- A start or a request takes up to 0.15 s and two round trips more, and the other agents' write. At a start that runs alongside the wait for the replicas' probes.
- Without a quorum of the agents, a request gets 503, and an agent that starts is not ready. No interval could be saved then anyway.
- Each change costs every other agent up to two signature checks, a signature and a share of a write. If each of 400 agents makes one, each is sent about 100 kB by each replica, and sends it 30 kB.
- The whole pool then confirms about 60 requests a second in the long run, so among 400 busy desks each waits up to 7 s.

As first written, this traffic [swamped a busy pool of 400 agents](../reading/queries-swamp-the-pool.md). That file has the longer waits and the budget that a large pool now has.
