# A region that returns in time has had its stand-in shown

**Mended.** It was S9. An agent is paused for 3 s. No replica leaves it out, and the dispatch covers it. Yet the other agents have been sent its stand-in, and so the load at each of its buses in the last dispatch.

After half the patience the leader runs the rounds without a silent region. If the audit is short, it also sends out that dispatch, so that it is sealed when the patience ends.
The agents audit it at once, and the replicas answer for any region that a dispatch leaves out. So it was at `515aba9e` too.

| cure | what it costs |
| --- | --- |
| Send no dispatch during the patience. | The copies, the audit and the seal come after it, in every interval that loses a region. This was not measured. |
| Answer for a region only once this replica would leave it out. | Agents that drew only regions which were absent before would seal first, and the rest would look late. A region that returns in the last fifth of the patience would still be shown. |

A lying leader holds every stand-in, so neither would stop that.

**The cure** is some of each. A dispatch goes out early only if each region that it still waits for was absent from the dispatch in force, whose auditors were shown the same stand-in.
And a replica answers for any other region only once a majority have left it out: the leader by its header, a witness by its countersignature or its status.
The first interval of an absence pays for that with its copies, audit and seal, which end 0.12 s after the patience in the simulator. A lost site's audits were too long to go early anyway. The later intervals pay nothing.
