package compatibility

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

const repositoryRoot = "../.."

// release is a cluster version that may be running somewhere, so its messages and records are final.
type release struct {
	// commit builds a binary whose maximum is that version.
	commit       string
	schemaDigest string
}

// releases gets a row before the first change after a release. `go test -v -run TestSchema` prints the digest.
var releases = map[clusterversion.Version]release{
	clusterversion.Legacy:   {commit: "11d02b0", schemaDigest: "8908fa88e95899c6"},
	clusterversion.Initial:  {commit: "457dfda", schemaDigest: "d88d700097b3b4a3"},
	clusterversion.Fenced:   {commit: "b6f5f55", schemaDigest: "0ffb96587ca6413c"},
	clusterversion.Extended: {commit: "4d6a9338", schemaDigest: "18e7d4a3ad1419cc"},
}

// listSchemaFiles returns the compiled .proto files of package wire, which have no comments.
func listSchemaFiles() (files []*descriptorpb.FileDescriptorProto) {
	protoregistry.GlobalFiles.RangeFilesByPackage(wire.File_internal_wire_request_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		files = append(files, protodesc.ToFileDescriptorProto(file))
		return true
	})
	slices.SortFunc(files, func(a, b *descriptorpb.FileDescriptorProto) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return files
}

func computeSchemaDigest(t *testing.T, files []*descriptorpb.FileDescriptorProto) string {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(&descriptorpb.FileDescriptorSet{File: files})
	require.NoError(t, err)
	return fmt.Sprintf("%.8x", sha256.Sum256(encoded))
}

// checkSchema returns an error unless a build with the given maximum version may have the schema with digest.
func checkSchema(released map[clusterversion.Version]release, maximum clusterversion.Version, digest string) error {
	if _, isReleased := released[maximum-1]; !isReleased {
		return fmt.Errorf("cluster version %d is not in releases: add it, or put the change into it instead of version %d", maximum-1, maximum)
	}
	if current, isReleased := released[maximum]; isReleased && current.schemaDigest != digest {
		return fmt.Errorf("internal/wire/*.proto has changed since cluster version %d was released: add a version to internal/base/clusterversion "+
			"and gate the change on it; only if commit %s can safely ignore the change, set its digest to %s instead", maximum, current.commit, digest)
	}
	return nil
}

func TestSchemaChangeHasClusterVersion(t *testing.T) {
	maximum, digest := clusterversion.GetSupported().Maximum, computeSchemaDigest(t, listSchemaFiles())
	t.Logf("cluster version %d has schema digest %s", maximum, digest)
	require.NoError(t, checkSchema(releases, maximum, digest))
}

func TestSchemaCheckDetectsNewField(t *testing.T) {
	files := listSchemaFiles()
	original := computeSchemaDigest(t, files)
	message := files[0].MessageType[0]
	message.Field = append(message.Field, &descriptorpb.FieldDescriptorProto{Name: new("added"), Number: new(int32(1000))})
	changed, released := computeSchemaDigest(t, files), map[clusterversion.Version]release{1: {}, 2: {schemaDigest: original}}

	require.NoError(t, checkSchema(released, 2, original))
	require.ErrorContains(t, checkSchema(released, 2, changed), "has changed since cluster version 2 was released")
	require.NoError(t, checkSchema(released, 3, changed))
	require.ErrorContains(t, checkSchema(released, 4, changed), "cluster version 3 is not in releases")
}

// buildBinary builds the command in the module at sourceDirectory.
func buildBinary(t *testing.T, sourceDirectory, linkerFlags string) string {
	clustertest.SkipIfShort(t)
	binary := filepath.Join(t.TempDir(), "driftproof")
	_, err := runCommand(t, "go", "build", "-C", sourceDirectory, "-buildvcs=false", "-ldflags", linkerFlags, "-o", binary, "./cmd/driftproof")
	require.NoError(t, err)
	return binary
}

// buildRelease builds a released version from the repository's history. In a copy without that history the test skips, or fails if CI is set.
func buildRelease(t *testing.T, version clusterversion.Version) string {
	clustertest.SkipIfShort(t)
	commit, directory := releases[version].commit, t.TempDir()
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run(); err != nil {
		require.Empty(t, os.Getenv("CI"), "the repository's history lacks commit %s: %v", commit, err)
		t.Skipf("the repository's history lacks commit %s: %v", commit, err)
	}
	archivePath := filepath.Join(t.TempDir(), "source.zip")
	_, err := runCommand(t, "git", "-C", repositoryRoot, "archive", "--output", archivePath, commit)
	require.NoError(t, err)
	extractArchive(t, archivePath, directory)
	return buildBinary(t, directory, "-X main.releaseVersion="+commit)
}
