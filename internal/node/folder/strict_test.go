package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAKeyThatIsRepeatedOrSpeltOtherwiseIsRefused(t *testing.T) {
	dir, _ := wholePool(t)
	dir = Dir(dir, pool.Agent(1))
	for _, c := range []struct {
		file, key, value string
		read             func(path string) error
	}{
		{ConfigFile, "party", `"agent-2"`, func(string) error { _, err := Open(dir); return err }},
		{RegionFile, "load_mw", "1", func(path string) error { _, err := ReadRegion(path); return err }},
		{"../" + PoolFile, "deadline_ms", "1", func(path string) error { _, err := pool.Parse(must(os.ReadFile(path))); return err }},
		{"../" + PoolFile, "address", `"x:1"`, func(path string) error { _, err := pool.Parse(must(os.ReadFile(path))); return err }},
	} {
		path, key := filepath.Join(dir, c.file), `"`+c.key+`"`
		whole := must(os.ReadFile(path))
		for instead, want := range map[string]string{key + ":" + c.value + "," + key: "is given twice", strings.ToUpper(key): "unknown field"} {
			ok(os.WriteFile(path, []byte(strings.Replace(string(whole), key, instead, 1)), 0o600))
			refused(t, c.read(path), want)
		}
		ok(os.WriteFile(path, whole, 0o600))
	}
}
