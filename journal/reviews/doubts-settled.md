# The untested doubts, and format 3's last conditions

The reader wrote none of the code, and then made these cures. The first four tests were seen to fail without them.

| doubt | what a test showed | now | test |
| --- | --- | --- | --- |
| [A second file for a pending amendment's equipment](review-late-changes.md) | **A wrong bid.** Its load was bid from the first amendment on, with no second one made. | `pool rotate` refuses it, and says what to do. | `TestAFileForALaterAmendmentIsNotBidFromAnEarlierOne` |
| A sector of the log that fails once | That replica lost its copy of three records. The others' copies were not at risk. | It is read up to three times. | `TestASectorOfTheLogThatFailsOnceLosesNothing` |
| [Seed 200016](promises-new-market.md) | The fault was the drill's. Its impostor took over from an agent that held the skeleton, so round 1 came without that. It then signed its opening again as an answer. | It waits for the skeleton, as an agent does. | `TestAnImpostorAnswersNoUpdateWhoseSkeletonItLacks` |
| None: `amend-lost-vault` failed, below | **A region sat out for good.** After a loss it awaited `reserves`, `obligations` and `flows`, in a pool with neither reserves nor losses. Its feed was older than those lists. | It awaits only what the market reads, or is about to. | `TestNoListIsAwaitedThatThePoolsMarketDoesNotRead` |
| [An abridged report's memory](attack-cures-and-speed.md) | By reading, it cost memory and time, and was then refused. | It is measured first. | `TestAnAbridgedReportIsNotWorkedOutBeyondItsMemory` |
| A rerun of a dispatch that conceded an outage | **A choice of price.** At a factor of 30,000 the bids kept every pair, for $16.67/MWh. The central solve, which any agent can force, stalled and gave $23.33. | That solve [no longer stalls there](../bugs/network/many-outages-conceded.md), and the two agree on all seven grids that we tried. We have not shown that they always do. | |
| A large region's lines and the auction's budget | By reading, it costs only time. The meter allows a round 0.1 ms for each line, and never over a quarter of the time left. | Unchanged. | |

`pool rotate` still takes a second file that comes before the first one's amendment has reached the folder, since that looks like a correction.

## The runs

These were of 976c81f8, on five cores of a busy machine.

- Seeds 930001 to 931000 of `TestAThiefOfRetiredKeysNeitherForksNorStopsThePool` had no fork, and none stayed stopped.
- The eight tests of close calls, the take-back and held regions passed.
- [The outside harness](promises-after-speed.md#the-outside-harness) needed no change to its patch. It had no links, and has no reserves or losses.

| scenario | replicas | method | seed | verdict |
| --- | --- | --- | --- | --- |
| `storm-ties` | 3 | bids | 97101 | held |
| `suspend` | 3 | bids | 97102 | held |
| `amend-keys` | 5 | bids | 97103 | held |
| `amend-regions` | 3 | bids | 97104 | held |
| `amend-replace` | 3 | admm | 97105 | held |
| `amend-lost-vault` | 5 | admm | 97106 | **P28**, as above; held with the cure |
| `amend-offline` | 5 | bids | 97107 | held |
| `amend-racing` | 3 | bids | 97108 | held |
| `amend-power` | 5 | admm | 97109 | held |
| `amend-full` | 3 | bids | 97110 | held |
