# Two aggregate signatures: BLS for rounds, MuSig2 for the dispatch

## The problem

Every round is attested by more than two thirds of the agents, and every dispatch by all who take
part. One Ed25519 signature from each is 25 kB and 20 ms to check at 400 agents, for every agent in
every round. So signatures must aggregate. But the two uses differ: a round must not wait for a late
agent, while a dispatch waits for everyone anyway and must stay checkable for years.

## The options

**These figures are from the study that came before the product**, on prototypes, and were not
measured again. 400 agents; milliseconds. The first two columns are sums of phases measured on one
core. The last two are the mean round in a simulation with 40 ms round trips, where a late message
takes 500 ms more (`go run journal/decisions/signatures/stragglers.go`).

| scheme | critical path | CPU, all parties | bytes | round, none late | round, 1% late |
| --- | --- | --- | --- | --- | --- |
| Ed25519, one by one | 39.8 | 7,954 | 25,138 | | |
| Ed25519, half-aggregated | 12.0 | 2,319 | 12,626 | | |
| MuSig2 from btcec (secp256k1) | 187 | 48,199 | 114 | | |
| two-nonce Schnorr on edwards25519, retry with those who answered | 3.18 | 59 | 114 | 98 | 598 |
| the same, with ROAST | | | | 97 | 585 |
| the same, in groups of 10 | | | about 1,400 | 102 | 125 |
| BLS, blst, signatures in G1 | 2.71 | 515 | 98 | 101 | 113 |
| BLS, blst, signatures in G2 | 3.59 | 663 | 146 | | |
| BLS, gnark-crypto | 2.71 | 515 | 98 | | |
| BLS, circl | 50.4 | 1,128 | 98 | | |

## The choice

**Rounds: BLS through blst.** Schnorr fixes its signers before they sign, so one late share costs a
retry, and at 1% nearly every session has one. BLS picks the signers afterwards and has no nonces to
lose. The price is nine times the CPU, and cgo. gnark-crypto is as quick and pure Go, but does not
claim constant time. On amd64, blst by default needs the ADX instructions; for older processors,
build with `CGO_CFLAGS="-O2 -D__BLST_PORTABLE__"`.

**The dispatch: MuSig2 over edwards25519.** All must sign, so a fixed set costs nothing, and the
result is a 64-byte Ed25519 signature that OpenSSL checks. We found no library for it on this curve,
so it is ours, on `filippo.io/edwards25519`. The prototype (`subset_schnorr.go`, in [the trials](signatures/trials.patch)) added the
keys plainly and relied on proofs of possession, which makes a new subset cheap. We knew of no
published proof for that mixture, so the product pays for MuSig2's key coefficients, once for each
list of signers.

## The product, measured

`GOMAXPROCS=N go test -run '^$' -bench . -count 5 -benchtime 150ms ./internal/crypto/bls ./internal/crypto/musig`
gives these. Medians of five, in milliseconds, with 1 core / 8 cores; Go 1.26.8 on a shared Xeon
virtual machine, where single runs were up to about half as slow again.

| members | 40 | 400 | 4,000 |
| --- | --- | --- | --- |
| `bls.NewGroup` | 1.6 / 0.6 | 16 / 3.4 | 158 / 28 |
| `Verify`, all signed | 1.1 / 1.1 | 1.1 / 1.1 | 1.1 / 1.0 |
| `Aggregate`, no bad share | 1.1 / 1.0 | 1.6 / 1.4 | 4.5 / 5.0 |
| `Aggregate`, one bad | 12 / 8.7 | 28 / 14 | 48 / 30 |
| `Aggregate`, a third bad | 55 / 13 | 518 / 88 | 4,404 / 643 |
| `musig.NewGroup` | 0.6 / 0.8 | 9.2 / 2.1 | 69 / 16 |
| `SumNonces` | 0.3 / 0.3 | 4.3 / 0.9 | 31 / 6.9 |
| `Combine` | 0.1 / 0.1 | 0.2 / 0.1 | 0.2 / 0.3 |

On one core, a BLS share takes 0.21 ms to make and 1.3 ms to check alone, and a MuSig2 share 0.13 ms
to check. A proof of possession takes 1.3 ms (BLS) or 0.12 ms (MuSig2) to check.

### Finding bad BLS shares

All three ways are one function with different budgets (`BenchmarkSift`). Pairing checks, and
milliseconds on one core, for 400 shares with the bad ones evenly spread:

| bad shares | check each | halve to the end | halve for n/4 checks, then each (chosen) |
| --- | --- | --- | --- |
| 1 | 400, 423 | 18, 24 | 18, 21 |
| 10 | 400, 454 | 126, 153 | 122, 137 |
| 133 | 400, 424 | 692, 777 | 462, 493 |

The mixture matches halving when few are bad, and loses 16% to checking each when many are. That is
still half a second a round, so a caller should not keep feeding it shares from known offenders.

## Smaller decisions, and traps met

- **Parts of small order in nonces** are not refused on arrival, which would take two scalar
  multiplications a nonce where decoding takes 8 microseconds. They can only spoil the signature, and
  the share check is exact, so it names the sender. A check multiplied by the cofactor would pass
  every share of a signature that `crypto/ed25519` rejects, leaving nobody to blame.
- **A sum of nonces that is the identity** is signed like any other, for the same reason. BIP-327
  also signs, but puts the base point in its place; edwards25519 can encode the identity, so we need not.
- **Good BLS shares can sum to the identity**, if colluders' keys do, and the identity is never a
  valid signature. "Drop the bad shares and the rest verify" is thus false; `Aggregate` then leaves
  some good ones out.
- **blst reads a compressed point followed by any 48 bytes** as an uncompressed one, which would give
  a share many encodings. We refuse the flag.
- **The Merkle root covers the number of leaves.** In RFC 6962 alone, the path of the last of three
  leaves also fits the last of two.
- **A wrong guess:** we first measured with `-cpu 1,8`, and the first "one core" run of each parallel
  benchmark came out as quick as on eight. Those figures were thrown away.

## How we know it is right, and what is left

Each attack is mounted in a test, first on the naive scheme where that is short. Keys and signatures
are pinned to bytes computed without our code: BLS with gnark-crypto, MuSig2 with plain integers in
Python. We removed or weakened 16 defences one at a time; the tests caught 15, and the last (the check
of the group's own key) now has a test too.

Neither package has had an outside audit. A MuSig2 signer resumed from a snapshot of its memory can
still leak its key (`TestRestoredMemoryLeaksTheKey`). Erasing a nonce clears our copy, not whatever
the Go runtime or the hash function left in freed memory.
