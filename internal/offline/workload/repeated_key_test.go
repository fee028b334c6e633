package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAMarketThatGivesAPriceTwiceIsTurnedAway(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, marketFile), []byte(`{"shortage_price": 5000, "shortage_price": 20}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if m, err := readMarket(dir, new(grid.Case)); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("got %+v (%v)", m, err)
	}
}
