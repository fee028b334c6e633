# Tests changed when dark held buses were marked dead

Nobody but their author has checked these yet.

- `dead_buses_are_marked`, in `check/marks.py`, took an exchange that gave way at one bus for power made there, and the loads that it stood for as power taken. It now nets them over the island.
