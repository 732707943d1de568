package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// maxPageBytes of rounds end a page.
const maxPageBytes = 8 << 20

// Source fetches unverified data, which the caller checks against its store. A client could not do
// that: it rejects the rounds of another branch, and needs every handover since its own root of trust.
type Source struct {
	BaseURL    string
	HTTPClient *http.Client
}

// FetchRounds returns 1 to limit rounds, which should be the published ones from round from on.
// After a timeout or an abort, it returns those that have arrived.
func (s Source) FetchRounds(ctx context.Context, from uint64, limit int) ([]*chain.Round, error) {
	var rounds []*chain.Round
	err := s.Fetch(ctx, fmt.Sprintf("/v1/rounds?format=binary&from=%d&limit=%d", from, limit), func(body io.Reader) error {
		var payload bytes.Buffer
		for byteCount := 0; len(rounds) < limit && byteCount < maxPageBytes; byteCount += payload.Len() {
			err := schema.ReadFrame(body, &payload, schema.FrameRound, schema.MaxRoundBytes)
			if errors.Is(err, io.EOF) {
				break
			}
			if err != nil {
				return err
			}
			round, err := chain.DecodeRound(payload.Bytes())
			if err != nil {
				return err
			}
			rounds = append(rounds, round)
		}
		return nil
	})
	if len(rounds) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("round %d is %w", from, client.ErrNotPublished))
	}
	return rounds, nil
}

// FetchJSON decodes the response for path into value, within the bounds of schema.Decode.
func (s Source) FetchJSON(ctx context.Context, path string, value any, maxElements int) error {
	return s.Fetch(ctx, path, func(body io.Reader) error { return schema.Decode(body, value, maxElements) })
}

// Fetch passes the response for path to read, within the request timeout. A refusal is a *schema.Error.
func (s Source) Fetch(ctx context.Context, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(s.BaseURL, "/")+path, nil)
	if err != nil {
		return err
	}
	response, err := s.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()

	if response.StatusCode == http.StatusOK {
		return read(response.Body)
	}
	var refusal schema.ErrorResponse
	err = schema.Decode(response.Body, &refusal, 0)
	if err != nil || refusal.Error == nil {
		return fmt.Errorf("GET %s has status %d", path, response.StatusCode)
	}
	return fmt.Errorf("GET %s: %w", path, refusal.Error)
}

func hasRefusalCode(err error, code string) bool {
	refusal, ok := errors.AsType[*schema.Error](err)
	return ok && refusal.Code == code
}
