package plaintext

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMarkSaysWhichEncodingAFileHas(t *testing.T) {
	for _, file := range []string{"Kö\n", "\ufeffKö\n", "\xff\xfeK\x00\xf6\x00\n\x00", "\xfe\xff\x00K\x00\xf6\x00\n"} {
		if text, err := Decode("f", []byte(file)); err != nil || string(text) != "Kö\n" {
			t.Errorf("%q gives %q, %v", file, text, err)
		}
	}
}

func TestAWrongByteIsNamedByItsLine(t *testing.T) {
	for file, line := range map[string]int{
		"PSS\xaeE\nMÜHLE\n":                          1,
		"\ufeffMÜHLE\r\nK\xd6LN\r\n":                 2,
		strings.Repeat("MÜHLE\n", 9000) + "cut \xc3": 9001,
	} {
		_, err := Decode("f", []byte(file))
		if want := fmt.Sprintf("f:%d: this line has a byte that is not UTF-8", line); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%.20q gives %v, want %s", file, err, want)
		}
	}
}
