package api

import (
	"fmt"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/store"
)

// encodedRound encodes each part of a round once, on first use: a validator whose subscribers
// read the binary form never pays for JSON or the Merkle tree.
type encodedRound struct {
	*chain.Round
	committee *chain.Committee
	// getEntityTags returns weak tags, because nodes hold different certificates.
	getEntityTags func() *[stale + 1][]string
	getFrame      func() []byte
	// getHeaderJSON and getWholeJSON return objects without their closing brace.
	getHeaderJSON   func() []byte
	getWholeJSON    func() []byte
	getTree         func() *chain.ResultTree
	getEncodedWords func() []encodedWord
	// compactAlone needs no base. compactDelta may need the parent's results, and is nil for a round of a range.
	compactAlone, compactDelta *compactRound
	// getPairTable returns the slots of getPairJSON.
	getPairTable func() []atomic.Pointer[[]byte]
	listingsJSON atomic.Pointer[[]byte]
	window       atomic.Pointer[encodedWindow]
	// encoder has the certificate with the late votes.
	encoder atomic.Pointer[evm.Encoder]
	// revision is the store's, from before a cached round was read.
	revision uint64
	// findIndexedPath is nil for a round that many requests share, whose whole tree is cheaper.
	findIndexedPath func(pairIndex int) []chain.Hash
}

func newEncodedRound(round *chain.Round, committee *chain.Committee) *encodedRound {
	e := &encodedRound{
		Round: round, committee: committee, compactAlone: newCompactRound(round, func() []chain.Result { return nil }),
		getEntityTags: sync.OnceValue(func() *[stale + 1][]string {
			hash := round.Header.Hash()
			return &[...][]string{fresh: {fmt.Sprintf(`W/"%x"`, hash[:8])}, stale: {fmt.Sprintf(`W/"%x-stale"`, hash[:8])}}
		}),
		getFrame:      sync.OnceValue(func() []byte { return schema.AppendFrame(nil, schema.FrameRound, round.Encode()) }),
		getHeaderJSON: sync.OnceValue(func() []byte { return encodeOpenObject(chain.NewCertifiedHeader(round)) }),
		getWholeJSON:  sync.OnceValue(func() []byte { return encodeOpenObject(schema.NewRound(round, committee.Pairs)) }),
		getTree: sync.OnceValue(func() *chain.ResultTree {
			return chain.NewResultTree(round.Header.FormatVersion, committee, round.Results)
		}),
		getPairTable: sync.OnceValue(func() []atomic.Pointer[[]byte] { return make([]atomic.Pointer[[]byte], len(committee.Pairs)) }),
	}
	e.getEncodedWords = sync.OnceValue(func() []encodedWord { return encodeWords(e.getTree()) })
	return e
}

// getPairJSON returns a pair's result with its Merkle path, as a JSON object. Concurrent first
// calls may each encode it, with equal results.
func (e *encodedRound) getPairJSON(pairIndex int) []byte {
	slot := &e.getPairTable()[pairIndex]
	if fragment := slot.Load(); fragment != nil {
		return *fragment
	}
	result := schema.NewPairResult(e.committee.Pairs[pairIndex], e.Results[pairIndex])
	if e.Header.FormatVersion == chain.Format1 {
		result.PairIndex, result.PairCount = pairIndex, len(e.Results)
	}
	if e.findIndexedPath != nil {
		result.MerklePath = e.findIndexedPath(pairIndex)
	}
	if result.MerklePath == nil {
		result.MerklePath = e.getTree().Path(pairIndex)
	}
	fragment := encodeJSON(&result)
	slot.Store(&fragment)
	return fragment
}

// encodeParts fills the caches that selected will read.
func (e *encodedRound) encodeParts(selected representation) {
	switch {
	case selected.isCompact(e) && selected.needsMultiproof(e):
		e.getEncodedWords()
		return
	case selected.isCompact(e):
		// A stream of history sends each round but its first against the parent.
		e.selectCoding(e.Header.Height - 2).getFrame()
		return
	case selected.isBinary:
		e.getFrame()
	case selected.pairs == nil:
		e.getWholeJSON()
	default:
		e.getHeaderJSON()
	}
	for _, pair := range selected.pairs {
		if index := e.committee.FindPair(pair); index >= 0 {
			e.getPairJSON(index)
		}
	}
}

// roundCache holds the latest round apart from the others, so that reads of history cannot evict
// it and reading it takes no lock.
type roundCache struct {
	store       *store.Store
	latest      atomic.Pointer[encodedRound]
	latestMutex sync.Mutex
	// capacity is the size of recent for rounds of up to referencePairCount pairs.
	capacity int
	recent   *lru.Cache[uint64, *encodedRound]
}

// getLatest returns nil if the store has no certified round.
func (c *roundCache) getLatest() (*encodedRound, error) {
	if cached := c.latest.Load(); cached.isAt(c.store.GetRevision(), c.store.LatestHeight()) {
		return cached, nil
	}
	c.latestMutex.Lock()
	defer c.latestMutex.Unlock()
	revision, round := c.store.GetRevision(), c.store.LatestCertified()
	if round == nil {
		return nil, nil
	}
	if cached := c.latest.Load(); cached.isAt(revision, round.Header.Height) {
		return cached, nil
	}
	encoded, err := c.addRound(revision, round)
	if err == nil {
		c.latest.Store(encoded)
	}
	return encoded, err
}

func (e *encodedRound) isAt(revision, height uint64) bool {
	return e != nil && e.revision == revision && e.Header.Height == height
}

// loadAtOrAfter returns the first published round from number on. It may read the disk.
func (c *roundCache) loadAtOrAfter(number uint64) (*encodedRound, error) {
	revision := c.store.GetRevision()
	if cached, ok := c.recent.Get(number); ok && cached.revision == revision {
		return cached, nil
	}
	round, err := c.store.RoundAtOrAfter(number)
	if err != nil {
		return nil, err
	}
	return c.addRound(revision, round)
}

// readAtHeight bypasses the cache, which a range would flush, and encodes the selected parts.
func (c *roundCache) readAtHeight(height uint64, selected representation) (*encodedRound, error) {
	round, committee, err := c.readRound(height)
	if err != nil {
		return nil, err
	}
	encoded := newEncodedRound(round, committee)
	if selected.isSmallSelection() {
		encoded.findIndexedPath = func(pairIndex int) []chain.Hash { return c.store.FindMerklePath(round, committee, pairIndex) }
	}
	encoded.encodeParts(selected)
	return encoded, nil
}

func (c *roundCache) readRound(height uint64) (*chain.Round, *chain.Committee, error) {
	round, err := c.store.RoundAtHeight(height)
	if err != nil {
		return nil, nil, err
	}
	committee, err := c.store.GetCommitteeOfRound(&round.Header)
	return round, committee, err
}

// encodeRound returns the cached encoding of round, or a new one.
func (c *roundCache) encodeRound(revision uint64, round *chain.Round) (*encodedRound, error) {
	if cached, _ := c.recent.Peek(round.Header.Round); cached.isAt(revision, round.Header.Height) {
		return cached, nil
	}
	committee, err := c.store.GetCommitteeOfRound(&round.Header)
	if err != nil {
		return nil, err
	}
	encoded := newEncodedRound(round, committee)
	encoded.revision = revision
	c.linkParent(encoded)
	return encoded, nil
}

func (c *roundCache) addRound(revision uint64, round *chain.Round) (*encodedRound, error) {
	encoded, err := c.encodeRound(revision, round)
	if err == nil {
		c.recent.Resize(1 + c.capacity*referencePairCount/max(referencePairCount, len(round.Results)))
		c.recent.Add(round.Header.Round, encoded)
	}
	return encoded, err
}
