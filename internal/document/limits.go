package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/pool"
)

// Two bytes of JSON can make the parser set aside a whole structure. These
// limits are checked first, so that a lying replica cannot exhaust a reader's
// memory that way.
const (
	// maxShown is how many of a report's numbers a proof shows in the clear.
	maxShown = 256
	// maxOtherValues covers all of a document but a dispatch's lists.
	maxOtherValues = 8192
	// minObjectBytes is well below the mean size of the objects in anything
	// that Tieline writes.
	minObjectBytes = 20
)

// maxValues is the most values that a document of this pool can hold.
func maxValues(p *pool.Pool) int {
	const perEntry, perRegion = 3, 9
	total := maxOtherValues
	count := func(members []*pool.Member) {
		for _, m := range members {
			t := &m.Territory
			total += perRegion + perEntry*(len(t.Buses)+len(t.Gens)+len(t.Lines)+len(t.Ties))
		}
	}
	count(p.Founding.Members)
	for _, a := range p.Amendments {
		count(a.Enrol)
	}
	return total
}

// Parse is json.Unmarshal for what a stranger sent. It verifies nothing.
func Parse(data []byte, v any) error {
	if bytes.Count(data, []byte("{")) > maxOtherValues+len(data)/minObjectBytes {
		return errors.New("it is not Tieline's JSON: it is full of empty objects")
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("it is not Tieline's JSON: %.200s", err)
	}
	return nil
}
