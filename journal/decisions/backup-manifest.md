# A backup lists what it holds

## The problem

A vault's entry that is damaged reads as missing, and entries are often missing for good reasons: a replica drops old ones, a crash tears one, and a lying agent names one that it never sent.

## Options

| option | finds a lost file or slot | false alarms |
| --- | --- | --- |
| Fail on a slot that is used and cannot be read | no | for ever, after a power cut tears a write |
| Fail unless each chain is whole | yes | at each expiry, and whenever an agent likes |
| **List the backup's entries and last interval** | yes | none |

Only the last was built. A party's own folder has no list. There an entry is damaged if it has left a trace, in a slot or in the log, *and* a later entry or a note names it.
That misses the last entry of a chain that was given up. The same rule, with the notes, serves for a backup that an earlier program made, until it is next added to.

An entry that is whole nowhere makes every later backup into that folder fail, though each copies all the rest. We chose that over a backup that succeeds with a hole.
