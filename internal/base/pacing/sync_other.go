//go:build !linux

package pacing

import "github.com/cockroachdb/pebble/v2/vfs"

// yieldingFile syncs in the ordinary way: only Linux runs nodes on a single core.
type yieldingFile struct{ vfs.File }

func yieldToSyncs() {}

func addDirectWrites(file vfs.File, _ string) (vfs.File, error) { return file, nil }
