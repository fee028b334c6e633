# A second reading of the step to format 3

The reader did not write it, but for the step of an agent's inputs. The real programs of formats 1 and 2 founded pools of four agents and three sites, each in its own folder, at 2 s an interval.
They were given plans in seven lists and a file with no `end`, killed, and upgraded by the runbook, carelessly.

## Found

| | what happened | since |
| --- | --- | --- |
| 1 | A consent that was refused, for an unfinished amendment of the same version, had already shut the old program out. Neither program then started on that folder. | It is shut out only once every check has passed. |
| 2 | Run as root, the commands left `consents`, and an emptied agent's `data` and `inputs`, owned by root. | They refuse. |
| 3 | Once over a third have consented, the advice to start the old program could not be followed. | The runbook has the way back. |
| 4 | `upgrade` made `vault.key` without a word. A folder from before the step then got a second key, which opened nothing. | It says to back the key up. The agent names the fault. |
| 5 | `pool confirm` said to run an agent whose folder was not converted, and that then asked for a backup of a key that it had never had. | Both name `upgrade`. |
| 6 | `GET inputs/N` gave today's rows, with an opening, for an interval of format 2. That was the reader's own code. | It says `bid_lost`, or 410. |

## Held

Every plan read back the same, also after an empty disk, and each audit passed:

- from either format, also after a rotation of an agent's and a replica's keys, and with a rotation that was never enrolled;
- from format 1 by way of format 2, with one agent that never ran format 2;
- with a site and an agent left running the old program;
- with the old pool started again after the first consent, and the switch drafted anew;
- with a replica's old backup restored after the step, and another replica then stopped.

A stale `pool.json`, stale summaries and a wrong digest were each refused.

**Only read:** five replicas, a site that lies in its summary, and the bars of old proofs. The list of [changed tests](changed-tests-old-formats.md) was read, and each change follows from a stated rule. Their diffs were not.
