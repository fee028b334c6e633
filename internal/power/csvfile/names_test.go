package csvfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileOfAFeatureThatIsNotBuiltIsRefused(t *testing.T) {
	for name, feature := range map[string]string{"flows.csv": "losses", "Flows.csv": "losses"} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckNames(dir, []string{"loads.csv"}); err == nil || !strings.Contains(err.Error(), feature+" are not modelled") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
