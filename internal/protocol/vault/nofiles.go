package vault

import "errors"

// NoFiles are the Files of a state machine that keeps no vault, as in an outlook.
type NoFiles struct{}

func (NoFiles) List() (map[Volume]int64, error) { return map[Volume]int64{}, nil }
func (NoFiles) Read(Place) []byte               { return nil }
func (NoFiles) Write([]Record) error            { return errors.ErrUnsupported }
func (NoFiles) Remove(Volume) error             { return nil }
