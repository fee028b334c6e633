package folder

import (
	"net"
	"os"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/pool"
)

// afterAbandoning returns the folder of a replica that has joined, and the pool as it was, with the draft that was given up, and with the other.
func afterAbandoning(t *testing.T) (site *Party, old, abandoned, chosen *pool.Pool) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	root, old := separateAt(t, listener.Addr().String())
	first, second := proposal(old, "first"), proposal(old, "second")
	for _, r := range smallGrid().Base() {
		first.Add(must(must(Open(Dir(root, pool.Agent(r.ID)))).Consent(old, first)).Consent)
	}
	listener.Close()
	for _, r := range smallGrid().Base() {
		second.Add(must(must(Open(Dir(root, pool.Agent(r.ID)))).Abandon(old, first.Digest(), second)).Consent)
	}
	site = must(Open(Dir(root, pool.Replica(1))))
	ok(site.Confirm(old, Found))
	return site, old, must(old.Amend(first)), must(old.Amend(second))
}

func TestAnOldPoolFileTakesNoAbandonedDraft(t *testing.T) {
	site, old, abandoned, chosen := afterAbandoning(t)
	ok(site.Confirm(chosen, Unstated))
	ok(os.WriteFile(site.PoolPath(), old.Marshal(), public))
	ok(site.Confirm(old, Unstated))
	refused(t, site.Confirm(abandoned, Unstated), "may be an abandoned draft")

	ok(os.WriteFile(site.PoolPath(), abandoned.Marshal(), public))
	_, err := site.LoadPool()
	refused(t, err, "may be an abandoned draft")

	ok(os.Remove(site.PoolPath()))
	ok(site.Confirm(chosen, Unstated))
	if must(site.LoadPool()).Newest().Hash != chosen.Newest().Hash {
		t.Error("the folder does not have the chosen draft")
	}
}

func TestAFolderFromBeforeADraftWasAbandonedDoesNotTakeIt(t *testing.T) {
	if openbug.Expect(t, `the abandoned draft is taken`) {
		return
	}
	if site, _, abandoned, _ := afterAbandoning(t); site.Confirm(abandoned, Unstated) == nil {
		t.Error("the abandoned draft is taken")
	}
}
