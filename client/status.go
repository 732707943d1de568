package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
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
	return tryEndpoints(ctx, c, failover.SmallRead, c.fetchStatus)
}

func (c *Client) fetchStatus(ctx context.Context, e *apiclient.Client) (*Status, error) {
	status, err := e.GetStatus(ctx)
	if err == nil && status.NetworkID != c.networkID {
		return nil, trust.NewUnverifiableError("endpoint has network_id %s, the genesis file has %s", status.NetworkID, c.networkID)
	}
	return status, err
}

// GetMemberStats returns one endpoint's uncertified statistics for the rounds from from to to.
// A to of 0 is the newest round, and a from of 0 selects the 100 rounds up to to.
func (c *Client) GetMemberStats(ctx context.Context, from, to uint64) (*StatsReport, error) {
	if to != 0 && from > to {
		return nil, fmt.Errorf("from is %d, expected at most to, which is %d", from, to)
	}
	query := url.Values{}
	for name, round := range map[string]uint64{"from": from, "to": to} {
		if round != 0 {
			query.Set(name, strconv.FormatUint(round, 10))
		}
	}
	return tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) (*StatsReport, error) {
		if _, err := c.fetchStatus(ctx, e); err != nil {
			return nil, err
		}
		report, err := apiclient.GetJSON[StatsReport](ctx, e, "/v1/members/stats?"+query.Encode(), schema.MaxReportElements)
		if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == schema.CodeBadRequest {
			// The endpoint is available. Its limit is its own, so the next one may accept the range.
			return nil, fmt.Errorf("the endpoint refuses the range of rounds: %w", refusal)
		}
		return report, err
	})
}

// GetEvidence returns one endpoint's verified proofs of equivocation; nodes hold different ones.
// A proof that a filter rejects is dropped before it is verified.
func (c *Client) GetEvidence(ctx context.Context, filters ...func(*chain.Evidence) bool) ([]*chain.Evidence, error) {
	return tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) ([]*chain.Evidence, error) {
		list, err := apiclient.GetJSON[schema.EvidenceList](ctx, e, "/v1/evidence", schema.MaxEvidenceElements)
		if err != nil {
			return nil, err
		}
		proofs := list.Evidence
		if slices.Contains(proofs, nil) {
			return nil, trust.NewUnverifiableError("evidence holds null")
		}
		for _, isAccepted := range filters {
			proofs = slices.DeleteFunc(proofs, func(evidence *chain.Evidence) bool { return !isAccepted(evidence) })
		}
		for _, evidence := range proofs {
			if err := c.verifyEvidence(ctx, e, evidence); err != nil {
				return nil, err
			}
		}
		return proofs, nil
	})
}

// verifyEvidence requires a committee that has been active, because anyone can invent another.
func (c *Client) verifyEvidence(ctx context.Context, e *apiclient.Client, evidence *chain.Evidence) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if !c.trust.GetCheckpoint().HasCommittee(evidence.CommitteeHash) {
		if _, _, err := c.fetchLatestRound(ctx, e); err != nil {
			return err
		}
		if !c.trust.GetCheckpoint().HasCommittee(evidence.CommitteeHash) {
			return trust.NewUnverifiableError("evidence names committee %s, which has never been active", evidence.CommitteeHash)
		}
	}
	committee, err := c.trust.LoadCommittee(ctx, c.newSource(e), evidence.CommitteeHash)
	if err != nil {
		return err
	}
	return trust.MarkUnverifiable(evidence.Verify(chain.StandardVerifier{}, c.networkID, committee))
}
