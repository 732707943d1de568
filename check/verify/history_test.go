package verify

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// Round 3 follows round 1, is a handover, and has only a restart's certificate. Round 5 keeps its incarnation.
func TestUncertifiedHandoverLeavesOnlyItselfAndEarlierRoundsUnknown(t *testing.T) {
	base := &proof.Header{FormatVersion: proof.Format2, Round: 3, PreviousRound: 1, NextCommitteeHash: proof.Hash{1}}
	next := &publishedRound{roundBody: &roundBody{
		Header: proof.Header{FormatVersion: proof.Format2, Round: 5, PreviousRound: 3, PreviousHash: base.ComputeHash()},
	}}
	v := &verifier{chain: []*publishedRound{next}, bases: map[proof.Hash]*roundBody{base.ComputeHash(): {Header: *base}}}
	require.Equal(t, []*proof.Header{base, &next.Header}, v.listHeadersAfter(1, &next.Header))

	isJustified := func(round int64, code string) bool {
		return v.isGapJustified(&record.Event{Round: round, Body: fmt.Sprintf(`{"error": {"code": %q, "next_round": 5}}`, code)})
	}
	require.Equal(t, []bool{true, true, false}, []bool{isJustified(2, "unknown"), isJustified(3, "unknown"), isJustified(4, "unknown")})
	require.Equal(t, []bool{false, true}, []bool{isJustified(3, "skipped"), isJustified(4, "skipped")})
}
