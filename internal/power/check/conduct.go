package check

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/model"
)

// The checks here say when a region is to be left out for what it reported.
// They compare only values that an honest region copies or counts, so neither
// rounding, nor slow convergence, nor anything that others send can fail it.
// Their errors complete the sentence "Region N is left out because ...".
//
// Under one ruling bids may only grow, but for the one step from a sketch to exact bids, so a region that changes its own is caught. But the checks
// make no attempt to tell whether an ADMM report's model is true, since a region
// that churns looks just like an honest one whose neighbour does. They only
// make sure that no region can put off the central solve (see model/disclose.go), or
// fail to accept it.

// Opening checks a valid report that answers no update.
func Opening(r *model.Report) error {
	starts := []int{0, model.BidStep - model.ColdSteps, model.BidStep}
	if r.Residuals != nil || r.Support != nil || r.Disclosure != nil || !slices.Contains(starts, r.Steps) || r.Closing || r.LargestMultiplier != 0 ||
		r.SlopeScale != model.ColdSlopeScale && r.SlopeScale != model.WarmSlopeScale {
		return errors.New("its opening report has values that only the answer to an update can have")
	}
	if !r.Ruling.IsZero() {
		return errors.New("its opening report quotes a ruling")
	}
	return nil
}

// Answer checks a region's answer to its slice of a certified round, which
// was computed from that region's report basedOn. Both reports must be valid.
func Answer(basedOn *model.Report, slice *model.Slice, answer *model.Report) error {
	var want model.Report
	want.Echo(basedOn, slice)
	bidsStand := !slice.Disclose && basedOn.Bids != nil && basedOn.Ruling.Equal(want.Ruling)
	if model.Sketches(basedOn) && want.Steps >= model.BidStep {
		bidsStand = false // exact bids take the sketch's place
	}
	switch {
	case answer.Residuals == nil:
		return errors.New("it did not say how far the update was from its optimum")
	case answer.SlopeScale != want.SlopeScale || answer.LargestMultiplier != want.LargestMultiplier || answer.Closing != want.Closing:
		return errors.New("it misquoted the update that it answered")
	case !answer.Ruling.Equal(want.Ruling):
		return errors.New("it misquoted the ruling on the networks outside the pool")
	case answer.Steps != want.Steps:
		return errors.New("it miscounted the steps that it has taken")
	case answer.Movable != basedOn.Movable:
		return errors.New("its number of generators changed within the interval")
	case !answer.Ratings.Equal(&basedOn.Ratings):
		return errors.New("its ratings or interfaces changed within the interval")
	case answer.Note != nil && basedOn.Note != nil && !slices.Equal(answer.Note.RatesMW, basedOn.Note.RatesMW):
		return errors.New("its emergency ratings changed within the interval")
	case answer.Note != nil && basedOn.Note != nil && !sameHiddenInputs(&answer.Note.Hidden, &basedOn.Note.Hidden):
		return errors.New("its idle buses or its emergency ratings changed within the interval")
	case answer.Support != nil && slice.LargestMultiplier < model.ProbePrice:
		return errors.New("it sent part of a proof of infeasibility, though prices were not running away")
	case answer.Support != nil && !slices.Equal(answer.Support.Prices[:min(len(slice.Prices), len(answer.Support.Prices))], slice.Prices):
		return errors.New("its part of a proof of infeasibility is for other prices than it was sent")
	case answer.Disclosure != nil && !slice.Disclose:
		return errors.New("it disclosed its data unasked")
	case answer.Disclosure == nil && slice.Disclose:
		return errors.New("the rounds did not converge, and it would not disclose its data for a central solve")
	case !slice.Disclose && answer.Bids == nil && (basedOn.Bids != nil || want.Steps >= model.BidStep):
		return errors.New("it would not bid, though the time for ADMM rounds was over")
	case bidsStand && !answer.Extends(basedOn):
		return errors.New("it changed or withdrew what it had bid")
	case basedOn.Disclosure != nil && answer.Disclosure != nil && !answer.Disclosure.Equal(basedOn.Disclosure):
		return errors.New("it changed its data after disclosing it")
	case slice.Schedule != nil && !answer.Converged():
		return errors.New("it would not converge, even on the optimum for the data that it disclosed")
	}
	return nil
}
