# A vault's quota limits a day's writes, and its history gives way

## The problem

A four-hour forecast of 225 buses, renewed in each interval, takes 114 kB each time. That is half of the usual quota in 17 days, and 940 MiB in the 30 that are kept. Plans were refused from half on.

## What counts

| option | an ordinary feed | the replicas' history |
| --- | --- | --- |
| Refuse plans once all that is kept passes half. | Its plans stop on day 17. | It is whole for longest. |
| Raise the usual quota. | That of a larger region still stops. | The same, on more disk for each region. |
| Count only what was in force within the last day. **Chosen.** | It runs for ever, up to about a third of the quota a day. | It is as much as fits. The agent keeps all of its own. |

Only the third was built. The figures of the others are arithmetic.

No quota outlasts a feed that revises the coming interval without end. So in the last eighth each list may change three times in an interval, and a change that switches equipment is not counted.

## The age of what a new disk fetches

It could take its peers' milestones, which needs a new message and a rule against a lying peer. It takes the times in the entries instead, which no peer can change.
A thief of the agent's key can misdate only its own entries, and each counts as no older than those before it. If the agent had written nothing for a day before the theft, a new disk may drop its last entry early. The old disks keep it.
