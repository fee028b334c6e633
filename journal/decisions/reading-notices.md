# How readers are shown a notice

## The problem

In format 3 every outcome needs a quorum of the agents. While they are away, the replicas sign a notice that the overdue intervals can only be refused. In the prototype only `Client.Lapsed` read that.
So a long poll, a stream, `Await`, `status`, the console and the agents that were up all went on showing the last dispatch as fresh, where format 2 had shown a refusal by the deadline.

A notice is awkward to pass on. It has another digest than the refusal that follows. It always starts at the oldest interval that is not committed, so it grows: 5, then 5 to 6, and then comes a refusal of 5 to 7.

## The options

We built only the last. The others were worked through against the outside checks of streams and digests.

| | a reader that waits for one interval | a reader that follows history |
| --- | --- | --- |
| The notice stands for the refusal everywhere. | It works unchanged. | A stream's events overlap, which breaks "no gap or repeat". Or the refusal is never sent, and an archive holds a document that stops verifying at the next change of keys. |
| The notice is only extra news. | It waits past the deadline unless it is rewritten. | It works unchanged. |
| **It answers for one interval and for what is in force. Ranges have only the ledger.** | It works, if it takes any `kind` but `dispatch` for a refusal. | It works unchanged, and can listen for `notice` events, which have no ID. |

`Watch` is the exception among ranges, since its callers act on each interval as it comes. It yields the notice as an `Outcome` that is `Pending`, and trims what follows to the intervals not yet told. `History` has only the ledger.

`tieline_committed_interval` counts noticed intervals too. Alert rules that operators have copied then still tell a refusal from an unknown interval.

## What a liar could do

- **Forge one with retired keys,** for a client whose `pool.json` is old. So the client asks a majority for amendments before it takes a new notice, as it did for a refusal by the replicas alone.
- **Have an honest replica blamed.** One that has not yet heard of an amendment serves a notice that no longer verifies. The client passes over a notice of an older roster without calling it a wrong answer.
- **Show it to one reader only.** A notice is not under the read barrier, since a liar can complete one and tell no other replica. So two readers may differ for a while on whether an interval is refused or unknown, but never on the dispatch in force.
  One client never goes back on a notice, and nor does one page of the console.

A dispatch that contradicts a notice takes every replica's key. The client reports `ErrForked` once, and then goes on with the dispatch.
