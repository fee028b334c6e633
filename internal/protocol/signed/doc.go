// Package signed says what each signature covers, how many are enough, and what convicts. It holds
// no state, and its checks need only the pool's public keys. Package signer decides what is signed.
//
// Read it in this order:
//
//	header.go    a round's Header, and the Certificate that enough voters give it
//	lock.go      a certified final round, and the Proposal that puts one forward again
//	outcome.go   a dispatch or a refusal, with the confirmations that make it so
//	turn.go      who leads, and which round numbers it may use
//	report.go    an agent's answer to a round; topology.go has what that names
//	round.go     all that a header commits to
//	proof.go     the four offences; consistent.go has the check behind the last
//
// abridged.go and signers.go are only about how reports and signatures travel, and can wait.
package signed
