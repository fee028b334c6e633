# An offer for a unit that is out of service was confirmed, and did nothing

**How it showed.** The request got 204, and the unit stayed off.

**Found by.** The review of 582b9f50.

**Cause.** An offer sets limits and costs. Whether a unit is in service is in the region's file, and nothing compared the two.

**Fix.** Such an offer is turned away, by the API and in a changed `offers.csv`, unless both its limits are 0. Offers that were accepted earlier keep nothing
else out. In a workload such a row still counts for nothing, and is not passed on to an agent.

**Test.** `TestAnOfferForAUnitThatIsOutOfServiceIsTurnedAway`.

**Cost.** A feed that lists every unit must leave those out, or its whole request is turned away.
