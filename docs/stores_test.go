package docs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestEveryReaderTakesStoresOnlyAsTheyWereSealed(t *testing.T) {
	eachFigureIsSealed(t, pooltest.WithAStore(), `"mwh":`, `"adder_cost":`)
}
