package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
)

type fixture struct{ *inputstest.Agent }

func newFixture(t *testing.T) *fixture { return &fixture{inputstest.New(t)} }
func newBounded(t *testing.T) *fixture { return &fixture{inputstest.Bounded(t)} }
