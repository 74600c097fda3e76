package localcluster

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
)

// startMutex is held from a child's fork to its exec.
var startMutex sync.Mutex

// process is one run of a child process.
type process struct {
	command *exec.Cmd
	// isExitExpected is set before this package sends a signal that ends the process.
	isExitExpected atomic.Bool
	// exited is closed once the process has been reaped. command.ProcessState is valid afterwards.
	exited chan struct{}
}

// startProcess starts command. On Linux the child is killed if this process dies first.
func startProcess(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = makeProcessAttributes()
	started := &process{command: command, exited: make(chan struct{})}
	startError := make(chan error)
	go func() {
		// The parent-death signal follows the creating thread, which must therefore outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		startMutex.Lock()
		err := command.Start()
		startMutex.Unlock()
		startError <- err
		if err == nil {
			_ = command.Wait() // The result is in ProcessState.
			close(started.exited)
		}
	}()
	if err := <-startError; err != nil {
		return nil, err
	}
	return started, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// readTail returns the complete lines within the last maxBytes of a file.
func readTail(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	offset := max(info.Size()-maxBytes, 0)
	tail, err := io.ReadAll(io.NewSectionReader(file, offset, maxBytes))
	if offset > 0 {
		tail = tail[bytes.IndexByte(tail, '\n')+1:]
	}
	return bytes.TrimSpace(tail), err
}
