package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/datadir"
)

const (
	// stopTimeout is how long a node may take to exit after SIGTERM before it is killed.
	stopTimeout  = 15 * time.Second
	logTailBytes = 4 << 10
)

// Node is one node of a local cluster, across its restarts. Its fields do not change, and its
// methods are safe for concurrent use.
type Node struct {
	Name          string   `json:"name"`
	Zone          string   `json:"zone"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log"`
	Command       []string `json:"command"`

	logger      *slog.Logger
	credentials clientauth.Credentials
	onExit      func(error)
	// mutex serializes starting and ending the process with changes to the data directory.
	mutex sync.Mutex
	// process is the latest run, or nil before the first.
	process atomic.Pointer[process]
}

// PID returns the process ID of the latest run.
func (n *Node) PID() int { return n.process.Load().command.Process.Pid }

// IsRunning reports whether the process exists. A paused node is running.
func (n *Node) IsRunning() bool {
	current := n.process.Load()
	return current != nil && !current.hasExited()
}

// Restart kills the node if it is running and starts it with the same command. It does not wait for
// the node to serve. Injected faults do not survive it.
func (n *Node) Restart() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endProcess(syscall.SIGKILL)
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("open the log of %s: %w", n.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Env = listNodeEnvironment()
	command.Stdout, command.Stderr = logFile, logFile
	started, err := startProcess(command)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process.Store(started)
	go func() {
		<-started.exited
		if !started.isExitExpected.Load() {
			n.logger.Warn("node exited", "node", n.Name, "status", command.ProcessState.String(), "log", n.LogPath)
			if n.onExit != nil {
				n.onExit(n.describeExit(started))
			}
		}
	}()
	return nil
}

// Kill sends SIGKILL and returns once the process has exited.
func (n *Node) Kill() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endProcess(syscall.SIGKILL)
}

// Stop shuts the node down with SIGTERM. It returns an error if the node was running and did not exit cleanly.
func (n *Node) Stop() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.IsRunning() {
		return nil
	}
	n.endProcess(syscall.SIGTERM)
	if n.process.Load().command.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("no clean exit within %s of SIGTERM: %w", stopTimeout, n.makeExitError())
}

// endProcess returns once the process has exited. The caller holds n.mutex.
func (n *Node) endProcess(signal syscall.Signal) {
	if !n.IsRunning() {
		return
	}
	current := n.process.Load()
	current.isExitExpected.Store(true)
	// Signaling fails only if the process has just exited. SIGCONT lets a paused node handle SIGTERM.
	_ = current.command.Process.Signal(signal)
	_ = current.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-current.exited:
	case <-time.After(stopTimeout):
		_ = current.command.Process.Kill()
		<-current.exited
	}
}

// Pause freezes the process with SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

// PauseRepeatedly alternates between pauseDuration frozen and runDuration running. It returns once ctx is done, with the process running.
func (n *Node) PauseRepeatedly(ctx context.Context, pauseDuration, runDuration time.Duration) (err error) {
	for ; err == nil && ctx.Err() == nil; time.Sleep(runDuration) {
		err = n.Pause()
		time.Sleep(pauseDuration)
		err = errors.Join(err, n.Resume())
	}
	return err
}

func (n *Node) sendSignal(signal syscall.Signal) error {
	if err := n.process.Load().command.Process.Signal(signal); err != nil {
		return fmt.Errorf("send signal %q to %s: %w", signal, n.Name, err)
	}
	return nil
}

// PowerOff kills the node if it is running and clears its boot memory, so that its next start is as after a reboot.
// Unsynced writes are not lost.
func (n *Node) PowerOff() error {
	return n.runWhileKilled(func() error {
		identity, err := datadir.ReadIdentity(vfs.Default, n.DataDirectory)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		directory, directoryErr := bootmemory.CreateDirectory()
		if err := errors.Join(err, directoryErr); err != nil {
			return err
		}
		return bootmemory.NewFile(vfs.Default, directory, identity.DiskToken).Remove()
	})
}

// Wipe kills the node if it is running and removes its data directory.
func (n *Node) Wipe() error {
	return n.runWhileKilled(func() error { return os.RemoveAll(n.DataDirectory) })
}

// CopyData kills the node if it is running and copies its data directory into a new directory.
func (n *Node) CopyData(destination string) error {
	return n.runWhileKilled(func() error { return os.CopyFS(destination, os.DirFS(n.DataDirectory)) })
}

// RestoreData kills the node if it is running and replaces its data directory with a copy of source.
func (n *Node) RestoreData(source string) error {
	return n.runWhileKilled(func() error {
		if _, err := os.ReadDir(source); err != nil {
			return err
		}
		if err := os.RemoveAll(n.DataDirectory); err != nil {
			return err
		}
		return os.CopyFS(n.DataDirectory, os.DirFS(source))
	})
}

func (n *Node) runWhileKilled(operation func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endProcess(syscall.SIGKILL)
	if err := operation(); err != nil {
		return fmt.Errorf("data directory of %s: %w", n.Name, err)
	}
	return nil
}

// ReadLogTail returns the last lines of the node's log, or the error that prevented reading them.
func (n *Node) ReadLogTail() string {
	tail, err := readTail(n.LogPath, logTailBytes)
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

// makeExitError describes the latest run, which has exited.
func (n *Node) makeExitError() error { return n.describeExit(n.process.Load()) }

func (n *Node) describeExit(run *process) error {
	return fmt.Errorf("%s exited (%s); end of %s:\n%s", n.Name, run.command.ProcessState, n.LogPath, n.ReadLogTail())
}

// checkPorts fails if a port is taken, before another program's answers can be mistaken for the node's.
func (n *Node) checkPorts() error {
	for _, address := range []string{n.Address, n.HTTPAddress} {
		if err := checkAddressFree(address); err != nil {
			return fmt.Errorf("%s cannot use %s; choose another base port: %w", n.Name, address, err)
		}
	}
	return nil
}
