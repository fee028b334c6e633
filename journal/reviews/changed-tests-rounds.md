# Tests changed for fewer rounds and a quicker central solve

| test | change |
| --- | --- |
| `TestAMarketTakesTwoRoundsAndThreeInItsTightHour` | It allows three rounds, not four. |
