package casefile_test

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
)

// A record may leave out its last fields, so a decimal comma does not always give it one too many.
func TestADecimalCommaInAShortRawRecordIsNotMisread(t *testing.T) {
	for _, c := range []struct {
		section, records string
		clear            bool
	}{
		{"load", "2,'1',1,1,1,50·5,20.0", false},
		{"load", "2,'1',1,1,1,50.0,-20·5", false},
		{"load", "2,'1',1,1,1,50·5,2.0,0.0,0.0,0.0,0.0,1,1\n3,'1',1,1,1,9.0,2.0,0.0,0.0,0.0,0.0,1,1", false}, // as long as a whole one
		{"bus", "4,'Mill',13·1", false},
		{"shunt", "2,'1',1,1·5\n3,'1',1,2", false},
		{"gen", "1,'2',<G>,1,,80·5", false},
		{"branch", "1,2,'1',0.01,1·25", false},
		{"transformer", "1,2,0,'1'\n0.0,0.1\n1·05\n1", false},
		{"load", "2·'1'·1·1·1·50.5·20", true},
		{"load", "2,'1',1,1,1,50, 5", true},
		{"load", "2·'1'·1·1·1·50·5·0·0·0·0·1·1·0", true},
	} {
		_, err := casefile.ParseRaw("case.raw", rawFile(33, map[string]string{c.section: c.records}), casefile.RawOptions{})
		if c.clear && err != nil || !c.clear && (err == nil || !strings.Contains(err.Error(), "decimal comma")) {
			t.Errorf("the %s %q got %v", c.section, c.records, err)
		}
	}
}

// The other tests' files have a blank after each comma.
func TestARawFileWithNoBlanksAndWithPointsIsReadAlike(t *testing.T) {
	spaced := strings.Replace(string(rawFile(33, map[string]string{
		"load": "2,'1',1,,,50.0,20.0", "gen": "1,'2',<G>,1,,80.0,5.0", "branch": "1,2,'1',0.0,0.1,,100.0,110.0,120.0",
		"transformer": "1,3,0,'1'\n0.0,0.1\n1.05,,0.0,90.0\n1.0",
	})), "230,", "230.0,", 1)
	want, err := casefile.ParseRaw("case.raw", []byte(spaced), casefile.RawOptions{})
	if err != nil {
		t.Fatal(err)
	}
	compact := strings.NewReplacer("A/B, C", "A/B, C", ", ", ",").Replace(spaced)
	if got, err := casefile.ParseRaw("case.raw", []byte(compact), casefile.RawOptions{}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}
