package document

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
)

func TestADispatchWithAllThePairsThatItsBoundsAllowCanBeRead(t *testing.T) {
	p := pooltest.New(4, 100)
	p.SaveSecure()
	agents := p.Pool.Current().Agents
	o := p.SaveAltered(func(parts []protocol.Part) {
		for i := range parts {
			for _, line := range agents[i].Territory.Lines {
				for _, outage := range agents[(i+1)%len(parts)].Territory.Lines[:protocol.PairsPerBranch] {
					parts[i].Listing.Sums = append(parts[i].Listing.Sums, admm.BindingSum{Branch: line, Contingency: outage, Shadow: 1.000001})
				}
			}
		}
	})
	data := must(WriteOutcome(p.Pool, must(o, o.Verify(p.Pool))))
	if _, err := ReadOutcome(p.Pool, data); err != nil || len(data) > MaxBytes(p.Pool) {
		t.Errorf("%d bytes: %v", len(data), err)
	}
}
