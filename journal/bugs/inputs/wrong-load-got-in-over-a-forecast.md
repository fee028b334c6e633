# A wrong load got in over a forecast by being repeated

**How it showed.** A jump of 900 MW got 422 eight times, and then 204.

**Found by.** A test of amended inputs, on real processes.

**Cause.** The allowance grew from the list's first refusal, though the forecast gave the figure for every interval since.

**Fix.** Jumps are counted from no earlier than the figure's own last input.

**Test.** `TestAWrongLoadDoesNotGetInOverAForecast`.

**Cost.** A true load that is far from its forecast must be reached in steps.
