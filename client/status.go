package client

import (
	"context"
	"net/url"
	"strconv"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/schema"
)

// Uncertified reports of one endpoint.
type (
	// Status describes a node.
	Status = schema.Status
	// StatsReport summarizes the members over a range of rounds.
	StatsReport = schema.StatsReport
	// MemberStats summarizes one member.
	MemberStats = schema.MemberStats
)

// GetStatus returns the uncertified status of the first endpoint that answers for this network.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return tryEndpoints(ctx, c, func(e *endpoint) (*Status, error) { return c.fetchStatus(ctx, e) })
}

func (c *Client) fetchStatus(ctx context.Context, e *endpoint) (*Status, error) {
	status, err := getJSON[Status](ctx, e, "/v1/status")
	if err == nil && status.NetworkID != c.networkID {
		return nil, newUnverifiableError("endpoint has network_id %s, the genesis file has %s", status.NetworkID, c.networkID)
	}
	return status, err
}

// GetMemberStats returns one endpoint's uncertified statistics for the rounds from from to to.
// A to of 0 is the newest round, and a from of 0 selects the 100 rounds up to to.
func (c *Client) GetMemberStats(ctx context.Context, from, to uint64) (*StatsReport, error) {
	query := url.Values{}
	for name, round := range map[string]uint64{"from": from, "to": to} {
		if round != 0 {
			query.Set(name, strconv.FormatUint(round, 10))
		}
	}
	return tryEndpoints(ctx, c, func(e *endpoint) (*StatsReport, error) {
		if _, err := c.fetchStatus(ctx, e); err != nil {
			return nil, err
		}
		return getJSON[StatsReport](ctx, e, "/v1/members/stats?"+query.Encode())
	})
}

// GetEvidence returns one endpoint's verified proofs of equivocation. Nodes hold different ones.
func (c *Client) GetEvidence(ctx context.Context) ([]*chain.Evidence, error) {
	return tryEndpoints(ctx, c, func(e *endpoint) ([]*chain.Evidence, error) {
		list, err := getJSON[schema.EvidenceList](ctx, e, "/v1/evidence")
		if err != nil {
			return nil, err
		}
		for index, evidence := range list.Evidence {
			if evidence == nil {
				return nil, newUnverifiableError("evidence[%d] is null", index)
			}
			committee, err := c.loadCommittee(ctx, e, evidence.CommitteeHash)
			if err != nil {
				return nil, err
			}
			if err := evidence.Verify(chain.StandardVerifier{}, c.networkID, committee); err != nil {
				return nil, markUnverifiable(err)
			}
		}
		return list.Evidence, nil
	})
}
