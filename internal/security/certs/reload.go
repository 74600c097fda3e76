package certs

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

const reloadInterval = 2 * time.Second

// Reloader holds the latest valid content of a node's certificate directory. Each handshake
// uses the latest; established connections are not affected.
type Reloader struct {
	// AwaitHandshake, unless it is nil, can delay or refuse an accepted connection's key exchange. Set it before any is accepted.
	AwaitHandshake func(net.Conn) error

	directory, host string
	current         atomic.Pointer[nodeIdentity]
}

// NewReloader loads directory, whose certificate must be valid for host.
func NewReloader(directory, host string) (*Reloader, error) {
	reloader := &Reloader{directory: directory, host: host}
	if _, err := reloader.reload(); err != nil {
		return nil, err
	}
	return reloader, nil
}

func (r *Reloader) reload() (isChanged bool, err error) {
	loaded, err := loadNodeIdentity(r.directory)
	if err != nil {
		return false, err
	}
	leaf := loaded.config.Certificates[0].Leaf
	if err := leaf.VerifyHostname(r.host); err != nil {
		return false, fmt.Errorf("%s does not cover the advertised host: %w", filepath.Join(r.directory, NodeFile), err)
	}
	previous := r.current.Swap(loaded)
	return previous == nil || !previous.config.Certificates[0].Leaf.Equal(leaf) || !previous.config.RootCAs.Equal(loaded.config.RootCAs) ||
		!previous.expiresAt.Equal(loaded.expiresAt), nil
}

// Run reloads the directory periodically until ctx is done. Invalid files leave the earlier ones in use.
func (r *Reloader) Run(ctx context.Context, logger *slog.Logger) {
	for wasValid := true; ; {
		select {
		case <-time.After(reloadInterval):
		case <-ctx.Done():
			return
		}
		isChanged, err := r.reload()
		if isChanged {
			logger.Info("reloaded the certificates", "expires_at", r.GetExpiry())
		} else if err != nil && wasValid {
			logger.Warn("the certificate files are invalid; the earlier ones stay in use", "error", err)
		}
		wasValid = err == nil
	}
}

// GetExpiry returns when the node certificate in use, or an issuer that it depends on, expires.
func (r *Reloader) GetExpiry() time.Time { return r.current.Load().expiresAt }

// WrapListener returns a listener that serves TLS.
func (r *Reloader) WrapListener(listener net.Listener) net.Listener {
	return tls.NewListener(listener, &tls.Config{GetConfigForClient: r.admitHandshake})
}

// admitHandshake runs after the client's first message, and before the key exchange and the signature.
func (r *Reloader) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if r.AwaitHandshake != nil {
		if err := r.AwaitHandshake(hello.Conn); err != nil {
			return nil, err
		}
	}
	return r.current.Load().config, nil
}

// NewTransportCredentials returns gRPC credentials for both a server and its outgoing connections.
func (r *Reloader) NewTransportCredentials() credentials.TransportCredentials {
	return reloadingCredentials{TransportCredentials: credentials.NewTLS(r.current.Load().config), reloader: r}
}

// reloadingCredentials exists because tls.Config has no callback for a client's RootCAs.
type reloadingCredentials struct {
	credentials.TransportCredentials
	reloader *Reloader
}

// ClientHandshake requires a node's certificate, because the server may send Raft messages on the connection.
func (c reloadingCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := credentials.NewTLS(c.reloader.current.Load().config).ClientHandshake(ctx, authority, connection)
	if err != nil {
		return nil, nil, err
	}
	if state := info.(credentials.TLSInfo).State; !IsNode(&state) {
		_ = secured.Close()
		return nil, nil, fmt.Errorf("the certificate of %s does not have the common name %q", authority, NodeCommonName)
	}
	return secured, info, nil
}

func (c reloadingCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(&tls.Config{GetConfigForClient: c.reloader.admitHandshake}).ServerHandshake(connection)
}

func (c reloadingCredentials) Clone() credentials.TransportCredentials { return c }
