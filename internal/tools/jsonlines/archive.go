package jsonlines

import (
	"bytes"
	"fmt"
)

// archiveFormats are identified by their first bytes, which start no JSON text.
var archiveFormats = []struct{ signature, name, command string }{
	{"\x1f\x8b", "gzip", "gzip -dc"},
	{"PK\x03\x04", "zip", "unzip -p"},
	{"PK\x05\x06", "zip", "unzip -p"},
	{"\x28\xb5\x2f\xfd", "zstd", "zstd -dc"},
	{"\xfd7zXZ\x00", "xz", "xz -dc"},
	{"BZh", "bzip2", "bzip2 -dc"},
}

// checkUncompressed takes the start of the input.
func checkUncompressed(start []byte) error {
	for _, format := range archiveFormats {
		if bytes.HasPrefix(start, []byte(format.signature)) {
			return fmt.Errorf("the input has the %s format, expected JSON Lines; pipe '%s FILE' into this command, with - as its FILE",
				format.name, format.command)
		}
	}
	return nil
}
