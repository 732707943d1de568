package admin

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/pico-markets/oracle/internal/feed"
)

// GetFeed returns the validator's last sample, for the current and pending pairs.
func (c *Client) GetFeed(ctx context.Context) (*feed.Inspection, error) {
	inspection, err := fetchJSON[feed.Inspection](ctx, c, http.MethodGet, "/v1/feed", nil)
	if err != nil {
		return nil, err
	}
	// A validator before release 0.3.0 sends only prices, and every price is an estimate.
	for index, status := range inspection.Pairs {
		if !status.HasEstimate() {
			inspection.Pairs[index].Estimate = status.Price
		}
	}
	return inspection, nil
}

func (s *Server) serveFeed(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(s.options.InspectFeed()) // The client detects a truncated body.
}
