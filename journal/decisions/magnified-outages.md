# A magnified outage is conceded, and nobody is blamed for it

## The problem

Three open bugs from [the readings of absent regions](../reviews/review-held.md) had one cause. An outage's factor belongs to a whole loop, which may cross several regions, and
the pool charged it to one of them. It called that region absurd, or left it out. Two rules tried to pick the right region, and each had an attack of its own.

## What was chosen

1. **Absurdity follows from the stand-in alone.** Its outages are surveyed with the boundary's angles held, and no factor enters the bound of 5,000 MW.
2. **A stalled solve concedes the outages with a factor above 10,** and counts them as unchecked: first those of one region, and then all. Any region on such a loop could already have that by tuning beyond 100,000.

The first keeps a neighbour from making a region absurd. By itself it would let a liar that is absent and tuned have every interval refused (reasoned), which the second prevents.
Gone are the rule that tried owners of capacitors first, the second search for a culprit, and the tries of absurd regions one by one. The search for a culprit now keeps what was conceded before it.

**The price.** Replicas that all lie can concede such an outage needlessly, though not unseen. A liar that stalls the solve this way is no longer left out.
A solve with magnified pairs that fails for another reason is tried up to four times before anyone is blamed, or five beside an absurd region.

## Only where the flood is

At first a conceded outage lost its pairs on every line. [One region could so unguard a neighbour](../bugs/network/many-outages-conceded.md), with ratings of its own.
Now a pair is let go only if its outage's region is excused and its branch's region is flooded. A tie needs both its ends flooded. Named contingencies follow the same rule.

Each entry in a region's list of outages says whether it is conceded. That region checks the mark, and counts the outage as unchecked. So no pair is let go unseen, and no verifier needs a new rule.
A mark on the monitored side alone would be less code, but an outage's owner cannot see its factors on another region's lines, and so could not count it.

## Listed, and not counted

That count told a flooded region nothing of which lines were over, and its agent checked none of them. The rule is now one of pairs: **on a flooded branch, a pair whose own factor is over 10 is let go, and the worst that is over is listed with no price.**
That is the list which an unguarded region already had, so no document has a new field. The region's agent, or its auditors, see that every such pair is covered at the published flows, and that every entry is true. Both ends of a tie check the first.

Since nothing is counted, the outage's owner needs to know nothing. So these are gone: the excused mark, the conceded marks in briefs and named contingencies, two more surveys of each region, and one try of the solve.
An outage's pairs of 10 or less now hold even on a flooded branch. A branch with both a priced overload and an unpriced one counts twice in `penalty`.

Flooded and unguarded stay two rules. An absurd stand-in needs no capacitor, so its pairs have plain factors, and agents could not tell its flood from replicas that drop any pair they like.

## What lost

All by reasoning.

| option | why |
| --- | --- |
| Blame whoever brings the negative reactance | A liar tunes plain lines to an honest capacitor. |
| Judge absurdity in the network of the dispatch that was signed | The neighbour tunes an interval earlier. |
| Cut each factor to 1 in the pool's network | Resonance then throws a large line's whole flow on every small line of the loop. |
| Concede only above 1,000, where an outage is unchecked anyway | A row of 600 lines stalls the solve at 990, as `TestAnOutageThatIsMagnifiedOnlyInsideItsRegionIsConcededToo` shows. |
| Never guard above 10 | It loses right answers that we give today. |

## Real grids

The first interval of each, with every region's stand-in then surveyed.

| grid | outages | largest factor | most lines over in a region | largest flow, MW |
| --- | --- | --- | --- | --- |
| rts-gmlc, 3 regions | 113 | 1 | 0 | 291 |
| goc2000, 40 | 2,795 | 1 | 1 | 1,336 |
| goc10000, 400 | 7,403 | 1 | 1 | 1,740 |
| activsg25k, 400 | 18,446 | 1 | 9 | 1,769 |
| activsg70k, 40 | 62,352 | 1 | 99 | 3,061 |

So none has an outage that could be conceded. In the last, holding the boundary changed no region's count by more than 9, among those with over 15.
But we had wrongly thought that no honest region comes near 100 lines over. The worst share was 2.4%, so an absurd region now needs 5% as well.

## A liar that is no longer absurd

A narrower rule unguards fewer liars, so we timed the worst case: a build in which none is absurd. These are seconds of the leader's meter, by
[the same command](../reviews/review-held.md#the-slow-solve), for 6,290 lines with a quarter of their ties open. Every interval was saved.

| its lines are rated | unguarded | never absurd |
| --- | --- | --- |
| at 0.01 MW | 6.5 | 23.7 |
| just above their worst flows | 7.3 | 14.2 |

## What a liar might try

- Tune a loop to a magnification of some hundreds, so that many of a neighbour's outages pass 10, and then stall the solve. All of those are unchecked, where tuning alone reaches one or a few. [Its lines stay guarded](../bugs/network/many-outages-conceded.md) unless it is flooded too.
- Stall with two regions' outages, so that an honest magnified outage elsewhere is conceded too. Or stall on an honest loop of a region that has a second one.
- Push 5,000 MW through a present neighbour, or overload a twentieth of its lines, just before it falls silent. It has then signed for absurd flows, which that dispatch shows.
- Be absent and absurd beside such a region. Both are then unguarded.
- Put a factor at 10 to the last digit, so that processors disagree. Agents allow either mark there, as they do either grade at 100,000, but not either count.
- Leave a stand-in of far more than 6,290 lines that is just short of absurd, and floods only once the flows move.
