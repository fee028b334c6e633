package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestANoteOfInputsCountsOnlyForItsOwnRegionAndRoster(t *testing.T) {
	p := pooltest.New(4, 3)
	note := signed.RevisionNote{Region: 1, Revision: signed.Revision{Version: 1, Count: 7}}
	note.Signature = p.Secret(pool.Agent(1)).Sign(note.Digest(p.Pool.Current()))
	p.Rotate(pool.Agent(2))
	if err := note.Verify(p.Pool); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*signed.RevisionNote){
		"a stranger's":         func(n *signed.RevisionNote) { n.Region = 9 },
		"of a later roster":    func(n *signed.RevisionNote) { n.Version = 2 },
		"of an unknown roster": func(n *signed.RevisionNote) { n.Version = 3 },
		"of another run":       func(n *signed.RevisionNote) { n.Run++ },
		"of another author":    func(n *signed.RevisionNote) { n.Author++ },
	} {
		changed := note
		if change(&changed); changed.Verify(p.Pool) == nil {
			t.Errorf("the note passes for one that is %s", name)
		}
	}
}
