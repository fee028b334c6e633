# A machine that a RAW file had switched off by its bus was dispatched

**How it showed.** A PSS/E RAW file with a machine of status 1 at a bus of type 1 was read with that machine running. PSS/E is reported to take it as off, while other programs run it. We have no PSS/E with which to check that.

**Found by.** The review of 582b9f50.

**Cause.** The reader went by the machine's status alone.

**Fix.** The file is refused, as is anything else that can be read in two ways. The error says how to state either meaning.

**Test.** `TestAMachineInServiceAtALoadBusIsRefusedAsAmbiguous`

**Cost.** Such a file must be corrected before it loads. Of 115 RAW files in the repositories of PowerModels, Sienna and RTS-GMLC, 72 load and 7 are refused for this, of which 6 are variants of one case.

**Later.** Format 3's program [read the machine as off](../../decisions/peoples-files.md), with a warning. That is a guess at the grid, so the file is refused again.
