# A held region's input cannot be told from a former file's figure

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it shows.** A region is down when its new file comes into force. Each case lasts until it is back, and no dispatch lists any.

| case | it is held | |
| --- | --- | --- |
| The file lifts a limit of an interface. | on the signed limit | too tight |
| An input repeats a former file's rating, or both its angle limits, and the file lifts that. | on the file's | too loose |
| Two files come at once, and there is no earlier stand-in. The first changes a rating, a limit or a status. | on the signed figure | either |

There is no earlier stand-in if the region has enrolled none since an upgrade, or if its buses, branches and units keep their numbers.
In an upgraded pool, a rating that went from 30 to 50 to 900 MW was held at 30, at $10,831/h for $6,576/h.

**Found by.** A test of amendments on real pools found the third case, and the second for interfaces. The rest came from reading.

**Cause.** A signed stand-in does not say which figures are inputs. An enrolled one lists only the changes since the file before it.

**What was tried.** Taking a signed limit of an interface for the file's, if a former file had it, cured the first case. It also [let 98 MW past an input of 30](held-interface-kept-old-limits.md#what-the-first-fix-broke), and was taken out.
Ratings still make that guess: without it, no uprating would reach a held region. The cure is for a signed stand-in to mark its inputs. That changes what every agent signs, and has not been built.

**Test.** `TestAHeldRegionTellsItsInputsFromItsFormerFilesFigures` is expected to fail in each case. So is `TestAHeldInterfaceHasTheWiderLimitsOfItsNewFile`, for the first.

**Seen on real pools, and not traced.** If only the region's share of an interface is redrawn, its agent sits out, and the held region drops the input's limit, where 42341437 kept one.
If an angle limit is dropped and restored while its region is absent, the region is held too tight, and its widening input is ignored. Neither has a test.
