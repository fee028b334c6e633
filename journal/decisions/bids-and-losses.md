# Finding a past bid, and telling a loss

## Finding a past bid

An agent's disk may hold several chains of writes. A run can end with writes that no replica took, and an enrolment can begin the vault anew. The bids in all of them were made.

| option | for | against |
| --- | --- | --- |
| Put the index in backups, and add the last bids to it | Small | Backups that exist stay broken, and a cache becomes data |
| Rebuild the index from every chain | One read for each interval | A scan of years after each restore, with 503 meanwhile |
| **Bisect the volumes** | No index to keep true | About 20 writes are opened among a million |

We bisect. Runs are numbered in the order of time, and a run writes only once it has caught up. So the last opened interval, which every write states, never falls by more than one from a write to the next.
A read goes forward from there to the first write that pruned the interval, and takes the last write of each chain on the way.

Where chains disagree, a bid counts if its chain went on to a later interval, since no run does that before it has held the bid to the outcome. So only a lost bid needs its commitment stored.
We first stored one for every interval, at 41 bytes each, and that overfilled the smallest vault in the tests.

An agent that is down from its seal until its region is undispatched never sees that commitment. It keeps each bid that may have been saved, or if it had written none it makes one from its inputs.
A read of that interval then fetches the verified outcome, as the console does, and opens the bid and the salt that match. If no replica's API answers, it gives the likeliest.

## Telling a loss

Inputs are lost just when the vault lacks a change that was confirmed. The vault counts its changes, and `inputs.count` in the folder has how many were confirmed. A standby lacks that file's newest state, so the count must also be in what the pool saves.

| option | against |
| --- | --- |
| Bid only what is confirmed | A trip would not be bid while the vault takes no writes |
| Trust the vault unless the folder objects | An old vault would pass at a standby, where it is noticed today |
| Announce each large write in a small one | A round trip more for each, and no help for a lost plan |
| A new field in the signed part | Every outside verifier would have to change |
| **Derive the salt from the count** | A search, if a change is on its way |

To a verifier a salt is any 32 bytes. A later run tries the counts from its vault's downwards, so a vault with fewer changes cannot make the commitment.
If the bid may have an unconfirmed change, no vault can make it. The agent then varies the salt until the commitment states the count's last 7, 11 or 16 bits, under a secret mask. Any other commitment is made to state nothing, in four tries.
A vault is judged only if it was written in the bid's era of 16 intervals or the last, and the bits cover every change since. So no old vault passes by chance: `TestNoOldVaultPassesByChance`.

We first matched 16 bits of a hash, which let an old vault pass once in 8,192 times, and took 65,536 tries. That was too slow to do on demand. Now it takes 512 tries for up to 64 changes in two eras, 8,192 for up to 1,024, and 262,144 beyond.

What is left:

- Under a roster of format 3 the salt is plain, since 55123b86 must be able to open the bid. Only the folder's mark serves there.
- If the folder and every replica go back together, nothing can show the changes since the last dispatch.
