# The bugs

Most of these were found by a review of commit 582b9f50, and the rest while its bugs were being mended.
The README's [known issues](../README.md#known-issues) rank those that are open.

## Open, or mended only in part

- [A liar of format 1 can make its bar lift with the upgrade](bug-bar-lifts-with-the-upgrade.md)
- [An old folder that bid a sealed interval again was taken for whole](bug-bid-twice.md)
- [A few agents that collude can have every interval refused](bug-colluders-stop-the-pool.md)
- [A CSV file that was cut off was bid](bug-cut-file.md)
- [A disclosure of thousands of islands holds a replica for most of a second](bug-disclosure-of-many-islands.md)
- [An agent that pretends to audit can have the interval refused if two regions fail](bug-false-auditor-and-two-faults.md)
- [An honest region whose capacitor all but cancels a loop is left out](bug-honest-region-that-resonates.md)
- [Replica keys that have just been retired still count, until the next outcome](bug-keys-just-retired.md)
- [A leader that lies about an N-1 pair by a hair is stopped, but not named](bug-lie-by-a-hair.md)
- [A lie was once named a round late, on a crowded machine](bug-lie-once-named-a-round-late.md)
- [A region can tune its line so that a neighbour is left out when it next switches](bug-line-tuned-to-a-neighbours-switching.md)
- [An honest region whose lines cancel exactly is left out](bug-lines-that-cancel-exactly.md)
- [Under hard limits, a long chain of overlapping absences has an interval refused](bug-long-chain-of-absences.md)
- [If every solve takes 7 s, one hostile leader has the interval refused](bug-long-jobs-and-a-deserter.md)
- [Inputs that an old disk loses before any bid has used them are passed over](bug-lost-before-any-bid.md)
- [A locked dispatch whose every copy is lost stops the pool for good](bug-lost-locked-dispatch.md)
- [Members can disagree on a network outside the pool, and nobody is told](bug-members-differ-on-outside.md)
- [Replicas that all start on old disks answer reads before an agent is heard](bug-old-disks-answer-before-an-agent-is-heard.md)
- [An outage beside a series capacitor was not guarded against, though it could have been](bug-outage-beside-a-capacitor-not-guarded.md)
- [A pool that is short of processors has its intervals refused](bug-overloaded-pool-saves-nothing.md)
- [An interface whose limits cross can be listed with more overload than any region suffers](bug-overstated-crossing.md)
- [Pairs that came into view a few at a time used up the central solve](bug-pairs-that-come-a-few-at-a-time.md)
- [A priced pair with a factor of zero lapsed when its outage's region was absent](bug-priced-pair-with-no-factor.md)
- [Two hostile leaders in a row can put a refusal off until after the deadline](bug-refusal-late-after-two-leaders.md)
- [The watts by which limits give way can move a price by more than a cent](bug-relaxed-prices.md)
- [Rounded outputs can break a pair with a large factor, and its honest region is left out](bug-rounding-beside-a-large-factor.md)
- [A slow region that restarted was left out](bug-slow-restart.md)
- [A small pool's default deadline was too short for its time limits](bug-small-pool-had-too-short-a-deadline.md)
- [The sum of the time limits does not hold for a large pool under N-1](bug-sum-omits-secure-central-solves.md)
- [A large region can have a neighbour on a thin line left out](bug-swollen-brief-leaves-its-reader-out.md)
- [A leader can choose between two full limits that rounding cannot tell apart](bug-two-full-limits.md)
- [Replicas that all lie can choose between twin circuits under N-1](bug-unwitnessed-twins.md)
- [A very large region on a thin line is left out](bug-very-large-region-on-a-thin-line.md)
- [An agent with a whole disk waits for its inputs again after an amendment](bug-whole-disk-doubted.md)

## Mended

- [A draft that was abandoned as the runbook said could split the pool](bug-abandoned-draft.md)
- [An absent region's priced pair held in one direction only](bug-absent-pairs-held-one-way.md)
- [One region's absence took away the others' second chances](bug-absent-region-hurried-the-others.md)
- [`?after=` did not tell a desk that its inputs were lost](bug-after-is-silent.md)
- [`pool amend` reported failure for an amendment that the pool had adopted](bug-amend-reports-failure.md)
- [Pairs in another region's name could pay for a line's overload](bug-borrowed-pairs.md)
- [One broken line stopped the pool, and a broken link let a leader leave a region out](bug-broken-link.md)
- [A neighbour could name the price of an absent region's imports](bug-captive-price.md)
- [An agent said `caught_up` while it lacked a dispatch that it had already shown](bug-caught-up-too-soon.md)
- [The client went on asking replicas that had been replaced](bug-client-asks-old-sites.md)
- [Parties that started on an old time stayed stopped once their clocks were right](bug-clocks-that-stood-still.md)
- [A folder that had been closed could still be locked](bug-closed-folder-still-locked.md)
- [An operator's console showed every congested tie as out of service](bug-congested-tie-shown-out-of-service.md)
- [A convicted key could make every replica check proofs without end](bug-convicted-key-made-others-compute.md)
- [A correction of the past lost an accepted load](bug-corrected-past.md)
- [One region could override its neighbours' limit on an interface, with nothing listed](bug-crossed-interface-limits.md)
- [One flipped bit in a backup went unseen, and cost every later record](bug-damaged-backup.md)
- [`pool confirm` succeeded without mending a damaged `pool.json`](bug-damaged-pool-file.md)
- [A decimal comma in a short RAW record was misread](bug-decimal-comma.md)
- ["My region" showed inputs other than those that were dispatched](bug-detail-not-dispatched.md)
- [A tangled disclosure took seconds to reject, and so stopped the pool](bug-disclosure-costly-to-factor.md)
- [A leader could erase a region's share of the seal, and have the region left out](bug-erased-seal-share.md)
- [A node logged a step after it had sent its messages](bug-events-logged-after-their-effects.md)
- [The example control system died at an overloaded interface](bug-example-dies-at-an-overloaded-interface.md)
- [The example verifier accepted a forgery that wrapped a genuine dispatch](bug-example-verifier-accepts-a-wrapped-forgery.md)
- [A failed central solve was blamed on an honest region, or on nobody](bug-failed-solve-blamed-on-the-oddest.md)
- [Only one end of a tie held it to its emergency rating](bug-far-end-of-a-tie.md)
- [The rule against floods of pairs left out their victim](bug-flood-blamed-on-its-victim.md)
- [A replica could make an honest one's messages wait behind its own](bug-flood-through-a-carrier.md)
- [In an upgraded pool, retired keys could still forge a refusal that `tieline verify` took](bug-forged-refusal-of-format-1.md)
- [Guarding against an unchecked outage left an honest region out](bug-guarding-left-a-region-out.md)
- [A region that was just back was left out after half a second](bug-half-second-wait.md)
- [A pool that was held to 150 rounds spent them on the central solve, and had the interval refused](bug-held-rounds-spent-on-the-central-solve.md)
- [A pool with a short deadline hurried into a central solve that could not fit](bug-hurried-into-a-solve-that-could-not-fit.md)
- [A pool that was short everywhere played idle rounds until its time ran out](bug-idle-rounds.md)
- [After a lost disk an agent waited for lists that its region cannot have](bug-impossible-lists-awaited.md)
- [An incident's page named the company that had taken the liar's place](bug-incident-names-the-successor.md)
- [A stand-in limited an interface that had left the map](bug-interface-off-the-map.md)
- [Agents sealed a contingency that does not exist](bug-invented-contingency.md)
- [A late request was told that loads had been lost](bug-late-request-told-of-a-loss.md)
- [An agent that had never run was told that it might have lost inputs](bug-late-starter-doubted.md)
- [A leader's pace could spend a slow machine's allowance](bug-leaders-pace.md)
- [The check of the promises excused failures that the promises do not](bug-lenient-check.md)
- [A leader could keep an agent from showing a lie until the round was certified](bug-lie-behind-a-flood.md)
- [A line that was nearly a bridge had an honest neighbour left out](bug-line-that-is-nearly-a-bridge.md)
- [Routine loads brought an agent back without its lost outages](bug-loads-alone-mend-a-loss.md)
- [An agent that pretended to audit had the interval refused](bug-long-audits-not-in-the-sum.md)
- [A long schedule kept the agent from opening an interval, and from starting](bug-long-schedule.md)
- [A machine that a RAW file had switched off by its bus was dispatched](bug-machine-at-a-load-bus.md)
- [With negative loads, the mean price lay outside all prices](bug-mean-price.md)
- [No alert fired for an undispatched region](bug-no-alert-for-an-undispatched-region.md)
- [Once the pool hurried, a region had no time to read what others sent it](bug-no-time-to-read.md)
- [Rows in an Octave block comment became branches](bug-octave-comment.md)
- [An offer for a unit that is out of service was confirmed, and did nothing](bug-offer-for-dead-unit.md)
- [An old disk passed for whole if the date of the inputs had stood still](bug-old-disk-same-date.md)
- [Old dispatches were shown with today's names](bug-old-dispatches-with-new-names.md)
- [Restored files passed for the inputs that were lost](bug-old-files-restate.md)
- [An agent with an old folder confirmed inputs for an interval that it had sealed](bug-old-folder-takes-inputs.md)
- [Old loads were published as fresh](bug-old-loads-called-fresh.md)
- [After the upgrade, an honest agent's result of format 1 could convict it](bug-old-result-listed-anew.md)
- [An honest leader's old rounds convicted it, once the rules had changed](bug-old-rounds-held-to-new-rules.md)
- [An outside island behind an open tie brought the pool an import that nobody had scheduled](bug-outside-island-behind-an-open-tie.md)
- [A pair in a third region's name was checked by nobody](bug-ownerless-pair.md)
- [A padded brief kept an agent computing for over a minute](bug-padded-brief-held-an-agent.md)
- [Witnesses compared only part of a central solve](bug-padded-central-solve.md)
- [A stand-in dropped its priced lines beyond the worst 200](bug-priced-lines-beyond-two-hundred.md)
- [The loss of an absent region's line stopped counting, though it had a price](bug-priced-outage-of-an-absent-region.md)
- [A forged proof crashed every replica and client that read it](bug-proof-panicked-its-readers.md)
- [Witnesses rejected a true proof of infeasibility that weighed many pairs of one line](bug-proof-that-weighs-many-pairs.md)
- [A proof of 5 MB took 5 GB to check, at every start](bug-proof-took-gigabytes.md)
- [Two dispatches could be saved for one interval when regions joined or left](bug-quorums-of-two-rosters.md)
- [A refusal came after the deadline](bug-refusal-after-the-deadline.md)
- [A refusal that one replica of five had committed stopped the pool when keys changed](bug-refusal-held-by-one-replica.md)
- [Agents that had restarted put off a refusal until long after the deadline](bug-refusal-put-off.md)
- [The client waited half a minute for silent replicas before it gave a refusal](bug-refusal-waited-for-silent-replicas.md)
- [A row of a file passed to other equipment that had taken its number](bug-renumbered-rows.md)
- [Agents that started during a leap of every clock took the running replicas with them](bug-replicas-followed-agents-into-a-leap.md)
- [A port that had just been reserved could be in use](bug-reserved-port-held-by-a-child.md)
- [A restart reopened the inputs of a sealed interval](bug-restart-reopens-inputs.md)
- [Retired replica keys could forge a refusal that parties and readers believed](bug-retired-keys.md)
- [A party kept the memos of every roster, and the headers of every key](bug-retired-rosters-kept-their-memos.md)
- [The old offers of a retired unit kept all later files out](bug-retired-units-old-offers.md)
- [Rounding in a region's own prices had a feasible interval refused](bug-rounded-pulls.md)
- [Restored replicas refused intervals that had been saved](bug-second-history.md)
- [Drills with a deadline of 4 s had their first interval refused](bug-short-drills-crowded-out.md)
- [`tieline export` printed a shorter table than was asked for, and succeeded](bug-short-export.md)
- [At a deadline of 20 s, a region that was a second slow was left out](bug-slow-region-out-at-a-short-deadline.md)
- [`tieline solve` saved a dispatch that overloaded a loop of cancelling lines](bug-solve-overloaded-a-loop-that-cancels.md)
- [A leader could split one price among more pairs than a region may list](bug-split-price.md)
- [A stand-in could stop the pool once others opened a tie](bug-stand-in-tuned-to-the-bound-on-angles.md)
- [Under ADMM a leader could steer outputs, shortages and prices](bug-steered-admm.md)
- [A real agent whose clock had stood still did not follow its correction](bug-stored-outcome-bore-out-a-clock.md)
- [Strangers behind a reverse proxy could read a replica with no token](bug-strangers-behind-a-proxy.md)
- [A small message took seconds to reject, and so stopped the pool](bug-sums-costly-to-hash.md)
- [`pool consent` signed a draft that was swapped after it had been read](bug-swapped-draft.md)
- [The test of an impostor at a replica's address panicked now and then](bug-test-impostor-accepted-once.md)
- [The test of an impostor passed without the check that it is named for](bug-test-impostor-proved-nothing.md)
- [A drill's attacker was named before its fault had begun](bug-test-impostor-signed-twice.md)
- [The test of a silent founder took a refusal that named the region for one that did not](bug-test-missed-a-name-in-a-list.md)
- [The client's test of paged amendments ran out of time](bug-test-of-paging-ran-out-of-time.md)
- [A test's dead replica answered](bug-test-port-taken-by-another.md)
- [The test of a usurper failed now and then, though the usurper had lost the lead](bug-test-took-an-objection-for-a-lost-lead.md)
- [The client's tests of forks ordered the replicas by a sleep](bug-tests-of-forks-raced.md)
- [A tie could be taken out of an interface](bug-tie-out-of-an-interface.md)
- [Outages that were not guarded against were published as checked, or as splitting an island](bug-unchecked-outages-published-as-checked.md)
- [An answer to a round that nobody had checked crashed the witnesses](bug-unchecked-round-panicked-witnesses.md)
- [An undispatched region did not notice that it had lost its inputs](bug-undispatched-forgets.md)
- [The overload of a tie or an interface could go unlisted](bug-unlisted-tie-overload.md)
- [Auditors passed a curtailment for which the pool has no price](bug-unpriced-curtailment.md)
- [`tieline up` printed nothing once its replicas set `read_tokens`](bug-up-without-tokens.md)
- [After an upgrade, an agent took its whole disk for an old one](bug-upgrade-taken-for-lost-inputs.md)
- [A file or folder that had gone cancelled its outages in silence](bug-vanished-files.md)
- [View changes that were signed years apart added up for an empty disk](bug-view-changes-of-different-years.md)
- [A leader could move money within what witnesses allow for rounding](bug-widened-allowance.md)
