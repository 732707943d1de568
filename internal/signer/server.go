package signer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
)

const (
	maxConnectionCount = 256
	// maxNodeBytes fits a DNS name and a port.
	maxNodeBytes = 261
	// horizonMargin, and four times max_clock_skew, exceed a node's own horizon on any clock within the allowed skew.
	horizonMargin = time.Minute
)

var errUnknownSession = errors.New("another node has taken over, or the signer has restarted")

// Options are the dependencies of a Server.
type Options struct {
	Key     *chain.PrivateKey
	Genesis *chain.Genesis
	// DataDirectory exists, and the caller holds its lock.
	DataDirectory string
	Logger        *slog.Logger
	// Now reads the clock of the lease and of the horizon.
	Now func() time.Time
}

// Server answers Client.
type Server struct {
	options   Options
	networkID chain.Hash
	lease     *lease
	ledger    *ledger
	log       nodeLog
	transfer  logTransfer
	// addressMutex guards the file sequenceFileName.
	addressMutex sync.Mutex
	// failures receives the first error of the disk.
	failures       chan error
	refusalWarning rate.Sometimes
}

// Open loads the ledger. The caller must call Close.
func Open(options Options) (*Server, error) {
	signatures, err := openLedger(options.DataDirectory, options.Logger)
	if err != nil {
		return nil, err
	}
	return &Server{
		options: options, networkID: options.Genesis.NetworkID(), lease: newLease(options.Now(), options.Logger), ledger: signatures,
		log: nodeLog{dataDirectory: options.DataDirectory}, failures: make(chan error, 1),
		refusalWarning: rate.Sometimes{Interval: time.Second},
	}, nil
}

// Close ends the session, and releases the files.
func (s *Server) Close() error {
	s.lease.close()
	s.ledger.close()
	return s.log.close()
}

// Serve answers the connections of listener, which authenticates them. It returns nil once ctx ends, and an error if the disk fails.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: s.newHandler(), MaxHeaderBytes: maxMessageBytes, ReadHeaderTimeout: heartbeatTimeout, ReadTimeout: requestTimeout,
		WriteTimeout: requestTimeout, IdleTimeout: 2 * idleTimeout,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	result := make(chan error, 1)
	go func() { result <- server.Serve(netutil.LimitListener(listener, maxConnectionCount)) }()
	select {
	case <-ctx.Done():
		return nil
	case err := <-s.failures:
		return err
	case err := <-result:
		return err
	}
}

// exchange is one request, with the context of its session.
type exchange struct {
	session context.Context
	writer  http.ResponseWriter
	request *http.Request
}

func (e *exchange) readMessage() ([]byte, error) {
	return io.ReadAll(http.MaxBytesReader(e.writer, e.request.Body, maxMessageBytes))
}

func (e *exchange) readJSON(value any) error {
	body, err := e.readMessage()
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

func (s *Server) newHandler() http.Handler {
	mux := http.NewServeMux()
	for path, handle := range map[string]func(*exchange) ([]byte, error){
		pathHeartbeat: s.handleHeartbeat, pathSign: s.handleSign, pathSignShare: s.handleSignShare, pathReserve: s.handleReserve,
		pathReadLog: s.handleTransfer, pathAppendLog: s.handleTransfer, pathResetLog: s.handleTransfer, pathAddChunks: s.handleTransfer,
		pathReadFile: s.handleTransfer, pathWriteFile: s.handleTransfer,
	} {
		mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
			sessionID, _ := strconv.ParseUint(request.Header.Get(sessionHeader), 10, 64) // No session has the ID 0.
			e := &exchange{s.lease.findSession(sessionID), writer, request}
			body, err := []byte(nil), errUnknownSession
			if e.session != nil || path == pathHeartbeat {
				body, err = handle(e)
			}
			s.writeResponse(writer, body, err)
		})
	}
	return mux
}

func (s *Server) writeResponse(writer http.ResponseWriter, body []byte, err error) {
	switch {
	case err == nil:
		_, _ = writer.Write(body) // The node detects a truncated body.
	case errors.Is(err, errUnknownSession):
		http.Error(writer, err.Error(), http.StatusConflict)
	case errors.Is(err, errDisk):
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		select {
		case s.failures <- err:
		default:
		}
	default:
		s.refusalWarning.Do(func() { s.options.Logger.Error("refused a request", "error", err) })
		http.Error(writer, err.Error(), http.StatusForbidden)
	}
}

func (s *Server) handleHeartbeat(e *exchange) ([]byte, error) {
	var request heartbeat
	if err := e.readJSON(&request); err != nil {
		return nil, err
	}
	if key := s.options.Key.PublicKey(); request.PublicKey != key || request.NetworkID != s.networkID {
		return nil, fmt.Errorf("the signer has key %s in network %s, and the node expects %s in %s",
			key, s.networkID, request.PublicKey, request.NetworkID)
	}
	isUnprintable := func(character rune) bool { return character <= ' ' || character > '~' }
	if len(request.Node) > maxNodeBytes || strings.ContainsFunc(request.Node, isUnprintable) {
		return nil, fmt.Errorf("node is %.80q, expected up to %d printable ASCII characters", request.Node, maxNodeBytes)
	}
	return json.Marshal(s.lease.receiveHeartbeat(&request, s.options.Now()))
}

// handleSign returns the Ed25519 signature of a TLS handshake, an address record or a commit.
func (s *Server) handleSign(e *exchange) ([]byte, error) {
	message, err := e.readMessage()
	if err != nil {
		return nil, err
	}
	switch record, isAddress := parseAddress(message, s.options.Key.PublicKey()); {
	case isTLSHandshake(message):
	case isAddress:
		if err := s.admitAddress(record.Sequence); err != nil {
			return nil, err
		}
	default:
		if err := s.admitStatement(message, false); err != nil {
			return nil, err
		}
	}
	signature := s.options.Key.Sign(message)
	return signature[:], nil
}

// handleSignShare returns the BLS signature of a vote.
func (s *Server) handleSignShare(e *exchange) ([]byte, error) {
	message, err := e.readMessage()
	if err == nil {
		err = s.admitStatement(message, true)
	}
	// An honest node can ask for such an endorsement, and must keep its session. Its peers discard the invalid share.
	if errors.Is(err, errEndorsed) {
		s.refusalWarning.Do(func() { s.options.Logger.Warn("refused an endorsement", "error", err) })
		return make([]byte, len(chain.Share{})), nil
	}
	if err != nil {
		return nil, err
	}
	share := s.options.Key.SignShare(message)
	return share[:], nil
}

// admitStatement returns nil if message is a vote or a commit, as isVote says, that may be signed now.
func (s *Server) admitStatement(message []byte, isVote bool) error {
	parsed, err := parseStatement(message)
	if err != nil || isVote != (parsed.vote != nil) {
		return errUnknownMessage
	}
	if parsed.scope.NetworkID != s.networkID {
		return fmt.Errorf("the message has network ID %s, the signer's genesis has %s", parsed.scope.NetworkID, s.networkID)
	}
	round := parsed.getPosition().getMinRound()
	if !isVote {
		round = max(round, parsed.commit.Round)
	}
	if err := s.checkHorizon(round); err != nil {
		return err
	}
	return s.ledger.admitStatement(parsed)
}

// handleReserve syncs the ledger ahead of a round's signatures.
func (s *Server) handleReserve(e *exchange) ([]byte, error) {
	var at position
	if err := e.readJSON(&at); err != nil {
		return nil, err
	}
	if err := s.checkHorizon(at.getMinRound()); err != nil {
		return nil, err
	}
	return nil, s.ledger.reserveRound(at)
}

// checkHorizon limits how far a faulty node can move the ledger beyond the chain.
func (s *Server) checkHorizon(round uint64) error {
	genesis := s.options.Genesis
	if horizon := genesis.RoundAt(s.options.Now().Add(horizonMargin).UnixMilli() + 4*genesis.MaxClockSkewMs); round > horizon {
		return fmt.Errorf("the request belongs to round %d or later, and the signer's clock allows up to %d", round, horizon)
	}
	return nil
}
