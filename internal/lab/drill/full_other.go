//go:build !linux

package drill

import "errors"

// Only Linux lets one process set another's limits.
const canRefuseWrites = false

func refuseWrites(int, bool) error { return errors.ErrUnsupported }
