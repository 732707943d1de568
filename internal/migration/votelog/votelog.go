// Package votelog reads the vote log of a release that signed in format 1. It is safety code: it has no clock and no I/O, and
// `oracle-sim mutate` checks it with the tests of package signing, which replay every recorded write of two releases.
package votelog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Obligations is what the votes in a log of format 1 require of their member in format 2.
type Obligations struct {
	// IsClosed means that the member may have voted after the tip. It then signs nothing more in that instance, so that the
	// instance cannot be decided in both formats.
	IsClosed bool
	// IsLost means that the log lacks votes of the member, or cannot prove them.
	IsLost bool
	// Ballot is the highest one that the member's votes may have certified, or nil. A restart makes its round the base.
	Ballot *wire.BallotProof
}

// ReadObligations converts records, the log of a member whose stored rounds end at tip. start is the last start record among them,
// or nil. The log must have format 1 or be unused, and an unused log has no obligations.
func ReadObligations(records []*wire.Record, start *wire.Record, tip *chain.Tip, verifier chain.Verifier) Obligations {
	sealHeight := tip.SealHeight()
	if max(start.GetHeight(), start.GetStart().GetLostBelowHeight()) > sealHeight {
		return Obligations{IsClosed: true, IsLost: true}
	}

	old := format1Round{tip: tip.ContinueFormat1(), verifier: verifier}
	for _, record := range records {
		switch record.GetHeight() {
		case sealHeight:
			old.sealRecords = append(old.sealRecords, record)
		case sealHeight + 1:
			old.priceRecords = append(old.priceRecords, record)
		}
	}
	hasVoted := slices.ContainsFunc(slices.Concat(old.sealRecords, old.priceRecords), func(record *wire.Record) bool {
		return record.GetVote() != nil
	})

	ballots, ok := old.listBallots()
	obligations := Obligations{IsClosed: hasVoted, IsLost: !ok}
	if len(ballots) > 0 {
		obligations.Ballot = restart.FindHighest(ballots).Prove()
	}
	return obligations
}

// format1Round holds the records of the round after tip.
type format1Round struct {
	tip                       *chain.Tip
	verifier                  chain.Verifier
	sealRecords, priceRecords []*wire.Record
}

// listBallots returns those of the own votes. ok is false if the records do not prove one of them.
func (r format1Round) listBallots() (ballots []*restart.Ballot, ok bool) {
	seal, sealFinalization := r.restoreSeal()
	for _, record := range r.priceRecords {
		vote, isVote := record.GetVote().Parse()
		if !isVote || vote.Kind == chain.Nullify {
			continue
		}
		if seal == nil {
			return nil, false
		}
		transcript := &chain.Transcript{Seal: seal, Reveals: r.restoreReveals(vote.BlockHash)}
		round := r.tip.BuildRound(seal, transcript.Reveals)
		notarization := findCertificate(r.priceRecords, func(certificate *chain.Certificate) bool {
			return certificate.Kind == chain.Notarize && certificate.View == vote.View
		})

		switch certificate, _, isNotarized := notarization.Parse(); {
		case round.Header.Hash() != vote.BlockHash || vote.Kind == chain.Finalize && !isNotarized:
			return nil, false
		case vote.Kind == chain.Finalize:
			ballots = append(ballots, restart.NewRoundBallot(round, certificate))
		case round.Header.CountsAllSealed():
			ballots = append(ballots, restart.NewCompleteBallot(round, transcript, sealFinalization))
		}
	}
	return ballots, true
}

// restoreSeal returns the final seal and its finalization, or a nil seal.
func (r format1Round) restoreSeal() (*chain.Seal, *wire.Certificate) {
	finalization := findCertificate(r.sealRecords, func(certificate *chain.Certificate) bool { return certificate.Kind == chain.Finalize })
	commits := pool.NewCommitPool(*r.tip, r.verifier, func(_, _ *chain.Commit) {})
	for _, description := range listBlocks(r.sealRecords) {
		block := commits.ResolveLogged(description)
		if block != nil && bytes.Equal(block.Hash[:], finalization.GetBlockHash()) {
			return block.Seal, finalization
		}
	}
	return nil, nil
}

// restoreReveals returns the logged reveals of the block with blockHash, in member order.
func (r format1Round) restoreReveals(blockHash chain.Hash) (reveals []*chain.Reveal) {
	var members chain.Bitmap
	byMember := map[int]*chain.Reveal{}
	for _, description := range listBlocks(r.priceRecords) {
		if bytes.Equal(description.GetHash(), blockHash[:]) {
			members = description.GetMembers()
		}
		for _, encoded := range description.GetEntries() {
			if reveal, err := chain.DecodeFormat1Reveal(encoded); err == nil {
				byMember[reveal.Member] = reveal
			}
		}
	}
	for member := range members.All() {
		if reveal := byMember[member]; reveal != nil {
			reveals = append(reveals, reveal)
		}
	}
	return reveals
}

// listBlocks returns the frozen set of records first, because the other blocks leave out its entries.
func listBlocks(records []*wire.Record) (descriptions []*wire.Block) {
	for _, record := range records {
		if description := cmp.Or(record.GetFrozen(), record.GetBlock()); record.GetFrozen() != nil {
			descriptions = slices.Insert(descriptions, 0, description)
		} else if description != nil {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions
}

// findCertificate returns the first certificate of records that isMatch accepts, or nil.
func findCertificate(records []*wire.Record, isMatch func(*chain.Certificate) bool) *wire.Certificate {
	for _, record := range records {
		if certificate, _, ok := record.GetCertificate().Parse(); ok && isMatch(certificate) {
			return record.GetCertificate()
		}
	}
	return nil
}
