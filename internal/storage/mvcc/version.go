package mvcc

// FormatVersion is the version of the engine's data that this build writes. It also reads the previous one.
const FormatVersion = formatVersion
