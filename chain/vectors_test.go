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

const vectorsPath = "testdata/vectors.json"

var updateVectors = flag.Bool("update", false, "regenerate "+vectorsPath)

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
	Price         chain.Price `json:"price"`
	Low           chain.Price `json:"low"`
	High          chain.Price `json:"high"`
	CountedWeight uint64      `json:"counted_weight"`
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
	round := &chain.Round{Header: v.Header, Certificate: v.Certificate}
	for _, result := range v.Results {
		round.Results = append(round.Results, chain.Result(result))
	}
	return round
}

func loadVectors(t testing.TB) *vectorFile {
	vectors := new(vectorFile)
	require.NoError(t, chain.UnmarshalStrict(must(os.ReadFile(vectorsPath)), vectors))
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
	generated := append(must(json.MarshalIndent(generateVectors(), "", " ")), '\n')
	if *updateVectors {
		require.NoError(t, os.WriteFile(vectorsPath, generated, 0o644))
	}
	require.Equal(t, string(must(os.ReadFile(vectorsPath))), string(generated), "a format change requires a new format version")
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

func TestValidRoundVectors(t *testing.T) {
	vectors := loadVectors(t)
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

func TestInvalidVectorsAreRejected(t *testing.T) {
	vectors := loadVectors(t)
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

func TestEvidenceVectors(t *testing.T) {
	vectors := loadVectors(t)
	for _, vector := range vectors.Evidence {
		err := vector.Evidence.Verify(verifier, vectors.NetworkID, vectors.Genesis.Committee)
		require.Equal(t, vector.IsValid, err == nil, "%s: %v", vector.Name, err)
	}
}
