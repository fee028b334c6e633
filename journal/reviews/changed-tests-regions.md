# Tests that changed with [a large region's survey](../decisions/large-regions.md)

| test | change | why |
| --- | --- | --- |
| `TestUncheckedOutagesDoNotHideABreachAfterOneThatIsChecked` | It gives the same three factors as a block of a group. Its flows and its assertions are as they were. | A survey has no table of factors any more. |
| `TestAnAuditorSurveysALargeHeldRegionInStepsAndKeepsLittle` | The region also has 300 closed breakers. The bounds on steps and bytes are as they were. | 1,600 ordinary lines are now surveyed in one step of a few milliseconds. Breakers are what is still slow. |
