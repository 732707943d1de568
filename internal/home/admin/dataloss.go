package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/pico-markets/oracle/chain"
)

// Acceptance is the result of Client.AcceptDataLoss.
type Acceptance struct {
	// WasNeeded is false if the node was not waiting for an acceptance, and so has ignored this one.
	WasNeeded   bool   `json:"was_needed"`
	LatestRound uint64 `json:"latest_round"`
}

// AcceptDataLoss lets a validator that has lost its log take part in a restart of the committee committeeHash, which must be its
// current one. Nothing is stored, so no later start, backup or loss inherits the acceptance.
func (c *Client) AcceptDataLoss(ctx context.Context, committeeHash chain.Hash) (*Acceptance, error) {
	return fetchJSON[Acceptance](ctx, c, http.MethodPost, "/v1/data-loss/"+committeeHash.String(), nil)
}

func (s *Server) serveDataLoss(writer http.ResponseWriter, request *http.Request) {
	acceptance, err := s.acceptDataLoss(request.Context(), request.PathValue("hash"))
	writeResponse(writer, acceptance, err)
}

func (s *Server) acceptDataLoss(ctx context.Context, encodedHash string) (*Acceptance, error) {
	var hash chain.Hash
	if err := hash.UnmarshalText([]byte(encodedHash)); err != nil {
		return nil, rejection{err}
	}
	status, err := s.options.GetReplicaStatus(ctx)
	if err != nil {
		return nil, err
	}
	acceptance := &Acceptance{WasNeeded: status.NeedsDataLossAcceptance, LatestRound: s.options.Store.LatestHeader().Round}
	if actual := status.Committee.Hash(); actual != hash {
		return nil, rejection{fmt.Errorf("the committee after round %d, this node's newest, is %s and not %s: "+
			"if the node lacks a handover, fetch it with `oracle restore`", acceptance.LatestRound, actual, hash)}
	}
	if acceptance.WasNeeded {
		s.options.AcceptDataLoss(hash)
	}
	return acceptance, nil
}
