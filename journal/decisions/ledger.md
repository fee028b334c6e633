# The ledger and the node's state: our own files

## The problem

A replica keeps 736,000 records of about 90 kB, written once and in order. It must restart in 5 s,
read any record in 20 ms, never serve a damaged one, and mend damage from a peer's copy, which may
have other receipts or cover another range. The seeded simulator must run the very same code, on a
disk that loses power, with no goroutine or clock inside.

## Options

[A trial](ledger/bbolt.patch) gives our segments and bbolt 1.5.0 the same 733,000 records of 200
bytes, then 3,000 of 90,000 bytes one at a time. Then, 300 times over, it flips one bit in a history
of 100 small records and reads them all. The machine was a 32-core virtual one with ext4 and a warm
page cache. The figures are from two runs, the first quiet and the second with other work on all cores.

| | segments | bbolt |
| --- | --- | --- |
| append, median | 0.40, 0.38 ms | 0.64, 0.80 ms |
| append, slowest 1% | 1.0, 5.3 ms | 1.8, 11.5 ms |
| read, median | 0.14, 0.14 ms | 0.03, 0.05 ms |
| open, median | 30, 43 ms | 0.02, 0.03 ms |
| disk for 90,000 bytes | 90,139 | 90,240 |
| 300 flipped bits | 300 reported | 300 wrong answers |

Both are far inside the targets, and bbolt reads and opens faster, since it checks nothing. So speed
did not decide. A checksum in each value would catch most of bbolt's wrong answers, but not damage to
its tree, where one page stands for many records; and it maps a real file, so it cannot run on the
simulator's disk. Pebble was not measured. It has checksums and a file-system seam, but flushes and
compacts in goroutines of its own, which a seed cannot replay.

## The design

- A segment is a table of 512 fixed-size entries and then the data. The table is both the index and
  the headers: one sync covers an append, and a damaged entry hides no other.
- **A torn write and a flipped bit look alike**, but the first must be dropped and the second
  reported. A second sync would settle it. Instead, a small mark is written after the one sync, and
  is not itself waited for; and each entry says how far the ledger was durable before it.
- Segments are never edited. A replacement goes into a `repair-` file, cut down to the damaged
  intervals, and takes over the two links of the record that it replaces.
- The node's own state (`disk.Store`) is a log of atomic batches with the same kind of mark. After
  damage it keeps only what came before. Skipping the bad batch would keep more, but would give a
  state that never existed; this way it is an old disk, which the protocol handles anyway.

## Seven years

`go test -run '^$' -bench . ./internal/node/ledger ./internal/node/disk`, same machine. Small records stand in
for the count: 733,000 have 200 bytes and the newest 3,000 have 90,000. Opening lists 1,438 segments
and checks only the newest, so the size of older records does not enter. The page cache was warm; a
cold read adds two seeks.

| | quiet | busy | target |
| --- | --- | --- | --- |
| restart | 30 ms | 44 ms | 5 s |
| heap held by the open ledger | 20 kB | 24 kB | flat |
| read a full-sized record: mean, slowest 1% | 0.21, 0.78 ms | 0.26, 2.3 ms | 20 ms |
| append one: mean, slowest 1% | 0.42, 1.0 ms | 0.69, 5.3 ms | |
| scrub all 736,000 | 2.3 s | 2.1 s | |
| `Store.Write` of 20 B, 100 kB, 10 MB | 0.17, 0.50, 22 ms | | |

The quiet runs came before readers reused their buffers. A sync takes under 0.2 ms on this disk;
expect more on most.

## What the tests found

`TestRepeatedDamageAndInterruptedRepairsKeepTheChain` showed three guesses to be wrong.

1. *One copy of the mark is enough, since losing it loses no data.* A flip in the newest append and
   then one in the mark made confirmed records pass for a torn write. Each mark is now written twice.
2. *When two neighbours are both lost, the repairs can agree on a new link.* A damaged record became
   readable again, and the invented link broke the chain. A lost link now stays zero: an open joint.
3. *A record that ends beyond its file is damaged.* Not an empty one, which came back when the file grew.

The test then passed 1,500 seeds, and the power-loss test 2,000; they ship with 60 and 300. Ten
deliberate breaks were each caught by a test: six skipped syncs of a file or of the folder (when
appending, rewriting and opening), no mark, no hash check, no erasing of leftovers, and appending to
the store's file after a failed write.

## Limits

- If the mark is lost (with the power, or with its file) and the newest append is damaged too, that
  append is dropped as torn. The node then has an old disk and cannot tell.
- The chain has no key, and is not checked across an open joint. It finds accidents. Against someone
  who can write to the folder there are only the signatures inside the records.
- Damage to an older segment, even its loss, is found by a read or a scrub, not by a restart.
