package casefile_test

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/power/casefile"
)

const everyTable = `function mpc = whole
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1; 2 1 100 0 1 0 2; 3 1 5 0 0 0 2];
mpc.gen = [1 0 0 0 0 1 100 1 200 0 0 0 0 0 0 0 2 20; 2 0 0 0 0 1 100 1 90 5 0 0 0 0 0 0 0 0];
mpc.branch = [1 2 0.01 0.1 0 80 90 99 1.05 2 1 -30 30; 2 3 0 0.1 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.1 10 0 0; 1 0 0 2 5 100 90 2000];
mpc.dcline = [1 3 1 9 0 0 0 1 1 0 50 0 0 0 0 1 0.02];
mpc.dclinecost = [2 0 0 2 3 1];
mpc.if.map = [1 1; 1 -2];
mpc.if.lims = [1 -50 50];
mpc.reserves.zones = [1 1; 0 1];
mpc.reserves.req = [20; 5];
mpc.reserves.cost = [1; 2];
mpc.reserves.qty = [25; 25];
mpc.bus_name = {'North'; 'Mill'; 'O''Hare'};
`

func FuzzFieldsOfCases(f *testing.F) {
	raw, rawx := twins()
	old := rawFile(33, map[string]string{
		"load": "2,'1',1,1,1,50", "gen": "1,'1',<G>,1,,80,0", "branch": "1,2,'1',0.01,0.1,0,<R>",
		"transformer": "2,3,0,'1',1,1\n0,0.1,100\n1.05,0,3,<R>,0,<W>,7\n1", "correction": "7, 0.9,1, 1.1,3",
		"mtdc": "'M',1,0,0,0\n1", "gne": "'G','M',1,2,1,0,0\n0\n1.5",
	})
	nodes := rawFile(35, map[string]string{
		"load": "2,'1',1,1,1,50", "branch": "1,2,'1',0,0.1\n2,3,'1',0,0.1",
		"substation": "7,'S'\n1,'',2,1\n2,'',2,1\n3,'',3,1\n0\n1,2,'1','',2,0\n2,3,'1','',2,1\n0\n2,1,'B',1,'1'\n2,2,'B',3,'1'\n2,2,'L','1'\n0",
	})
	samples := []struct{ file, text string }{
		{"case.m", everyTable}, {"case.m", linkedCase}, {"case.rawx", string(rawx)}, {"case.rawx", rawxFile},
		{"case.raw", string(raw)}, {"case.raw", string(old)}, {"case.raw", string(nodes)},
	}
	for _, s := range samples {
		if _, err := casefile.Parse(s.file, []byte(s.text), casefile.RawOptions{}); err != nil {
			f.Fatal(err)
		}
	}
	place := regexp.MustCompile(`^case\.\w+:[1-9]\d*: `)
	fieldfuzz.Run(f, 200, func(t *testing.T, rng *rand.Rand) {
		s := samples[rng.IntN(len(samples))]
		if c, err := casefile.Parse(s.file, []byte(fieldfuzz.Text(rng, s.text)), casefile.RawOptions{}); err == nil {
			checkRegions(t, c)
		} else if !place.MatchString(err.Error()) {
			t.Errorf("the error has no place: %v", err)
		}
	})
}
