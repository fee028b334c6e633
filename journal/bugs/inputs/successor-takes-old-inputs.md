# A successor's agent bid the old pool's inputs as fresh

**How it showed.** An operator copied its `inputs` folder into its new folder for a successor pool. The agent turned new inputs away as too late, and sat out until the new pool reached the old one's last interval.
It then bid the old pool's loads, published as fresh.

**Found by.** A tester, on real processes.

**Cause.** Inputs are stored under the numbers of their intervals, which every pool counts from 1. The store did not say which pool it was of, and the guide said to keep "each operator's own files".

**Fix.** The store holds the pool's fingerprint, and an agent does not start on another's. The guide says not to copy the folder.

**Test.** `TestAnAgentDoesNotStartOnAnotherPoolsInputs`.

**Cost.** One more write at an agent's first start. A store that this program has never opened names no pool, and is taken for the first that opens it. CSV files name none either, so copying those alone is not noticed.
