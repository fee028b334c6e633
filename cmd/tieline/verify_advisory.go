package main

import (
	"errors"
	"fmt"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
)

// checkWanted keeps the two sorts of file apart. A script that acts on whatever verifies must never be handed advice.
func checkWanted(kind string, advisory bool) error {
	switch {
	case kind == document.KindAdvisory && !advisory:
		return errors.New("it is advisory, and binds nobody; --advisory checks it as that")
	case kind != document.KindAdvisory && advisory:
		return fmt.Errorf("its kind is %s, and --advisory takes only advisory dispatches", kind)
	}
	return nil
}

func (v *verdict) advice(p *pool.Pool, data []byte) error {
	a, err := document.ReadAdvice(p, data)
	if err != nil {
		return err
	}
	f, err := tables.ForecastOf(p, a)
	if err != nil {
		return err
	}
	v.Interval, v.Digest = f.Interval, f.Digest
	v.say("genuine ADVICE for interval %d, which opens %s; it binds nobody", f.Interval, time.UnixMilli(f.OpensMs).UTC().Format(time.RFC3339))
	v.say("  outlook   after the dispatch of interval %d (%s)", f.After, a.Base.Dispatch.Short())
	v.say("  load      %.1f MW, of which %.1f MW would go unserved", f.LoadMW, f.ShortageMW)
	if f.MeanLMP != nil {
		v.say("  prices    from %.2f to %.2f $/MWh", *f.MinLMP, *f.MaxLMP)
	}
	if len(f.Absent) > 0 {
		v.say("  absent    %s", listSome(f.Absent))
	}
	if len(f.Unplanned) > 0 {
		v.say("  no plans  %s", listSome(f.Unplanned))
	}
	v.say("  digest    %s", f.Digest)
	v.say("  pool      %q (%s)", p.Founding.Name, p.Fingerprint().Short())
	return nil
}
