// Package release says which build of Tieline this is.
package release

import "runtime/debug"

// stamped is set by scripts/release.
var stamped string

// Version is the release's, or else the tag or commit that the Go tool stamped into the program.
func Version() string {
	if stamped != "" {
		return stamped
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}
