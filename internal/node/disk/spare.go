package disk

import "strings"

// Spare shows a folder so that a store which is opened in it is a second one, in the file "state-spare".
type Spare struct{ FS }

func spareName(name string) string { return strings.Replace(name, storeName, storeName+"-spare", 1) }

// Create implements FS.
func (s Spare) Create(name string) (File, error) { return s.FS.Create(spareName(name)) }

// Open implements FS.
func (s Spare) Open(name string) (File, error) { return s.FS.Open(spareName(name)) }

// Rename implements FS.
func (s Spare) Rename(from, to string) error { return s.FS.Rename(spareName(from), spareName(to)) }

// Remove implements FS.
func (s Spare) Remove(name string) error { return s.FS.Remove(spareName(name)) }
