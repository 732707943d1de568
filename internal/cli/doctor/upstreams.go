package doctor

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
)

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
	node, err := apiclient.New(upstream, apiclient.Options{Timeout: e.timeout})
	if err != nil {
		return err
	}
	defer node.CloseIdleConnections()
	if _, err := node.GetFirstHeader(ctx, round); errors.Is(err, trust.ErrPruned) {
		return fmt.Errorf("%s lacks round %d, which this gateway needs next: add an upstream with that history, "+
			"or move the data directory away and start from a newer checkpoint", node.Name(), round)
	} else if _, hasNoResponse := errors.AsType[*url.Error](err); hasNoResponse {
		return err
	}
	return nil
}
