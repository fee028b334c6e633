# An agent never read a file that `cp -p` had replaced

**How it showed.** An operator put a prepared `outages.csv` in place with `cp -p`. It had the size and the date of the one before. The pool went on sealing 90 MW over the open tie, and the agent reported no problem.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** An agent looks for a change in a file's size, date, inode, mode and owner. That command keeps them all.

**Fix.** It also looks at the time at which the kernel last changed the file, which no tool can set.

**Test.** `TestAFileThatIsOverwrittenWithItsSizeAndDateKeptIsRead`.

**Cost.** None. A file system that does not keep that time is no better off than before.
