// Package rights says what the bearer of a token may do at a party's API.
package rights

import (
	"crypto/sha256"
	"strconv"
)

// A Right includes all the rights before it.
type Right int

const (
	None       Right = iota
	Read             // see all that the API and the console show
	Write            // put and delete an agent's inputs
	Administer       // submit amendments and open intervals at a replica
)

// Grants give each token its right.
type Grants map[string]Right

// A Holder is whoever shows one token. The zero Holder is a stranger.
type Holder struct {
	Name  string // tells one holder from another, and nothing about the token
	Right Right
}

// Tokens are those that one party accepts. A nil *Tokens accepts none.
type Tokens struct {
	// Tokens are looked up by their hashes, so the time that a look-up takes
	// tells nothing about how nearly a guess was right.
	holders map[[sha256.Size]byte]Holder
}

// NewTokens accepts the tokens that are granted a right.
func NewTokens(grants Grants) *Tokens {
	t := &Tokens{holders: map[[sha256.Size]byte]Holder{}}
	for token, right := range grants {
		t.holders[sha256.Sum256([]byte(token))] = Holder{Name: "token-" + strconv.Itoa(len(t.holders)+1), Right: right}
	}
	return t
}

// Holder finds who has a token.
func (t *Tokens) Holder(token string) Holder {
	if t == nil || token == "" {
		return Holder{}
	}
	return t.holders[sha256.Sum256([]byte(token))]
}
