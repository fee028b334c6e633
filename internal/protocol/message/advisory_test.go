package message_test

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
)

func TestAnOutlookCarriesNoStandInToAnAgent(t *testing.T) {
	if message.MayAdvise(new(dispatch.AuditRequest)) || message.MayAdvise(new(dispatch.AuditReply)) {
		t.Error("an audit has a place in an outlook")
	}
	if !message.MayAdvise(new(message.Share)) {
		t.Error("a share has none")
	}
}
