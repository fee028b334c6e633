package model

import "fmt"

// A Failure says that some inputs could not be solved, and whose look wrong.
// That is a lead for an operator, not a proof.
type Failure struct {
	Cause    string
	Suspects []int // regions
}

func (f *Failure) Error() string { return fmt.Sprintf("%s (look at regions %v)", f.Cause, f.Suspects) }
