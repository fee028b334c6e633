package agent

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
)

func TestOnlyAMajoritysFreshAnswersShowThatNothingWasMissed(t *testing.T) {
	b := ready(t)
	b.send(2, &message.Recency{Nonce: 7}) // unasked
	if b.IsRecent() {
		t.Fatal("it is sure before it has asked")
	}
	b.AskRecency(7)
	b.send(1, &message.Recency{Nonce: 7}, &message.Recency{Nonce: 7})
	b.send(2, &message.Recency{Nonce: 6})
	b.send(3, &message.Recency{Nonce: 7, Newest: 1})
	if b.IsRecent() {
		t.Fatal("one replica's answer was enough, beside an old one and one that is ahead")
	}
	if b.send(2, &message.Recency{Nonce: 7}); !b.IsRecent() {
		t.Fatal("a majority is not enough")
	}
	if b.AskRecency(8); b.IsRecent() {
		t.Error("the answers count for the next question too")
	}
}
