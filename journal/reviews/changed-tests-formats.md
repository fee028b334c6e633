# Tests that changed with what format 3 publishes

| test | change | why |
| --- | --- | --- |
| `document`: the samples of `TestNoValueCanBeChangedAddedOrDropped`; `docs`: the vector `refusal-5` | No refusal lacks the agents' confirmation. A notice and a dispatch with every status are new. | Format 3 has no such refusal. The old vectors in `internal/past` keep one, and `check/` forges one, which must fail. |
| `tables`: `TestTablesHaveTheRightSignsAndLabels`; `api`: `TestOpenAPIDescribesARealPool` | Rows have the added columns, and the held region has prices. | Those are the new rules. A region with no price is still in `TestUndispatchedRegionIsNotCalledHeldAndHasNoPrice`. |
| `tables`: `TestAHeldRegionsOutagesCountAsCheckedUnlessItIsUnguarded` | Beside an unguarded region, the others' outages stay checked. | What they overload there is listed, and a reader of one part could not have known to discount them. The regions' rows did not add up to the total. |
| `check/`: `absent_have_no_prices` | It is `held_are_priced`. Its two forgeries, an old price and a false revenue, are now caught by the judge and by `figures_agree`. | Held buses have prices. |
| `check/`: `genuine`, `certified`, `no_second_outcome` | The replicas alone commit nothing. | One way to commit. |
| `check/`: `leads_in_turn` | The first turn of new keys needs no change of view. Only changes signed with the same keys begin a later one. | Turns jump at a change of keys. |
| `check/`: `keeps_going`, `drill_is_faithful` | A notice by the deadline counts as the refusal, which must then follow within 10 s of its voters. | P23. `notices_are_true` is new. |
| `check/`: `absent_only_if_away` | A region that the last interval left out has 1.5 s. | P28. This is more lenient, as the promise is. |
| `check/`: `asked_again_only_after_a_loss` | It is `never_asked_again`, and the desks restate nothing. | P54 and P58. |
| `check/`: `inputs_are_committed` | It no longer asks a commitment of an agent in an interval in which it plays `spoil`, `churn` or `inflate`. | Those liars sign results of their own making, with none, and seed 94201 failed on that. A rule against it would gain nothing, since a random hash passes. |
