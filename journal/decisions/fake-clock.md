# Whole pools on a fake clock

## The problem

CI refused three of five submissions, one or two of them only because the host withheld its processors. The tests of `node`
ran real pools against the wall clock, some with deadlines of 3 s. In a trial, stopping the test process for six seconds
in every seven failed one of 16 such tests, and its panic ended the run.

## Options

| option | result |
| --- | --- |
| Longer limits | Not tried. It weakens each test, and a longer spell still fails it. |
| Move the tests to the simulator | Not tried. It has no loops, TLS, HTTP or files, and those are what these tests are for. |
| `testing/synctest`, with the network in a global variable | The trial: 173 of 183 tests passed. But any test could change every other's network. |
| **The same, with the network passed in** | All pass. `folder.Party` and `transport.Limits` carry it, and it is TCP unless a test says otherwise. |

`net.Pipe` has no buffer and no listener, so `lab/memnet` is our own. Its ports are above 65535, so code that was not
handed the network fails at once, and reaches nobody. That found one test of `mirror`.

## What we got wrong

- **A network with no delay.** Work takes no time on this clock, so an interval of 1,000 rounds passed in one instant, and a test
  never saw the state that it waited for. That test failed after 28 s of processor time. With 1 ms for each hop it passes.
- **Starting the clock at the real time.** The kernel dates files, and an agent compares those dates with its own start. The two
  clocks drift apart by how busy the host is, so the host would again have decided a result. The clock now starts in 2050,
  and a test dates the files that are to look new. One test of a restored folder would otherwise have become easier, unseen.
- **A mutex stops the clock,** if its holder sleeps while another goroutine waits for it. A link holds its sender's lock through the
  pause after a bad frame, so that lock is now a channel. We found that by reading, and there may be others: such a test hangs, and does not pass.
- We expected to have to change `processStart` and `sleep.started`. With the clock ahead of them, neither needs it.

## With the process stopped

We stopped each test program for five seconds in every ten, and ran all but its `TestRealTime`. `node`, `client` and `node`'s `api`, `audit`,
`gate`, `inputs`, `mirror`, `operator`, `spool` and `transport` passed, once each. The short ones met only one stop.

## What stays on the real clock

Tests named `TestRealTime`: floods, whose rations are counted in real work; TCP's options; timed syncs; three that stall a loop
by holding its mutex; those that start Python; and one whole pool. So do the packages that start processes or a browser.
Most tests of `operator` that only make requests still use TCP. Their one timer is of 20 s.

The fake clock does not make a run repeatable: goroutines still race within an instant. And it cannot show that a step is slow.

## The README's command

Processor seconds, on a machine with a load of over 100. Costly packages were measured with a process for each test.

| | before | moved to `longtest.Medium` |
| --- | --- | --- |
| `lab/sim` | 461 | 347, in 275 of 645 tests |
| `power/solver/coordinator` | 410 | 318, in 111 of 630 tests |
| `lab/drill` | 220 | 121, in 10 of 27 tests |
| `node` | 156 | 46, in 30 of 186 tests |
| `node/console` | 83 | 40, in 15 of 47 tests |
| `protocol/replica` | 70 | 46, in 8 of 244 tests |
| `offline/solve` | 58 | 39, in 4 of 43 tests |
| `cmd/tieline` | 58 | 39, in 3 of 47 tests |
| `publish/document` | 15 | 7, in 1 of 44 tests |
| `protocol/signer` | 15 | 11, in 1 of 42 tests |

The same test program takes less in one process: `lab/drill` 79 s, since each process builds `tieline`. All packages together took about 1,600 s.

Compiling, linking and vetting from an empty cache took 563 s on two of those cores, in 300 s on the wall. Our own packages
were 326 s of that, and linking 88 test programs 72 s. No choice of tests shortens this half.

A medium test still runs under the race detector, against the mutants, and whenever `-run` is given. Tests of open bugs were not moved.
