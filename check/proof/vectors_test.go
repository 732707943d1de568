package proof

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

type roundVector struct {
	Name        string
	Index       int
	Header      *Header
	Certificate Certificate
	Results     []struct {
		Result
		Bounds Bounds
	}
	Hash       Hash
	Frontier   []Hash `json:"history_frontier"`
	Paths      [][]Hash
	Transcript Transcript
}

func (v *roundVector) decodeResults() (results []Result) {
	for _, coded := range v.Results {
		results = append(results, coded.WithBounds(coded.Bounds))
	}
	return results
}

func TestPublishedVectors(t *testing.T) {
	for _, name := range []string{"vectors.json", "vectors-2.json"} {
		t.Run(name, func(t *testing.T) { checkVectors(t, "../../chain/testdata/"+name) })
	}
}

func checkVectors(t *testing.T, path string) {
	var vectors struct {
		RestartCertificate Certificate `json:"restart_certificate"`
		Prices             []struct {
			Code   uint32
			Output Price
		}
		InvalidPrices      []string `json:"invalid_prices"`
		Genesis            Genesis
		Committees         []struct{ Document *Committee }
		Rounds             []roundVector
		InvalidRounds      []roundVector `json:"invalid_rounds"`
		InvalidTranscripts []roundVector `json:"invalid_transcripts"`
		Evidence           []struct {
			Name     string
			Valid    bool
			Evidence Evidence
		}
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &vectors))
	for _, vector := range vectors.Prices {
		require.Equal(t, Price(vector.Code), vector.Output)
	}
	for _, text := range append(vectors.InvalidPrices, "1.50", "01", "1e3", "1.000000001") {
		require.Error(t, new(Price).UnmarshalText([]byte(text)), text)
	}

	committees := map[Hash]*Committee{}
	for _, vector := range vectors.Committees {
		committees[vector.Document.ComputeHash()] = vector.Document
	}
	parents := []*Header{vectors.Genesis.BuildHeader()}
	networkID := parents[0].NetworkID
	isValid := func(vector roundVector, parent *Header) bool {
		committee := committees[parent.NextCommitteeHash]
		return vector.Header.Extends(parent) && vector.Certificate.VerifyFinal(networkID, committee, vector.Header) == nil &&
			ComputeHistoryRoot(vector.Frontier) == vector.Header.HistoryRoot && len(vector.Results) == len(committee.Pairs) &&
			ComputeRoot(vector.Header.FormatVersion, committee, vector.decodeResults()) == vector.Header.ResultsRoot
	}
	require.NotEmpty(t, vectors.Rounds)
	tip := Tip{Header: parents[0]}
	for index, vector := range vectors.Rounds {
		parent, committee := parents[index], committees[vector.Header.CommitteeHash]
		require.True(t, isValid(vector, parent), vector.Name)
		require.NoError(t, vector.Transcript.Verify(committee, parent, vector.Header), vector.Name)
		header, results := vector.Transcript.Recompute(vector.Header.FormatVersion, &vectors.Genesis, committee, tip)
		require.Equal(t, vector.decodeResults(), results, vector.Name)
		require.Equal(t, vector.Hash, header.ComputeHash(), vector.Name)
		for pairIndex, path := range vector.Paths {
			require.NoError(t, results[pairIndex].CheckForm(header.FormatVersion))
			require.True(t, VerifyPath(header, committee, pairIndex, results[pairIndex], path))
			require.False(t, VerifyPath(header, committee, pairIndex, Result{Price: 1}, path))
		}
		parents = append(parents, header)
		tip = tip.Extend(header, committee.Pairs, func(pairIndex int) bool { return results[pairIndex].Price != 0 })
	}
	if tip.FormatVersion == Format2 {
		base, restart := parents[len(parents)-2], vectors.RestartCertificate
		require.NoError(t, restart.VerifyRestart(networkID, committees[base.CommitteeHash], base))
		require.Error(t, restart.VerifyFinal(networkID, committees[base.CommitteeHash], base))
		restart.Incarnation++
		require.Error(t, restart.VerifyRestart(networkID, committees[base.CommitteeHash], base))
	}
	for _, vector := range vectors.InvalidRounds {
		require.False(t, isValid(vector, parents[vector.Index]), vector.Name)
	}
	for _, vector := range vectors.InvalidTranscripts {
		header := parents[vector.Index+1]
		require.Error(t, vector.Transcript.Verify(committees[header.CommitteeHash], parents[vector.Index], header), vector.Name)
	}
	for _, vector := range vectors.Evidence {
		require.Equal(t, vector.Valid, vector.Evidence.Verify(networkID, &vectors.Genesis.Committee) == nil, vector.Name)
	}
}
