# An agent whose disk was full confirmed inputs of which no note went out

**How it showed.** Every replica was up and linked, and the agent's volume was full. A request got 204. The folder was then restored from a backup, the agent found nothing missing,
and its region was dispatched with 325 MW of load where 345 MW had been confirmed.

**Found by.** A tester, on real processes.

**Cause.** The small write of the inputs still fitted in the last block of their file, while the agent's other store took nothing. An agent that cannot store sends nothing, so no note left it.
The request took that for silent replicas, and stopped waiting for them.

**Fix.** [A change is confirmed only once a majority of the replicas have its note](confirmed-alone-and-lost.md), whatever keeps it from them.

**Test.** `TestAnOutageIsNotConfirmedIfAFullDiskKeepsItsNoteFromGoingOut`.

**Cost.** None beyond that of the rule.
