package auth

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// checkpointFixture has three nodes of cluster version 5. writer is the first.
type checkpointFixture struct {
	*memoryNetwork
	writer *Authenticator
}

func startCheckpointFixture(t *testing.T) *checkpointFixture {
	f := &checkpointFixture{memoryNetwork: newMemoryNetwork(&memoryCatalog{}, 3)}
	f.version = clusterversion.Guarded
	for _, node := range slices.Backward(f.nodes) {
		f.writer = node.restart(t)
	}
	return f
}

func (f *checkpointFixture) createToken(t *testing.T) (secret string, creation *wire.TokenCreation, id uint64) {
	secret, creation = newCreation()
	require.NoError(t, clientauth.SetAfterSequence(t.Context(), creation, f.writer.ListTokens))
	created, err := f.writer.createToken(t.Context(), creation)
	require.NoError(t, err)
	return secret, creation, created.token.Id
}

// deleteToken revokes the token with id, and waits until the catalog has deleted it.
func (f *checkpointFixture) deleteToken(t *testing.T, id uint64) {
	_, err := f.writer.revokeToken(t.Context(), id)
	require.NoError(t, err)
	createRevokedTokens(t, f.writer, compactedTokenCount)
	time.Sleep(time.Hour)
	creation, err := f.writer.readCreation(t.Context(), getSequence(id))
	require.NoError(t, err)
	require.Nil(t, creation)
}

func TestRevokedTokensLeaveTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenCount = maxTokensPerOwner
		f := startCheckpointFixture(t)
		createRevokedTokens(t, f.writer, tokenCount)
		time.Sleep(time.Hour)
		for _, node := range f.nodes {
			node.stop()
		}
		require.Less(t, len(f.catalog.items), tokenCount, "entries in the catalog, without an active token")
		require.LessOrEqual(t, len(f.catalog.items), recentEntryCount+1)
		for _, node := range f.nodes {
			tokens := node.authenticator.Load().table
			require.LessOrEqual(t, len(tokens.fingerprints)+len(tokens.recentFingerprints), recentEntryCount)
		}
	})
}

func TestCatalogKeepsRevokedTokensBeforeClusterVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		createRevokedTokens(t, startAuthenticator(t, catalog), compactedTokenCount)
		time.Sleep(time.Hour)
		require.Len(t, catalog.items, 2*compactedTokenCount)
	})
}

func TestDeletedTokenStaysRevokedOnANodeThatMissedItsRevocation(t *testing.T) {
	for _, source := range []string{"leader", "peer"} {
		t.Run(source, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startCheckpointFixture(t)
				lagging := f.nodes[2]
				revokedSecret, _, id := f.createToken(t)
				validSecret, _, _ := f.createToken(t)
				require.Equal(t, wire.Code_CODE_OK, authenticate(t, lagging.authenticator.Load(), validSecret))
				lagging.isCatalogUnreachable.Store(true)
				f.isBlocked.Store(new(func(from, _ uint64) bool { return from == lagging.id }))
				f.deleteToken(t, id)
				f.nodes[0].restart(t)
				f.nodes[1].restart(t)
				time.Sleep(time.Minute)

				if source == "leader" {
					lagging.isCatalogUnreachable.Store(false)
				} else {
					f.isBlocked.Store(nil)
				}
				for range 2 {
					time.Sleep(time.Minute)
					require.Equal(t, wire.Code_CODE_OK, authenticate(t, lagging.authenticator.Load(), validSecret))
					require.NotEqual(t, wire.Code_CODE_OK, authenticate(t, lagging.authenticator.Load(), revokedSecret), "the node accepts a revoked token")
					lagging.restart(t)
				}
			})
		})
	}
}

func TestDelayedCreationRestoresNoDeletedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCheckpointFixture(t)
		releasedSecret, releasedCreation := newCreation() // A client of cluster version 4 sets no after_sequence.
		released, err := f.writer.createToken(t.Context(), releasedCreation)
		require.NoError(t, err)
		_, err = f.writer.revokeToken(t.Context(), released.token.Id)
		require.NoError(t, err)
		_, activeCreation, activeID := f.createToken(t)
		secret, creation, id := f.createToken(t)
		f.deleteToken(t, id)

		for _, a := range []*Authenticator{f.writer, f.nodes[1].restart(t)} {
			for secret, creation := range map[string]*wire.TokenCreation{secret: creation, releasedSecret: releasedCreation} {
				_, _ = a.createToken(t.Context(), creation) // Only its effect matters.
				require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, a, secret), "the node accepts a revoked token")
			}
			repeated, err := a.createToken(t.Context(), activeCreation)
			require.NoError(t, err)
			require.Equal(t, activeID, repeated.token.Id)
			for _, unverifiableID := range []uint64{id, id + 1} {
				_, err = a.revokeToken(t.Context(), unverifiableID)
				require.ErrorContains(t, err, "no valid token has ID", "a mistyped ID is reported as revoked")
			}
		}
	})
}

func TestDelayedRevocationTakesNoPlaceOfADeletedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCheckpointFixture(t)
		secret, _, id := f.createToken(t)
		config, isFirstAppend := f.writer.config, true
		config.Send = func(ctx context.Context, request *wire.Request) *wire.Response {
			if request.Operation == wire.Operation_OPERATION_TRANSACTION && isFirstAppend {
				isFirstAppend = false
				_, _, otherID := f.createToken(t)
				f.deleteToken(t, otherID)
			}
			return f.catalog.send(ctx, request)
		}
		_, err := NewAuthenticator(config).revokeToken(t.Context(), id)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, f.writer, secret), "the node accepts a revoked token")
	})
}

func TestAppendWithAnUnknownOutcomeAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		config, failsAfterwards := startAuthenticator(t, catalog).config, false
		config.Send = func(ctx context.Context, request *wire.Request) *wire.Response {
			response := catalog.send(ctx, request)
			if request.Operation == wire.Operation_OPERATION_TRANSACTION {
				catalog.setDown(failsAfterwards)
				return wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN, "the leader has failed")
			}
			return response
		}
		a := NewAuthenticator(config)
		_, creation := newCreation()
		created, err := a.createToken(t.Context(), creation)
		require.NoError(t, err)
		failsAfterwards = true
		_, err = a.revokeToken(t.Context(), created.token.Id)
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err))
		require.Len(t, catalog.items, 2)
	})
}

// Each page and each checkpoint comes from a random earlier state of the catalog, as from a replica that lags.
func TestTableAgreesWithTheLogAfterPagesOfAnyReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, stateCount = 1200, 6
		for seed := range uint64(10) {
			random := rand.New(rand.NewPCG(seed, 0))
			log := generateLog(random, entryCount)
			catalog := &memoryCatalog{items: slices.Clone(log.items)}
			config := newMemoryNetwork(catalog, 1).nodes[0].makeConfig()
			var states []*memoryCatalog
			for index := range uint64(stateCount) {
				require.NoError(t, NewAuthenticator(config).advanceCheckpoint(t.Context(), index*entryCount/stateCount))
				states = append(states, &memoryCatalog{items: slices.Clone(catalog.items), deletedKeys: slices.Clone(catalog.deletedKeys)})
			}
			require.NotEmpty(t, catalog.deletedKeys)
			reader := NewAuthenticator(config)
			scan := func(_ context.Context, start, end []byte) (pages []*wire.Response, _ error) {
				for range 1 + random.IntN(2) {
					pages = append(pages, states[random.IntN(stateCount)].scanPage(start, end))
				}
				return pages, nil
			}
			for reader.table.countEntries() < entryCount {
				if err := reader.readLogAfter(t.Context(), scan, reader.table.countEntries); err != nil {
					require.ErrorIs(t, err, errMissingEntry)
				}
				for id, revocation := range log.revocations {
					if principal := reader.table.findByID(id); revocation <= reader.table.countEntries() && principal != nil {
						require.True(t, principal.isRevoked(), "token %d of seed %d", id, seed)
					}
				}
			}
			log.requireAgreement(t, reader.table)
		}
	})
}
