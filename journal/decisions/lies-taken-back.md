# Lies that went unnamed

Three seeds of `check/run` had a lie that was never committed, but not named as promised. Each failed again when we replayed it, so none
was the rare race that we had taken it for.

**Seed 817: the lie was taken back.** The leader sent a skewed dispatch, and an honest round 16 ms later. A witness dealt only with its leader's
latest round, so it never looked at the first. Now it judges, in order, every round that the leader has signed since the last certified one,
before it signs the latest (`rounds.Book.Next`). We considered judging dropped rounds afterwards, in the background, which would never delay an
honest leader. But the interval can be over by then, and its reports with it. An honest leader drops a round only after a fault, so the
wait is one more check in an interval that is slow already.

**Seed 602: every replica crashed.** We had guessed that the agents showed their headers too late after the restart. The record showed that
they did so within 50 ms, but that the victims had nothing to show. A forged dispatch fails the agent's own check, and the agent showed
such a header once and forgot it. It now keeps the header, and shows it again like any other.

**Seed 738: the next round began before the proof.** The leader learned of a double report 9 ms after it had sent two dispatches, and began
another round before any agent had the first. Now a leader gives every round its grace before it replaces it. That costs up to 0.3 s where an agent is
barred or declines in mid-round.

## What no rule can give

A leader can sign the next round's header whenever it likes. So "in the same round" means this: the proof is out before any later round is
certified, since an agent shows headers in the order in which it got them. And a leader that shows a skewed round to the agents but never to
a witness cannot be convicted, because nobody else holds the inputs. That round is not certified, and the leader loses its turn.

## The details, in format 3

An agent shows only eight unsigned headers of a replica each second, or a flood would fill its line. That hides no lie, because it always shows two of those beyond the certified round.
A witness that sees so many other headers shows the true one to each agent that has not answered, and waits 0.3 s before it signs. An agent that holds the lie then sends the proof.
