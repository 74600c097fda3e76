package raftlog

// FormatVersion is the only version of the log that this build reads.
const FormatVersion = formatVersion
