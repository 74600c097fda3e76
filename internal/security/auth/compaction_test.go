package auth

import (
	"math/big"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// compactedTokenCount revoked tokens make a table remove the earlier ones.
const compactedTokenCount = 2 * recentEntryCount

func createRevokedTokens(t *testing.T, a *Authenticator, count int) {
	for range count {
		_, creation := newCreation()
		require.NoError(t, clientauth.SetAfterSequence(t.Context(), creation, a.ListTokens))
		created, err := a.createToken(t.Context(), creation)
		require.NoError(t, err)
		_, err = a.revokeToken(t.Context(), created.token.Id)
		require.NoError(t, err)
	}
}

func TestRevokedTokensLeaveTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenCount = maxTokensPerOwner
		a := startAuthenticator(t, &memoryCatalog{})
		createRevokedTokens(t, a, tokenCount)
		time.Sleep(time.Hour)
		items, _ := a.table.listPage(0, tokenCount)
		require.Less(t, len(items), tokenCount, "entries in memory, without an active token")
	})
}

func TestLogHasNoGapBeforeClusterVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newMemoryNetwork(&memoryCatalog{}, 1).nodes[0].makeConfig()
		config.VersionGate = makeVersionGate(clusterversion.Initial)
		a := NewAuthenticator(config)
		createRevokedTokens(t, a, compactedTokenCount)
		_, gaps := a.table.listPage(0, 2*compactedTokenCount)
		require.Nil(t, gaps)
	})
}

func TestRemovedTokenStaysRevokedOnALaggingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRevocationFixture(t, 3)
		lagging, writer := f.nodes[2], f.nodes[0].authenticator.Load()
		lagging.isCatalogUnreachable.Store(true)
		f.blockLinks(func(from, _ uint64) bool { return from == lagging.id })
		require.Equal(t, []uint64{lagging.id}, f.revokeToken())
		_, missedCreation := newCreation()
		missed, err := writer.createToken(t.Context(), missedCreation)
		require.NoError(t, err)
		_, err = writer.revokeToken(t.Context(), missed.token.Id)
		require.NoError(t, err)
		createRevokedTokens(t, writer, compactedTokenCount)
		newSecret := f.createToken()
		time.Sleep(time.Minute)
		require.Nil(t, writer.table.findByID(1))

		f.isBlocked.Store(nil)
		for _, prepareNode := range []func(){func() {}, func() { lagging.restart(t) }} {
			prepareNode()
			time.Sleep(time.Minute)
			f.requireCode(lagging, f.validSecret, wire.Code_CODE_OK)
			f.requireCode(lagging, newSecret, wire.Code_CODE_OK)
			require.NotEqual(t, wire.Code_CODE_OK, authenticate(t, lagging.authenticator.Load(), f.revokedSecret), "the node has missed a revocation")
		}

		lagging.isCatalogUnreachable.Store(false)
		for _, node := range f.nodes {
			_, err = node.authenticator.Load().createToken(t.Context(), missedCreation)
			require.ErrorContains(t, err, "has been revoked", "a delayed creation has restored its token")
		}
		require.Empty(t, f.revokeToken(), "a repeat of the revocation")
		time.Sleep(time.Minute)
		for _, node := range f.nodes {
			f.requireCode(node, f.revokedSecret, wire.Code_CODE_UNAUTHENTICATED)
		}
	})
}

// modelLog is a complete log. Its maps are by token ID.
type modelLog struct {
	items       []*wire.Item
	hashes      map[uint64][]byte
	revocations map[uint64]uint64
}

func generateLog(random *rand.Rand, entryCount uint64) *modelLog {
	log := &modelLog{hashes: map[uint64][]byte{}, revocations: map[uint64]uint64{}}
	var activeIDs []uint64
	for sequence := uint64(1); sequence <= entryCount; sequence++ {
		entry := &wire.TokenLogEntry{FormatVersion: logFormatVersion}
		if index := random.IntN(200); index < len(activeIDs) {
			entry.RevokedId, activeIDs[index] = activeIDs[index], activeIDs[0]
			activeIDs, log.revocations[entry.RevokedId] = activeIDs[1:], sequence
		} else {
			if _, entry.Creation = newCreation(); sequence%4 != 0 {
				entry.Creation.AfterSequence = new(sequence - 1)
			}
			activeIDs, log.hashes[sequence] = append(activeIDs, sequence), entry.Creation.Hash
		}
		log.items = append(log.items, &wire.Item{Key: makeLogKey(sequence), Value: wire.Marshal(entry)})
	}
	return log
}

// requireAgreement requires that tokens has exactly the creations up to its length, and the revocations up to its last one.
func (l *modelLog) requireAgreement(t *testing.T, tokens *table) {
	entryCount := tokens.countEntries()
	lastRevocation, revokedIDs := tokens.copyRevocations()
	expectedIDs, activeCount := new(big.Int), 0
	for id, hash := range l.hashes {
		revocation, isActive := l.revocations[id], id <= entryCount
		if revocation != 0 && revocation <= max(entryCount, lastRevocation) {
			expectedIDs, isActive = expectedIDs.SetBit(expectedIDs, int(id), 1), false
		}
		if isActive {
			activeCount++
		}
		if principal := tokens.findByHash(tokenHash(hash)); isActive != (principal != nil && !principal.isRevoked()) {
			t.Fatalf("token %d after %d entries: expected isActive = %t", id, entryCount, isActive)
		}
	}
	require.Zero(t, expectedIDs.Cmp(revokedIDs))
	require.Len(t, tokens.listActive(0, len(l.items)), activeCount)
	require.Equal(t, activeCount, tokens.countActive(tokenOwner{role: wire.TokenRole_TOKEN_ROLE_ADMIN}))
}

// Pages come from the catalog or from any table, and may arrive late or at another table.
func TestTablesAgreeWithTheLogAfterAnyOrderOfPages(t *testing.T) {
	const entryCount, tableCount = 5000, 4
	type page struct {
		items []*wire.Item
		gaps  *wire.TokenLogGaps
	}
	skipCount := 0
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, tables := generateLog(random, entryCount), make([]*table, tableCount)
		restartTable := func(index int) {
			tables[index] = newTable()
			tables[index].versionGate = makeVersionGate(clusterversion.Fenced)
		}
		for index := range tables {
			restartTable(index)
		}
		var pages []page
		for range 150 {
			if random.IntN(10) == 0 {
				restartTable(1 + random.IntN(tableCount-1))
			}
			receiver, limit := tables[random.IntN(tableCount)], 1<<random.IntN(11)
			after := receiver.countEntries()
			if random.IntN(3) == 0 {
				require.NoError(t, receiver.applyItems(log.items[after:min(int(after)+limit, entryCount)]))
			} else {
				items, gaps := tables[random.IntN(tableCount)].listPage(after, limit)
				pages = append(pages, page{items, gaps})
				delayed := pages[random.IntN(len(pages))]
				if err := receiver.applyPage(delayed.items, delayed.gaps); err != nil {
					require.ErrorIs(t, err, errMissingEntry)
				}
				require.NoError(t, receiver.applyPage(items, gaps))
			}
			log.requireAgreement(t, receiver)
			if receiver.getFingerprintSequence() < receiver.countEntries() {
				skipCount++
			}
		}
	}
	require.Greater(t, skipCount, 100, "checks of a table that has passed a gap")
}
