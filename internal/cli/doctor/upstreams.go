package doctor

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

const maxErrorBytes = 4 << 10

func (e *examination) checkUpstreams(ctx context.Context) Finding {
	// checkNode reports a root of trust that cannot be read.
	nextRound := uint64(1)
	if e.status != nil && e.status.LatestRound > 0 {
		nextRound = e.status.LatestRound + 1
	} else if root, _, err := e.readRoot(); err == nil {
		nextRound = root.Round + 1
	}

	upstreams := e.home.Config.Gateway.Upstreams
	failureCount, failures := summarizeFailures(runProbes(len(upstreams), func(index int) error {
		if _, err := e.fetchStatus(ctx, upstreams[index]); err != nil {
			return err
		}
		return e.checkNextRound(ctx, upstreams[index], nextRound)
	}))

	severity := SeverityOK
	switch {
	case failureCount == len(upstreams):
		severity = SeverityFailure
	case failureCount > 0:
		severity = SeverityWarning
	}
	return newFinding(severity, "%d of %d upstreams can serve this gateway%s", len(upstreams)-failureCount, len(upstreams), failures)
}

// checkNextRound fails if upstream has pruned round. It reads only the error, because the SDK would first verify the chain.
func (e *examination) checkNextRound(ctx context.Context, upstream string, round uint64) error {
	address, err := url.Parse(upstream)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	roundURL := address.JoinPath("v1/rounds", strconv.FormatUint(round, 10))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, roundURL.String(), nil)
	if err != nil {
		return err
	}

	response, err := httpclient.NewClient(httpclient.NewTransport(httpclient.Options{Timeout: e.timeout})).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // An incomplete body has no code.
	if response.StatusCode == http.StatusGone && gjson.GetBytes(body, "error.code").Str != schema.CodeSkipped {
		return fmt.Errorf("%s lacks round %d, which this gateway needs next: add an upstream with that history, "+
			"or move the data directory away and start from a newer checkpoint", address.Redacted(), round)
	}
	return nil
}
