# An old copy of a folder bid its old region.json

**How it showed.** After an edit of `region.json`, a standby took over and bid 1,980 MW for 2,030.

**Found by.** [A new user's pilot](../../reviews/review-pilot.md#found).

**Cause.** The vault had only that file's digest. This is all that a bid depends on in an agent's folder, but for keys:

| what | an old copy used to | now |
| --- | --- | --- |
| `region.json` | bid its old loads, offers and ratings | from the vault |
| `regions/`, for an amendment | sit out, or bid an earlier draft with the same equipment | from the vault, once the live agent has seen the amendment |
| `wait_for_inputs`, `feeds`, the bounds, `files_without_end` | bid stale inputs, or take mistyped or cut ones | from the vault |
| `private_headroom` | publish the figure | from the vault |
| `data/region-SHA256.json`, for exports | answer 410, since no backup had them | deleted: an export reads the vault's history |
| `inputs/`, `pool.json`, `data` | be found out | unchanged |

The kind had one more case, with no copy. A `region.json` that did not fit the roster gave way to any file in `regions/` that did, however old its figures. The one that the agent last ran on now comes first.

**Fix.** The vault keeps those as its *setup*, under a generation. The folder and its data each remember the last generation that they had. An edit counts only if both had the newest.

| how to tell an edit from an old copy | why not |
| --- | --- |
| Sit out on any other file, until a command confirms it | A takeover would need a file that may have burnt with the first site. |
| The file's date | `cp` gives an old copy a new date, and `mv region.json.bak` gives a deliberate undoing an old one. |
| A version that the vault has replaced is old, and any other is an edit | We built this beside the folder's generation, and the bug's own test failed: a copy from before the first start has a version that the vault never saw. |
| A generation in `data` alone | `data` is backed up hourly, and the folder seldom. A new `data` would vouch for an old file. |

The price is that an edit to a standby, or beside an emptied `data`, is set aside with a warning, and must be made again. The region meanwhile bids what it last did.
One old file that is put into the live folder by itself is an edit, since nothing tells it from one.

**Test.** `TestAnOldCopyOfAFolderDoesNotBidItsOldRegionFile` is unchanged, and passes. The others are in the same file.
Two tests changed. `TestARealPoolIsSettledAndItsDisputesToo` looked for the old warning, and now sees that an edit is not called an old copy.
The operator's OpenAPI test got its 410 from a missing `data/region-SHA256.json`, and now gets it from a lost bid.

**Cost.** A synthetic region of 19,554 buses has a file of 6.8 MB, and 0.86 MB deflated, where the default quota allows a map of 64 MiB. It is in pieces of 8 kB, so that no request waits while the vault repeats it.
An old copy with no data took 0.84 to 0.93 s from its start to a 204 (n = 6, loopback, one process on four cores of a busy machine), both at first and after 120 writes of every load. No bid waits for any of it.
