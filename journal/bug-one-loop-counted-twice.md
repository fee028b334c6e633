# A network that magnifies only a hundred times is turned away

**How it showed.** A pool of eight buses, with one capacitor on one loop, could not be founded: 1 MW would supposedly drive over 1,000 round it. By an exact power flow the most was 129. Thirteen drawn grids were turned away so, six of them with a true factor under 700.

**Found by.** A tester, on real processes.

**Cause.** By reading, the bound on [two loops that multiply](bug-two-loops-that-multiply.md) takes a region's gain times the most that crosses one of its links. The gain is measured with the region's ties open,
where its loop may be nearer to resonance than it is in the pool. The flow on the link may also be that same loop's, which then counts twice.

**Fix.** Still open, and none was tried. The exact factor needs the terms of the region's capacitors, which an equivalent does not carry. To loosen the bound without them would bring back the wrong answers that it cured.

**Test.** `TestALoopThatMagnifiesAHundredTimesIsNotTakenForTwoThatMultiply` is expected to fail.

**Cost.** None yet.
