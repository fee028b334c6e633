// Package rights says what the bearer of a token may do at a party's API.
package rights

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strconv"
	"sync"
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

// A Holder is whoever shows one token. The zero Holder is a stranger, and so is one whose Right is None.
type Holder struct {
	Name  string // tells one holder from another, and nothing about the token
	Right Right

	valid    context.Context // ends when the token is withdrawn, or its right changes
	withdraw context.CancelFunc
}

// Serve runs a request for as long as the holder keeps its right, so that a
// stream does not outlive its token. It then breaks the connection, because
// a handler that gives up without a word would seem to have succeeded.
func (h Holder) Serve(req *http.Request, serve func(*http.Request)) {
	if h.valid == nil {
		serve(req)
		return
	}
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	defer context.AfterFunc(h.valid, cancel)()
	serve(req.WithContext(ctx))
	if h.valid.Err() != nil {
		panic(http.ErrAbortHandler)
	}
}

// Tokens are those that one party accepts. A nil *Tokens accepts none.
type Tokens struct {
	mu    sync.RWMutex
	named int // how many holders there have ever been
	// Tokens are looked up by their hashes, so the time that a look-up takes
	// tells nothing about how nearly a guess was right.
	holders map[[sha256.Size]byte]Holder
	// local stands for all who show no token on this machine. It has no context while they must show one.
	local Holder
}

// NewTokens accepts the tokens that are granted a right.
func NewTokens(grants Grants) *Tokens {
	t := new(Tokens)
	t.Replace(grants)
	t.Insist(false)
	return t
}

// Insist says whether a user of the party's own machine needs a token, as anyone else does.
func (t *Tokens) Insist(always bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if always && t.local.valid != nil {
		t.local.withdraw()
		t.local = Holder{}
	} else if !always && t.local.valid == nil {
		t.local.valid, t.local.withdraw = context.WithCancel(context.Background())
	}
}

// Local is a user of this machine who shows no token, and whether that is allowed.
// Such a user's requests are broken off once it is not.
func (t *Tokens) Local() (h Holder, allowed bool) {
	if t == nil {
		return Holder{}, true
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.local, t.local.valid != nil
}

// Replace accepts these tokens in place of the present ones. The holder of a
// token whose right stays the same notices nothing.
func (t *Tokens) Replace(grants Grants) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := map[[sha256.Size]byte]Holder{}
	for token, right := range grants {
		hash := sha256.Sum256([]byte(token))
		holder, known := t.holders[hash]
		if !known || holder.Right != right {
			t.named++
			holder = Holder{Name: "token-" + strconv.Itoa(t.named), Right: right}
			holder.valid, holder.withdraw = context.WithCancel(context.Background())
		}
		next[hash] = holder
	}
	for hash, holder := range t.holders {
		if next[hash].Name != holder.Name {
			holder.withdraw()
		}
	}
	t.holders = next
}

// Holder finds who has a token.
func (t *Tokens) Holder(token string) Holder {
	if t == nil || token == "" {
		return Holder{}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.holders[sha256.Sum256([]byte(token))]
}
