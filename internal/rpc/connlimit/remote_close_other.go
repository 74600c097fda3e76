//go:build !unix

package connlimit

func (c *Connection) isClosedByCaller() bool { return false }
