// Package protocol defines every message that Tieline's parties exchange, what
// each signature covers, and the checks that need only the pool's public keys.
// It holds no state; packages agent and coordinator decide what to send when.
//
// One round:
//
//	agents   --Report-----------------------> all replicas
//	leader   --Update (header, own slice)---> each agent
//	leader   --Round (header, all slices)---> witnesses
//	agents   --Share (and the header sent)--> all replicas
//	witness  --Countersignature-------------> leader
//	leader   --Certificate------------------> agents, who only now act
//
// Of three replicas, one witness completes the majority, so it makes the
// certificate and sends it itself.
//
// The last round carries the dispatch itself, as a Final in place of an Update.
// Once that is certified it is saved:
//
//	leader   --Entry, through Raft----------> witnesses
//	replicas --View (holding the dispatch)--> agents
//	leader   --SealRequest------------------> agents
//	agents   --SealShare--------------------> all replicas
//	replicas --Outcome (seal and receipt)---> replicas
//	replicas --Notice-----------------------> agents
//
// Any message may be lost. An agent that is kept waiting sends its Standing,
// and each replica answers with a View and whatever the agent lacks.
//
// docs/protocol.md specifies the same for other languages.
package protocol

import "tieline.dev/tieline/internal/pool"

// Hash is a labelled SHA-256 digest: see pool.Digest.
type Hash = pool.Hash
