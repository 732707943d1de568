package chain

import (
	"fmt"
	"slices"
)

// Audit recomputes round, the successor of t, from transcript. The caller verifies the certificate.
// If t has no history, the round's own frontier and last priced rounds count as inputs.
func (t *Tip) Audit(round *Round, transcript *Transcript) error {
	if err := round.Header.CheckParent(t.Header); err != nil {
		return err
	}
	if err := transcript.Verify(&round.Header, t.Committee); err != nil {
		return err
	}
	if err := round.CheckResults(t.Committee); err != nil {
		return err
	}
	t = t.prepareAudit(round)
	for index := range transcript.Seal.Commits {
		if err := t.VerifyCommit(StandardVerifier{}, &transcript.Seal.Commits[index]); err != nil {
			return err
		}
	}
	seal, err := t.BuildSeal(transcript.Seal.Commits)
	if err != nil {
		return err
	}
	recomputed := t.BuildRound(seal, transcript.Reveals)
	if recomputed.Header.Hash() != round.Header.Hash() || !slices.Equal(recomputed.Results, round.Results) {
		return fmt.Errorf("round %d has hash %s, its commits and reveals give %s or other results", round.Header.Round,
			round.Header.Hash(), recomputed.Header.Hash())
	}
	return nil
}

// prepareAudit returns the tip that builds in the format and incarnation of round, whose results are checked.
func (t *Tip) prepareAudit(round *Round) *Tip {
	if round.Header.FormatVersion == Format1 {
		return t.ContinueFormat1()
	}
	prepared := *t
	prepared.Incarnation = round.Header.Incarnation
	if !t.HasHistory() {
		prepared.History = &TipHistory{Frontier: round.Frontier, includesTip: true}
		for _, result := range round.Results {
			prepared.History.LastPricedRounds = append(prepared.History.LastPricedRounds, result.LastPricedRound)
		}
	}
	return &prepared
}
