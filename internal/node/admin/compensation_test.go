package admin

import (
	"fmt"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// enrolled returns the path of a new enrolment. The region is nil for a replica.
func enrolled(t *testing.T, region *grid.Region, o EnrolOptions) string {
	dir := filepath.Join(t.TempDir(), "party")
	if region != nil {
		o.RegionFile = dir + ".json"
		must(0, folder.WriteRegion(o.RegionFile, region))
	}
	must(Enrol(dir, o))
	return filepath.Join(dir, folder.EnrolmentFile)
}

func assembleWith(t *testing.T, first string, checks Checks) error {
	files := []string{first, enrolled(t, nil, EnrolOptions{PoolName: "p", Replica: 1, Details: Details{Address: "127.0.0.1:7111"}})}
	for _, region := range pooltest.Compensated(0.1)[1:] {
		files = append(files, enrolled(t, region, EnrolOptions{PoolName: "p"}))
	}
	_, err := Assemble(new(Report), files, filepath.Join(t.TempDir(), "pool.json"), checks, func(*grid.Directory) (pool.Settings, error) {
		return pool.Settings{PeriodMs: 300_000, DeadlineMs: 120_000}, nil
	})
	return err
}

func TestAPoolIsFoundedBeyondTheBoundOnCompensationOnlyIfThatIsAllowed(t *testing.T) {
	withCapacitor := func(pu float64) string {
		return enrolled(t, pooltest.Compensated(pu)[0], EnrolOptions{PoolName: "p"})
	}
	must(0, assembleWith(t, withCapacitor(-0.05), Checks{}))
	pooltest.WantError(t, assembleWith(t, withCapacitor(-0.2), Checks{}), "capacitors of region 1")
	must(0, assembleWith(t, withCapacitor(-0.2), Checks{AllowCompensation: true}))

	dir, liar := filepath.Join(t.TempDir(), "liar"), pool.Member{Party: pool.Agent(1), Pledge: new(pool.Pledge)}
	must(folder.Enrol(dir, "p", liar, folder.Config{}, pooltest.Compensated(-0.2)[0]))
	pooltest.WantError(t, assembleWith(t, filepath.Join(dir, folder.EnrolmentFile), Checks{}), fmt.Sprint(pool.ErrOvercompensated))
}

func TestAPledgeIsTakenBackOnlyIfEachWhoConsentsAllowsIt(t *testing.T) {
	p, allowed := pooltest.NewOn(pooltest.Compensated(-0.05), grid.DefaultMarket()), Checks{AllowCompensation: true}
	enrolling := func(checks Checks) Proposal {
		file := enrolled(t, pooltest.Compensated(-0.05)[0], EnrolOptions{PoolName: p.Pool.Founding.Name, Details: Details{NoPledge: true}})
		return Proposal{Enrolments: []string{file}, Settings: withDeadline(60_000), Checks: checks}
	}
	must(pass(t, p, 1, Proposal{Settings: withDeadline(70_000)}, Checks{})) // it has no pledge yet
	p = pooltest.NewOn(pooltest.Compensated(-0.05), grid.DefaultMarket())
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Pledge = new(pool.Pledge) })
	_, err := pass(t, p, 1, enrolling(Checks{}), allowed)
	pooltest.WantError(t, err, "--allow-compensation")
	_, err = pass(t, p, 1, enrolling(allowed), Checks{})
	pooltest.WantError(t, err, "no consent: no pledge bounds")
	must(pass(t, p, 1, enrolling(allowed), allowed))
}
