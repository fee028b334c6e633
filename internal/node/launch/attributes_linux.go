package launch

import "syscall"

// attributes gives a child a group of its own, so that Ctrl-C reaches only its
// parent, which stops it in order; and has it killed if the parent dies.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
