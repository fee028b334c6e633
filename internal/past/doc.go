// Package past reads and verifies what formats 1 and 2 signed. It is frozen: those bytes keep their meaning
// for ever, so if a test here fails, the program is wrong.
//
// Every format shares one envelope: pool.json, a dispatch's head and seal, a refusal, the votes that commit
// an outcome, and a leader's header, which is all that a proof of equivocation holds. This package has what
// differs, which is a region's [Part] of a dispatch, the [Figures] of a dispatch's document, and any other
// [Proof]. Format 2 only added to the encodings of format 1, so one reader serves both.
//
// No old rule of the market runs here. The seal shows that every agent stood by a dispatch's figures,
// and they are not worked out again. Nor are those of a proof: see [UncheckedError].
//
// The live packages come in by three doors, which are the files named past.go in dispatch, signed and document.
package past

// Release names the last program of a format, by its commit.
func Release(format int) string {
	if format == 1 {
		return "582b9f50"
	}
	return "4f5ed9e8"
}
