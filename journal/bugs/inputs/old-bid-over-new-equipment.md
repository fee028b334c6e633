# After a takeover, an old bid was made again with the new equipment

**How it showed.** A pool was stopped in the middle of an interval, and amended offline so that region 4 took over region 5. It started again within the deadline. That interval was saved as fresh,
with a tripped unit at 174 MW and 50 MW of load missing, while agent 4 said that it awaited all its lists.

**Found by.** A tester, on real processes, while attacking [the cure for takeovers](inputs-stayed-with-the-former-owner.md).

**Cause.** An agent that restarts in an interval makes its stored bid again, unless its inputs count as lost. They do not if it starts on a file that its `pool.json` has not yet enrolled. So the old bid was laid over the new file.

**Fix.** A region that has taken over equipment since its last bid sits out that bid's interval.

**Test.** `TestABidFromBeforeATakeoverIsNotMadeAgainWithTheNewEquipment`.

**Cost.** The new owner is absent from that interval, as it already was if its `pool.json` had the amendment.
