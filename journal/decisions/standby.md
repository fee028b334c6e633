# Moving to a standby

**The problem.** Moving an agent meant restoring its folder and starting it, on the operator's word that the old machine was off. If it was not, the two copies displaced each other's links and outbid each other's claims for ever, and both voted.
A draft in which standbys took over by themselves saved two dispatches behind one partition. [docs/vault.md](../../docs/vault.md#one-live-copy) has the design. Options without figures were reasoned about and not built.

## Is the old copy running?

| option | why not |
| --- | --- |
| Decline if any replica says so | One liar blocks every move, for ever. |
| Decline if a majority say so | A liar and one replica behind a partition hide a copy that the third hears. |
| Link as usual, and watch the claims | A replica keeps one link for each party, so a move that is declined would still cut the running copy off. |
| **The old copy signs a fresh number, passed on from a visit** | |

The answer comes from the agent's loop, since only its signer signs. A copy that is busy for longer than the wait is missed, and then stopped by the term.

## The partition

The roll call does nothing against the draft's attack, since that side hears no old copy. We first meant to leave it to the operator's word. But a claim already needs all the replicas or a quorum of the agents, and the attack passed that only because
the two standbys echoed each other's marks. With their echoes withheld that side commits nothing, and with `--old-copy-is-off` it does: `TestStandbysThatTakeOverBehindAPartitionSaveNoSecondDispatch` plays both.
The price is that two regions of four which lose their centres together with a replica need that flag.

This stops any one partition. It does not stop a network that isolates old copies one at a time with a liar and one replica, and then moves a third agent over to them. For that each vote would have to name every agent's term, which we did not build.

## Stopping the old copy

| option | why not |
| --- | --- |
| Stop on any later claim | A liar keeps the claim of a dead run whose clock was ahead, or of a move that was given up, and stops an honest agent with it. |
| A term among the vault's encrypted keys | The old copy must win the vault to read it, which takes the live one out of its interval. |
| A new signed message | It would need its own storage, gossip and backup. Notes have those. |
| **A term in each note, taken once the claim is confirmed** | |

The term is the claim's run and not a count, so that two standbys cannot take the same one. Replicas pass over an old copy's offers, but not its notes in gossip: if they disagreed on which notes count, no inventory would settle.

## Figures

From the loss of the old machine until the standby is ready. The simulated pool has the default patience of 5 s. The real one has seven agents that keep writing, and a patience of 1 s, on three cores.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| Simulated, power cut | 2.7 s | 2.8 s |
| The same, while a minority of the replicas withhold everything | 3.0 s | 3.4 s |
| Real, process killed | 0.08 s | 0.10 s |
| Real, process frozen | 0.57 s | 0.72 s |
| Real, killed together with a replica | 0.95 s | 0.95 s |

Half of the patience is the wait for an old copy that may only be slow.

## The details, in format 3

`tieline takeover` has three guards against two live copies of an agent.

1. **It calls the roll.** Each replica passes a fresh number to the running copy, if it has a link to one. A signed answer through any replica makes the standby decline. Silence is waited for half the patience, once a majority have been asked.
2. **It votes only once its claim is confirmed,** and until then echoes no marks. So it needs every replica, or a majority with a quorum of the *other* agents, and standbys cannot give a quorum to one side of a partition.
   `--old-copy-is-off` lets it echo, as it also does in a pool whose quorum is every agent.
3. **It stops the old copy.** The run of that claim becomes the copy's **term**, which is in its `site.json` and in all its notes. A copy that is shown a note of a later term stops, and marks its folder as a standby.

A liar can forge neither an answer nor a note, and can make nothing of a retired key's notes, or of a move that was given up. Its silence costs the wait and one settling.

An old copy that hears only liars, and replicas that have been cut off ever since the move, goes on. It counts as faulty until then, so turn the old machine off when you can.
