package agent

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
)

func TestOnlyAMajoritysFreshAnswersEndADoubt(t *testing.T) {
	b := ready(t)
	b.send(2, &message.Lull{Interval: 1}) // unasked
	b.Doubt()
	b.send(1)
	asked := sent[message.Lull](b)
	b.send(1, asked, asked)
	b.send(2, &message.Lull{Interval: asked.Interval, Nonce: asked.Nonce + 1})
	if !b.Doubts() {
		t.Fatal("one replica's answer, and one to an earlier run, were enough")
	}
	if b.send(2, asked); b.Doubts() {
		t.Error("a majority is not enough")
	}
}
