# Who is left out

## The problem

A region that is left out is held at its last outputs, which moves prices and money. An audit had 11 honest regions of 40
left out by one neighbour ($122,000 an hour), and 13 by a leader that kept rounds coming too fast for the witnesses to help.
In the other direction, an agent could have every interval refused by withholding one thing, and nothing pointed at it.

Both come from one confusion. The old code counted *time without an answer*, and never asked whether the agent could have given one.

## The rule

A replica charges an agent only for an answer that the replica itself has made possible.

- For a report, it must hold the certified round, the round must be based on the agent's present life, and a quorum must have
  answered. It then sends the round to the agent itself, early enough that an agent whom the leader starves is charged nothing.
- For a share of the seal, it must have checked the dispatch more strictly than the agent will, and must know of no other
  dispatch that could have spent the agent's nonce.

So declining for a reason that a witness can see is never silence: the witness's own check fails first, and it is done with the
leader. A report that does not follow from its round puts its own region out at once ([checking figures](checking-figures.md)).

## The allowances

| option | what went wrong |
| --- | --- |
| One patience of 5 s, as before. | An agent that is always 4.9 s late is never out. |
| A patience that shrinks as the deadline nears. | On paper, a pool with a 20 s deadline would start at 2 s, and drop an agent that merely restarts. |
| One budget, for lateness beyond 1.25 s, equal to the patience. | Not run. A large region's closing report took 2.7 s on a thin link, so three would have put it out. |
| **The patience for one answer, twice that for all together, and less of both after 36 s.** | Chosen. |

A region that has been silent since before the opening has had its patience, and costs half a second. It cannot be nothing:
a region whose link comes back just as the interval opens must be in it.

## What we got wrong

| what we had | what it cost | the rule now |
| --- | --- | --- |
| A restart cancelled an agent's debts. | An agent with a full disk restarted every 0.9 s, and held an interval for 17 s. | The age of an unpaid debt passes to the next. |
| A new dispatch cancelled a debt for the seal. | With a 12 s deadline a turn is shorter than the patience, so one agent had every interval refused. | The same. |
| Agents kept their last 32 nonces. | A leader made a right dispatch of 34-round-old results, and every agent looked late. | They keep all. |
| Agents acted only on the newest certificate. | A leader sent a victim a newer one that it could not answer. | They act on any later than the last, and a witness forgives what it cannot deliver. |
| Agents ignored a leader that they had caught lying, even its certified rounds. | The witnesses still expected an answer. | A certified round is answered, whoever led it. |
| The wait for agents that keep up was charged only when it ran out. | An agent that was always 200 ms late was waited for twice a round, and 150 rounds were refused. One that was 500 ms late cost nothing. | Each agent has 600 ms of such waits in an interval. |

The first two failed named tests in the simulator, and the last a recorded run of real processes. The other three took someone
reading the code and writing the attack.

## What is left

Each replica keeps its register in memory. A witness that restarts has forgotten why a region is out, so the turn may end, and the
region be asked again. An agent on a line so thin that only its heartbeats get through costs the full patience in every interval.

## The details, in format 3

- has sent nothing at all for the patience. Time before the opening does not count. One that the last interval left out, and that has been silent since, is waited for only 1.5 s. One whose own clock says that the interval is not open counts as silent;

Lateness counts from the moment at which a quorum had answered, so a slow network or a long optimisation makes nobody late. An agent works on one round at a time, so the clock of a later round starts only when it has answered the earlier. Starting over does not refill an allowance.
A region that was silent is taken back once, and one that says it has just restarted has its time afresh, once. After 19.45 s the pool **hurries**: rounds that have led nowhere are ended with a central solve, and agents get no more second chances. One that restarts then has only a little more time, to rejoin.

There is a **last wait** at 49.55 s, after which no dispatch could be made without a region. If three agents have held the interval up by then, which is more than [the sum](../../docs/protocol.md#the-sum) holds, the pool
waits for no answer that is 0.8 s beyond its allowed delay. An agent holds an interval up if it starts over, is left out after it has taken part, or gives one answer 0.64 s beyond its allowed delay.

Each replica keeps its own account, and a round that leaves a region out needs a majority's signatures. A witness counts lateness only for rounds that it holds, and
sends them to the late agent itself. So a leader cannot have an honest region left out by starving it or by ignoring it. If a witness hears nothing of an agent, its own link may be at fault.
So until the pool hurries it lets one turn pass rather than side with the leader against another witness. [`attendance`](../../internal/protocol/attendance) has the exact rules.

**The pool works while it waits.** A region that owes a report is **missing** once it has been silent for half the patience, or since the last interval left it out. Until the pool hurries, ordinary rounds go without it,
and each replica makes the dispatch. But none signs that, or a request for the regions' data, before the wait is over. If the region speaks in time, it is in the next round.

**A slow pool makes no more work.** Each replica times each step of the present turn from the answers of a sixth of the agents to those of half. Four times what that takes beyond 0.1 s is the **slack**, up to the patience.
An agent's clock starts that much later, and graces, repeats and a witness's own solve wait that much longer. So do detours, up to a third of the patience. A leader that makes slack uses up its own share, and the slack ends with its turn, unless the pool was slow even to open the interval.
There is none in a pool of under ten agents, or with the rounds that [the sum](../../docs/protocol.md#the-sum) assumes.

A region that was silent is taken back once, and one that has just restarted has its time afresh, once. While a silent region is waited for, the rounds go on without it, and the dispatch is sealed.
But an agent signs for a dispatch that leaves a region out only once the leader [vouches](../../docs/protocol.md#retired-keys) too, which it does when the wait is over.

**Strikes.** The **cutoff**, at 36.85 s (24.65 with five replicas), is the last age from which a dispatch is sure if no agent holds it up.
An agent that holds it up after that gets a **strike**, if the time then runs out. With one strike it is left out at the cutoff of an interval that three agents have held up, and with two, of one that it has. Two others then suffice too, if three held up an interval that gave it a strike.
It stays in if there is no dispatch without it. Strikes lapse a day after the last.
