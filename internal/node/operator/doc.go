// Package operator is the HTTP API between an agent and the company that runs it: inputs go in, and the set points and
// prices in force come out. docs/agent-openapi.yaml describes it. Nothing in it talks to the pool.
package operator

import "time"

const (
	// smallBodyBytes is about what a connection holds anyway.
	smallBodyBytes = 64 << 10
	// consoleTurns is how many outcomes the consoles of one process may fetch and verify at
	// once. It is more than one browser asks for.
	consoleTurns = 8
	// keepAlive is how often an idle stream shows that it is still there.
	keepAlive = 15 * time.Second
)
