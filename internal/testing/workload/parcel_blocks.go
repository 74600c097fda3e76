package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/kvclient/router"
)

// A block has at most maxBlockKeys keys, and about maxBlockBytes of values if that is less. Every process may have a block at the same node.
const maxBlockKeys, maxBlockBytes = 64, 256 << 10

// keyBlock is the consecutive indexes [start, end) of one shipper. They usually have one leader,
// so their requests share packets and log entries however large the cluster is.
type keyBlock struct {
	shipper    *shipper
	start, end int
}

// keyVisitor makes one attempt of a put of the key with this index.
type keyVisitor func(ctx context.Context, random *rand.Rand, s *shipper, index int) error

// blockSender sends blocks, with a window for each node.
type blockSender struct {
	*runner
	visit keyVisitor
	// windows maps a node's address to its *window.
	windows  sync.Map
	progress *progress
}

// loadBlocks visits countKeys indexes of each shipper. Each process has its own order of the blocks, which uses all shards at once.
func (p *parcelWorkload) loadBlocks(ctx context.Context, countKeys func(*shipper) int, visit keyVisitor) error {
	var blocks []keyBlock
	keyCount, blockKeys := 0, min(max(maxBlockBytes/p.config.MeanValueBytes, 2), maxBlockKeys)
	for _, s := range p.shippers {
		count := countKeys(s)
		for start := 0; start < count; start += blockKeys {
			blocks = append(blocks, keyBlock{s, start, min(start+blockKeys, count)})
		}
		keyCount += count
	}
	p.newRandom().Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })

	sender := &blockSender{runner: p.runner, visit: visit, progress: newProgress()}
	return p.forEach(ctx, fmt.Sprintf("load %d keys in blocks", keyCount), len(blocks), func(ctx context.Context, random *rand.Rand, index int) error {
		return sender.sendBlock(ctx, random, blocks[index])
	})
}

// sendBlock finds the node by the block's first key, and sends the other keys together within that node's window.
func (b *blockSender) sendBlock(ctx context.Context, random *rand.Rand, block keyBlock) error {
	address, err := b.sendKey(ctx, random, block.shipper, block.start)
	if err != nil {
		return err
	}
	stored, _ := b.windows.LoadOrStore(address, newWindow())
	limit := stored.(*window)
	defer limit.release(limit.acquire())
	var group errgroup.Group
	for index := block.start + 1; index < block.end; index++ {
		random := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
		group.Go(func() error {
			_, err := b.sendKey(ctx, random, block.shipper, index)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	b.progress.recordSuccess()
	return nil
}

// sendKey retries through failures, and returns the address of the node that answered.
func (b *blockSender) sendKey(ctx context.Context, random *rand.Rand, s *shipper, index int) (address string, err error) {
	var receipt router.Receipt
	err = b.retrySince(router.WithReceipt(ctx, &receipt), b.progress.getLastSuccess, func(ctx context.Context) error {
		receipt = router.Receipt{}
		return b.visit(ctx, random, s, index)
	})
	return receipt.Address(), err
}
