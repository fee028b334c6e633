# Slow readers cut each other off

## The problem

A port lets 32 callers hold a large answer in memory. While anyone waited, each had 3 s to read a whole outcome of 450 kB, which takes 3.6 s at 1 Mbit/s. So 32 such readers got 37 pages of 37, and forty got 6 of 214.
Compression would have cut that time, but a reader kept one of the one to four compressors until it had read its whole page.

## What we changed

**A reader is evicted for stalling.** It has 3 s for each 16 kB. Time in which the party keeps it waiting, for a worker or for the uplink, does not count.

That alone would let 32 callers who read 6 kB a second keep every place for minutes. So if no place at all comes free for 3 s, a caller with at least two places more than the one who waits gives way. After 30 s anyone does.
Among honest readers a place comes free far more often than that.

**An answer holds no compressor while it is sent.** Each piece of 64 kB is compressed by itself, and the pieces make one gzip stream. If every compressor is busy, that piece is stored as it is, so the bound on processor time stays.

| option for compression | why not |
| --- | --- |
| A `gzip.Writer` for each of the 64 large answers. | It takes about a megabyte each, and nothing bounds the cores that they use. |
| A gzip member for each piece. | Some clients stop after the first member. |
| Compress the whole answer first. | A page has up to 32 MB, and a day's table more. |
| Wait for a free compressor. | A crowd that asks for the newest dispatch would queue behind a quarter of the cores. |

`TestSlowReadersDoNotCutEachOtherOff` has 100 readers at 240 kbit/s, and `TestReadersThatTrickleCannotKeepEveryPlace` the other side.
