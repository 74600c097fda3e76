# Installing a Raft snapshot

## Problem

A snapshot replaces five key ranges: versions, retry records, garbage index, fences and state. The replacement must
be atomic for readers and across a crash, and durable on return (S5), with Pebble's WAL off and other shards writing.

## Options

They were compared by reading Pebble 2.1.7, and only the last was built, so there are no timings.

| Option | Problem |
| --- | --- |
| One batch | Holds the whole shard in memory |
| Several batches and a marker | Not atomic, and every reader must check the marker |
| `IngestAndExcise` | Excises one range. It changes open snapshots, and the excise is installed before the ingested sequence numbers are published, so a new iterator could see neither the old data nor the new |
| **`Ingest` of tables that carry range deletions** | The old data holds its space until a compaction |

## Choice

Each staged table covers up to 16 MiB of a range and has a range deletion over that part. All are ingested in one call.

- Ingestion as a memtable is off, because without a WAL it returns before it is durable.
- `Install` flushes first. Otherwise an overlap with a memtable would hold up all commits for the flush, and without
  an overlap the snapshot could outlive earlier batches in a crash.
- An export holds an iterator, not a Pebble snapshot.
- Chunks have a format version, an index, a last-chunk flag and a checksum, and each key is validated. A truncated or
  foreign stream is refused before anything is visible. `Open` clears the staging directory.

Tests take a crash image before each sync of an import and find exactly the old or the new shard, and read
concurrently with 100 installs.

One wrong guess: Pebble documents `Comparer.ImmediateSuccessor` as needed only for range keys. A prefix seek in a table with a
range deletion calls it too. The model test found the nil dereference in its first run.
