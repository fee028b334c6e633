// Package coordinator is the state machine of one replica, leader or witness.
// Messages and the time go in; what to store and send comes out. It has no
// socket, disk, clock or goroutine: slow work is handed out as jobs.
//
// The scripts in internal/lab/sim/testdata show it at work, message by message.
//
// What a replica knows is kept by parts that each own their state, and are tested
// alone:
//
//	signer      its keys, and every rule for using them, on which safety rests
//	turn        who leads, and when a leader has had long enough
//	probe       whether it is up to date, after a start and before a read
//	rounds      the headers, shares and reports of the open interval
//	attendance  which regions the interval goes on without
//	evidence    proofs, and who is barred
//	history     the ledger's end, the dispatches and stand-ins on disk, and the mesh that copies outcomes
//
// What it does is divided among roles, which share those parts (state.go) and
// keep the rest to themselves. A Replica only passes messages to them:
//
//	intake.go     files what agents and peers send, and takes attendance
//	leader.go     runs the rounds (pace.go), and ends the interval (propose.go)
//	witness.go    checks the leader's rounds (check.go) and countersigns them
//	settler.go    confirms an outcome, counts receipts, and appends to the ledger
//	courier.go    sends an agent whatever it lacks
//	gossip.go     does the same for the other replicas
//	exhibits.go   shows an agent the absent regions that it audits
//	rotation.go   signs that the replica is done with a leader
//	barrier.go    holds the replica, and reads, back until it has caught up
package coordinator
