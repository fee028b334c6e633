# Tests that were changed, and whether they are as strict

When a test is wrong it is replaced with one as strict, and someone who did not write the change checks that. This page is that reader's record.

## Three tests that pinned a rule which a cure removed

- **`TestEmptyDisksDoNotStartASecondHistory`** demanded that a replica with an empty disk go on from one founded peer of two. That is the hazard itself, since that peer's disk may be old.
  It now demands that the replica wait for the second, and then go on. It keeps its first demand, and has one more. Accepted.
- **`TestInputsOlderThanThoseLastSignedAreNeverBid`** expected a feed of changes to be told that all is well while its region sat out. It now expects `ErrGap`, and that the refused change
  leaves no trace in what is later bid. Every demand that nothing old is bid is unchanged. Accepted.
- **The referee no longer expects a party that has left the roster to learn an outcome.** In `TestRemovingARegionStrandsNoStandIn` that agent has been stopped. The referee looks for
  hindrances only among members, so it took the stopped agent for a sound one. A key that has left gets no link in any case. Every member is held to the same 5 s as before. Accepted.

## The simulator's faults and referee

- **`affordsDisk`** let a majority of the replicas and an agent all lose their disks in one interval, if one replica kept its own. A locked dispatch is on just a majority of the disks and in
  pieces on the agents', so no copy need be left, and the referee's demand for progress could not be met by any program. That one combination is no longer drawn. It was beyond the assumptions.
  A majority of the replicas may still lose their disks when no agent does, and a minority may beside agents. Accepted, with this said plainly: seed 14006305 passes because its fault is not played, and not because the pool would survive it.
- **An agent that has restarted may send a report for an interval whose outcome it lacks,** but only if all of these hold: it lacks no other outcome, it has that outcome's lock, and a lost disk has left the outcome with a minority since
  its start. It cannot tell such a lock from one that commits nothing, and a report is no vote. Its votes are held to the outcome as before. A first version of this excuse did not ask for the lock, and was too loose.
  `TestAgentThatIsBehindMayReportOnlyOnTheLockOfALostOutcome` has the five cases that must still fail. Accepted.

The five seeds that were known to fail were played before and after these two changes, with the first cures in place. Seed 14033699 passes both times. Seeds 14006305 (under ADMM), 14023663 and 13018517 fail before and pass after.
Seed 14033879, in which the rule against resonance leaves an honest region out, fails both times.

## What the first cures changed in old tests

- **The same demand on steadier ground.** The client's two tests of forks use a fake clock, and still demand `ErrForked`. Stopped sites hang up and keep their ports. Three drills with a deadline of 4 s run alone, with the same deadline.
  The test of an impostor at a replica's address has one case more. `TestAClientThatIsYearsBehind...` has lost a time limit that it shared with its fixture, and which was not what it tested. The drill's impostor no longer goes back to an older roster, which makes it a steadier liar.
- **Stricter.** `catches_up` in `check/` has lost its 50 ms of grace. `infeasible` excuses nothing once every penalty price is set. The pool that is solved in one process checks exact borders under both methods.
- **New rules of the market, to the same digits.** The price of an exchange with an absent region is held between the penalty prices. Limits of one interface that cross give the value nearest to zero. A stand-in lapses when an interface comes to be shared.
  The referee and `check/` compute these for themselves, and no tolerance grew.
- **Setting-up only.** `--digest` is given to `pool consent`, a bid is kept before the past is rewritten, and a RAW bus with a generator has the type for one.
- **One caution.** The drill, one test of real nodes and the operator's fixture now restate every list, or name their one feed. So none of them shows what becomes of a feed that sends only the lists that it has. That needs tests of its own.

## Later replacements

Each of these was read as a change against the test that it replaced. They were not run again without their cures.

- **As strict or stricter.** A stand-in must keep all 2,000 priced lines, and not 200. The tests of a region that is away or has a long brief bound the wait from both sides. The tests that took an ADMM round for the last now demand the exact checks under both methods.
  The tests of amendments play the same attacks, with consents given as operators give them. The test of a flipped bit in a backup has lost an early exit. The referee counts singular outages apart, demands an absent region's priced pairs both ways,
  and judges N-1 dispatches with a liar in them, which it used to pass unseen.
- **A limit that grew, for a reason.** Under ADMM, `TestRegionThatDoesNotOpenCostsThePatienceAndNoMore` allows one tick and one round trip more, which is the audit of the absent region. It had passed only because the patience began too early, which was a bug. Its lower bound rose.
- **Another measure.** The tests of costly messages compare processor time with that for an ordinary message, where two of them waited for an interval by the wall clock. One of those no longer shows that an interval is saved under the attack.
- **A new answer.** After a restart that follows inputs which were never bid, `TestStorageIsBoundedAndForgetsNothingInForce` expects a feed to be asked to restate them, since that disk cannot be told from an old one. It checks every load as before.
- **Not as strict, by decision.** `TestOneRegionCannotChargeANeighbourForCarryingItsLoopFlow` now pins the rule of settlement, under which a region *can* be so charged. It no longer demands what its name says.

## An agent's inputs

- **`TestStorageIsBoundedAndForgetsNothingInForce`** now demands 412 after a restart between a request and its bid. That disk cannot be told from an old one, so the 204 that it expected was the bug. The request that follows states the same one load,
  so every other load must still come from the store, and the bound is the same. Accepted.
- **`TestALongAbsenceIsNotTakenForALossOfInputs`** seals the intervals that cover it, as an agent does, with the same demands. Accepted.
- **`TestARestartTakesInputsForAnIntervalThatNoRoundHasOpened`** and **`TestRoundsAreReservedOnDiskBesideAnotherWrite`** lift the doubt that follows a start. That doubt has tests of its own, and neither test has lost a demand. Accepted.
- **`TestCheckingALongScheduleDoesNotHoldUpAnInterval`** has eight times the schedule and the same ratio. A check that is made under the lock fails it at any length. Accepted.
- **The RAW files of the tests** have a blank after each comma. That was less strict, since only loads were still read with bare commas. `TestARawFileWithNoBlanksAndWithPointsIsReadAlike` now reads buses, machines, branches and transformers so. Accepted with that.

## Prices, interfaces and the seal

- **The tests that took an ADMM round for the last** keep their seeds and demands. The two of the seal now demand the exact check's reason under both methods. One lie about a shortage became two, one for each check that can catch it. Accepted.
- **The independent check of crossed limits** demands an overload where it demanded none, and takes hard ones for infeasible. That is stricter. But it copies the optimiser's rule for a flow that gives way, and so passed
  [an overload that is too large](../bugs/network/overstated-crossing.md). That now has a test of its own. Accepted with that.
- **`TestTheMeanPriceIsThatOfTheLoadThatIsServed`** has prices that fit its payment. Their plain mean is $2,510, so it still fails unless the mean is weighted by what is served. Accepted.
- **`TestAnAbridgedReportIsRestoredToTheBit`** passes over disclosures, which its interval did not have before. It still fails unless it has seen twins and tails. Accepted.
- **`TestOneRegionCannotChargeANeighbourForCarryingItsLoopFlow`** holds the settlement to $1 an hour of the rule, and of the figure in the market page. As said above, it is another test under the old name.

## N-1 cover and the central solve

- **`TestAStandInKeepsEveryOneOfThousandsOfPricedLines`** has the same 2,000 priced lines as the test that demanded the worst 200. It demands them all, and that a stand-in which drops one is rejected. Accepted.
- **The independent check** holds the skipped and the singular outages each to its own count, where it held their sum, and demands the pairs that an absent region must keep. The referee judges a dispatch with a liar's figures, which it used to pass unseen. Both are stricter. The table's rows have only gained a column. Accepted.
- **The long chain of absences** is expected to fail for one reason only, and no longer for leaving an honest region out. Accepted.
- **The tests of a round's room for pairs, of a breaker's one opening, and of the unchecked count** in the tables and the console were each seen to fail with their fix taken out.

## Format 2

- **`TestRollingUpgradeRefusesNoIntervalAndNamesNobody`** and its patch go from format 2 to 3, where they went from 1 to 2, and its consents give `--digest`. Every demand is the same. It does not cover the step from format 1, which stops the pool. Accepted.
- **`TestAFolderOfANewerFormatIsRefusedAndLeftAlone`** renames the mark of the newest format, and demands the same. Accepted.

## Costly checks and the time limits

- **`TestSmallPoolWithAHostileAgentAFaultAndASlowRegionSavesItsInterval`** had its deadline raised from 60 s to a new pool's default. Not accepted: at 60 s it still fails, and pools can have that deadline.
  The old case is back as an expected failure, and the longer deadline has a test of its own.
- **The two tests of costly reports on real nodes** waited 20 s for an interval, under a report every 2 s. They now compare processor times. A ratio alone was not as strict, since it would pass if every report were slow.
  Each report must now also take under a second, unless the race detector is on. The old tests were played once more against the cures, unchanged, and both passed.
- **The other tests of costly messages** keep their ratio of ten, and the padded brief's limit fell from 5 s to 1.05 s. Accepted.
- **The tests of refusals** place their fault by when a refusal falls due, which moved from 56 s to 54.5 s. Each is as far from that as before, and the deadline is the same. Accepted.
- **The shortest deadline that `check/` draws** rose from 51 s to 55 s with the sum. That is a real loss for pools with a deadline between the two, and is [recorded as a cost](../bugs/consensus/refusal-after-the-deadline.md). Accepted.
- **`TestLongAuditsFitTheDeadlineWheneverTheFaultStrikes`** was narrowed to one fault after it failed with two. The case that failed is kept as an expected failure, and the older case with two faults is unchanged. Accepted.

## History, rosters and backups

- **`TestAmendmentInAnOpenIntervalCannotHaveTwoDispatchesSaved`** has the same faults and verdict. Its operators now consent as real ones must, and it demands that the two safe amendments are made, so it cannot pass by refusing all. Accepted.
- **`TestAbandoningADraftAsTheRunbookSaysCannotSplitThePool`** plays the original attack, and no longer takes its rule from the runbook's text. Stricter.
- **`TestOneFlippedBitInABackupCostsOnlyItsOwnRecord`** has lost an early exit, and a later backup that would now mend the record before the restore. That backup has a test of its own. Stricter.
- **The signer's hostile caller** keeps its seeds, moves and goals, and draws a further number only in a pool that has amendments. Accepted.
- **Two tests of the read barrier** now have the agents send a status, or read a second after the start. Both still demand that the read waits for its own reason, which the new wait would otherwise have hidden. Accepted.
- **The tests of dropping seeds** had never been seen to fail. They do, if no seed is dropped, if one is dropped before `pool.json` has retired it, or if the old TLS key is not kept. One of them now also checks that its parties have really lost their old seeds.

## Rounds, attendance and links

- **Three tests demanded the shortcuts that left honest regions out:** half a second for a region that was gone, in the simulator and in the register, and no time for a long brief once the pool hurries.
  Their successors bound the wait from both sides, the register's to one tick. Accepted.
- **`TestRegionThatDoesNotOpenCostsThePatienceAndNoMore`** has a later upper limit under ADMM, by one tick and one round trip. Under bids it is unchanged. The old limit was the patience and a calm interval, which has no audit
  of an absent region, so it could be met only by cutting the patience short. The lower limit has risen from the patience to the old upper one, so the test now passes a far narrower range of times. Accepted, as a test that was wrong.
- **`TestAgentAndReplicaThatAgreeOnAWrongTimeStopNothing`** allows 9 s and not 5, since the wait for that region has grown on purpose by 4.5 s. The slowest case that we ran took 7.1 s. Accepted: it has less slack than it had.
- **`TestAgentWithAWrongClockCostsNoMoreThanASilentOneAndSaysWhy`** has a yardstick that falls silent when the clock goes wrong, and not in mid-interval. Its tolerance is the same, and the tests above pin that yardstick.
  The register's test of wrong clocks now demands exactly the patience, and the reason. Accepted.
- **The referee** has lost an excuse for an absence. **The attackers** of the simulator and the drill drop their own cores' detours, which would give a lie away or undo it. Both are stricter.

## The last changes

- **`TestNoReplicaStopsThePoolByUsurpingOrDeserting`** wants an honest replica to follow another leader, in that interval and after the fault, where it wanted an objection. A replica reports that only when the turn has changed, so it is the stronger demand. Accepted.
- **Two tests of an agent's old disk** give the date 0 for a dispatch whose region was given only outages. That is the date which the agent itself signs, so the old one was that of no real dispatch. No demand changed. Accepted.
- **The independent check of outages** demands limits up to a factor of 10,000, and counts the singular ones as before. `TestAnOutageThatLeavesASingularNetworkIsSkippedAndCounted` keeps every factor and demands a price at more of them. Both are stricter. Accepted.
- **`TestALeaderIsNamedForABrokenPairUnlessItsOutageIsSingular`** has its unguarded outage at 20,000, and not 2,000. Its demands are the same. Accepted, with this said plainly: it has no case between 500 and 10,000, where the witnesses stop a leader and no proof names it.
- **`TestKeysThatWereJustRetiredCannotRefuseTheIntervalsToCome`** sends the same forgery to one replica more and in two more ways, and demands that the interval be saved. That is stricter. Accepted.
- **`TestTheRoundsEndSoonerOnlyOnceALargeRegionIsLeftOut`** demands of the end of the rounds what it demanded of the hurry, at the same age. Its one reversed demand had pinned a bug. Accepted.
- **The drill's attackers** drop their own core's detours, which only takes a way of undoing their plot from an honest machine. Accepted.
- **`TestLeaderCannotBeginWithoutASilentFounder`** takes a second spelling of the region's name, from the liar's turn alone. It still demands a refusal, that region 4 is named, and that the attack was tried. Accepted.
  The same commit doubled the time that CI gives one package's tests, to 60 minutes. That bounds the whole run of a package, and is no test's own limit.

## The cures that followed the testers' finds

Testers who wrote none of these changes read each one.

**These are weaker than before.**

- **Three tests of the simulator, and the faults that `check/run` draws,** demanded a refusal with the agents away after most replicas had restarted. That refusal is [what forked history](../bugs/consensus/old-disks-refuse-without-the-agents.md).
  The tests now let each agent send one status, and `check/run` pauses those replicas where it would have killed them. What they no longer demand is [an open bug](../bugs/consensus/refusal-late-after-most-replicas-restart.md), with a test of its own.
- **The independent count of singular outages** accepts a range if the grid has a series capacitor, from what an outage's owner can see to what the whole network shows. So more outages can pass as unchecked. It is exact for any other grid.
- **The test of RAW correction tables** first demanded an error if a table did not fit `COD`. It now demands the table's own axis, since [a published case has such tables](../bugs/network/shifter-held-at-one-angle.md).

Two scripts of the simulator have gained the lines in which a restarted agent [shows its dispatch](../bugs/reading/fork-of-equal-length.md), and have lost none.

**These were found weaker, and were then made strict again.**

- The referee took a replica's word that it was not anchored, and so excused the pool. It now counts one as anchored after 3 s in which it and a quorum were untroubled.
- `check/run` counted a certificate inside a detour without verifying it. It now verifies it.
- `TestAnOldFolderIsFoundIfTheSavedBidHasTheSameDateAsItsOwn` had come to save no first bid, and to wait for the notes. It saves the first bid again, and waits for nothing.
- `TestAReplicaThatIsCatchingUpGoesByTheOthersWordOnARefusalByRetiredKeys` had lost its case of a replica that has rejoined. That is now a test by itself.
- `TestAuditsOfAVeryLargeRegionOnThinLinesLeaveTimeForARestart` demanded that every region be covered, though it takes one down. It now demands that just that one is absent, and none before.
- `TestAnAgentCannotKeepAReplicaWriting` could have passed without seeing a write. It now demands some.

**These were accepted as strict, or stricter.**

- **The tests of an agent's notes** expect 503 where they expected 204 with no majority in reach, which was [the bug](../bugs/storage/confirmed-alone-and-lost.md). The test of a newcomer had pinned a bug too.
- **`TestUnwrittenAcknowledgementMakesNoMajority`** gives its inputs before its faults, so that the full disk fails on the sealed dispatch and not on a note.
- **The tests of refusals by retired keys** no longer let a confirmed lock vouch for one. That of five replicas has two new cases in which one commits alone.
- **`TestTheTighterOfTwoLimitsHasThePriceThoughTheyDifferByAMilliwatt`** allows the central solve where the room is under 2 mW, and demands the same prices.
- **`TestRoundedOutputsBesideAFactorOfHundredsLeaveNoRegionOut`** is stricter as written. It passes because that outage is now published as unchecked.
- **The harnesses of the optimiser's tests and surveys** follow what a real witness refuses, and end only on a round that was screened.
- **Two tests of how much an agent stores** leave one more key of bookkeeping out of their count, that of the outside model. The tester who found the bug proposed this.
- **`TestARegionWhoseLinesMagnifyANeighboursRoundingIsTheOneThatIsLeftOut`** has other units, since equal ones no longer round alike. It makes the same demand.
- **The signer's hostile caller** has a new search with forged locks, which exempts a forged refusal from one check. The older searches are as strict as they were.
- **The seed of `TestDamagedRawFilesCauseNoPanic`** gives its phase shifter a table of degrees.
- **The simulator's fuzzer** knows three more kinds of message, so an old seed draws other frames. No pinned seed uses it.

## Receipts first, notes at the agents, and their followers

Testers who wrote none of these read each change. They found three that were weaker, and those have been made good. The tests of a voter's refusals were later found weaker too, and in one respect still are.

- **The tests of a retired key that completes a dispatch** pass now. They demand that what a reader believes is the ledger's outcome, and the client's gets its confirmations from real signers. Its old form stays as an expected failure, for what earlier builds confirmed.
- **Script 07** no longer has a locked agent, since agents now lock later. That was weaker, so script 24 has two.
- **Two tests of a lost dispatch** drop the agents' confirmations in place of the receipts. The test of jobs that take seven seconds has its coin pinned to the side on which it used to fall.
- **The two tests of a voter's list of refusals** are replaced, since the list is gone, and their successors are **weaker**. The old ones demanded that a voter which had signed refusals from ballot 10 on did not vouch for a forged lock at ballot 6.
  That lock now passes `MayHaveSigned`, so the new test forges one at ballot 210, after all that was signed. The rule itself was loosened: a voter keeps only its last refusal's ballot, and any lock by retired keys up to that ballot may release it, whichever refusal it is on.
  That is safe because a voter that has confirmed a committed outcome signs for no other refusal afterwards, which `TestALockByRetiredKeysMovesNoVoterFromWhatMayBeCommitted` and the signer's search with forged locks hold it to. Whether such a refusal is deserved is now for the witnesses, who judge it by the time.
  The successors also bounded only what a replica stores, and no longer saw an agent drop a committed interval's refusals. `TestWhatAnAgentStoresOfItsRefusalsDoesNotGrow` has since made those two good.
- **The simulator's referee** lets an agent vote again for its newest refusal, if that rests on retired keys. That is [a new rule](../bugs/consensus/refusal-completed-at-an-agent.md). It also holds every run to the new order of confirming.
- **The tests of an agent's notes** demand all the replicas, or a majority and a quorum of the agents. The harness of `internal/node` no longer counts a test's wait for its turn against the pool's deadline.
- **Three tests of an agent's inputs** had pinned bugs: a late `{}` that got 204, a correction that replaced a whole list, and an empty list that restated the loads.
- **Three tests of the MATPOWER reader** set the variables that their harmless lines use. The test of a gateway in an upgrade demands that the agent does not start, and not that it drops the load.
- **Two tests of tuned capacitors** accept that a region is left out for its last decimals, where they demanded a right dispatch and were expected to fail. So those two grids went from a wrong answer to none. One accepted any reason at first, which was weaker. The other is weaker too, so its old form stays as an expected failure.
- **The test of a neighbour's rounding** takes its watts from twenty small regions, since one region no longer gives so many. Two tests of a region's gain clear its new list of capacitors.

## Late certificates, contested inputs and held pairs

Testers who wrote none of these read each change.

- **A test of what a replica doubts** demanded trust in a refusal that the agents had signed under retired keys. That was [the bug](../bugs/keys/retired-key-completes-a-certificate.md), so it now demands doubt until the time is up. It has a new name, `TestAReplicaDoubtsOnlyWhatIsNewAndMayRestOnRetiredKeys`.
- **Two tests of an agent's inputs** had pinned a 204 that could be untrue: one after a round had used a new bid, and one for a late retry on an old disk. They now expect 503 and 409.
- **Five changes ask less of a pool that runs on demand,** though the old tests were not wrong. That is the price of [a cure for lost inputs](../bugs/inputs/on-demand-bid-forgotten.md).
  - The harness of `internal/node` feeds its agents side by side. That hid [a new bug](../bugs/inputs/feeding-one-by-one.md), whose two tests are expected to fail.
  - Two tests of a region that sits out accept 503 as well as 204, and demand the 204 on a repeat.
  - That harness restates inputs without HTTP, and waits for their note and not for a 204.
  - `TestAReplicasWordOfAnEarlierBidShutsAnIntervalOnlyAfterALoss` is gone, since one replica's word now puts off a confirmation even without a loss. `TestOnDemandEachSignOfAnEarlierBidPutsOffTheConfirmation` has the new rule.
  - `TestAnUpgradeAsksNothingForEquipmentThatWasTakenOverBeforeIt` now holds only for a region that the dispatch in force covers. In the case that it dropped, a first cure lost inputs, which has its own test.
- **Stricter than before:** `TestAQueryThatIsSettledIsTakenOutOfLine`, which used to pass without its fix, the check of inputs in `check/`, the liar that fakes a central solve, and the test of joined islands.
- **`TestOneOfferCannotMakeASolveOutlastTheDeadline`** holds processor time to the limit to which it held the wall clock, since a starved machine had failed it. It would now miss a solve that only blocks.
- **Eighty of the simulator's tests are now long,** so that `go test ./...` has room on two slow cores. CI runs them as before.
- **Two tests of twin circuits** are no longer expected to fail, and their bodies are unchanged. The mutants' list of harmless removals loses three entries and gains three, one of which is marked as untested.
- **One test of a contested interval has a new name,** since it now demands 503 until the outcome.
- **The console's test of a live pool** [clicks its three links in one step](../bugs/tests/test-clicked-beside-a-moving-link.md), since the mouse once missed one. It asserts the same, but no longer presses and releases.
