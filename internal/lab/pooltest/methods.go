package pooltest

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
)

var method string // changes only while no test runs

// Method is the one that the tests are running under, and that of the pools which New founds.
func Method() string { return method }

// UnderBothMethods is the TestMain of a package whose tests play rounds. It runs them
// in pools that bid and, among the long tests, once more in pools with ADMM rounds.
func UnderBothMethods(m *testing.M) (exitCode int) {
	if code := m.Run(); code != 0 || !longtest.Enabled() {
		return code
	}
	method = pool.ADMM
	fmt.Println("Once more, with ADMM rounds:")
	return m.Run()
}
