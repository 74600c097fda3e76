package datadir

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testPath    = "/volume/data"
	testCluster = "cluster"
	testNodeID  = 7
)

func openDirectory(t *testing.T, fileSystem vfs.FS) *Directory {
	t.Helper()
	directory, err := Open(fileSystem, testPath, task.System{}, 0)
	require.NoError(t, err)
	return directory
}

// createStorage stores content in the engine, and fails if the engine already has any.
func createStorage(t *testing.T, directory *Directory, content string) {
	t.Helper()
	require.NoError(t, directory.CreateStorage(func(enginePath, _ string) error {
		names, err := directory.fileSystem.List(enginePath)
		require.NoError(t, err)
		require.Equal(t, []string{ownerName}, names)
		return writeRecord(directory.fileSystem, enginePath+"/table", []byte(content))
	}))
}

func createMember(t *testing.T, fileSystem vfs.FS) *Directory {
	t.Helper()
	directory := openDirectory(t, fileSystem)
	require.NoError(t, directory.SaveMembership(testCluster, testNodeID, &wire.BootstrapPlan{ClusterId: testCluster}))
	createStorage(t, directory, "old")
	return directory
}

func requireContent(t *testing.T, fileSystem vfs.FS, name, expected string) {
	t.Helper()
	content, err := readRecord(fileSystem, testPath+"/"+name+"/table")
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

// collectCrashStates runs operation, and returns what a power loss or a kill would leave before each of its I/O calls.
func collectCrashStates(memory *vfs.MemFS, operation func(vfs.FS)) (states []*vfs.MemFS) {
	random := rand.New(rand.NewPCG(1, 2))
	operation(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 50, 100} {
			states = append(states, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})))
	return states
}

func loseUnsynced(memory *vfs.MemFS) *vfs.MemFS { return memory.CrashClone(vfs.CrashCloneCfg{}) }

func TestIdentitySurvivesPowerLoss(t *testing.T) {
	memory := vfs.NewCrashableMem()
	before := createMember(t, memory).Identity()
	after := openDirectory(t, loseUnsynced(memory)).Identity()
	require.Equal(t, before.DiskToken, after.DiskToken)
	require.Equal(t, before.StartCount+1, after.StartCount)
	require.EqualValues(t, testNodeID, after.NodeId)
	require.Equal(t, testCluster, after.Plan.GetClusterId())
}

func TestStartCountRisesAfterRollback(t *testing.T) {
	memory := vfs.NewCrashableMem()
	require.NoError(t, createMember(t, memory).Close())
	oldCopy := loseUnsynced(memory)
	original, err := Open(memory, testPath, task.System{}, time.Hour)
	require.NoError(t, err)
	restored, err := Open(oldCopy, testPath, task.System{}, time.Hour+time.Second)
	require.NoError(t, err)
	require.Greater(t, restored.Identity().StartCount, original.Identity().StartCount)
}

func TestWipedDirectoryHasNewToken(t *testing.T) {
	memory := vfs.NewMem()
	directory := createMember(t, memory)
	require.NoError(t, directory.Close())
	require.NoError(t, memory.RemoveAll(testPath))
	identity := openDirectory(t, memory).Identity()
	require.NotEqual(t, directory.Identity().DiskToken, identity.DiskToken)
	require.Zero(t, identity.NodeId)
}

func TestSecondOpenIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	directory := openDirectory(t, memory)
	_, err := Open(memory, testPath, task.System{}, 0)
	require.ErrorContains(t, err, "locked by another process")
	require.NoError(t, directory.Close())
	openDirectory(t, memory)
}

func TestMembershipIsPermanent(t *testing.T) {
	directory := openDirectory(t, vfs.NewMem())
	require.NoError(t, directory.SaveMembership(testCluster, 0, nil))
	require.Error(t, directory.SaveMembership("other", 1, nil))
	require.NoError(t, directory.SaveMembership(testCluster, 1, nil))
	require.Error(t, directory.SaveMembership(testCluster, 2, nil))
}

func TestIncompleteDirectoryIsRefused(t *testing.T) {
	for name, expected := range map[string]string{
		identityName:              "engine/ exists, but the identity file is missing",
		engineName:                "engine/ of node 7 is missing",
		logName:                   "log/ of node 7 is missing",
		logName + "/" + ownerName: "log/ of node 7 is missing or was emptied",
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMem()
			require.NoError(t, createMember(t, memory).Close())
			require.NoError(t, memory.RemoveAll(testPath+"/"+name))
			for range 2 { // A refused start must not repair the evidence.
				_, err := Open(memory, testPath, task.System{}, 0)
				require.ErrorContains(t, err, expected)
			}
		})
	}
}

func TestStorageOfAnotherNodeIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, createMember(t, memory).Close())
	require.NoError(t, writeRecord(memory, testPath+"/log/"+ownerName, []byte("other")))
	_, err := Open(memory, testPath, task.System{}, 0)
	require.ErrorContains(t, err, "log/ belongs to disk token other")
}

func TestDamagedIdentityIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, createMember(t, memory).Close())
	file, err := memory.Open(testPath + "/" + identityName)
	require.NoError(t, err)
	original, err := io.ReadAll(file)
	require.NoError(t, err)
	openWith := func(content []byte) error {
		file, err := memory.Create(testPath+"/"+identityName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		_, err = Open(memory, testPath, task.System{}, 0)
		return err
	}
	for index := range original {
		flipped := slices.Clone(original)
		flipped[index] ^= 0x10
		require.ErrorContains(t, openWith(flipped), "is corrupt")
		require.ErrorContains(t, openWith(slices.Clone(original[:index])), "is corrupt")
	}
	future := binary.BigEndian.AppendUint32([]byte(fileMagic), movedFormatVersion+1)
	future = binary.BigEndian.AppendUint32(future, crc32.Checksum(future, checksumTable))
	require.ErrorContains(t, openWith(future), "format version 4")
}

func TestCrashDuringCreation(t *testing.T) {
	states := collectCrashStates(vfs.NewCrashableMem(), func(fileSystem vfs.FS) { createMember(t, fileSystem) })
	committedCount := 0
	for _, state := range states {
		directory := openDirectory(t, state)
		expected := "new"
		if directory.Identity().HasStorage {
			expected = "old"
			committedCount++
		}
		createStorage(t, directory, "new")
		durable := loseUnsynced(state)
		openDirectory(t, durable)
		requireContent(t, durable, engineName, expected)
	}
	require.Positive(t, committedCount)
	require.Less(t, committedCount, len(states))
}

func TestCrashDuringQuarantine(t *testing.T) {
	memory := vfs.NewCrashableMem()
	original := createMember(t, memory)
	require.NoError(t, original.Close())
	states := collectCrashStates(memory, func(fileSystem vfs.FS) {
		directory := openDirectory(t, fileSystem)
		require.NoError(t, directory.Quarantine())
		require.NoError(t, directory.SaveMembership(testCluster, testNodeID+1, nil))
		createStorage(t, directory, "new")
	})
	quarantinedCount := 0
	for _, state := range states {
		directory := openDirectory(t, state)
		identity := directory.Identity()
		require.Equal(t, testCluster, identity.ClusterId)
		if identity.DiskToken == original.Identity().DiskToken {
			require.EqualValues(t, testNodeID, identity.NodeId)
			requireContent(t, state, engineName, "old")
			continue
		}
		quarantinedCount++
		require.NotEqualValues(t, testNodeID, identity.NodeId)
		require.Nil(t, identity.Plan)
		require.Equal(t, []uint64{testNodeID}, identity.QuarantinedNodeIds)
		createStorage(t, directory, "new")
		requireContent(t, loseUnsynced(state), engineName, "new")
		requireContent(t, loseUnsynced(state), "engine.quarantine-7", "old")
	}
	require.Positive(t, quarantinedCount)
	require.Less(t, quarantinedCount, len(states))
}

func TestCrashDuringDeletionOfQuarantinedData(t *testing.T) {
	memory := vfs.NewCrashableMem()
	directory := createMember(t, memory)
	require.NoError(t, directory.Quarantine())
	createStorage(t, directory, "new")
	require.NoError(t, directory.Close())
	states := collectCrashStates(memory, func(fileSystem vfs.FS) {
		require.NoError(t, openDirectory(t, fileSystem).DeleteQuarantined(testNodeID))
	})
	for _, state := range append(states, loseUnsynced(memory)) {
		directory := openDirectory(t, state)
		for _, nodeID := range directory.Identity().QuarantinedNodeIds {
			require.NoError(t, directory.DeleteQuarantined(nodeID))
		}
		require.Empty(t, directory.Identity().QuarantinedNodeIds)
		names, err := state.List(testPath)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{lockName, identityName, engineName, logName}, names)
		requireContent(t, state, engineName, "new")
	}
}

func TestAddressBookBelongsToOneCluster(t *testing.T) {
	memory := vfs.NewCrashableMem()
	require.NoError(t, createMember(t, memory).SaveAddresses([]*wire.Node{{Id: 1, Address: "host:1"}}))
	memory = loseUnsynced(memory)
	directory := openDirectory(t, memory)
	nodes, err := directory.LoadAddresses()
	require.NoError(t, err)
	require.Len(t, nodes, 1)
	require.Equal(t, "host:1", nodes[0].Address)

	require.NoError(t, directory.Close())
	for _, name := range []string{identityName, engineName, logName} {
		require.NoError(t, memory.RemoveAll(testPath+"/"+name))
	}
	nodes, err = openDirectory(t, memory).LoadAddresses()
	require.NoError(t, err)
	require.Empty(t, nodes)
}

// A killed process or an operator's mkdir leaves directories whose entries are not yet durable.
func TestOpenSyncsExistingAncestors(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, fileSystem.MkdirAll(testPath, 0o700))
	require.NoError(t, createMember(t, fileSystem).Close())

	_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat(testPath)
	require.NoError(t, err, "the data directory survives a power loss")
}

func TestSecondQuarantineOfOneIDDeletesNothing(t *testing.T) {
	memory := vfs.NewMem()
	directory := createMember(t, memory)
	require.NoError(t, directory.Quarantine())
	require.NoError(t, directory.SaveMembership(testCluster, testNodeID, nil))
	createStorage(t, directory, "restored")
	require.NoError(t, directory.Quarantine())
	requireContent(t, memory, "engine.quarantine-7", "restored")
	requireContent(t, memory, "engine.quarantine-7/"+earlierQuarantineName, "old")
}

// createStorageDirectory adds a directory of owner, as a restore into a used data directory does.
func createStorageDirectory(t *testing.T, fileSystem vfs.FS, name, owner, content string) {
	t.Helper()
	require.NoError(t, fileSystem.MkdirAll(testPath+"/"+name, 0o700))
	require.NoError(t, writeRecord(fileSystem, testPath+"/"+name+"/"+ownerName, []byte(owner)))
	require.NoError(t, writeRecord(fileSystem, testPath+"/"+name+"/table", []byte(content)))
}

func TestPendingQuarantineKeepsStorageBesideAnExistingTarget(t *testing.T) {
	memory := vfs.NewMem()
	directory := createMember(t, memory)
	formerToken := directory.Identity().DiskToken
	require.NoError(t, directory.Quarantine())
	require.NoError(t, directory.update(func(identity *wire.Identity) { identity.IsQuarantinePending = true }))
	require.NoError(t, directory.Close())

	createStorageDirectory(t, memory, engineName, "other", "another node")
	_, err := Open(memory, testPath, task.System{}, 0)
	require.ErrorContains(t, err, "have different owners")
	requireContent(t, memory, engineName, "another node")

	createStorageDirectory(t, memory, engineName, formerToken, "newer")
	openDirectory(t, memory)
	requireContent(t, memory, "engine.quarantine-7", "old")
	requireContent(t, memory, "engine.quarantine-7/"+duplicateName, "newer")
}

func TestStagingDirectoryIsKeptBesideAnEmptyTarget(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, createMember(t, memory).Close())
	require.NoError(t, memory.Rename(testPath+"/"+engineName, testPath+"/"+engineName+stagingSuffix))
	require.NoError(t, memory.MkdirAll(testPath+"/"+engineName, 0o700))
	_, err := Open(memory, testPath, task.System{}, 0)
	require.Error(t, err)
	requireContent(t, memory, engineName+stagingSuffix, "old")
}
