# A lie that arrived as its turn ended was named a round late

**How it showed.** `TestALyingLeaderIsNamedInItsRoundAndReadmitted` failed once, under the race detector and ADMM, while other work shared its cores. The leader lied to all seven agents in round 2. It was named, and the interval was saved, but the drill first saw the proof on a link after round 3 had begun. That interval took 3 s, which is longer than usual. The run's record was not kept, and some 500 more runs passed.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** We had suspected witnesses that stall. In the simulator they do not give this result, whether they are frozen or their frames are held up, for 1.3 or 2.5 s: the liar sees no shares of its true header, and so begins no other round.
It does come if the *liar's* frames are held up for just over a second. Its turn then ends for silence as they arrive. The successor has seen the true header of round 2, and at once began round 3, while the agents' shares of the false one were still on their way.
That fits all that we know of the failure, but without its record we cannot be sure that it was the same.

**Fix.** The product was wrong. Every other round gets a grace in which the agents show it. A new leader now gives that grace to a round that the last one left unfinished, counted from when it first saw that round.
A lie that has reached no replica and no agent by then still cannot be named until it does. The drill's test is unchanged, but every drill test now keeps its record and logs if it fails.

**Test.** `TestALieThatArrivesAsItsTurnEndsIsNamedBeforeTheNextRound`. Two of its four delays failed before. `TestANewLeaderGivesItsGraceToTheNewestUnfinishedRound` has two such rounds.

**Cost.** Up to 0.3 s at a change of leader that cuts a round short. There is no wait if the last leader is barred, if all the agents have shown the round, or once a refusal is due.
