# HVDC links

**The problem.** A link's MW is a choice that two regions share, and a bid belongs to one report. Until now a link was held at its schedule.

## Who bids a link

| option | verdict |
| --- | --- |
| Each end bids a unit, and two sums tie those together ([general entries](general-entries.md)) | A region cannot know at the opening that the other end is out, derated or absent. Yet its losses, its `c0` and its bus's shortage bound depend on that. It would have to open again. |
| A made-up island of two buses and a tie | The clearing would not change at all. But the made-up buses leak into prices, the skeleton and the roster, and it has the same trouble at the opening. |
| A region bids the links inside it, and the leader those between regions | Two mechanisms. Every unit would need two buses, in ADMM's slopes too. |
| **The leader bids every link, from what both ends have signed** | Chosen. A region's own step did not change by a line. The cost is two boundary buses for a link inside a region, and that its limits are shown. |

Only the last was built. So general entries are still not built: links did not need them.

**Reliefs.** A link that must carry 50 MW lets its From bus be short of 50 more, or a pool with penalty prices could have no dispatch. That bound follows from both ends' limits.
If each end used its own, one end could raise its minimum and have every interval refused. So the leader bids those amounts too. A document lists a bus once, so it adds them to the bus's own shortage, and shows the rest apart.

**Curtailing.** Whether a held exchange must give way is now a flow problem among islands. One pass over the links was first built, and was wrong: [the review](../reviews/review-links.md) has what replaced it. The links at a curtailed island are then pinned, so that the island's price stays unique.

**The barrier** holds links where they are, since one would join distant fronts. It only chooses where the auction starts.

## Who checks each field

| field | checked by | the liar in `sim` |
| --- | --- | --- |
| An enrolment's links | Everyone: both ends must match (`Roster.checkLinks`). | none; `TestBothEndsMustEnrolALinkAlike` |
| `Ratings.HVDC`: losses and cost | Replicas against the roster (`Report.Fits`), and auditors for a stand-in (`standsIn`) | `LinkCheats` |
| `Ratings.HVDC`: status, limits, reach | They are the end's word, for the report's interval (`Report.Fits`). They cannot change within that (`check.Answer`). | `LinkCheats` |
| `Wiring.Terminals` | They only add boundary buses. A stated link must end at one (`validateLinks`). | none |
| `Slice.HVDC`: status, limits, reliefs | Witnesses (`TellsLinks`), both ends and auditors (`check.HVDC`) | `Misrouters`, `DeratedLinks`, `TrippedLinks` |
| `Slice.HVDC`: `TakenMW`, `BackMW` | Witnesses (`checkLinkBids`, `takenDrift`, `MeasureTakeBack`), both ends (`checkLinkResponse`), and each border's balance | `Misrouters`, `TolledLinks`; for `BackMW` only `TestNeitherAWitnessNorAnEndTakesAnAlteredLink` |
| `Frozen.HVDC`, `Boundary.HeldHVDC` | Replicas (`Claim.Consistent`), and auditors (`StandInWithin`) | none; `TestNoRegionChoosesWhereItsLinkIsHeld` |
| `Listing.HVDC` | Its own region, the other end (`checkListsShared`), and readers (`Part.checkLinks`) | none; `TestANeighbourMustListASharedLinkAsItIs` |
| `Exchange.LinksMW`, `LinksPerH` | Whoever checks an exchange | none; `TestAReaderRejectsLinksThatDoNotAddUp` |

## What was measured

Random pools of 5 to 10 buses and up to 3 links, with N-1, ramps and outages, were judged over four intervals each. All passed: 231 under bids, 75 under ADMM, 75 without shortage and surplus prices,
and 38 drilled with a region cut off. The rounds and the central solve were compared on 400 markets whose ends differ, with regions absent. In one, they published a link 11 W apart. That end was then held, and a dead bus had another price.

`synth --market --seed 3`, six intervals in `solve` on two shared cores, took 7.4 s of processor time, and 8.9 s with `--links 16`. That is one run. Nothing larger was timed.

## What a liar might try

- All the replicas, while a held exchange gives way: pin a link short of where it helps. [Agents now check that](../reviews/review-links.md).
- An end that states a vast minimum and maximum. The other end's maximum bounds it, but it then forces that much, and the other end's price can fall to minus the surplus price.
- An end that lies about its reach. That is its word, like a unit's ramp rate.
- Links of 10⁷ MW, whose tilt adds up to $0.007/MWh, and ranges of microwatts, whose bids are very steep.
- An amendment that changes or removes a link while one end is absent. The rules are those of a tie, but only adding one is tested.

## Tests that changed

`casefile`'s two tests of links looked for the schedule in `ShuntMW`, and now look at the regions' links. The case of two links that overflow one bus's `ShuntMW` went with that mechanism.
The coordinator's harness and the simulator's referee restate links as loads before their other checks. `TiesAddUp` allows one more rounding, for the links' part.
`newTradingDay` takes a count of links, which is 0 for the test that it had.

## The details, in format 3

- **Before a [held exchange](../../docs/model.md#absent-regions) gives way,** links bring all the help that they can. The total that gives way is the least, and agents check that. Its split among islands follows a fixed rule, and the market then chooses the routes.

A free link is tilted about 0 MW, like a flat offer. Islands are those of the branches alone.

A link whose end was undispatched ramps from 0 when that end is back. A link keeps its MW in every contingency.
