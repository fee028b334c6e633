// Package node puts sockets, clocks and disks around the state machines of
// packages agent and replica. It makes no decision of the protocol.
//
// Each machine is owned by one goroutine, its loop:
//
//	links --decode, precheck--> inbox --> Receive... Step --> disk --> links
//
// The order on the right is the one rule that safety rests on: what a step
// stores is durable before anything that it says is sent or served. If a write
// fails, the machine knows more than its disk does. It is thrown away, exactly
// as in a crash, and built again from the disk after a pause.
package node
