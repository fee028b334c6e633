# Tests changed by the attack on reserves and lost units

| test | change | why |
| --- | --- | --- |
| `TestNoRegionTakesAFalseDocketOfLostUnits` | The lie that adds 10⁻⁷ to an angle also clears the fine parts. | Otherwise the new check of those refuses it first, and the balance is not put to the test. |
| `table.play`, in `coordinator` | It gives each input its region's reserve rules. | No test that used it had any. |
