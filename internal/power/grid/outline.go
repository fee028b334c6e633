package grid

import "slices"

// An Outline is the little that a region makes public about its inside, so that
// others can check its figures. No interval's inputs can change it.
type Outline struct {
	// GenBuses has the bus of each generator, in order of the generators' IDs.
	GenBuses []int `json:"generator_buses,omitempty"`
	// Capacitors says that some line has a negative reactance. Prices and flows
	// inside the region can then be far outside the range of its boundary's.
	Capacitors bool `json:"series_capacitors,omitempty"`
	// Shifters says that some line shifts the phase. It then earns or loses a
	// rent that the region's other figures do not show.
	Shifters bool `json:"phase_shifters,omitempty"`
}

// Outline returns r's outline. It counts equipment that is out of service.
func (r *Region) Outline() (o Outline) {
	for _, g := range r.Gens {
		o.GenBuses = append(o.GenBuses, g.Bus)
	}
	for _, l := range r.Lines {
		o.Capacitors, o.Shifters = o.Capacitors || l.MWPerRad < 0, o.Shifters || l.ShiftMW != 0
	}
	return o
}

// Equal reports whether two outlines are the same.
func (o *Outline) Equal(other *Outline) bool {
	return slices.Equal(o.GenBuses, other.GenBuses) && o.Capacitors == other.Capacitors && o.Shifters == other.Shifters
}
