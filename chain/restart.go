package chain

import (
	"errors"
	"fmt"
)

// RestartHeight is the height at which members agree on a restart, in the scope of the new incarnation.
const RestartHeight = 0

// ErrUncertified is wrapped by the error for a header whose only certificate is that of a restart. Its round is unknown.
var ErrUncertified = errors.New("the base of a restart has no certificate of its own")

// HashRestart returns the block hash of a restart from the header with baseHash.
func HashRestart(baseHash Hash) Hash {
	return newMessage(FormatVersion, "restart").fixed(baseHash[:]).hash()
}

// FollowsRestart reports whether the header's parent is the base of a restart.
func (h *Header) FollowsRestart() bool { return h.Incarnation > h.PreviousRound }

// IsUnknown reports whether round lies in the gap before h, and may have been certified before a restart.
// The other rounds of that gap were skipped.
func (h *Header) IsUnknown(round uint64) bool {
	return h.PreviousRound < round && round < h.Incarnation
}

// Supersedes reports whether h follows a restart that came after earlier. If h does not descend from earlier,
// that restart has truncated the history, and the two are no fork. The caller checks who has certified h.
func (h *Header) Supersedes(earlier *Header) bool { return h.Incarnation > earlier.Round }

// IsCertified reports whether the round has its own certificate, and not only that of a restart.
func (r *Round) IsCertified() bool { return r.Certificate.Kind != Restart }

// VerifyLink is Verify that also accepts the certificate of a restart whose base is h. That proves that the chain
// continues from h, and so a handover, but none of its results.
func (h *Header) VerifyLink(networkID Hash, committee *Committee, certificate *Certificate) error {
	return h.verifyClaim(h.LinkClaim(networkID, committee, certificate))
}

// LinkClaim is FinalityClaim for VerifyLink.
func (h *Header) LinkClaim(networkID Hash, committee *Committee, certificate *Certificate) (Claim, error) {
	if certificate.Kind != Restart {
		return h.FinalityClaim(networkID, committee, certificate)
	}
	if err := h.checkScope(networkID, committee); err != nil {
		return Claim{}, err
	}
	if certificate.Incarnation <= h.Round || certificate.Incarnation > MaxRound {
		return Claim{}, fmt.Errorf("round %d cannot be the base of restart %d", h.Round, certificate.Incarnation)
	}
	finalization := Certificate{Kind: Finalize, View: certificate.View, Signature: certificate.Signature, Signers: certificate.Signers}
	scope := Scope{FormatVersion, networkID, committee.hash, certificate.Incarnation}
	return finalization.Claim(committee, scope, RestartHeight, HashRestart(h.Hash()))
}
