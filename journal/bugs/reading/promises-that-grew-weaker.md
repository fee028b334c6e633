# Some promises grew weaker in format 3 (open)

**How it showed.** The manual had gained these exceptions:

| exception | commit |
| --- | --- |
| A notice stops verifying when a replica's keys change. | a0b90bad |
| One reader may have a notice before another is told of it. | 6f859092 |
| If one held price is too large to publish, none is. | 3863bd5a |
| A repeat for an interval over four intervals old gets 409. | 2bb39348 |
| Replicas see the whole curve of a unit that offers reserve. Everyone sees binding limits' flows, ratings and shift factors. | 24796082, c578a419 |
| The console verifies every price, and not all that it shows. | c578a419 |
| A region whose equivalent misses by a millionth cannot be covered, nor can a weakly joined one with large injections. | 66a091e6 |
| Limits are not checked with a second slack bus. | 11413f7a |
| A replica that has just been replaced counts as faulty, and a pool's size has a limit. | 72fba07d, 2ca41a0e |

**Found by.** A comparison of the manual with that of 4f5ed9e8.

**Cause.** Each change reworded the manual, and was not listed as a bug.

**Cure.** None has been tried.

**Test.** `TestANoticeVerifiesForEverAsOtherDocumentsDo` and `TestARequestIsHarmlessToRepeatAnHourLater`, which are expected to fail. The other rows have none.
