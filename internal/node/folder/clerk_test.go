package folder

import (
	"testing"

	"tieline.dev/tieline/internal/crypto/envelope"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAClerkCannotReadTheStandInOfAMemberThatEnrolsAgain(t *testing.T) {
	if openbug.Expect(t, `is enough to read`) {
		return
	}
	dir, _ := wholePool(t)
	p := must(Open(Dir(dir, pool.Agent(1))))
	in := must(p.LoadPool())
	e := must(p.Restate(in, *in.Newest().Member(pool.Agent(1))))
	ok(p.AddStandIn(e))
	if _, err := envelope.Decrypt(e.StandIn.Key, e.StandIn.Cipher); err == nil {
		t.Error("the enrolment's file is enough to read it")
	}
}
