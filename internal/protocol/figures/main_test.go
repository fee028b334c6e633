package figures_test

import (
	"os"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestMain(m *testing.M) { os.Exit(pooltest.UnderBothMethods(m)) }
