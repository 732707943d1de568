package chain

import (
	"errors"
	"fmt"
)

// SignedVote is one member's vote with its BLS signature.
type SignedVote struct {
	Vote
	Signature BLSSignature `json:"signature"`
}

// Evidence proves that a member signed two conflicting commits, or two conflicting votes, at one height.
type Evidence struct {
	// FormatVersion is 0 in evidence of format 1.
	FormatVersion uint16       `json:"format_version,omitzero"`
	Incarnation   uint64       `json:"incarnation,omitzero"`
	CommitteeHash Hash         `json:"committee_hash"`
	Height        uint64       `json:"height"`
	Member        int          `json:"member_index"`
	Commits       []Commit     `json:"commits,omitempty"`
	Votes         []SignedVote `json:"votes,omitempty"`
}

// Verify checks the conflict and both signatures.
func (e *Evidence) Verify(verifier Verifier, networkID Hash, committee *Committee) error {
	scope := Scope{max(e.FormatVersion, Format1), networkID, committee.hash, e.Incarnation}
	switch {
	case scope.FormatVersion == Format1 && e.Incarnation != 0:
		return fmt.Errorf("evidence of format 1 has incarnation %d", e.Incarnation)
	case e.CommitteeHash != committee.hash || e.Member < 0 || e.Member >= len(committee.Members):
		return fmt.Errorf("evidence names member %d of committee %s, expected one of committee %s", e.Member, e.CommitteeHash,
			committee.hash)
	case len(e.Commits) == 2 && len(e.Votes) == 0 && e.Commits[0].Member == e.Member && e.Commits[0].ConflictsWith(&e.Commits[1]):
		return errors.Join(e.Commits[0].Verify(verifier, scope, committee, e.Height),
			e.Commits[1].Verify(verifier, scope, committee, e.Height))
	case len(e.Votes) == 2 && len(e.Commits) == 0 && e.Votes[0].ConflictsWith(e.Votes[1].Vote):
		for _, vote := range e.Votes {
			if !verifier.VerifyClaims(NewMemberClaim(committee, e.Member, vote.Message(scope, e.Height), vote.Signature)) {
				return fmt.Errorf("%s vote of member %d: %w", vote.Kind, e.Member, ErrInvalidSignature)
			}
		}
		return nil
	default:
		return fmt.Errorf("evidence against member %d holds neither two conflicting commits nor two conflicting votes", e.Member)
	}
}
