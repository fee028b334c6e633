package grid_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

func TestCodeThatCouldChangeACaseIsFoundWhereverItStands(t *testing.T) {
	for code, harmless := range map[string]bool{
		"summer_peak();":                                            false,
		"summer_peak, x = 1;":                                       false,
		"if exist('summer_peak'), summer_peak; end":                 false,
		"if x, y = 1; else summer_peak; end":                        false,
		"try, eval('mpc.bus(:,3) = 0'); end":                        false,
		"if 1, load other.mat; end":                                 false,
		"if 1, mpc.bus(1,3)++; end":                                 false,
		"mpc.gen_name = {'a'};\nmpc.gen_name(1) = {'b'};":           false,
		"if (exist('summer_peak')) summer_peak; end":                false,
		"if x summer_peak; end":                                     false,
		"if (1) load other.mat; end":                                false,
		"out = evalc('summer_peak');":                               false,
		"feval('summer_peak');":                                     false,
		"++mpc.bus(1,3);":                                           false,
		"mpc.gen_name = {'a'};\nif 1, mpc.gen_name(1) = {'b'}; end": false,
		"for i = 1:3, if i > 1 && ~done, break, end, end":           true,
		"if ~exist('x', 'var'), x = y; end":                         true,
		"if (1) summer_peak end":                                    false,
		"feval summer_peak":                                         false,
		"builtin('eval', 'summer_peak');":                           false,
		"if 1, do summer_peak until 1, end":                         false,
		"if 1, clear mpc; end":                                      false,
		"try summer_peak end_try_catch":                             false,
		"cellfun(@eval, {'summer_peak'});":                          false,
		"do summer_peak; until 1":                                   false,
		"++ mpc.bus(1,3);":                                          false,
		"for k = 1:3, s.a(k).b = t(k).c; end":                       true,
		"x = max(a, b), y = [c, d];":                                true,
		"if x, fprintf('%d', x), end":                               true,
	} {
		_, err := grid.ParseCase("case.m", []byte(caseWith("0", "2 0 0 0")+code+"\n"))
		if (err == nil) != harmless || err != nil && !strings.Contains(err.Error(), "by code") {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestCodeThatACaseNamesOnlyInAStringIsFound(t *testing.T) {
	if openbug.Expect(t, `the case is read as if that code were not there`) {
		return
	}
	if _, err := grid.ParseCase("case.m", []byte(caseWith("0", "2 0 0 0")+"cellfun('eval', {'mpc.bus(:,3) = 0'});\n")); err == nil {
		t.Error("the case is read as if that code were not there")
	}
}
