# An input records what it was given for

Format 5 has deleted this: see [inputs by permanent numbers](inputs-by-permanent-numbers.md).

## The problem

Inputs are kept under numbers, and amendments change what the numbers stand for. Several can wait at once, and any can be undone or postponed.
The store guessed which inputs were from an earlier ownership, and deleted them. Nine tests on real processes showed it deleting the wrong ones, or bidding them for something else.

## The options

| option | what became of it |
| --- | --- |
| Mend each guess. | Not built. An input for a past interval may be from before a loan, or for a transfer that was postponed, and nothing that was stored tells those apart. |
| A roster's version beside each list, and a table of departures. | A rough trial passed four of the tests. It takes a key for each list and interval. To edit one row would renew all the others of its interval, and it says nothing of what a number meant in a roster that was undone. |
| A claim for each input, stored only if it is not the usual one. | Chosen. |

## The claims

The vault has a table of what each number stands for. An input with no claim of its own is for that, and counts. The others are stored as spans of intervals, so a year of one bus's rows takes one record.

| standing | when | it counts again |
| --- | --- | --- |
| early | It was given for something that has yet to come. | Once that comes, however late. |
| doubted | [Nothing says](doubts.md) what it was meant for. | Never. The region sits out until it is taken back or given again. |
| renamed | It was given for something under a name that is yet to come. | It never stops, but is known by that name if its equipment leaves first. |
| away | Its equipment has left. | On its return, unless another region has had it. A plan for after the return counts even then. |
| lapsed | Its equipment came back from another owner, or its number went to a newcomer after it had left. So too if its product or its gateway's model was replaced. | Never. `warnings` names it. |

If a number passes straight to other equipment, or equipment gets another number, the region sits out. To pass over its inputs would lose an outage.

All of it is in new keys, which format 3's program keeps and ignores. For inputs that such a program stored, the claims are worked out from the file on which it last ran.

## What is the same thing

- What the region has may be renamed where it is, or be moved under its name. What is early or away cannot be renamed.
- Something that had another number just before is no renaming.
- A branch with no name, one of whose ends differs, may be the same or another. Its inputs are doubted.

Writing a file anew does not renew an early row that gives a number. A feed does that in every interval, and would so pass a cancelled unit's offer to the next.

## What is not known

A roster has numbers but no meanings, and does not say when it was made. So an agent that was down for a whole roster cannot always tell whether that held. It then sets nothing aside, and asks for the loads and limits.

## The random test

`TestAnAmendedAgentBidsWhatItWasToldAndOpensEveryBid` drives a store, its spool and files, its vault and three replicas' keepers, against a list of what the operator said.
It plays the rounds and the rosters itself, and checks no signature. `go test ./internal/node/inputs -run AmendedAgent -seeds 2000 -first-seed N` makes more runs, at about half a second of one core each.
`scripts/undo-input-rules` undoes each of the six rules in turn, and sees that it fails.
