# A document that verifies has no value left to change

**The problem.** Signatures cover a binary encoding, and people read JSON. Go's
parser takes `"COST"` for `"cost"`, lets the last of two keys win, ignores unknown
keys and rounds long numbers. The encoding then rounds again, to six decimals. So a
file could verify here and say something else to another parser.

**Options.**

1. Check field by field. Every field added later would need its own check, and the
   parser's leniency would remain. Not built.
2. Rebuild the signed object, verify it, write its document again, and demand the
   same bytes. Nothing can be forgotten, but a file that has been through `jq` fails.
3. The same, but compare token by token, with numbers as exact decimals.

We do 2, and fall back on 3 if the bytes differ. `BenchmarkDispatch`, on a shared
and busy 32-core machine, with the seal's check already remembered:

| regions, buses | size | write | read, by 2 | read, by 3 |
| --- | --- | --- | --- | --- |
| 40, 10,000 | 0.50 MB | 5.2 ms | 18 ms | 70 ms |
| 400, 10,000 | 0.62 MB | 4.6 ms | 24 ms | 86 ms |
| 4,000, 80,000 | 5.4 MB | 46 ms | 180 ms | 647 ms |

From three replicas having a 10,000-bus dispatch until a waiting client has verified
it takes 28 ms over loopback, and 34 ms with one replica silent
(`BenchmarkSettledToVerified`, under a load average near 400). That is small beside
a dozen rounds at 40 ms, so at first we wrote no parser of our own. It is not small
on a fast network: [client-reads.md](client-reads.md) has what we did later.

**What the tests found.** A test changes, drops, repeats and reorders every value
and key of ten documents. One mutant passed: a refusal could list the same excusing
proof twice. The protocol now rejects that.

**What we first missed.** Two bytes of JSON (`0,`) make the parser set aside a whole
region, so a lying replica could have run a client out of memory. The number of
values is now bounded from the roster before parsing.

**What cannot be caught.** A third receipt where two suffice can be removed, and the
outcome is still saved. No signature covers the set of receipts.
