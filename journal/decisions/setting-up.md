# Founding and amending a pool without sharing secrets

## The problem

Forty companies that do not trust each other must agree on one `pool.json`, and change it later. A
private key or an offer may never leave its owner, and the clerk who collects files may be hostile.

## What was chosen, and what was not

**Files, not a ceremony server.** Enrolments, amendments and consents are small signed files that any
channel can carry. A server would be one more thing to trust, and would be down exactly when an
amendment is needed most: a dead replica, or a barred one. The same consents serve a running pool and
a stopped one.

**The fingerprint is typed in, not prompted for.** "Is this right? y/n" gets a yes. `pool confirm`
wants all 64 digits, and does not print the file's own when they differ.

**One consent for each version, written down first.** Two quorums share an honest operator only if
that operator signs once. The record lies beside the keys, not in `data`, which the design allows to
be lost or rolled back. The cost: drafts that split the vote block that version until people sort it
out (the runbook says how). Consents that expire would avoid that, but make safety depend on clocks.

**`rotate` always makes new keys,** also for a mere change of address. Otherwise two enrolments signed
by one key would exist, and a proposer could bring back the older.

**An amendment is described by comparing rosters,** not by reading its fields or its stated reason.

**`--found` is explicit, and refused** to a replica whose key is not in the founding roster, or that
has confirmed before. Leaving it out at a founder's first confirmation is an error too, since the pool
would otherwise wait in silence.

**A port is reserved by holding the UDP port of the same number.** Binding port 0 and closing it leaves
the port free for anyone while a killed child restarts. Lock files outlive a crash; a socket does not.

## Measured

`Init` syncs every file, 32 parties at a time. For 4,000 regions it took 2.6 s, reading the pool back
included (`BenchmarkInit4000Regions`, one run on a shared 32-core machine), so no unsynced variant
was built.

## What attacking `pool` found

No forged roster or amendment was accepted. Five lesser things were, and now have tests: a retired
key could be enrolled again under another party's name; a name that is not UTF-8 could be signed, but
was rewritten by JSON into a `pool.json` that no longer verified; text after the end of `pool.json`
was ignored; a huge start or period overflowed; and `Found` panicked on a nil member.

## A wrong turn

The guide's case was first put in `docs/`, which is a Go package. Go takes a `.m` file for
Objective-C, and the build failed. It lives in `deploy/`.

## The details, in format 3

`tieline` checks each member's keys and proofs, unless it is given a fingerprint that was confirmed before. A folder that has confirmed takes no other pool.

Agents check that the quorums of two rosters share a correct agent. Readers do not check this, since a pool that has stopped may lack its old quorum and must still be amended.

After a rotation, an agent takes the old seed out of `keys.json`, or does so at its next start if its `pool.json` is outside its folder. A party takes its keys from the credentials
`PARTY.keys.1`, `PARTY.keys.2` and so on in `$CREDENTIALS_DIRECTORY`, and then from `keys.json` if that exists. `backup` and `restore` need none.

**A replica that moves.** Until its own `pool.json` has the amendment, a replica that starts listens both where it did before and at its new places,
so one that missed the amendment still learns of it.

**Backups.** Each `backup` reads the whole of the earlier one, and mends it from the ledger or fails. `restore` brings back all that is intact and names any damage, which the replica then has repaired.
A disk that was put back by other means than `tieline restore` has no mark to say so. Such a replica serves the history that it has, but refuses nothing until the agents have vouched for that.
To back up an agent hourly, copy the replica's unit and give it the agent's user and folders.

**New equipment.** `propose` and `consent` refuse a roster in which they can see that a unit has taken another's number. Until the change the agent holds both networks, and checks each input against that of its own interval.
A region that is absent meanwhile is still held if it has only gained equipment.

**A successor** takes only each `region.json` along, since `inputs` goes by the old pool's intervals, and an agent will not start on another pool's `inputs/accepted`.
