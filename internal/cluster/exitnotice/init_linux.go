package exitnotice

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// RunAsInit does nothing unless this process has PID 1, as in a container. The kernel would then kill the observer
// together with a crashed node. So PID 1 runs its command again as a child, forwards signals to it, and exits with its
// status once the observer has ended too. It then returns only an error.
func RunAsInit() error {
	if os.Getpid() != 1 {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)
	child := exec.Command(executable, os.Args[1:]...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A terminal's signal would otherwise reach it twice.
	if err := child.Start(); err != nil {
		return fmt.Errorf("start the node as a child of PID 1: %w", err)
	}
	go func() {
		for received := range signals {
			_ = child.Process.Signal(received) // It fails only after the exit.
		}
	}()
	for exitCode := 1; ; {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case errors.Is(err, syscall.ECHILD):
			os.Exit(exitCode)
		case pid == child.Process.Pid:
			if exitCode = status.ExitStatus(); status.Signaled() {
				exitCode = 128 + int(status.Signal())
			}
			time.AfterFunc(exitTimeout, func() { os.Exit(exitCode) })
		}
	}
}
