# A replica on a snapshot, or a liar, can hide an agent's loss

**How it showed.** An agent confirmed 20 MW more load while replica 3 was restarting. One site then went back to a snapshot, with that agent and replica 1. Replica 2 was slow. Dispatches were saved with 325 MW of load in place of 345, until replica 2 answered.

**Found by.** A tester, on real processes.

**Cause.** Two majorities of three may share one replica, and that one may be faulty. Replica 2 alone then has [the note](bug-lost-before-any-bid.md). If it stays away [through an amendment or 16 restarts](bug-late-note-masked.md), it can no longer show the loss at all.

**Fix.** Still open. It is [cured for a disk that was emptied or restored](bug-emptied-replica-hid-a-loss.md), since that replica knows it. For a snapshot or a liar we weighed four cures.

- *A replica that has just started answers only once it has all its peers' notes, or an agent waits for every replica.* Take a second run, in which no request is sent, the same parties merely restart, and replica 2 is gone.
  Every disk and message is the same in both runs, so the agent would wait in both. After a blackout from which one replica did not return, no agent would ever bid. A majority of the replicas must be enough (P20, P22, P24).
- *An agent waits a while for a replica that is slow.* It goes on asking as it is, and [leaves the interval](bug-loss-found-while-open.md) if the answer comes before its seal. So a wait helps only inside an open interval. There it comes out of the
  patience, and an agent that restarted within the patience would be left out whenever a replica was away (P28). Nor would it cure anything for a replica that is slower still.
- *A change is confirmed only once every replica has its note.* Then no request gets 204 while one replica is down, and a liar can see to that for ever. The change would be lost just the same, after a 503.
- *A quorum of the agents keep the notes too.* Two such quorums share an honest agent, so this should work, and **it is the cure that is left to try.** Agents have no links to one another, so each request and each start would need a round of signed answers by way of the replicas. It has not been built.

**Test.** `TestAReplicaOnASnapshotDoesNotHideALossWhileTheOtherThatHadItsNoteIsAway` is expected to fail.

**Cost.** None so far.
