# An attack on folded outages, shorter audits and the standbys' clocks

Half an hour, by someone who had written none of it. Every pool was simulated. No real process was run.

## The find

**A replica's wrong clock outlived its mending.** An agent keeps the last time that each replica has told it, and a replica tells the time only to
an agent that seems behind. Since c6a0759a a follower heeds no plea while a majority's times are ahead of its clock.

Two replicas each started an hour ahead for 5 s, in different intervals. One of those could be a liar instead. Both copies of every region then seemed behind for
that hour. A speaker lost its feed, its follower never claimed, and the region was absent from all three intervals that followed. The code before that commit covered them all.

Since 623ddea5 a time beyond the next interval's opening does not count: `TestAFollowerTakesOverThoughMostReplicasClocksWereOnceAhead`.
By reading, both copies still seem behind for about one period, just before the false time comes. To cure that, a replica must be able to take its word back.

## What was tested, and held

| what | how | result |
| --- | --- | --- |
| The bound from sides | Every entry against every branch of each reader, on 24 grids with capacitors, breakers, lost units and opened lines | None of 11 million pairs moved further. A bound that is a tenth smaller fails. `TestSidesBoundHowFarEveryEntryMovesEveryBranch` keeps five of the grids. |
| The cap on perils | The tests of false folds and of kept work, with 3 in place of 128 | They pass. |
| Sides in a whole pool | 40 seeds of mixed faults in secure pools, with sides from 2 ports on | No promise broke. |
| Kept entries | 13 regions, three away, sides from 2 ports on, 2 Mbit/s. One replica withholds its replies, or folds all that is kept. The leader and an auditor restart. | Nobody else was left out or named. |
| Replies that are put off | One replica withholds or spoils its replies, at 1,300 buses and 4 Mbit/s | The interval took 5.9 to 6.3 s, and 5.4 s without a liar. |
| First previews | Seven kinds of false index, number or field | Nobody was late or named. |
| A leader that says only that it is busy | Four regions | The interval took 5.3 s. A false status already cost 5.5 s, and silence 1.4 s. |
| Mixed faults | 30 fresh seeds of each such test, standbys included | No promise broke. |

If both copies' clocks are 4 s behind and the speaker loses its feed, the region stays absent. It did so before c6a0759a too, and the promise assumes right clocks.

## What was only read

- The docket's census. Its argument needs each region's own count to be true, so it says nothing of replicas that all lie together with an agent.
- Outlooks without audits. A correction's rerun still has them.
- The draw of an audit. Only the order of the requests has changed.
- What a first preview shows. It has shapes and no flows, though the stand-ins' flows decide which.
- The auction's amendments and dropped rounding, the twins, and the wider cells. Only the mixed faults above ran through them.
- Writes that wait behind a bid's record, the shelved columns, and the stand-in that an amendment has replaced.

Two suspicions were not measured:

- A short audit reply can name every named contingency in the stock, and its auditor hashes all their parts again before it rejects the reply.
- In a pool that is short of time, one long solve now rules out the central solve for the rest of the interval. An agent's bids may be able to cause one.
