package wire

import (
	"slices"
	"sync"
)

const (
	// replicaPageBytes bounds the replicas of a page, apart from the last.
	replicaPageBytes = 1 << 20
	// firstReplicaPageBytes is smaller, because a node counts as silent until its first page has arrived.
	firstReplicaPageBytes = 16 << 10
	// maxPagedListCount bounds the lists that callers are reading, or have abandoned.
	maxPagedListCount = 8
)

// ReplicaPager keeps a list of replicas until its last page is read. Pages from different moments could omit a span,
// and a caller that started again after each change would not finish during repairs. It is safe for concurrent use.
type ReplicaPager[Replica interface{ SizeVT() int }] struct {
	mutex sync.Mutex
	// lists has the least recently read first.
	lists []pagedList[Replica]
}

type pagedList[Replica any] struct {
	pageID    uint64
	remaining []Replica
}

// IsFirst reports whether c, which may be nil, asks for a new list.
func (c *ReplicaCursor) IsFirst() bool { return c.GetPageId() == 0 }

// SelectPage returns the page at cursor, and the cursor of the next one or nil. It uses replicas only
// if cursor.IsFirst, and returns them all for a nil cursor. drawID must not repeat after a restart.
func (p *ReplicaPager[Replica]) SelectPage(cursor *ReplicaCursor, replicas []Replica, drawID func() uint64) ([]Replica, *ReplicaCursor, error) {
	if cursor == nil {
		return replicas, nil, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pageBytes := firstReplicaPageBytes
	if !cursor.IsFirst() {
		index := slices.IndexFunc(p.lists, func(list pagedList[Replica]) bool { return list.pageID == cursor.PageId })
		if index < 0 {
			return nil, nil, Errorf(Code_CODE_UNAVAILABLE, "it no longer has page %d of its replicas", cursor.PageId)
		}
		replicas, pageBytes = p.lists[index].remaining, replicaPageBytes
		p.lists = slices.Delete(p.lists, index, index+1)
	}
	byteCount := 0
	for index, replica := range replicas {
		if byteCount >= pageBytes {
			next := pagedList[Replica]{pageID: drawID() | 1, remaining: replicas[index:]}
			if p.lists = append(p.lists, next); len(p.lists) > maxPagedListCount {
				p.lists = slices.Delete(p.lists, 0, 1)
			}
			return replicas[:index], &ReplicaCursor{PageId: next.pageID}, nil
		}
		byteCount += replica.SizeVT()
	}
	return replicas, nil, nil
}
