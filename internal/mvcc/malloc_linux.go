package mvcc

// Pebble allocates cached blocks with malloc, on any thread. glibc reuses a freed block only within
// its own arena, so with an arena for each thread the cache outgrows Options.MemoryBytes by a third or
// more (journal/storage-write-cost.md). The limit must be set before the first thread starts.
// The fixed thresholds return memtables and the blocks of large values to the kernel when they are freed.
// glibc would raise them to the size of a memtable, and keep that memory.

/*
#include <malloc.h>

__attribute__((constructor)) static void limit_malloc_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_TRIM_THRESHOLD, 2 << 20);
#endif
}
*/
import "C"
