// Package message lists all that Tieline's parties exchange, and reads it from a link. The
// messages that are defined here are only their sender's word: whatever proves something is in
// package signed. Packages agent and replica decide what to send when.
//
// One round of the optimisation:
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
// The final round carries an outcome, and the confirming round commits it:
//
//	leader   --ShortRound, or Proposal------> witnesses
//	replicas --Final, or Proposal-----------> each agent
//	agents   --Share (and share of the seal)> all replicas
//	witness  --Countersignature-------------> leader
//	leader   --Lock (certificate and seal)--> agents and witnesses
//	replicas --Outcome (with a receipt)-----> replicas, the leader first
//	replicas --Receipts (of a majority)-----> agents
//	agents   --Confirmation-----------------> all replicas
//	leader   --Decision---------------------> agents
//
// Any message may be lost. Each party therefore keeps telling the others its
// Progress, in an AgentStatus, a StatusToAgent or a ReplicaStatus, and whoever sees that another is
// behind sends it what it lacks.
//
// docs/protocol.md specifies the same for other languages.
package message
