package sim

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// An impostor is a dishonest agent that alters its reports, and goes on answering.
type impostor struct {
	traitor
	*attack.Impostor
}

func misreporting(name string, alter func(*impostor, *signed.Report, *signed.Equivalent)) Harm {
	return treachery(name, pool.AgentRole, func(t traitor) plot {
		im := &impostor{traitor: t}
		im.Impostor = attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, e *signed.Equivalent) { alter(im, rep, e) })
		return func(p packet) []packet {
			// A report that does not even decode goes straight out: no other attacker could read it.
			return slices.DeleteFunc(im.Intercept(p), func(out packet) bool {
				rep, ok := out.Message.(*signed.Report)
				unreadable := ok && wire.Decode(wire.Encode(rep), new(signed.Report)) != nil
				if unreadable {
					t.w.transmit(out)
				}
				return unreadable
			})
		}
	})
}

// altering changes each result before it is signed.
func altering(name string, alter func(*signed.Result)) Harm {
	return misreporting(name, func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Result != nil {
			alter(rep.Result)
		}
	})
}

// The impostors.
var (
	// Shy is honest in all but this: it never attaches its result.
	Shy = misreporting("no result", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) { rep.Result = nil })

	// Absurd signs values that no grid has, or that are no numbers.
	Absurd = misreporting("absurd values", func(im *impostor, rep *signed.Report, _ *signed.Equivalent) {
		values := []float64{1e15, math.NaN(), 1e30, 1e9, math.Inf(1), -1e300, math.MaxFloat64}
		if value := values[im.w.Seed/2%uint64(len(values))]; im.w.Seed%2 == 0 && len(rep.Values.Slopes) > 0 {
			rep.Values.Slopes[0][0] = value
		} else {
			rep.Values.BaseMW[0] = value
		}
	})

	// Churner offers a few megawatts more or less in each round, and never converges.
	Churner = misreporting("never converges", func(im *impostor, rep *signed.Report, _ *signed.Equivalent) {
		rep.Values.BaseMW[0] += 10*im.w.rng.Float64() - 5
		if rep.Result = nil; rep.Values.Residuals != nil {
			rep.Values.Residuals.MismatchMW++
		}
	})

	// Restless begins a new incarnation with each report, and asks for ever later rounds.
	Restless = misreporting("starts over", func(im *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Round > 0 {
			rep.Incarnation, rep.After = rep.Incarnation+rep.Round, rep.Round+[]uint64{0, limits.RoundsReserved, limits.MaxRoundJump, 1 << 40}[im.w.Seed%4]
			rep.Round, rep.Result, rep.Values.Residuals, rep.Values.Support = 0, nil, nil, nil
		}
	})

	// Inflater publishes more than its true outputs, with a revenue to match.
	Inflater = altering("inflated outputs", attack.Inflate)

	// BorrowedNonce offers a nonce whose secret it does not have.
	BorrowedNonce = altering("a nonce that is not its own", func(res *signed.Result) { copy(res.Nonce[:32], res.Nonce[32:]) })
)
