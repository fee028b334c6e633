package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/correcting"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

func verifyCommand() *cobra.Command {
	var flags readingFlags
	var takes wanted
	cmd := &cobra.Command{
		Use:   "verify --pool pool.json FILE...",
		Short: "Check dispatches, refusals, notices, revisions, proofs and exported inputs, offline",
		Long: `Check files as the API returned them, against the pool's public keys alone. A
FILE of - is standard input. Reformatting a file is harmless; changing, adding
or repeating any value is not. The exit status is 1 unless every file is genuine.

Give a revision, or a file of 'tieline export inputs', together with the dispatch of its
interval. Given all three, the export is held against the revision's figures too. Given the
proposer's first export and its true inputs, this lists what the correction changed.
An advisory dispatch is rejected unless you say --advisory, and a draft unless you say --draft.

A notice verifies only until the replicas' keys change: the refusal that follows it
is the lasting record. Before format 3 the replicas could sign a refusal alone. Unless
pool.json has the switch from format 1 or 2, give such a file with the dispatches on either side.
A dispatch and a file that gives its interval another outcome are both rejected.

Of a miscomputation or a contradiction from formats 1 to 4, only the signature is checked.
Once pool.json has the switch to format 5, that must list the accused's key as convicted.`,
		Example: `  tieline verify --pool result/pool.json result/dispatches/*.json result/proofs/*.json
  curl -s http://127.0.0.1:7101/v1/intervals/3 | tieline verify -`,
		Args: atLeastArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			p, err := flags.readPool()
			if err != nil {
				return err
			}
			return verifyFiles(cmd, p, files, flags.json, takes)
		},
	}
	flags.addOffline(cmd.Flags())
	// --advisory is off so that no script which acts on what verifies can be handed advice. See journal/decisions/outlook-in-and-out.md.
	cmd.Flags().BoolVar(&takes.advice, "advisory", false, "check advisory dispatches of an outlook, and take nothing else")
	// --draft is off for the same reason. See journal/decisions/revisions.md.
	cmd.Flags().BoolVar(&takes.drafts, "draft", false, "check the drafts of corrections, in place of revisions")
	cmd.MarkFlagsMutuallyExclusive("advisory", "draft")
	return cmd
}

// wanted says which documents that bind nobody are asked for.
type wanted struct{ advice, drafts bool }

// A verdict is what became of one file.
type verdict struct {
	File     string             `json:"file"`
	Genuine  bool               `json:"genuine"`
	Error    string             `json:"error,omitempty"`
	Kind     string             `json:"kind,omitempty"`
	Interval uint64             `json:"interval,omitempty"`
	Digest   pool.Hash          `json:"digest,omitzero"`
	Party    pool.Party         `json:"party,omitzero"`
	Round    uint64             `json:"round,omitempty"`
	Offence  string             `json:"offence,omitempty"`
	Contrast *document.Contrast `json:"contrast,omitempty"`
	// NeedsRelease names the program that can redo the arithmetic of an old proof. This one checks only its signature.
	NeedsRelease string `json:"needs_release,omitempty"`
	// Changes are how a region's true inputs differ from its first, if both exports are given.
	Changes []correcting.Change `json:"changes,omitempty"`

	revision  *signed.Revision // if it is one, which is genuine only once a dispatch bears it out
	corrected bool             // its bid is the true inputs of such a revision
	outcome   *signed.Outcome  // if it is one, and its signatures are genuine
	notice    *signed.Notice   // likewise
	bid       *document.Bid    // if it is an export of inputs, which is genuine only once a dispatch bears it out
	encoding  []byte           // of that outcome, whole
	words     strings.Builder
}

func (v *verdict) say(format string, args ...any) { fmt.Fprintf(&v.words, format+"\n", args...) }

func (v *verdict) reject(err error) {
	*v = verdict{File: v.File, Error: strings.ReplaceAll(err.Error(), "\n", "; ")}
	v.say("REJECTED: %s", v.Error)
}

func verifyFiles(cmd *cobra.Command, p *pool.Pool, files []string, asJSON bool, takes wanted) error {
	var verdicts []*verdict
	var outcomes []*signed.Outcome
	for _, file := range files {
		v := &verdict{File: file, Genuine: true}
		if err := v.check(p, cmd.InOrStdin(), takes); err != nil {
			v.reject(err)
		} else if v.outcome != nil {
			outcomes = append(outcomes, v.outcome)
		}
		verdicts = append(verdicts, v)
	}
	for _, v := range verdicts {
		if v.outcome != nil && !v.outcome.BorneOut(p, outcomes) {
			v.reject(fmt.Errorf("%w; it counts only if given together with the dispatches before and after it", client.ErrRetiredKeys))
		}
	}
	rejectRivals(verdicts)
	checkRevisions(p, verdicts)
	checkBids(p, verdicts)
	failed := 0
	for _, v := range verdicts {
		if !v.Genuine {
			failed++
		}
		if !asJSON {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: %s", v.File, &v.words)
		}
	}
	if asJSON {
		if err := printIndented(cmd.OutOrStdout(), verdicts); err != nil {
			return err
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %s did not verify", failed, plural(len(files), "file", "files"))
	}
	return nil
}

// rejectRivals rejects both files if one is a dispatch, and the other gives its interval another outcome.
func rejectRivals(verdicts []*verdict) {
	saved := slices.DeleteFunc(slices.Clone(verdicts), func(v *verdict) bool { return v.outcome == nil || !v.outcome.Saved() })
	slices.SortStableFunc(saved, func(a, b *verdict) int { return cmp.Compare(a.outcome.Last(), b.outcome.Last()) })
	rivals := map[*verdict]string{}
	for _, v := range verdicts {
		first, last := v.span()
		i := sort.Search(len(saved), func(i int) bool { return saved[i].outcome.Last() >= first })
		for ; i < len(saved) && saved[i].outcome.Last() <= last; i++ {
			if other := saved[i]; other.Digest != v.Digest {
				rivals[v], rivals[other] = other.File, v.File
			}
		}
	}
	for v, other := range rivals {
		v.reject(fmt.Errorf("its signatures are genuine, but %s has another outcome for the same interval", other))
	}
}

// span is the intervals that a file decides, or zeros.
func (v *verdict) span() (first, last uint64) {
	switch {
	case v.outcome != nil:
		return v.outcome.Span()
	case v.notice != nil:
		return v.notice.First, v.notice.Last
	}
	return 0, 0
}

func (v *verdict) check(p *pool.Pool, stdin io.Reader, takes wanted) (err error) {
	var data []byte
	if v.File == "-" {
		data, err = io.ReadAll(stdin)
	} else {
		data, err = plaintext.ReadFile(v.File)
	}
	if err != nil {
		return err
	}
	v.Kind, err = document.Kind(data)
	if err != nil {
		return err
	}
	if err := checkWanted(v.Kind, takes.advice); err != nil {
		return err
	}
	switch v.Kind {
	case document.KindAdvisory:
		return v.advice(p, data)
	case document.KindProof:
		return v.proof(p, data)
	case document.KindInputs:
		v.bid, err = document.ParseInputs(data)
		return err
	case document.KindRevision, document.KindDraft:
		read := document.ReadRevision
		if takes.drafts {
			read = document.ReadDraft
		}
		v.revision, err = read(p, data)
		return err
	case document.KindNotice:
		return v.readNotice(p, data)
	}
	read, err := document.ReadOutcome(p, data)
	if err != nil {
		return err
	}
	o := read.Outcome
	// It has been verified under these rosters.
	roster, _ := o.Roster(p)
	voters, _ := p.Roster(o.Voters)
	v.Interval, v.Digest, v.outcome = o.Last(), o.Digest(), o.Summary()
	v.encoding = wire.Encode(o)
	if o.Saved() {
		v.dispatch(read.Dispatch, o, roster)
	} else {
		v.refusal(o, roster)
	}
	v.votes(o, voters)
	v.say("  pool      %q (%s), version %d", p.Founding.Name, p.Fingerprint().Short(), roster.Version)
	return nil
}

func (v *verdict) votes(o *signed.Outcome, voters *pool.Roster) {
	agents := 0.0
	if o.Confirmed != nil {
		agents = float64(voters.HalvesIn(o.Confirmed.Signers)) / pool.WholeVote
	}
	v.say("  confirmed by %g of %d agents and %d of %d replicas, in turn %d, round %d",
		agents, len(voters.Agents), len(o.Receipts), len(voters.Replicas), o.Ballot.Turn, o.Ballot.Round)
}

func (v *verdict) dispatch(d *document.Dispatch, o *signed.Outcome, names *pool.Roster) {
	t, outdated := tables.SumUnder(names, o.Head.Absent, o.Parts...), tables.OutdatedIn(o)
	v.say("a genuine dispatch of interval %d, opened %s", d.Interval, time.UnixMilli(d.OpenedMs).UTC().Format(time.RFC3339))
	v.say("  content   %s, %s, %s", plural(len(d.Generators), "generator", "generators"),
		plural(len(d.Buses), "bus", "buses"), plural(t.Constraints, "binding limit", "binding limits"))
	v.say("  cost      $%.2f/h for %.1f MW, at prices from %.2f to %.2f $/MWh", d.CostPerH, t.LoadMW, t.MinLMP, t.MaxLMP)
	l := marketLimits{
		t.Checked, t.Skipped, t.Unchecked, t.Watched, tables.UnguardedIn(o.Parts...), tables.BindingIn(o.Parts...), d.PenaltyPerH, d.Violations,
	}
	for _, line := range l.lines(names) {
		v.say("  %-9s %s", line.label, line.text)
	}
	v.say("  digest    %s", d.Digest)
	if !d.Previous.IsZero() {
		v.say("  follows   %s", d.Previous)
	}
	if len(d.Absent) == 0 {
		v.say("  seal      by all %d agents", len(d.Regions))
	} else {
		v.say("  seal      by %d of %d agents; absent: %s", len(d.Regions)-len(d.Absent), len(d.Regions), listSome(d.Absent))
	}
	if len(outdated.Held.Regions) > 0 {
		v.say("  held      %s", describeLag(client.Lag(outdated.Held)))
	}
	if len(outdated.Undispatched) > 0 {
		v.say("  no outputs %s", describeUndispatched(outdated.Undispatched))
	}
	if len(outdated.Stale.Regions) > 0 {
		v.say("  stale     %s", describeLag(client.Lag(outdated.Stale)))
	}
}

func (v *verdict) refusal(o *signed.Outcome, r *pool.Roster) {
	f := o.Refusal
	v.say("a genuine refusal of %s", describeSpan(f.First, f.Last))
	v.say("  reason    %q", r.WithNames(f.Reason))
	v.inForce(f.InForce, f.Previous)
}

func (v *verdict) readNotice(p *pool.Pool, data []byte) error {
	n, err := document.ReadNotice(p, data)
	if err != nil {
		return err
	}
	v.Interval, v.Digest, v.notice = n.Last, n.NoticeDigest(), n
	v.say("a genuine notice that %s can only be refused", describeSpan(n.First, n.Last))
	v.inForce(n.InForce, n.Previous)
	v.say("  signed    by all %d replicas; the ledger gets the refusal when enough agents are back", len(n.Signatures))
	v.say("  pool      %q (%s)", p.Founding.Name, p.Fingerprint().Short())
	return nil
}

func (v *verdict) inForce(interval uint64, digest pool.Hash) {
	if interval == 0 {
		v.say("  in force  no dispatch")
	} else {
		v.say("  in force  the dispatch of interval %d (%s)", interval, digest.Short())
	}
}

func describeSpan(first, last uint64) string {
	if first == last {
		return fmt.Sprint("interval ", last)
	}
	return fmt.Sprintf("intervals %d to %d", first, last)
}

func (v *verdict) proof(p *pool.Pool, data []byte) error {
	proof, err := document.ReadProof(p, data)
	if err != nil {
		return err
	}
	v.Contrast, err = document.NewContrast(p, proof)
	if err != nil {
		return err
	}
	_, v.Interval, v.Round = proof.When()
	v.Digest, v.Party, v.Offence = proof.Digest(), proof.Accused(), proof.Offence.String()
	if proof.Unchecked() {
		return v.uncheckedProof(p, proof)
	}
	v.say("a genuine proof against %s (%s)\n  %s\n", v.Party, v.Offence, v.Contrast.Finding)
	printContrast(&v.words, v.Contrast)
	if proof.Bars(p, p.Current()) {
		v.say("\n  %s is barred until the pool readmits it with a new key.", v.Party)
	} else {
		v.say("\n  The pool has since retired the key that signed this.")
	}
	return nil
}

func (v *verdict) uncheckedProof(p *pool.Pool, proof *signed.Proof) error {
	unlisted := proof.Verify(p)
	if unlisted != nil && !p.Newest().IsPast() {
		return fmt.Errorf("the switch of format does not list that key as convicted, and %w", unlisted)
	}
	hash, _, _ := proof.When()
	roster, _ := p.Roster(hash) // its signature has been checked under that
	v.NeedsRelease = past.Release(roster.Format)
	v.say("an old proof against %s (%s), whose signature is genuine and whose figures are NOT CHECKED", v.Party, v.Offence)
	v.say("  %s", v.Contrast.Finding)
	if unlisted == nil {
		v.say("  The switch of format lists that key as convicted.")
	} else {
		v.say("  Nothing in pool.json bears that out, and anyone can make such a file of an honest party's signature.")
	}
	return nil
}

// printContrast prints two statements side by side, and marks where they differ.
func printContrast(out io.Writer, c *document.Contrast) {
	const width = 32
	short := func(text string) string {
		if len(text) > width && !strings.Contains(text, " ") {
			return text[:width-3] + "..."
		}
		return text
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "\t%s\t%s\n", c.Left, c.Right)
	for _, row := range c.Rows {
		mark := " "
		if row.Differs {
			mark = "*"
		}
		fmt.Fprintf(table, "  %s %s\t%s\t%s\n", mark, row.Field, short(row.Left), short(row.Right))
	}
	table.Flush()
}
