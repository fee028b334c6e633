# Second reading: what format 3 publishes

A model that did not write them read the parts, documents, tables, dead buses and the Python verifier. It sealed odd dispatches with a test pool's real keys, and gave them to both verifiers.

## Findings

| | what happened | shown by | outcome |
| --- | --- | --- | --- |
| 1 | Beside an unguarded region, the pool's totals said that no contingency was checked. Each region's row in the CSV table, the API and its own agent said that all of its own were. | a run | fixed |
| 2 | Overloads that have no price counted as binding limits: the totals said 9, and the list had 7. | a run | fixed |
| 3 | A pair that is 10 MW over, and that two unguarded regions list, counts twice in the totals and the penalty. | a run | documented |
| 4 | A region that was present and called itself unguarded passed both verifiers. Only witnesses refused it. | a run | fixed |
| 5 | The Python verifier took 9,999 watched branches of 13. | a run | fixed |
| 6 | A tie is not counted as watched if only the region at its far end gives it an emergency rating. | reading | documented |

## What held

- Both verifiers rejected five edits of a bus's `status` or `priced_as`. A status that was added to a generator passed in Python, which says that it takes unknown fields.
- Both read outputs of 5 × 10⁻³²⁴ and −10⁻²⁰⁰ MW, and a part with no commitment.
- By reading, a borrowed price moves no money, and a region that misstates its supply changes only marks and borrowed prices.

## Not tried

Dead buses were not run through the solver, and `check/` was not read. Each unguarded region may list every branch of the pool, and `maxValues` does not count that.
By our estimate, some thirty unguarded regions would each have to overload every branch before a dispatch became unreadable.

## The changed tests

The refusal by the replicas alone left the document tests and the vectors, since format 3 has none. The tables' rows for an absent region now have prices. The rest only follow new fields. None is weaker.
