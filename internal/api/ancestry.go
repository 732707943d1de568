package api

import (
	"context"
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// cacheBriefly applies to a history tree, whose size gets another root if a restart truncates the chain.
var cacheBriefly = []string{"public, max-age=1"}

// encodedWindow is the history window of one round. Both parts are empty of hashes if the node has none.
type encodedWindow struct {
	// field is JSON text that follows other fields.
	field, frame []byte
}

var missingWindow = &encodedWindow{frame: schema.AppendFrame(nil, schema.FrameHistory, nil)}

// loadWindow returns the last leaves under the history_root of round. Missing hashes never refuse a latest value.
func (s *Server) loadWindow(round *encodedRound) *encodedWindow {
	if cached := round.window.Load(); cached != nil {
		return cached
	}
	size := round.Header.HistorySize()
	if round.Header.FormatVersion == chain.Format1 || size == 0 {
		return missingWindow
	}
	count := int(min(size, schema.WindowLeafCount))
	window, err := s.store.ReadHistoryWindow(size, count)
	if err != nil {
		return missingWindow
	}
	encoded := &encodedWindow{encodeField("history", &window), schema.AppendFrame(nil, schema.FrameHistory, window.Encode())}
	if len(window.Leaves) == count {
		round.window.Store(encoded)
	}
	return encoded
}

func encodeField(name string, value any) []byte {
	return append([]byte(`,"`+name+`":`), encodeJSON(value)...)
}

// encodeWindow returns the part of a latest value or stream event that answers proof=true, or nil.
func (s *Server) encodeWindow(round *encodedRound, selected representation) []byte {
	switch {
	case !selected.withProof:
		return nil
	case selected.isBinary:
		return s.loadWindow(round).frame
	default:
		return s.loadWindow(round).field
	}
}

// encodeHistoryProof returns the JSON field that answers tree_size for header, or nil if this node cannot prove it in that tree.
func (s *Server) encodeHistoryProof(ctx context.Context, header *chain.Header, selected representation) (field []byte) {
	if selected.treeSize <= header.HistorySize() {
		return nil
	}
	// After an error, the client requests the proof from another node.
	_ = s.workers.RunStep(ctx, func() error {
		proof, err := s.store.ProveHistory(selected.treeSize, header.HistorySize())
		if err == nil {
			field = encodeField("history_proof", &proof)
		}
		return err
	})
	return field
}

func (s *Server) serveHistoryProof(w http.ResponseWriter, r *request) error {
	treeSize := r.parseInteger("tree_size", r.PathValue("tree_size"), 1, chain.MaxRound-1)
	index := r.parseInteger("index", r.PathValue("index"), 0, max(treeSize, 1)-1)
	return respondWithStep(w, r, s, cacheBriefly, func() (chain.HistoryProof, error) { return s.store.ProveHistory(treeSize, index) })
}

func (s *Server) serveHistoryLeaves(w http.ResponseWriter, r *request) error {
	end := r.parseInteger("to", r.query.Get("to"), 1, chain.MaxRound-1)
	count := int(min(end, r.getInteger("limit", 1, chain.MaxWindowLeaves, chain.MaxWindowLeaves)))
	return respondWithStep(w, r, s, cacheBriefly, func() (chain.HistoryWindow, error) { return s.store.ReadHistoryWindow(end, count) })
}

// respondWithStep runs read as one worker step, and writes its result as JSON. It first returns any error in the parameters.
func respondWithStep[T any](w http.ResponseWriter, r *request, s *Server, cacheControl []string, read func() (T, error)) error {
	if r.err != nil {
		return r.err
	}
	var body []byte
	err := s.workers.RunStep(r.Context(), func() error {
		value, err := read()
		if err == nil {
			body = encodeJSON(&value)
		}
		return err
	})
	if err == nil {
		writeBody(w, contentJSON, cacheControl, body)
	}
	return err
}
