package controller

import (
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

func makePlan(t require.TestingT, shardCount int, zoneSizes ...int) *wire.BootstrapPlan {
	plan, err := placement.PlanBootstrap("cluster", catalogtest.MakeNodes(zoneSizes...), shardCount, nil)
	require.NoError(t, err)
	return plan
}
