package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
)

// statusPatience leaves a replica without a majority time to say so.
const statusPatience = 5 * time.Second

// mostStatusValues is ample for each agent of the largest pool, and for each round of two intervals.
const mostStatusValues = 15 * (pool.MaxAgents + 2*limits.MaxRounds)

func statusCommand() *cobra.Command {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "status --pool pool.json",
		Short: "Show the dispatch in force, the running interval and the replicas",
		Long: `Show how the pool is. The dispatch in force is verified; the rest is the
replicas' own word. The exit status is 1 unless a majority confirms what is in force.`,
		Example: "  tieline status --pool westmark",
		Args:    exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, c, err := flags.connect()
			if err != nil {
				return err
			}
			s := askStatus(cmd.Context(), p, c)
			if flags.json {
				err = printIndented(cmd.OutOrStdout(), s)
			} else {
				s.print(cmd.OutOrStdout())
			}
			if len(s.Replicas) == 0 {
				return errors.New("the pool's file lists no replica's API: give --url")
			} else if s.tooOld != nil {
				return s.tooOld
			} else if !s.Confirmed {
				return fmt.Errorf("the dispatch in force is not confirmed: %s", s.whyUnconfirmed())
			}
			return err
		},
	}
	flags.add(cmd.Flags())
	return cmd
}

type poolStatus struct {
	Pool        string          `json:"pool"`
	Fingerprint pool.Hash       `json:"fingerprint"`
	Confirmed   bool            `json:"confirmed"`
	State       client.State    `json:"state,omitempty"`
	Latest      uint64          `json:"latest"`
	Reason      string          `json:"reason,omitempty"`  // why the latest was refused
	Pending     bool            `json:"pending,omitempty"` // that refusal is not in the ledger yet
	Overdue     bool            `json:"overdue,omitempty"` // the interval after the latest is past its deadline
	InForce     *inForceStatus  `json:"in_force,omitempty"`
	Replicas    []replicaStatus `json:"replicas"`

	names  *pool.Roster
	tooOld error // if this program cannot verify the pool

	majority int // of the pool's replicas
}

type inForceStatus struct {
	Interval uint64     `json:"interval"`
	Digest   string     `json:"digest"`
	AgeMs    int64      `json:"age_ms"`
	CostPerH float64    `json:"cost"`
	Absent   []int      `json:"absent"`
	Held     client.Lag `json:"held"`
	Stale    client.Lag `json:"stale"`

	Undispatched []int `json:"undispatched"`

	marketLimits
}

func limitsOf(d *client.Outcome) marketLimits {
	l := marketLimits{d.Checked, d.Skipped, d.Unchecked, d.Watched, d.Unguarded, []tables.Binding{}, d.PenaltyPerH, []dispatch.Violation{}}
	for _, c := range d.Constraints {
		limit := tables.Limit{Branch: c.Branch, Contingency: c.Contingency, Named: c.Named, Interface: c.Interface}
		l.Binding = append(l.Binding, tables.Binding{Limit: limit, ShadowPrice: c.ShadowPrice, OverloadMW: d.OverloadMW(c), Region: c.Region})
	}
	for _, v := range d.Violations {
		l.Violations = append(l.Violations, dispatch.Violation(v))
	}
	return l
}

type replicaStatus struct {
	URL      string            `json:"url"`
	Error    string            `json:"error,omitempty"`
	Snapshot *replica.Snapshot `json:"snapshot,omitempty"`

	lastKnown lastKnown
}

// lastKnown is the age of the dispatch in force, by a replica's clock.
type lastKnown struct {
	InForce uint64 `json:"in_force"`
	AgeMs   int64  `json:"age_ms"`
}

func askStatus(ctx context.Context, p *pool.Pool, c *client.Client) *poolStatus {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	statuses := make(chan []client.Status, 1)
	go func() { statuses <- c.Status(ctx) }()

	now, err := c.InForce(ctx)
	if amended, err := pool.ParseConfirmed(c.Pool(), p.Fingerprint()); err == nil { // the deadline and the names may have changed
		p = amended
	}
	s := &poolStatus{Pool: p.Founding.Name, Fingerprint: p.Fingerprint(), Confirmed: err == nil, names: p.Current(), majority: p.Current().Majority()}
	if newer, is := errors.AsType[*pool.FormatError](err); is {
		s.tooOld = fmt.Errorf("the pool has switched formats: %w", newer)
	}
	if unconfirmed, ok := errors.AsType[*client.UnconfirmedError](err); ok {
		now = unconfirmed.LastKnown
	}
	for _, status := range <-statuses {
		s.Replicas = append(s.Replicas, replicaStatusOf(status, p))
	}
	at := time.Now()
	if now != nil {
		s.State = now.State
		if now.Latest != nil {
			s.Latest, s.Pending, s.Reason = now.Latest.Interval, now.Latest.Pending, p.Current().WithNames(now.Latest.Reason)
		}
		if d := now.Dispatch; d != nil {
			at = s.poolTime(d)
			s.InForce = &inForceStatus{
				d.Interval, d.Digest, at.Sub(d.Opened).Milliseconds(), d.CostPerH, d.Absent, d.Held, d.Stale, d.Undispatched,
				limitsOf(d),
			}
		}
	}
	settings := p.Current().Settings
	s.Overdue = now != nil && !settings.OnDemand() && settings.IntervalAt(at.Add(-settings.Deadline())) > s.Latest
	return s
}

// poolTime is this machine's time, or that which a majority of the replicas have reached if that is later.
// A clock here that is behind would otherwise pass off an old dispatch as new.
func (s *poolStatus) poolTime(inForce *client.Outcome) time.Time {
	var agesMs []int64
	for _, r := range s.Replicas {
		if r.lastKnown.InForce == inForce.Interval {
			agesMs = append(agesMs, r.lastKnown.AgeMs)
		}
	}
	slices.Sort(agesMs)
	age := max(0, time.Since(inForce.Opened))
	if len(agesMs) >= s.majority {
		age = max(age, time.Duration(agesMs[len(agesMs)-s.majority])*time.Millisecond)
	}
	return inForce.Opened.Add(age)
}

func replicaStatusOf(status client.Status, p *pool.Pool) replicaStatus {
	var answer struct {
		Fingerprint pool.Hash        `json:"fingerprint"`
		Snapshot    replica.Snapshot `json:"snapshot"`
		LastKnown   lastKnown        `json:"last_known"`
	}
	switch network, unreachable := errors.AsType[*net.OpError](status.Err); {
	case unreachable:
		return replicaStatus{URL: status.URL, Error: network.Err.Error()}
	case errors.Is(status.Err, context.DeadlineExceeded):
		return replicaStatus{URL: status.URL, Error: "it does not answer"}
	case status.Err != nil:
		return replicaStatus{URL: status.URL, Error: status.Err.Error()}
	case document.ParseToRepeat(status.Raw, mostStatusValues, &answer) != nil || answer.Fingerprint != p.Fingerprint():
		return replicaStatus{URL: status.URL, Error: "it is not a replica of this pool"}
	}
	return replicaStatus{URL: status.URL, Snapshot: &answer.Snapshot, lastKnown: answer.LastKnown}
}

func (s *poolStatus) print(out io.Writer) {
	fmt.Fprintf(out, "pool        %q (%s)\n", s.Pool, s.Fingerprint.Short())
	heading := "in force  "
	if !s.Confirmed {
		heading = "UNCONFIRMED: " + s.whyUnconfirmed() + ", so a newer dispatch may exist.\nlast known"
	}
	switch d := s.InForce; {
	case s.State == "":
		fmt.Fprintln(out, "in force    unknown: no replica serves the ledger")
	case d == nil:
		fmt.Fprintln(out, heading, " no dispatch has been saved")
	default:
		state := strings.ReplaceAll(string(s.State), "_", " ")
		if s.Overdue && s.State == client.Fresh {
			state = "out of date"
		}
		fmt.Fprintf(out, "%s  interval %d, %s, opened %s ago, $%.2f/h\n", heading, d.Interval,
			state, (time.Duration(d.AgeMs) * time.Millisecond).Round(time.Second), d.CostPerH)
		for _, line := range d.lines(s.names) {
			fmt.Fprintf(out, "%-11s %s\n", line.label, line.text)
		}
		printLag(out, "held", d.Held)
		if len(d.Undispatched) > 0 {
			fmt.Fprintf(out, "no outputs  %s\n", describeUndispatched(d.Undispatched))
		}
		printLag(out, "stale", d.Stale)
	}
	if s.Reason != "" {
		fmt.Fprintf(out, "refused     interval %d: %q\n", s.Latest, s.Reason)
	}
	if s.Pending {
		fmt.Fprintln(out, "            by a notice of all the replicas; the ledger gets it once the agents are back")
	}
	if s.Overdue {
		fmt.Fprintf(out, "OVERDUE     interval %d is past its deadline, and no outcome of it is known\n", s.Latest+1)
	}
	if now := s.bestInformed(); now != nil {
		printRunning(out, now)
		printClocks(out, now)
		printPrograms(out, now)
	}
	s.printBarred(out)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nAPI\treplica\tcommitted\tturn\troster\tsync\tstate")
	for _, r := range s.Replicas {
		if now := r.Snapshot; now != nil {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%.0f ms\t%s\n", r.URL, now.Replica, now.Committed, signed.ShownTurn(now.Turn), now.Version, now.SyncMs, roleOf(now))
		} else {
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t%s\n", r.URL, r.Error)
		}
	}
	table.Flush()
}

// whyUnconfirmed goes by the replicas' own word, and blames the agents only if most of the replicas do.
func (s *poolStatus) whyUnconfirmed() string {
	answering, awaiting := 0, 0
	for _, r := range s.Replicas {
		if r.Snapshot == nil {
			continue
		}
		answering++
		if r.Snapshot.AwaitsAgents {
			awaiting++
		}
	}
	switch {
	case awaiting >= s.majority:
		return "most replicas have heard too few agents since they started"
	case answering < s.majority:
		return "too few replicas answer"
	}
	return "no majority of the replicas can vouch for what is newest"
}

// bestInformed is the leader's snapshot, or else that of any active replica.
func (s *poolStatus) bestInformed() (best *replica.Snapshot) {
	for _, r := range s.Replicas {
		if now := r.Snapshot; now != nil && !now.Recovering && !leftBehind(now) && (best == nil || now.Leader == now.Replica && now.Turn >= best.Turn) {
			best = now
		}
	}
	return best
}

func printRunning(out io.Writer, now *replica.Snapshot) {
	switch wait := time.Until(now.Opened).Round(time.Second); {
	case now.Phase != replica.Idle:
		fmt.Fprintf(out, "running     interval %d, %s, round %d, with %d agents\n", now.Interval, strings.Trim(strconv.Quote(string(now.Phase)), `"`), now.Round, now.Reported)
		printRegions(out, "late", now.Late)
	case wait >= 0:
		fmt.Fprintf(out, "next        interval %d opens in %s\n", now.Interval, wait)
	default:
		fmt.Fprintf(out, "next        interval %d has not opened\n", now.Interval)
	}
	printRegions(out, "absent", now.Absent)
	printReasons(out, now.LeftOut)
	printRegions(out, "no link", now.Disconnected)
}

// printBarred calls a party barred only if a majority of the replicas do. Any one of them could make that up.
func (s *poolStatus) printBarred(out io.Writer) {
	accusers := map[pool.Party][]string{}
	for _, r := range s.Replicas {
		for i := 0; r.Snapshot != nil && i < len(r.Snapshot.Barred); i++ {
			if party := r.Snapshot.Barred[i]; !slices.Contains(accusers[party], r.URL) {
				accusers[party] = append(accusers[party], r.URL)
			}
		}
	}
	var barred []string
	doubtful := map[string]bool{}
	for _, party := range slices.SortedFunc(maps.Keys(accusers), pool.Party.Compare) {
		if len(accusers[party]) >= s.majority {
			barred = append(barred, party.String())
		} else {
			doubtful[accusers[party][0]] = true
		}
	}
	if len(barred) > 0 {
		fmt.Fprintf(out, "barred      %s\n", strings.Join(barred, " "))
	}
	for _, url := range slices.Sorted(maps.Keys(doubtful)) {
		fmt.Fprintf(out, "unconfirmed %s calls a party barred, and no majority does: verify its /v1/proofs\n", url)
	}
}

// printClocks names the parties whose clocks are far from the pool's.
func printClocks(out io.Writer, now *replica.Snapshot) {
	const mostNamed = 10
	wrong, restWithinMs := api.WrongClocks(now)
	for _, c := range wrong[:min(len(wrong), mostNamed)] {
		way := "ahead of"
		if c.AheadMs < 0 {
			way = "behind"
		}
		fmt.Fprintf(out, "clock       %s is %.1f s %s the pool\n", c.Party, math.Abs(float64(c.AheadMs))/1000, way)
	}
	if len(wrong) > mostNamed {
		fmt.Fprintf(out, "clock       %d more are wrong: --json lists all\n", len(wrong)-mostNamed)
	}
	all := 1 + len(now.Clocks)
	fmt.Fprintf(out, "clocks      %d of %d agree to within %d ms\n", all-len(wrong), all, restWithinMs)
}

// printReasons says why regions are left out. A reason is one replica's word, so
// it is quoted, and regions with the same reason share a line.
func printReasons(out io.Writer, leftOut []replica.LeftOut) {
	regions := map[string][]int{}
	for _, l := range leftOut {
		regions[l.Reason] = append(regions[l.Reason], l.Region)
	}
	for _, reason := range slices.Sorted(maps.Keys(regions)) {
		fmt.Fprintf(out, "left out    %s: %q\n", listSome(regions[reason]), reason)
	}
}

func printRegions(out io.Writer, label string, regions []int) {
	if len(regions) > 0 {
		fmt.Fprintf(out, "%-11s %s: %s\n", label, plural(len(regions), "region", "regions"), listSome(regions))
	}
}

func printLag(out io.Writer, label string, l client.Lag) {
	if len(l.Regions) > 0 {
		fmt.Fprintf(out, "%-11s %s\n", label, describeLag(l))
	}
}

func describeLag(l client.Lag) string {
	return fmt.Sprintf("%s: %s; %.1f MW of load, for up to %s",
		plural(len(l.Regions), "region", "regions"), listSome(l.Regions), l.LoadMW, plural(int(l.Intervals), "interval", "intervals"))
}

func describeUndispatched(regions []int) string {
	return fmt.Sprintf("%s: %s; never dispatched as now enrolled, so with no set points",
		plural(len(regions), "region", "regions"), listSome(regions))
}

func roleOf(now *replica.Snapshot) string {
	switch {
	case leftBehind(now):
		return fmt.Sprintf("left behind: it needs a program that knows format version %d", now.Format)
	case now.Recovering:
		return "recovering"
	case now.Leader == now.Replica:
		return "leader"
	case now.Leader == 0:
		return "without a leader"
	}
	return "witness"
}
