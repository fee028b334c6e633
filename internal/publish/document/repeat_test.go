package document

import (
	"testing"
	"time"
)

func TestWhatIsParsedToBeRepeatedCanBeWrittenAgain(t *testing.T) {
	for text, taken := range map[string]bool{
		`["2027-01-05T00:00:00+23:00"]`: true, `["2027-01-05T00:00:00+24:00"]`: false, `[null,null,null]`: false,
	} {
		if err := ParseToRepeat([]byte(text), 1, new([]time.Time)); (err == nil) != taken {
			t.Errorf("%s: %v", text, err)
		}
	}
}
