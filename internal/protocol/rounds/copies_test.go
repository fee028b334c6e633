package rounds

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
)

func TestACopyIsMeasuredToTheByte(t *testing.T) {
	p := pooltest.NewSecure()
	p.Open().Save()
	for _, absent := range [][]int{nil, {3}} {
		run, roster := p.Open(absent...).Finish(), p.Pool.Current()
		final := run.Final()
		rd := &Round{Header: final.Header, Body: final}
		for index := range roster.Agents {
			rd.Briefs = append(rd.Briefs, run.Brief(index))
		}
		for index := range roster.Agents {
			if m := rd.For(roster, index); m != nil && rd.BriefedBytes(roster, index) != message.Size(m) {
				t.Errorf("without %v, copy %d has %d bytes, not %d", absent, index, message.Size(m), rd.BriefedBytes(roster, index))
			}
		}
	}
}
