# A brief leaves out the lines that its reader holds

## The problem

Each outage in a brief has a term for each boundary bus of its region. Beside a large region that is about 700 bytes, where its flow and grade take 20.
The terms were sent with every dispatch, though they change only with that region's network. So a large region could [have a reader on a thin line left out](../bugs/network/swollen-brief-leaves-its-reader-out.md).

## The options

| option | |
| --- | --- |
| **The reader's result names the lines that it holds, with one hash of them for each region** | Chosen. Every replica has the result, so all agree on the brief's size, and none keeps a record. It costs the reader at most 4 kB. |
| Replicas leave out what they sent last time | A replica cannot tell what another sent, or what arrived. A wrong guess costs a round trip on the reader's clock. |
| The reader names the sheet's digest | It cannot check that against a few lines, so one false brief would spoil the next honest one. |
| A brief holds the other region's mesh | It would cure the first brief too, but shows a whole network to other agents, and each of 400 would factor it. |
| The smaller side travels | See [large regions](large-regions.md#what-is-left). |

Only the first was built.

## What a liar can do

- A leader can show a false brief. The hash then matches no sheet, so the next brief is whole.
- A reader can name lines that it lacks, which harms only itself.
- A replica can name one held line many times. It is restored once.
- A region can change a reactance, which changes all its terms. Its reader is then sent them once, and [that may still be too much](../bugs/network/swollen-brief-leaves-its-reader-out.md).
- A reader names two versions of a region's lines: the last that it was shown, and those in force. A liar can name more, of which a replica tries only two.
