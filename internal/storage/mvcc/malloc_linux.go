package mvcc

// Pebble allocates cached blocks with malloc, on any thread. glibc reuses a freed block only within
// its own arena, so with an arena for each thread the cache outgrows Options.MemoryBytes by a third or
// more (journal/measurements/storage-write-cost.md). The limit must be set before the first thread starts.
// The fixed thresholds return memtables and the blocks of large values to the kernel when they are freed.
// glibc would raise them to the size of a memtable, and keep that memory.
//
// A memtable gets huge pages, because each step of a search in its skip list touches another page.
// It is filled from its start, so they add at most one page to the resident size (journal/measurements/sweep-size.md).

/*
#cgo LDFLAGS: -Wl,-wrap=calloc
#include <malloc.h>
#include <stdint.h>
#include <sys/mman.h>

void *__real_calloc(size_t count, size_t size);

void *__wrap_calloc(size_t count, size_t size) {
	const size_t huge_page_bytes = 2 << 20;
	char *block = __real_calloc(count, size);
	if (block != NULL && count * size >= 8 * huge_page_bytes) {
		size_t offset = -(uintptr_t)block % huge_page_bytes;
		madvise(block + offset, count * size - offset, MADV_HUGEPAGE);
	}
	return block;
}

__attribute__((constructor)) static void limit_malloc_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_TRIM_THRESHOLD, 2 << 20);
#endif
}
*/
import "C"
