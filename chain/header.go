package chain

import (
	"bytes"
	"fmt"
)

// Header is the price block: the certified summary of one round. Headers have even heights, so
// Height/2 counts the published rounds.
type Header struct {
	FormatVersion uint16 `json:"format_version"`
	NetworkID     Hash   `json:"network_id"`
	Height        uint64 `json:"height"`
	Round         uint64 `json:"round"`
	// PreviousRound proves that the rounds between it and Round were skipped.
	PreviousRound uint64 `json:"previous_round"`
	PreviousHash  Hash   `json:"previous_hash"`
	TimestampMs   int64  `json:"timestamp_ms"`
	CommitteeHash Hash   `json:"committee_hash"`
	// NextCommitteeHash alone decides who commits, reveals and signs in the next published round.
	NextCommitteeHash Hash `json:"next_committee_hash"`
	// PendingCommitteeHash is an approved committee whose first round is ActivationRound, or zero.
	PendingCommitteeHash Hash   `json:"pending_committee_hash"`
	ActivationRound      uint64 `json:"activation_round"`
	SealHash             Hash   `json:"seal_hash"`
	// Sealed members committed for Round. Counted members also revealed.
	Sealed  Bitmap `json:"sealed"`
	Counted Bitmap `json:"counted"`
	// Suspected members withheld a reveal, committed for another round, or abstained on a pair
	// that the unsealed weight could have saved from no_price.
	Suspected   Bitmap `json:"suspected"`
	ResultsRoot Hash   `json:"results_root"`
	// Incarnation is the round number of the newest restart, or 0. Format 1 has neither it nor the fields below.
	Incarnation uint64 `json:"incarnation,omitzero"`
	// PreviousTimestampMs is the parent's timestamp, so that one header proves that it is the first after a given time.
	PreviousTimestampMs int64 `json:"previous_timestamp_ms,omitzero"`
	// HistoryRoot is the Merkle root of all earlier headers.
	HistoryRoot Hash `json:"history_root,omitzero"`
}

// Hash identifies the header, and is the block hash that members sign.
// In format 2 it hashes a summary, which is all that a contract needs to verify prices.
func (h *Header) Hash() Hash {
	if !h.hasFormat2Fields() {
		return h.hashBody()
	}
	return newKeccak().hash(h.AppendSummary(newMessage(h.FormatVersion, "header")))
}

func (h *Header) hashBody() Hash { return h.encode(newMessage(h.FormatVersion, "header")).hash() }

// AppendSummary appends the inputs of the outer hash of a header of format 2.
func (h *Header) AppendSummary(data []byte) []byte {
	var flags uint8
	if h.CountsAllSealed() {
		flags |= countsAllSealedFlag
	}
	if h.IsHandover() {
		flags |= handoverFlag
	}
	bodyHash := h.hashBody()
	return encoder(data).uint64(h.Round).int64(h.TimestampMs).int64(h.PreviousTimestampMs).uint8(flags).fixed(h.ResultsRoot[:]).
		fixed(bodyHash[:])
}

// AppendEncoding appends the canonical encoding.
func (h *Header) AppendEncoding(data []byte) []byte { return h.encode(data) }

// The flags of a header's summary.
const (
	countsAllSealedFlag = 1 << iota
	handoverFlag
)

// hasFormat2Fields is also true for a header of format 1 to which JSON has added such a field, so that its hash changes.
func (h *Header) hasFormat2Fields() bool {
	return h.FormatVersion != Format1 || h.Incarnation != 0 || h.PreviousTimestampMs != 0 || !h.HistoryRoot.IsZero()
}

// Scope returns the scope of the round's commits and votes.
func (h *Header) Scope() Scope {
	return Scope{h.FormatVersion, h.NetworkID, h.CommitteeHash, h.Incarnation}
}

// CheckFormat returns an error unless this release reads the header's format. For a newer one it wraps ErrUnsupportedFormat.
func (h *Header) CheckFormat() error { return checkVersion("format_version", h.FormatVersion) }

// CountsAllSealed reports whether a view-0 notarization of h is final: the honest signers froze
// every possible reveal, so the inclusion rule admits no other block at this height.
func (h *Header) CountsAllSealed() bool { return bytes.Equal(h.Counted, h.Sealed) }

// Verify checks that certificate proves h final under committee on the given network. The
// caller must have established that committee is active in h.Round.
func (h *Header) Verify(networkID Hash, committee *Committee, certificate *Certificate) error {
	return h.verifyClaim(h.FinalityClaim(networkID, committee, certificate))
}

func (h *Header) verifyClaim(claim Claim, err error) error {
	if err == nil && !(StandardVerifier{}).VerifyClaims(claim) {
		return fmt.Errorf("certificate of round %d: %w", h.Round, ErrInvalidSignature)
	}
	return err
}

// FinalityClaim checks that certificate is of a kind that proves h final, and returns the signature check that remains.
func (h *Header) FinalityClaim(networkID Hash, committee *Committee, certificate *Certificate) (Claim, error) {
	if err := h.checkScope(networkID, committee); err != nil {
		return Claim{}, err
	}
	isFastFinal := certificate.Kind == Notarize && certificate.View == 0 && h.CountsAllSealed()
	switch {
	case certificate.Kind == Restart:
		return Claim{}, fmt.Errorf("round %d: %w", h.Round, ErrUncertified)
	case certificate.Kind != Finalize && !isFastFinal:
		return Claim{},
			fmt.Errorf("round %d has a %s certificate of view %d, which is not final", h.Round, certificate.Kind, certificate.View)
	}
	return certificate.Claim(committee, h.Scope(), h.Height, h.Hash())
}

func (h *Header) checkScope(networkID Hash, committee *Committee) error {
	switch {
	case h.CheckFormat() != nil:
		return fmt.Errorf("round %d: %w", h.Round, h.CheckFormat())
	case h.NetworkID != networkID:
		return fmt.Errorf("round %d has network_id %s, expected %s", h.Round, h.NetworkID, networkID)
	case h.CommitteeHash != committee.hash:
		return fmt.Errorf("round %d has committee_hash %s, expected %s", h.Round, h.CommitteeHash, committee.hash)
	// Such a header would supersede later rounds, so that none of them could prove a fork.
	case h.Incarnation > h.Round:
		return fmt.Errorf("round %d has incarnation %d, expected at most its round", h.Round, h.Incarnation)
	default:
		return nil
	}
}

// CheckParent checks that h directly follows parent under the committee that parent names.
func (h *Header) CheckParent(parent *Header) error {
	if h.Height != parent.Height+2 || h.PreviousRound != parent.Round || h.Round <= parent.Round || h.PreviousHash != parent.Hash() {
		return fmt.Errorf("round %d at height %d does not extend round %d at height %d", h.Round, h.Height, parent.Round, parent.Height)
	}
	if h.CommitteeHash != parent.NextCommitteeHash {
		return fmt.Errorf("round %d has committee_hash %s, its parent names %s", h.Round, h.CommitteeHash, parent.NextCommitteeHash)
	}
	if h.FormatVersion < parent.FormatVersion {
		return fmt.Errorf("round %d has format_version %d, its parent has %d", h.Round, h.FormatVersion, parent.FormatVersion)
	}
	if h.Incarnation > h.Round || h.Incarnation != parent.Incarnation && !h.FollowsRestart() {
		return fmt.Errorf("round %d has incarnation %d, its parent has %d", h.Round, h.Incarnation, parent.Incarnation)
	}
	return nil
}

func (h *Header) encode(e encoder) encoder {
	e = e.uint16(int(h.FormatVersion)).fixed(h.NetworkID[:]).uint64(h.Height).uint64(h.Round).
		uint64(h.PreviousRound).fixed(h.PreviousHash[:]).int64(h.TimestampMs).
		fixed(h.CommitteeHash[:]).fixed(h.NextCommitteeHash[:]).fixed(h.PendingCommitteeHash[:]).uint64(h.ActivationRound).
		fixed(h.SealHash[:]).bytes(h.Sealed).bytes(h.Counted).bytes(h.Suspected).fixed(h.ResultsRoot[:])
	if h.hasFormat2Fields() {
		e = e.uint64(h.Incarnation).int64(h.PreviousTimestampMs).fixed(h.HistoryRoot[:])
	}
	return e
}

func (h *Header) decode(d *decoder) {
	h.FormatVersion = d.version("format version")
	d.fixed(h.NetworkID[:])
	h.Height, h.Round, h.PreviousRound = d.uint64(), d.uint64(), d.uint64()
	d.fixed(h.PreviousHash[:])
	h.TimestampMs = d.int64()
	d.fixed(h.CommitteeHash[:])
	d.fixed(h.NextCommitteeHash[:])
	d.fixed(h.PendingCommitteeHash[:])
	h.ActivationRound = d.uint64()
	d.fixed(h.SealHash[:])
	h.Sealed, h.Counted, h.Suspected = d.bytes(), d.bytes(), d.bytes()
	d.fixed(h.ResultsRoot[:])
	if h.FormatVersion != Format1 {
		h.Incarnation, h.PreviousTimestampMs = d.uint64(), d.int64()
		d.fixed(h.HistoryRoot[:])
	}
}

// IsHandover reports whether another committee signs the next round.
func (h *Header) IsHandover() bool { return h.NextCommitteeHash != h.CommitteeHash }
