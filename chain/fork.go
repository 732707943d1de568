package chain

import (
	"errors"
	"fmt"
)

// CertifiedHeader is a header with the proof that it is final. Its JSON form is that of the HTTP API.
type CertifiedHeader struct {
	Header
	// HeaderHash is redundant, for readers that do not verify.
	HeaderHash  Hash        `json:"hash"`
	Certificate Certificate `json:"certificate"`
}

// NewCertifiedHeader returns the header and certificate of round.
func NewCertifiedHeader(round *Round) CertifiedHeader {
	return CertifiedHeader{round.Header, round.Header.Hash(), round.Certificate}
}

// CheckHash checks the format version and the redundant hash field.
func (h *CertifiedHeader) CheckHash() error {
	if err := h.CheckFormat(); err != nil {
		return err
	}
	if hash := h.Hash(); hash != h.HeaderHash {
		return fmt.Errorf("round %d has hash %s, its header hashes to %s", h.Round, h.HeaderHash, hash)
	}
	return nil
}

// CheckSameChain returns why no chain can hold both headers of one network, or nil. They may have
// any heights, in either order. An error proves a fork if both certificates are valid, which the
// caller verifies, unless one Supersedes the other. Nil does not prove ancestry, unless the heights are equal or adjacent.
func CheckSameChain(a, b *Header) error {
	if a.Height > b.Height {
		a, b = b, a
	}
	var err error
	switch {
	case a.Height == b.Height:
		if a.Hash() != b.Hash() {
			err = fmt.Errorf("their hashes are %s and %s", a.Hash(), b.Hash())
		}
	case b.Height-a.Height <= 2:
		err = b.CheckParent(a)
	case b.Round <= b.PreviousRound || b.PreviousRound <= a.Round:
		err = fmt.Errorf("the higher one follows round %d", b.PreviousRound)
	case b.PreviousRound-a.Round < (b.Height-a.Height)/2-1:
		err = errors.New("there are more heights than rounds between them")
	case a.Retires(b):
		err = fmt.Errorf("committee %s had handed over", b.CommitteeHash)
	}
	if err != nil {
		return fmt.Errorf("round %d at height %d contradicts round %d at height %d: %w", b.Round, b.Height, a.Round, a.Height, err)
	}
	return nil
}

// Retires reports whether h proves that its own committee, which later names, had handed over
// before later. In format 1, a pending handover happens in the first published round from ActivationRound-1 on.
func (h *Header) Retires(later *Header) bool {
	isPendingDue := later.FormatVersion == Format1 && !h.PendingCommitteeHash.IsZero() && later.PreviousRound+1 >= h.ActivationRound
	return later.Round > h.Round && later.CommitteeHash == h.CommitteeHash && (h.IsHandover() || isPendingDue)
}
