package chaintest

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
)

// ExtendWithoutTranscripts builds count certified rounds on all cores. It skips the commits and
// reveals, which catch-up does not read. No committee change may be pending.
func (b *Builder) ExtendWithoutTranscripts(count int) []*chain.Round {
	parent, _ := b.Extend(Options{})
	rounds, committee := []*chain.Round{parent}, b.Tip.Committee
	var signers errgroup.Group
	signers.SetLimit(runtime.GOMAXPROCS(0))
	for range count - 1 {
		round := &chain.Round{Header: parent.Header, Results: slices.Clone(parent.Results)}
		header := &round.Header
		header.Height, header.Round, header.TimestampMs = header.Height+2, header.Round+1, header.TimestampMs+b.Tip.Genesis.PeriodMs
		header.PreviousRound, header.PreviousHash = parent.Header.Round, parent.Header.Hash()
		result := &round.Results[header.Round%uint64(len(round.Results))]
		result.Price++
		if !b.IsFormat1 {
			round.Frontier = parent.Frontier.Append(parent.Header.HistorySize(), header.ParentLeaf())
			result.Estimate, header.HistoryRoot, header.PreviousTimestampMs = result.Price, round.Frontier.Root(), parent.Header.TimestampMs
		}
		header.ResultsRoot = chain.NewResultTree(round.Header.FormatVersion, committee, round.Results).Root()
		// Extend reads the certificate, so it precedes the signer.
		rounds, b.Tip, parent = append(rounds, round), b.Tip.Extend(round, committee), round
		signers.Go(func() error {
			round.Certificate = b.Certify(header, chain.Finalize, 2*len(committee.Members)/3+1)
			return nil
		})
	}
	_ = signers.Wait() // No task returns an error.
	return rounds
}
