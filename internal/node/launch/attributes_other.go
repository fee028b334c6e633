//go:build !linux

package launch

import "syscall"

// attributes leaves a child in its parent's group. Only Linux can tie a child's
// life to its parent's, so elsewhere the terminal's signals must reach it.
func attributes() *syscall.SysProcAttr { return nil }
