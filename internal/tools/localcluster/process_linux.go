package localcluster

import "syscall"

// makeProcessAttributes keeps a terminal's signals away from the child, and ties its life to the parent's.
func makeProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
