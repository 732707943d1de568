package client

import (
	"context"

	"github.com/pico-markets/oracle/chain"
)

// checkDescent links the unverified header to trusted through every header in between, and advances the checkpoint along them.
// A separate request for trusted proves less, because a cache or another backend of e may answer it.
func (v *verifier) checkDescent(ctx context.Context, e *endpoint, trusted, header *chain.CertifiedHeader) error {
	for trusted.Round < header.PreviousRound {
		page, err := v.fetchHeaderPage(ctx, e, func(roundCount uint64) (from, to uint64) {
			return trusted.Round + 1, min(trusted.Round+roundCount, header.PreviousRound)
		})
		if err != nil {
			return err
		}
		if err := v.checkChild(ctx, e, trusted, page[0]); err != nil {
			return err
		}
		if err := v.verifyLinkedHeaders(ctx, e, page); err != nil {
			return err
		}
		trusted = page[len(page)-1]
	}
	return v.checkChild(ctx, e, trusted, header)
}

// checkChild returns the *ForkError, or another error, unless the unverified header extends trusted.
func (v *verifier) checkChild(ctx context.Context, e *endpoint, trusted, header *chain.CertifiedHeader) error {
	if chain.CheckSameChain(&trusted.Header, &header.Header) != nil {
		return v.proveContradiction(ctx, e, trusted, header)
	}
	return markUnverifiable(header.CheckParent(&trusted.Header))
}

// verifyLinkedHeaders takes headers whose first extends a verified one. It verifies the last certificate of each committee.
func (v *verifier) verifyLinkedHeaders(ctx context.Context, e *endpoint, headers []*chain.CertifiedHeader) error {
	for index, header := range headers {
		if index > 0 {
			if err := header.CheckParent(&headers[index-1].Header); err != nil {
				return markUnverifiable(err)
			}
		}
		if index < len(headers)-1 && !header.IsHandover() {
			continue
		}
		committee, err := v.loadCommittee(ctx, e, header.CommitteeHash)
		if err != nil {
			return err
		}
		if err := v.verifyHeader(e, committee, header); err != nil {
			return err
		}
	}
	return nil
}
