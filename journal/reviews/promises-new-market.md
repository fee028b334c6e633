# The promises, with the whole new market

Nothing was lost. [Losses are wrong beside an open tie](../bugs/market/open-tie-counts-in-losses.md).
