# A second reading of seven late changes

It was short, and by a reviewer who wrote none of them.

| change | what was tried | result |
| --- | --- | --- |
| 314ebf01, the vault's log | Two processes in a row fail at each pair of steps, and then the power goes. | A record was lost, as below. |
| 5f84fedd, past bids | Under `-race`: four callers of one `vault.Reader`, and three clients that read 16 intervals of a running pool in any order. | Every answer was as it had been. |
| dd9bf68e, gateways | The holder also drops its equivalent ties, so as to have no partners. | The roster is refused. |
| f14292da, `TestAnAgentIsLeftOutForItsRecordOnlyAsALastResort` | Six mutants of the rule, one of which gives a strike for being left out. | It fails for each, and is as strict for the new rule. |
| 308a737a, 231da14d, ce23d9ca | They were only read. | See the last list. |

**The lost record.** One process made a volume's file, and died before it synced the folder. The next found the file, and emptied the log before that name was durable.
Parties were safe, since each calls `List` first, which syncs the folder. Now `Write` does not rely on that. The test is `TestALogOutlastsTheVolumesThatAKilledProcessLeftUnlisted`.
`TestNoWriteThatGot204IsLost` passed before and after.

These came from reading alone, and were [settled later](doubts-settled.md):

- A sector of the log that fails to read just once counts as damaged, and the next write empties the log. That replica must then fetch those records again.
- `pool rotate` compares a new file with region.json alone, and not with a version that a pending amendment enrols. New figures for that version's equipment would be bid from the pending amendment on.
