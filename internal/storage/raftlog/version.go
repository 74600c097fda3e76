package raftlog

// FormatVersion is the version of the log that this build writes. It also reads the earlier ones.
const FormatVersion = formatVersion
