//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// job is one command of a stage.
type job struct {
	stage, name string
	// directory is relative to the repository root.
	directory            string
	command, environment []string
	resources
	// testName is set if the output must have a verdict on this Go test.
	testName string
}

func (j job) getID() string { return j.stage + " " + j.name }

type result struct {
	job
	err                error
	isSkipped          bool
	startedAt, endedAt time.Time
	cpuTime            time.Duration
	logPath            string
}

func (r result) getDuration() time.Duration { return r.endedAt.Sub(r.startedAt) }

func (j job) run(ctx context.Context, cores []int, logDirectory string) result {
	r := result{job: j, startedAt: time.Now()}
	r.logPath = filepath.Join(logDirectory, strings.NewReplacer("/", "-", " ", "-").Replace(j.getID())+".log")
	r.cpuTime, r.err = j.runCommand(ctx, cores, r.logPath)
	if r.err == nil && j.testName != "" {
		r.isSkipped, r.err = readVerdict(r.logPath, j.testName)
	}
	r.endedAt = time.Now()
	return r
}

func (j job) runCommand(ctx context.Context, cores []int, logPath string) (cpuTime time.Duration, err error) {
	if ctx.Err() != nil {
		return 0, errNotStarted
	}
	log, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	arguments := slices.Concat([]string{"taskset", "--cpu-list", formatCores(cores)}, j.command)
	if j.isDeterministic {
		arguments = slices.Concat([]string{"chrt", "--idle", "0"}, j.command)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = j.directory, log, log
	command.Env = slices.Concat(command.Environ(), []string{"GOMAXPROCS=" + strconv.Itoa(len(cores))}, j.environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return 0, err
	}
	err = command.Wait()
	// A process that the job has left would take the cores of the next job.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), err
}

var errNotStarted = errors.New("the run was interrupted before this job")

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// readVerdict returns an error unless the verbose output at logPath shows that testName passed or was skipped.
func readVerdict(logPath, testName string) (isSkipped bool, err error) {
	output, err := os.ReadFile(logPath)
	switch {
	case err != nil:
		return false, err
	case bytes.Contains(output, []byte("--- PASS: "+testName+" (")):
		return false, nil
	case bytes.Contains(output, []byte("--- SKIP: "+testName+" (")):
		return true, nil
	}
	return false, fmt.Errorf("the output has no verdict on %s", testName)
}
