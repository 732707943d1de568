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
}

// Hash identifies the header, and is the block hash that members sign.
func (h *Header) Hash() Hash { return h.encode(newMessage("header")).hash() }

// CountsAllSealed reports whether a view-0 notarization of h is final: the honest signers froze
// every possible reveal, so the inclusion rule admits no other block at this height.
func (h *Header) CountsAllSealed() bool { return bytes.Equal(h.Counted, h.Sealed) }

// Verify checks that certificate proves h final under committee on the given network. The
// caller must have established that committee is active in h.Round.
func (h *Header) Verify(networkID Hash, committee *Committee, certificate *Certificate) error {
	claim, err := h.FinalityClaim(networkID, committee, certificate)
	if err == nil && !(StandardVerifier{}).VerifyClaims(claim) {
		return fmt.Errorf("certificate of round %d: %w", h.Round, ErrInvalidSignature)
	}
	return err
}

// FinalityClaim checks that certificate is of a kind that proves h final, and returns the signature check that remains.
func (h *Header) FinalityClaim(networkID Hash, committee *Committee, certificate *Certificate) (Claim, error) {
	isFastFinal := certificate.Kind == Notarize && certificate.View == 0 && h.CountsAllSealed()
	switch {
	case h.FormatVersion != FormatVersion:
		return Claim{}, fmt.Errorf("round %d has format_version %d, expected %d", h.Round, h.FormatVersion, FormatVersion)
	case h.NetworkID != networkID:
		return Claim{}, fmt.Errorf("round %d has network_id %s, expected %s", h.Round, h.NetworkID, networkID)
	case h.CommitteeHash != committee.hash:
		return Claim{}, fmt.Errorf("round %d has committee_hash %s, expected %s", h.Round, h.CommitteeHash, committee.hash)
	case certificate.Kind != Finalize && !isFastFinal:
		return Claim{},
			fmt.Errorf("round %d has a %s certificate of view %d, which is not final", h.Round, certificate.Kind, certificate.View)
	}
	return certificate.Claim(committee, networkID, h.Height, h.Hash())
}

// CheckParent checks that h directly follows parent under the committee that parent names.
func (h *Header) CheckParent(parent *Header) error {
	if h.Height != parent.Height+2 || h.PreviousRound != parent.Round || h.Round <= parent.Round || h.PreviousHash != parent.Hash() {
		return fmt.Errorf("round %d at height %d does not extend round %d at height %d", h.Round, h.Height, parent.Round, parent.Height)
	}
	if h.CommitteeHash != parent.NextCommitteeHash {
		return fmt.Errorf("round %d has committee_hash %s, its parent names %s", h.Round, h.CommitteeHash, parent.NextCommitteeHash)
	}
	return nil
}

func (h *Header) encode(e encoder) encoder {
	return e.uint16(int(h.FormatVersion)).fixed(h.NetworkID[:]).uint64(h.Height).uint64(h.Round).
		uint64(h.PreviousRound).fixed(h.PreviousHash[:]).int64(h.TimestampMs).
		fixed(h.CommitteeHash[:]).fixed(h.NextCommitteeHash[:]).fixed(h.PendingCommitteeHash[:]).uint64(h.ActivationRound).
		fixed(h.SealHash[:]).bytes(h.Sealed).bytes(h.Counted).bytes(h.Suspected).fixed(h.ResultsRoot[:])
}

func (h *Header) decode(d *decoder) {
	d.expectVersion()
	h.FormatVersion = FormatVersion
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
}

// IsHandover reports whether another committee signs the next round.
func (h *Header) IsHandover() bool { return h.NextCommitteeHash != h.CommitteeHash }
