package pool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tieline.dev/tieline/internal/wire"
)

// This file has what a pool's files say about the vaults in which the replicas keep the regions' inputs.

const (
	usualVaultDays = 30
	maxVaultDays   = 36_500

	usualVaultMiB = 1024
	minVaultMiB   = 64
	maxVaultMiB   = 1 << 20
)

// VaultSettings say how much of each region's past inputs a replica keeps. A zero means the default.
type VaultSettings struct {
	// Days is how long an entry is kept once nothing that is in force or planned rests on it.
	Days int `json:"days,omitempty"`
	// QuotaMiB is the most that one region's entries may take on a replica's disk.
	QuotaMiB int `json:"quota_mib,omitempty"`
}

// Period is Days as a duration.
func (v VaultSettings) Period() time.Duration {
	return time.Duration(cmp.Or(v.Days, usualVaultDays)) * 24 * time.Hour
}

// QuotaBytes is QuotaMiB in bytes.
func (v VaultSettings) QuotaBytes() int64 { return int64(cmp.Or(v.QuotaMiB, usualVaultMiB)) << 20 }

func (v VaultSettings) check() error {
	switch {
	case v.Days < 0 || v.Days > maxVaultDays:
		return fmt.Errorf("the vaults' period must be from 1 to %d days", maxVaultDays)
	case v.QuotaMiB != 0 && (v.QuotaMiB < minVaultMiB || v.QuotaMiB > maxVaultMiB):
		return fmt.Errorf("a vault's quota must be from %d to %d MiB", minVaultMiB, maxVaultMiB)
	}
	return nil
}

// codeGiven codes settings that are not all zero. Those that are take no bytes.
func (v *VaultSettings) codeGiven(c *wire.Coder) {
	wire.Uint(c, &v.Days)
	wire.Uint(c, &v.QuotaMiB)
	if *v == (VaultSettings{}) {
		c.Fail("empty settings of the vaults are not left out")
	}
}

// A VaultStart names the entry from which a region's vault goes on under a new key. Whatever the region's
// earlier keys have signed beyond that entry no longer counts. The zero value names none: the vault starts empty.
type VaultStart struct {
	Run, Seq uint64
	Digest   Hash
}

const noVaultEntry = "none"

func (s VaultStart) String() string {
	if s == (VaultStart{}) {
		return noVaultEntry
	}
	return fmt.Sprintf("%x-%d-%s", s.Run, s.Seq, s.Digest)
}

// MarshalText is String.
func (s VaultStart) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads what String wrote.
func (s *VaultStart) UnmarshalText(text []byte) error {
	*s = VaultStart{}
	if string(text) == noVaultEntry {
		return nil
	}
	run, rest, _ := strings.Cut(string(text), "-")
	seq, digest, _ := strings.Cut(rest, "-")
	var errRun, errSeq error
	s.Run, errRun = strconv.ParseUint(run, 16, 64)
	s.Seq, errSeq = strconv.ParseUint(seq, 10, 64)
	if errors.Join(errRun, errSeq, s.Digest.UnmarshalText([]byte(digest))) != nil {
		return fmt.Errorf("%.120q is neither %q nor an entry that 'tieline vault' lists", text, noVaultEntry)
	}
	return nil
}

func (s *VaultStart) Code(c *wire.Coder) {
	wire.Uint(c, &s.Run)
	wire.Uint(c, &s.Seq)
	s.Digest.Code(c)
}

// A party's era counts the message keys that it had before its present one. The top bits of the number of an
// agent's run, and of a replica's inventory, are its era. So all that a retired key signs lies in the past.
const (
	EraShift = 52
	maxEra   = 1<<(64-EraShift) - 1
)

// Eras returns the first enrolment of each message key that a party has had, oldest first.
func (p *Pool) Eras(party Party) []*Member {
	return slices.CompactFunc(p.Enrolments(party), func(a, b *Member) bool { return a.Keys.Message == b.Keys.Message })
}

// checkVaultStart is for an enrolment in an amendment.
func (p *Pool) checkVaultStart(m *Member) error {
	eras := p.Eras(m.Party)
	newKey := len(eras) == 0 || eras[len(eras)-1].Keys.Message != m.Keys.Message
	switch {
	case newKey && len(eras) > maxEra:
		return fmt.Errorf("%s has had %d keys, which is the most that a party can have", m.Party, len(eras))
	case m.Vault == nil:
		return nil
	case m.Party.IsReplica() || !newKey:
		return fmt.Errorf("%s: only an agent's new keys can name the entry that its vault goes on from", m.Party)
	case *m.Vault == (VaultStart{}):
		return nil
	case m.Vault.Run>>EraShift >= uint64(len(eras)), m.Vault.Run == 0, m.Vault.Seq == 0, m.Vault.Seq >= 1<<EraShift:
		return fmt.Errorf("%s: no earlier key of the region can have written the entry that it names", m.Party)
	}
	return nil
}
