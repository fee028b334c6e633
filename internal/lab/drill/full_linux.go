package drill

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

const canRefuseWrites = true

// refuseWrites has the kernel fail every write of a process to a file, or no
// longer. It limits the size of files to nothing, which forbids overwriting too.
// Reading and the network are not affected.
func refuseWrites(pid int, refuse bool) error {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) // the one that the process inherited
	if refuse {
		limit.Cur = 0
	}
	if err == nil {
		err = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
	}
	if err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("cannot fill or free the disk of process %d: %w", pid, err)
	}
	return nil
}
