package main

import "slices"

// What a trace does not say is why a party did something. This file has all that is assumed about that.

// chatter are the messages that no interval waits for: heartbeats, and the vault's.
var chatter = []string{
	"AgentStatus", "StatusToAgent", "ReplicaStatus", "Lull", "Recency", "RollCall", "Present", "Forecast",
	"Offer", "Receipt", "Marks", "Gossip", "Want", "Page",
}

// aJob stands among the kinds of message for the start or the end of a job, and committing for the end of an interval.
const aJob, committing = "a job", "committing"

// causes has what can make a replica do each thing. The latest of those is taken for the cause.
// What is not listed as an effect may follow from anything, and what is listed nowhere may cause anything.
var causes = map[string][]string{
	aJob:               {aJob, "Report", "Objects", "Lines", "Equivalent", "Switching", "Rewiring", "Round", "ShortRound", "Certificate"},
	"Update":           {aJob},
	"Round":            {aJob},
	"ShortRound":       {aJob},
	"Survey":           {aJob, "Report", "Objects", "Lines", "Equivalent", "Switching", "Rewiring"},
	"Final":            {aJob, "ShortRound"},
	"Vouch":            {aJob, "ShortRound", "Round"},
	"AuditReply":       {aJob, "AuditRequest"},
	"Certificate":      {aJob, "Share", "Relay", "Countersignature", "Certificate"},
	"Countersignature": {aJob, "Share", "Relay", "ShortRound"},
	"Lock":             {"Share", "Relay", "Countersignature", "Lock"},
	"Outcome":          {aJob, "Lock", "Outcome", "Confirmation", "Share", "Relay", "Countersignature"},
	"Receipts":         {"Outcome", "Lock"},
	"Objects":          {"Report", "GetAnswers", "GetByDigest"},
	"Relay":            {"GetAnswers"},
	"Lines":            {"Lines", "GetByDigest"},
	"Equivalent":       {"Equivalent", "GetByDigest"},
	"GetByDigest":      {"Report", "Objects", "Lines", "Equivalent", "Switching", "Rewiring", "Round", "ShortRound"},
	committing:         {"Confirmation", "Outcome"},
}

var listed = func() map[string]bool {
	all := map[string]bool{}
	for _, kinds := range causes {
		for _, kind := range kinds {
			all[kind] = true
		}
	}
	return all
}()

// mayCause reports whether a kind of message, or a job, can have made a party do something.
func mayCause(p *party, cause, effect string) bool {
	switch {
	case slices.Contains(chatter, cause):
		return false
	case !p.replica && cause == "GetByDigest":
		return effect == "Lines" || effect == "Equivalent"
	case !p.replica:
		return cause != "Decision" // that is of the interval before
	}
	return causes[effect] == nil || !listed[cause] || slices.Contains(causes[effect], cause)
}

// oneForEachRound are the kinds of which every replica may send its own copy, which then says nothing new.
var oneForEachRound = []string{"Certificate", "Lock", "Update", "Final", "Receipts"}

// requests are the kinds that are news from each sender, though their bytes are the same.
var requests = []string{"AuditRequest", "GetAnswers", "GetByDigest"}

// withCopies are the kinds that any replica could send an agent, once in an interval.
var withCopies = []string{"AuditReply", "Survey"}
