package spool_test

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestARestoredFileThatTheFolderNeverHadIsNotTaken(t *testing.T) {
	if openbug.Expect(t, `has the loads \[11 20\]`) {
		return
	}
	f := newFixture(t)
	f.moveLoadsIn(31, time.Now())
	f.moveLoadsIn(11, time.Now().Add(-24*time.Hour))
	f.ExpectLoads(1, false, 31, 20)
}
