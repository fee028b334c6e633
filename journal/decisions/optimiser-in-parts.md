# The optimiser in parts

**The problem.** The optimiser was one package, `admm`, and 63 of its 70 files formed one loop of references. An auditor who wanted
to know why a seal shows optimality could not tell the checks from the solvers that they check, and nothing kept a check from calling one.

It is now `model`, `check`, `region` and `clearing`, with `coordinator` above them. [A test](../../internal/tree_test.go) holds `check` to importing neither solver.

| without tests | OSQP's core, from the earlier survey | `admm` at `ae05232` | the parts at `75e2e5a` |
| --- | --- | --- | --- |
| lines | 8,617 | 12,568 | 13,277, of which `check` has 2,349 |
| files that form one loop | | 63 of 70 | 2 of 20, in `region`; none elsewhere |
| methods on the market, with those that embed it | | 153 | 45, and 50 with its network's |
| the same for a region; for an auction | | 74; 51 | 48; 49 |
| `if` statements that begin with a side effect | | 54 | 0 |
| exported names | | 86 | 285 |
| `tieline solve` on three workloads: median of 5, timed alternately | | 4.24 s (3.97 to 4.47) | 4.06 s |

On 15 workloads, under both methods, the two programs write the same dispatches to the byte. All 182 tests remain, and they notice the
removal of 564 checks. They miss only the 15 that were already listed as harmless or untested.

## What we had to decide

**Where the equations go.** A check and a solver must work from the same equations, so those can belong to neither. Put in `model`, they would have
been imported by every reader of a dispatch. They became `model/interior` for a region and `model/market` for a round.

**Where the central solve goes.** It plays the regions' step inside the leader's, so it is above both. The earlier survey guessed that it would be a package of 430 lines.
But a witness must make that solve too, and the solve uses the leader's screening of pairs. So all of `Solver` went there, as `coordinator`, and
`clearing` was left with only the numerical methods. The central solve used to reach into a region's private state. It now asks a `region.Copy`.

**Two checks do need a region.** A disclosure is valid only if a region can be opened on it, and the answer to a central solve must be what that
copy would answer. Looser checks in `model` would have changed who is left out. So these are `region.ValidateReport` and `region.CheckFollows`.

**Which words to change.** *Settled, watched, slack, guard, footprint, block, reach, leeway* and *plain* became *converged, monitored, relaxation, line limit,
shift factors, aggregate, support, tolerance* and *ADMM*. *Bid* stays, because it is also a verb and the name of a pool's method, and *revealed offer* is neither.
*Stiff* stays as the numerical analyst's word. We did not take *penalty scale* for ADMM's `Eps`, since a penalty is a price here. It is `SlopeScale`.

## What went wrong

A program moved the declarations, and exported those that crossed a package. **We had assumed that whatever compiled was the same program.** But
exporting a name can hide one that comes by embedding. A unit's `bus`, which is an index, would have become `Bus`, and hidden the generator's bus number, which is also an `int`.
We noticed only because another such name had a different type. The program then looked for all of them.

## What is still short of the aims

- The count of methods flatters us. 83 functions are still given the whole `market.Problem`, whose fields are now exported. Nothing but convention stops
  a check from changing it, and it still carries the clearing's budgets.
- 27 names at the top of a package are exported only for the tests in `coordinator`, which play whole intervals and then spoil one figure. So are a few fields and methods.
- An auditor who follows `check` into the equations also reads `model/interior` and `model/market`, which are 1,760 lines more.
