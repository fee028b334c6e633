# An older schedule came back when its last holder went down

**How it showed.** An outside network exported 100 MW, and one of its two holders went down. The other then gave -120 MW, which the pool ruled to -100. When that one went down too, the pool was dispatched on +100 again.

**Found by.** A test of outside networks on a real pool.

**Cause.** With no holder present, `ballot.result` took the median of what the stand-ins stated, whatever their age. Two stand-ins alone cannot decide it: +100 and -100 look alike in either order.

**Fix.** A region's figures for the outside carry their interval, as its HVDC links already did. Those who were seen last decide each ballot, by the rule for those present. So with nobody present it repeats the last ruling.
The date is in the ratings, which a report, its boundary values and its stand-in must all repeat, and a report with another date than its own is turned down. So it is the part's `covered`, and everything that works out a ruling already has it.
A refit keeps it, an enrolled stand-in has 0, and `rerun` takes it from the ledger.

A liar that is the last to go keeps the say that it had while it was alone: it can shrink or reverse the schedule, and never enlarge it. It could have kept that by staying.

**Still open.** A holder whose set points an amendment makes impossible to hold, as by retiring a unit, is undispatched, and its stand-in goes with its date. If it was the last to go, an earlier holder's figure decides again, up to the size of the enrolled one.
The last ruling is then in no stand-in. It would have to be an input of each round, or be carried into the enrolled stand-in, whose basis would then need the lapsed one. Neither was built.

**What was tried.** We refitted the other absent holders at that amendment, so that [their stand-ins keep the last ruling](../../reviews/twenty-five/kept-ruling.patch). The test's pool then stays on +2 MW, where it goes back to -2. The referee, which has today's rule, was not changed, and so stops that run.
But a part need not be on the ruling: a holder may stay on its own figure. `grid.Rule` then put one holder's 900 MW on the gateways of another that had enrolled 50, which no liar can do today.
Held to the size of the enrolled figure, the kept ruling is safe and has the right sign, but any larger schedule still shrinks. That half of a cure would take a new field in the format, and was left out.

**Test.** `TestAScheduleStaysWhenItsLastHolderGoesDown`, `TestTheRulingsStayOnceEveryoneWithASayIsAbsent`, `TestTheNewestScheduleOutlastsItsHolders`, `TestAScheduleThatOutlastsAllItsHoldersIsRerunExactly` and `TestAHolderDatesItsSchedulesByTheirInterval`.
`TestTheNewestScheduleOutlastsAnAmendmentThatLeavesItsHolderUndispatched` is expected to fail.

**Cost.** One more number in the ratings of a region that states such figures, under format 4 only.
