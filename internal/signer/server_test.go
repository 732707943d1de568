package signer

import (
	"bytes"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestSignaturesEqualThoseOfTheKey(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	commit, vote := f.newCommitMessage(1, 1000, 1), f.newVoteMessage(1, chain.Notarize, 1)
	require.Equal(t, memberKey.Sign(commit), session.Sign(commit))
	require.Equal(t, memberKey.SignShare(vote), session.SignShare(vote))
	require.Equal(t, chain.SignAddress(memberKey, 5, "host:1"), chain.SignAddress(session, 5, "host:1"))
	require.NoError(t, session.Err())
}

func TestSignerRefusesOtherMessages(t *testing.T) {
	f := newFixture(t)
	vote, commit := f.newVoteMessage(1, chain.Notarize, 1), f.newCommitMessage(1, 1, 1)
	newScopedVote := func(change func(*chain.Scope)) []byte {
		scope := f.getScope()
		change(&scope)
		return chain.Vote{Kind: chain.Nullify}.Message(scope, 1)
	}
	newAddress := func(key chain.MemberKey, sequence uint64) []byte {
		return (&chain.AddressRecord{PublicKey: key, Sequence: sequence, Address: "host:1"}).Message()
	}
	handshake := strings.Repeat(" ", 64) + "TLS 1.3, server CertificateVerify\x00" + strings.Repeat("h", 32)
	const unknown = "is no commit, vote"
	for name, test := range map[string]struct {
		path          string
		message       []byte
		expectedError string
	}{
		"nothing":                {pathSign, nil, unknown},
		"a member record":        {pathSign, []byte("pico-oracle/v1/member-record"), unknown},
		"a long handshake":       {pathSign, []byte(handshake + "h"), unknown},
		"a handshake with BLS":   {pathSignShare, []byte(handshake), unknown},
		"a vote with Ed25519":    {pathSign, vote, unknown},
		"a commit with BLS":      {pathSignShare, commit, unknown},
		"a truncated vote":       {pathSignShare, vote[:len(vote)-1], unknown},
		"a vote with a suffix":   {pathSignShare, append(bytes.Clone(vote), 0), unknown},
		"another domain":         {pathSignShare, bytes.Replace(vote, []byte("vote"), []byte("veto"), 1), unknown},
		"format 1":               {pathSignShare, newScopedVote(func(s *chain.Scope) { s.FormatVersion = chain.Format1 }), unknown},
		"another network":        {pathSignShare, newScopedVote(func(s *chain.Scope) { s.NetworkID[0]++ }), "network ID"},
		"a future incarnation":   {pathSignShare, newScopedVote(func(s *chain.Scope) { s.Incarnation = 2000 }), "round 2000 or later"},
		"a future height":        {pathSignShare, f.newVoteMessage(math.MaxUint64, chain.Nullify, 0), "clock allows"},
		"a future round":         {pathSign, f.newCommitMessage(1, 2000, 1), "round 2000 or later"},
		"another key's address":  {pathSign, newAddress(chaintest.NewKey(1).PublicKey(), 1), unknown},
		"a permanent address":    {pathSign, newAddress(memberKey.PublicKey(), math.MaxUint64), "clock allows"},
		"a future reservation":   {pathReserve, []byte(`{"height":4000}`), "round 2000 or later"},
		"another file":           {pathReadFile + "?name=../key.json", nil, "expected one of"},
		"the ledger":             {pathWriteFile + "?name=" + ledgerFileName, nil, "expected one of"},
		"a large message":        {pathSign, make([]byte, maxMessageBytes+1), "too large"},
		"a malformed log":        {pathResetLog, []byte{0x0a, 2, 5, 1}, "log record 0"},
		"a truncated part":       {pathResetLog, []byte{0x0a, 2, 5}, "part of the log"},
		"an unknown part":        {pathResetLog, []byte{0x18, 0}, "neither bytes nor a chunk"},
		"an unknown chunk":       {pathResetLog, []byte{0x10, 0}, "chunk 0 is not among"},
		"too many records":       {pathAddChunks, make([]byte, maxLogBytes/recordOverheadBytes+1), "more than"},
		"a write before a read":  {pathAppendLog, []byte{0x0a, 2, 1, 1}, "must be read"},
		"a heartbeat of no JSON": {pathHeartbeat, []byte("{"), "JSON"},
	} {
		session := f.takeOver()
		_, _, err := session.post(test.path, test.message)
		require.ErrorContains(t, err, test.expectedError, name)
		require.ErrorIs(t, session.Err(), ErrSessionEnded, name)
	}
	require.Empty(t, f.server.ledger.history.instances)
	require.Empty(t, f.server.failures, "no request stops the signer")
}

func TestAddressFromAFastClockIsReplacedAfterTheCorrection(t *testing.T) {
	f := newFixture(t)
	signAddress := func(sequence uint64) error {
		record := chain.AddressRecord{PublicKey: memberKey.PublicKey(), Sequence: sequence, Address: "host:1"}
		_, _, err := f.takeOver().post(pathSign, record.Message())
		return err
	}
	const clockError = 2 * maxSequenceLead
	f.restart(func() { f.now = f.now.Add(clockError) })
	sequence := uint64(f.now.UnixMilli())
	require.NoError(t, signAddress(sequence))

	f.restart(func() { f.now = f.now.Add(-clockError) })
	require.ErrorContains(t, signAddress(sequence+2), "clock allows")
	require.NoError(t, signAddress(sequence+1))
	require.NoError(t, signAddress(sequence+2))
}

func TestConflictIsRefusedAfterALogResetAndAfterARestart(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	require.NotZero(t, session.Sign(f.newCommitMessage(3, 1, 1)))
	require.NotZero(t, session.SignShare(f.newVoteMessage(4, chain.Notarize, 1)))
	_, err := session.ReadLog()
	require.NoError(t, err)
	require.NoError(t, session.Reset(nil))
	for range 3 {
		require.Zero(t, f.takeOver().Sign(f.newCommitMessage(3, 1, 2)))
		require.Zero(t, f.takeOver().SignShare(f.newVoteMessage(4, chain.Notarize, 2)))
		f.restart(func() {})
	}
	require.NotZero(t, f.takeOver().Sign(f.newCommitMessage(5, 1, 2)))
}

// Without its directory the ledger cannot be written.
func TestOnlyAnUnreservedRoundWritesTheLedger(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	session.loops.Go(session.sendReservations)
	defer session.Close()
	session.Reserve(0, 3)
	require.Eventually(t, func() bool { return len(f.server.ledger.getReserved()) > 0 }, requestTimeout, time.Millisecond)
	require.NoError(t, os.RemoveAll(f.directory))
	require.NotZero(t, session.Sign(f.newCommitMessage(3, 1, 1)))
	require.NotZero(t, session.SignShare(f.newVoteMessage(4, chain.Notarize, 1)))

	for range 2 {
		require.Zero(t, f.takeOver().Sign(f.newCommitMessage(5, 1, 1)))
	}
	require.ErrorIs(t, <-f.server.failures, errDisk)
}

func TestDamagedLedgerStopsTheStart(t *testing.T) {
	f := newFixture(t)
	for content, expectedError := range map[string]string{"{": "is damaged", `{"format_version":2,"reserved":[]}`: "expected 1"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, ledgerFileName), []byte(content), 0o600))
		_, err := openLedger(f.directory, discardLogger)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestNextSessionReadsTheLogAndRevokesThePrevious(t *testing.T) {
	f := newFixture(t)
	first := f.takeOver()
	_, err := first.ReadLog()
	require.NoError(t, err)
	first.Stage([][]byte{[]byte("dropped")})
	require.NoError(t, first.Reset([][]byte{[]byte("a")}))
	first.Stage([][]byte{[]byte("b")})
	require.NoError(t, first.StartSync())
	first.Stage([][]byte{[]byte("c")})
	require.NoError(t, first.Append([][]byte{[]byte("d")}))

	second := f.takeOver()
	for _, path := range []string{
		pathSign, pathSignShare, pathReserve, pathReadLog, pathAppendLog, pathResetLog, pathAddChunks, pathReadFile, pathWriteFile,
	} {
		_, _, err := first.client.post(t.Context(), path, first.id, nil)
		require.ErrorContains(t, err, "another node has taken over", path)
	}
	recovery, err := second.ReadLog()
	require.NoError(t, err)
	require.Equal(t, wal.Recovery{Records: bytes.Fields([]byte("a b c d"))}, recovery)
}

func TestLostLogStaysLostUntilAReset(t *testing.T) {
	f := newFixture(t)
	f.restart(func() { require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "wal"))) })
	for _, isReset := range []bool{false, true} {
		session := f.takeOver()
		recovery, err := session.ReadLog()
		require.NoError(t, err)
		require.True(t, recovery.IsLost)
		if isReset {
			require.NoError(t, session.Reset([][]byte{{1}}))
		}
		require.Equal(t, isReset, session.Append([][]byte{{2}}) == nil)
	}
	require.Empty(t, f.server.failures)
}

func TestLogHasALimit(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	_, err := session.ReadLog()
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPost, pathResetLog, http.NoBody)
	require.NoError(t, err)
	request.Header.Set(sessionHeader, strconv.FormatUint(session.id, 10))
	request.ContentLength = maxLogBytes + 1
	response, err := f.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusForbidden, response.StatusCode)

	f.server.log.size = maxLogBytes - 100 - recordOverheadBytes
	require.NoError(t, session.Append([][]byte{make([]byte, 100)}))
	require.ErrorContains(t, session.Append([][]byte{{1}}), "the limit is")
}
