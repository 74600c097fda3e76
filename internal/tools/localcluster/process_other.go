//go:build !linux

package localcluster

import "syscall"

// makeProcessAttributes leaves the child in the parent's process group, since there is no parent-death signal.
func makeProcessAttributes() *syscall.SysProcAttr { return nil }
