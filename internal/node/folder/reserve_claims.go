package folder

import (
	"errors"
	"io/fs"

	"tieline.dev/tieline/internal/protocol/pool"
)

const reserveClaimsFile = "reserve-claims.json"

// ReserveClaims repeat the vault's note of what amendments have done to the reserve products of a region.json.
// A new vault starts from them.
type ReserveClaims struct {
	File pool.Hash `json:"file"`
	Note string    `json:"note"`
	// Market says what the numbers of products and zones stood for when these were kept.
	Market string `json:"market,omitempty"`
	// Rows is the like of Note for the rows of reserves.csv and obligations.csv, and Files has their digests.
	Files [2]pool.Hash `json:"files,omitzero"`
	Rows  string       `json:"rows,omitempty"`
}

// ReserveClaims are empty in most folders.
func (p *Party) ReserveClaims() (c ReserveClaims, err error) {
	if err := readJSON(p.Path(reserveClaimsFile), &c); !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	return c, nil
}

// SaveReserveClaims replaces the folder's.
func (p *Party) SaveReserveClaims(c ReserveClaims) error {
	return writeJSON(p.Path(reserveClaimsFile), c, private)
}
