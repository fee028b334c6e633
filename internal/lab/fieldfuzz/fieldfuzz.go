// Package fieldfuzz changes the fields of valid samples. Changed bytes seldom get past a parser's
// syntax, and so never reach the code that takes one field to agree with another.
package fieldfuzz

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

func pick[T any](rng *rand.Rand, list ...T) T { return list[rng.IntN(len(list))] }

// edgeNumbers are where counts, indices and figures go wrong.
var edgeNumbers = strings.Fields(`0 1 2 3 4 7 -1 -2 0.5 0.000001 1e-300 1e-30 99 1000 999999 1e7 1e15 1e30 -1e30 1e300
	2147483647 2147483648 4294967296 9223372036854775807 18446744073709551615`)

var field = regexp.MustCompile(`'[^']*'|"[^"]*"|[^\s,;|\[\]{}]+`)

// Text changes a few fields or lines of a table, such as a CSV, RAW or MATPOWER file.
func Text(rng *rand.Rand, sample string) string {
	lines := strings.Split(sample, "\n")
	for range 1 + rng.IntN(3) {
		i := rng.IntN(len(lines))
		fields := field.FindAllStringIndex(lines[i], -1)
		switch choice := rng.IntN(12); {
		case choice == 0 || len(fields) == 0:
			lines = slices.Insert(lines, i, pick(rng, lines[i], pick(rng, lines...)))
		case choice == 1:
			lines[i] = ""
		default:
			at := pick(rng, fields...)
			old := lines[i][at[0]:at[1]]
			other := pick(rng, append(field.FindAllString(pick(rng, lines...), -1), "")...)
			odd := pick(rng, "", "-"+old, old+","+old, "Inf", "-Inf", "NaN", "x", "''", `"`, "# ")
			value := pick(rng, pick(rng, edgeNumbers...), pick(rng, edgeNumbers...), other, odd)
			lines[i] = lines[i][:at[0]] + value + lines[i][at[1]:]
		}
	}
	return strings.Join(lines, "\n")
}
