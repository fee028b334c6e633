# A second reading of recalled bids and of the wait for a brief

Someone who wrote neither attacked e1d76c21 and 47e0a407. Both stay, and each needed mending.

## Recalled bids

**A confirmed input could be overridden.** On demand, a run disclosed 13 MW that the vault never had, and died with the whole pool. The next run rightly recalled nothing, confirmed 14 MW, and died too.
The third found the first run's file, and bid 13. The file now has its run's number, and counts for nothing once a later run has written to the vault.
To delete the file would not do, since the second run may be at another site. The cost is that a restart with a new key, which writes at once, recalls nothing.
`TestNoRecalledBidOverridesWhatALaterRunConfirmed`

**A deletion was confirmed that the bid contradicted.** The vault never had the outage, so to delete it seemed to change nothing. It is now turned away, as a request is.
`TestNoDeletionIsConfirmedThatARecalledBidContradicts`

We killed a real agent with SIGKILL a millisecond after its file appeared, and changed its loads before the restart. The dispatch had the first loads.
With the file cut short the agent started, and the dispatch had the second. By reading, a disclosed bid is never released, since its report answers a round.

Of 15 checks removed from `disclosed.go`, its own tests noticed 5. We added a test for the two that keep a past or needless bid from being recalled.
The package is not in `checks.txt`, and the other eight are about a missing or undecodable file, an unknown version of the region's file, and calls that have nothing to store or that fail.

## The wait for a brief

With no fault, 408bb2c3 and 47e0a407 leave out the same regions and take the same time, at 1,400, 1,600, 1,700 and 1,800 lines. Both lose the reader from 1,700, which is 1 MB.

**The leader waited for lines that no later dispatch could need.** A region that is left out goes back to its old lines. Yet the wait went on, and used up the reader's time.
It now ends once the region is left out whose lines are the bulk of the brief. The table has three replicas and a reader on 1 Mbit/s. **Out** means that the reader was left out.

| lines | the large region | 408bb2c3 | 47e0a407 | now |
| --- | --- | --- | --- | --- |
| 1,400 | is cut off | 10.8 s | 13.3 s | 10.8 s |
| 1,400 | declines | **out** | 13.8 s | 7.6 s |
| 1,600 | is cut off | 11.6 s | **out** | 11.6 s |
| 1,600 | declines | 12.9 s | **out** | 7.8 s |
| 1,600 | declines once the pool hurries | 32.3 s | **out** | 32.2 s |
| 1,400 | starts over, and seals nothing | **out,** 15.8 s | not run | **out,** 22.1 s |
| 1,600 | the same | 15.6 s | **out,** 21.2 s | **out,** 21.2 s |

So a liar that starts over still gains some 6 s before the pool hurries. At 1,600 lines it also has the reader left out, as it always could at 1,400 or 1,700.

Once the pool hurries, we found no gain. We played an agent that starts over, one fault and a slow region, with 600 and 1,200 lines. The liar was the large region, the reader or a third.
None of the six runs took longer than at 408bb2c3, and one that was refused there is now saved in 49.8 s.

By reading, an honest agent that declines through rounding is charged for the wait, and is left out if that outlasts its patience. We know of no such decline, and left that as it is.

## The changed tests

The removed test asked a replica to take other data, which the test beside it forbids, so no cure could have passed both. But what replaced it played only the store of inputs.
`TestAnAgentThatDiesAsItDisclosesIsCoveredWithTheSameData` now plays a whole pool, and fails without the recall. That pool is too small to be short for its solves.
`TestOnlyAPoolThatIsShortForItsSolvesLeavesOutARegionWithOtherData` shows that a large one keeps a region with the same data. The other two tests are stricter than they were.
