# An agent whose disk was full as the replicas' keys changed never recovered

**How it showed.** An agent's disk took no writes while all three replicas were given new keys and restarted. Once the disk worked again the agent said that it was connected, but it was left out of every interval until somebody restarted it.

**Found by.** A tester of the core, on real processes.

**Cause.** Links go by a new roster as soon as the machine has it, before it is stored. The write failed, and the machine went back to the old roster. The links that had been made meanwhile stayed open, but all that came on them was dropped, the amendment included.

**Fix.** A party whose links have gone by another roster matches them to the stored one again. The agent then dials afresh, and learns of the amendment by a visit.

**Test.** `TestAnAgentWhoseDiskWasFullAsTheReplicasKeysChangedComesBack`.

**Cost.** None.
