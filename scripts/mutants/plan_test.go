package main

import "testing"

// This is quick, so that whoever deletes or renames a check hears of it without a run of the mutants.
func TestTheListsNameOnlyChecksThatExist(t *testing.T) {
	t.Chdir("../..")
	if _, err := readPlan(); err != nil {
		t.Error(err)
	}
}
