# A rerun may differ if a held region was unguarded (open)

**How it showed.** It has not been seen in a run.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** Whether a stand-in is absurd depends on the angles that it signed, and [no export has those](../../decisions/statements.md).

**Cure.** None has been tried. The rerun could take the mark from the dispatch.

**Test.** None. It needs a region that is absurd by its angles alone and also stalls the central solve, and we have built none.
