package dispatch

import (
	"crypto/sha256"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Commit binds a region to the inputs that it bid, and shows nothing of them. In a dispute its operator
// hands over the inputs and the salt, and anyone can compare the result with the part's Commitment.
//
// The salt must be secret, and serve one interval only. Otherwise offers could be found by guessing, and
// everyone would see which intervals had the same inputs.
func Commit(salt pool.Hash, inputs []byte) pool.Hash {
	return CommitHashed(salt, sha256.Sum256(inputs))
}

// CommitHashed is Commit, given the SHA-256 of the inputs.
func CommitHashed(salt, hashed pool.Hash) pool.Hash {
	return pool.Digest("inputs-commitment", pool.Fields(func(c *wire.Coder) {
		salt.Code(c)
		hashed.Code(c)
	}))
}
