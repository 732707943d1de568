package signing

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// migrateFormat1Log converts the log of a release that signed in format 1, or an unused log.
//
// A member that has voted after the tip signs nothing more in that instance, so it cannot be decided in both formats.
// If its votes may have certified a round, the new log keeps that ballot, and a restart makes the round its base.
func (s *State) migrateFormat1Log(records []*wire.Record) {
	l := &s.log
	l.startInstance(&s.tip)
	l.restartCommitteeHash = s.tip.Committee.Hash()

	start := findStart(records)
	if max(start.GetHeight(), start.GetStart().GetLostBelowHeight()) > l.height {
		l.isClosed = true
		s.markLogLost()
		return
	}

	old := format1Round{tip: s.tip.ContinueFormat1(), verifier: s.config.Verifier}
	for _, record := range records {
		switch record.GetHeight() {
		case l.height:
			old.sealRecords = append(old.sealRecords, record)
		case l.height + 1:
			old.priceRecords = append(old.priceRecords, record)
		}
	}
	l.isClosed = slices.ContainsFunc(slices.Concat(old.sealRecords, old.priceRecords), func(record *wire.Record) bool {
		return record.GetVote() != nil
	})

	ballots, ok := old.listBallots()
	if !ok {
		s.markLogLost()
	} else if len(ballots) > 0 {
		l.ballot = restart.FindHighest(ballots).Prove()
	}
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
		block := resolveLoggedBlock(commits, r.tip.Committee, description)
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
