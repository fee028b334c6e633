package pool

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/wire"
)

func switchTo(p *Pool, format int) *Amendment {
	a := proposal(p)
	a.Format = format
	return a
}

// A party takes a FormatError to mean that it has been left behind.
func TestOnlyAQuorumCanTellAProgramThatItIsOutOfDate(t *testing.T) {
	p := must(Found(founding()))
	for _, c := range []struct {
		a         *Amendment
		outOfDate bool
		because   string
	}{
		{consented(switchTo(p, NewestFormat+1), 1, 2, 3), true, fmt.Sprint("format version ", NewestFormat+1)},
		{consented(switchTo(p, NewestFormat+1), 1, 2), false, "consent of 2"},
		{consented(switchTo(p, NewestFormat), 1, 2, 3), false, "only move to a later one"},
	} {
		_, err := p.Amend(c.a)
		refused(t, err, c.because)
		if _, is := errors.AsType[*FormatError](err); is != c.outOfDate {
			t.Errorf("%v is a FormatError: %t", err, is)
		}
	}
	slippedIn := consented(proposal(p), 1, 2, 3)
	slippedIn.Format = NewestFormat + 1
	_, err := p.Amend(slippedIn)
	refused(t, err, "not genuine")
}

func TestEveryProgramCanReadASwitch(t *testing.T) {
	p := must(Found(founding()))
	for _, more := range []func(*Amendment){
		func(a *Amendment) { a.Settings = &testSettings },
		func(a *Amendment) { a.Remove = []int{4} },
		func(a *Amendment) { a.Enrol = []*Member{enrolled(Agent(4), 1)} },
	} {
		a := switchTo(p, NewestFormat+1)
		more(a)
		_, err := p.Preview(a)
		refused(t, err, "nothing else")
	}
	next := &Amendment{Version: 3, Parent: Hash{7}, Format: 2, Reason: "x"}
	if got := hex.EncodeToString(wire.Encode(next)); got != "0307"+strings.Repeat("00", 31)+"02017800000000" {
		t.Errorf("no format may change the encoding of a switch: %s", got)
	}
	if run := ReadableBy(1, []*Amendment{{Version: 2}, next, {Version: 4}}); len(run) != 2 {
		t.Errorf("a program is sent %d amendments, of which it can read 2", len(run))
	}
}

func TestAFileOfAnotherFormatNeverLooksForged(t *testing.T) {
	file, now := string(must(Found(founding())).Marshal()), fmt.Sprintf(`"format":%d,`, NewestFormat)
	for doctored, because := range map[string]string{
		strings.Replace(file, now, `"format":99,`, 1):                   "format version 99",
		strings.ReplaceAll(file, now, `"format":99,`):                   "format version 99",
		`{"founding":{"some_new_field":1},"amendments":[],"format":99}`: "format version 99",
		`{"format":99,"rosters":[]}`:                                    "format version 99",
		strings.ReplaceAll(file, now, ""):                               `no "format"`,
		strings.Replace(file, now, "", 1):                               "claims format version 0",
	} {
		_, err := Parse([]byte(doctored))
		refused(t, err, because)
	}
}
