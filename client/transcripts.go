package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// transcriptsPerRequest keeps one response, about 200 KB a round, within the request timeout.
const transcriptsPerRequest = 16

// GetTranscript returns the verified seal and counted reveals of a verified round, or ErrPruned.
func (c *Client) GetTranscript(ctx context.Context, header *chain.Header) (*chain.Transcript, error) {
	transcripts, err := c.GetTranscripts(ctx, []*chain.Header{header})
	return transcripts[0], err
}

// GetTranscripts returns one verified transcript per header. The headers must be trusted and in
// increasing order, and consecutive ones share requests. With an error, the transcripts that no
// endpoint supplied are nil; if it matches ErrPruned and not ErrUnavailable, no endpoint has them.
func (c *Client) GetTranscripts(ctx context.Context, headers []*chain.Header) ([]*chain.Transcript, error) {
	transcripts := make([]*chain.Transcript, len(headers))
	var failure error
	for start := 0; start < len(headers); start += transcriptsPerRequest {
		end := min(start+transcriptsPerRequest, len(headers))
		_, err := tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) (struct{}, error) {
			return struct{}{}, c.fetchMissingTranscripts(ctx, e, headers[start:end], transcripts[start:end])
		})
		if err != nil && (!errors.Is(err, ErrPruned) || errors.Is(err, ErrUnavailable)) {
			return transcripts, errors.Join(failure, err)
		}
		failure = cmp.Or(failure, err)
	}
	return transcripts, failure
}

// fetchMissingTranscripts fills the nil transcripts, with one request for each run of consecutive headers.
func (c *Client) fetchMissingTranscripts(
	ctx context.Context, e *apiclient.Client, headers []*chain.Header, transcripts []*chain.Transcript,
) error {
	var firstStoredRound uint64
	for start := 0; start < len(headers); {
		end := start + 1
		if transcripts[start] == nil && headers[start].Round >= firstStoredRound {
			for end < len(headers) && transcripts[end] == nil && headers[end].PreviousRound == headers[end-1].Round {
				end++
			}
			err := c.fetchTranscripts(ctx, e, headers[start:end], transcripts[start:end])
			if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == schema.CodePruned && refusal.NextRound != 0 {
				firstStoredRound, end = refusal.NextRound, start+1
			} else if err != nil {
				return err
			}
		}
		start = end
	}

	if index := slices.Index(transcripts, nil); index >= 0 {
		return fmt.Errorf("transcript of round %d is %w or was never received; ask a gateway, which backfills and keeps transcripts",
			headers[index].Round, ErrPruned)
	}
	return nil
}

// fetchTranscripts fills transcripts with those that e has for the consecutive headers.
func (c *Client) fetchTranscripts(
	ctx context.Context, e *apiclient.Client, headers []*chain.Header, transcripts []*chain.Transcript,
) error {
	// A request while the response is open would need a second connection.
	committees := make([]*chain.Committee, len(headers))
	for index, header := range headers {
		committee, err := c.trust.LoadCommittee(ctx, c.newSource(e), header.CommitteeHash)
		if err != nil {
			return err
		}
		committees[index] = committee
	}
	return e.Get(ctx, apiclient.FormatRangePath(headers[0].Round, len(headers))+"&transcripts=true", func(response *http.Response) error {
		frames := apiclient.NewFrameReader(response.Body)
		for index, header := range headers {
			committee := committees[index]
			if _, err := frames.ReadRound(); errors.Is(err, io.EOF) {
				return apiclient.MarkUnavailable(fmt.Errorf("round %d is %w", header.Round, ErrNotPublished))
			} else if err != nil {
				return err
			}
			transcript, err := frames.ReadTranscript(committee)
			if transcript != nil {
				err = trust.MarkUnverifiable(transcript.Verify(header, committee))
			}
			if err != nil {
				return err
			}
			transcripts[index] = transcript
		}
		frames.WaitForEnd()
		return nil
	})
}
