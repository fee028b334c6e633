# Testing faults under both methods

## The problem

With bids, a warm interval in the simulator takes one round and the final one, where it took five or more. Five of
the simulator's tests then failed, four because a fault set for round 2 or 3 never struck. Those were the easy ones.
A test whose attack no longer has anything to attack goes on passing, and plain rounds would hardly have been tested at all.

## Options

| option | result |
| --- | --- |
| Play each scenario twice, inside the helper that plays it | Not built. Many tests compare a run with a clean one, or count things in a closure, and each would have had to be rewritten. |
| Hold every interval for ten rounds | Not built. The short interval is the one that pools will run, and no test would have seen it. |
| **Run the whole test binary once for each method** | No test needs to know, and a new one gets both. The simulator's long tests take 983 s of processor time, and 499 s with plain rounds alone. |

Under bids, a scenario that names a round is held until that round. A random campaign is not held: a fault whose round
does not come strikes in the final round, as in a drill. Campaigns draw the method, the window and amendments
that change the method from random numbers of their own, so each seed keeps its faults.

## Did the attacks still bite?

We counted the messages that each attacker altered under each method, and compared the statements that the two runs covered.

- One test passed under bids although its two liars altered nothing: they were waiting for round 2. It is now held
  for three rounds, and demands that the leader be caught.
- The drill's double signer and usurper, set for round 2, were only ever played in the final round. They now also start in round 1.
- An impostor started cold, so it made every interval long and did not bid until its seventh report. In the simulator it now
  starts from the dispatch in force, as its core does. In a drill it still starts cold.

## Rigged bids

`internal/lab/sim/rigging.go` has 24 agents and 3 leaders that rig the bids. We removed seven of the product's checks in turn, and a test
failed each time, but for one: without the fall back to plain rounds the pool still ended with a central solve, and the
test took that for a plain report. It now tells them apart.

3,000 seeds of that campaign and 3,600 of each of the other four found no fault in the product.

## What we got wrong

- A witness on a line of 300 bytes a second "never caught up", which looked like a fault of the product. It was the simulator's,
  under either method. Bytes that were queued during the fault kept its pace after it had ended, for over 20 s. A line that
  is widened now passes its queue at the new rate, and the witness has the same 10 s to catch up.
- The referee took a needless request for plain rounds for a skewed update, and wanted the leader named. Nobody can prove that a
  leader's clearing did not fail, so such a leader only loses its turn. The referee still demands that the request never be
  certified, unless the time for bidding is up, which one seed in 1,500 reached.
