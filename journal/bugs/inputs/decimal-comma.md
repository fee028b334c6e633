# A decimal comma in a short RAW record was misread

**How it showed.** A load of `50,5` MW was read as 50, and each later field moved one place, so that reactive power could be taken for more load.

**Found by.** The review of 582b9f50.

**Cause.** A record may leave out its last fields, so the extra one was not one too many.

**Fix.** Where a number may have a fraction, digits on both sides of a bare comma are an error, unless every record of that kind has all its fields. The error
says to write a point, or a blank after the comma. If commas bring every record of a kind to exactly its full length, the file is a valid one that says
something else, and is read as that.

**Test.** `TestADecimalCommaInAShortRawRecordIsNotMisread`.

**Cost.** Some files that were read rightly are now refused: those with short records, whole numbers and no blanks. Our own test files were such, and now have
blanks. Of 115 RAW files in the repositories of PowerModels, Sienna and RTS-GMLC, none is refused for this. 72 load, and the rest stop at other errors.
