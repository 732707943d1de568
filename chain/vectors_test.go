package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

var vectorsPaths = map[int]string{chain.Format1: "testdata/vectors.json", chain.FormatVersion: "testdata/vectors-2.json"}

var updateVectors = flag.Bool("update", false, "regenerate the vectors")

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type vectorFile struct {
	FormatVersion         int                `json:"format_version"`
	Prices                []priceVector      `json:"prices"`
	InvalidPrices         []string           `json:"invalid_prices"`
	Key                   keyVector          `json:"key"`
	Medians               []medianVector     `json:"medians"`
	Genesis               *chain.Genesis     `json:"genesis"`
	NetworkID             chain.Hash         `json:"network_id"`
	GenesisHeaderHash     chain.Hash         `json:"genesis_header_hash"`
	Committees            []committeeVector  `json:"committees"`
	Rounds                []validRoundVector `json:"rounds"`
	InvalidRounds         []invalidRound     `json:"invalid_rounds"`
	InvalidTranscripts    []transcriptVector `json:"invalid_transcripts"`
	InvalidRoundEncodings []encodingVector   `json:"invalid_round_encodings"`
	Evidence              []evidenceVector   `json:"evidence"`
	Bounds                []boundsVector     `json:"bounds,omitempty"`
	// HistoryProofs has the proof of each earlier round under the last one.
	HistoryProofs []chain.HistoryProof `json:"history_proofs,omitempty"`
	// RestartCertificate is that of the last round's parent.
	RestartCertificate *chain.Certificate `json:"restart_certificate,omitempty"`
}

type boundsVector struct {
	Estimate      chain.Price  `json:"estimate"`
	Bounds        chain.Bounds `json:"bounds"`
	LowerBound    chain.Price  `json:"lower_bound"`
	UpperBound    chain.Price  `json:"upper_bound"`
	EvidenceAgeMs int64        `json:"evidence_age_ms"`
}

type priceVector struct {
	Input  string `json:"input"`
	Code   uint32 `json:"code"`
	Output string `json:"output"`
}

type keyVector struct {
	Seed             hexBytes            `json:"seed"`
	Member           chain.Member        `json:"member"`
	TicketParentHash chain.Hash          `json:"ticket_parent_hash"`
	TicketView       uint32              `json:"ticket_view"`
	TicketMessage    hexBytes            `json:"ticket_message"`
	TicketShare      hexBytes            `json:"ticket_share"`
	TicketSignature  chain.BLSSignature  `json:"ticket_signature"`
	Address          chain.AddressRecord `json:"address"`
}

type resultVector struct {
	Price           chain.Price  `json:"price"`
	Low             chain.Price  `json:"low"`
	High            chain.Price  `json:"high"`
	CountedWeight   uint64       `json:"counted_weight"`
	Estimate        chain.Price  `json:"estimate,omitzero"`
	Bounds          chain.Bounds `json:"bounds,omitzero"`
	Reason          chain.Reason `json:"reason,omitzero"`
	LastPricedRound uint64       `json:"last_priced_round,omitzero"`
}

type medianVector struct {
	Name    string        `json:"name"`
	Weights []uint64      `json:"weights"`
	Prices  []chain.Price `json:"prices"`
	Result  resultVector  `json:"result"`
}

type committeeVector struct {
	Hash     chain.Hash       `json:"hash"`
	Document *chain.Committee `json:"document"`
	Encoding hexBytes         `json:"encoding"`
}

type roundVector struct {
	Name        string            `json:"name"`
	Header      chain.Header      `json:"header"`
	Certificate chain.Certificate `json:"certificate"`
	Results     []resultVector    `json:"results"`
	Frontier    chain.Frontier    `json:"history_frontier,omitempty"`
}

type validRoundVector struct {
	roundVector
	Hash               chain.Hash        `json:"hash"`
	VoteMessage        hexBytes          `json:"vote_message"`
	Paths              [][]chain.Hash    `json:"paths"`
	Encoding           hexBytes          `json:"encoding"`
	Transcript         *chain.Transcript `json:"transcript"`
	FirstCommitMessage hexBytes          `json:"first_commit_message"`
	TranscriptEncoding hexBytes          `json:"transcript_encoding"`
}

type invalidRound struct {
	roundVector
	Index int    `json:"index"`
	Error string `json:"error"`
}

type transcriptVector struct {
	Name       string            `json:"name"`
	Index      int               `json:"index"`
	Transcript *chain.Transcript `json:"transcript"`
	Error      string            `json:"error"`
}

type encodingVector struct {
	Encoding hexBytes `json:"encoding"`
	Error    string   `json:"error"`
}

type evidenceVector struct {
	Name     string         `json:"name"`
	IsValid  bool           `json:"valid"`
	Evidence chain.Evidence `json:"evidence"`
}

func (v *roundVector) toRound() *chain.Round {
	round := &chain.Round{Header: v.Header, Certificate: v.Certificate, Frontier: v.Frontier}
	for _, result := range v.Results {
		round.Results = append(round.Results, chain.Result(result))
	}
	return round
}

func loadVectors(t testing.TB) *vectorFile { return loadFormatVectors(t, chain.FormatVersion) }

// runForEachFormat calls test with the vectors of each format.
func runForEachFormat(t *testing.T, test func(*testing.T, *vectorFile)) {
	for formatVersion, path := range vectorsPaths {
		t.Run(path, func(t *testing.T) { test(t, loadFormatVectors(t, formatVersion)) })
	}
}

func loadFormatVectors(t testing.TB, formatVersion int) *vectorFile {
	vectors := new(vectorFile)
	require.NoError(t, chain.UnmarshalStrict(must(os.ReadFile(vectorsPaths[formatVersion])), vectors))
	return vectors
}

func (v *vectorFile) getCommittee(hash chain.Hash) (*chain.Committee, error) {
	committees := map[chain.Hash]*chain.Committee{}
	for _, committee := range v.Committees {
		committees[committee.Hash] = committee.Document
	}
	return newCommitteeLookup(committees)(hash)
}

// getTip returns the state that v.Rounds[index] extends.
func (v *vectorFile) getTip(index int) *chain.Tip {
	header := v.Genesis.Header()
	if index > 0 {
		header = &v.Rounds[index-1].Header
	}
	return &chain.Tip{Genesis: v.Genesis, Header: header, Committee: must(v.getCommittee(header.NextCommitteeHash))}
}

func TestVectorsMatchImplementation(t *testing.T) {
	for formatVersion, vectorsPath := range vectorsPaths {
		generated := append(must(json.MarshalIndent(generateVectors(formatVersion), "", " ")), '\n')
		if *updateVectors {
			require.NoError(t, os.WriteFile(vectorsPath, generated, 0o644))
		}
		require.Equal(t, string(must(os.ReadFile(vectorsPath))), string(generated), "a format change requires a new format version")
	}
}

func TestPriceAndMedianVectors(t *testing.T) {
	vectors := loadVectors(t)
	for _, vector := range vectors.Prices {
		require.Equal(t, chain.Price(vector.Code), parsePrice(vector.Input), vector.Input)
		require.Equal(t, vector.Output, chain.Price(vector.Code).String())
	}
	for _, text := range vectors.InvalidPrices {
		_, err := chain.ParsePrice(text)
		require.Error(t, err, text)
	}
	for _, vector := range vectors.Medians {
		require.Equal(t, chain.Result(vector.Result), computeResult(vector.Weights, vector.Prices), vector.Name)
	}
}

func TestValidRoundVectors(t *testing.T) { runForEachFormat(t, checkValidRoundVectors) }

func checkValidRoundVectors(t *testing.T, vectors *vectorFile) {
	require.NoError(t, vectors.Genesis.Validate())
	var rounds []*chain.Round
	for index, vector := range vectors.Rounds {
		tip, round := vectors.getTip(index), vector.toRound()
		require.NoError(t, round.Verify(vectors.NetworkID, tip.Committee), vector.Name)
		require.NoError(t, tip.Audit(round, vector.Transcript), vector.Name)
		require.Equal(t, round, must(chain.DecodeRound(vector.Encoding)))
		require.Equal(t, vector.Transcript, must(chain.DecodeTranscript(vector.TranscriptEncoding)))
		for pairIndex, pair := range tip.Committee.Pairs {
			require.NoError(t, round.Header.VerifyResult(tip.Committee, pair, round.Results[pairIndex], vector.Paths[pairIndex]))
		}
		rounds = append(rounds, round)
	}
	require.NoError(t, chain.VerifyChain(verifier, vectors.Genesis.Header(), rounds, vectors.getCommittee))
	require.Equal(t, vectors.Committees[1].Hash, rounds[len(rounds)-1].Header.CommitteeHash)
}

func TestInvalidVectorsAreRejected(t *testing.T) { runForEachFormat(t, checkInvalidVectorsAreRejected) }

func checkInvalidVectorsAreRejected(t *testing.T, vectors *vectorFile) {
	for _, vector := range vectors.InvalidRounds {
		err := chain.VerifyChain(verifier, vectors.getTip(vector.Index).Header, []*chain.Round{vector.toRound()}, vectors.getCommittee)
		require.ErrorContains(t, err, vector.Error, vector.Name)
	}
	for _, vector := range vectors.InvalidTranscripts {
		err := vectors.getTip(vector.Index).Audit(vectors.Rounds[vector.Index].toRound(), vector.Transcript)
		require.ErrorContains(t, err, vector.Error, vector.Name)
	}
	for _, vector := range vectors.InvalidRoundEncodings {
		_, err := chain.DecodeRound(vector.Encoding)
		require.ErrorContains(t, err, vector.Error)
	}
}

func TestEvidenceVectors(t *testing.T) { runForEachFormat(t, checkEvidenceVectors) }

func checkEvidenceVectors(t *testing.T, vectors *vectorFile) {
	for _, vector := range vectors.Evidence {
		err := vector.Evidence.Verify(verifier, vectors.NetworkID, vectors.Genesis.Committee)
		require.Equal(t, vector.IsValid, err == nil, "%s: %v", vector.Name, err)
	}
}

func TestBoundsAndHistoryVectors(t *testing.T) {
	vectors := loadVectors(t)
	for _, vector := range vectors.Bounds {
		age, _ := vector.Bounds.Age.Duration()
		require.Equal(t, vector, boundsVector{vector.Estimate, vector.Bounds, vector.Bounds.LowerBound(vector.Estimate),
			vector.Bounds.UpperBound(vector.Estimate), age.Milliseconds()})
	}
	baseIndex := len(vectors.Rounds) - 2
	require.Len(t, vectors.HistoryProofs, baseIndex+1)
	for index, proof := range vectors.HistoryProofs {
		isRestartBase, err := vectors.Rounds[baseIndex+1].Header.VerifyAncestor(&vectors.Rounds[index].Header, proof)
		require.NoError(t, err)
		require.Equal(t, index == baseIndex, isRestartBase)
	}
	base, committee := &vectors.Rounds[baseIndex].Header, vectors.Committees[1].Document
	require.NoError(t, base.VerifyLink(vectors.NetworkID, committee, vectors.RestartCertificate))
	require.ErrorIs(t, base.Verify(vectors.NetworkID, committee, vectors.RestartCertificate), chain.ErrUncertified)
}
