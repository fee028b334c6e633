# Which liars can be named

A review argued that three bugs have no fix. We tried to refute each argument.

## A lie within rounding

**The argument.** Processors round differently, so there must be a gap between rejecting and convicting.

**It stands for prices and outputs.** With one threshold, an update just inside it on the leader's processor could be just outside on the verifier's. The witness could accept everything up to the proof's threshold, but the gap would then be acted on, which is worse.

**It does not stand for N-1 factors,** which have the same bits everywhere. Since a verifier works them out again, the gap fell from 10⁻⁸, and more in a large network, to a flat 10⁻⁹.
With `provenFactor` set to 0, a lie of 10⁻¹⁴ was named in the simulator. We kept the gap all the same. The bits are the same only while no compiler fuses one more product, and no release changes the order of a sum.
Such a slip now costs turns. Without the gap it would bar every honest leader on the other processor. A liar gains nothing inside the gap that silence would not give it.

## Forced disclosure

**The argument.** In each round a liar can answer as some honest region would. Only binding every region's data ends that.

**What we tried, on paper.** Binding need not be disclosing, since each region already commits to its inputs. But a commitment shows nothing until it is opened, and the rounds do not say whose to open: the staller can claim to have settled, so that only its victims move.
Opening one region after another finds it after half of them on average, and takes a round for each, which no deadline has. Opening them after the interval, to name the staller, discloses as much.
And a staller whose data are truly hard has told no lie, so it could do the same again.

**It stands.** The rest is a proof in zero knowledge of each answer, which is computing on encrypted data, or refusing the interval, which lets one party stop the pool.

## Withholding

**The argument.** It looks like a lost message.

**What we tried, on paper.** Take a run in which a leader withholds a message, and one in which it sends that and the network loses it. Every other party receives the same in both, so any proof from the first convicts an honest leader in the second.
Receipts only move the last message. A vote names an honest leader whose link is down.

**It stands** for silence, and for a header that is sent without its round. **It does not stand** where a leader sends agents false prices, and withholds the round only from the witnesses. Those slices are signed,
and [now convict](../bugs/consensus/lie-that-no-witness-checks.md).
