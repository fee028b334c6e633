package cgmes_test

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
)

// withTransformer adds T, from B at 400 kV to C at 200 kV. Its 40 Ω at 400 kV carry 4000 MW a radian at neutral.
func withTransformer() *model {
	m := small(cgmestest.Version3)
	m.Nodes(200, "C")
	m.Transformer("T", end{Node: "B", RatedKV: 400, Ohms: 40}, end{Node: "C", RatedKV: 200})
	return m
}

// The comments work the figures out, apart from the reader.
func TestEachTapChangerGivesItsRatioShiftAndReactance(t *testing.T) {
	const boost, least, most = "PhaseTapChangerNonLinear.voltageStepIncrement=2", "PhaseTapChangerNonLinear.xMin=", "PhaseTapChangerNonLinear.xMax="
	const linear, ratio = "PhaseTapChangerLinear.stepPhaseShiftIncrement=3", "RatioTapChanger.stepVoltageIncrement=2"
	for name, c := range map[string]struct {
		class, end         string
		step               int
		properties         []string
		mwPerRad, shiftDeg float64
	}{
		"ratio":          {"RatioTapChanger", "T-end1", 16, []string{ratio}, 4000 / 1.1, 0},
		"ratio at end 2": {"RatioTapChanger", "T-end2", 6, []string{ratio}, 4000 / 0.9, 0},
		"linear":         {"PhaseTapChangerLinear", "T-end1", 16, []string{linear}, 4000, 15},
		"at end 2":       {"PhaseTapChangerLinear", "T-end2", 16, []string{linear}, 4000, -15},
		// x = 40 + 20 (sin 7.5° / sin 15°)² = 45.08666
		"linear, growing": {"PhaseTapChangerLinear", "T-end1", 6,
			[]string{linear, "PhaseTapChangerLinear.xMin=40", "PhaseTapChangerLinear.xMax=60"}, 3548.721, -15},
		// α = 2 atan 0.05, and x = 40 + 20 (0.0499376 / 0.0995037)² = 45.03741
		"symmetrical":     {"PhaseTapChangerSymmetrical", "T-end1", 16, []string{boost, least + "40", most + "60"}, 3552.602, 5.724810},
		"an xMin of 0":    {"PhaseTapChangerSymmetrical", "T-end1", 16, []string{boost, least + "0", most + "60"}, 3552.602, 5.724810},
		"no xMin":         {"PhaseTapChangerSymmetrical", "T-end1", 16, []string{boost, most + "60"}, 3552.602, 5.724810},
		"an xMax of 0":    {"PhaseTapChangerSymmetrical", "T-end1", 16, []string{boost, least + "0", most + "0"}, 4000, 5.724810},
		"ohms at end two": {"PhaseTapChangerSymmetrical", "T-end2", 16, []string{boost, least + "10", most + "15"}, 3552.602, -5.724810},
		// 1 + 0.1∠60° is 1.053565∠4.715004°, and x = 45
		"asymmetrical": {"PhaseTapChangerAsymmetrical", "T-end1", 16,
			[]string{boost, least + "40", most + "60", "PhaseTapChangerAsymmetrical.windingConnectionAngle=60"}, 3374.784, 4.715004},
		"tabular":       {"PhaseTapChangerTabular", "T-end2", 3, []string{"PhaseTapChangerTabular.PhaseTapChangerTable=#angles"}, 4000 / 1.25 / 1.1, 7},
		"a ratio table": {"RatioTapChanger", "T-end1", 3, []string{ratio, "RatioTapChanger.RatioTapChangerTable=#ratios"}, 4000 / 0.8, 0},
		"a missing row": {"RatioTapChanger", "T-end1", 16, []string{ratio, "RatioTapChanger.RatioTapChangerTable=#ratios"}, 4000 / 1.1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := withTables()
			m.Taps(c.class, c.end, c.step, c.properties...)
			b := read(t, m).branch("T")
			near(t, "the susceptance", b.MWPerRad, c.mwPerRad)
			near(t, "the shift", -b.ShiftMW/b.MWPerRad*180/math.Pi, c.shiftDeg)
		})
	}
}

func withTables() *model {
	m := withTransformer()
	m.Add("PhaseTapChangerTable", "angles")
	m.Add("PhaseTapChangerTablePoint", "row", "PhaseTapChangerTablePoint.PhaseTapChangerTable=#angles", "TapChangerTablePoint.step=3",
		"TapChangerTablePoint.ratio=1.25", "TapChangerTablePoint.x=10", "PhaseTapChangerTablePoint.angle=-7")
	m.Add("RatioTapChangerTable", "ratios")
	m.Add("RatioTapChangerTablePoint", "ratio", "RatioTapChangerTablePoint.RatioTapChangerTable=#ratios", "TapChangerTablePoint.step=3",
		"TapChangerTablePoint.ratio=0.8")
	return m
}

func TestATapChangerWhoseStepIsUnknownIsRefused(t *testing.T) {
	m := withTables()
	m.Taps("PhaseTapChangerTabular", "T-end1", 4, "PhaseTapChangerTabular.PhaseTapChangerTable=#angles")
	refused(t, cgmes.Options{}, m.Files(), "its table has 0 rows for step 4")
	m.Set("T-end1-PhaseTapChangerTabular", "TapChanger.step=22")
	refused(t, cgmes.Options{}, m.Files(), "it is at step 22, but has only steps 1 to 21")
	m.Set("T-end1-PhaseTapChangerTabular", "TapChanger.step=")
	refused(t, cgmes.Options{}, m.Files(), "no file gives its TapChanger.step")
	m.Set("T-end1-PhaseTapChangerTabular", "TapChanger.step=3")
	m.Taps("PhaseTapChangerLinear", "T-end1", 4, "PhaseTapChangerLinear.stepPhaseShiftIncrement=3")
	refused(t, cgmes.Options{}, m.Files(), "may have only one of each kind")
}

func TestRatedVoltagesAndOhmsCountAtEitherEnd(t *testing.T) {
	m := withTransformer()
	m.Set("T-end1", "PowerTransformerEnd.ratedU=420", "PowerTransformerEnd.x=0")
	m.Set("T-end2", "PowerTransformerEnd.ratedU=210", "PowerTransformerEnd.x=10")
	m.Set("T-1", "ACDCTerminal.sequenceNumber=2") // the ends' numbers give the direction
	m.Set("T-2", "ACDCTerminal.sequenceNumber=1")
	r := read(t, m)
	near(t, "the susceptance", r.branch("T").MWPerRad, 200*200/10) // 400 kV is 200 kV on the other side
	if r.branch("T").From != r.bus("B").ID {
		t.Error("the transformer does not run from its first end")
	}
}

func TestAnyOfThreeWindingsMayHaveTapsOrBeOpen(t *testing.T) {
	m := small(cgmestest.BusBranch)
	m.Nodes(200, "C")
	m.Nodes(20, "E")
	m.Transformer("T", end{Node: "B", RatedKV: 400, Ohms: 40}, end{Node: "C", RatedKV: 200, Ohms: -2}, end{Node: "E", RatedKV: 20, Ohms: 0.5})
	m.Taps("PhaseTapChangerLinear", "T-end2", 12, "PhaseTapChangerLinear.stepPhaseShiftIncrement=3")
	m.Taps("RatioTapChanger", "T-end3", 21, "RatioTapChanger.stepVoltageIncrement=2.5")
	m.Set("T-3", "ACDCTerminal.connected=false")
	r := read(t, m)
	var windings []int
	for name, want := range map[string]float64{"T/w1": 4000, "T/w2": -20_000, "T/w3": 800 / 1.25} {
		b := r.branch(name)
		near(t, name, b.MWPerRad, want)
		if windings = append(windings, b.ID); b.To != r.bus("T").ID || b.InService == (name == "T/w3") {
			t.Errorf("%s is %+v", name, b)
		}
	}
	near(t, "the second winding's shift", r.branch("T/w2").ShiftMW, 20_000*3*math.Pi/180)
	if slices.Sort(windings); len(r.Transformers) != 1 || !slices.Equal(r.Transformers[0].Branches, windings) || r.Transformers[0].Name != "T (T)" {
		t.Errorf("the transformers are %+v", r.Transformers)
	}
}

func TestPhaseClocksPassOnlyIfTheyChangeNoFlow(t *testing.T) {
	m := withTransformer()
	m.Set("T-end2", "PowerTransformerEnd.phaseAngleClock=11")
	m.Transformer("U", end{Node: "C", RatedKV: 200, Ohms: 10}, end{Node: "A", RatedKV: 400})
	m.Set("U-end2", "PowerTransformerEnd.phaseAngleClock=1")
	near(t, "the shift", read(t, m).branch("T").ShiftMW, 0)
	m.Set("U-end2", "PowerTransformerEnd.phaseAngleClock=11")
	refused(t, cgmes.Options{}, m.Files(), "phaseAngleClocks do not cancel", "--ignore-table phase-clock")
	near(t, "the shift", readFiles(t, cgmes.Options{Ignored: []string{"phase-clock"}}, m.Files()).branch("U").ShiftMW, 0)
}
