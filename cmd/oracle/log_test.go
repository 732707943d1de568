package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

func TestBytesAfterAVendorsResponseAreNotLogged(t *testing.T) {
	const trailer = "bytes-after-the-response"
	closedConnections := make(chan struct{}, 100)
	vendor := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer connection.Close()
		body := fmt.Sprintf(`{"A-B": 100.%02d}`, len(closedConnections))
		fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s%s", len(body), body, trailer)
		_, _ = io.Copy(io.Discard, connection)
		closedConnections <- struct{}{}
	}))
	defer vendor.Close()

	directory := t.TempDir()
	require.NoError(t, testbuild.BuildPrograms(directory, "cmd/oracle"))
	program, homeDirectory := filepath.Join(directory, "oracle"), filepath.Join(directory, "home")
	genesisPath := apitest.NewNetwork(4, 1, time.Now()).WriteGenesis(t)
	require.NoError(t, exec.Command(program, "init", "--home", homeDirectory, "--genesis", genesisPath,
		"--name", "a", "--address", "127.0.0.1:7400").Run())
	config, err := os.OpenFile(filepath.Join(homeDirectory, "config.toml"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	fmt.Fprintf(config, "\n[[feed.sources]]\nname = 'a'\nurl = %q\n[feed.pairs.A-B]\nmin_sources = 1\n", vendor.URL)
	require.NoError(t, config.Close())

	// The price changes only after the program has read a trailer, and closed that connection.
	output, err := exec.Command(program, "feed", "check", "A-B", "--probe", "--timeout", "1m", "--home", homeDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), trailer)
}
