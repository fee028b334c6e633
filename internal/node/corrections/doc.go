// Package corrections holds what a party keeps for the rerun of a saved interval: the proposer's true inputs,
// and a replica's docket of the corrections that it has been given.
package corrections
