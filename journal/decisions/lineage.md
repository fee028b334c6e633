# When a folder's file may replace the vault's

A folder may hold a generation that never reached the vault, and that is above one which another folder has confirmed since. The options were reasoned about, and only the last was built.

- **The highest wins.** That undid confirmed edits.
- **Only an equal one counts.** A vault that has lost writes would then undo a folder's confirmed `region.json`.
- **Order up to what the vault is known to have held, and equality above that.** This was chosen: see `folder.Lineage`.

The clock still names a generation, so that what follows a loss is above what was lost, and so that a program of format 3 can go on from it.
