package parallel

import "fmt"

// Contain calls read, and returns a panic in it as its error. It is for goroutines that only read what others sent.
// Nothing else would recover there, and they run in an agent's process too, which must go on bidding.
func Contain[T any](read func() (T, error)) (value T, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("reading it failed, which is a bug in this program: %v", cause)
		}
	}()
	return read()
}
