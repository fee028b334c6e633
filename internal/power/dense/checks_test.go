package dense

import (
	"errors"
	"fmt"
	"testing"
)

func TestChecksOnManyCoresReportTheFirstFailure(t *testing.T) {
	const n, longNs = 1000, 1e6
	for _, first := range []int{0, 31, 500, n - 1} {
		err := CheckEach(n, longNs, func(i int) error {
			if i < first {
				return nil
			}
			return fmt.Errorf("%d", i)
		})
		if fmt.Sprint(err) != fmt.Sprint(first) {
			t.Errorf("all from %d on fail, and it reports %v", first, err)
		}
	}
	giving := func(err error) func() error { return func() error { return err } }
	first := errors.New("first")
	if err := CheckTogether(longNs, giving(nil), giving(first), giving(errors.New("second"))); err != first {
		t.Errorf("it reports %v", err)
	}
}
