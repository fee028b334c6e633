package upgrade

import (
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// The region is undispatched, as any is that comes late. So only the replicas can tell that its folder is old.
func TestAnOldCopyOfAFolderDoesNotPassTheUpgradeInSilence(t *testing.T) {
	const format1 = `{"bid":9}`
	const format2 = `{"sealed":9,"dated":9,"revision":{"version":1,"count":5},"runs":[{"run":77,"from":1},{}]}`
	note := func(count, author byte) []byte { return append([]byte{7, 1, count, 99, author}, make([]byte, 64)...) }
	for name, c := range map[string]struct {
		progress string
		note     []byte
		covered  uint64
		sitsOut  bool
	}{
		"it is whole":                       {format2, note(5, 77), 9, false},
		"its last change was not confirmed": {format2, note(4, 77), 9, false},
		"it lacks a plan":                   {format2, note(6, 77), 9, true},
		"another copy counted as far":       {format2, note(5, 78), 9, true},
		"it lacks a bid":                    {format2, nil, 10, true},
		"it has no inputs at all":           {"", note(5, 77), 0, true},
		"format 1, whole":                   {format1, nil, 9, false},
		"format 1, old":                     {format1, nil, 10, true},
	} {
		var replica machine.Output
		keepLegacies(&replica, map[string][]byte{"revision/7": c.note}, []dispatch.Part{{Region: 7, Covered: c.covered, Inputs: c.covered}})
		var legacy vault.Legacy
		must(0, wire.Decode(replica.Store[vault.LegacyKey(7)], &legacy))

		region := inputstest.TwoBuses()
		s := must(inputs.New(region, inputs.Rules{Timetable: new(inputstest.Clock)}))
		old := map[string][]byte{"progress": []byte(c.progress), "given/9": []byte(`{"loads":[{"bus":1,"mw":19}]}`)}
		if c.progress == format2 {
			old["bid/9"] = old["given/9"]
		}
		if plans, _, err := readPlans(old, region, 9); err == nil {
			s.Sow(must(plans.Seed(region)))
		}
		s.UseHistory(new(inputstest.Vault), disktest.New())
		s.Restore(map[string][]byte{})
		s.Passed(12, inputs.Saved{})
		s.CheckLegacy(legacy)
		s.CaughtUp()
		must(0, s.TakeFiles(inputs.Files{}))
		if data, _ := s.Open(13); (data == nil) != c.sitsOut {
			t.Errorf("%s: the region bids: %t (%s)", name, data != nil, s.Status().Problem)
		}
	}
}
