# Tests that changed with the number of rounds

- `TestTheDefaultWindowIsNeverWiderThanADollar` is now `TestTheDefaultWindowIsAShareOfThePrice`. The default window [has no cap](../decisions/fewer-rounds.md), so it expects $200 at $5,000. Its cases below $25, and those of a fixed window, are as they were.
