package certs

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// NewClientCredentials returns credentials that call loadConfig for each handshake. While it fails, the last valid configuration stays in use.
func NewClientCredentials(initial *tls.Config, loadConfig func() (*tls.Config, error)) credentials.TransportCredentials {
	created := &clientCredentials{TransportCredentials: credentials.NewTLS(initial), loadConfig: loadConfig}
	created.current.Store(initial)
	return created
}

type clientCredentials struct {
	credentials.TransportCredentials
	loadConfig func() (*tls.Config, error)
	current    atomic.Pointer[tls.Config]
}

func (c *clientCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if config, err := c.loadConfig(); err == nil {
		c.current.Store(config)
	}
	return credentials.NewTLS(c.current.Load()).ClientHandshake(ctx, authority, connection)
}

func (c *clientCredentials) Clone() credentials.TransportCredentials { return c }
