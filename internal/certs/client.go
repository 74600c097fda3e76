package certs

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// NewClientCredentials returns credentials that read caFile for each handshake. While the file is invalid, the last valid configuration stays in use.
func NewClientCredentials(initial *tls.Config, caFile string) credentials.TransportCredentials {
	created := &clientCredentials{TransportCredentials: credentials.NewTLS(initial), caFile: caFile}
	created.current.Store(initial)
	return created
}

type clientCredentials struct {
	credentials.TransportCredentials
	caFile  string
	current atomic.Pointer[tls.Config]
}

func (c *clientCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if config, err := LoadClientConfig(c.caFile); err == nil {
		c.current.Store(config)
	}
	return credentials.NewTLS(c.current.Load()).ClientHandshake(ctx, authority, connection)
}

func (c *clientCredentials) Clone() credentials.TransportCredentials { return c }
