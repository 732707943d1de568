package admin

import (
	"context"
	"net/http"
	"net/url"

	"github.com/pico-markets/oracle/api/schema"
)

// StopImpact predicts the rounds that follow a stop of this member, from the reveals of the newest one. Another member is
// ready if it votes, is not fenced, and has stayed connected since it sampled a report that this round counts.
type StopImpact struct {
	Round uint64 `json:"round"`
	// SpareWeight is the weight of the ready members minus a quorum's. The network halts if it is negative.
	SpareWeight int64 `json:"spare_weight"`
	// UnreadyMembers leaves out the members that are to stop.
	UnreadyMembers []string `json:"unready_members"`
	// LostPairs have bounds in Round, which they lack with the reveals of the ready members alone.
	LostPairs []string `json:"lost_pairs"`
	// UncertainPairs would keep their bounds, and lose their firm price.
	UncertainPairs []string `json:"uncertain_pairs"`
	// Signer is nil without a separate signer. The stop of a standby beside a healthy active node has no impact.
	Signer *schema.SignerStatus `json:"signer,omitempty"`
}

// PredictStopImpact assumes that the members called otherNames stop too. It fails if the node has no current round to go by.
func (c *Client) PredictStopImpact(ctx context.Context, otherNames []string) (*StopImpact, error) {
	return fetchJSON[StopImpact](ctx, c, http.MethodGet, "/v1/stop-impact?"+url.Values{"with": otherNames}.Encode(), nil)
}

func (s *Server) serveStopImpact(writer http.ResponseWriter, request *http.Request) {
	impact, err := s.options.PredictStopImpact(request.Context(), request.URL.Query()["with"])
	writeResponse(writer, impact, err)
}
