package evm_test

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The TypeScript SDK must produce the same bytes. The tests of the contracts execute this package's output.
const vectorsPath = "testdata/updates.json"

var updateVectors = flag.Bool("update", false, "regenerate the vectors")

type updateVector struct {
	Pairs       []string    `json:"pairs"`
	IncludeKeys bool        `json:"include_keys"`
	Expected    *evm.Update `json:"expected"`
}

// newRound returns a round of 11 members and 7 groups, whose committee has delisted T1-USD.
func newRound() (*chain.Round, *chain.Committee) {
	builder := chaintest.NewBuilder(4, 3, 1_800_000_000_000)
	next := builder.NewCommittee(0, 11, slices.Delete(chaintest.NewPairs(27), 1, 2))
	for builder.Tip.Committee != next {
		builder.Extend(chaintest.Options{Approve: next})
	}
	builder.Restart(9)
	round, _ := builder.Extend(chaintest.Options{})
	return round, next
}

func TestVectorsMatchImplementation(t *testing.T) {
	round, committee := newRound()
	var vectors []updateVector
	for index, pairs := range [][]string{{"BTC-USD"}, {"T26-USD"}, {"T13-USD", "T1-USD", "T12-USD"}, {"T4-USD", "T8-USD", "T20-USD"},
		{"T4-USD", "T8-USD", "T20-USD", "T25-USD"}, committee.Pairs} {
		update, err := evm.NewUpdate(round, committee, pairs, evm.Options{IncludeKeys: index == 1})
		require.NoError(t, err)
		vectors = append(vectors, updateVector{pairs, index == 1, update})
	}
	expected, err := json.Marshal(map[string]any{"committee": committee, "round": schema.NewRound(round, committee.Pairs),
		"updates": vectors})
	require.NoError(t, err)
	if *updateVectors {
		require.NoError(t, os.WriteFile(vectorsPath, append(expected, '\n'), 0o644))
	}
	stored, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(stored), "run `go test ./evm -update`")
}

func TestInvalidInputsAreRefused(t *testing.T) {
	round, committee := newRound()
	for expectedError, change := range map[string]func(*chain.Round) []string{
		"pairs is empty":       func(*chain.Round) []string { return nil },
		"is not BASE-QUOTE":    func(*chain.Round) []string { return []string{"BTC"} },
		"unknown pair ETH-USD": func(*chain.Round) []string { return []string{"BTC-USD", "eth/usd"} },
		"has 1 results":        func(r *chain.Round) []string { r.Results = r.Results[:1]; return committee.Pairs },
		"no certificate":       func(r *chain.Round) []string { r.Certificate.Kind = chain.Restart; return committee.Pairs },
		"verify only format 2": func(r *chain.Round) []string { r.Header.FormatVersion = chain.Format1; return committee.Pairs },
		"not a point":          func(r *chain.Round) []string { r.Certificate.Signature = chain.BLSSignature{}; return committee.Pairs },
	} {
		changed := *round
		pairs := change(&changed)
		_, err := evm.NewUpdate(&changed, committee, pairs, evm.Options{})
		require.ErrorContains(t, err, expectedError)
	}
	for _, count := range []int{0, 12} {
		_, err := evm.EncodeKeys(committee, count)
		require.ErrorContains(t, err, "expected 1 to 11")
	}
	require.ErrorContains(t, new(evm.Bytes).UnmarshalText([]byte("12")), "lacks the prefix 0x")
}
