# Tests changed when dark held buses were marked dead

Another reader has compared the diff: with no exchange given way, the check is as before.

- `dead_buses_are_marked`, in `check/marks.py`, took an exchange that gave way at one bus for power made there, and the loads that it stood for as power taken. It now nets them over the island.
