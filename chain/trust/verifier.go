// Package trust decides which headers belong to the chain of a root of trust. It does no I/O: the caller supplies
// unverified documents through a Source, the time through a function, and stores the Checkpoint itself.
package trust

import (
	"cmp"
	"context"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/chain"
)

const (
	cachedCommitteeCount = 16
	cachedHeaderCount    = 4096
)

// Source supplies the unverified documents that relate a header to the checkpoint.
type Source interface {
	GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error)
	// GetHandovers returns the first few consecutive handovers, from the one that the given committee signed on.
	GetHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error)
	// GetFirstHeader returns the header of the first published round from round on.
	GetFirstHeader(ctx context.Context, round uint64) (*chain.CertifiedHeader, error)
	// FindHistoryProof returns the leaf at index under the history root of later.
	FindHistoryProof(ctx context.Context, later *chain.Header, index uint64) (*chain.HistoryProof, error)
	// CrossCheck calls Verifier.CompareAdvance for the reader's other sources, and returns the first ErrRetired or ErrFork.
	CrossCheck(ctx context.Context, advance *Advance) error
}

// Attachments are the unverified proofs that came with an answer. Each is optional, and saves a request.
type Attachments struct {
	// Window ends the history of the answer's last header.
	Window *chain.HistoryWindow
	// Proof places that header in the history of Anchor, an earlier result of Verifier.GetCheckpoint.
	Proof  *chain.HistoryProof
	Anchor *Checkpoint
}

// Options configure a Verifier.
type Options struct {
	Genesis *chain.Genesis
	Root    *Checkpoint
	// MaxAge bounds the age of the checkpoint, unless IsExpiredTrusted is set.
	MaxAge           time.Duration
	IsExpiredTrusted bool
	Now              func() time.Time
	// Format1CheckTimeout bounds the wait for a source's version of a checkpoint of format 1.
	Format1CheckTimeout time.Duration
	// RootName names the origin of Root in the error for a damaged checkpoint.
	RootName string
	// SaveFork stores the proof of a fork before any other caller sees it. It may be nil.
	SaveFork func(*ForkError) error
}

// Verifier holds one reader's checkpoint, which advances only to a header whose proofs are complete. It is safe for concurrent use.
type Verifier struct {
	options Options
	// mutex serializes the writes of checkpoint, fork and truncations.
	mutex       sync.Mutex
	checkpoint  atomic.Pointer[Checkpoint]
	fork        atomic.Pointer[ForkError]
	truncations atomic.Pointer[TruncationLog]

	committees *lru.Cache[chain.Hash, *chain.Committee]
	// totalWeights outlasts committees, so that an attempt after a timeout loads no committee of a verified handover again.
	totalWeights *lru.Cache[chain.Hash, uint64]
	// certificates holds valid certificates by the hash of their header.
	certificates *lru.Cache[chain.Hash, chain.Certificate]
	// certificateMutexes let concurrent callers share one pairing check of a header. The first byte of its hash selects one.
	certificateMutexes [256]sync.Mutex
	// ancestors holds headers of the checkpoint's chain whose results are certified.
	ancestors *lru.Cache[ancestorKey, struct{}]
	// format1Headers holds accepted headers by height, because format 1 shows a fork only between neighbors.
	format1Headers *lru.Cache[uint64, chain.CertifiedHeader]
	// checkpointHeaders holds the earlier checkpoints of the current chain by height.
	checkpointHeaders *lru.Cache[uint64, chain.CertifiedHeader]
	// earlierIncarnations maps an incarnation to an earlier one of its chain.
	earlierIncarnations *lru.Cache[uint64, uint64]
	// linkedHeaders holds the hashes that LinkFormat1Headers has proven.
	linkedHeaders sync.Map
}

// ancestorKey includes the checkpoint's incarnation and format: a restart can drop a header, and format 1 proves no ancestry.
type ancestorKey struct {
	hash          chain.Hash
	incarnation   uint64
	formatVersion uint16
}

func (c *Checkpoint) newAncestorKey(hash chain.Hash) ancestorKey {
	return ancestorKey{hash, c.Header.Incarnation, c.Header.FormatVersion}
}

// NewVerifier returns a verifier whose checkpoint is options.Root.
func NewVerifier(options Options) *Verifier {
	v := &Verifier{options: options}
	// These fail only for a size below 1.
	v.committees, _ = lru.New[chain.Hash, *chain.Committee](cachedCommitteeCount)
	v.totalWeights, _ = lru.New[chain.Hash, uint64](cachedHeaderCount)
	v.certificates, _ = lru.New[chain.Hash, chain.Certificate](cachedHeaderCount)
	v.ancestors, _ = lru.New[ancestorKey, struct{}](cachedHeaderCount)
	v.format1Headers, _ = lru.New[uint64, chain.CertifiedHeader](cachedHeaderCount)
	v.checkpointHeaders, _ = lru.New[uint64, chain.CertifiedHeader](cachedHeaderCount)
	v.earlierIncarnations, _ = lru.New[uint64, uint64](cachedHeaderCount)
	v.truncations.Store(&TruncationLog{})
	v.storeCheckpoint(*options.Root)
	return v
}

// storeCheckpoint requires the mutex. It updates the early round of checkpoint.
func (v *Verifier) storeCheckpoint(checkpoint Checkpoint) {
	genesis, nowMs := v.options.Genesis, v.options.Now().UnixMilli()
	if round := checkpoint.Header.Round; round > checkpoint.EarlyRound.Round && IsInFuture(genesis, round, nowMs) {
		checkpoint.EarlyRound = Arrival{round, nowMs}
	} else if round > checkpoint.EarlyRound.Round && genesis.IsStale(genesis.SampleTimeMs(checkpoint.EarlyRound.Round), nowMs) {
		checkpoint.EarlyRound = Arrival{}
	}
	v.checkpoint.Store(&checkpoint)
}

// IsInFuture reports whether round is scheduled more than one period plus the tolerated clock skew after nowMs.
func IsInFuture(genesis *chain.Genesis, round uint64, nowMs int64) bool {
	return genesis.SampleTimeMs(round)-nowMs > genesis.PeriodMs+genesis.MaxClockSkewMs
}

// GetCheckpoint returns the current checkpoint.
func (v *Verifier) GetCheckpoint() *Checkpoint { return v.checkpoint.Load() }

// CheckRoot returns the *ForkError or ErrCheckpointExpired if no further header can be verified, and else nil.
func (v *Verifier) CheckRoot() error {
	if fork := v.GetFork(); fork != nil || v.options.IsExpiredTrusted {
		return fork
	}
	return CheckRootAge(v.options.Genesis, &v.GetCheckpoint().Header, v.options.MaxAge, v.options.Now())
}

// IsStale reports whether the committee of checkpoint may have retired unnoticed.
func (v *Verifier) IsStale(checkpoint *Checkpoint) bool {
	genesis := v.options.Genesis
	return genesis.IsStale(max(genesis.QuoteTimeMs(&checkpoint.Header), genesis.GenesisTimeMs), v.options.Now().UnixMilli())
}

// IsVerified reports whether a recent call of VerifyHeaders has proven the results of the header with the given hash, and that still holds.
func (v *Verifier) IsVerified(hash chain.Hash) bool {
	_, isKnown := v.ancestors.Get(v.GetCheckpoint().newAncestorKey(hash))
	return isKnown
}

// VerifyHeaders checks that the one or more headers are consecutive and on the chain of the checkpoint, which it advances to the last.
// isCertified is false for the base of a restart without its own certificate, whose results prove nothing.
// It checks only the certificates that these proofs need.
func (v *Verifier) VerifyHeaders(
	ctx context.Context, source Source, headers []*chain.CertifiedHeader, attachments Attachments,
) (isCertified []bool, err error) {
	if err := v.checkLinks(ctx, source, headers); err != nil {
		return nil, err
	}
	root, needsCertificate, err := v.verifyLastHeader(ctx, source, headers, attachments)
	if err := cmp.Or(err, v.GetFork()); err != nil {
		return nil, err
	}

	isCertified = make([]bool, len(headers))
	isProven := root.Header.FormatVersion != chain.Format1 || root.Header.Round == headers[len(headers)-1].Round
	for index := len(headers) - 1; index >= 0; index-- {
		header := headers[index]
		isCertified[index] = header.Certificate.Kind != chain.Restart
		if needsCertificate || !isCertified[index] || root.isUnmarkedBase(header.Round) {
			if err := v.VerifyCertificate(ctx, source, header); err != nil {
				return nil, err
			}
		}
		if isCertified[index] && isProven {
			v.ancestors.Add(root.newAncestorKey(header.HeaderHash), struct{}{})
		}
		needsCertificate = header.FollowsRestart()
	}
	return isCertified, nil
}

// checkLinks checks the form of headers, and that each extends the one before it.
func (v *Verifier) checkLinks(ctx context.Context, source Source, headers []*chain.CertifiedHeader) error {
	if err := v.CheckRoot(); err != nil {
		return err
	}
	for index, header := range headers {
		if err := v.checkForm(header); err != nil {
			return err
		}
		if index == 0 {
			continue
		}
		if err := header.CheckParent(&headers[index-1].Header); err != nil {
			return cmp.Or(v.FindFork(ctx, source, headers[index-1], header), MarkUnverifiable(err))
		}
	}
	return nil
}

func (v *Verifier) checkForm(header *chain.CertifiedHeader) error {
	return MarkUnverifiable(cmp.Or(header.CheckFormat(), v.GetCheckpoint().checkForm(&header.Header), header.CheckHash()))
}

// verifyLastHeader returns a checkpoint whose chain holds the last of the linked headers, and whether only its own certificate
// proves its results.
func (v *Verifier) verifyLastHeader(
	ctx context.Context, source Source, headers []*chain.CertifiedHeader, attachments Attachments,
) (root *Checkpoint, needsCertificate bool, err error) {
	last := headers[len(headers)-1]
	for root = v.GetCheckpoint(); last.Round > root.Header.Round; root = v.GetCheckpoint() {
		advance, err := v.proveDescendant(ctx, source, root, headers, attachments.Window)
		if err != nil {
			return nil, false, err
		}
		// Nodes serve their newest certified round as the latest one, which must not look like a replay.
		if last.Certificate.Kind == chain.Restart || v.replaceCheckpoint(advance) {
			return advance.To, true, nil
		}
	}
	needsCertificate, err = v.proveAncestor(ctx, source, root, last, attachments)
	return root, needsCertificate, err
}

// replaceCheckpoint stores advance.To, unless a concurrent call has advanced the checkpoint beyond advance.From.
func (v *Verifier) replaceCheckpoint(advance *Advance) (isReplaced bool) {
	root, next := advance.From, *advance.To
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.GetCheckpoint().Header.Round != root.Header.Round {
		return false
	}
	if next.Header.FormatVersion == chain.Format1 {
		v.format1Headers.Add(next.Header.Height, *next.GetCertifiedHeader())
	}
	if advance.truncations != nil {
		v.checkpointHeaders.Purge()
	} else if root.Header.Round > 0 {
		v.checkpointHeaders.Add(root.Header.Height, *root.GetCertifiedHeader())
		if next.Header.Incarnation > root.Header.Incarnation {
			v.earlierIncarnations.Add(next.Header.Incarnation, root.Header.Incarnation)
		}
	}
	next.Truncation = v.logTruncation(advance.truncations)
	v.storeCheckpoint(next)
	return true
}

// GetLoadedCommittee returns the document with the given hash if it is in memory, and else nil.
func (v *Verifier) GetLoadedCommittee(hash chain.Hash) *chain.Committee {
	if hash == v.options.Genesis.Committee.Hash() {
		return v.options.Genesis.Committee
	}
	committee, _ := v.committees.Get(hash)
	return committee
}

// AddCommittee keeps a document in memory. It needs no trust, because headers name committees by hash.
func (v *Verifier) AddCommittee(committee *chain.Committee) {
	v.committees.Add(committee.Hash(), committee)
}

// LoadCommittee returns the document with the given hash.
func (v *Verifier) LoadCommittee(ctx context.Context, source Source, hash chain.Hash) (*chain.Committee, error) {
	if committee := v.GetLoadedCommittee(hash); committee != nil {
		return committee, nil
	}
	committee, err := source.GetCommittee(ctx, hash)
	if err != nil {
		return nil, err
	}
	if committee.Hash() != hash {
		return nil, NewUnverifiableError("committee document has hash %s, expected %s", committee.Hash(), hash)
	}
	v.AddCommittee(committee)
	return committee, nil
}

func (v *Verifier) loadTotalWeight(ctx context.Context, source Source, committeeHash chain.Hash) (uint64, error) {
	if totalWeight, isCached := v.totalWeights.Get(committeeHash); isCached {
		return totalWeight, nil
	}
	committee, err := v.LoadCommittee(ctx, source, committeeHash)
	if err != nil {
		return 0, err
	}
	v.totalWeights.Add(committeeHash, committee.TotalWeight())
	return committee.TotalWeight(), nil
}

// VerifyCertificate checks the certificate of header, or of the restart whose base it is, under the committee that header names.
// It does not check that this committee was active.
func (v *Verifier) VerifyCertificate(ctx context.Context, source Source, header *chain.CertifiedHeader) error {
	if err := v.checkForm(header); err != nil || v.hasCertificate(header) {
		return err
	}
	committee, err := v.LoadCommittee(ctx, source, header.CommitteeHash)
	if err != nil {
		return err
	}

	mutex := &v.certificateMutexes[header.HeaderHash[0]]
	mutex.Lock()
	defer mutex.Unlock()
	if v.hasCertificate(header) {
		return nil
	}
	if err := header.VerifyLink(header.NetworkID, committee, &header.Certificate); err != nil {
		return MarkUnverifiable(err)
	}
	v.certificates.Add(header.HeaderHash, header.Certificate)
	return nil
}

func (v *Verifier) hasCertificate(header *chain.CertifiedHeader) bool {
	certificate, isCached := v.certificates.Get(header.HeaderHash)
	return isCached && reflect.DeepEqual(certificate, header.Certificate)
}
