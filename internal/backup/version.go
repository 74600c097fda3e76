package backup

// FormatVersion is the only version of a backup that this build reads.
const FormatVersion = formatVersion
