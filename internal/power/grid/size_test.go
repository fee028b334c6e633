package grid

import (
	"strings"
	"testing"
)

func TestOnlyAPoolThatGrowsBeyondTheSupportedSizeIsRefused(t *testing.T) {
	of := func(regions, buses, lines, ties int, secure bool) Size {
		s := Size{Secure: secure}
		for range regions {
			s = s.With(buses, lines, ties)
		}
		return s
	}
	for _, c := range []struct {
		size, before Size
		says         string
	}{
		{of(4000, 20, 24, 8, true), Size{}, ""},
		{of(5000, 20, 40, 12, true), Size{}, ""},
		{of(5001, 2, 1, 2, false), Size{}, "5001 regions, and Tieline supports 5000"},
		{of(11, 20_000, 20_000, 10, false), Size{}, "220000 buses"},
		{of(10, 10_000, 40_001, 10, false), Size{}, "400010 lines"},
		{of(4000, 20, 24, 16, true), Size{}, "32000 ties"},
		{of(4, 20_001, 30_000, 751, true), Size{}, "751 ties at one huge region"},
		{of(4, 20_000, 30_000, 900, true), Size{}, ""},
		{of(4000, 20, 24, 16, false), Size{}, ""},
		{of(4, 40_001, 60_000, 10, true), Size{}, "40001 buses in one region"},
		{of(4, 40_001, 60_000, 10, true), of(4, 40_001, 60_000, 10, false), "40001 buses in one region"},
		{of(4, 40_001, 60_000, 10, true), of(4, 40_001, 60_000, 10, true), ""},
		{of(11, 20_000, 20_000, 10, false), of(12, 20_000, 20_000, 10, false), ""},
		{of(12, 20_000, 20_000, 10, false), of(11, 20_000, 20_000, 10, false), "240000 buses"},
	} {
		if err := c.size.Check(c.before); (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("%+v after %+v: %v", c.size, c.before, err)
		}
	}
}
