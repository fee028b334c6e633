package signed_test

import (
	"archive/zip"
	"io/fs"
	"path"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// The archive has rounds and reports that the last program of format 1 signed in the simulator, each dressed
// up as a proof. A folder has a pool.json, and each other file is named for that program's verdict, what the
// round was like, and its digest. Most are honest, and must never convict. journal/format-2.md says how they were made.
//
// If this fails, a rule that a proof applies has changed. Keep the old one for model.Input.Format1, or for a roster of format 1.
func TestAProofOfFormat1GetsTheVerdictThatItsOwnProgramGave(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-1-verdicts.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	read := func(name string) []byte {
		data, err := fs.ReadFile(archive, name)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	pools, verdicts := map[string]*pool.Pool{}, map[bool]int{}
	names, _ := fs.Glob(archive, "*/*-*")
	for _, name := range names {
		dir, base := path.Split(name)
		if pools[dir] == nil {
			pools[dir], err = pool.Parse(read(dir + "pool.json"))
			if err != nil {
				t.Fatalf("%s: %v", dir, err)
			}
		}
		proof, held := new(signed.Proof), strings.HasPrefix(base, "true-")
		if err := wire.Decode(read(name), proof); err != nil || !strings.HasSuffix(name, proof.Digest().Short()) {
			t.Errorf("%s no longer decodes, or has another digest: %v", name, err)
			continue
		}
		verdicts[held]++
		if err := proof.Verify(pools[dir]); held && err != nil {
			t.Errorf("%s no longer convicts the liar: %v", name, err)
		} else if !held && err == nil {
			t.Errorf("%s convicts %s, which kept the rules of its time", name, proof.Accused())
		}
	}
	if verdicts[true] == 0 || verdicts[false] == 0 {
		t.Errorf("the archive has these verdicts: %v", verdicts)
	}
}
