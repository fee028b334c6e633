# Old rules stop running

## The problem

Format 3 changes what a region signs, what a dispatch holds and how an interval is committed. The rule until then was to keep every old rule beside the new one, so that old
ledgers verify and old proofs are judged as in their time. At 4f5ed9e8, 29 files tested or carried the format, and 13 of them were in `power`. `Proof.Verify` reached 13,500 of the
16,900 lines of `power`. Under that rule, format 3 could have deleted nothing.

## What reads the old formats

| option | what it costs | verdict |
| --- | --- | --- |
| Flags in the live code, as for format 1 | Every solver keeps two sets of rules, and the upgrade is rolling. | Not built. |
| A whole copy of the old packages | Some 14,000 lines that must keep compiling. | Not built. |
| One small frozen package, which checks signatures and no arithmetic | Some 1,000 lines, and three doors. | Built. |

The envelope did not have to change: heads, seals, refusals, votes and headers. So `past` has only a region's part, the middle of a dispatch's document, and three kinds of proof.
A part of format 3 begins with a zero, which no region's number is, and its proofs have the kinds 5 to 7. So the first byte tells the format, with no roster at hand.
An old part is shown to the rest of the program as a live part with the same figures. The API, the tables and the client therefore needed no change.

A report's signature covers its bytes, so `past` only finds where they end. That takes 100 lines of shapes, in place of the old types.

The sums of an old dispatch (revenue, balance, caps) are no longer worked out. Every replica checked them before it stored the dispatch. To forge one takes
every agent's key, and whoever had those could make the sums right.

### How we know that it reads them rightly

- The samples, vectors and packed folders were all written by the real old programs. Each document is written again and compared byte for byte.
- Real runs miss the rare branches. So a program built on 4f5ed9e8 filled reports, equivalents and parts at random, signed them, and wrote 110 documents: `format-2-shapes.zip`.
  [old-formats-shapes.patch](old-formats-shapes.patch) has it.
- `format-1-verdicts.zip` has honest rounds dressed as proofs. None may convict.

## Who vouches for an old proof

Without its arithmetic, anyone can dress an honest header as a proof of miscomputation. But a replica that has lost its disk must get the true ones back, and readers must be shown them.

**First we counted the replicas' word.** A replica, a client and the console's mirror each took such a proof once a majority listed one against that key. It passed its unit tests, and failed on the
real folders. There the barred leader held no proof against itself, so an emptied replica heard one voice of three, and never barred it. We had assumed that the liar would confess.

**Now the switch lists the convicted keys,** from a majority's summaries, and the consents vouch for them once. An old proof passes if its key is listed, so it bars nobody anew. An empty replica
bars from `pool.json` alone. The three counts went, and so did format 2's bars without a proof, with their field in each status. The commit "past, upgrade: let the switch list the convicted keys" has the loser as its reverse.

What is left: a liar can offer other evidence against a key that is guilty anyway. A proof that only a minority held at the stop stays with them, and readers pass over it.

## Closing the old ledger

Format 2 let all the replicas refuse by themselves, so retired keys could set a refusal beside any dispatch. The switch therefore lists the true refusals and the last interval.
A formal model broke an earlier form, which listed only the refusals by the replicas alone. A wrong list voids saved dispatches, and cannot be undone.

- **A majority's ledgers are not enough.** A liar can cut its ledger back to that of a replica which lags. So each agent checks the switch against its own newest outcome and lock.
- **Consents cannot be gathered while the pool runs,** as they were for format 2, since each interval would outdate them. An agent consents only while stopped, and that shuts the old program out of its folder.
- **A lock is carried over.** The first plan was to decline the switch while anyone held one. But the envelope is shared, so the new roster can commit the old dispatch as it stands.
  An outcome that the agents confirmed straight after the closing counts too: a liar may have shown it to a reader, and the locks allow no other. Only deeper doubt needs the old program again.
  The agents' old pieces are dropped, so one replica that stored that dispatch must keep its disk until it is committed.
- **The list has no bound.** The prototype allowed 10,000 refusals, which is five weeks without a quorum. No live party is ever sent the switch, so no frame need hold it. 200,000 are tested.
  A client with an older `pool.json` still fetches it as one page, and needs the file by hand if that is beyond its limit.
- **The list is signed through the reason,** which ends with its digest. In the signed encoding, as in the prototype, it would have made an old client call the consents forged. Both old programs now say that they need a newer one.

Replicas that run and wait for the switch, as format 2's did, would have saved passing summaries round. But that state was in the node, the API, the transport and the console.

## Converting a folder

A store counts as converted once it holds the switch, which no old program can have written. That goes in one write with the deletions, so a power cut leaves all or nothing,
and a restored backup tells its own age. We first meant to use the folder's format marks, but a backup copies only the newest.

Stand-ins lapse, since an old one has no network to hold a region by. A region that is absent at the step is undispatched, and keeps its set points. They first lapsed at any change of format,
and the test of rolling upgrades caught that.

## Retiring a format

1. First have the last old program write samples: documents, proofs of every kind, and party folders (`scripts/check-upgrade --testdata`).
2. Copy what reads its dispatches and proofs into [`internal/past`](../../internal/past/doc.go), and give the new encodings a first byte that no old one has. Only the files named `past.go` may tell them apart.
3. Teach [`node/upgrade`](../../internal/node/upgrade/upgrade.go) to convert its folders, raise `pool.OldestLiveFormat`, and delete the old rules. The switches to formats 3 and 5 must keep their closings.

[format-5.md](format-5.md) tells how that went for formats 3 and 4.
