# What Tieline assumed of the things around it

We ran the program against the proxies, browsers, monitors and file systems that it relies on, with nobody hostile. These are the faults, and the cures that needed a choice.

| fault | cure | what lost |
| --- | --- | --- |
| Behind a default nginx, a stream gave four intervals together. One stated an age of 0.07 s when it was 12 s old. | Both streams send `X-Accel-Buffering: no`. | |
| A file with one token had that administrator's token sent to every site. | A bare token needs exactly one URL, in `client.New`, so every command and console has the rule. | A warning would still have sent it. |
| A rotation replaced a `keys.json` that was a link, and left the retired seed at its target. | Every file of a folder is written where its link leads. A link that leads nowhere is an error. Our first cure let a service have root overwrite any file, as its second reading found. Root now follows a link only to a file of the folder's owner. | Creating the target would write a key to the mount point of a disk that is not mounted. |
| A rotation by root left a new `keys.json` that the service could not read. | A new file takes its folder's owner. | |
| An unknown query parameter was answered with the newest interval. | Each operation lists its parameters, and a test holds the lists to `openapi.yaml`. Empty and repeated ones are refused too. | Probes and scrapers add their own, so only `/v1/` is strict. |
| An `EventSource` stopped for good at the 503 of a recovering replica. | A request that knows where its stream goes on gets 200, and the stream ends at once. | A first request with no place still gets 503. A retry would start later, and hide a gap. |
| The image had no certificate authorities. | The program falls back on Mozilla's if the machine has none. | Copying a bundle into the image would tie its build to another image. |
| `status` printed a URL with U+009B and U+202E in it. | Enrolling, reading an enrolment and consenting all refuse control and bidirectional characters. The client skips such a URL. | Checking in `pool.Parse` would close pools that have such a name already. |
| Excel makes a date of `1-2-1`, and garbles `Zürich`. | `view=spreadsheet` and `--spreadsheet` add a byte-order mark and write `="1-2-1"`. The console's buttons use that. We had no Excel to try it in. | As the default, either would break programs that read the tables. |
| Three alerts fired falsely, or not at all. | They compare with the last earlier sample, and look at the process's start. `tieline_turn` starts again with new keys, or each rotation would look like millions of changes of leader. | |
| `musig.Sign` did not verify its own share, as BIP-327 advises. | It does, once in each interval. | |

## The console's alarms

The console kept one alarm for each kind and scope, so region 2's absence overwrote region 4's before anyone had seen it. Intervals that a page had missed are read newest first, which made acknowledged alarms return and ranges stop short.

An alarm is now one unbroken run of intervals. Each interval is entered in the same way, in any order, and joins the runs that it touches. That deleted the separate path for missed intervals, and the flag for an alarm that has ended.
Until it is acknowledged, a run also keeps what was said at the worst of each cause.
