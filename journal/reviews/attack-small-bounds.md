# Attack on six changes that only their authors had read

The reviewer wrote none of them. No fork or loss was found, but a leader could choose a price.

## Found

| | cause | now |
| --- | --- | --- |
| A leader moved 9.8 W between two equal offers, past an honest witness. The next interval's price was then $5,000 for $1. | In a round of bids a witness allowed a millionth of the whole take-back. A full line that units can hardly relieve makes that megawatts large, in any island. No agent need lie. | The outputs may differ by 2 mW in all: `TestALeaderPlantsNoWattsInATakeBack`. In 1,654 checks of honest closing rounds, at up to 10,000 buses, they did not differ by a bit. |
| An offer at just the shortage price got up to 31 W from bids, and none from a central solve. | Not found. | [Open](../bugs/market/central-solve-leaves-other-watts.md#what-is-left). |
| With a region absent, our own lying leaders reached none of the signer's rules. | They did not vouch for their forgeries, or only once their honest cores did. Nobody answered the audit of a decoy. | See below. |

## Tried, and held

| change | what was tried |
| --- | --- |
| The plain step of the interior-point method | Bids against a central solve, in 6,000 pools of tying offers from 10 W to 1,000 MW, and 3,000 with tying reserves. None failed. In the first kind no price differed by a cent, and only the open bug left outputs over 8 W apart in all. With offers a millionth of a dollar apart, six more pools did, which we did not trace. **None of these took the step.** Only its own test is known to. |
| Idle buses | 600 drawn days from seed 4400000, four in five under N-1. All 3,600 intervals were saved, so the check stopped no honest region. |
| The solved meshes | 1,500 requests from each of four threads, under the race detector and with collections between. The meshes differed in a boundary bus, a last bit, a sign or the order of two edges. Every factor was that of a fresh mesh, and a kept mesh was still refused for too small a budget. |
| A large region's extra time | 240 simulated intervals of seven regions, with 3 and 5 replicas and a deadline of 60 s. Two regions were given the whole 2.5 s. One wasted it in five ways, or was 1.5 to 3.3 s slow, alone or beside one of 14 faults and liars. All were saved, in 33.9 s at worst, and no punctual region was left out. The regions were small, so only the timing was played. |

That extra time ends when the pool hurries, and one hostile agent can make it hurry. A large region that needs 2.4 s for each answer is then left out. One that needs 1.5 s was not.

## Only read

- **`turnsOnLuck`** rests on the witness's own solve of signed reports. It grants only a central solve, which a leader can have by stalling.
- **A region that calls an idle bus busy,** or sends no bitmap, gains what a watt of load there would give it.
- **Flows** are held to between 10⁻¹² and 2 × 10⁻¹⁰ MW, by the size of the pool's figures. Behind a full line that takes under a 20,000th of a unit's output, the widest of those is over 4.7 W of that unit's. We built no such attack.

## Changed tests

The drill's forger, and every simulated leader that uses `instead`, now vouches with each forged copy and whenever its core does. `Decoy` also serves its victim's audit.
`TestLiarsGetAForgedDispatchSealedAndVouchedForWhileARegionIsAbsent` fails for each of the old liars.
We also removed the rule that an agent signs only after a majority of the replicas. Agents then signed the forgeries of `Decoy`, `NonceThief`, `WrongNonces` and the drill's skew. Before, they had signed none.

The two tests of planted watts now run with ten weak lines too.

**Checked by someone else:** all are at least as strict. The liars' test fails for each of the four old liars. No simulated forger now withholds its vouch, but
`TestADispatchThatLeavesARegionOutIsSignedOnlyOnceItsLeaderVouches` does. The 2 mW is demanded beside the old share, and a test fails without either.
