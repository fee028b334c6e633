# A column that is not read, beside one that is left out

A CSV file may have columns of its own, and may leave out one that may be empty. If it does both, its `running` may be our `status`.

| option | `running` with 0 and 1 | `note` with text, and no `status` |
| --- | --- | --- |
| Guess from the heading, as format 3 did | dropped in silence | read |
| Refuse any unknown column while one is left out | refused | refused, though the manual allowed it |
| Have the operator list the columns to ignore | refused | refused until a new setting is given |
| **Go by the column's values** | refused | read |

We chose the last, since only it gets both files right. We did not build the middle two.

Under its right name, a column is read only if it holds numbers, and `status` only if it holds 0 and 1. So any file that a new heading alone would change is refused, whatever the heading.
The rule also covers numbers with units, answers such as yes and no, and a heading that holds the missing name.
A word such as `offline` counts in any cell, and as a heading too. We first went by the cells alone, which let `online` pass over values in another language.
So does a heading such as `state` or `staus`, since [no list of values is complete](../bugs/inputs/status-with-an-unknown-value.md).
It does not understand prose: a `note` that says a unit is broken does not stop the unit.

RAWX has a fixed list of fields, so there any other field is refused while one that is read is missing.
