# The bugs

Most of these were found by a review of commit 582b9f50, and the rest by testers and developers while its bugs were being mended. Each entry says who found it.
The README's [known issues](../README.md#known-issues) rank those that are open.

## Open, or mended only in part

- [A cascade that outlasts half the time can be blamed on the neighbour whose lines it fills](bug-cascade-blamed-on-the-neighbour.md)
- [A few agents that collude can have every interval refused](bug-colluders-stop-the-pool.md)
- [A CSV file that was cut off was bid](bug-cut-file.md)
- [An agent that pretends to audit can have the interval refused if two regions fail](bug-false-auditor-and-two-faults.md)
- [On demand, a program that feeds the agents one by one stops the pool after a restart](bug-feeding-one-by-one.md)
- [A neighbour's capacitor can make an absent region absurd to its auditors](review-held.md#what-is-left-of-3)
- [An honest region whose capacitor all but cancels a loop is left out](bug-honest-region-that-resonates.md)
- [A leader that lied about an N-1 pair by a hair was stopped, but not named](bug-lie-by-a-hair.md)
- [A region can tune its line so that a neighbour is left out when it next switches](bug-line-tuned-to-a-neighbours-switching.md)
- [An honest region whose lines cancel exactly is left out](bug-lines-that-cancel-exactly.md)
- [A line that only the tilt prices leaves watts on a rising offer](promises-after-speed.md#a-few-watts-on-a-rising-offer)
- [If every solve takes 7 s, one hostile leader has the interval refused](bug-long-jobs-and-a-deserter.md)
- [On demand, an old folder can confirm inputs for an interval that it has bid](bug-on-demand-bid-forgotten.md)
- [A pool that is short of processors has its intervals refused](bug-overloaded-pool-saves-nothing.md)
- [A standby or a restored folder bids its old `region.json`](review-pilot.md#found)
- [Help for a held exchange takes the fewest links, and not the least loss](review-links.md#found)
- [An agent with thousands of priced lines switches the take-back off](review-take-back.md#found-and-left)
- [A priced pair lapses if its absent region's outage magnifies over a hundred thousand times](bug-priced-pair-beyond-ten-million.md)
- [A priced pair with a factor of zero lapsed when its outage's region was absent](bug-priced-pair-with-no-factor.md)
- [Two hostile leaders in a row can put a refusal off until after the deadline](bug-refusal-late-after-two-leaders.md)
- [A slow region that restarts in the hurry is left out where the sum has no room](bug-slow-restart-without-room.md)
- [A small pool's default deadline was too short for its time limits](bug-small-pool-had-too-short-a-deadline.md)
- [The sum of the time limits does not hold for a large pool under N-1](bug-sum-omits-secure-central-solves.md)
- [A large region can have a neighbour on a thin line left out](bug-swollen-brief-leaves-its-reader-out.md)
- [Intervals are refused while the holder of a gateway is undispatched](bug-undispatched-gateway-holder.md)
- [A very large region on a thin line is left out](bug-very-large-region-on-a-thin-line.md)

## Limits that no design removes

- [An outage beside a series capacitor was not guarded against, though it could have been](bug-outage-beside-a-capacitor-not-guarded.md)
- [A locked dispatch whose every copy is lost stops the pool for good](bug-lost-locked-dispatch.md)
- [If the replicas and a quorum of the agents all go back, they start a second history](bug-most-of-the-pool-goes-back.md)
- [An interval stays unknown if its quorum is lost between the seal and the confirmations](bug-quorum-lost-between-seal-and-confirmation.md)
- [After most replicas restart with the agents away, nothing is refused by its deadline](bug-refusal-late-after-most-replicas-restart.md)

## Mended with the timers

- [Replicas that all restart can have a large region on a thin line left out](bug-whole-reports-at-once.md)

## Mended by committing in one way only

- [The agents' queries swamped a pool of 400](bug-queries-swamp-the-pool.md)
- [An agent that confirmed what was never committed may not be released after a change of keys](bug-agent-locked-on-what-was-never-committed.md)
- [Agents that lack an amendment take a retired key for one in force](bug-agents-that-lack-an-amendment.md)
- [`audit`, `export` and a client of one replica believed a refusal that retired keys had forged](bug-audit-took-retired-keys.md)
- [One party that hears late of new keys can be used to have an interval refused](bug-late-party-takes-a-forged-lock.md)
- [A replica that missed a refusal and what followed cannot catch up from one peer after keys change](bug-replica-left-behind-a-completed-refusal.md)
- [An agent can send a report for an interval whose refusal it has yet to believe](bug-report-for-a-doubted-refusal.md)
- [A retired key could complete a certificate, and so undo a refusal](bug-retired-key-completes-a-certificate.md)
- [A retired key could complete a dispatch whose interval was refused](bug-retired-key-completes-a-dispatch.md)
- [A replica that is locked on a refusal doubts a later lock once keys have changed](bug-true-lock-doubted.md)
- [Two replicas with damaged or old disks cannot get an old refusal back from the third](bug-two-old-disks-and-a-doubted-refusal.md)

## Mended

- [A draft that was abandoned as the runbook said could split the pool](bug-abandoned-draft.md)
- [A region could have another left out by staying away](bug-absence-moves-the-first-bus.md)
- [An absent region's priced pair held in one direction only](bug-absent-pairs-held-one-way.md)
- [One region's absence took away the others' second chances](bug-absent-region-hurried-the-others.md)
- [`?after=` did not tell a desk that its inputs were lost](bug-after-is-silent.md)
- [`pool amend` gave up on the one replica that had adopted the amendment](bug-amend-gave-up-on-the-last-replica.md)
- [`pool amend` reported failure for an amendment that the pool had adopted](bug-amend-reports-failure.md)
- [`pool amend` reported failure when a peer's copy had reached a replica first](bug-amendment-came-from-a-peer-first.md)
- [An amendment was confirmed when one replica alone held it](bug-amendment-confirmed-by-one-replica.md)
- [An amendment that replaced two replicas left the clerk with no file for them](bug-amendment-that-replaces-a-majority.md)
- [One agent could convict an honest leader of misstating a pair](bug-angles-from-afar.md)
- [The audit passed a backup that could not be restored](bug-audit-passed-a-backup-with-no-state.md)
- [An auditor was given no time for the lists that came with a stand-in](bug-audit-time-omitted-the-lists.md)
- [A liar of format 1 could make its bar lift with the upgrade](bug-bar-lifts-with-the-upgrade.md)
- [An agent that had lost its bid showed the base case as what was dispatched](bug-base-case-shown-as-dispatched.md)
- [An old folder that bid a sealed interval again was taken for whole](bug-bid-twice.md)
- [A file of one line break cancelled every outage](bug-blank-file-cancelled-outages.md)
- [Pairs in another region's name could pay for a line's overload](bug-borrowed-pairs.md)
- [One broken line stopped the pool, and a broken link let a leader leave a region out](bug-broken-link.md)
- [Capacitors that cancel at several buses made the N-1 factors wrong](bug-buses-that-all-cancel.md)
- [A backup called a busy replica's state damaged](bug-busy-store-called-damaged.md)
- [A plan that was called off came back with an old disk](bug-called-off-plan-returned.md)
- [A neighbour could name the price of an absent region's imports](bug-captive-price.md)
- [A central solve gave up on a cascade with nearly all its time left, and left out an honest region](bug-cascade-cut-short.md)
- [An agent said `caught_up` while it lacked a dispatch that it had already shown](bug-caught-up-too-soon.md)
- [A region with a very sensitive line was left out for the central solve's own error](bug-central-solve-fails-on-a-sensitive-line.md)
- [The check of the promises did not see a round that came by a detour](bug-check-blind-to-detours.md)
- [The client went on asking replicas that had been replaced](bug-client-asks-old-sites.md)
- [Parties that started on an old time stayed stopped once their clocks were right](bug-clocks-that-stood-still.md)
- [A folder that had been closed could still be locked](bug-closed-folder-still-locked.md)
- [Code in a MATPOWER case was passed over unless it began its line](bug-code-hidden-in-a-case.md)
- [Inputs that were confirmed while no replica was in reach could be lost unseen](bug-confirmed-alone-and-lost.md)
- [An operator's console showed every congested tie as out of service](bug-congested-tie-shown-out-of-service.md)
- [A convicted key could make every replica check proofs without end](bug-convicted-key-made-others-compute.md)
- [A workload with coordinates could not be read with a region outside the pool](bug-coordinates-outside-the-pool.md)
- [A correction of the past lost an accepted load](bug-corrected-past.md)
- [A correction undid the request that had mended a loss](bug-correction-undid-a-restatement.md)
- [One region could override its neighbours' limit on an interface, with nothing listed](bug-crossed-interface-limits.md)
- [A cut file passed for whole if each bus had a row for a later interval](bug-cut-file-with-later-rows.md)
- [A table that could not be finished looked whole over HTTP/1.0](bug-cut-table-looked-whole.md)
- [One flipped bit in a backup went unseen, and cost every later record](bug-damaged-backup.md)
- [`pool confirm` succeeded without mending a damaged `pool.json`](bug-damaged-pool-file.md)
- [A decimal comma in a short RAW record was misread](bug-decimal-comma.md)
- [A DELETE that named one list in its query deleted them all](bug-delete-ignored-its-query.md)
- [One desk's DELETE took back the word of the feed of loads](bug-delete-took-anothers-word.md)
- ["My region" showed inputs other than those that were dispatched](bug-detail-not-dispatched.md)
- [A tangled disclosure took seconds to reject, and so stopped the pool](bug-disclosure-costly-to-factor.md)
- [A disclosure of thousands of islands held a replica for most of a second](bug-disclosure-of-many-islands.md)
- [Two builds that both said "format 2" took each other for liars](bug-drafts-of-one-format.md)
- [Each new leader waited again for an agent that withheld its share of the seal](bug-each-leader-waits-again.md)
- [A restart before an amendment dropped confirmed loads](bug-early-restart-dropped-a-load.md)
- [A replica with an emptied disk hid an agent's loss](bug-emptied-replica-hid-a-loss.md)
- [One replica could make a client check and keep proofs without end](bug-endless-list-of-proofs.md)
- [Thousands of equal amounts that were milliwatts from a whole watt were still all rounded the same way](bug-equal-amounts-near-a-whole-watt.md)
- [Equal amounts were all rounded the same way, which overloaded lines in silence](bug-equal-amounts-rounded-alike.md)
- [Replicas that all lie can choose among equal offers, in a region with a capacitor](bug-equal-offers-beside-a-capacitor.md)
- [A leader could erase a region's share of the seal, and have the region left out](bug-erased-seal-share.md)
- [A node logged a step after it had sent its messages](bug-events-logged-after-their-effects.md)
- [The example control system died at an overloaded interface](bug-example-dies-at-an-overloaded-interface.md)
- [The example verifier accepted a forgery that wrapped a genuine dispatch](bug-example-verifier-accepts-a-wrapped-forgery.md)
- [The example verifier accepted a shortage that had been turned into a set point](bug-example-verifier-took-moved-figures.md)
- [A failed central solve was blamed on an honest region, or on nobody](bug-failed-solve-blamed-on-the-oddest.md)
- [An agent did not log that its disk had refused inputs](bug-failed-write-of-inputs-unlogged.md)
- [An agent logged a false error when its keys were rotated](bug-false-error-at-a-rotation.md)
- [Only one end of a tie held it to its emergency rating](bug-far-end-of-a-tie.md)
- [An agent never read a file that `cp -p` had replaced](bug-file-overwritten-unseen.md)
- [Good files stayed locked out, and a typing error got in after a restart](bug-files-judged-again.md)
- [A step that passed while the agent was away locked good files out](bug-files-judged-while-behind.md)
- [After one missed interval, good files were turned away for ever](bug-files-locked-out-after-a-gap.md)
- [Files were not read again after an error that passed](bug-files-not-read-again.md)
- [The rule against floods of pairs left out their victim](bug-flood-blamed-on-its-victim.md)
- [A replica could make an honest one's messages wait behind its own](bug-flood-through-a-carrier.md)
- [A lock that retired keys had forged got a feasible interval refused](bug-forged-lock-on-another-refusal.md)
- [In an upgraded pool, retired keys could still forge a refusal that `tieline verify` took](bug-forged-refusal-of-format-1.md)
- [A liar that made one replica forget a refusal stopped the pool](bug-forgotten-refusal-stops-the-pool.md)
- [A second history went unnoticed while it was just as long as the first](bug-fork-of-equal-length.md)
- [An agent whose disk was full confirmed inputs of which no note went out](bug-full-disk-confirms.md)
- [Without one gateway's holder, the pool served a load that was nowhere](bug-gateway-leaves.md)
- [A gateway's load outlived the model that it was given under](bug-gateway-load-outlived-its-model.md)
- [Guarding against an unchecked outage left an honest region out](bug-guarding-left-a-region-out.md)
- [A start took a file that was still being written](bug-half-a-file-at-a-start.md)
- [A region that was just back was left out after half a second](bug-half-second-wait.md)
- [While a region was held, pairs on its lines could be far over, unlisted](bug-held-pairs-over-unlisted.md)
- [A pool that was held to 150 rounds spent them on the central solve, and had the interval refused](bug-held-rounds-spent-on-the-central-solve.md)
- [A witness turns down an honest leader's request for the central solve](bug-honest-request-doubted.md)
- [A pool with a short deadline hurried into a central solve that could not fit](bug-hurried-into-a-solve-that-could-not-fit.md)
- [A pool that was short everywhere played idle rounds until its time ran out](bug-idle-rounds.md)
- [An island's last watts overloaded a line beside a capacitor](bug-imbalance-beside-a-loop.md)
- [Replicas that all lie could hide an island's imbalance beside a capacitor](bug-imbalance-hidden-beside-a-capacitor.md)
- [Replicas that all lie could hide an island's imbalance in magnified injections](bug-imbalance-hidden-in-magnified-injections.md)
- [An island's last watts overloaded a pair or an interface beside a capacitor](bug-imbalance-on-pairs-and-interfaces.md)
- [After a lost disk an agent waited for lists that its region cannot have](bug-impossible-lists-awaited.md)
- [An outage that could not be held to 0.01 MW was published as checked](bug-imprecise-outage-counted-as-checked.md)
- [An incident's page named the company that had taken the liar's place](bug-incident-names-the-successor.md)
- [A region bid equipment that it had taken over at the base case's figures](bug-inputs-stayed-with-the-former-owner.md)
- [A stand-in limited an interface that had left the map](bug-interface-off-the-map.md)
- [An amendment that redrew an interface left honest regions out for good](bug-interface-redrawn.md)
- [Agents sealed a contingency that does not exist](bug-invented-contingency.md)
- [Islands that only a held region feeds were short once they are joined](bug-joined-islands-a-few-watts-short.md)
- [Replica keys that had just been retired still counted, until the next outcome](bug-keys-just-retired.md)
- [An old disk counted past a note that came late](bug-late-note-masked.md)
- [In a star, a refusal without the agents could come after the deadline](bug-late-refusal-in-a-star.md)
- [A late request was told that loads had been lost](bug-late-request-told-of-a-loss.md)
- [An old folder confirmed a late retry of inputs that were not used](bug-late-retry-on-an-old-folder.md)
- [A late retry passed for a restatement](bug-late-retry-restated.md)
- [An agent that had never run was told that it might have lost inputs](bug-late-starter-doubted.md)
- [Word that nothing had changed got 204 after its interval had opened](bug-late-word-of-no-change.md)
- [A leader's pace could spend a slow machine's allowance](bug-leaders-pace.md)
- [The check of the promises excused failures that the promises do not](bug-lenient-check.md)
- [A leader could keep an agent from showing a lie until the round was certified](bug-lie-behind-a-flood.md)
- [A lie that arrived as its turn ended was named a round late](bug-lie-once-named-a-round-late.md)
- [Replicas that all lie can price a line that is not full, in a region with a tuned capacitor](bug-line-priced-beside-a-capacitor.md)
- [A line that was nearly a bridge had an honest neighbour left out](bug-line-that-is-nearly-a-bridge.md)
- [Routine loads brought an agent back without its lost outages](bug-loads-alone-mend-a-loss.md)
- [A forged lock on a refusal that only one replica signed stopped the pool](bug-lock-that-one-replica-vouches-for.md)
- [An agent that pretended to audit had the interval refused](bug-long-audits-not-in-the-sum.md)
- [Under hard limits, a long chain of overlapping absences had an interval refused](bug-long-chain-of-absences.md)
- [A long schedule kept the agent from opening an interval, and from starting](bug-long-schedule.md)
- [A loop that resonated inside a region overloaded a line in silence](bug-loop-that-resonates-inside-a-region.md)
- [An agent sealed an open interval though it had learned that its inputs were old](bug-loss-found-while-open.md)
- [Inputs that an old disk lost before any bid had used them were passed over](bug-lost-before-any-bid.md)
- [A machine that a RAW file had switched off by its bus was dispatched](bug-machine-at-a-load-bus.md)
- [One capacitor magnifies an island's last watts in two stages](bug-magnified-in-two-stages.md)
- [A `market.json` that gave a price twice was read as the last](bug-market-key-given-twice.md)
- [With negative loads, the mean price lay outside all prices](bug-mean-price.md)
- [Members could disagree on a network outside the pool, and nobody was told](bug-members-differ-on-outside.md)
- [A moved replica that missed its amendment never rejoined](bug-moved-replica-missed-its-amendment.md)
- [An agent whose disk was full as the replicas' keys changed never recovered](bug-mute-links-after-a-full-disk.md)
- [No alert fired for an undispatched region](bug-no-alert-for-an-undispatched-region.md)
- [Word that no load had changed passed for the loads that were lost](bug-no-change-mended-a-loss.md)
- [Once the pool hurried, a region had no time to read what others sent it](bug-no-time-to-read.md)
- [A list that was `null` got 204, and called old loads fresh](bug-null-list-called-loads-fresh.md)
- [Rows in an Octave block comment became branches](bug-octave-comment.md)
- [An offer for a unit that is out of service was confirmed, and did nothing](bug-offer-for-dead-unit.md)
- [After a takeover, an old bid was made again with the new equipment](bug-old-bid-over-new-equipment.md)
- [An old disk passed for whole if the date of the inputs had stood still](bug-old-disk-same-date.md)
- [Replicas that all started on old disks answered reads before an agent was heard](bug-old-disks-answer-before-an-agent-is-heard.md)
- [Replicas on old disks passed over what every agent showed them](bug-old-disks-passed-over-the-agents.md)
- [Replicas that all started on old disks refused saved intervals if the agents stayed away](bug-old-disks-refuse-without-the-agents.md)
- [Old dispatches were shown with today's names](bug-old-dispatches-with-new-names.md)
- [Restored files passed for the inputs that were lost](bug-old-files-restate.md)
- [An agent with an old folder confirmed inputs for an interval that it had sealed](bug-old-folder-takes-inputs.md)
- [Old loads were published as fresh](bug-old-loads-called-fresh.md)
- [A line that came back to its former owner brought back its old outage](bug-old-outage-comes-back.md)
- [After the upgrade, an honest agent's result of format 1 could convict it](bug-old-result-listed-anew.md)
- [An honest leader's old rounds convicted it, once the rules had changed](bug-old-rounds-held-to-new-rules.md)
- [A network that magnifies only a hundred times was turned away](bug-one-loop-counted-twice.md)
- [Breakers side by side in an outside network counted as one](bug-outside-breakers.md)
- [An outside island behind an open tie brought the pool an import that nobody had scheduled](bug-outside-island-behind-an-open-tie.md)
- [An agent bid a model of the outside that was not the enrolled one](bug-outside-model-not-enrolled.md)
- [`tieline status` gave a crossed interface's overload twice](bug-overload-shown-twice.md)
- [An interface whose limits cross was listed with more overload than any region suffered](bug-overstated-crossing.md)
- [A member's bus kept its own load when it became a gateway](bug-own-bus-became-a-gateway.md)
- [Retired keys could commit a refusal that only one replica had confirmed](bug-own-lock-vouches-for-retired-keys.md)
- [A pair in a third region's name was checked by nobody](bug-ownerless-pair.md)
- [A padded brief kept an agent computing for over a minute](bug-padded-brief-held-an-agent.md)
- [Witnesses compared only part of a central solve](bug-padded-central-solve.md)
- [Pairs that came into view a few at a time used up the central solve](bug-pairs-that-come-a-few-at-a-time.md)
- [A panic in a witness's check stopped its replica](bug-panic-in-a-check-stopped-its-replica.md)
- [The pool waited out an agent's patience until no dispatch could be made without it](bug-patience-past-the-last-moment.md)
- [A stand-in dropped its priced lines beyond the worst 200](bug-priced-lines-beyond-two-hundred.md)
- [The loss of an absent region's line stopped counting, though it had a price](bug-priced-outage-of-an-absent-region.md)
- [A forged proof crashed every replica and client that read it](bug-proof-panicked-its-readers.md)
- [Witnesses rejected a true proof of infeasibility that weighed many pairs of one line](bug-proof-that-weighs-many-pairs.md)
- [A proof of 5 MB took 5 GB to check, at every start](bug-proof-took-gigabytes.md)
- [Two dispatches could be saved for one interval when regions joined or left](bug-quorums-of-two-rosters.md)
- [Load that rises by exactly a ramp limit can get the shortage price, or a refusal](bug-ramp-from-the-watts.md)
- [A region that had been undispatched came back with no ramp limits](bug-ramp-lost-while-undispatched.md)
- [A generator that changed owner was dispatched outside its ramp window](bug-ramp-lost-with-owner.md)
- [An emptied replica was ready before it had its notes back](bug-ready-before-its-notes.md)
- [A refusal came after the deadline](bug-refusal-after-the-deadline.md)
- [A liar that completed a refusal at an agent, just as keys changed, stopped the pool](bug-refusal-completed-at-an-agent.md)
- [A liar that completed a refusal at one replica, just as keys changed, stopped the pool](bug-refusal-completed-at-one-replica.md)
- [A refusal that one replica of five had committed stopped the pool when keys changed](bug-refusal-held-by-one-replica.md)
- [Agents that had restarted put off a refusal until long after the deadline](bug-refusal-put-off.md)
- [The client waited half a minute for silent replicas before it gave a refusal](bug-refusal-waited-for-silent-replicas.md)
- [A liar could make a replica's list of refusals grow without end](bug-refusals-without-a-bound.md)
- [The watts by which limits give way can move a price by more than a cent](bug-relaxed-prices.md)
- [A row of a file passed to other equipment that had taken its number](bug-renumbered-rows.md)
- [After a case got a new row, each unit ramped from another's set point](bug-renumbered-units-swapped-set-points.md)
- [A replica that adopted an older lock was never released after a change of keys](bug-replica-adopts-an-older-lock.md)
- [Agents that started during a leap of every clock took the running replicas with them](bug-replicas-followed-agents-into-a-leap.md)
- [A port that had just been reserved could be in use](bug-reserved-port-held-by-a-child.md)
- [A region is left out if its capacitor resonates with its boundary held](bug-resonance-with-the-boundary-held.md)
- [A replica that restarted before its move was amended could not be reached](bug-restart-before-a-move.md)
- [A restart before new equipment was amended left the region out](bug-restart-before-new-equipment.md)
- [A plain restart made an agent forget that its inputs had been sent again](bug-restart-forgets-restatement.md)
- [A restart reopened the inputs of a sealed interval](bug-restart-reopens-inputs.md)
- [Retired keys could refuse saved intervals at a replica that had missed them](bug-retired-keys-refuse-what-was-missed.md)
- [Retired replica keys could forge a refusal that parties and readers believed](bug-retired-keys.md)
- [A party kept the memos of every roster, and the headers of every key](bug-retired-rosters-kept-their-memos.md)
- [The old offers of a retired unit kept all later files out](bug-retired-units-old-offers.md)
- [A region that left the pool and came back with an old folder bid without confirmed inputs](bug-return-with-an-old-folder.md)
- [A change of keys made running replicas wait for the agents, and `status` gave a false reason](bug-rotation-loses-the-anchor.md)
- [Rounding in a region's own prices had a feasible interval refused](bug-rounded-pulls.md)
- [Rounded outputs broke a limit beside a capacitor, and its honest region was left out](bug-rounding-beside-a-large-factor.md)
- [With two disks lost, the runbook forbade the only way out](bug-runbook-forbade-the-second-rebuild.md)
- [A second file for the coming interval was not held to the jump](bug-second-file-skipped-the-jump.md)
- [Replicas went on serving a second history after the agents had returned with the first](bug-second-history-still-served.md)
- [Restored replicas refused intervals that had been saved](bug-second-history.md)
- [Beside a series capacitor, the bus prices did not follow from the published shadow prices](bug-shadow-price-with-too-few-decimals.md)
- [An agent left out the overloads of its ties that start in a neighbour](bug-shared-overloads-left-out.md)
- [A RAW phase shifter with its control off was given the wrong impedance](bug-shifter-held-at-one-angle.md)
- [Drills with a deadline of 4 s had their first interval refused](bug-short-drills-crowded-out.md)
- [`tieline export` printed a shorter table than was asked for, and succeeded](bug-short-export.md)
- [At a deadline of 20 s, a region that was a second slow was left out](bug-slow-region-out-at-a-short-deadline.md)
- [A slow region that restarted was left out](bug-slow-restart.md)
- [A replica on a snapshot, or a liar, could hide an agent's loss](bug-snapshot-hides-a-loss.md)
- [`tieline solve` saved a dispatch that overloaded a loop of cancelling lines](bug-solve-overloaded-a-loop-that-cancels.md)
- [A leader could split one price among more pairs than a region may list](bug-split-price.md)
- [In a star with the agents away, nothing was refused once a spoke had restarted](bug-spoke-restarts-in-a-star.md)
- [A replica objected that the first leader had restarted, when it had not](bug-stale-status-deposed-a-leader.md)
- [A very large stand-in was fetched again for every dispatch](bug-stand-in-fetched-for-every-dispatch.md)
- [A stand-in could stop the pool once others opened a tie](bug-stand-in-tuned-to-the-bound-on-angles.md)
- [With the agents away and one line between replicas down, nothing was ever refused](bug-star-never-refuses.md)
- [Under ADMM a leader could steer outputs, shortages and prices](bug-steered-admm.md)
- [A replica signed a thief's view change again under the next roster](bug-stolen-view-change-signed-again.md)
- [A real agent whose clock had stood still did not follow its correction](bug-stored-outcome-bore-out-a-clock.md)
- [A running agent that missed a rotation of its own key and the replicas' never came back](bug-stranded-by-a-rotation.md)
- [Strangers behind a reverse proxy could read a replica with no token](bug-strangers-behind-a-proxy.md)
- [A browser's stream skipped outcomes if its link dropped before the first event](bug-stream-gap-before-first-event.md)
- [A successor's agent bid the old pool's inputs as fresh](bug-successor-takes-old-inputs.md)
- [A small message took seconds to reject, and so stopped the pool](bug-sums-costly-to-hash.md)
- [`pool consent` signed a draft that was swapped after it had been read](bug-swapped-draft.md)
- [An upgrade hid a takeover](bug-takeover-hidden-by-an-upgrade.md)
- [A test of the console could miss a link on a page that was changing](bug-test-clicked-beside-a-moving-link.md)
- [The test of an impostor at a replica's address panicked now and then](bug-test-impostor-accepted-once.md)
- [The test of an impostor passed without the check that it is named for](bug-test-impostor-proved-nothing.md)
- [A drill's attacker was named before its fault had begun](bug-test-impostor-signed-twice.md)
- [Tests on the wall clock made their own last region late](bug-test-made-the-last-region-late.md)
- [The test of a silent founder took a refusal that named the region for one that did not](bug-test-missed-a-name-in-a-list.md)
- [The client's test of paged amendments ran out of time](bug-test-of-paging-ran-out-of-time.md)
- [A test's dead replica answered](bug-test-port-taken-by-another.md)
- [The test of a usurper failed now and then, though the usurper had lost the lead](bug-test-took-an-objection-for-a-lost-lead.md)
- [The client's tests of forks ordered the replicas by a sleep](bug-tests-of-forks-raced.md)
- [A tie could be taken out of an interface](bug-tie-out-of-an-interface.md)
- [Retired keys could sign a true refusal again, in the last turn](bug-true-refusal-in-a-false-turn.md)
- [A true step in the files never got in while another desk spoke](bug-true-step-in-files-never-got-in.md)
- [A leader could choose between two full limits that rounding cannot tell apart](bug-two-full-limits.md)
- [Two loops with series capacitors, each within its bound, overloaded a line between them](bug-two-loops-that-multiply.md)
- [A stand-in that gave one line two ratings stopped the central solve](bug-two-ratings-in-a-stand-in.md)
- [Outages that were not guarded against were published as checked, or as splitting an island](bug-unchecked-outages-published-as-checked.md)
- [An answer to a round that nobody had checked crashed the witnesses](bug-unchecked-round-panicked-witnesses.md)
- [Taking a request back uncovered a row that was beyond a bound](bug-uncovered-row-beyond-a-bound.md)
- [An undispatched region did not notice that it had lost its inputs](bug-undispatched-forgets.md)
- [The overload of a tie or an interface could go unlisted](bug-unlisted-tie-overload.md)
- [Auditors passed a curtailment for which the pool has no price](bug-unpriced-curtailment.md)
- [Replaced disks kept a healthy region out while one replica was down](bug-unsure-replicas-kept-a-region-out.md)
- [Replicas that all lie could choose between twin circuits under N-1](bug-unwitnessed-twins.md)
- [`tieline up` printed nothing once its replicas set `read_tokens`](bug-up-without-tokens.md)
- [Inputs from just before the upgrade had no note](bug-upgrade-leaves-no-note.md)
- [After an upgrade, an agent took its whole disk for an old one](bug-upgrade-taken-for-lost-inputs.md)
- [A replica whose URL was listed twice counted as a majority](bug-url-listed-twice.md)
- [A file or folder that had gone cancelled its outages in silence](bug-vanished-files.md)
- [View changes that were signed years apart added up for an empty disk](bug-view-changes-of-different-years.md)
- [`Await` and `Watch` waited for ever at replicas that had moved](bug-wait-at-old-addresses.md)
- [An agent with a whole disk waited for its inputs again after an amendment](bug-whole-disk-doubted.md)
- [A leader could move money within what witnesses allow for rounding](bug-widened-allowance.md)
