# The console kept an alarm quiet, and left four things unsaid

**How it showed.** An acknowledged shortage stayed quiet when it spread to another of the operator's buses. The alarm on reserve stopped at three shortfalls with no word of the rest. Set points marked no dead bus. An unconfirmed dispatch was called fresh. A price's parts could be a cent off their sum.

**Found by.** A test of the console, and a reading of it.

**Cause.** An alarm's causes had no bus. The others were gaps in the pages.

**Fix.** The bus is a cause. The alarm counts the rest, a generator's price has its bus's mark, an unconfirmed dispatch says that a newer one may be in force, and a row has the rounding. A line's loading goes by its normal rating, which is right: the emergency rating applies only after an outage.

**Test.** `TestAnAcknowledgedShortageSoundsAgainAtAnotherBus`, `TestTheAlarmOnReserveCountsTheShortfallsThatItDoesNotName`, `TestAGeneratorsPriceIsMarkedIfItsBusIsDead`, `TestNoDispatchLooksBetterThanItIs` and `TestABusPageSplitsItsPriceAsAMajorityOfReplicasDo`.

**Cost.** None.
