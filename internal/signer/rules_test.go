package signer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func newVoteStatement(incarnation, height uint64, kind chain.VoteKind, view uint32, block byte) *statement {
	vote := &chain.Vote{Kind: kind, View: view, BlockHash: chain.Hash{block}}
	return &statement{scope: chain.Scope{Incarnation: incarnation}, height: height, vote: vote}
}

// The requests drift upward, so that instances and views are dropped and floors are merged, and then return to earlier ones.
func TestNoSequenceOfRequestsGetsConflictingSignatures(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var h history
		var requests, signed []*statement
		for step := range uint64(3000) {
			// Later incarnations have lower heights, as after truncations.
			s := newVoteStatement(step/200, 300-step/200*20+step%200/15+random.Uint64N(2), 0, uint32(step%15/2), 0)
			if step > 0 && random.IntN(2) == 0 {
				earlier := requests[random.IntN(len(requests))]
				s = newVoteStatement(earlier.scope.Incarnation, earlier.height, 0, random.Uint32N(4), 0)
			}
			s.vote.Kind, s.vote.BlockHash[0] = chain.Notarize+chain.VoteKind(random.IntN(3)), byte(random.IntN(2))
			if random.IntN(4) == 0 {
				s.commit, s.vote = &chain.Commit{Round: random.Uint64N(2), Digest: s.vote.BlockHash}, nil
			}
			requests = append(requests, s)
			if err := h.admit(s); err == nil {
				signed = append(signed, s)
			}
		}
		require.Greater(t, len(signed), 500)
		require.Len(t, h.instances, maxInstanceCount)
		require.Len(t, h.floors, maxFloorCount)
		requireNoConflict(t, signed)
	}
}

func TestRulesOfOneHeight(t *testing.T) {
	notarize := func(view uint32, block byte) *statement { return newVoteStatement(0, 1, chain.Notarize, view, block) }
	finalize := func(view uint32, block byte) *statement { return newVoteStatement(0, 1, chain.Finalize, view, block) }
	nullify := func(view uint32) *statement { return newVoteStatement(0, 1, chain.Nullify, view, 0) }
	otherCommittee := notarize(1, 1)
	otherCommittee.scope.CommitteeHash[0] = 1
	for name, test := range map[string]struct {
		first, second *statement
		expectedError string
	}{
		"the same vote":                   {notarize(0, 1), notarize(0, 1), ""},
		"another block":                   {notarize(0, 1), notarize(0, 2), "conflicts"},
		"finalize of the quorum's block":  {notarize(0, 1), finalize(0, 2), ""},
		"nullify after finalize":          {finalize(1, 1), nullify(1), "conflicts"},
		"finalize after nullify":          {nullify(1), finalize(1, 1), "conflicts"},
		"finalize two views back":         {nullify(5), finalize(3, 1), ""},
		"finalize after a later notarize": {notarize(2, 2), finalize(1, 1), "conflicts"},
		"notarize in an earlier view":     {notarize(2, 2), notarize(1, 1), "conflicts"},
		"a closed view":                   {nullify(9), nullify(4), "view 4 is closed"},
		"another committee":               {notarize(0, 1), otherCommittee, "for committee"},
	} {
		var h history
		err := h.admit(test.first)
		require.NoError(t, err, name)
		if err = h.admit(test.second); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestHonestChainContinuesAfterRestarts(t *testing.T) {
	var h history
	signHeights := func(incarnation, firstHeight, lastHeight uint64) {
		for height := firstHeight; height <= lastHeight; height++ {
			err := h.admit(newVoteStatement(incarnation, height, chain.Notarize, 0, 1))
			require.NoError(t, err)
		}
	}
	signHeights(0, 1, 1000)
	// The old incarnation certifies a later round, so the restart is abandoned.
	signHeights(600, chain.RestartHeight, chain.RestartHeight)
	signHeights(0, 1001, 2000)
	// Each restart truncates the chain by more heights than the history holds.
	for incarnation := uint64(2000); incarnation < 2020; incarnation++ {
		signHeights(incarnation, chain.RestartHeight, chain.RestartHeight)
		signHeights(incarnation, 1, 2200-incarnation)
	}
}
