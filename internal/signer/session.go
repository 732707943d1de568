package signer

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// Session is the exclusive use of the key and the log. Any failed request ends it, and none is repeated.
//
// It implements chain.Signer, whose methods return a zero signature after a failure. So the caller must check Err before it
// sends or stores anything that may contain a signature.
type Session struct {
	client *Client
	id     uint64
	ctx    context.Context
	cancel context.CancelCauseFunc
	// handshakeSlots is a semaphore.
	handshakeSlots chan struct{}
	reservations   chan position
	// loops are sendHeartbeats, sendReservations and sendChunks.
	loops, backgroundWrite sync.WaitGroup
	stagedParts            []byte

	queue chunkQueue
	// cacheMutex is held during each request that changes or names chunks, so that cache equals the signer's.
	cacheMutex sync.Mutex
	cache      chunkCache
}

func (c *Client) newSession(id uint64) *Session {
	s := &Session{client: c, id: id, handshakeSlots: make(chan struct{}, maxHandshakeCount), reservations: make(chan position, 1)}
	s.queue.hasBatch, s.cache.ids = wakeup.New(), map[string]uint64{}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// GetID returns a value for p2p.Config.Session.
func (s *Session) GetID() uint64 { return s.id }

// Context ends with the session.
func (s *Session) Context() context.Context { return s.ctx }

// Err is nil while the session lasts.
func (s *Session) Err() error {
	if cause := context.Cause(s.ctx); cause != nil {
		return fmt.Errorf("%w: %w", ErrSessionEnded, cause)
	}
	return nil
}

// Cancel ends the session and its requests. Close must follow.
func (s *Session) Cancel() { s.cancel(nil) }

// Close ends the session, and lets a standby take over at once.
func (s *Session) Close() {
	s.cancel(nil)
	s.loops.Wait()
	s.backgroundWrite.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), leaseTimeout)
	defer cancel()
	state, err := s.client.sendHeartbeat(ctx, heartbeat{SessionID: s.id, IsClosing: true})
	s.client.storeStatus(context.Background(), state, err)
}

func (s *Session) sendHeartbeats(getHealth func() Health) {
	for ctxtime.Sleep(s.ctx, heartbeatInterval) {
		state, err := s.client.sendHeartbeat(s.ctx, heartbeat{Node: s.client.options.Node, SessionID: s.id, Health: getHealth()})
		s.client.storeStatus(s.ctx, state, err)
		if err == nil && state.SessionID != s.id {
			err = errUnknownSession
		}
		if err != nil {
			s.cancel(err)
		}
	}
}

// post ends the session if the request fails.
func (s *Session) post(path string, body []byte) ([]byte, http.Header, error) {
	if err := s.Err(); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	response, header, err := s.client.post(ctx, path, s.id, body)
	if err != nil {
		return nil, nil, s.fail(err)
	}
	return response, header, nil
}

func (s *Session) fail(err error) error {
	s.cancel(err)
	return s.Err()
}

// PublicKey implements chain.Signer.
func (s *Session) PublicKey() chain.MemberKey { return s.client.options.PublicKey }

// Sign implements chain.Signer.
func (s *Session) Sign(message []byte) (signature chain.Signature) {
	if isTLSHandshake(message) {
		s.handshakeSlots <- struct{}{}
		defer func() { <-s.handshakeSlots }()
	}
	s.fetchSignature(pathSign, message, signature[:])
	return signature
}

// SignShare implements chain.Signer.
func (s *Session) SignShare(message []byte) (share chain.Share) {
	s.fetchSignature(pathSignShare, message, share[:])
	return share
}

func (s *Session) fetchSignature(path string, message, destination []byte) {
	signature, _, err := s.post(path, message)
	if err == nil && len(signature) != len(destination) {
		s.cancel(fmt.Errorf("the signature has %d bytes, expected %d", len(signature), len(destination)))
		return
	}
	copy(destination, signature)
}

// Reserve has the signer sync its ledger in the background, which the first signature of the round of height would wait for.
// A restarted signer refuses that round, so it must have a tick quorum: the fence of a later session then covers it.
func (s *Session) Reserve(incarnation, height uint64) {
	select {
	case s.reservations <- position{incarnation, height}:
	default:
	}
}

// sendReservations returns when the session ends.
func (s *Session) sendReservations() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case at := <-s.reservations:
			body, _ := json.Marshal(at)         // Integers always encode.
			_, _, _ = s.post(pathReserve, body) // A failure ends the session.
		}
	}
}

// ReadLog returns what wal.Open finds at the signer. It must precede the writes.
func (s *Session) ReadLog() (recovery wal.Recovery, err error) {
	body, header, err := s.post(pathReadLog, nil)
	if err != nil {
		return recovery, err
	}
	recovery.Reason = header.Get(logLossHeader)
	recovery.IsLost, recovery.IsUnreadable = recovery.Reason != "", header.Get(logUnreadableHeader) == "true"
	if recovery.Records, err = decodeRecords(body); err != nil {
		return recovery, s.fail(err)
	}
	return recovery, nil
}

// Stage is wal.Log.Stage. The methods of the log are not safe for concurrent use.
func (s *Session) Stage(records [][]byte) {
	// A chunk could leave the cache before the write.
	s.stagedParts = new(chunkCache).appendParts(s.stagedParts, records)
}

// StartSync is wal.Log.StartSync at the signer.
func (s *Session) StartSync() error {
	if parts := s.takeStagedParts(); len(parts) > 0 {
		s.backgroundWrite.Go(func() { _, _, _ = s.post(pathAppendLog, parts) }) // A failure ends the session.
	}
	return s.Err()
}

// Append is wal.Log.Append at the signer.
func (s *Session) Append(records [][]byte) error { return s.writeLog(pathAppendLog, records) }

// Reset is wal.Log.Reset at the signer.
func (s *Session) Reset(records [][]byte) error {
	s.stagedParts = nil
	return s.writeLog(pathResetLog, records)
}

func (s *Session) writeLog(path string, records [][]byte) error {
	parts := s.takeStagedParts()
	s.cacheMutex.Lock()
	defer s.cacheMutex.Unlock()
	_, _, err := s.post(path, s.cache.appendParts(parts, records))
	return err
}

// takeStagedParts waits until the log is idle.
func (s *Session) takeStagedParts() (parts []byte) {
	s.backgroundWrite.Wait()
	parts, s.stagedParts = s.stagedParts, nil
	return parts
}
