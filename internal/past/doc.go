// Package past reads and verifies what formats 1 to 4 signed. It is frozen: those bytes keep their meaning
// for ever, so if a test here fails, the program is wrong.
//
// Every format shares one envelope: pool.json, a dispatch's head and seal, a refusal, the votes that commit
// an outcome, and a leader's header, which is all that a proof of equivocation holds. This package has what
// differs: a region's part of a dispatch, any other [Proof], and the [StandIn] that an absent region is held at.
// It calls no live encoding of those, so today's may change freely.
//
// Format 2 only added to the encodings of format 1, and format 4 to those of format 3. So there are two readers:
// [Part] with the [Figures] of its document, and [Part3], whose document is laid out as today's are.
//
// No old rule of the market runs here. The seal shows that every agent stood by a dispatch's figures,
// and they are not worked out again. Nor are those of a proof: see [UncheckedError].
//
// The live packages come in by doors, which are their files named past.go.
package past

// Release names the last program of a past format, by its commit.
func Release(format int) string {
	return [...]string{1: "582b9f50", 2: "4f5ed9e8", 3: "55123b86", 4: "e9d505af"}[format]
}
