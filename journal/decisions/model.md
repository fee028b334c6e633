# The formal model

> **Superseded by [settling.md](settling.md).** This entry is about the Promela model of the design
> that lost, which is in `model/` at commit bfefb97. [model/](../../model) now holds models of the present one.

**The problem.** An interval must have one outcome although two majorities of replicas can overlap in
a liar or an old disk alone. The argument is spread over seven files, and the runs that could break
it are too particular for random testing to meet often. Someone who had not written the protocol
modelled it from the code, in `model/`.

## What it found

Safety (one seal, one outcome, a sound disk) held from the first run. Everything else had holes. The
fourth and the last below were found by Spin. The others came from reading the code closely enough to
model it, and Spin confirmed them. Each is now a case that must break.

| switch | faults | what happened | the cure |
| --- | --- | --- | --- |
| `ADOPT_REFUSAL` | a liar and an ordinary restart, among 3 | The restarted replica agreed to a refusal on the liar's word. With no bound on its span, agents would have pledged never to seal again. | A peer's refusal only makes it wary. Agents pledge nothing for the future. |
| `NO_WAVER` | a liar among 5 | All resolved. Three signed the refusal, and the fourth followed the liar's receipt for the dispatch. Nothing could settle again. | Waver before following. |
| `NO_READ_FENCE` | an old disk | A forgotten receipt settled the interval after its signer had rejoined, and a read counted on that signer. | `mayHaveVoted`. |
| `WAIT_FOR_RECORD` | one fault and a restart | A replica was shown a settled outcome that no ledger held, and stayed held back. | Keep what was shown, and tally while held back. |
| `WAVER_IN_MEMORY` | a liar and an ordinary restart, among 5 | A replica forgot that a peer had counted on its wavering. | Store it. |
| `STALE_RESOLVE` | an old disk among 3 | Peers signed the refusal on a resolve that its owner had forgotten. | A challenge clears the status. |
| `TRUST_OWN_RECEIPT` | an old disk among 5 | A replica resolved, was shown its own forgotten receipt, and followed it. | Only others' receipts count. |

What remains is in `model/README.md`: stale reads with a liar, a stall while one replica is silent
and the agents are half sealed, and a lasting split with both a liar and an old disk among five.

## Keeping the search small

There were never channels, or steps for the liar: the state holds what was sent, and a step may hear
any of it. That was not enough. States stored for `safe`, with a liar and an old disk among five and
one restart, on a busy machine:

| model | states | time |
| --- | --- | --- |
| agents interleaved with replicas, two dispatches | 19,607,682 | 60 s |
| agents first, then forgotten; one dispatch; only the lowest replicas restart | 2,531,464 | 5 s |
| with wavering and passed-on receipts; agreeing has no step of its own | 8,385,426 | 30 s |
| stop once a sound replica settles; track passed-on receipts only for `settled` | 764,238 | 3 s |
| with taking back receipts, and tallying while held back | 925,794 | 5 s |

Getting stuck is checked as a state with no step left, not with fairness and a temporal formula.
Every step makes progress, so the two are the same, and no search for cycles is needed. All 53 cases
took 53 s, 8 at a time, and the largest 1.7 GB. With two restarts, `safe` for a liar and an old
disk among five also holds, but takes 131.7 million states, 14 GB and 229 s, so CI leaves it out.

## Wrong guesses

- That a replica with an old disk never signs against its forgotten receipt. It cannot be had:
  nobody it asks need have seen the receipt. `recovered` is what the gate does give.
- The first cure for `WAIT_FOR_RECORD`, to settle from the summary if the replica had itself voted.
  Spin showed a liar's summary reaching one that had not.
- Two counterexamples were the model's own: among three, signing after a peer and settling are one
  step in the code, and a forgotten receipt comes back only if someone holds it. So a run that breaks
  a property is read against the code before it is believed.
