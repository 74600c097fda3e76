package datadir

// FormatVersion is the only version of the identity file that this build reads.
const FormatVersion = formatVersion
