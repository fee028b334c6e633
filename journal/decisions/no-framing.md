# A party that has forgotten what it signed must not look guilty

> **Superseded for leaders by [settling.md](settling.md).** Headers no longer hold a random number,
> because a liar could vary it and never be named. Any two headers for one round are now proof, and
> [the formal model](../../model/README.md#one-header-for-each-round) shows what keeps an honest leader
> from signing two. The reasoning about agents and about rounding still applies.

## The problem

A proof is two signatures that no honest party would give. A party that restarts has forgotten its
rounds, since a round writes nothing to disk, and one with an old disk has forgotten more. The
design's cure is to learn the current round from a majority. Working through it with one liar in
that majority showed that this is not enough.

**A leader.** Five replicas. R wins term 7 with the votes of X and the liar L, and signs a header
that reaches only L. R restarts from an old disk, and hears from L, Y and Z, of whom only L knows of
term 7. R stands for term 7 again, wins with L, Y and Z, and signs a different first header. L holds
two. That is one liar and one old disk in five, which we promise to survive.

**An agent.** Its opening report reaches only L. It restarts, cold, and opens again with different
numbers. L holds two reports for round 0. No disk needs to be old for this.

## Options

| option | verdict |
| --- | --- |
| Write each header and report to disk first | An fsync in every round, and no help against an old disk. |
| A number drawn at each start, beside the term; two headers conflict only if it is equal | Safe, but then two headers for one interval, term and round are no longer always a proof. |
| Mint Raft terms at random | The liar can steer a replica's term to just below the one that it wants. |
| **Put the drawn number inside the term** | Chosen for leaders. |
| Agent sits out up to the round that a majority names | The majority may not know: see above. |
| **An update names the report that it was based on** | Chosen for agents. |

A header's term is the Raft term followed by 24 bits drawn at each start. The rule for a proof stays
exactly the design's. A liar can of course vary those bits to avoid a proof, but it could always
vary the term or the round. It gains nothing: an agent signs one header for a round number whatever
its term, and a witness that is shown two terms deposes the leader at once. The chance that the
attack above works is 2^-24 each time that it can be staged.

An agent answers an update only if it is based on a report of its present life, which it knows by
the report's digest; an opening report holds 32 random bytes. So only one life can ever answer a
header, and two reports for a round from 1 on are proof if they are of one life or answer one header.
We first took the round number alone for enough, until the [simulator](simulator.md) restarted every
party at once: the numbers then start over, and honest agents answered round 1 twice. Opening reports are never proof. An agent that sends different ones to
different replicas achieves nothing, since the witness fetches the one that the leader used.

## Rounding

A witness countersigns only what passes a tight check, and a proof needs the update to fail a much
looser one: see [checking-updates.md](checking-updates.md). A proof of miscomputation holds only what the
header commits to. We first let it carry the absent regions' stand-in paths as well, which the
accuser could have spoiled itself.
