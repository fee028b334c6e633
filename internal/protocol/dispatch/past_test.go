package dispatch_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// standInOfFormat4 is that of pooltest's region 2, as that format encoded it.
const standInOfFormat4 = "" +
	"0202020a00020609020140890000000000000001080a030140890000000000000003010302060a020202060140890000" +
	"000000000007060a014089000000000000000000000000024033000000000002c02e000000000000024032ffffec5985" +
	"01c02e00000000000002bf7eb851eb851ec1bfa1eb851eb851ef023bef6c9f00000000bc4a3bb4140000000201010101" +
	"00000000000000000301403800000000000101c02400000000000001c0240000000000000000000201010101"

// lastDigit is where one of its relaxed injections ends.
const lastDigit = 96

func TestALeaderHasNoSayInWhatARegionSignedBeforeTheSwitch(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(4)
	encoding, _ := hex.DecodeString(standInOfFormat4)
	old := past.StandIn(encoding)
	last := p.SaveAltered(func(parts []dispatch.Part) {
		part := parts[1].Today()
		part.StandIn = old.Digest()
		parts[1] = part.AsFormat3or4(false)
	})
	p.Upgrade()
	g, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{2})

	// The leader makes the part from whatever it shows, so only the comparison with the last dispatch can fail.
	check := func(alter func(*dispatch.Held, *dispatch.Part)) error {
		kept := last.Parts[1].Today()
		kept.Outputs.Gens = slices.Clone(kept.Outputs.Gens)
		path := dispatch.PartsTree(last.Parts).Path(1)
		held := dispatch.Held{Past: &last.Parts[1], Path: path, Basis: &dispatch.Basis{Past: slices.Clone(old)}}
		alter(&held, &kept)
		held.Before, held.Outputs = kept.Leaf(), kept.Outputs
		part, standIn, err := g.Refit(kept, held.Basis)
		if err != nil {
			t.Fatal(err)
		}
		held.StandIn = *standIn
		return open(g, held, part)
	}
	pooltest.WantError(t, check(func(*dispatch.Held, *dispatch.Part) {}), allElseIsRight)
	for name, alter := range map[string]func(*dispatch.Held, *dispatch.Part){
		"no old part":   func(h *dispatch.Held, _ *dispatch.Part) { h.Past = nil },
		"other figures": func(_ *dispatch.Held, kept *dispatch.Part) { kept.Outputs.Gens[0].MW++ },
		"another old part": func(h *dispatch.Held, kept *dispatch.Part) {
			kept.Outputs.Gens[0].MW++
			h.Past = new(kept.AsFormat3or4(false))
		},
		"another old stand-in": func(h *dispatch.Held, _ *dispatch.Part) { h.Basis.Past[lastDigit]++ },
		"two stand-ins":        func(h *dispatch.Held, _ *dispatch.Part) { h.Basis.Signed, _ = old.Read() },
	} {
		pooltest.Expect(t, name, check(alter), notAsSigned)
	}
}

func TestNothingOldIsShownOfADispatchOfToday(t *testing.T) {
	p := pooltest.New(4, 3)
	last := p.Open().Save()
	p.Rotate(pool.Agent(2), func(*pool.Member) {})
	g, held, part := refitted(t, p, p.EnrolStandIn(2))
	withPart := held
	withPart.Past = new(last.Parts[1].AsFormat3or4(false))
	pooltest.WantError(t, open(g, withPart, part), notAsSigned)

	withNone := held
	withNone.Basis = &dispatch.Basis{Key: held.Basis.Key}
	pooltest.WantError(t, open(g, withNone, part), notAsSigned)

	// Refit would read the old one in place of the one that was signed.
	held.Basis.Past, _ = hex.DecodeString(standInOfFormat4)
	held.Basis.Past[lastDigit]++
	part, standIn, err := g.Refit(last.Parts[1], held.Basis)
	if err != nil {
		t.Fatal(err)
	}
	held.StandIn = *standIn
	pooltest.WantError(t, open(g, held, part), notAsSigned)
}

func TestNothingOldIsShownOfALateFounder(t *testing.T) {
	p := pooltest.New(4, 3)
	g, held, part := refitted(t, p, p.EnrolStandIn(2))
	held.Past = new(part.AsFormat3or4(false))
	pooltest.WantError(t, open(g, held, part), notAsSigned)
}
