package api

import (
	"encoding/base64"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// A selection of up to one pair in multiproofPairRatio gets a multiproof. A larger one would be over twice the size of all
// compact results (journal/compact-stream.md).
const multiproofPairRatio = 128

// acceptsCompact reports whether the client of a stream decodes compact results.
func acceptsCompact(header http.Header) bool {
	return slices.ContainsFunc(header["Accept"], func(value string) bool { return strings.Contains(value, schema.CompactMediaType) })
}

// compactRound encodes the compact results of one round against one base, once for all subscribers.
type compactRound struct {
	getFrame, getBase64 func() []byte
}

// newCompactRound calls getBase on first use. That returns nil, or the results of the parent of round under the same committee.
func newCompactRound(round *chain.Round, getBase func() []chain.Result) *compactRound {
	getResults := sync.OnceValue(func() []byte { return schema.EncodeCompactResults(getBase(), round.Results) })
	return &compactRound{
		getFrame:  sync.OnceValue(func() []byte { return schema.AppendCompactFrame(nil, round, getResults()) }),
		getBase64: sync.OnceValue(func() []byte { return base64.StdEncoding.AppendEncode(nil, getResults()) }),
	}
}

// linkParent adds the coding against the parent of e, which it reads on first use unless it is cached. It must precede the sharing of e.
func (c *roundCache) linkParent(e *encodedRound) {
	var parent *chain.Round
	recent, _ := c.recent.Peek(e.Header.PreviousRound)
	for _, cached := range [...]*encodedRound{recent, c.latest.Load()} {
		if cached.isAt(e.revision, e.Header.Height-2) {
			parent = cached.Round
		}
	}
	e.compactDelta = newCompactRound(e.Round, func() []chain.Result {
		if parent == nil {
			parent, _ = c.store.RoundAtHeight(e.Header.Height - 2) // A coding without a base suits every client.
		}
		if parent == nil || parent.Header.Hash() != e.Header.PreviousHash || parent.Header.CommitteeHash != e.Header.CommitteeHash ||
			parent.Header.FormatVersion == chain.Format1 {
			return nil
		}
		return parent.Results
	})
}

// isCompact reports whether r sends round as compact results or as a multiproof.
func (r representation) isCompact(round *encodedRound) bool {
	return r.acceptsCompact && round.Header.FormatVersion != chain.Format1 && (r.isBinary || round.IsCertified())
}

// needsMultiproof reports whether r selects few enough of the pairs of round.
func (r representation) needsMultiproof(round *encodedRound) bool {
	return r.pairs != nil && len(r.pairs)*multiproofPairRatio <= len(round.Results)
}

// selectCoding returns the smallest coding of round that a client can decode whose last compact results had baseHeight.
func (e *encodedRound) selectCoding(baseHeight uint64) *compactRound {
	if e.compactDelta != nil && baseHeight == e.Header.Height-2 {
		return e.compactDelta
	}
	return e.compactAlone
}

// takeCoding is selectCoding for the round that u sends next.
func (u *subscriber) takeCoding(round *encodedRound) *compactRound {
	coding := round.selectCoding(u.baseHeight)
	u.baseHeight = round.Header.Height
	return coding
}

// getFrame returns the frame of the round that u sends next.
func (u *subscriber) getFrame(round *encodedRound) []byte {
	if u.selected.isCompact(round) {
		return u.takeCoding(round).getFrame()
	}
	return round.getFrame()
}

// writeCompactResults writes the type and the first data line of an event. It reports false, and writes nothing, for a plain event.
func (u *subscriber) writeCompactResults(body *bodyWriter, round *encodedRound) bool {
	if !u.selected.isCompact(round) {
		return false
	}
	if !u.selected.needsMultiproof(round) {
		body.writeText("event: compact\ndata: ")
		body.writeBytes(u.takeCoding(round).getBase64())
		body.writeText("\n")
		return true
	}

	if u.proofCommitteeHash != round.Header.CommitteeHash {
		u.proofCommitteeHash, u.proofIndexes = round.Header.CommitteeHash, round.locateMultiproof(u.selected.pairs)
	}
	if u.proofIndexes == nil {
		return false
	}
	body.writeText("event: multiproof\ndata: ")
	words := round.getEncodedWords()
	for _, index := range u.proofIndexes {
		body.writeBytes(words[index][:])
	}
	body.writeText("\n")
	return true
}

// encodedWord is a word of a multiproof in base64. With its own padding, it is encoded once for all subscribers.
type encodedWord [44]byte

func encodeWords(tree *chain.ResultTree) []encodedWord {
	words := tree.ListWords()
	encoded := make([]encodedWord, len(words))
	for index := range words {
		base64.StdEncoding.Encode(encoded[index][:], words[index][:])
	}
	return encoded
}

// locateMultiproof returns the indexes of the words that prove the listed ones of pairs, or nil if e lists none.
func (e *encodedRound) locateMultiproof(pairs []string) []int32 {
	var pairIDs []int
	for _, pair := range pairs {
		if index := e.committee.FindPair(pair); index >= 0 {
			pairIDs = append(pairIDs, e.committee.PairID(index))
		}
	}
	if pairIDs == nil {
		return nil
	}
	return e.getTree().LocateMultiproof(pairIDs)
}
