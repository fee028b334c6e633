# Tests changed when offers came to rest

Someone who did not write them has read these, and finds them as strict.

- `TestSprintsMoveEveryOfferWithItsPrice` wakes every offer before it compares their lifts, since a resting one keeps part of its own in its column. The tolerance is as it was.
- `eachAuction` plays a workload that has reserves under its market. It plays the others as before.
