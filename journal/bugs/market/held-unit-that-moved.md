# An absent region's payments were false after its unit moved

**How it showed.** An amendment moved a unit to another bus while its agent was down. `load_payment` fell from $3,145/h to $817/h.

**Found by.** A test of the operators' tools.

**Cause.** The stand-in injects at the old bus, and the roster pays at the new one.

**Fix.** In format 4 the stand-in lapses, as when it loses a generator. Readers check the revenue against the roster's buses, so it cannot be paid at the old one.

**Test.** `TestStandInLapsesWithWhatItRestsOn`.

**Cost.** The region is undispatched until it is back.
