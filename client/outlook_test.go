package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// advised has saved intervals 1 and 2. The second outlook has reached only interval 3, and the first has a shortage in 4.
func advised(t *testing.T) (*pooltest.Pool, *cluster) {
	p := pooltest.New(4, 2)
	c := newCluster(t, p) // whose clients have yet to learn of the amendment
	p.AskForOutlook(3)
	p.Save()
	all := p.Advise(pooltest.Calm, pooltest.Calm, pooltest.Short)
	p.Save()
	all = append(all, p.Advise(pooltest.Calm)...)
	for _, r := range c.replicas {
		r.Show(p)
		r.Advise(all...)
	}
	return p, c
}

func keysOf(list []*Advice) (keys string) {
	for _, a := range list {
		keys += fmt.Sprint(a.AdviceKey)
	}
	return keys
}

func listing(text string) misbehaviour {
	return func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
		if req.URL.Path == "/v1/outlook" {
			io.WriteString(w, text)
		} else {
			honest.ServeHTTP(w, req)
		}
	}
}

func TestNoReplicaCanHideOrForgeAShortageToCome(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, c := advised(t)
		forged := p.Advise(pooltest.Calm, pooltest.Calm)[1]
		forged.Outcome.Seal[0]++
		for name, fault := range map[string]misbehaviour{
			"honest":          nil,
			"silent":          silent,
			"nothing":         listing(`{"committed":2,"advisory":[]}`),
			"all is past":     listing(`{"committed":99,"advisory":[]}`),
			"nothing is past": listing(`{"committed":0,"advisory":[{"after":1,"interval":2},{"after":1,"interval":3}]}`),
			"what nobody has": listing(`{"committed":2,"advisory":[{"after":2,"interval":4},{"after":70,"interval":71},{"after":9,"interval":4},{}]}`),
			"all is refused":  listing(`{"committed":2,"refused":[{"after":2,"interval":4},{"after":3,"interval":3}]}`),
			"too much":        listing(`{"advisory":[` + strings.Repeat(`{"after":2,"interval":4},`, 12) + `{}]}`),
			"there is none": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				http.Error(w, `{"code":"no_outlook"}`, 404)
			},
			"another interval": substituting("/v1/outlook/intervals/3"),
			"a forged interval": func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
				if strings.HasPrefix(req.URL.Path, "/v1/outlook/") {
					w.Write(wire.Encode(forged))
				} else {
					listing(`{"committed":2,"advisory":[{"after":2,"interval":4}]}`)(w, req, honest)
				}
			},
		} {
			c.faults[0].Store(&fault)
			list, err := c.client().Outlook(c.ctx)
			if err != nil || keysOf(list) != "{2 3}{1 4}" || list[1].ShortageMW == 0 {
				t.Errorf("%s: the outlook has %s: %v", name, keysOf(list), err)
			}
		}
	})
}

func TestOneReplicaCannotKeepAdviceStandingForAnIntervalThatIsRefused(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, c := advised(t)
		refusal := p.Advise(pooltest.Calm, func(p *pooltest.Pool) *signed.Outcome { return p.Refuse(1, "infeasible") })[1]
		c.replicas[1].Advise(refusal)
		c.replicas[2].Advise(refusal)
		if list, err := c.client().Outlook(c.ctx); err != nil || keysOf(list) != "{2 3}" {
			t.Errorf("the outlook has %s: %v", keysOf(list), err)
		}
	})
}

func TestAdviceIsNoOutcome(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, c := advised(t)
		reader := c.client()
		list := must(reader.OutlookAfter(c.ctx, 1))
		short := list[2]
		if keysOf(list) != "{1 2}{1 3}{1 4}" || len(short.Buses()) != 8 || len(short.AdvisedMW(2)) != 1 || short.Violations()[0].Kind != "shortage" {
			t.Fatalf("it has %s, and %+v", keysOf(list), short)
		}
		raw := must(short.Document())
		if again := must(reader.VerifyAdvice(raw)); again.Digest != short.Digest || !again.Opens().Equal(p.Pool.Current().Settings.Opening(4)) {
			t.Errorf("it reads back as %+v", again)
		}
		pooltest.Expect(t, "as a dispatch", pooltest.ErrorOf(reader.Verify(raw)), "advisory")

		// Every replica passes it off as the dispatch of its interval.
		advice := p.Advise(pooltest.Calm)[0]
		passOff := misbehaviour(func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			if req.URL.Path != "/v1/intervals/3" {
				honest.ServeHTTP(w, req)
				return
			}
			w.Header().Set("Content-Type", binaryType)
			w.Write(wire.Encode(&advice.Outcome))
		})
		for i := range c.faults {
			c.faults[i].Store(&passOff)
		}
		if o, err := reader.Outcome(c.ctx, 3); !errors.Is(err, ErrUnverified) {
			t.Errorf("interval 3 is %+v: %v", o, err)
		}
	})
}

func TestAPoolWithNoOutlookSaysSo(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := newCluster(t, pooltest.NewSaved())
		if _, err := c.client().Outlook(c.ctx); !errors.Is(err, ErrNoOutlook) {
			t.Error(err)
		}
	})
}

func TestNoReplicaCanPassOffOldAdviceAsComing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, c := advised(t)
		for _, want := range []string{"{1 4}", ""} { // no outlook follows these dispatches
			p.Save()
			for _, r := range c.replicas {
				r.Show(p)
			}
			c.faults[0].Store(new(listing(`{"committed":2,"advisory":[{"after":2,"interval":3},{"after":1,"interval":4}]}`)))
			if list, err := c.client().Outlook(c.ctx); err != nil || keysOf(list) != want {
				t.Errorf("after interval %d the outlook has %s: %v", p.Latest().Last(), keysOf(list), err)
			}
		}
	})
}

// Each question that a replica leaves unanswered costs the client a wait.
func TestAClientAsksForNoAdviceThatCannotExist(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, c := advised(t)
		var keys []string
		for after := range 6 {
			keys = append(keys, fmt.Sprintf(`{"after":%d,"interval":14},{"after":2,"interval":%d}`, 3+after, 15+after))
		}
		var asked atomic.Int32
		c.faults[0].Store(new(misbehaviour(func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			if strings.HasPrefix(req.URL.Path, "/v1/outlook/") {
				asked.Add(1)
			}
			listing(`{"committed":2,"advisory":[`+strings.Join(keys, ",")+`]}`)(w, req, honest)
		})))
		if list, err := c.client().Outlook(c.ctx); err != nil || keysOf(list) != "{2 3}{1 4}" || asked.Load() > 2 {
			t.Errorf("after %d questions the outlook has %s: %v", asked.Load(), keysOf(list), err)
		}
	})
}
