package document

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestADocumentListsWhatAnUnguardedRegionLeavesOver(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(3)
	p.SaveSecure()
	text, err := WriteOutcome(p.Pool, p.SaveUnguarded())
	if err != nil {
		t.Fatal(err)
	}
	v, err := ReadOutcome(p.Pool, text)
	if err != nil {
		t.Fatal(err)
	}
	d := v.Dispatch
	want := dispatch.Violation{Kind: dispatch.Overload, Branch: 1, Contingency: 4, MW: 12.5, Price: 3000, Region: 4}
	if !d.Unguarded || !d.Regions[3].Unguarded || len(d.Violations) != 2 || d.Violations[0] != want {
		t.Errorf("it says %+v, and lists %+v", d.Count, d.Violations)
	}
}
