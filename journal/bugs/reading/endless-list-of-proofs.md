# One replica could make a client check and keep proofs without end

**How it showed.** By reading, and then with replicas that listed 100 genuine proofs against one key. `Client.Proofs` fetched, checked and kept them all. A list may name tens of thousands, and while another replica is down the client waits for the liar's.

**Found by.** A reader of the code.

**Cause.** Only proofs that failed were counted. The holder of a key can sign any number against itself that hold.

**Fix.** An honest replica keeps one proof for each key. The client gives up on a list once it has had more repeats than the pool has members, and returns what it has with an error.

**Test.** `TestAReplicaCannotMakeAClientCheckProofsWithoutEnd`.

**Cost.** None.
