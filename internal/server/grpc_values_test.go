package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
)

func TestBatchWriteRefusesAnEmptyValueBesideDelete(t *testing.T) {
	require.NoError(t, requireValues([]*pb.Write{{Delete: true}, {Value: []byte{}}}))
	require.ErrorContains(t, requireValues([]*pb.Write{{Value: []byte{}, Delete: true}}), "both an empty value and delete")
}
