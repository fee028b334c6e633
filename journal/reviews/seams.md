# Where bugs have gathered

Try these seams first in a review.

| seam | for example |
| --- | --- |
| What is signed but not shown | Operators read how two rosters differ, and an amendment held an enrolment that was in neither. |
| Two sets of bounds on one value | A roster took a bus number that no link would carry. |
| Being there, taken for being current | An old disk held a forecast for today, and so passed for whole. |
| A lesser right that shares a lock | A screen's requests queued ahead of the agent. |
| Nothing, read as a value | A link to a missing file meant no outages, and a missing field meant out of service. |
| Two files from different days | An agent's data named a roster that only its `pool.json` held, and that came back older. |
| A word that is drawn beside signed figures | One list in a replica's account could stop the browser, with old prices on its screen. |
| Read, but not writable | Go parses a time zone that it then refuses to write. |
| Sent, taken for received | A back-off, and a note that a skeleton was on its way, outlasted the link that had lost it. |
| A clock that another party starts | An audit was timed from the quorum's answers, which a leader can have given early. |
| What only one honest replica holds | A witness insisted on the pairs of a round that the next leader was never shown. |
| The reader's own age, taken for a lie | An old client blamed honest replicas for a newer format. |
| Harmless today, and kept | A stand-in's weak link carried nothing until a neighbour opened a tie. |
| Each figure ordinary, and their sum not | Ten weak lines in a row hid the flow on another region's breaker. |
| A number with no lower bound | A load of 10⁻³⁰⁰ MW overflowed the tilt on its offer. |
| Two accounts, used by different parties | The solver took a region's disclosed network, and its neighbours the signed one. |
