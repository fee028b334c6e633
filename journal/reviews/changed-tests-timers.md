# Tests that changed with the timers

See [no lateness makes work](../decisions/lateness.md).

| test | change |
| --- | --- |
| `sim`: `costsOnePatience`, for `TestRegionThatDoesNotOpenCostsThePatienceAndNoMore` and `TestRegionThatWasGoneBeforeTheOpeningHasTheWholePatience` | The interval had to take at least the patience and all the rounds. The rounds now run during the wait, so it must take the patience and the four round trips that follow. The upper bound is as it was. The new `TestTheRoundsRunWhileASilentRegionIsWaitedForButNoDispatchGoesOut` shows directly that no dispatch is signed within the patience. |
| `replica`: `TestASilentRegionIsLeftOutOfTheDispatchOnlyAfterThePatience` | It showed that with an ordinary round, which may now go without a missing region. It now shows it with the dispatch: no signature or vouch after 3.5 s, where it was 3, and one after 4.5 s. It also bounds the ordinary round. |
| `sim`: the two open tests of `whole_reports_test.go` | They are no longer expected to fail. Their seeds and faults are as they were. |
