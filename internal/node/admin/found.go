package admin

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Assemble writes a new pool.json from some enrolments. settings is given the names of their branches.
func Assemble(r *Report, enrolments []string, out string, checks Checks,
	settings func(*grid.Directory) (pool.Settings, error)) (*pool.Pool, error) {
	if _, err := os.Stat(out); err == nil {
		return nil, fmt.Errorf("%s exists, and assembling makes a different pool each time: name a new file", out)
	}
	name, members, standIns, err := readEnrolments("", enrolments)
	if err != nil {
		return nil, err
	}
	s, err := settings(EquipmentNames(members...))
	if err != nil {
		return nil, err
	}
	if s.OnDemand() {
		return nil, errors.New("give a --period above 0: a pool that runs on demand is only for the laboratory, " +
			"and 'tieline pool init' makes one")
	}
	s.Market.Contingencies = withTransformers(s.Market.Contingencies, members)
	p, err := folder.Assemble(name, s, members, standIns...)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(checkMarket(nil, p.Newest()), checkSize(p.Newest(), checks.AllowSmall),
		checkHasStandIns(nil, p.Newest()), checks.checkCompensation(nil, p.Newest()), checkLimitsAreKept(p.Newest(), standIns))
	if err != nil {
		return nil, err
	}
	r.Pool(p)
	r.looseTies(p.Newest())
	r.Say("\nSend %s to every party. Compare its fingerprint with all of them, by a way that you trust.", out)
	return p, folder.SavePool(out, p)
}

// checkSize fails for a roster that needs every region's consent. A region that has lost its keys gives none,
// not even to its own new keys.
func checkSize(r *pool.Roster, allowSmall bool) error {
	if allowSmall || r.ConsentsNeeded() < len(r.Agents) {
		return nil
	}
	return fmt.Errorf("a pool of %s needs the consent of all, so once one has lost its keys it can never be amended: "+
		"have at least four, or add --allow-small", Plural(len(r.Agents), "region", "regions"))
}

// readEnrolments reads enrolments for the named pool, or else the first one's.
func readEnrolments(poolName string, paths []string) (string, []*pool.Member, []*folder.StandIn, error) {
	var members []*pool.Member
	var standIns []*folder.StandIn
	files := map[pool.Party]string{}
	for _, path := range paths {
		e, err := folder.ReadEnrolment(path)
		if err != nil {
			return "", nil, nil, err
		}
		poolName = cmp.Or(poolName, e.Pool)
		if e.Pool != poolName {
			return "", nil, nil,
				fmt.Errorf("%s is for pool %q, not %q: its owner must enrol again with that --pool-name", path,
					e.Pool, poolName)
		}
		if other, twice := files[e.Member.Party]; twice {
			return "", nil, nil, fmt.Errorf("%s and %s both enrol %s: leave one out", other, path, e.Member.Party)
		}
		files[e.Member.Party], members = path, append(members, e.Member)
		if e.StandIn != nil {
			standIns = append(standIns, e.StandIn)
		}
	}
	return poolName, members, standIns, nil
}

// ReadAgreed checks all of a pool.json, and that it has a fingerprint. By default that is the one which the party has
// joined.
func ReadAgreed(party *folder.Party, file, fingerprint string) (*pool.Pool, error) {
	want := party.Config.Fingerprint
	if (want.IsZero() || fingerprint != "") && want.UnmarshalText([]byte(fingerprint)) != nil {
		return nil, errors.New("add --fingerprint with the 64 hexadecimal digits that the other members have " +
			"confirmed to you")
	}
	p, err := folder.ReadPool(file, pool.Hash{})
	if err != nil {
		return nil, err
	}
	if p.Fingerprint() != want {
		return nil, fmt.Errorf("%s is not the pool with that fingerprint: do not use it, and ask another member "+
			"for theirs", file)
	}
	return p, nil
}
