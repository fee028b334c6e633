# Reserve figures followed the wrong product

**How it showed.** After products had moved, 170 MW of spinning reserve were owed as regulation, with no warning. Any of these did it: another row was removed, a row was written while the agent was down,
its unit got another number, an enrolled file had another figure, the agent was upgraded across the change, or it went back to 55123b86 and was upgraded again.

**Found by.** A test of the inputs, on real processes.

**Cause.** The store moved a bare number to its product's new place, and guessed which rows were under the new numbers already.

**Fix.** That code is gone. `propose` and `consent` decline to change a number's meaning, and figures that an older program's amendment has overtaken are [doubted](../../decisions/doubts.md).

**Test.** `TestNoLaterChangeHasAnOldFigureReadUnderTheNewNumbers`, `TestNoReserveFigureIsBidUnderANumberThatHasMovedUntilItIsGivenAgain` and `TestNoAmendmentMayGiveAReserveNumberAnotherMeaning`.

**Cost.** A product's place is never free again.
