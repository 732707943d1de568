package admin

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

const (
	// directoryName has mode 0700, which protects the socket from the moment that it is bound.
	directoryName = "admin"
	socketName    = "admin.sock"
	// maxSocketPathBytes is the size of sun_path on macOS, less its terminator. Linux allows 107.
	maxSocketPathBytes = 103
)

// GetDirectory returns where a validator keeps the state that outlives its data directory.
func GetDirectory(homeDirectory string) string { return filepath.Join(homeDirectory, directoryName) }

// GetDecisionPath returns the file of the proposals that the operator has made, approved or revoked.
func GetDecisionPath(homeDirectory string) string {
	return filepath.Join(GetDirectory(homeDirectory), "proposals.json")
}

func listenSocket(homeDirectory string) (net.Listener, error) {
	directory := GetDirectory(homeDirectory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.Chmod(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(directory, socketName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return withSocketPath(homeDirectory, func(path string) (net.Listener, error) {
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
		if err == nil {
			listener.SetUnlinkOnClose(false) // path may be an alias that no longer exists.
		}
		return listener, err
	})
}

func dialSocket(ctx context.Context, homeDirectory string) (net.Conn, error) {
	return withSocketPath(homeDirectory, func(path string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	})
}

// withSocketPath calls open with a path to the socket that fits a socket address. A longer path
// is reached through a symbolic link that exists only during the call.
func withSocketPath[T any](homeDirectory string, open func(path string) (T, error)) (result T, err error) {
	directory, err := filepath.Abs(GetDirectory(homeDirectory))
	if err != nil {
		return result, err
	}
	if path := filepath.Join(directory, socketName); len(path) <= maxSocketPathBytes {
		return open(path)
	}
	// TMPDIR may be too long as well.
	aliasParent, err := os.MkdirTemp("/tmp", "oracle-admin-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(aliasParent)
	alias := filepath.Join(aliasParent, directoryName)
	if err := os.Symlink(directory, alias); err != nil {
		return result, err
	}
	return open(filepath.Join(alias, socketName))
}
