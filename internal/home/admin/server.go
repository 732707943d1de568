// Package admin is a validator's local control interface: HTTP over a Unix socket that only the
// node's user can reach, and the durable set of committee documents that the operator approves.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/proposals"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	// maxDocumentBytes fits an indented document of chain.MaxMembers and chain.MaxPairs.
	maxDocumentBytes = 8 << 20
	requestTimeout   = time.Minute
)

// Store is the round store. It is called concurrently with the node's protocol loop.
type Store interface {
	replica.History
	LatestHeader() *chain.Header
	PutCommittee(committee *chain.Committee) error
}

// Options are a server's dependencies.
type Options struct {
	HomeDirectory string
	Genesis       *chain.Genesis
	Store         Store
	// Checkpoint, if not nil, names the committees that precede those in Store.
	Checkpoint *trust.Checkpoint
	// InspectFeed explains the last sample.
	InspectFeed func() feed.Inspection
	// SetApprovals receives the whole set, verified and stored: once during Open, and after every
	// change. Calls do not overlap. It passes the set to replica.Machine.SetApprovals.
	SetApprovals func(documents []*chain.Committee)
	// GetReplicaStatus returns a status that follows every earlier SetApprovals, and whose rounds are in Store.
	GetReplicaStatus func(ctx context.Context) (replica.Status, error)
	// Proposals, if not nil, serves the routes of proposals.
	Proposals *proposals.Service
	// WriteFile, if not nil, replaces jsonfile.Write for the approvals.
	WriteFile func(path string, value any, mode fs.FileMode) error
	// FindDuplicate returns Status.DuplicateAddress.
	FindDuplicate func() string
	// AcceptDataLoss calls replica.Machine.AcceptDataLoss.
	AcceptDataLoss func(committeeHash chain.Hash)
	// PredictStopImpact answers Client.PredictStopImpact.
	PredictStopImpact func(ctx context.Context, otherNames []string) (*StopImpact, error)
}

// Server answers Client.
type Server struct {
	options  Options
	listener net.Listener

	// mutex serializes requests.
	mutex     sync.Mutex
	isClosed  bool
	documents []*chain.Committee
}

// rejection marks an error as the request's fault.
type rejection struct{ error }

// Open restores the approvals and binds the socket. The caller must hold the data directory's
// lock, because Open replaces an existing socket, and must then call Serve.
func Open(options Options) (*Server, error) {
	if options.WriteFile == nil {
		options.WriteFile = jsonfile.Write
	}
	s := &Server{options: options}
	if err := s.loadApprovals(); err != nil {
		return nil, err
	}
	var err error
	if s.listener, err = listenSocket(options.HomeDirectory); err != nil {
		return nil, fmt.Errorf("admin socket: %w", err)
	}
	return s, nil
}

// Serve answers requests until ctx is canceled, and then returns nil.
func (s *Server) Serve(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.Handle("GET /v1/status", s.newHandler(func(*http.Request) error { return nil }))
	mux.HandleFunc("GET /v1/feed", s.serveFeed)
	mux.HandleFunc("GET /v1/stop-impact", s.serveStopImpact)
	mux.HandleFunc("POST /v1/data-loss/{hash}", s.serveDataLoss)
	mux.Handle("POST /v1/approvals", s.newHandler(s.handleApprove))
	mux.Handle("DELETE /v1/approvals/{hash}", s.newHandler(s.handleRevoke))
	if s.options.Proposals != nil {
		mux.HandleFunc("GET /v1/proposals", s.serveProposals)
		mux.HandleFunc("POST /v1/proposals/resolve", s.serveProposalDetails)
		mux.Handle("POST /v1/proposals", s.newHandler(s.handleSubmit))
	}
	server := &http.Server{Handler: http.MaxBytesHandler(mux, maxDocumentBytes), ReadTimeout: requestTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx }}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.Serve(s.listener)
	// A change in progress finishes before the caller closes the store.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// newHandler runs action and answers with the status that results.
func (s *Server) newHandler(action func(*http.Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		status, err := s.runAction(action, request)
		writeResponse(writer, status, err)
	}
}

// writeResponse answers with err, or with result if err is nil.
func writeResponse(writer http.ResponseWriter, result any, err error) {
	switch {
	case errors.As(err, new(rejection)), errors.As(err, new(proposals.RejectionError)):
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result) // The client detects a truncated body.
	}
}

func (s *Server) runAction(action func(*http.Request) error, request *http.Request) (status *Status, err error) {
	err = s.runExclusively(func() (err error) {
		if err = action(request); err == nil {
			status, err = s.readStatus(request.Context())
		}
		return err
	})
	return status, err
}

// runExclusively calls action while no other request runs, unless the store may be closed.
func (s *Server) runExclusively(action func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return errors.New("the node is stopping")
	}
	return action()
}

func (s *Server) handleApprove(request *http.Request) error {
	data, err := io.ReadAll(request.Body)
	document := new(chain.Committee)
	if err == nil {
		err = document.UnmarshalJSON(data)
	}
	if err != nil {
		return rejection{fmt.Errorf("committee document: %w", err)}
	}
	if err := s.approveDocument(request.Context(), document); err != nil {
		return err
	}
	s.waitForStatuses(request.Context(), document)
	return nil
}

func (s *Server) handleRevoke(request *http.Request) error {
	var hash chain.Hash
	if err := hash.UnmarshalText([]byte(request.PathValue("hash"))); err != nil {
		return rejection{err}
	}
	if isRevoked, err := s.revokeProposal(hash); isRevoked || err != nil {
		return err
	}
	return s.revokeApproval(request.Context(), hash)
}
