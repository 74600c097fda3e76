package node_test

import (
	"net"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/exitnotice"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// restartInPIDNamespace runs node as PID 1 of a new namespace, as a container does, until it is ready.
func restartInPIDNamespace(t *testing.T, node *localcluster.Node) *exec.Cmd {
	require.NoError(t, node.Stop())
	command := exec.CommandContext(t.Context(), node.Command[0], append(node.Command[1:], "--shutdown-delay=0s")...)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if err := command.Start(); err != nil {
		t.Skipf("this test needs the permission to create a PID namespace: %v", err)
	}
	require.Eventually(t, func() bool {
		_, err := node.GetStatus(t.Context())
		return err == nil
	}, testTimeout, pollInterval)
	return command
}

// findObserverParent returns the PID of the process that has started the observer, among root and its children.
func findObserverParent(t *testing.T, root int) int {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	parents, observerParents := map[int]int{}, []int{}
	for _, process := range processes {
		stat, _ := process.Stat() // The process may have exited.
		parents[process.PID] = stat.PPID
		if arguments, _ := process.CmdLine(); len(arguments) == 2 && arguments[1] == exitnotice.Command {
			observerParents = append(observerParents, stat.PPID)
		}
	}
	for _, pid := range observerParents {
		if pid == root || parents[pid] == root {
			return pid
		}
	}
	require.FailNow(t, "the node has no observer")
	return 0
}

func TestCrashInAContainerIsReportedToThePeers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	container := restartInPIDNamespace(t, cluster.Nodes[0])
	time.Sleep(4 * exitnotice.UpdateInterval)
	cluster.Nodes[1].Kill()
	peerSocket, err := net.ListenPacket("udp", cluster.Nodes[1].Address)
	require.NoError(t, err)
	defer peerSocket.Close()

	require.NoError(t, syscall.Kill(findObserverParent(t, container.Process.Pid), syscall.SIGKILL))
	exitError := container.Wait()
	require.NoError(t, peerSocket.SetDeadline(time.Now().Add(5*time.Second)))
	for range 3 { // The killed peer's own observer does not send to its address.
		_, _, err = peerSocket.ReadFrom(make([]byte, 64))
		require.NoError(t, err)
	}
	require.EqualError(t, exitError, "exit status 137")
}

func TestContainerStopsCleanlyOnSIGTERM(t *testing.T) {
	t.Parallel()
	container := restartInPIDNamespace(t, clustertest.Start(t, localcluster.Config{NodeCount: 1}).Nodes[0])
	require.NoError(t, container.Process.Signal(syscall.SIGTERM))
	require.NoError(t, container.Wait())
}
