package apiclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
)

// latencyMargin exceeds the jitter of a healthy link.
const latencyMargin = 10 * time.Millisecond

// ErrEmptyRange is the answer to a range that starts after the node's latest round.
var ErrEmptyRange = fmt.Errorf("the round is %w", trust.ErrNotPublished)

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (*schema.Status, error) {
	return GetJSON[schema.Status](ctx, c, "/v1/status", schema.MaxReportElements)
}

// GetCommittee returns the document with the given hash, which authenticates it.
func (c *Client) GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	// Committee.UnmarshalJSON would copy the body three times to check its syntax.
	document, err := GetJSON[chain.CommitteeDocument](ctx, c, "/v1/committees/"+hash.String(), schema.MaxCommitteeElements)
	if err != nil {
		return nil, err
	}
	committee, err := chain.NewCommittee(*document)
	if err == nil && committee.Hash() != hash {
		err = fmt.Errorf("committee document has hash %s, expected %s", committee.Hash(), hash)
	}
	return committee, trust.MarkUnverifiable(err)
}

// GetHandovers returns one page of consecutive handovers, from the one that the given committee signed on.
func (c *Client) GetHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	list, err := GetJSON[schema.HandoverList](ctx, c, "/v1/handovers?committee="+committeeHash.String(), schema.MaxHandoverElements)
	return list.Handovers, err
}

// GetCertificate returns an unverified certificate of round, with the late votes that the node can get.
func (c *Client) GetCertificate(ctx context.Context, round uint64) (*chain.Certificate, error) {
	return GetJSON[chain.Certificate](ctx, c, fmt.Sprintf("/v1/rounds/%d/certificate", round), 0)
}

// GetHistoryProof returns the leaf at index in the history of treeSize leaves, with its path.
func (c *Client) GetHistoryProof(ctx context.Context, treeSize, index uint64) (*chain.HistoryProof, error) {
	return GetJSON[chain.HistoryProof](ctx, c, fmt.Sprintf("/v1/history/%d/%d", treeSize, index), chain.MaxFrontierLength)
}

// FormatRangePath returns the path of up to limit binary rounds from round from on.
func FormatRangePath(from uint64, limit int) string {
	return fmt.Sprintf("/v1/rounds?format=binary&from=%d&limit=%d", from, limit)
}

// GetRange is GetRounds for FormatRangePath.
func (c *Client) GetRange(ctx context.Context, from uint64, limit int) ([]*chain.Round, error) {
	return c.GetRounds(ctx, FormatRangePath(from, limit), limit)
}

// GetRounds returns the 1 to limit rounds of a binary response. Beside an error, it returns those that arrived before it.
func (c *Client) GetRounds(ctx context.Context, path string, limit int) (rounds []*chain.Round, err error) {
	err = c.Get(ctx, path, func(response *http.Response) error {
		rounds, err = NewFrameReader(response.Body).readRounds(limit)
		return err
	})
	return rounds, err
}

// GetRoundWithTranscript returns the round of committee at path, and its transcript or nil.
func (c *Client) GetRoundWithTranscript(
	ctx context.Context, path string, committee *chain.Committee,
) (round *chain.Round, transcript *chain.Transcript, err error) {
	err = c.Get(ctx, path, func(response *http.Response) error {
		frames := NewFrameReader(response.Body)
		defer frames.WaitForEnd()
		if round, err = frames.ReadRound(); err == nil {
			transcript, err = frames.ReadTranscript(committee)
		}
		return err
	})
	return round, transcript, err
}

// GetFirstHeader returns the header of the first published round from round on.
func (c *Client) GetFirstHeader(ctx context.Context, round uint64) (*chain.CertifiedHeader, error) {
	rounds, err := c.GetRounds(ctx, fmt.Sprintf("/v1/rounds/%d?format=binary", round), 1)
	if code := GetErrorCode(err); code == schema.CodeSkipped || code == schema.CodeUnknown {
		rounds, err = c.GetRange(ctx, round, 1)
	}
	if GetErrorCode(err) != "" {
		// A node keeps the first header of each restart, also if it lacks that round.
		list, listErr := GetJSON[schema.RestartList](ctx, c, fmt.Sprintf("/v1/restarts?after=%d", round), schema.MaxHandoverElements)
		if listErr == nil && len(list.Restarts) > 0 && trust.CheckFirstRound(&list.Restarts[0].Header, round) == nil {
			return &list.Restarts[0], nil
		}
	}
	if err != nil {
		return nil, err
	}
	return new(chain.NewCertifiedHeader(rounds[0])), nil
}

// GetPairRounds returns 1 to limit rounds with the result of pair, from where query says.
func (c *Client) GetPairRounds(ctx context.Context, pair, query string, limit int) ([]schema.Round, error) {
	path := fmt.Sprintf("/v1/rounds?pairs=%s&limit=%d&%s", pair, limit, query)
	list, err := GetJSON[schema.RoundList](ctx, c, path, limit*schema.MaxPairRoundElements)
	switch {
	case err != nil:
		return nil, err
	case len(list.Rounds) == 0:
		return nil, ErrEmptyRange
	case len(list.Rounds) > limit:
		return nil, trust.NewUnverifiableError("response has more than %d rounds", limit)
	}
	return list.Rounds, nil
}

// OpenStream streams the rounds from round from on, or from the latest round if from is 0, until ctx ends. The caller closes it.
func (c *Client) OpenStream(ctx context.Context, from uint64) (*FrameReader, error) {
	path := streamPath + "?format=binary"
	if from != 0 {
		path += fmt.Sprintf("&from=%d", from)
	}
	response, err := c.sendRequest(ctx, c.streamClient, path, "") //nolint:bodyclose // FrameReader.Close closes it.
	if err != nil {
		return nil, err
	}
	return NewFrameReader(response.Body), nil
}

// LatestAnswer is a node's latest round.
type LatestAnswer struct {
	Round *chain.Round
	// Window is nil unless it was requested and the node has it.
	Window *chain.HistoryWindow
	// IsFlaggedStale is the node's unsigned opinion.
	IsFlaggedStale bool

	entityTag  string
	receivedAt time.Time
	latency    time.Duration
}

// GetLatestRound returns the latest round. A node of a release without format 2 refuses withProof.
func (c *Client) GetLatestRound(ctx context.Context, withProof bool) (*LatestAnswer, error) {
	answer, start, path := *cmp.Or(c.latest.Load(), &LatestAnswer{}), time.Now(), "/v1/rounds/latest?format=binary"
	if withProof {
		path += "&proof=true"
	}
	err := c.getIfModified(ctx, path, answer.entityTag, func(response *http.Response) (err error) {
		if response.StatusCode == http.StatusNotModified {
			return nil
		}
		frames := NewFrameReader(response.Body)
		if answer.Window, err = frames.readWindow(); err != nil {
			return err
		}
		rounds, err := frames.readRounds(1)
		if err != nil {
			return err
		}
		answer.Round, answer.entityTag = rounds[0], response.Header.Get("ETag")
		answer.IsFlaggedStale = response.Header.Get(schema.StaleHeader) == "true"
		return nil
	})
	answer.receivedAt, answer.latency = time.Now(), time.Since(start)
	return &answer, err
}

// CacheLatestRound makes later requests conditional on answer, which the caller has verified.
func (c *Client) CacheLatestRound(answer *LatestAnswer) { c.latest.Store(answer) }

// PredictLatestLatency returns the time after which a request for the latest round is late, if the
// previous one was answered just now, and else the longest duration. Under such load, one lost packet would delay every read.
func (c *Client) PredictLatestLatency() time.Duration {
	if previous := c.latest.Load(); previous != nil && time.Since(previous.receivedAt) < latencyMargin {
		return previous.latency + latencyMargin
	}
	return math.MaxInt64
}
