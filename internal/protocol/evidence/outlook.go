package evidence

import "tieline.dev/tieline/internal/protocol/pool"

// Copy returns a store that bars the same parties under a roster. What either learns afterwards stays with it.
func (d *Store) Copy(r *pool.Roster) *Store {
	c := &Store{pastKeys: d.pastKeys}
	for _, f := range d.cases {
		c.cases = append(c.cases, &file{Incident: NewIncident(f.Proof), key: f.key, bytes: f.bytes, recorded: f.recorded})
	}
	c.Review(r)
	return c
}
