package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// bundleFormatVersion 2 adds the anchor to version 1.
const bundleFormatVersion = 2

// Bundle holds everything needed to recompute one round offline. Its file format is its JSON encoding.
type Bundle struct {
	FormatVersion int          `json:"format_version"`
	Round         schema.Round `json:"round"`
	// Parent is authenticated by the round's previous_hash.
	Parent     chain.Header      `json:"parent"`
	Transcript schema.Transcript `json:"transcript"`
	// Anchor is a later header, and AnchorProof places the round in its history. Both are nil if the exporter had no such header.
	Anchor      *chain.CertifiedHeader `json:"anchor,omitempty"`
	AnchorProof *chain.HistoryProof    `json:"anchor_proof,omitempty"`
	// IsOrphan marks a certified round that a restart has dropped. Anchor is then the first header after that restart.
	IsOrphan bool `json:"is_orphan,omitempty"`
	// Handovers lead from the genesis committee to that of Anchor or else the round, and Committees are their successors.
	Handovers  []chain.CertifiedHeader `json:"handovers"`
	Committees []*chain.Committee      `json:"committees"`
}

// Audit is a round that was recomputed from its signed commits and their reveals.
type Audit struct {
	*Snapshot
	Transcript *chain.Transcript
	// IsOrphan means that the round was certified, but that a restart has dropped it from the chain.
	IsOrphan bool
	// HasRetiredSigners marks an orphan whose committee has retired. No history holds an orphan, so leaked keys could forge it.
	HasRetiredSigners bool

	parent *chain.Header
}

// AuditRound fetches a round with its transcript and recomputes it.
func (c *Client) AuditRound(ctx context.Context, round uint64) (*Audit, error) {
	snapshot, err := c.GetRound(ctx, round)
	if err != nil {
		return nil, err
	}
	parent, err := tryEndpoints(ctx, c, failover.SmallRead, func(ctx context.Context, e *apiclient.Client) (*chain.Header, error) {
		return c.fetchParent(ctx, e, &snapshot.Header)
	})
	if err != nil {
		return nil, err
	}
	transcript, err := c.GetTranscript(ctx, &snapshot.Header)
	if err != nil {
		return nil, err
	}
	return recomputeRound(snapshot, parent, transcript)
}

// fetchParent returns the header of the chain that previous_hash of header names.
func (c *Client) fetchParent(ctx context.Context, e *apiclient.Client, header *chain.Header) (*chain.Header, error) {
	if header.PreviousRound == 0 {
		return c.genesis.Header(), nil
	}
	parent, err := e.GetFirstHeader(ctx, header.PreviousRound)
	if err != nil {
		return nil, err
	}
	return &parent.Header, trust.MarkUnverifiable(header.CheckParent(&parent.Header))
}

func recomputeRound(snapshot *Snapshot, parent *chain.Header, transcript *chain.Transcript) (*Audit, error) {
	tip := chain.Tip{Genesis: snapshot.client.genesis, Header: parent, Committee: snapshot.Committee}
	if err := tip.Audit(snapshot.round, transcript); err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	return &Audit{Snapshot: snapshot, Transcript: transcript, parent: parent}, nil
}

// AuditBundle verifies and recomputes a bundle. It reads but never writes options.CheckpointFile. It first advances that
// checkpoint from any options.Endpoints, and fails if none of them answers. It needs one proof from them if the checkpoint shows that
// every signer of the bundle has retired, or a restart that may have dropped the round.
func AuditBundle(options Options, bundle *Bundle) (*Audit, error) {
	if bundle.FormatVersion < 1 || bundle.FormatVersion > bundleFormatVersion {
		return nil, fmt.Errorf("bundle has format_version %d, expected 1 to %d: %w",
			bundle.FormatVersion, bundleFormatVersion, ErrUnsupportedFormat)
	}
	c, err := newClient(options, false)
	if err != nil {
		return nil, err
	}
	defer c.Close()

	ctx := context.Background()
	round, committee, err := c.decodeRound(ctx, bundleSource{bundle}, &bundle.Round)
	if err := cmp.Or(c.trust.CheckRoot(), err); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.verifyBundleHeader(ctx, bundle), trust.MarkUnverifiable(round.Verify(c.networkID, committee))); err != nil {
		return nil, err
	}
	transcript, err := bundle.Transcript.ToTranscript()
	if err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	audit, err := recomputeRound(c.newSnapshot(round, bundle.Round.HeaderHash, committee), &bundle.Parent, transcript)
	if err == nil {
		audit.IsOrphan = bundle.IsOrphan
		audit.HasRetiredSigners = bundle.IsOrphan && c.trust.GetCheckpoint().IsRetired(committee.Hash())
	}
	return audit, err
}

// verifyBundleHeader checks that the round of bundle does not rest on retired keys alone, and that no later restart has dropped it.
func (c *Client) verifyBundleHeader(ctx context.Context, bundle *Bundle) error {
	if len(c.pool.Endpoints) > 0 {
		// The old checkpoint may precede the retirement or restart that the endpoints would show.
		if _, err := c.readLatestRound(ctx); err != nil {
			return fmt.Errorf("cannot advance the checkpoint; omit the endpoints (--url) to audit offline: %w", err)
		}
	}
	header, root := &bundle.Round.CertifiedHeader, c.trust.GetCheckpoint()
	anchor := cmp.Or(bundle.Anchor, header)
	switch {
	case bundle.IsOrphan && (!anchor.IsUnknown(header.Round) || anchor.CommitteeHash != header.CommitteeHash):
		return trust.NewUnverifiableError("the anchor, round %d, does not follow a restart that dropped round %d",
			anchor.Round, header.Round)
	case !bundle.IsOrphan && anchor != header:
		if _, err := anchor.VerifyAncestor(&header.Header, *cmp.Or(bundle.AnchorProof, &chain.HistoryProof{})); err != nil {
			return trust.MarkUnverifiable(err)
		}
	}
	var err error
	mayBeDropped := !bundle.IsOrphan && root.Header.Supersedes(&anchor.Header)
	if !mayBeDropped {
		if err = c.trust.VerifyUnretired(ctx, bundleSource{bundle}, anchor); !errors.Is(err, trust.ErrRetired) {
			return err
		}
	}
	if bundle.IsOrphan {
		header = anchor
	}

	verifyHeader := func(ctx context.Context, source trust.Source, header *chain.CertifiedHeader) ([]bool, error) {
		return c.trust.VerifyHeaders(ctx, source, []*chain.CertifiedHeader{header}, trust.Attachments{})
	}
	switch {
	case len(c.pool.Endpoints) > 0:
		_, err = tryEndpoints(ctx, c, failover.SmallRead, func(ctx context.Context, e *apiclient.Client) ([]bool, error) {
			return verifyHeader(ctx, c.newSource(e), header)
		})
	case hasHistoryProofs(root):
		if _, err = verifyHeader(ctx, bundleSource{bundle}, anchor); mayBeDropped && err != nil {
			err = trust.NewUnverifiableError("restart %d may have dropped round %d, %s", root.Header.Incarnation, header.Round, proofAdvice)
		}
	default:
		// No proof exists under a checkpoint of format 1.
		err = trust.MarkUnverifiable(root.CheckHeader(&header.Header))
		if !root.HasCommittee(header.CommitteeHash) {
			err = trust.NewUnverifiableError("no handover leads to committee %s of round %d", header.CommitteeHash, header.Round)
		}
	}
	return err
}

// bundleSource supplies the proofs that a bundle holds.
type bundleSource struct{ *Bundle }

const proofAdvice = "so the audit needs an endpoint (--url) for a proof against the checkpoint"

var errBundleNeedsProof = fmt.Errorf("%w, %s", trust.ErrRetired, proofAdvice)

func (b bundleSource) GetCommittee(_ context.Context, hash chain.Hash) (*chain.Committee, error) {
	for _, committee := range b.Committees {
		if committee != nil && committee.Hash() == hash {
			return committee, nil
		}
	}
	return nil, trust.NewUnverifiableError("bundle lacks committee %s", hash)
}

func (b bundleSource) GetHandovers(_ context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	for index := range b.Handovers {
		if b.Handovers[index].CommitteeHash == committeeHash {
			return b.Handovers[index:], nil
		}
	}
	return nil, trust.NewUnverifiableError(
		"no handover leads on from committee %s in the bundle; audit it with a checkpoint from round %d on", committeeHash, b.Round.Round)
}

func (bundleSource) GetFirstHeader(context.Context, uint64) (*chain.CertifiedHeader, error) {
	return nil, errBundleNeedsProof
}

func (bundleSource) FindHistoryProof(context.Context, *chain.Header, uint64) (*chain.HistoryProof, error) {
	return nil, errBundleNeedsProof
}

func (bundleSource) CrossCheck(context.Context, *trust.Advance) error { return nil }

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
			return nil, fmt.Errorf("transcript of round %d is %w or was never received; ask a gateway, which backfills transcripts",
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
