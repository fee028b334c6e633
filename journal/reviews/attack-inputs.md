# An attack on amendments, inputs and rights

Made by someone who had not written this code, from the documents' claims. Each finding had a test that failed first, and all are mended.
The aims are: 1, a party that cannot go on; 2, a wrong dispatch; 3, an honest region left out; 4, an interval refused or unknown; 5, a cost out of proportion.

## Amendments

**One member could stop the pool for good with a routine rotation** (aims 1 and 4). An amendment could enrol a party twice. The later enrolment won, so
the earlier was in neither roster, and `pool show`, which compares rosters, never mentioned it. Give that one a bus numbered 2³¹. Operators consented and
replicas took it over HTTP, but every link rejects such a number. Those replicas stayed at a version that nobody else could reach: on real nodes, with two of three, the next
interval had no outcome in 45 s. A tie of 10²⁰⁰ MW/rad, or a `max_absent` of 2⁶⁰, passed the roster's checks and not a link's too. The cause is two sets of bounds on one
value, with the laxer on the way in. Now a party is enrolled once, the roster's own bounds are within a message's, and `consent` first reads the amendment as a peer and a client will.

| aim | finding | cure |
| --- | --- | --- |
| 2 | A tie "to" a region that is not in the pool could bear another member's line number. That gives its author a share in that line's interfaces, which it may then limit. | A tie that no other member vouches for claims its number. |
| 2 | Such a tie could end at a member's bus, and was then counted as open. | A far bus is the neighbour's, or nobody's. |
| 2 | A contingency or an interface on a mistyped branch guarded nothing. A newcomer's capacitors and shifters, which weaken the checks on it, were not shown. | Both are printed for those who consent. |
| 4 | A replica that had enrolled a bad URL made `pool amend` fail, even for its own replacement. | That URL is passed over, as a client does. |

## Inputs

**An old disk passed for whole, and old loads were bid as fresh** (aim 2). The agent looked for an entry of the interval that it had signed for. A planned outage or
yesterday's forecast is such an entry, and so is a retry of `{}` that comes before the agent has caught up. Any row of any file stood in for lost loads, and next week's loads mended a damaged disk today.
Now the agent writes down the date of the inputs that it bids, and a dispatch with a later date shows a loss. That costs one sync in each interval, after the report has left.
We did not sign a digest of the inputs instead: it would grow every leaf, and files may be trimmed. Our first cure stored which requests had restated the loads. A random history of
losses showed that an old disk can bring back such a mark too, so only what came since the start counts.

| aim | finding | cure |
| --- | --- | --- |
| 3 | A token that may only read could keep the agent from its own inputs. With 500 connections and a week of forecasts, an interval took 29 s to open. Its console could fetch any number of dispatches at once over the agent's line. | Both take turns. The opening took 5 ms. |
| 3 | Files were read under the same lock: for 1.8 s at the largest size, and for ever on a share that hangs. | They are read and parsed outside it, which leaves 0.6 s. |
| 2 | After a loss, the desk that sends loads brought the region back without another desk's outages and offers. | `feeds` in `config.json` names the lists to wait for. The default is still the loads alone. |
| 2 | A link to `outages.csv` on a share that went down cancelled every outage. A file that was replaced by one of the same size and date was never read. | A link to nothing is an error. A file's stamp has its inode, mode and owner. |
| 2 | Rows that vanished, and a restart, each got a jump past `max_jump_mw`. | New files are compared with the last good ones. |
| 2 | A true step that was turned away never got in while another desk spoke in every interval. | Jumps add up from the first refusal too. |
| 2 | A region that was cut again could give a planned outage's number to another branch. | The store says what each number stood for, and the agent will not start on such a file. |
| 2 | `region.json` without `in_service` opened a line, and without `c1` made a unit free. | A field that we always write must be there. |
| 2 | One outage planned for next month, in a file, switched `wait_for_inputs` off. | It asks for inputs of that very interval. |
| 2 | `?After=5` was passed over, so changes counted as a restatement. `"m\u0077"` hid a repeated `mw`. To delete inputs of an interval that had passed without the region lost earlier ones. | Each is refused. |
| 2 | A token that was withdrawn could finish a slow `PUT`. An administrator's token, given to a replica's console as its password, let any web page open intervals. | The token is checked again after the body. A password only reads. |
| 1 | `pool rotate` by root left `keys.json` to root, so the service could not start again. | A file that is replaced keeps its owner. |

## Cases

| aim | finding | cure |
| --- | --- | --- |
| 2 | Eleven kinds of MATLAB were passed over, such as `if x, mpc = scale_load(2, mpc); end`, `eval`, a script's name, and a table under `if 0`. | They are refused as code. |
| 2 | A RAW record could be any length. A decimal comma moved its fields, a unit of version 35 was read as 34, and a DC line after a missing end of section vanished among the areas. | Each kind of record has its most fields. |
| 2 | A substation's closed switch between two buses, or its dead node, was ignored. | It is refused, as an open switch is. |
| 2 | A case without costs was written out with costs of 0, as Go's fuzzer found. No command writes such a case yet. | It is written without. |

Of the cases in MATPOWER's, PowerModels' and PowSyBl's repositories and our own workloads, 209 loaded before these rules, 98 of them RAW files. All still load, and give the same grid.

## What held

- Outside networks, in 6,834 random intervals with breakers, open and isolated equipment, interfaces and outages: every member's flow was within 0.05 MW of the whole grid's.
- 3,000 random histories of plans, deletions, absences, restarts and old disks, after the cure. The agent never bid a wrong load, nor sat out with a whole disk.
- Names that are all commas, which a client counts as values, did not make a page of amendments unreadable. The margin was thin, so pages are now half as long.
- Real processes: 300 SIGHUPs with a bad list of tokens, a withdrawn stream, and two rotations with the keys in credentials. Regions numbered up to 2³¹ − 1.
- 950 connections of one token on each of four of an agent's routes, after the cure. No interval took over 0.3 s, and the agent stayed under 140 MB.
- A drill with five old or empty disks of agents, which the outside judge passed.

Only read, and not played: the fields of each RAW version, from our knowledge of the format; visits and the switch of format; the ports' rooms; names in exports; and the commands that write files.

## What nothing here can see

- A CSV file whose writer stalls for half a second in the middle of a number. Write to another name, and rename.
- A decimal comma in a RAW record that leaves out its last fields.
- Members whose models of an outside network differ only in its loads or units. Each states its own gateways' loads, and those then do not add up.
- A reverse proxy on a replica's machine that does not say whom it passes on. The guide now says what to set.
