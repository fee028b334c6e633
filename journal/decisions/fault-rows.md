# What each fault adds to an interval

**The problem.** Every row of the table of faults missed its limit. We traced each in the simulator, at 40 ms round trips, and in drills of 40 agents and 2,000 buses on three cores.

| fault | added in the simulator | now | why it stays |
| --- | --- | --- | --- |
| a leader dies while it sends a round | 0.32 s | 0.08 | the view change and the handshake |
| the next leader is cut off, over twelve rounds | 0.26 s | 0.06 | it takes 0.25 s to miss a heartbeat |
| any other replica is away | 0 | 0 | |
| a region is 500 ms late | 1.46 s | 1.46 | its opening, its result and its share of the seal come one after another |
| a region stays down | 1.74 s in all | the same | 1.5 s of waiting, the final round with an audit, and the confirming round |

## What changed

- **A new leader gave a whole grace to a round that a dead one had half sent.** Once that leader has hung up, the grace now ends when every agent is in the new turn. In a drill the next round came 0.07 s after the view change, where it was 0.27.
  A liar can hang up on purpose, with a lie still on its way. But it could always skip the grace, by sending everyone the true header first.
- **The second witness waited a second before it made certificates,** and until then each went by the leader. It now begins after 0.25 s and the slack.
- **A new leader [repeats a closing round](../bugs/consensus/long-jobs-and-a-deserter.md)** without a solve or a check.

## What lost

| option | why not |
| --- | --- |
| [Run rounds without a region whose opening is late](fault-rows/rounds-before-the-opening.patch). | Built. Over twelve intervals, each with another straggler, the mean went from 2.32 s to 2.36. Calm ones gained up to 0.26 s, and shortages lost up to 0.63. |
| Draw small absent regions by chance, as large ones are. | Of 400 agents 20 would audit, at 5.5 ms each for 119 buses, which saves about 0.065 s on 32 cores. But the audit of a single small region would no longer be certain. |
| Send auditors the stand-in during the wait. | By a profile, 63% of an audit needs the dispatch. So does its round trip. |
| Send the dispatch during the wait, and have the agents keep their shares until the leader vouches too. | It would save about 0.25 s. It changes the signer and its model, so we did not build it. |

**A wrong guess.** We expected a replica's absence to cost a timeout. It adds almost nothing, and its row is slow because the calm interval is.
