# Tests changed for times and the next network

None was removed, and none asserts less.

| test | change |
| --- | --- |
| `admin`: `TestAScheduledAmendmentComesIntoForceEarlyOnlyIfAllSaySo` | The first interval is now text. One case gives it as a time, and a new one gives a time between two openings. |
| `operator`: `TestTheOverloadOfATieThatStartsInTheNeighbourIsNotLeftOut` | `describe` takes the store. |
| `inputs`: `TestLaterIntervalsOfFilesAreHeldToTheSameBoundsAsTheNext` | Its bare store has an outlook. |
| `docs`: `TestThePythonVerifierKnowsEveryFieldOfARoster` | The settings also have an offer floor. |
