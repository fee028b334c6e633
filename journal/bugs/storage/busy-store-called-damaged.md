# A backup called a busy replica's state damaged

**How it showed.** While feeds sent some 100 requests a second, 22 of 1,267 runs of `backup` and `audit` said that a healthy replica's state was damaged.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A store has a mark that says how much of it was confirmed. The reader took the file's size first and the mark last, so a write between the two looked like a loss. Three tries had been enough until each note of an agent's inputs became a write.

**Fix.** The mark is read first.

**Test.** `TestAStoreThatIsWrittenWhileItIsReadIsNotCalledDamaged`.

**Cost.** None.
