# A review of strikes, the vault's log and the region's file

Someone who wrote none of it attacked the changes since aab13d31. We found no two outcomes for an interval, and no loss of a confirmed input.

## Found

| what | cure | test |
| --- | --- | --- |
| `pool rotate --region NEW` with the same equipment went through, and the region bid its old figures for good. An agent chooses its file by the equipment. | The command refuses, and says what to do. | `TestAFileThatIsEnrolledWithTheSameEquipmentIsBidOrRefused` |
| [Strikes had a punctual region left out](../bugs/consensus/strikes-of-an-honest-region.md), by one party or by none. | In part. | See its entry. |
| A witness forgot that an agent was late if the turn ended a tick before the allowance did. Under a later leader that agent spoiled another dispatch, and four agents with a replica had an interval refused. | Every replica now does what only the next leader did. | `TestAgentsWellUnderAThirdAndOneReplicaCannotHaveAnIntervalRefused`, unchanged |
| Where `ShortForSolves` holds, as at 25,000 buses and 60 s, an honest agent that restarts with other data after a disclosure is left out. That breaks P28. | Open. Without the rule one agent can have such a pool's interval refused. The default deadline avoids both. | `TestARegionOfALargePoolIsCoveredThoughItRestartsWithOtherData` |
| One flipped bit in a length in `vault-log` cost a replica all that came after: 27 of 30 records, of all regions. | Records are framed by a byte that none contains. | `TestDamageToTheLogCostsOnlyTheRecordThatItHits` |
| On a full disk each try to empty that log wrote it all again, and so used up the room that was freed. | A volume that has its records is not written again. | `TestALogIsEmptiedOnceThereIsRoomForOneCopyOfIt` |

## Tried, and held

The [withheld skeleton](../bugs/network/withheld-skeleton.md) is cured, and not merely packed to a size that hides it. Its test now sends 369 kB, and failed with 420.
Every region was covered with 492 kB, whichever replica withheld it, with 612 kB, and with one liar of five. We did not try two of five.

## Only read

We saw no fault in the lull, the sync of one range, a note that is checked on its link, `closeAgain`, a witness's skipped check, `mayYetShow`, the smaller pieces, the reports that are checked off the loop, b96f3fd7 or 3aa620b2.
A skipped check spares one update in a turn, and its dispatch is still checked against every pair. These remain, and have no test:

- An edit to a standby is set aside with a warning. It was never confirmed, the file is kept, and the region bids what it last did. We left that.
- If amendments for equipment B, C and then B again are all pending, the agent takes the later file for both periods of B.
- A folder whose edit never reached the vault, and whose clock was far ahead, outranks a later edit at its standby when it takes over again.

We did not read the meshes, the abridged briefs, named contingencies, lost units, losses or reserves.
