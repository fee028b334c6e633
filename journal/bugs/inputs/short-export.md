# `tieline export` printed a shorter table than was asked for, and succeeded

**How it showed.** `--to 288` on a folder that held less printed what there was, and exited with 0.

**Found by.** The review of 582b9f50.

**Cause.** The command cut `--to` down to the newest interval that it found.

**Fix.** It fails, and says how far it could go.

**Test.** `TestReadingScripts/short-export` and `TestReadingScripts/short_export`.

**Cost.** A script that gave a large `--to` to mean the newest must leave it out.
