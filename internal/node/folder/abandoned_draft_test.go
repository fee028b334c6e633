package folder

import (
	"net"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnOldPoolFileTakesNoAbandonedDraft(t *testing.T) {
	if openbug.Expect(t, `the abandoned draft is taken`) {
		return
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	root, site := t.TempDir(), pool.Member{Party: pool.Replica(1), Address: listener.Addr().String()}
	members := []*pool.Member{must(Enrol(Dir(root, site.Party), "trial", site, Config{}, nil)).Member}
	for _, r := range smallGrid().Base() {
		m := pool.Member{Party: pool.Agent(r.ID)}
		members = append(members, must(Enrol(Dir(root, m.Party), "trial", m, Config{}, r)).Member)
	}
	old := must(Assemble("trial", settings, members))
	abandoned, chosen := proposal(old, "first"), proposal(old, "second")
	for _, r := range smallGrid().Base() {
		abandoned.Add(must(must(Open(Dir(root, pool.Agent(r.ID)))).Consent(old, abandoned)).Consent)
	}
	listener.Close()
	for _, r := range smallGrid().Base() {
		must(must(Open(Dir(root, pool.Agent(r.ID)))).Abandon(old, abandoned.Digest(), chosen))
	}
	if _, err := old.Amend(abandoned); err == nil {
		t.Error("the abandoned draft is taken")
	}
}
