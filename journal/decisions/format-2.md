# Format 2, and why its upgrade stops the pool

The cures for the bugs of 582b9f50 changed rules that parties check of each other. An old and a new program in one pool would have rejected each other's rounds, and could have
proved each other liars. So the new rules are format 2, in which new pools are founded.

## Rolling, or stopped

| option | verdict |
| --- | --- |
| Keep each old rule until the switch, as [a rolling upgrade](upgrades.md) needs | The program would still hold the ADMM rounds that a leader can steer, and the checks that sealed an unlisted overload. Each would need its tests for ever. |
| Change the rules, and call them format 1 | Honest parties would be named: see below. |
| **Read format 1, but take no part in it** | Chosen. `signer` refuses under such a roster, and every greeting asks for a visit. Visits already carry the switch. |

## What is still judged by format 1's rules

An outcome is verified by its signatures and by sums of its published figures. The rules that changed are applied by agents and witnesses before they sign, and not by a reader.
So the prices of exchanges, the counts of contingencies and the interfaces of an old dispatch stand as they were sealed. A locked dispatch is put forward again by its certificate, and is not checked afresh.

A proof is different, because its reader does the arithmetic again. These rules keep their old form for a proof under format 1:

| rule | format 1 | without the old form |
| --- | --- | --- |
| An interface's limits cross. | The lowest upper limit serves as both. | An honest leader is [convicted](../bugs/consensus/old-rounds-held-to-new-rules.md). |
| The price from which no round of bids is the last | $100,000/MWh | Likewise. |
| Two pairs make the same limit. | Each has its own sum. | Likewise, by reading. No recorded round had that. |
| An absent region's own pairs | Each holds one way only. | A true proof could fail, by reading. |
| The bound on angles beside series capacitors | It allows nothing for each capacitor. | Likewise. |
| What a stand-in keeps | At most 200 priced lines, and it names no priced pair. | An honest agent is convicted. |
| The rounding of a central solve's outputs | Each goes to its nearest watt. | An honest agent [with equal units](../bugs/market/equal-amounts-rounded-alike.md) is convicted. |
| An overloaded interface has a price at both limits. | It is listed once. | [Likewise](../bugs/reading/old-result-listed-anew.md), if a majority of the replicas lied to it. |

The new bounds on what a message may hold apply to old proofs too: two parts to a pair, the work to factor a disclosed network, a stand-in's interfaces, and a tie's owner in a priced sum.
They can only make a proof fail. Without them, a retired key could still crash or hold every reader.

To test this we had 582b9f50's simulator write out a sample of the rounds and reports that its witnesses judged, each dressed up as a proof, with that program's verdict:
[`verdicts.patch`](format-2/verdicts.patch). Of 49,077, 963 honest rounds convicted their leader by the new rules. With the old forms, every verdict is the same as it was.
The smallest of each kind, 123 in all, are kept for `TestAProofOfFormat1GetsTheVerdictThatItsOwnProgramGave`.
We also checked 10,531 updates that the old solver made, mostly in its own tests of awkward grids, with 2,540 central solves among them. None is taken for a lie.
And 965 outcomes from the old simulator verify, and are served with the same bytes.

An agent's stored inputs also changed their meaning, which was [a bug of its own](../bugs/inputs/upgrade-taken-for-lost-inputs.md).

## What was run

`scripts/check-upgrade` builds 582b9f50, lets it found and run three pools, and upgrades them as the runbook says. Two have the whole market under N-1, two caught liars and an absent region,
and are killed with an interval open or locked. In the third, parties change programs one by one, go back, and miss the switch. Every old outcome and proof is still served and verifies,
the liar stays barred, the pools go on saving, and no party logs a rejection. `TestAPoolOfFormat1CarriesOnWithItsHistoryOnceItIsSwitched` starts from the folders of the first.
We also upgraded pools of 118 and 2,000 buses by hand, under both methods, with up to four regions absent.
So were 209 small, awkward pools drawn at random, each with a region or two absent across the switch. No party rejected anything, and each interval that was refused with them absent was refused by the old program too.

Going back before the switch needs care of its own. A party now drops its retired seeds from `keys.json`, in a form that the old program refuses, so it does that only once the pool is switched.

## What it cost

- **The promise that a pool is upgraded party by party, without missing an interval, does not hold for this one step.** The pool saves nothing from when too few parties run the old program
  until the switch, and a replica that waits for it serves no dispatch. That fits between two intervals only if the operators act together. Later formats can roll again.
- A true proof of format 1 whose figures are beyond the new bounds can no longer be verified, so [its party stays barred on the replicas' word](../bugs/keys/bar-lifts-with-the-upgrade.md). `tieline audit` counts it as lost. None of the recorded proofs is such a one.
- A dispatch that format 1 sealed wrongly stays in the ledger, and a stand-in that it left is held as it is, with at most 200 priced lines.
- Whoever changes the arithmetic that a proof rests on must keep the old form. The 123 samples cannot show every such change.
