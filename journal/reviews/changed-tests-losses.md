# Tests that losses changed

| test | change | why |
| --- | --- | --- |
| `csvfile`: `TestAFileOfAFeatureThatIsNotBuiltIsRefused` | removed | `flows.csv` was the last such file. |
| `casefile`: the RAW case's expected branches | have resistances | They are now read. |
| `operator`: the fuzz of input lists | also draws `flows` | |
| `sim`: `miscounting` | lies only in a round that has a take-back | Under ADMM the earlier rounds have no tallies, and it panicked. |
| `gridtest.Losses` | a share no longer widens a shortage's bounds, and the mean price allows for the tilt | It was wrong on both, which only random markets reach. |
