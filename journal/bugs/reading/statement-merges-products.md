# A statement added up two reserve products that had one number

**How it showed.** After an amendment gave product 1 another meaning, a statement across it had one award and one obligation for both, under the later name.

**Found by.** A reading of the statements.

**Cause.** Lines went by the product's number alone.

**Fix.** They also go by its name and direction. Where a number has had several, an award's name ends with the product's in brackets. A zone goes by its generators, and is named after the version of the pool that has those.

**Test.** `TestTwoProductsThatHaveHadOneNumberAreNotAddedUp` and `TestTwoZonesThatHaveHadOneNumberAreNotAddedUp` in `statement`.

**Cost.** A product that is only renamed, or a zone that is only redrawn, has two lines too.
