# Two hostile leaders in a row can put a refusal off until after the deadline

**How it showed.** With five replicas and every agent a second slow, two leaders in a row sent only heartbeats as the refusal fell due. It was committed at up
to 63.7 s. If they merely stop, it comes by 59.7 s.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The 5.5 s that are [left for a refusal](refusal-after-the-deadline.md) hold one wasted turn. Nothing wrong is served meanwhile: the last dispatch
stays in force.

**What was tried first.** We tried ending each of the first two turns after 1.5 s in which nothing happens. That brought the test from 62.7 s to 60.2, and it would not help against leaders that
put a refusal forward and then drop it. Each of those can use two answers of the slow agents, and each successor needs a third to take its seat, so three turns need nearly 9 s.
A refusal that fell due that much sooner would leave the sum no room at 60 s, and so lose dispatches for the sake of a punctual refusal.

**Fix.** Half of the lateness was the timeout, which doubled for the second liar. An honest leader needs only two slow answers in its own turn, since the confirmations count after it.
So each leader now has 2.2 s, and that doubles only when more leaders have failed than may be faulty. The time that is left for a refusal is 2.2 s for each of those, and 3.3 s for the honest one.
That is 5.5 s with three replicas, as before, and 7.7 s with five. The sum still holds at 60 s, because the pool may now [hurry sooner](slow-restart-without-room.md).

| option | why not |
| --- | --- |
| The witnesses carry a refusal that the leader has signed. | A liar then signs none. Two such turns and an honest one take 6 s by arithmetic, which is still too long. |
| A refusal with no leader, in a ballot of its own. | It would fit. But it adds a kind of header to the signer and the models, for a verdict that moves no money. |

**Test.** `TestRefusalIsCommittedByTheDeadlineThoughTwoLeadersInARowHoldItUp`.

**Cost.** A pool of five replicas gives up after 52.3 s and hurries after 17.25, where one of three does after 54.5 and 19.45. Beyond the sum, it loses a dispatch that would have come in those 2.2 s.

## What a liar might try

- Lead second and third, and bring it about that the honest first leader has no time to take its seat.
- As the second leader, hand a lock to a few agents, so that the third must start again.
