package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const bundleFormatVersion = 1

// Bundle holds everything needed to recompute one round offline from the genesis file. Its file
// format is its JSON encoding.
type Bundle struct {
	FormatVersion int          `json:"format_version"`
	Round         schema.Round `json:"round"`
	// Parent is authenticated by the round's previous_hash.
	Parent     chain.Header      `json:"parent"`
	Transcript schema.Transcript `json:"transcript"`
	// Handovers lead from the genesis committee to the round's, and Committees are their successors.
	Handovers  []chain.CertifiedHeader `json:"handovers"`
	Committees []*chain.Committee      `json:"committees"`
}

// Audit is a round that was recomputed from its signed commits and their reveals.
type Audit struct {
	*Snapshot
	Transcript *chain.Transcript
}

// AuditRound fetches a round with its transcript and recomputes it.
func (c *Client) AuditRound(ctx context.Context, round uint64) (*Audit, error) {
	audit, _, err := c.auditWithParent(ctx, round)
	return audit, err
}

func (c *Client) auditWithParent(ctx context.Context, round uint64) (*Audit, *chain.Header, error) {
	snapshot, err := c.GetRound(ctx, round)
	if err != nil {
		return nil, nil, err
	}
	parent := c.genesis.Header()
	if snapshot.Header.PreviousRound != 0 {
		previous, err := c.GetRound(ctx, snapshot.Header.PreviousRound)
		if err != nil {
			return nil, nil, err
		}
		parent = &previous.Header
	}
	transcript, err := c.GetTranscript(ctx, &snapshot.Header)
	if err != nil {
		return nil, nil, err
	}
	audit, err := recomputeRound(snapshot, parent, transcript)
	return audit, parent, err
}

func recomputeRound(snapshot *Snapshot, parent *chain.Header, transcript *chain.Transcript) (*Audit, error) {
	tip := chain.Tip{Genesis: snapshot.verifier.genesis, Header: parent, Committee: snapshot.Committee}
	if err := tip.Audit(snapshot.round, transcript); err != nil {
		return nil, markUnverifiable(err)
	}
	return &Audit{snapshot, transcript}, nil
}

// ExportBundle audits a round, and returns it with its proofs. If the endpoints have pruned the early
// handovers, the bundle starts at the round's own committee, and its audit needs a checkpoint from that term on.
func (c *Client) ExportBundle(ctx context.Context, round uint64) (*Bundle, error) {
	audit, parent, err := c.auditWithParent(ctx, round)
	if err != nil {
		return nil, err
	}
	unlinked := Bundle{
		FormatVersion: bundleFormatVersion, Round: *schema.NewRound(audit.round, audit.Committee.Pairs), Parent: *parent,
		Transcript: *schema.NewTranscript(audit.Transcript), Handovers: []chain.CertifiedHeader{}, Committees: []*chain.Committee{},
	}

	bundle, err := tryEndpoints(ctx, c, bulkRead, func(ctx context.Context, e *endpoint) (*Bundle, error) {
		// A verifier that starts from genesis requests exactly the proofs that an offline audit needs.
		fresh, err := newVerifier(Options{Genesis: c.genesis, TrustExpiredCheckpoint: true})
		if err != nil {
			return nil, err
		}
		bundle := new(unlinked)
		_, err = fresh.followHandovers(ctx, &bundleRecorder{e, bundle}, &audit.Header)
		return bundle, err
	})
	if errors.Is(err, ErrPruned) && ctx.Err() == nil {
		unlinked.Committees = append(unlinked.Committees, audit.Committee)
		return &unlinked, nil
	}
	return bundle, err
}

// AuditBundle verifies and recomputes a bundle offline. It does not use options.Endpoints, and
// reads but never writes options.CheckpointFile.
func AuditBundle(options Options, bundle *Bundle) (*Audit, error) {
	if bundle.FormatVersion != bundleFormatVersion {
		return nil, fmt.Errorf("bundle has format_version %d, expected %d", bundle.FormatVersion, bundleFormatVersion)
	}
	v, err := newVerifier(options)
	if err != nil {
		return nil, err
	}
	v.trust.file.path = "" // A fork is not saved either.
	snapshot, err := v.verifyDecodedRound(context.Background(), bundle, &bundle.Round)
	if err != nil {
		return nil, err
	}
	transcript, err := bundle.Transcript.ToTranscript()
	if err != nil {
		return nil, markUnverifiable(err)
	}
	return recomputeRound(snapshot, &bundle.Parent, transcript)
}

func (b *Bundle) getCommittee(_ context.Context, hash chain.Hash) (*chain.Committee, error) {
	for _, committee := range b.Committees {
		if committee != nil && committee.Hash() == hash {
			return committee, nil
		}
	}
	return nil, newUnverifiableError("bundle lacks committee %s", hash)
}

func (b *Bundle) getHandovers(_ context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	for index := range b.Handovers {
		if b.Handovers[index].CommitteeHash == committeeHash {
			return b.Handovers[index:], nil
		}
	}
	return nil, newUnverifiableError("no handover leads on from committee %s in the bundle; audit it with a checkpoint from round %d on",
		committeeHash, b.Round.Round)
}

// bundleRecorder adds to a bundle the proofs that it fetches for the bundle's round.
type bundleRecorder struct {
	proofSource
	bundle *Bundle
}

func (r *bundleRecorder) getCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	committee, err := r.proofSource.getCommittee(ctx, hash)
	r.bundle.Committees = append(r.bundle.Committees, committee)
	return committee, err
}

func (r *bundleRecorder) getHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	handovers, err := r.proofSource.getHandovers(ctx, committeeHash)
	handovers = slices.DeleteFunc(handovers, func(handover chain.CertifiedHeader) bool { return handover.Round >= r.bundle.Round.Round })
	r.bundle.Handovers = append(r.bundle.Handovers, handovers...)
	return handovers, err
}
