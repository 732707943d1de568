package signer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	signerID = 100 + iota
	nodeID
	nonMemberID
)

func newCredentials(ownID, trustedID int) *Credentials {
	trusted := chaintest.NewKey(trustedID).PublicKey()
	return &Credentials{Key: chaintest.NewKey(ownID).Ed25519(), IsTrusted: func(key chain.MemberKey) bool { return key == trusted }}
}

// serveTLS returns the options of a node that the signer trusts.
func (f *fixture) serveTLS() ClientOptions {
	listener, err := Listen("127.0.0.1:0", newCredentials(signerID, nodeID))
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- f.server.Serve(ctx, listener) }()
	f.t.Cleanup(func() { cancel(); assert.NoError(f.t, <-result) })
	options := f.newClientOptions("a:1")
	options.Address, options.Credentials = listener.Addr().String(), newCredentials(nodeID, signerID)
	return options
}

func (f *fixture) acquireSession(options ClientOptions) *Session {
	client, err := NewClient(options)
	require.NoError(f.t, err)
	session := client.AcquireSession(f.t.Context(), func() Health { return healthy })
	f.t.Cleanup(func() { session.Close(); client.Close() })
	_, err = session.ReadLog()
	require.NoError(f.t, err)
	return session
}

func TestBothEndsOfTLSAreAuthenticated(t *testing.T) {
	trusted := newFixture(t).serveTLS()
	for expectedError, change := range map[string]func(*ClientOptions){
		"":                          func(*ClientOptions) {},
		"tls|EOF|reset|broken pipe": func(o *ClientOptions) { o.Credentials = newCredentials(nonMemberID, signerID) },
		"is not in the credentials": func(o *ClientOptions) { o.Credentials = newCredentials(nodeID, nonMemberID) },
		"the signer has key":        func(o *ClientOptions) { o.PublicKey[0]++ },
		"in network":                func(o *ClientOptions) { o.NetworkID[0]++ },
	} {
		options := trusted
		change(&options)
		client, err := NewClient(options)
		require.NoError(t, err)
		if _, err = client.FetchLeaseState(t.Context()); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.Error(t, err, expectedError)
			require.Regexp(t, expectedError+"|closed idle connection", err)
		}
		client.Close()
	}
}

func TestUnixSocketExcludesOtherUsersAndReplacesNoOtherFile(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := Listen("unix:socket", nil)
	require.NoError(t, err)
	defer listener.Close()
	info, err := os.Stat("socket")
	require.NoError(t, err)
	require.Zero(t, info.Mode().Perm()&0o007)

	require.NoError(t, os.WriteFile("file", nil, 0o600))
	for path, expectedError := range map[string]string{"socket": "another process", "file": "in use", "@name": "expected a file"} {
		_, err = Listen(UnixPrefix+path, nil)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestStalledUploadDoesNotDelayTheNextSession(t *testing.T) {
	f := newFixture(t)
	options := f.serveTLS()
	first := f.acquireSession(options)
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	request, err := http.NewRequest(http.MethodPost, "http://signer"+pathAppendLog, body)
	require.NoError(t, err)
	request.ContentLength = 1 << 20
	request.Header.Set(sessionHeader, strconv.FormatUint(first.id, 10))
	go func() {
		if response, err := first.client.transport.RoundTrip(request); err == nil {
			response.Body.Close()
		}
	}()
	_, err = bodyWriter.Write(make([]byte, 64<<10))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		if f.server.transfer.mutex.TryLock() {
			f.server.transfer.mutex.Unlock()
			return false
		}
		return true
	}, requestTimeout, time.Millisecond)

	startedAt := time.Now()
	first.Close()
	f.acquireSession(options)
	require.Less(t, time.Since(startedAt), requestTimeout/2)
}

// BenchmarkRequest times each request of a round over TLS on loopback, with the sync of the temporary directory.
func BenchmarkRequest(b *testing.B) {
	f := newFixture(b)
	f.now = f.now.Add(1000 * time.Hour)
	session := f.acquireSession(f.serveTLS())
	height := uint64(0)
	run := func(name string, request func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				height++
				request()
			}
			require.NoError(b, session.Err())
		})
	}
	run("unreserved commit", func() {
		height++
		session.Sign(f.newCommitMessage(height, 1, 1))
	})
	require.NoError(b, f.server.ledger.reserveRound(position{Height: 1 << 20}))
	run("commit", func() { session.Sign(f.newCommitMessage(height, 1, 1)) })
	run("vote", func() { session.SignShare(f.newVoteMessage(height, chain.Notarize, 1)) })
	run("local vote", func() { memberKey.SignShare(f.newVoteMessage(height, chain.Notarize, 1)) })
	for _, pairCount := range []int{400, 4000} {
		// A report has 57 bits per pair.
		entries, records := newFrozenRecord(b, 120, pairCount*57/8)
		run(fmt.Sprint("local log of ", pairCount), func() { require.NoError(b, f.server.log.writeRecords(b.Context(), records, true)) })
		run(fmt.Sprint("log of ", pairCount), func() { require.NoError(b, session.Reset(records)) })
		session.sendBatch(entries)
		run(fmt.Sprint("preloaded log of ", pairCount), func() { require.NoError(b, session.Reset(records)) })
	}
}
