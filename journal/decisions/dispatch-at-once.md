# Every replica makes the dispatch

**The problem.** The leader made the dispatch, audited it, and sent 4.2 MB of agents' copies and 0.8 MB to the witnesses. Only then did
each witness begin the same work. With 400 agents on 9,000 buses that was 0.4 s of a warm interval, and 0.7 s of a 100 Mbit/s line.

**The choice.** A dispatch is a function of the signed answers, so every replica runs one function on them
([`draft.go`](../../internal/protocol/replica/draft.go)). The leader sends the witnesses a `ShortRound` of 0.4 kB, and all share out the copies.
No signed byte and no signer's rule has changed.

## The roofline

400 agents, 40 ms round trips, 20 ms between replicas, 5 ms of jitter and 32 cores. The floor is the wire, and the processor time that one party
needs in a row. `bench/suite/steps.py` cuts a drill's record into these steps. The times are means of calm intervals of 3.7 rounds.

| step, ms | wire | other floor, estimated | besides the wire: after the first three changes below | after all | what is left |
| --- | --- | --- | --- | --- | --- |
| inputs and opening reports | 23 | 5 | 95 | 97 | mostly the last interval's decision, still on its way: see below |
| the leader's solves, and making the dispatch | | 30 to make it | 469 | 368 | the solver, which changed too |
| the rest of the ordinary rounds | 248 | 12 for each | 93 | about 100 | the slowest agent's step, and two pairings |
| the final round | 45 | 25 | 131 | 142 | the witnesses' copies leave 48 ms after the leader's; a vouch follows the audit, and so draws a second share and a second sync |
| committing | 45 | 20 | 56 | 49 | the hop to the witnesses, and three syncs in a row |
| reading | | 10 | 64 | 15 | |
| a calm interval, with the wire | | | 1,269 | 1,095 | |

A drill opens an interval as soon as its client has read the last, and an agent opens none until it has verified that decision. Among 100 agents
that came 2 to 75 ms after the opening, and the report left within 7 ms of it. So a quicker read lengthens the next opening. A pool on a clock does not pay this.

Three rounds need 0.32 s of wire and four need 0.41. With the floors above, a median of 0.65 s leaves about 0.15 s for all the leader's solves.

## What each change gains

Bytes and processor time are for a warm interval of three rounds, on six shared cores, from `perf`. Wall times there mean nothing.

Each gain in time is what the profile gave that work beforehand.

| change | gain by itself |
| --- | --- |
| Witnesses make the dispatch while the leader does | their 45 ms of making it overlaps the leader's; 0.8 MB less from the leader |
| The copies are shared out | the leader sends 1.4 MB of them, where it sent 4.2 |
| The leader audits after sending | 150 ms of processor time, in about 30 of wall, leaves the path. [Taken back](../reviews/review-header.md) |
| A draft is checked while it is screened | 10 of its 46 ms in a row |
| A decision leaves out the part that its agent has sealed | 0.3 MB, and one frame serves all |
| The Go client reads the binary form, and writes the document itself | 52 ms of unpacking and parsing at the client, and 8 of packing at the replica |
| An agent opens its copy once, where it did so on arrival and again to seal | 105 ms over 400 agents |
| An idle step of an agent hashes nothing and looks up no roster; it no longer verifies its own notes | about 130 ms over 400 agents |
| On demand, the opening report leaves 50 ms before the vault's write | a sync leaves each agent's path. With 400 agents on one machine the opening was no shorter |

The leader now sends 3.5 MB in three rounds: 1.36 of copies, 0.71 of updates, 0.56 to the witnesses, 0.57 to commit and 0.3 for the vault.
With a process for each of 100 agents, 11 intervals cost the agents 23.4 s in place of 27.4, and each replica 4.8 in place of 5.2.

## Where the processor time goes

It was 8.6 s in a calm interval, and no item is large. Of the agents' 4.6 s, the kernel has 1.1 (half is about nine syncs each, and a quarter is TCP),
the scheduler 0.4, the allocator 0.5, BLS 0.4, the regions' mathematics and its checks 0.6, and taking inputs and the vault 0.7.
A replica's 1.3 s is the vault's 0.25, the audit's 0.15, and 0.1 each for Ed25519, reading links and collecting garbage.
An agent with a process to itself needs 19 ms, of which 4.5 are its four pairings and its four shares, and 3.5 the scheduler's.
**Half is not within reach of such trimming.** It would take fewer writes to the vault, which are over a third of all messages, and one audit in place of four.

## After a lie

The next interval seemed to send 47 to 64 MB in place of 17. That is the amendment that readmits the liar. It carries 400 consents in 27 kB,
and each replica sends it to every agent: 21 MB from two. Each status that crossed with it drew it again, which was 10 MB more and is now
gone. The rest was the restarted replica's detours and vault pages. One copy for each agent would do, at the price of a second's delay when its sender withholds. An amendment may be retiring a stolen key, so each replica still sends it.

## What lost, and what we had wrong

| | |
| --- | --- |
| Sharing out every copy | A long brief came from a witness and then from the leader, the two shared a thin line, and its reader was left out. Large copies are the leader's alone, and the rest are shared by their bytes. |
| Leaving copies to any witness that was heard lately | One whose line had just gone thin cost 0.24 s. It must now have said that it holds the round's certificate. |
| Covering for a witness 150 ms after sending | A slow pool or a thin line would be sent everything twice. The wait counts from the answers to the leader's own share. |
| Leaving an agent's own figures out of its copy | Counted: 0.7 of 10.1 kB. Borders are 2.6, excerpts 1.7, leaves 1.7 and paths 1.5. An agent that had restarted could not open such a copy. |
| One thread for an agent that has its own process | 4% of its processor time, within the noise. Its links could then not be read during a solve. |
| One MuSig2 session for signing a share and checking it | 32 ms over 400 agents. The check is there to catch a fault in just that arithmetic. |

## What a liar might try

- **A header for other content.** A witness takes its own draft only if binding that gives the very header. Otherwise it asks for the content, checks that as before, and objects if none comes.
- **Making witnesses work or send.** A witness drafts each certified round once, in rising order, and a draft serves one header. It sends no large copy. What goes beside the header is unsigned, and can only cost a request.
- **A witness that sends nothing, or false copies.** Agents check a copy against the header. The leader covers 0.15 s after its own share has answered, and each agent's status draws a copy anyway.
- **The audit after the signature.** The leader's header counts towards the majority before its audit has run. It makes no seal until that has passed, but a lying witness could. Each present region still audits itself before it seals, and agents audit the absent. So that leaves only what holds if all replicas lie, for a dispatch that an honest leader has made and screened. [A second reader](../reviews/review-header.md) found that one agent could have such headers signed, so the audit comes first again.
- **A decision without a part.** The agent fills it in from its piece, and checks the result like any other.

## The details, in format 3

**The final round.** In a round that may be the last, each agent's report also holds its outputs and prices, its signature on them (an **endorsement**), and a fresh MuSig2
nonce. Every replica puts those parts together as the dispatch, at the same time. The leader sends the witnesses only its header, and a witness whose own dispatch has another digest asks for the leader's.
The leader shares out the agents' copies, all but the [large](../../docs/absence.md#large-reports), among the replicas that keep up. It sends a witness's share itself if that is 0.15 s behind its own. An agent gives its share of the seal only before the deadline, and only if its own part is feasible and optimal, given its
own data and its neighbours' boundary values under the same digest. The replicas check every border more strictly, so an honest agent need not decline what they have passed.

The header names the sum of the nonces, which witnesses check, so a bad share is its sender's fault. That agent is [left out](../../docs/absence.md#who-is-left-out),
and the leader makes a second dispatch without it. A nonce signs once, so that takes one more ordinary round.

An ordinary round has five steps:

1. Each agent signs its report. That has no load and few offers, [unless the rounds lead nowhere](../../SECURITY.md#what-an-agent-reveals).
2. The leader signs a header with the Merkle root of the slices. The roster fixes each slice's place in the tree, so one header cannot hold two slices for one region.
3. An agent checks its slice against the header, and sends every replica the header and its BLS share. It signs only for the leader of the present turn, and only rising round numbers.
4. A witness countersigns if the update follows from the signed reports, it agrees about who is left out, and no agent has shown it another header. It first
   waits up to 0.3 s, the **grace**, to hear from every agent that has been keeping up.
5. An agent acts only on a certified update, and only if its round is later than any that it has acted on. A small region works out its answer while it waits, on a copy of its optimiser that is otherwise thrown away.
