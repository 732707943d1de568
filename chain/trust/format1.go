package trust

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// ErrNoFormat1Proof refuses a round of a retired committee while the network publishes format 1. LinkFormat1Headers can prove it.
var ErrNoFormat1Proof = errors.New("no proof exists until the network publishes format 2")

// LinkFormat1Headers proves header and its successors by their hash links to a round of the checkpoint's next committee, for later
// calls of VerifyHeaders. readHeaders returns one or more unverified headers from a round on. It keeps one hash for each round.
func (v *Verifier) LinkFormat1Headers(
	ctx context.Context, source Source, header *chain.CertifiedHeader, readHeaders func(from uint64) ([]*chain.CertifiedHeader, error),
) error {
	hashes, root := []chain.Hash{header.Hash()}, v.GetCheckpoint()
	for root.IsRetired(header.CommitteeHash) && header.Round < root.Header.Round {
		page, err := readHeaders(header.Round + 1)
		if err != nil {
			return err
		}
		for _, child := range page {
			if err := child.CheckParent(&header.Header); err != nil {
				return MarkUnverifiable(err)
			}
			header, hashes = child, append(hashes, child.Hash())
		}
	}
	if _, err := v.VerifyHeaders(ctx, source, []*chain.CertifiedHeader{header}, Attachments{}); err != nil {
		return err
	}
	for _, hash := range hashes {
		v.linkedHeaders.Store(hash, struct{}{})
	}
	return nil
}

// compareFormat1Root fails if source promptly shows another header in the round of root. Format 1 has no proof of descent,
// and a missing answer passes, because a refused read of history must not stop the latest price.
func (v *Verifier) compareFormat1Root(ctx context.Context, source Source, root *Checkpoint) error {
	requestCtx, cancel := context.WithTimeout(ctx, v.options.Format1CheckTimeout)
	defer cancel()
	header, err := source.GetFirstHeader(requestCtx, root.Header.Round)
	switch {
	case err != nil || header.Hash() == root.Header.Hash():
		return ctx.Err()
	case chain.CheckSameChain(&root.Header, &header.Header) == nil:
		return NewUnverifiableError("answer is for round %d, expected the verified round %d", header.Round, root.Header.Round)
	}
	return v.reportConflict(ctx, source, root, &ForkError{Trusted: *root.GetCertifiedHeader(), Conflicting: *header})
}

// acceptFormat1Header checks an earlier header than root, which has no history root, by the certificate of a
// committee that is still active.
func (v *Verifier) acceptFormat1Header(ctx context.Context, source Source, root *Checkpoint, header *chain.CertifiedHeader) error {
	if _, isLinked := v.linkedHeaders.Load(header.HeaderHash); isLinked {
		return nil
	}
	for _, height := range []uint64{header.Height, header.Height - 2, header.Height + 2} {
		if known, ok := v.format1Headers.Get(height); ok && chain.CheckSameChain(&known.Header, &header.Header) != nil {
			return v.reportConflict(ctx, source, root, &ForkError{Trusted: known, Conflicting: *header})
		}
	}
	if err := root.CheckHeader(&header.Header); err != nil {
		return MarkUnverifiable(err)
	}
	if genesis, next := v.options.Genesis, root.FindTermIndex(header.Round)+1; next < len(root.Terms) {
		retiredAtMs := genesis.SampleTimeMs(root.Terms[next].FirstRound)
		if header.TimestampMs >= retiredAtMs || !v.options.IsExpiredTrusted && genesis.IsStale(retiredAtMs, v.options.Now().UnixMilli()) {
			return fmt.Errorf("%w: the committee of round %d has retired, and %w", ErrUnavailable, header.Round, ErrNoFormat1Proof)
		}
	}
	err := v.VerifyCertificate(ctx, source, header)
	if err == nil && v.IsStale(root) {
		err = source.CrossCheck(ctx, &Advance{From: root, To: root})
	}
	if err == nil {
		v.format1Headers.Add(header.Height, *header)
	}
	return err
}
