package signed

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

// A report with a result signs only what its note's flows have beyond those of its stand-in: see model.StandIn.Leftover.

// stateLeftover is part of signing. A report that has been decoded, and not made whole, keeps the leftover that it came with.
func (rep *Report) stateLeftover() {
	if res, note := rep.Result, rep.Values.Note; note == nil {
		res.Leftover = nil
	} else if model.HasFlows(note) || res.StandIn.Wiring != nil {
		res.Leftover = res.StandIn.Leftover(note)
	}
}

// restoreFlows is for a copy of a report whose stand-in has just been opened.
func (rep *Report) restoreFlows() (err error) {
	if res := rep.Result; res.Leftover != nil { // neither signing nor decoding leaves one without a note
		rep.Values.Note, err = res.StandIn.WithFlows(rep.Values.Note, res.Leftover)
	}
	if err != nil {
		return err
	}
	return rep.Values.CheckFlows()
}

// codeValues leaves out the flows of a report that has a result.
func (rep *Report) codeValues(c *wire.Coder) {
	values := &rep.Values
	if rep.Result != nil && values.Note != nil { // neither is set yet while decoding
		values = new(rep.Values)
		values.Note = model.WithoutFlows(values.Note)
	}
	values.Code(c)
}

// codeLeftover follows a report's result.
func (rep *Report) codeLeftover(c *wire.Coder) {
	const bytesPerFlow = 8 // once it is restored
	res, note := rep.Result, rep.Values.Note
	if note == nil {
		return
	}
	model.CodeNote(c, &res.Leftover)
	if left := res.Leftover; left != nil {
		c.Spend(bytesPerFlow * (len(left.LocalMW) + len(left.BackMW) + len(left.HiddenMW) + len(left.HiddenBackMW)))
	}
	if model.HasFlows(note) { // which fails only a decoder
		c.Fail("a note's flows are written out, though they follow from its stand-in")
	}
}

// stateRemainder is like stateLeftover, for the stand-in's lists by bus.
func (res *Result) stateRemainder() {
	if f := &res.StandIn.Frozen; f.Wiring != nil || len(res.Remainder) == 0 {
		res.Remainder = interior.Remainder(f, &res.Result)
	}
}

func (res *Result) codeRemainder(c *wire.Coder) {
	const restoredPerByte = 8 // a figure takes a byte at least
	c.Bytes(&res.Remainder)
	c.Spend(restoredPerByte * len(res.Remainder))
}
