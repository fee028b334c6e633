# Cold readings

Can someone who has just arrived explain why Tieline is safe? Each reader began at the README, noted every stumble, and then explained three things in their own words.

## As a security auditor

The reading was of 28dd387, from the README alone, by a reader who knew Tendermint but had not seen this project. It took in the documents, most of `signed`, all of `signer`, `agent/seal.go`,
and the files of `check` that the reading order names. The rest of `signed`, and the main files of `dispatch` and `crypto`, were read only after the mending. It found no bug in the code.

**Why two dispatches cannot be saved.** Saving takes a quorum of agents that lock on the dispatch, and any later certificate needs one of those who is correct. That agent signs for something else only when shown that it
already has a later certificate, so no other dispatch can be the first to get one. *This was clear at once, but not the claim that it holds if every replica lies:* the replicas alone can certify a refusal,
which moves an agent's lock, and the proof did not allow for that. The claim is true, because a lock on the refusal is no weaker.

**Why an honest leader cannot be framed.** Only its own signatures convict it. It tests each update more strictly than a proof does, and the header pins the inputs. It signs rising numbers, and after a restart it leads
only a turn that it has watched begin, with numbers that no earlier turn could use. *This could not be explained from the documents.* Their three rules did not say which danger each meets, and made sense only after `headers.go`.

**Why a seal shows optimality.** The problem is convex, so the KKT conditions suffice, and each is local to a region and its ties. All agents check theirs under one digest, and the seal needs them all.
*The argument was clear, but the code at first seemed to fall short of it:* `check.Result` never calls `Islands`. That check is made earlier, and reaches the seal through the agent's endorsement, in a file that the reading order left out.

| stumble | mended by |
| --- | --- |
| The first diagram used report, slice, header and share before they were defined, and "roster" and "amendment" were never introduced. | Definitions come first. |
| Nothing said why a seal by everyone does not already save. | A reason, under the diagram. |
| The proof skipped two steps: that a lock cannot move to another outcome meanwhile, and that the certificate shown is from before the ballot being signed. | Both are in the rules, the proof and `voter.go`. |
| The three gaps in italics above. | A paragraph for the first; the idea first, the cases by name and the code's words for the second; comments for the third. |
| A signer was said to be safe "whatever the rest of the code does". It trusts its caller to verify signatures and figures. | The architecture and `signer/doc.go` say so. |
| `signer/doc.go` named a package `protocol`, which is gone. `signed/doc.go` left out two files, and the table of packages left out `ipm`. | Corrected. |
| The reading order never reached the test that convicts a leader, which is in `check/update.go` and `coordinator`. | A step of its own. |
| `signer.Refusal` is an error and not a refusal; "correct" and "candidate" were undefined in the code; `Header.Sign` looked like a way round the signer; "share" also meant an agent's piece of a round. | Comments and the glossary. |
| Timers, byte budgets and retries filled most of Part 1, and `SECURITY.md` gave some limits three times. | Cut to the rule and its reason, with a link to the code. What an agent reveals is sorted by who sees it. |

| words | before | after | aim |
| --- | --- | --- | --- |
| protocol.md, Part 1 | 9,204 | 6,691 | 3,000 |
| protocol.md, Part 2 | 4,590 | 4,634 | 3,600 |
| SECURITY.md | 5,810 | 4,069 | 2,500 |
| architecture.md | 1,841 | 1,336 | 1,500 with the next and the README |
| CONTRIBUTING.md | 576 | 674 |  |
| glossary.md | 1,210 | 1,484 | 600 |

The aims were set before N-1, formats and undispatched regions were described, and we missed them. What is left of `SECURITY.md` is nearly all distinct limits, and we kept those rather than meet the figure.
The table of an audit's odds moved to [audits](../decisions/audits.md), and the figures on privacy were already in [privacy](../decisions/privacy.md).

## As a power engineer

The reading was of 51d33dd, from the README alone, by a reader who took the part of someone who knows markets and DC-OPF, but little Go or cryptography. It took in the documents, and the main files of `model`, `region`
and `check`, but of `clearing` only the outline. Every command in the README but `go test` was run on a fresh clone, and worked. It found no bug in the code. The deployment guide was read, and run only by its test.

**Why two dispatches cannot be saved.** Saving takes 27 agents of 40, any two such groups share 14, and at most 13 lie. So one honest agent is in both. It has written down the dispatch that it confirmed, and backs another only if
that has already won a later vote, which no rival can be the first to do. *The counting was clear at once. The last step was not,* since the rule did not say that the vote shown must be an earlier one, and nothing said why a seal by everyone is not enough.

**Why an honest leader cannot be framed.** A proof is the leader's own signature on two updates for one round, or on one that does not solve its reports, and nobody else can make that signature. The leader checks its own
solution ten times more strictly than a proof does, and after a restart it moves to round numbers that it cannot have used. *The restart could not be explained.* "The same kind of set" meant nothing to this reader.

**Why a seal shows optimality.** It is a convex program, so the KKT conditions are enough. Each is about one bus, unit or limit, and so needs only a region's own data and the angles and prices across its ties. Every agent checks its own, on
the same figures, and the seal needs them all. *The mathematics was clear at once, but not why the figures are the same:* the reason given was that "a digest commits to" them. And `check.Result` claimed to show optimality by itself, though it checks no pair or interface.

| stumble | mended by |
| --- | --- |
| The README used pool, agent, replica, leader, seal, warm, pair, workload and ADMM without explaining them, and never said that the model is DC. | Each is introduced where it first appears. |
| Its promises held "with any network", which to this reader is the grid. "It has no losses" read as a boast. | Reworded. |
| It said that each region "solves" itself. A region runs a power flow, and the leader clears the market. | Reworded. |
| It did not say that `demo` and `up` never end, that `drill`'s "real cluster" is this machine, or what grid `pool init` makes. Nor did it lead to the three arguments above. | Comments on the commands, and "Why it holds". |
| The model did not define `MWPerRad` or `ShiftMW`. `low`, `high`, `RATE_A` and `RATE_C` have other names in the code, and `LODF` and `W` are not the fields that it said they were. | Definitions, and both names. |
| It said that a report tells how `y` responds to `x`, but the equation for bids has no `x`. `TakenMW` is a change and not an output, and aggregates and the central solve were missing. | "The decomposition" now takes bids first, in three steps, and gives the method its usual name. |
| `check.Inside` did not say which lines check which condition, and its `angles` first holds injections. "Pull" and "strain" are the residual of the price equation. Bids took 1 to 4, 5 or 6 rounds, in three places. | Comments. |
| File formats stood among the market's rules. | They are in [inputs.md](../../docs/inputs.md). |
| The deployment guide said that `admm` gives the same dispatch, and not that a leader can then steer it. It did not say that N-1 is off by default, where 2*q* − *n* − 1 comes from, or why its times are five times the README's. | Each is said. Its last part has headings, and has lost the workings of links and ports. |
| The runbook's three prohibitions lacked reasons, its overloads left out contingencies and interfaces, and it spoke of receipts, locks and "the loop". | Reasons and plain words. |

| words | before | after | aim |
| --- | --- | --- | --- |
| README.md | 1,027 | 1,308 | 1,500 with architecture.md and CONTRIBUTING.md |
| model.md | 5,280 | 4,350, and 1,250 in inputs.md | 2,500 |
| deployment.md | 5,629 | 5,297 | 6,000 with the next two |
| runbook.md | 4,094 | 4,132 | |
| console.md | 1,604 | 1,311 | |
| journal/README.md | 4,517 | 3,430, and 3,697 in decisions.md | |

We missed the aims, and the README and the runbook grew. What is left of the guide and the runbook is commands, one answer for each alert, and caveats that an operator needs. The twelve decisions grew on purpose, from a paragraph each to [a page](../decisions.md).
