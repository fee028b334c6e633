package ipm

import "testing"

func TestABudgetWhosePivotCancelsKeepsItsPrice(t *testing.T) {
	c := column{entries: make([]block, 1)}
	c.fixed[angle] = true
	if inverse := c.negativeInverse(); inverse != (block{}) {
		t.Errorf("the pivot's inverse is %v", inverse)
	}
}
