package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// ExportBundle audits a round, and returns it with its proofs. If the endpoints have pruned the early
// handovers, the bundle omits all, and its audit needs a checkpoint from the current term on.
func (c *Client) ExportBundle(ctx context.Context, round uint64) (*Bundle, error) {
	return readOneBranch(ctx, c, func() (*Bundle, error) { return c.readBundle(ctx, round) })
}

func (c *Client) readBundle(ctx context.Context, round uint64) (*Bundle, error) {
	audit, err := c.AuditRound(ctx, round)
	if err != nil {
		return nil, err
	}
	_, _ = c.readLatestRound(ctx) // A newer anchor only stays auditable offline for longer.
	anchor := c.trust.GetCheckpoint()
	if !hasHistoryProofs(anchor) || anchor.Header.Round == round {
		return c.completeBundle(ctx, audit, Bundle{})
	}
	proof, err := tryEndpoints(ctx, c, failover.SmallRead, func(ctx context.Context, e *apiclient.Client) (*chain.HistoryProof, error) {
		return c.newSource(e).FindHistoryProof(ctx, &anchor.Header, audit.Header.HistorySize())
	})
	if err := cmp.Or(c.checkTruncation(ctx), err); err != nil {
		return nil, err
	}
	return c.completeBundle(ctx, audit, Bundle{Anchor: anchor.GetCertifiedHeader(), AnchorProof: proof})
}

// ExportOrphan is ExportBundle for an unknown round that was certified before a restart dropped it.
// It fails with ErrPruned if no endpoint holds that round with its transcript.
func (c *Client) ExportOrphan(ctx context.Context, round uint64) (*Bundle, error) {
	if err := checkRoundNumber(round); err != nil {
		return nil, err
	}
	c.prepareRoot(ctx, chain.MaxRound)
	var anchor *Snapshot // The attempts of a bulk read never overlap.
	audit, err := tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) (*Audit, error) {
		snapshots, _, err := c.fetchRange(ctx, e, round, 1)
		if err != nil {
			return nil, err
		}
		if anchor = snapshots[0]; !anchor.Header.IsUnknown(round) {
			return nil, fmt.Errorf("no restart has dropped round %d", round)
		}
		return c.fetchOrphan(ctx, e, round, anchor.Committee)
	})
	if err != nil {
		return nil, err
	}
	return c.completeBundle(ctx, audit, Bundle{Anchor: new(chain.NewCertifiedHeader(anchor.round)), IsOrphan: true})
}

// fetchOrphan returns the audited orphan that committee has certified for round.
func (c *Client) fetchOrphan(ctx context.Context, e *apiclient.Client, round uint64, committee *chain.Committee) (*Audit, error) {
	path := fmt.Sprintf("/v1/orphans?after=%d", round-min(round, schema.MaxHandoverElements))
	list, err := apiclient.GetJSON[schema.OrphanList](ctx, e, path, schema.MaxReportElements)
	if err != nil {
		return nil, err
	}
	errMissing := fmt.Errorf("the orphan of round %d or its transcript is %w or was never received", round, ErrPruned)
	index := slices.IndexFunc(list.Orphans, func(header chain.CertifiedHeader) bool { return header.Round == round })
	if index < 0 {
		return nil, errMissing
	}
	orphan, transcript, err := e.GetRoundWithTranscript(ctx, "/v1/orphans/"+list.Orphans[index].HeaderHash.String(), committee)
	if err != nil || transcript == nil || orphan.Header.Round != round {
		return nil, cmp.Or(err, errMissing)
	}
	if err := orphan.Verify(c.networkID, committee); err != nil {
		return nil, trust.MarkUnverifiable(err)
	}

	snapshot := c.newSnapshot(orphan, orphan.Header.Hash(), committee)
	for _, header := range list.Orphans {
		if header.HeaderHash == orphan.Header.PreviousHash {
			return recomputeRound(snapshot, &header.Header, transcript)
		}
	}
	parent, err := c.fetchOrphanParent(ctx, e, &orphan.Header)
	if err != nil {
		return nil, err
	}
	return recomputeRound(snapshot, parent, transcript)
}

// fetchOrphanParent returns the verified parent of orphan, which is outside the chain unless it is the base of the restart.
func (c *Client) fetchOrphanParent(ctx context.Context, e *apiclient.Client, orphan *chain.Header) (*chain.Header, error) {
	var dropped *chain.Round
	err := e.Get(ctx, "/v1/orphans/"+orphan.PreviousHash.String(), func(response *http.Response) (err error) {
		dropped, err = apiclient.NewFrameReader(response.Body).ReadRound()
		return err
	})
	if err == nil {
		return &dropped.Header, trust.MarkUnverifiable(orphan.CheckParent(&dropped.Header))
	}
	parent, chainErr := c.fetchParent(ctx, e, orphan)
	if errors.Is(chainErr, ErrUnverifiable) {
		// The chain's round of that number is another one, so the endpoint has lost the parent, and has not lied.
		if apiclient.GetErrorCode(err) == schema.CodeNotFound {
			err = ErrPruned
		}
		return nil, fmt.Errorf("the parent %s of the orphan of round %d: %w", orphan.PreviousHash, orphan.Round, err)
	}
	return parent, chainErr
}

// completeBundle adds audit to bundle, whose anchor is set, with the handovers and committees that an audit from genesis needs.
func (c *Client) completeBundle(ctx context.Context, audit *Audit, bundle Bundle) (*Bundle, error) {
	bundle.FormatVersion, bundle.Round = bundleFormatVersion, *schema.NewRound(audit.round, audit.Committee.Pairs)
	bundle.Parent, bundle.Transcript = *audit.parent, *schema.NewTranscript(audit.Transcript)
	bundle.Handovers, bundle.Committees = []chain.CertifiedHeader{}, []*chain.Committee{}
	anchor := cmp.Or(bundle.Anchor, &bundle.Round.CertifiedHeader)

	linked, err := tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) (*Bundle, error) {
		// A verifier that starts from genesis requests exactly the proofs that an offline audit needs.
		options := trust.Options{Genesis: c.genesis, Root: trust.NewGenesisCheckpoint(c.genesis), IsExpiredTrusted: true, Now: c.now}
		recorder := bundleRecorder{c.newSource(e), new(bundle), anchor.Round}
		return recorder.bundle, trust.NewVerifier(options).VerifyUnretired(ctx, recorder, anchor)
	})
	if !errors.Is(err, ErrPruned) || ctx.Err() != nil {
		return linked, err
	}
	committee, err := c.GetCommittee(ctx, anchor.CommitteeHash)
	if err != nil {
		return nil, err
	}
	bundle.Committees = slices.Compact([]*chain.Committee{audit.Committee, committee})
	return &bundle, nil
}

// bundleRecorder adds to a bundle the committees that it fetches, and the handovers before anchorRound.
type bundleRecorder struct {
	source
	bundle      *Bundle
	anchorRound uint64
}

func (r bundleRecorder) GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	committee, err := r.source.GetCommittee(ctx, hash)
	r.bundle.Committees = append(r.bundle.Committees, committee)
	return committee, err
}

func (r bundleRecorder) GetHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	handovers, err := r.source.GetHandovers(ctx, committeeHash)
	for _, handover := range handovers {
		if handover.Round < r.anchorRound {
			r.bundle.Handovers = append(r.bundle.Handovers, handover)
		}
	}
	return handovers, err
}
