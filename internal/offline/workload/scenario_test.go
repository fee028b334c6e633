package workload

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

const sampleScenario = `{
  "intervals": 6,
  "method": "admm", "quorum": 2,
  "network": {"agent_rtt_ms": 40, "jitter_ms": 0.5, "agent_mbit_s": 1.5},
  "faults": [
    {"kind": "slow", "share": 0.01, "delay_ms": 500, "interval": 2, "until_interval": 4},
    {"kind": "equivocate", "agents": [2, 7], "interval": 3, "round": "final"},
    {"kind": "kill", "replica": "leader", "interval": 5, "round": 3, "for_s": 2},
    {"kind": "cut", "replica": 3, "interval": 6}
  ]
}`

func parseSample(text string) (Scenario, error) {
	return parseScenario("scenario.json", []byte(text), func(id int) bool { return id == 2 || id == 7 })
}

func TestAScenarioGetsItsDefaults(t *testing.T) {
	s, err := parseSample(sampleScenario)
	must(t, err)
	same(t, s, Scenario{Intervals: 6, DeadlineS: 60, Replicas: 3, AgentsPerProcess: 10, Seed: 1, Method: ADMM, Quorum: 2,
		Network: Network{AgentRTTMS: 40, JitterMS: 0.5, AgentMbitS: 1.5},
		Faults: []Fault{
			{Kind: Slow, Share: 0.01, DelayMS: 500, Interval: 2, Round: 1, UntilInterval: 4},
			{Kind: Equivocate, Agents: []int{2, 7}, Interval: 3, Round: Final},
			{Kind: Kill, Replica: Leader, Interval: 5, Round: 3, ForS: 2, Disk: DiskKept},
			{Kind: Cut, Replica: 3, Interval: 6, Round: 1}}})
	same(t, s.Network.Jitter(), 500*time.Microsecond)
	same(t, []any{s.Faults[1].StrikesOnce(), s.Faults[3].StrikesOnce(), s.Faults[0].LastInterval()}, []any{true, false, 4})
}

func TestBadScenariosNameTheirLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"intervals": 6,`, ``, "1: intervals is 0"},
		{`"intervals": 6`, `"intervals": "six"`, "2: intervals cannot be the string"},
		{`"quorum": 2,`, `"quorum": 2`, "4: invalid character"},
		{"]\n}", "]\n}}", "11: invalid character"},
		{`"quorum"`, `"quota"`, `3: there is no key called "quota"`},
		{`"jitter_ms"`, `"loss"`, `4: there is no key called "loss"`},
		{`"for_s"`, `"for_ms"`, `8: fault 3: there is no key called "for_ms"`},
		{`"for_s"`, `"delay_ms"`, "8: fault 3: only a slow fault has"},
		{`"admm"`, `"bidz"`, `3: there is no method called "bidz"`},
		{`1.5`, `-1.5`, "4: agent_mbit_s is -1.5"},
		{`"cut", "replica": 3`, `"star", "replica": "all"`, "9: fault 4: a star fault needs one replica"},
		{`"cut", "replica": 3`, `"usurp", "agents": [2]`, "9: fault 4: a usurp fault needs one replica"},
		{`"cut"`, `"desert"`, "9: fault 4: a desert fault is the leader's"},
		{`"cut"`, `"churn"`, "9: fault 4: a fault of kind churn needs agents"},
		{`40`, `-40`, "4: agent_rtt_ms is -40"},
		{`"slow"`, `"slo"`, `6: fault 1: there is no kind of fault called "slo"`},
		{`"delay_ms": 500,`, ``, "6: fault 1: a slow fault needs a positive delay_ms"},
		{`"share": 0.01`, `"share": 2`, "6: fault 1: share must be"},
		{`"until_interval": 4`, `"until_interval": 1`, "6: fault 1: until_interval 1 is before"},
		{`[2, 7]`, `[2, 8]`, "7: fault 2: there is no region 8"},
		{`[2, 7]`, `[]`, "7: fault 2: a fault of kind equivocate needs agents"},
		{`"final"`, `-1`, "7: fault 2: round must be"},
		{`"leader"`, `"boss"`, "8: fault 3: replica must be"},
		{`"for_s": 2`, `"disk": "new"`, "8: fault 3: disk must be"},
		{`"for_s": 2`, `"agents": [2]`, "8: fault 3: a kill fault needs exactly one target"},
		{`"replica": 3`, `"replica": 4`, "9: fault 4: there is no such replica"},
		{`"interval": 6`, `"interval": 7`, "9: fault 4: interval is 7"},
	} {
		_, err := parseSample(strings.Replace(sampleScenario, c.old, c.new, 1))
		if err == nil || !strings.HasPrefix(err.Error(), "scenario.json:"+c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}

func TestTheKindsFromDiskFullOnLastForTheirInterval(t *testing.T) {
	for _, fault := range []string{
		`"disk_full", "agents": [2]`, `"disk_full", "replica": "all"`, `"star", "replica": "leader"`, `"usurp", "replica": "follower"`,
		`"desert"`, `"spoil", "agents": [2]`, `"churn", "agents": [2]`, `"inflate", "agents": [2, 7]`,
	} {
		s, err := parseSample(strings.Replace(sampleScenario, `"cut", "replica": 3`, fault, 1))
		if err != nil || s.Faults[3].StrikesOnce() {
			t.Errorf("%s is refused, or strikes only once: %v", fault, err)
		}
	}
}

func FuzzScenario(f *testing.F) {
	f.Add(sampleScenario)
	f.Fuzz(func(t *testing.T, text string) {
		s, err := parseSample(text)
		if err != nil {
			return
		}
		must(t, s.Validate())
		written, err := json.Marshal(s)
		must(t, err)
		s, err = parseSample(string(written))
		must(t, err)
		again, err := json.Marshal(s)
		must(t, err)
		same(t, string(again), string(written))
	})
}

func TestTheDefaultMethodMayBeNamed(t *testing.T) {
	s, err := parseScenario("scenario.json", []byte(`{"intervals": 1, "method": "bids"}`), nil)
	if err != nil || s.Method != "" {
		t.Errorf("the method is %q: %v", s.Method, err)
	}
}
