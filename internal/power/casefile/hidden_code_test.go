package casefile_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
)

// variables sets those that the lines below use. Any other name might be a script's.
const variables = "x = 0; y = 0; a = 0; b = 0; c = 0; d = 0; done = 0; t(3).c = 0;\n"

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
		_, err := casefile.ParseCase("case.m", []byte(caseWith("0", "2 0 0 0")+variables+code+"\n"))
		if (err == nil) != harmless || err != nil && !strings.Contains(err.Error(), "by code") {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestCodeThatACaseNamesOnlyInAStringIsFound(t *testing.T) {
	for code, harmless := range map[string]bool{
		`cellfun('eval', {'mpc.bus(:,3) = 0'});`:           false,
		`f = str2func('eval'); f('mpc.bus(:,3) = 0');`:     false,
		`x = 1+eval('mpc.bus(:,3) = 0');`:                  false,
		`x = peak(2);`:                                     false,
		`x = 2.*peak;`:                                     false,
		`x = tools.peak;`:                                  false,
		`peak = peak;`:                                     false,
		`peak(1) == 2;`:                                    false,
		`peak.a(1).b~=2;`:                                  false,
		`if 0, peak = 1; end, peak`:                        false,
		`if 0, peak = 1; else peak, end`:                   false,
		`if 0, peak = 1 end, peak`:                         false,
		`for peak = [], end, peak`:                         false,
		"peak = 1;\nfunction other\npeak":                  false,
		`function other, peak`:                             false,
		`peak = 1; clear peak; peak`:                       false,
		`if warning peak, end`:                             false,
		`warning off, peak`:                                false,
		`y = x''; peak; y = x';`:                           false,
		`y = x '; peak; y = x ';`:                          false,
		`y = "a"'; peak; y = x';`:                          false,
		`y = "\""; peak; y = "\"";`:                        false,
		`d = d-'#'; mpc.bus(:,3) = 0;`:                     false,
		`if d>'%', mpc.bus(:,3) = 0; end`:                  false,
		`disp 100'%'; mpc.bus(:,3) = 0;`:                   false,
		`char 100'%'; mpc.bus(:,3) = 0;`:                   false,
		`format long g, mpc.note = date; y = x.';`:         true,
		"if'%', mpc.bus(:,3) = 0;\nend":                    false,
		`mpc.baseMVA*=2;`:                                  false,
		`mpc.baseMVA++;`:                                   false,
		`warning off; if x, warning on; end`:               true,
		`mpc.note = 'it''s eval(1)'; y = [x' 'peak'];`:     true,
		`peak = 1.e3; y = peak(end)*-1e-5; y = 3 <= peak;`: true,
		`switch x, case 'a', y = 1; otherwise, end`:        true,
		`for i = 1:3, if x, z = 1; y = z; end, y = i; end`: true,
	} {
		_, err := casefile.ParseCase("case.m", []byte(caseWith("0", "2 0 0 0")+variables+code+"\n"))
		if (err == nil) != harmless || err != nil && !strings.Contains(err.Error(), "by code") {
			t.Errorf("%s: %v", code, err)
		}
	}
}
