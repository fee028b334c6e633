package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAPoolBeyondTheSupportedSizeIsNotFounded(t *testing.T) {
	dir, buses := filepath.Join(t.TempDir(), "pool"), grid.Supported.Buses+1
	_, initErr := Init(dir, InitOptions{Replicas: 3, Regions: []*grid.Region{{ID: 1, Buses: make([]grid.Bus, buses)}}})
	_, assembleErr := Assemble("large", pool.Settings{}, []*pool.Member{{Party: pool.Agent(1), Territory: pool.Territory{Buses: make([]int, buses)}}})
	for _, err := range []error{initErr, assembleErr} {
		if err == nil || !strings.Contains(err.Error(), "200001 buses, and Tieline supports") {
			t.Errorf("the error is %v", err)
		}
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("a folder was made")
	}
}
