package main

import (
	"context"
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// newPinnedCommand returns a command that is killed when ctx ends or this process dies.
func newPinnedCommand(ctx context.Context, coreList string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", coreList}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

func readProcessStat(pid int) (stat procfs.ProcStat, err error) {
	process, err := procfs.NewProc(pid)
	if err == nil {
		stat, err = process.Stat()
	}
	if err != nil {
		return stat, fmt.Errorf("read the usage of process %d: %w", pid, err)
	}
	return stat, nil
}

// measureBusyCores waits for duration and returns each process's user and system CPU seconds per second.
func measureBusyCores(ctx context.Context, pids []int, duration time.Duration) ([]float64, error) {
	busyCores, start := make([]float64, len(pids)), time.Now()
	for index, pid := range pids {
		stat, err := readProcessStat(pid)
		if err != nil {
			return nil, err
		}
		busyCores[index] = stat.CPUTime()
	}
	if err := sleep(ctx, duration); err != nil {
		return nil, err
	}
	for index, pid := range pids {
		stat, err := readProcessStat(pid)
		if err != nil {
			return nil, err
		}
		busyCores[index] = (stat.CPUTime() - busyCores[index]) / time.Since(start).Seconds()
	}
	return busyCores, nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
