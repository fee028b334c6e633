# A held region is its enrolled file with its signed inputs

## The problem

A stand-in mixed its file's figures with its outages, ratings and interface limits. When a new file came into force while its region was away, the refit had to guess which was which.
It had a list of changes in each enrolment, the key of the enrolment before, and rules for branches that had moved: 376 lines, and eight known issues. Each mended case brought another.
In 1,000 random histories at e9d505af, in which every number kept its meaning, 280 were held on another network than the agent would bid. In 187 a limit was looser, or a line that was out was closed.

## The design

`Region.With` records the network's inputs in `Region.Given`, and the stand-in carries them. A refit calls `With` and `Under` on the enrolled file, as the agent does. Now none of 1,000 histories differs.
They have up to four files, with and without dispatches between, and retirements that are undone. 120 more run in the simulator, in six markets, against a referee with its own rules.

| question | choice | why, and what lost |
| --- | --- | --- |
| How are inputs coded? | A bit for each that repeats a figure of the stand-in, and a list for the rest | The trial listed all. See the bytes below. |
| What does an enrolment hold? | Each branch once: closed in its wiring, open in `Out`, with notes for angle limits and `inputs_from` | The trial had a second copy of every branch, which could disagree with the first, and doubled the roster. |
| When do inputs date from? | The interval that last covered the region | A branch gets a new `inputs_from` only once it has been away, so after any bid that had it. To sign each input's own interval would have changed stored bids. |
| An input for a retired branch? | It stays in the stand-in, and waits | Otherwise an undone retirement would depend on whether a dispatch came between. A report may list only its own branches, so the list stays within its bound. |
| An input that the file cannot take? | It waits, and the rest count | To undispatch the region would lose its set points, and all its other outages too. |
| A result that cannot be held? | The region is undispatched, and its set points become starts | Before, every interval was refused. Auditors reach the same verdict, so a leader has no say. Only a verdict of undispatched costs them the study of a second network. |
| An amendment with no new file? | The signed network stays | To rebase always is simpler, but loses an edit of `region.json` that no enrolment has. |
| A unit that moves? | Its set point moves with it | Only the sum of capacities at a bus is signed, so the unit takes its enrolled capacity along. |
| A stand-in of format 3 or 4? | Every figure counts as an input | To undispatch it would open nothing, but would lose its outages. |

## The bytes

These are sums over the 40 regions of goc10000-40, which have 12,640 lines. Without inputs, the part of their stand-ins that is sent in every interval takes 152 kB.
It was measured on enrolled stand-ins, before the transport's packing. The feed gives every branch's status and both its ratings.

| inputs | bytes added |
| --- | --- |
| none | 2 for each region, with the cost of awards |
| that feed, all listed as in the trial | 165 kB |
| that feed, with bits | 18 kB, most of it for ties, which are listed |
| the same in a pool with no contingencies, whose stand-ins have no emergency ratings to repeat | 93 kB, or 7 bytes a line |

To record that feed takes an agent 0.1 ms.

## Links from the outside

The refit now takes the enrolled file's list of links, and moves the buses' injections itself. Before, it stated 0 for a retired link and let a ruling move the power, so it needed a flag to tell that 0 from the region's own, and could not move a link.

The plan was to list those links in the territory. That would have changed every founding with such a link, and left an upgraded agent's file unlike its enrolment.
They are listed beside the register's digest instead, which only later models have. Each has its MW, so that a new link bounds how far a held load may be from an export's.

## The cost of dropped awards

A stand-in now says what each product's awards cost. That shows replicas and auditors the price of a product's only award. Replicas could already learn it, and auditors see it only once the region is absent.
A liar can lower its own held `cost`, which is its word anyway.

## What failed

- The first form dated inputs by the highest `inputs_from` in the signed file. A look at when `recut` sets that showed the covered interval to be enough.
- `propose` cannot tell from a pool's file when a region last signed, since no roster names the interval of the switch. So the member's own folder is asked. We first asked only whether its agent had run since, and one that had only sat out passed (W30). Now the agent keeps the interval that last covered it before the switch, and its part must be newer. An agent that has lost its disk since cannot tell, and passes.
