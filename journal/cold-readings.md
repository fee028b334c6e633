# Cold readings

Can someone who has just arrived explain why Tieline is safe? Each reader began at the README, noted every stumble, and then explained three things in their own words.

## As a security auditor

The reading was of 28dd387, from the README alone, by a reader who knew Tendermint but had not seen this project. It took in the documents, most of `signed`, all of `signer`, `agent/seal.go`,
and the files of `check` that the reading order names. It did not reach `signed/report.go`, `round.go`, most of `dispatch`, or the code of `crypto`. It found no bug in the code.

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
| `signer.Refusal` is an error and not a refusal; "correct" and "candidate" were undefined in the code; `Header.Sign` looked like a way round the signer. | Comments and the glossary. |
| Timers, byte budgets and retries filled most of Part 1, and `SECURITY.md` gave some limits three times. | Cut to the rule and its reason, with a link to the code. What an agent reveals is sorted by who sees it. |

| words | before | after | aim |
| --- | --- | --- | --- |
| protocol.md, Part 1 | 9,204 | 6,605 | 3,000 |
| protocol.md, Part 2 | 4,590 | 4,634 | 3,600 |
| SECURITY.md | 5,810 | 4,188 | 2,500 |
| architecture.md | 1,841 | 1,336 | 1,500 with the next and the README |
| CONTRIBUTING.md | 576 | 674 |  |
| glossary.md | 1,210 | 1,484 | 600 |

The aims were set before N-1, formats and undispatched regions were described, and we missed them. What is left of `SECURITY.md` is nearly all distinct limits, and we kept those rather than meet the figure.
The table of an audit's odds moved to [audits](audits.md), and the figures on privacy were already in [privacy](privacy.md).
