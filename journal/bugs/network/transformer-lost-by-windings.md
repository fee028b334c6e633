# An assembled pool lost a three-winding transformer only a winding at a time

**How it showed.** With `--contingencies all`, a line of 80 MW would have carried 102 MW had the transformer tripped. Nothing was listed.

**Found by.** A review of the defaults that only a warning or a document covered.

**Cause.** `pool assemble` has no case, and knew of transformers only if it was given the RAW file.

**Fix.** `assemble` and `propose` find the windings by their enrolled names, and name the loss of each transformer. So no encoding changed, and older enrolments serve as they are. A pool that lacks them cannot switch to format 4.

**Test.** `named.txtar` and `TestASecurePoolAddsItsTransformersBeforeItSwitches`.

**Cost.** `--named-contingencies none` leaves the transformers in, while the contingencies are `all`. Windings that were renamed by hand are not found.
