# Rolling upgrades

In an earlier trial, a pool whose parties were restarted one by one on a newer commit had 10 of 21 intervals refused. Leaders were deposed, and the logs
said "malformed Report". An honest old `pool.json` was said to have been changed after it was signed. Now each roster has a format, and an amendment switches it.

## How a party learns that it is left behind

| option | why not |
| --- | --- |
| Each link agrees on the highest format that both ends know, as TLS does | Signed messages are passed on and stored, so all must use the same one. |
| Believe the peer's greeting | One replica could tell every agent that it is out of date. |
| The format is a field of the settings | An old program cannot decode settings that have grown, and so cannot check the consents to them. |
| **A switch is an amendment that changes nothing else** | Chosen. Its encoding never changes, so any program can verify it. |

Two ends that do not know each other's format get a [visit](visits.md) in place of a link. That already existed, for passing on amendments without trust.
So the state machines did not change at all: to them, a party that is left behind is down.

## When a switch is safe

Consents alone are not enough. Replicas give none, so a quorum of agents could strand every replica. And if exactly a quorum is ready, one of them can stop the pool by falling silent.

We first meant to require every replica's consent. But an operator consents to only one amendment for each version, so a replica that withheld its consent after the
agents had given theirs would have blocked even its own removal. Signed statements of readiness inside the proposal would avoid that, but would add a kind of signature
that is still only the signer's word. So the check is made by each operator, before it consents, on what a majority of replicas have been told in greetings: every
replica is ready, and fewer regions are behind than a dispatch can leave out. A check only by whoever submits would be none, since a liar can submit.

What remains is that operators can overrule the check, and that parties can go back to an old program after consenting. Either is mended by installing the new one.

## The disk

The ledger cuts off what it takes for a torn write, so an older program must stop before it opens that. The mark is the name of an empty file. A key in the store would
have frozen the store's own layout, and a file with content can be damaged, which must never keep a party from starting.

## Measured

`TestRollingUpgrade` builds a second program, with a format in which receipts are signed differently and a `View` has one more field. It takes three replicas and seven agents
through the procedure at 3 s an interval, with one agent left behind and one replica put back on the old program. None of its 14 or so intervals is refused, and no message is rejected.
With the check in the handshake taken out, the agent that is left behind rejects its replicas' messages, and the test fails.

Our first version of that test had the generator's default of 9,000 buses by mistake. On a busy machine it had intervals refused before anyone was upgraded, since
3 s is no deadline for such a grid. It now has 140 buses. Run once with 9,000 buses and 20 s, it passed too.

## The details, in format 3

`consent` and `amend` ask the replicas who is ready, so they may need `--token-file`. They refuse if the switch would leave behind your own
agent, any replica, or as many regions as a dispatch can leave out, since one more fault would then stop the pool. Readiness is each party's own word:
one that feigns it is only one fault, and one that withholds it is overruled with `--despite PARTY`. If the pool is stopped, agree by telephone and give `--offline`.

**There is no way back from a switch.** An older program then refuses the party's `pool.json`, data and backups, and changes nothing in them.
Newer programs read old ledgers and proofs for ever.
