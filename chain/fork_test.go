package chain_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestHeadersOfOneChainNeverContradict(t *testing.T) {
	builder, random := chaintest.NewBuilder(4, 1, 1_800_000_000_000), rand.New(rand.NewPCG(1, 0))
	headers := []*chain.Header{builder.Tip.Header}
	for range 60 {
		options := chaintest.Options{Round: builder.Tip.Header.Round + []uint64{1, 1, 1, 2, 7}[random.IntN(5)]}
		if random.IntN(3) == 0 && builder.Tip.Header.PendingCommitteeHash.IsZero() {
			options.Approve = builder.NewCommittee(0, 4, chaintest.NewPairs(1))
		}
		round, _ := builder.Extend(options)
		headers = append(headers, &round.Header)
	}
	require.True(t, slices.ContainsFunc(headers[1:], (*chain.Header).IsHandover))
	for _, a := range headers {
		for _, b := range headers {
			require.NoError(t, chain.CheckSameChain(a, b))
		}
	}
}

func TestContradictingHeadersAreFound(t *testing.T) {
	current, next := chain.Hash{1}, chain.Hash{2}
	newHeader := func(height, round, previousRound uint64) *chain.Header {
		return &chain.Header{FormatVersion: chain.Format1, Height: height, Round: round,
			PreviousRound: previousRound, CommitteeHash: current, NextCommitteeHash: current}
	}
	plain, pending, handover := newHeader(20, 10, 9), newHeader(20, 10, 9), newHeader(20, 10, 9)
	pending.PendingCommitteeHash, pending.ActivationRound, handover.NextCommitteeHash = next, 13, next
	afterDroppedChange := newHeader(24, 13, 12)
	afterDroppedChange.FormatVersion = chain.FormatVersion
	for name, test := range map[string]struct {
		a, b         *chain.Header
		isConsistent bool
	}{
		"same height":                      {plain, newHeader(20, 11, 9), false},
		"same round at another height":     {plain, newHeader(12, 10, 5), false},
		"later round at a lower height":    {plain, newHeader(8, 12, 3), false},
		"broken parent link":               {plain, newHeader(22, 11, 10), false},
		"child by round, not by height":    {plain, newHeader(24, 12, 10), false},
		"round that the other skips":       {plain, newHeader(24, 12, 9), false},
		"round before its parent":          {plain, newHeader(24, 11, 11), false},
		"more heights than rounds":         {plain, newHeader(28, 20, 12), false},
		"as many heights as rounds":        {plain, newHeader(26, 20, 12), true},
		"committee after its handover":     {handover, newHeader(24, 12, 11), false},
		"committee after its activation":   {pending, newHeader(24, 13, 12), false},
		"change that format 2 has dropped": {pending, afterDroppedChange, true},
		"handover delayed by a halt":       {pending, newHeader(24, 50, 11), true},
	} {
		require.Equal(t, test.isConsistent, chain.CheckSameChain(test.a, test.b) == nil, name)
		require.Equal(t, test.isConsistent, chain.CheckSameChain(test.b, test.a) == nil, name)
	}
}
