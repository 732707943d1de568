package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/chain"
)

// keptHeaderCount bounds the verified headers, other than handovers, that new ones are compared with.
const keptHeaderCount = 1024

// trustStore holds what one client has verified: its checkpoint, which only advances, and recent
// headers, any of which can become one half of the proof of a fork.
type trustStore struct {
	genesis          *chain.Genesis
	now              func() time.Time
	maxAge           time.Duration
	isExpiredTrusted bool
	file             checkpointFile
	committees       *lru.Cache[chain.Hash, *chain.Committee]
	postponedChecks  postponedChecks
	ancestors        atomic.Pointer[ancestorIndex]
	// hasInheritedChecks is set if an earlier process has left postponed checks.
	hasInheritedChecks bool

	current atomic.Pointer[Checkpoint]
	// newestRound exceeds the checkpoint's round if SubscribeAfter has started in a later term.
	newestRound atomic.Uint64
	// earlyRound is the newest round that was verified while it lay in the future, or nil.
	earlyRound atomic.Pointer[roundArrival]
	// minLatencyArrival is that of the round that was verified soonest after its sample time, or nil.
	minLatencyArrival atomic.Pointer[roundArrival]
	// fork is set once, and forked then ends.
	fork       atomic.Pointer[ForkError]
	forked     context.Context
	markForked context.CancelFunc

	mutex sync.Mutex
	// headers are in order of height.
	headers []*chain.CertifiedHeader
	// storedPaths maps the hash of a header whose certificate this process has not verified to the file that held it.
	storedPaths map[chain.Hash]string
}

// roundArrival bounds the true sample time of round and of all earlier rounds.
type roundArrival struct {
	round      uint64
	verifiedAt time.Time
}

// extrapolateTime returns when round arrives with the same latency.
func (a *roundArrival) extrapolateTime(genesis *chain.Genesis, round uint64) time.Time {
	return a.verifiedAt.Add(convertMs(genesis.SampleTimeMs(round) - genesis.SampleTimeMs(a.round)))
}

func newTrustStore(options Options) (*trustStore, error) {
	genesis := options.Genesis
	t := &trustStore{
		genesis: genesis, now: options.Now, file: checkpointFile{options.CheckpointFile, genesis},
		maxAge: cmp.Or(options.MaxCheckpointAge, DefaultMaxCheckpointAge), isExpiredTrusted: options.TrustExpiredCheckpoint,
	}
	t.forked, t.markForked = context.WithCancel(context.Background())
	t.storedPaths = map[chain.Hash]string{}
	t.committees, _ = lru.New[chain.Hash, *chain.Committee](cachedCommitteeCount) // It fails only for a size below 1.
	t.ancestors.Store(newAncestorIndex())
	loaded, fork, err := t.file.load()
	if err != nil {
		return nil, err
	}

	root := &Checkpoint{FormatVersion: checkpointFormatVersion, Header: *genesis.Header(), Terms: []Term{{1, genesis.Committee.Hash()}}}
	if loaded != nil {
		root = &loaded.Checkpoint
	}
	t.current.Store(root)
	t.newestRound.Store(root.Header.Round)
	if loaded != nil {
		// An old genesis file fails only the verified reads, so that such a client can still ask for a status.
		if err := t.checkRoot(nil); err != nil {
			return nil, fmt.Errorf("checkpoint file %s: %w", t.file.path, err)
		}
		pending, err := t.file.loadPending()
		if err != nil {
			return nil, err
		}
		t.markStored(root.getCertifiedHeader(), t.file.path)
		t.insertHeader(root.getCertifiedHeader())
		t.importPending(pending, t.file.getPendingPath())
		t.importPending(loaded.Pending, t.file.path)
		t.recordArrival(root.Header.Round, t.now())
		t.hasInheritedChecks = len(t.exportPending().Headers) > 0
	}
	t.fork.Store(fork)
	return t, nil
}

// getFork returns the *ForkError that has stopped the client, or nil.
func (t *trustStore) getFork() error {
	if fork := t.fork.Load(); fork != nil {
		return fork
	}
	return nil
}

// checkRoot returns why no further header can be verified from the checkpoint, or from the trusted
// header parent if that is newer. parent may be nil.
func (t *trustStore) checkRoot(parent *chain.Header) error {
	if fork := t.getFork(); fork != nil || t.isExpiredTrusted {
		return fork
	}
	root := &t.current.Load().Header
	if parent != nil && parent.Round > root.Round {
		root = parent
	}
	return CheckRootAge(t.genesis, root, t.maxAge, t.now())
}

// acceptHeader records a header whose certificate is valid, unless it contradicts an earlier one.
func (t *trustStore) acceptHeader(source proofSource, header *chain.CertifiedHeader) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current.Load()
	if err := cmp.Or(t.getFork(), markUnverifiable(current.checkCommittee(&header.Header))); err != nil {
		return err
	}
	for trusted := t.findContradiction(&header.Header); trusted != nil; trusted = t.findContradiction(&header.Header) {
		isLinked := t.ancestors.Load().hashes.Contains(header.HeaderHash)
		if !t.hasExpiredKeys(trusted.Round) || t.hasExpiredKeys(header.Round) && !isLinked {
			return t.recordFork(trusted, header)
		}
		// A header that expired keys have forged must not block the terms that are still trusted.
		index, _ := t.findHeight(trusted.Height)
		t.headers = slices.Delete(t.headers, index, index+1)
	}
	if err := current.CheckHeader(&header.Header); err != nil {
		return markUnverifiable(err)
	}
	isNewest := header.Round > current.Header.Round && header.CommitteeHash == current.Header.NextCommitteeHash
	if e, isOnline := source.(*endpoint); isOnline && (isNewest || header.Height == current.Header.Height) {
		// A concurrent read may have advanced the checkpoint since the branch check of e.
		if isNewest && e.shownHeight.Load() != current.Header.Height && header.CheckParent(&current.Header) != nil {
			if err := t.postponedChecks.addHeader(current.getCertifiedHeader()); err != nil {
				return err
			}
		}
		e.recordShown(header.Height)
	}
	t.insertHeader(header)
	now := t.now()
	t.recordArrival(header.Round, now)
	if known := t.minLatencyArrival.Load(); known == nil || now.Before(known.extrapolateTime(t.genesis, header.Round)) {
		t.minLatencyArrival.Store(&roundArrival{header.Round, now})
	}
	t.newestRound.Store(max(t.newestRound.Load(), header.Round))
	if isNewest {
		current = &Checkpoint{checkpointFormatVersion, header.Header, header.Certificate, current.Terms}
		if header.IsHandover() {
			current.Terms = append(slices.Clip(current.Terms), Term{header.Round + 1, header.NextCommitteeHash})
		}
		t.current.Store(current)
		if header.IsHandover() && t.ancestors.Load().isProvisional.Load() {
			t.ancestors.Store(newAncestorIndex())
		}
	}
	return nil
}

// recordArrival keeps the first time at which a round in the future was verified. Its prices are at least that old.
func (t *trustStore) recordArrival(round uint64, verifiedAt time.Time) {
	known := cmp.Or(t.earlyRound.Load(), &roundArrival{})
	isStricter := round > known.round || round == known.round && verifiedAt.UnixMilli() < known.verifiedAt.UnixMilli()
	if isStricter && isInFuture(t.genesis, round, verifiedAt.UnixMilli()) {
		t.earlyRound.Store(&roundArrival{round, verifiedAt})
	}
}

func (t *trustStore) getLoadedCommittee(hash chain.Hash) (committee *chain.Committee, isLoaded bool) {
	if hash == t.genesis.Committee.Hash() {
		return t.genesis.Committee, true
	}
	return t.committees.Get(hash)
}

// addTrustedHeader keeps a header for which the caller vouches, and which has no certificate.
func (t *trustStore) addTrustedHeader(header *chain.Header) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if header.Height > 0 && t.findContradiction(header) == nil {
		t.insertHeader(&chain.CertifiedHeader{Header: *header, HeaderHash: header.Hash()})
	}
}

// hasVerified reports whether this very header and certificate were accepted before.
func (t *trustStore) hasVerified(header *chain.CertifiedHeader) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, isKept := t.findHeight(header.Height)
	return isKept && len(header.Certificate.Signers) > 0 && reflect.DeepEqual(t.headers[index], header)
}

// isContradicted reports whether header would prove a fork if its certificate were valid.
func (t *trustStore) isContradicted(header *chain.Header) bool {
	return t.getContradiction(header) != nil
}

// getContradiction is findContradiction for a caller without the mutex.
func (t *trustStore) getContradiction(header *chain.Header) *chain.CertifiedHeader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findContradiction(header)
}

func (t *trustStore) findHeight(height uint64) (index int, isKept bool) {
	return slices.BinarySearchFunc(t.headers, height, func(kept *chain.CertifiedHeader, height uint64) int {
		return cmp.Compare(kept.Height, height)
	})
}

// findContradiction compares header with its neighbors only, because the kept headers agree with each other.
func (t *trustStore) findContradiction(header *chain.Header) *chain.CertifiedHeader {
	index, _ := t.findHeight(header.Height)
	for _, kept := range t.headers[max(index-1, 0):min(index+1, len(t.headers))] {
		if chain.CheckSameChain(&kept.Header, header) != nil {
			return kept
		}
	}
	return nil
}

func (t *trustStore) insertHeader(header *chain.CertifiedHeader) {
	if _, isKept := t.findHeight(header.Height); isKept {
		return
	}
	if len(t.headers) >= keptHeaderCount+len(t.current.Load().Terms) {
		index := max(0, slices.IndexFunc(t.headers, func(kept *chain.CertifiedHeader) bool { return !kept.IsHandover() }))
		t.headers = slices.Delete(t.headers, index, index+1)
	}
	index, _ := t.findHeight(header.Height)
	// A copy, because header may point into a large response.
	t.headers = slices.Insert(t.headers, index, new(*header))
}

// hasExpiredKeys reports whether the committee of round retired more than maxAge ago.
func (t *trustStore) hasExpiredKeys(round uint64) bool {
	return round < t.current.Load().findTerm(t.genesis.RoundAt(t.now().Add(-t.maxAge).UnixMilli())).FirstRound
}

// recordContradiction takes two certified headers that no chain can hold together.
func (t *trustStore) recordContradiction(trusted, conflicting *chain.CertifiedHeader) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fork := t.getFork(); fork != nil {
		return fork
	}
	return t.recordFork(trusted, conflicting)
}

// recordFork requires the mutex. It stops the client, unless expired keys signed one of the headers:
// nobody relies on those keys any more, so they must not be able to stop the client or its caller.
func (t *trustStore) recordFork(trusted, conflicting *chain.CertifiedHeader) error {
	fork := &ForkError{Trusted: *trusted, Conflicting: *conflicting}
	if round := min(trusted.Round, conflicting.Round); t.hasExpiredKeys(round) {
		return newUnverifiableError("%v, and the committee of round %d retired more than %s ago",
			chain.CheckSameChain(&trusted.Header, &conflicting.Header), round, t.maxAge)
	}
	if err := t.checkStoredHeader(trusted, &conflicting.Header); err != nil {
		return err
	}
	err := t.file.saveFork(fork)
	t.fork.Store(fork)
	t.markForked()
	return errors.Join(fork, err)
}
