# Tests changed for reserves

None was removed.

| test | change |
| --- | --- |
| `TestAFileOfAFeatureThatIsNotBuiltIsRefused` | `reserves.csv` and `obligations.csv` are now read. It tries `flows.csv`, in both cases of letter. |
| `TestBadCostsAndRampRatesNameTheirLine` | The same case is still refused at the same line, now because its requirement has no zone. |
| `TestAVaultThatCannotBeDecodedIsNotTakenForAnEmptyOne` | Its unknown list was called `reserves`, and has another name. |
| `TestARegionTurnsDownAFalseTakeBackOfItsUnitsAndLines` | It also gives the check the round's slice, as an agent does. |

**A second reader's verdict,** from the diffs of 24796082 alone: each is as strict as before. The first has since been [removed](changed-tests-losses.md).
