package admin

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/upgrade"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/publish/document"
)

// Checks are what an amendment is checked with, both when it is proposed and by each operator who consents.
type Checks struct {
	OutcomeFile string   // shows that the rosters before its own can commit no more
	Ledgers     []string // for the switch from a past format: see upgrade.ReadSummaries
	AllowSmall  bool
	Early       bool
	// Confirm, unless it is nil, has the last word on a consent that passes the checks.
	Confirm func() error

	AllowCompensation bool // that no pledge bounds
	AllowRefusals     bool // of every interval, while a region that could not be held is absent
}

// Consent signs an amendment for a region. abandon is empty, or the digest of a rival draft that it has consented to.
func (c *Checks) Consent(party *folder.Party, p *pool.Pool, a *pool.Amendment, abandon string,
	now time.Time) (*folder.Consent, error) {
	var rival pool.Hash
	if err := rival.UnmarshalText([]byte(abandon)); err != nil && abandon != "" {
		return nil, fmt.Errorf("--abandon: %w", err)
	}
	shown, err := readOutcome(p, c.OutcomeFile)
	if err := cmp.Or(err, c.checkSlips(p, a, now)); err != nil {
		return nil, err
	}
	if err := checkNotTooLate(party, p, a, now); err != nil {
		return nil, err
	}
	ledgers, err := c.ledgersFor(p, a)
	if err != nil {
		return nil, err
	}
	if err := c.checkHoldable(p, a, ledgers); err != nil {
		return nil, err
	}
	if c.Confirm != nil {
		if err := c.Confirm(); err != nil {
			return nil, err
		}
	}
	sign := func() (*folder.Consent, error) {
		if abandon == "" {
			return party.Consent(p, a, shown)
		}
		return party.Abandon(p, rival, a, shown)
	}
	if leavesPast(p, a) {
		return upgrade.Consent(party, p, a, ledgers, sign)
	}
	consent, err := sign()
	return consent, adviseOnOverlap(p, err)
}

// Confirm shows an amendment to the person who is about to consent to it, and fails unless they say yes.
func Confirm(p *pool.Pool, a *pool.Amendment, next *pool.Roster, in io.Reader, out io.Writer) error {
	var shown Report
	shown.Amendment(p, a, next)
	return AskForConsent(shown.String(), "amendment", in, out)
}

// AskForConsent does that for anything with a digest, which is of this kind and has been put into words.
func AskForConsent(shown, kind string, in io.Reader, out io.Writer) error {
	fmt.Fprintf(out, "%s\nA consent cannot be taken back. Type yes to give it: ", shown)
	answer, _ := bufio.NewReader(in).ReadString('\n') // no answer is no
	if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		fmt.Fprintln(out)
		return fmt.Errorf("nothing was signed: answer yes, or add --digest with the digest of the %s that you have read", kind)
	}
	return nil
}

// checkSlips fails if an amendment does harm that its author is unlikely to mean, unless the checks allow that.
func (c *Checks) checkSlips(p *pool.Pool, a *pool.Amendment, now time.Time) error {
	next, err := p.Preview(a)
	if err := cmp.Or(checkLeavesPast(p.Newest(), a.Format), err); err != nil {
		return err
	}
	if err := pool.SizeOf(next.Agents, next.Settings).Check(pool.SizeOf(p.Newest().Agents, p.Newest().Settings)); err != nil {
		return err
	}
	if err := cmp.Or(checkMarket(p.Newest(), next), checkReserveNumbers(p, next), checkHasStandIns(p.Newest(), next)); err != nil {
		return err
	}
	if err := cmp.Or(checkDirections(p.Newest(), next), checkNumbersAreKept(p, next), c.checkCompensation(p.Newest(), next)); err != nil {
		return err
	}
	if err := CheckStandbys(p.Newest(), next, nil); err != nil {
		return err
	}
	if err := checkStaysHeld(p.Newest(), next); err != nil && !c.AllowRefusals {
		return err
	}
	if waiting := hastened(p, a, now); waiting != nil && !c.Early {
		return fmt.Errorf("version %d is to wait until interval %d, and this would bring it into force before then: "+
			"undo it in this amendment and schedule it again, or give a later --first-interval. To go on, add --early",
			waiting.Version, waiting.FirstInterval)
	}
	if err := checkNotTooSoon(p, a, next, now); err != nil {
		return err
	}
	shrinks := len(next.Agents) < len(p.Newest().Agents)
	return checkSize(next, c.AllowSmall || !shrinks)
}

func leavesPast(p *pool.Pool, a *pool.Amendment) bool {
	return a.RetiresRules() && p.Newest().IsPast()
}

// checkLeavesPast refuses an amendment that would leave a pool in a format whose rules this program cannot check.
func checkLeavesPast(now *pool.Roster, format int) error {
	if !now.IsPast() || format >= pool.OldestLiveFormat {
		return nil
	}
	return fmt.Errorf(`the pool is in format %d, so this program amends it only with --format %d: see "Upgrading to format %[2]d" `+
		"in docs/procedures.md. Until then, amend it with release %s", now.Format, pool.OldestLiveFormat, past.Release(now.Format))
}

func (c *Checks) checkHoldable(p *pool.Pool, a *pool.Amendment, ledgers []*upgrade.Summary) error {
	next, err := p.Preview(a)
	if err != nil || c.AllowRefusals {
		return err
	}
	return upgrade.CheckHoldable(next, ledgers)
}

func (c *Checks) ledgersFor(p *pool.Pool, a *pool.Amendment) ([]*upgrade.Summary, error) {
	if len(c.Ledgers) > 0 && !leavesPast(p, a) {
		return nil, fmt.Errorf("--ledger is only for the switch to format %d", pool.OldestLiveFormat)
	}
	return upgrade.ReadSummaries(c.Ledgers...)
}

// readOutcome returns the outcome in a file, verified, or nil if no file is named.
func readOutcome(p *pool.Pool, path string) (*signed.Outcome, error) {
	if path == "" {
		return nil, nil
	}
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	read, err := document.ReadOutcome(p, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return read.Outcome, nil
}

// adviseOnOverlap adds to an error what can be done about it, if it is one of overlap.
func adviseOnOverlap(p *pool.Pool, err error) error {
	overlap, ok := errors.AsType[*signer.OverlapError](err)
	switch {
	case !ok:
		return err
	case overlap.Older == p.Current().Version:
		return fmt.Errorf("%w: add or remove fewer regions at a time, and let an interval be saved in between", err)
	}
	return fmt.Errorf("%w: give --outcome a dispatch that was saved under a later version than %d, or wait for one", err, overlap.Older)
}
