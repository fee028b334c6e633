# The manual did not say that a vault that goes back keeps its region out

**How it showed.** After `rotate --vault-from` an entry that was older than a saved bid's inputs, the region sat out until all its lists were sent again. The procedure said only to amend the pool.

**Found by.** A test of the operator's tools.

**Cause.** The step was missing from [the procedure](../../../docs/vault.md#keys). The agent is right to sit out: it has lost inputs that were confirmed, and nothing says which of them were the thief's.

**Fix.** The procedure has the step.

**Test.** None, since the program is unchanged.

**Cost.** None.
