package mvcc

// FormatVersion is the only version of the engine's data that this build reads.
const FormatVersion = formatVersion
