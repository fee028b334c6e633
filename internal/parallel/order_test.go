package parallel

import (
	"context"
	"strings"
	"testing"
)

func TestAPanicInOneReadIsThatReadsError(t *testing.T) {
	read := func(_ context.Context, i uint64) (int, error) { return []int{1, 2}[i], nil }
	sum := 0
	err := InOrder(t.Context(), 3, 2, read, func(n int) error { sum += n; return nil })
	if sum != 3 || err == nil || !strings.Contains(err.Error(), "out of range") {
		t.Errorf("a sum of %d, and %v", sum, err)
	}
}
