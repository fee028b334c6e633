# The check of upgrades lost its ports to another pool

**How it showed.** One CI run failed with "locked, from format 1: it never happened that interval 9 was committed". It kept no logs.

**Cause.** The scenes start the folders that an old drill left, on that drill's ports. Its claims on them had ended with it, so any pool on the machine could take them while the parties were stopped for the upgrade.
A party then could not listen, and exited, and the other pool's party answered `/livez` in its place.

We first suspected the protocol: a lock that only one replica holds, or the order of starting. Some 300 starts, with the cut at other moments and in shuffled orders, failed once.
That failure had the same message, and its logs showed four agents whose ports were in use. We infer that CI's was the same.

**Cure.** The script claims the drill's ports for its whole run, as `launch.FreePorts` does, and the scene on the clock uses ports below that function's range. A failure now prints the end of each log. No demand or time limit changed.
