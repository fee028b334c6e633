# Slow readers cut each other off

## The problem

A port lets 32 callers hold a large answer in memory. While anyone waited, each had 3 s to read a whole outcome of 450 kB, which takes 3.6 s at 1 Mbit/s. So 32 such readers got 37 pages of 37, and forty got 6 of 214.
Compression would have cut that time, but a reader kept one of the one to four compressors until it had read its whole page.

## What we changed

**A reader is evicted for stalling.** It has 15 s for each 16 kB. Time in which the party keeps it waiting, for a worker or for the uplink, does not count.

That alone would let 32 callers who read 2 kB a second keep every place for minutes. So if no place at all comes free for 3 s, a caller with at least two places more than the one who waits gives way. After 30 s anyone does. It loses its newest place, so the others finish.
Among honest readers a place comes free far more often than that.

**An answer holds no compressor while it is sent.** Each piece of 64 kB is compressed by itself, and the pieces make one gzip stream. If every compressor is busy, that piece is stored as it is, so the bound on processor time stays.

| option for compression | why not |
| --- | --- |
| A `gzip.Writer` for each of the 64 large answers. | It takes about a megabyte each, and nothing bounds the cores that they use. |
| A gzip member for each piece. | Some clients stop after the first member. |
| Compress the whole answer first. | A page has up to 32 MB, and a day's table more. |
| Wait for a free compressor. | A crowd that asks for the newest dispatch would queue behind a quarter of the cores. |

`TestSlowReadersDoNotCutEachOtherOff` has 100 readers at 240 kbit/s, and `TestReadersThatTrickleCannotKeepEveryPlace` the other side.

## What each change gains

These are real processes on loopback, with 9,000 buses. The pool and the callers shared three cores.

| 40 callers with one token | before | 3 s for each 16 kB | 15 s |
| --- | --- | --- | --- |
| pages of five outcomes at 1 Mbit/s, with gzip | 6 whole of 214 | 240 of 240, in 6.6 s each | not run |
| the same without gzip, so with only the first change | not run | 120 of 120, in 19 s each | not run |
| single outcomes at 30 kB a second, without gzip | not run | **6 of 376** | 106 of 106 |

## What we got wrong

We first allowed 3 s for each 16 kB, and took that to admit any reader of 6 kB a second. The test agreed, since its pipe has no buffer. But a kernel opens a slow reader's window in steps of some 100 kB, so the collapse had only moved to slower readers.

In that version the first caller in the queue also kept its turn until it had a place. So a crowd's own waiting requests stood for 30 s in front of a caller who was entitled to evict one of them. A turn now lasts about a tenth of a second.
