# Attacking what is stored, fetched and read back

A reader who had not written the code took one party's keys, and went through the bounds, the shares, the ledger's mesh, the client and
the console. Each finding has a test that failed first. The aims, worst first: (1) a dispatch that cannot be read, or a party that cannot
start, (2) money moved, (3) an honest party named or left out, (4) an interval lost, (5) memory, bytes or time out of proportion.

## Findings

| aim | what could be done | cause | cure |
| --- | --- | --- | --- |
| 1 | A replica that was catching up could write a disk that it could not start from. | A stand-in was on disk abridged, and came back whole from a peer under the same key. Its topology was then deleted as unused. | The key names the form too. Nothing on the shelf stops a start any more: what cannot be read is fetched again. |
| 1 | A dispatch with many binding pairs verified, but its document "held too many values". | The reader's count had never heard of pairs. | It takes their bound from `bounds.go`. |
| 1 | A replica that enrolled a bad URL kept every client from starting. | Only the console passed it over. | The client does. |
| 2 | `tieline export` with an older `pool.json` priced every violation at nothing. | It took the pool before it had followed the amendments. | A source follows them when it is made. |
| 3 | One replica could have `tieline status` call any party barred. | It shows the word of whoever claims to lead the highest turn. | That line takes a majority. |
| 3 | An agent's garbage was put down to the honest replica that passed it on, and the reports behind it were dropped. | A large report is passed on before it can be read. | What fails after its signature is put down to its signer. |
| 3, 4 | With contingencies, an agent had 700 kB of made-up links sent to every other agent, at each of its restarts. Its stand-in could have 2.3 MB where auditors allow for 8 kB. | Links and terms were bounded by all its buses. | They are bounded by its ties, and 16 more buses whose reactances cancel. |
| 5 | Twelve padded answers held 49 MB, and 64 could be kept. | They were kept by count. | They go by weight, but for the newest and the last three that a round used. |
| 5 | A stream of heavy frames grew a process by 165 to 188 MB. | The collector's percentage multiplied what the sender made it keep. | Garbage has a bound in bytes too. |
| 5 | With a large frame left unfinished in two lanes, it was still 113 MB. | A link held 35 MB of those. | It holds 16, and drops the least urgent. |
| 5 | A forger kept 27 MB of history waiting. | Its batches were held while it rested. | None is. |
| 5 | Requests of a few bytes had a replica's loop encode 137 to 404 MB a second, and queue 54 MB. | They were paced by count. | They are paced by bytes, and nothing is lent while 12 MiB wait. |
| 5 | Claiming an old roster drew 1 MB a second from an agent's line, and as often as one could visit. | Likewise. | Likewise: `protocol.Briefing`. |
| 5 | A barred replica could stop each honest one's loop for 100 ms a frame, for good. | Proofs were taken from anyone, and it can sign any number against itself. | Only amendments and equivocations are taken from the barred. |
| 5 | One answer cost a client or a console 150 to 600 MB, and a console runs in its agent's process. | Answers could have 256 MB, three bytes of JSON made a whole entry, and evidence had 64 MB of room. | The roster bounds each answer, every list is weighed first, and amendments come in pages. |
| 5 | A replica's status could hold 800,000 rounds, which the console kept and served. | Only its bytes were bounded. | Its values are too. |
| 5 | A replica could redirect a reader to any address in the reader's network. | That is Go's default. | No redirect is followed. |

The first was shown on the shelf alone, and the second with a made-up dispatch: we did not find one party that could bring either about
at forty regions. The padded stand-in was shown to pass the bounds, and was not played through an audit.

`bench/frames` now fails on a stream as well. Ten of each heavy frame grow a replica by 78 MB from an agent and by 91 MB from a
replica, and an agent by 85 MB. With two lanes left unfinished (by a sender patched for the purpose) the worst is 89 MB.

## Two choices

**Dropping heavy answers, not refusing them.** An honest large region's answers add up to tens of megabytes, so a cap would leave it out.
The danger in dropping was that an agent could push out the report that the leader was solving with. So looking a report up for a
round pins it.

**A bound on garbage, not `GOMEMLIMIT`.** A limit on the whole heap makes a process that honestly outgrows it collect without pause.
In three alternate drills of Westmark on a busy machine, the bound cost the replicas 1 to 7% more processor time and took their peak
from 123 to 90 MB. The median interval was 214 ms with it and without.

Our first guess for pacing the amendments was wrong too: "no faster than the slowest line" is exactly enough to fill that line.

## All shares at once

Each share was bounded, but by their sum a leader that filled them all could take about 150 MB. `bench/frames` now plays that: heavy rounds in its own turn and for a
later one, every other heavy frame, and two lanes left unfinished. It grew a replica by 97 MB, before any queue. One account across the link and the
state machine would have tied the two together, so we took away what no honest peer needs:

- A heavy round for a later turn is not kept. The replica asks for it when that turn comes.
- What the newest round weighs beyond a share comes out of the older ones'.
- A replica lends only its own rounds. A leader could ask for its own back, and never read them.
- Whatever is sent on request draws on one account of 12 MiB, in place of one for each lane.

Three runs then gave 73, 79 and 81 MB. Our own links cannot send while they withhold acknowledgements, so the queue is not played but added: 85 to 93 MB.

## What held

The older attacks on the mesh and its fence still fail. The rest was only read: the numbers that reach the Raft library; repairs; that a
leaf commits to all of a part; the round trip of violations and pairs through JSON; a stored notice, lock, turn and proof at a start;
the rebuilding of a dispatch from pieces; the client's majorities; and that the console writes no markup from a replica's text.

# A second pass

Another reader took the same area, with the signer's durable state, formats and the signed headroom. Nothing was found against agreement.
Each finding has a test that failed first, and all are mended.

| aim | what could happen | cause | cure |
| --- | --- | --- | --- |
| 1 | An agent could not start if its `pool.json` came back older than its data. A replica could not verify its own ledger until a peer had helped. | Amendments were stored only when they were news, so those that `pool.json` brought never were. | A party stores them when it starts. |
| 1 | After a replica had fetched its ledger again, every later backup to the old folder failed. | Records were compared by their bytes, and a fetched one has other notes. | They are compared by their outcomes. |
| 1 | One replica could freeze a verified console, whose map kept old prices. | The first pass bounded its account as a whole, and one list could take it all: 70,000 rounds overflowed the browser's stack, and as many reasons hung it. | Each list and text is cut to what the roster allows. |
| 1 | One replica could make a verified console say that it had stopped, and `tieline status --json` fail. | Go reads a time whose zone is +24:00, and refuses to write it. | What is passed on must first be written out once. |
| 1 | With one replica away, an old client that watched the pool waited for ever at a switch of format. | It gave up only when every replica had. | A majority is enough. One replica is not, or a liar could deny it the older history. |
| 1 | An old client could not read what was saved between its own roster and a switch. It never learned of the switch if a later amendment was beyond its parser. | They all came on one page, which is taken whole or not at all. Visits had a rule for this, and the API had none. | A switch has a page to itself. |
| 3 | An old client or console blamed every honest replica for a document of a newer format. | It asked for amendments only if it had got as far as the document's roster. | It asks after any failure, and blames only then. |
| 3 | A replica that had been away logged its honest peer's history as rejected. | An outcome may be confirmed under a newer roster than its own. | That is forgiven, as for any other message. |
| 5 | A region could sign 9 × 10¹⁵ MW of headroom, where an honest agent stops at 10⁶. | The limit was the sender's only. | It is a bound. |
| 5 | A replica that sent one interval's document for another's was not named. A verified console gave the format in force by one replica's word. | Neither went through the checks. | Both do. |
| 5 | A program that waited at a verified console got a dispatch up to a minute late. | A mirror hears of nothing unless it asks, and only pages made it ask. | A request that waits does too. |

The newer formats in these tests are made-up documents, since the worked example changes none. The recipe for a format had a gap as well:
it said when to send a new encoding, but not that a new program must refuse one before the switch.

## What held

- Real nodes whose files were at random deleted, cut short, flipped, swapped for older ones or restored from a backup, amid rotations of keys. That found
  the first row, which reading had missed.
- 120 runs of seven intervals in which up to a fifth of the replicas' reads, writes and syncs failed, with backups taken meanwhile.
- 64 runs in which the whole pool lost power at a random write of each of seven intervals, half of them with an amendment under way.
- 2,014 mirrors that read every kind of page while one replica put odd values into its answers, some 23,000 in all. Each page was served, and no honest replica was blamed.

The rest was only read: the order of the ledger's and the store's writes, the voter and the reserved round numbers, the read barrier, greetings and visits across
a switch, the count of who is ready, amendments that are too large for a client, and the round trip of proofs through JSON.
