//go:build !linux

package exitnotice

// RunAsInit does nothing: only Linux runs a node with PID 1.
func RunAsInit() error { return nil }
