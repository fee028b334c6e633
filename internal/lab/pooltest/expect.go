package pooltest

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/wire"
)

// Running returns a pool that has saved one interval with real regions, and the
// next interval, in which some of them are absent.
func Running(absent ...int) (*Pool, *Run) {
	p := New(4, 3)
	p.Open().Save()
	return p, p.Open(absent...)
}

// A Spoiler is one change to a message, and the reason for which it must then fail.
type Spoiler[T any] = struct {
	Want   string
	Change func(T)
}

// EachSpoiled checks that good passes, and that each changed copy of it does not.
func EachSpoiled[T any, P interface {
	*T
	message.Message
}](t *testing.T, good P, check func(P) error, spoilers ...Spoiler[P]) {
	t.Helper()
	Expect(t, "unchanged", check(Changed(good, func(P) {})), "")
	for i, s := range spoilers {
		Expect(t, "change "+string(rune('a'+i)), check(Changed(good, s.Change)), s.Want)
	}
}

// WantError checks that there is an error, and that it mentions something.
func WantError(t *testing.T, err error, about string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), about) {
		t.Errorf("want an error about %q, got %v", about, err)
	}
}

// NewSaved has saved one interval, so that the next has a dispatch to follow.
func NewSaved() *Pool {
	p := New(4, 2)
	p.Save()
	return p
}

// Expect checks that err mentions want, or is nil if want is empty. Naming the
// reason keeps one check from standing in for another that has been removed.
func Expect(t *testing.T, name string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", name, err, want)
	}
}

// Changed returns a copy of v that shares no memory with it, after a change.
func Changed[T any, P wire.Pointer[T]](v P, change func(P)) P {
	c := Copy(v)
	change(c)
	return c
}

// ErrorOf drops the value that comes with an error.
func ErrorOf[T any](_ T, err error) error { return err }
