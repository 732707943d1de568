package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// GetTranscript returns the verified seal and counted reveals of a verified round, or ErrPruned.
func (c *Client) GetTranscript(ctx context.Context, header *chain.Header) (*chain.Transcript, error) {
	return tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) (*chain.Transcript, error) {
		committee, err := c.trust.LoadCommittee(ctx, c.newSource(e), header.CommitteeHash)
		if err != nil {
			return nil, err
		}
		_, transcript, err := e.GetRoundWithTranscript(ctx, apiclient.FormatRangePath(header.Round, 1)+"&transcripts=true", committee)
		switch {
		case err != nil:
			return nil, err
		case transcript == nil:
			return nil, fmt.Errorf("transcript of round %d is %w or was never received; ask a gateway, which backfills and keeps transcripts",
				header.Round, ErrPruned)
		}
		return transcript, trust.MarkUnverifiable(transcript.Verify(header, committee))
	})
}

// GetTranscripts is GetTranscript for each of the trusted headers. With an error, the transcripts that no endpoint supplied
// are nil; if it matches ErrPruned and not ErrUnavailable, no endpoint has them.
func (c *Client) GetTranscripts(ctx context.Context, headers []*chain.Header) ([]*chain.Transcript, error) {
	transcripts, failures := make([]*chain.Transcript, len(headers)), make([]error, len(headers))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(failover.MaxBulkReads)
	for index, header := range headers {
		reads.Go(func() error {
			transcripts[index], failures[index] = c.GetTranscript(ctx, header)
			if errors.Is(failures[index], ErrPruned) && !errors.Is(failures[index], ErrUnavailable) {
				return nil
			}
			return failures[index]
		})
	}
	err := reads.Wait()
	return transcripts, cmp.Or(err, cmp.Or(failures...))
}
