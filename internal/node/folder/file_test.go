package folder

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestKeysBehindALinkAreRewrittenWhereTheyAre(t *testing.T) {
	dir, _ := wholePool(t)
	p, safe := must(Open(Dir(dir, pool.Agent(1)))), filepath.Join(dir, "safe.json")
	ok(os.Rename(p.Path(KeysFile), safe))
	ok(os.Symlink("../safe.json", p.Path(KeysFile)))
	retired, next := p.Keys[0], must(p.NewKeys())
	ok(p.saveKeys(pool.Keyring{next}, retired))
	must(os.Readlink(p.Path(KeysFile)))
	if ring := must(readKeysFile(safe)); len(ring) != 1 || ring[0].Seed != next.Seed {
		t.Errorf("the safe disk has %d seeds, and not just the new one", len(ring))
	}

	ok(os.Remove(safe)) // as if its disk were not mounted
	refused(t, p.saveKeys(pool.Keyring{next}), "leads nowhere")
}

func TestAFileThatRootAddsToAFolderBelongsToTheFoldersOwner(t *testing.T) {
	const service = 65534
	dir := t.TempDir()
	if err := os.Chown(dir, service, service); err != nil {
		t.Skip("this needs root")
	}
	path := filepath.Join(dir, KeysFile)
	ok(writeFile(path, nil, private))
	if owner := must(os.Stat(path)).Sys().(*syscall.Stat_t); owner.Uid != service || owner.Gid != service {
		t.Errorf("it belongs to %d:%d", owner.Uid, owner.Gid)
	}
}

func TestTextThatATerminalWouldObeyIsNotEnrolled(t *testing.T) {
	dir, pl := wholePool(t)
	site, operator := must(Open(Dir(dir, pool.Replica(1)))), must(Open(Dir(dir, pool.Agent(1))))
	for _, spoil := range []func(*pool.Member){
		func(m *pool.Member) { m.API += "/\u009b2J" },
		func(m *pool.Member) { m.Name = "\u202eeno" },
		func(m *pool.Member) { m.Address = "\x1b[2J:1" },
	} {
		m := *pl.Current().Member(pool.Replica(1))
		spoil(&m)
		_, err := site.Rotate(pl.Founding.Name, m)
		refused(t, err, "cannot be printed")

		// Its owner may have signed it with another program.
		e := &Enrolment{Pool: pl.Founding.Name, Member: pool.Enrol(pl.Founding.Name, m, must(site.NewKeys()))}
		ok(writeJSON(site.Path(EnrolmentFile), e, public))
		_, err = ReadEnrolment(site.Path(EnrolmentFile))
		refused(t, err, "cannot be printed")
		a := proposal(pl, "new keys")
		a.Enrol = []*pool.Member{e.Member}
		_, err = operator.Consent(pl, a)
		refused(t, err, "cannot be printed")
	}
}

func TestAServiceCannotHaveRootWriteThroughALinkToAnothersFile(t *testing.T) {
	const service = 65534
	dir, target := t.TempDir(), filepath.Join(t.TempDir(), "target")
	if err := os.Chown(dir, service, service); err != nil {
		t.Skip("this needs root")
	}
	link := filepath.Join(dir, EnrolmentFile)
	ok(os.WriteFile(target, []byte("kept"), private))
	ok(os.Symlink(target, link))
	for _, maker := range []int{0, service} { // root's own link may lead on through one of the service's
		ok(os.Lchown(link, maker, maker))
		refused(t, writeFile(link, nil, public), "another owner")
	}
	if string(must(os.ReadFile(target))) != "kept" {
		t.Error("root's file was overwritten")
	}
	ok(os.Chown(target, service, service))
	ok(writeFile(link, nil, public))
}
