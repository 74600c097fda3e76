package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
