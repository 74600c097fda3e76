package mvcc

// workMonitor exchanges with the node what decides the pace of background work.
type workMonitor struct{ database *database }

// FlushUrgently is Flush for a caller that blocks requests meanwhile, so the flush yields to them as little as possible.
func (m workMonitor) FlushUrgently() error {
	m.database.pendingWork.urgentFlushCount.Add(1)
	defer m.database.pendingWork.urgentFlushCount.Add(-1)
	return m.database.Flush()
}

// SamplePendingWork updates the urgency of compactions, the use of filters and the size of the cache. It is called about once a second.
func (m workMonitor) SamplePendingWork() {
	metrics := m.database.db.Metrics()
	m.database.reserveMemtableBytes(metrics)
	m.database.pendingWork.sublevelCount.Store(metrics.Levels[0].Sublevels)
	m.database.pendingWork.exceedsFilterCache.Store(metrics.Table.Local.LiveSize/maxFilteredTableFactor > uint64(m.database.options.MemoryBytes))
}

// IsNearWriteStall reports whether level 0 had half of the depth at which Pebble stops all commits, at the last SamplePendingWork.
func (m workMonitor) IsNearWriteStall() bool {
	return int(m.database.pendingWork.sublevelCount.Load()) >= m.database.pebbleOptions.L0StopWritesThreshold/2
}

// DelaysWrites reports whether level 0 had the depth from which writes pause for compactions, at the last SamplePendingWork.
func (m workMonitor) DelaysWrites() bool {
	return m.database.pendingWork.sublevelCount.Load() >= delayedSublevelCount && !m.database.options.ManualFlush
}

// IsFlushBehind reports whether the memtables approach the size from which writes pause for flushes.
func (m workMonitor) IsFlushBehind() bool {
	return m.database.pendingWork.countUnflushedMemtables() >= minUrgentMemtables
}

// SetSaturated reports whether the node has a standing queue of requests.
func (m workMonitor) SetSaturated(isSaturated bool) {
	m.database.pendingWork.isSaturated.Store(isSaturated)
}

// IsSaturated returns the argument of the last SetSaturated.
func (m workMonitor) IsSaturated() bool { return m.database.pendingWork.isSaturated.Load() }

// EndSweepPass reports that every shard has been swept up to a recent watermark.
func (m workMonitor) EndSweepPass() { m.database.pendingWork.unsweptWriteCount.Store(0) }
