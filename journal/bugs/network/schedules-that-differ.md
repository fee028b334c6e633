# Members whose schedules differed got a dispatch that was right for neither

**How it showed.** One holder of a gateway had a network export 10 MW, and another −10 MW. Each put its share of its own figure on its gateways. The dispatch was saved and both were told, but its flows were those of no schedule.

**Found by.** A review of the known limits.

**Cause.** One quantity had several owners.

**Fix.** From format 4, every holder that is present is dispatched on [the median of their figures](../../decisions/rulings-on-the-outside.md), for each network and each link. Both are still told.
To refuse the interval would let any holder stop the pool. To leave out those that differ would hold them at an older schedule, which is the same mixture.

**Still open.** An absent holder's gateways stay at their share of the schedule that it last had. A member that has a link's end, and no gateway, keeps its own figure for that link.
These cures for the first were weighed, and not built:

| option | why not |
| --- | --- |
| Move the stand-in's injections with the ruling | A held injection does not give way to a full line. With two holders, the one that is present could overload the pool by one false figure. |
| The holders that are present take up its share | The pool would balance, but on wrong flows. And a liar could leave a stand-in that puts any load on their gateways. |
| All keep the absent holder's schedule | It drops inputs that were accepted, and the pool is out of balance by all of the change, not a share of it. |
| The leader bids the difference at those gateways, with a shortage and a surplus, as it bids a link | It is the one to build. It needs a new bid in both solving methods and in the auditors' checks. |

**Test.** `TestMembersWhoseSchedulesDifferAreDispatchedOnOneOfThem`, `TestMembersThatGiveDifferentInterchangeAreTold` and `TestAHolderWorksOutItsRulingFromAllTheHoldersFigures`.
`TestAScheduleThatChangesWhileAHolderIsAbsentIsDispatchedWhole` is expected to fail.

**Cost.** One more round while the figures differ.
