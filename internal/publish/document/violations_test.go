package document_test

import (
	"bytes"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestNoViolationCanBeChangedOrDropped(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SetMarket(pooltest.Market)
	genuine, _ := document.WriteOutcome(p.Pool, p.SaveScarce())
	if v, err := document.ReadOutcome(p.Pool, genuine); err != nil || v.Dispatch.PenaltyPerH != 62170 || len(v.Dispatch.Violations) != 3 {
		t.Fatalf("%v: %s", err, genuine)
	}
	const overload = `,{"kind":"overload","branch":5,"mw":3.06,"price":7000,"region":3}`
	for _, change := range [][2]string{
		{`"penalty":62170`, `"penalty":0`}, {`"price":5000`, `"price":4999`}, {`"mw":8.1,`, `"mw":8.2,`},
		{`"kind":"surplus"`, `"kind":"shortage"`}, {`"kind":"overload"`, `"kind":"other"`},
		{`"kind":"shortage","bus":5`, `"kind":"shortage","bus":5,"branch":1`}, {`7000,"region":3`, `7000,"region":9`},
		{overload, ""}, {overload, overload + overload},
	} {
		forged := bytes.Replace(genuine, []byte(change[0]), []byte(change[1]), 1)
		if _, err := document.ReadOutcome(p.Pool, forged); err == nil {
			t.Errorf("it verifies with %q for %q", change[1], change[0])
		}
	}
}

func TestAHeldExchangeThatGaveWayIsListedUnderItsRegion(t *testing.T) {
	p := pooltest.NewStrained()
	p.Regions[3].Buses[0].LoadMW += 20 // so that it imports
	p.Open().Save()
	for _, r := range p.Regions {
		for i := range r.Ties {
			r.Ties[i].InService = r.Ties[i].Neighbour != 4
		}
	}
	genuine, _ := document.WriteOutcome(p.Pool, p.Open(4).Save())
	const mark = `"region":4,"held":true`
	if _, err := document.ReadOutcome(p.Pool, genuine); err != nil || !bytes.Contains(genuine, []byte(mark)) {
		t.Fatalf("%v: %s", err, genuine)
	}
	if _, err := document.ReadOutcome(p.Pool, bytes.Replace(genuine, []byte(mark), []byte(`"region":4`), 1)); err == nil {
		t.Error("it verifies without the mark")
	}
}
