# The check of the promises excused failures that the promises do not

**How it showed.** A review of `check/` found that it would pass a region left out after a fault of just over 2 s, though the patience is 5 s. It would pass a refusal after which all voters had been back for 25 s.
It stopped comparing prices at the first absence, judged no turn of an interval with any outage, and never looked at what the replicas' disks held at the end of a drill.

**Found by.** The review of 582b9f50.

**Cause.** Each excuse was drawn wide, to be safe from false alarms. One was for a short wait for a region that was gone before the opening, which the pool no longer has.

**Fix.** An absence needs a lie, a fault with no set end, or time away since the opening that comes within 1.5 s of the patience. A lack of voters excuses no refusal if it left 20 s unbroken in which to save.
Without ramps, every dispatch that covers all regions is compared with `tieline solve`. A turn is let off only for faults that touch it, and not for a replica that stays away while a majority is sound.
The new check `ledgers_hold_it_all` audits the disks.
`--strict` also compares prices under ADMM and after an absence. `--hazards` races inputs, cuts power, puts whole folders back and sets clocks wrong, none of which a drill does.

**Test.** `check/run --doctored` has five more forgeries, one for each of the first five. On the program of 582b9f50, the hazards `racing-inputs`, `power-cuts` and `wrong-clocks` fail, each by a bug that has since been fixed.

**Cost.** None in the product. Each seed takes one more audit of each replica's ledger.
