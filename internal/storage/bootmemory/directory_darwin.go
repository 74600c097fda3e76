package bootmemory

import "golang.org/x/sys/unix"

// getDirectoryPrefix names the boot, because macOS has no file system in memory. Rolling back the system volume takes a reboot.
func getDirectoryPrefix() (string, error) {
	boot, err := unix.Sysctl("kern.bootsessionuuid")
	return "/tmp/driftproof-" + boot + "-", err
}
