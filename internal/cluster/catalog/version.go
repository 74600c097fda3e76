package catalog

// FormatVersion is the only version of the catalog that this build reads.
const FormatVersion = formatVersion
