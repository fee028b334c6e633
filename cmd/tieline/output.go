package main

import (
	"fmt"
	"os"

	"github.com/spf13/pflag"
)

// An outFile is the file that a command writes. One slip in its name would put it in the
// place of a case, a pool or a key, so the command replaces a file only if it is told to.
type outFile struct {
	path  string
	force bool
}

func (o *outFile) addFlags(f *pflag.FlagSet) {
	f.StringVar(&o.path, "out", "", "the `file` to write")
	// --force saves removing the old file first, a gain that was not measured. It is off because a slip in the name
	// would destroy a file. Give it when the same file is meant to be written again. See journal/decisions/misread-inputs.md.
	f.BoolVar(&o.force, "force", false, "replace that file if it exists")
}

func (o *outFile) check() error {
	if _, err := os.Lstat(o.path); err == nil && !o.force {
		return fmt.Errorf("%s exists: name a new file, or add --force to replace it", o.path)
	}
	return nil
}
