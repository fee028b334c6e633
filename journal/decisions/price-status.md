# Dead buses, watched branches and a commitment to inputs

A trial of the product on RTS-GMLC found three things that a dispatch did not say.

- A bus that was switched off had an unmarked price: $0 beside a bus at $80, or $5,000 if 0.2 MW of load was left on it.
- A pool on ACTIVSg500 showed "343 contingencies checked" while no line had an emergency rating. By MATPOWER's factors, 13 lines passed `RATE_A` after an outage, the worst at 179%.
- Nothing bound a region to the inputs that it had bid, so no dispute could be settled.

## Who checks each field

| field | the region's agent | witnesses, and a proof | auditors, while it is held | any reader |
| --- | --- | --- | --- | --- |
| `inputs_commitment` | makes it, and endorses its leaf | that the part is the signed result | that it repeats | the seal; and the opening, if the operator gives it |
| `status`, `priced_as` | works them out | work them out again from the signed network | likewise | that the two prices are equal, and that nothing is settled there |
| `watched_branches` | counts them | count them again from the signed ratings | likewise | the bound, and the sum |
| a piece's supply, in a report | against its data | that no power is made in a piece called unfed | that it repeats | |
| an island's supply, in an update | its share of the tree | the whole tree | the held region's share | |

The liars are in `TestEachFalseStatusOfAClaimIsCaught`, `TestALeaderCannotMisstateAnIslandsSupply`, `TestAWitnessChecksEveryPartOfADraft` and `TestAReaderRejectsAFalseStatusThatEveryoneSigned`.

What stays a region's word: what its commitment is to, the ends of its open lines, and whether an idle generator made an offer. None moves money, since nothing is injected where a price is borrowed.

## Which price a dead bus gets

| option | verdict |
| --- | --- |
| Always the nearest live bus's | Load left on a dead bus is a shortage, and a shortage at $80 is no best response. Nor is an idle unit that offers at $20. The judge fails both, rightly. |
| Always its own, with a mark | A mark is easy to miss, and $0 then goes into an average. |
| **The nearest live bus's, unless the market gives its island a price** | Chosen. Either way it is marked. |
| Sign its own price, and let the document swap it | The document would have to carry both to give the digest, and every other reader would need the rule. |

*Nearest* is by the fewest of the region's own lines, open ones included, and then by the lowest number. Reactance would be a guess for breakers. Ties are not followed, because a region endorses its prices before it sees its neighbours'.
So a dead bus whose only branch is a tie keeps its own price, marked.

## Islands that span regions

The first version called a piece live if any of its ties was closed. That misses the commonest dead tie of a node-breaker model: the line is in service, and the breakers at both ends are open.

| option | verdict |
| --- | --- |
| Call an island dead if all its boundary injections and prices are zero | A region that serves itself at $0 looks the same from outside. |
| Let the reader join the regions' lists | An agent, and a reader of one region's excerpt, has only one part. |
| **Each region states what its pieces hold, and the island's tree gathers that** | Chosen. The tree was there already, with both ends of each tie checking that they were told the same. It costs a byte or two for each tie. |

## The commitment

It is `Digest(salt, SHA-256(text))`, where the text is what the agent's API gives back for that interval. Without a salt a rival could try offers until the hash came out, and would see which intervals had equal inputs.

## Tables

The new columns come after the names, so that no column has moved for a program that reads by position.

## The details, in format 3

**Dead buses.** A bus is dead if no power is made or taken in its island. An island that spans regions must also have no generator that could run. A dead bus is given the price of its region's nearest
live bus: that which is the fewest of the region's lines away, open or not, and then has the lowest number. It keeps its own price if there is none, or if its island has a shortage, a surplus or an offer, which that price must suit.
