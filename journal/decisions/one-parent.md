# One header on each parent

## The problem

A liar escaped by numbering each victim's round differently. Its headers still share a parent, so that should convict. But an honest leader of format 3 signs such pairs whenever it
drops a round: when a missing region returns, an agent declines a dispatch, or the time for a refusal comes. In a run of mixed faults, 12 of 1,873 headers had the parent of the one before.

## The options

| option | why not |
| --- | --- |
| A leader never replaces an uncertified round, and gives up its turn instead. | Not built. Any agent could end an honest leader's turn, by returning late or by declining, and so bring a hostile one round sooner. The early dispatch would have to go. |
| Only two updates, or two dispatches, convict. | Not built. A returning region would still end a turn, and a liar would have one story of each kind. |
| **A leader names its last header as the parent, even if it has dropped that.** | Chosen. |

The rule is one comparison in the signer, and changes nothing about when a leader drops a round. It rests on the rule that no replica leads a turn twice, so it holds under the same faults as one header for a number.
`model/headers` shows that, and that it breaks without the chain.

## What a liar keeps

It can chain its stories, as if it had dropped each. The witnesses then judge each one before they sign the next, and a false one is a proof. Or it can withhold a story from them, or give that a made-up parent or another turn.
No such round can be certified. That is [withholding](naming-limits.md#withholding), and the first option allows it too: a liar needs only to tell its lie as the last round of its turn.
