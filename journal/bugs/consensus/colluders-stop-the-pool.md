# A few agents that collude can have every interval refused

**How it showed.** Six agents of forty each answer a second late, and withhold their share of the seal once the one before has been left out. Every interval is refused, and nobody is named.
Twelve that only restart once do the same beside an agent and a replica that waste their time, and none of the twelve is ever left out.
Four were enough with a replica's help, until the pool [stopped waiting past the last moment](patience-past-the-last-moment.md).

**Found by.** The review of 582b9f50.

**Cause.** A seal takes every agent that the dispatch covers, and a colluder behaves well until its turn comes. Each costs 6.2 s: its patience, and the results for a dispatch without it.
The dispatch cannot cover a region whose agent has not sealed, even if that has disclosed its data, since only the agent checks its own part without relying on the replicas.

No rule can save these intervals at 60 s and also cover every region that is answering on time. Until a colluder withholds, it does in this interval just what an honest agent would. Nor does its past tell them apart,
since an honest agent whose link broke has left the same record. So such a rule must put forward a dispatch with it, and thirteen force fourteen dispatches, one after another. Each has a result and a share of the seal, and
a slow region may take a second over each. Those 28 s, with the 1.5 s that the sum allows for each solve and its check, come to 49 s. That is with no patience for anyone, no audit, and no round before the first result.
Audits add at least 13 s. A cure must therefore leave out, for its past alone, a region that may be honest; or else change what a seal shows.

**The first two attempts.** We tried the first of those twice. In the second version, an agent that holds up an interval in its hurry, which is then refused, has a strike for a day. All such suspects are left out together if a later interval
is unsaved at 37 s, and three agents have held it up. With three strikes they are left out whenever the pool hurries. Both tests below then pass, and we attacked it:

- Thirteen colluders had three intervals refused. With a replica's help and a slow region they had six refused, and eleven if every job also took 0.2 s. The intervals after those were saved.
- Without the rule about three strikes, that last attack never ended: 17 of 17 were refused. The last colluder was never reached, and so got no strike.
- An honest region whose agent was down for 3 s in the first refused interval was left out of the next, though it was then answering on time. By the rules, one agent could do that to a region with three strikes.

That breaks the promise that a region's earlier faults are no reason to leave it out, so the cure is held back. Meanwhile the remedy is an amendment that removes the colluders. A refusal names those that were left out.

**A third attempt: let the patiences overlap.** The argument above counts two answers and an audit for each dispatch, and a patience for each colluder. Neither is forced.
Ordinary rounds now [go on while a silent region is waited for](../../decisions/lateness.md#work-while-waiting). If seals could too, a colluder that had given its share could not take it back, and all would use their patience at the same time.
That takes a final header which asks for the seal and cannot be certified, or one lying witness could save the dispatch before the wait was over.

To see what that would give without building it, we cut the patience to 2.1 s, which costs each colluder a second more than the overlap would:

| colluders of forty | patience of 5 s | of 2.1 s |
| --- | --- | --- |
| 5 | saved in 52.6 s | |
| 6 | refused | saved in 44.9 s |
| 9 | | saved in 54.5 s |
| 13 | | refused |

So the test of six would pass, and the bug would remain. We did not build it. Fourteen dispatches in a row are forced, and a cure must bring each down to one answer, within about 2 s:
the replicas work out the parts from the disclosed data, the stand-ins to audit come with the dispatch, nonces are given in advance, and a restart spoils none of that. We know of no reason why that cannot be done, so this is a bug and not a limit.

**A fourth attempt, which we kept.** The dispatches in a row grow with the pool. Among 400 agents there are 134, and a slow region takes a second over each. So no design covers every punctual region and saves every interval.
And a refusal covers no region at all. We therefore took up the second attempt again, and narrowed what it costs an honest region.

- The **cutoff** is the last age from which a dispatch is sure if no agent holds it up, though every faulty replica leads once more. That is 36.85 s, or 24.65 with five replicas.
- Only an agent that holds up a refused interval *after* the cutoff gets a strike. An earlier fault is not held against anyone.
- With one strike, it is left out at the cutoff of an interval that three agents have held up. With two, it was left out at the cutoff of any, which [cost too much](strikes-of-an-honest-region.md). Strikes lapse a day after the last.

If the cutoff is right, each refusal gives a strike to an agent with fewer than two. So the refusals end, after at most two for each colluder. Replicas whose accounts differ may need more.
Six of nineteen played against that, always spending those who were known first. They had every faulty replica's help, and there was a slow region, and one that restarted in each interval.
They had 2 intervals refused in seven runs of eight, and 3 in the other. We played two runs on to 30 intervals, and no more were refused. No honest region was left out.

| option | why not |
| --- | --- |
| Remember only time: an agent with a strike has no allowance. | That leaves no punctual region out. But by arithmetic each colluder still costs 4.4 s with a slow region, so about ten are enough, or six with a replica. |
| Hurry at once after such a refusal, so that passing the cutoff proves an overrun. | For a day, large regions would lose the time for their lines, though they had never failed. |
| Seal a dispatch without the suspects first, and keep it back until the end. | It would cost an honest region nothing. But it needs a final round that cannot be certified, which is a change to the signer. |

**A fifth attempt, for forty agents.** If no interval were refused, nobody would get a strike. So we [gave nobody an allowance](colluders-stop-the-pool/no-allowance.patch) once three agents had held up a pool that hurries.
Six colluders then had the interval saved in 48.8 s, but 9, 11 and 13 still had it refused. That would only hide the bug from its test, and would leave out an honest region that restarts then. We did not keep it.
The dispatch of one answer, which the third attempt describes, has not been built.

**Still open.** Colluders can have a few intervals refused each day.

**Test.** `TestAgentsWellUnderAThirdCannotHaveEveryIntervalRefused`, `TestAgentsThatEachStartOverOnceCannotKeepThePoolStopped`, `TestColludersRunOutOfRefusals` and `TestAnAgentIsLeftOutForItsRecordOnlyAsALastResort`.
`TestAgentsWellUnderAThirdCannotHaveAnyIntervalRefused` is expected to fail.

**Cost.** An honest agent that fails after the cutoff of a refused interval can be left out, for a day, of intervals that last until their cutoff. Some of those might have been saved with it. SECURITY.md says so.

## What a liar might try

- Use time after the cutoff that is no hindrance: a long audit, a large brief, slack, or the rounds of a pool that is held to many.
- Be late at the leader only, or at the witnesses only, so that no majority has the same strikes.
- Have one solve fail after the cutoff. The leader then recalls every region, and drops no suspect for the rest of that interval.
- Have more agents hold up the end than `max_absent`, if that is set low. That counts as an outage, and nobody gets a strike.
- As a replica, or with a neighbour's brief, make an honest agent tardy in two refused intervals.
