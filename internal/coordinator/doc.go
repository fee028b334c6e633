// Package coordinator is the state machine of one replica, leader or witness.
// Messages and the time go in; what to store and send comes out. It has no
// socket, disk, clock or goroutine: slow work is handed out as jobs.
//
// Step, in replica.go, calls all the rest. An interval, in reading order:
//
//	reports.go     every replica collects the agents' reports
//	leader.go      the leader computes an update, signs it and sends it
//	witness.go     the witnesses check it
//	round.go       shares and countersignatures make a certificate
//	pace.go        the leader goes on to another round, or to the last
//	draft.go       which carries the dispatch
//	log.go         that goes through Raft
//	seal.go        and all agents seal it
//	refusal.go     or else the interval is refused
//	receipt.go     each replica signs for one outcome
//	settle.go      receipts settle it, and it enters the ledger
//
// When an agent is slow or gone:
//
//	roll.go        how long a round waits
//	relay.go       answers that reach the leader by way of a witness
//	agents.go      helping an agent that has missed something
//	attendance.go  who is absent
//	standins.go    what an absent region left behind
//	spoilers.go    agents that keep failing at the last step
//
// When a replica lies or fails:
//
//	evidence.go    proofs, and barring
//	shutout.go     a leader that ignores agents
//	watch.go       one that gets nowhere
//	election.go    who leads, and deposing them
//	rejoin.go      starting with a disk that may be old
//	catchup.go     fetching history
//
// Raft only orders the work. Safety rests on signatures, and on each replica
// signing a receipt for one outcome of an interval at most.
package coordinator
