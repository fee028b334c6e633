package message_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
)

func TestAnOutlookCarriesNoStandInToAnAgent(t *testing.T) {
	p := pooltest.New(4, 2).WithOutlook(1)
	r := p.Outlook(p.Save()).Pool.Current()
	if message.HasPlaceIn(r, new(dispatch.AuditRequest)) || message.HasPlaceIn(r, new(dispatch.AuditReply)) {
		t.Error("an audit has a place in an outlook")
	}
	if !message.HasPlaceIn(r, new(message.Share)) {
		t.Error("a share has none")
	}
}
