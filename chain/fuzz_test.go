package chain_test

import (
	"bytes"
	"encoding"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// fuzzDecoder checks that decode accepts only canonical input, and passes each value to validate,
// which must not panic.
func fuzzDecoder[T interface{ Encode() []byte }](f *testing.F, seed []byte, decode func([]byte) (T, error), validate func(T) error) {
	require.NoError(f, validate(must(decode(seed))))
	for size := range len(seed) {
		_, err := decode(seed[:size])
		require.Error(f, err, "prefix of %d bytes", size)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := decode(data); err == nil {
			require.Equal(t, data, value.Encode())
			_ = validate(value) // Either verdict is allowed.
		}
	})
}

func FuzzDecodeCommittee(f *testing.F) {
	fuzzDecoder(f, loadVectors(f).Committees[0].Encoding, chain.DecodeCommittee, (*chain.Committee).VerifyKeys)
}

func FuzzDecodeCommit(f *testing.F) {
	vectors := loadVectors(f)
	fuzzDecoder(f, vectors.Rounds[0].Transcript.Seal.Commits[0].Encode(), chain.DecodeCommit, func(commit *chain.Commit) error {
		return vectors.getTip(0).VerifyCommit(verifier, commit)
	})
}

func FuzzDecodeReveal(f *testing.F) {
	vectors := loadVectors(f)
	transcript := vectors.Rounds[1].Transcript
	fuzzDecoder(f, transcript.Reveals[0].Encode(), chain.DecodeReveal, func(reveal *chain.Reveal) error {
		return transcript.Seal.VerifyReveal(vectors.Rounds[0].Header.Scope(), vectors.Genesis.Committee, reveal)
	})
}

func FuzzDecodeRound(f *testing.F) {
	vectors := loadVectors(f)
	fuzzDecoder(f, vectors.Rounds[0].Encoding, chain.DecodeRound, func(round *chain.Round) error {
		return round.Verify(vectors.NetworkID, vectors.Genesis.Committee)
	})
}

func FuzzDecodeTranscript(f *testing.F) {
	vectors := loadVectors(f)
	fuzzDecoder(f, vectors.Rounds[1].TranscriptEncoding, chain.DecodeTranscript, func(transcript *chain.Transcript) error {
		return auditTranscript(vectors, transcript)
	})
}

// auditTranscript audits round 2 with the seal hash of transcript, so that the checks after that of the hash run.
func auditTranscript(vectors *vectorFile, transcript *chain.Transcript) error {
	round := vectors.Rounds[1].toRound()
	if transcript.Seal != nil {
		round.Header.SealHash = transcript.Seal.Hash()
	}
	return vectors.getTip(1).Audit(round, transcript)
}

// fuzzJSON checks that validate does not panic, and that a valid value survives a JSON round trip.
func fuzzJSON[T any](f *testing.F, validate func(*T) error, seeds ...*T) {
	for _, seed := range seeds {
		f.Add(must(json.Marshal(seed)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var value, decoded T
		if chain.UnmarshalStrict(data, &value) != nil || validate(&value) != nil {
			return
		}
		encoded := must(json.Marshal(&value))
		require.NoError(t, chain.UnmarshalStrict(encoded, &decoded))
		require.NoError(t, validate(&decoded))
		require.Equal(t, encoded, must(json.Marshal(&decoded)))
	})
}

func FuzzGenesisJSON(f *testing.F) { fuzzJSON(f, (*chain.Genesis).Validate, loadVectors(f).Genesis) }

func FuzzTranscriptJSON(f *testing.F) {
	vectors := loadVectors(f)
	fuzzJSON(f, func(transcript *chain.Transcript) error { return auditTranscript(vectors, transcript) }, vectors.Rounds[1].Transcript)
}

func FuzzRoundJSON(f *testing.F) {
	vectors := loadVectors(f)
	fuzzJSON(f, func(vector *roundVector) error {
		return vector.toRound().Verify(vectors.NetworkID, vectors.Genesis.Committee)
	}, &vectors.Rounds[0].roundVector)
}

func FuzzEvidenceJSON(f *testing.F) {
	vectors := loadVectors(f)
	var seeds []*chain.Evidence
	for _, vector := range vectors.Evidence {
		seeds = append(seeds, &vector.Evidence)
	}
	fuzzJSON(f, func(evidence *chain.Evidence) error {
		return evidence.Verify(verifier, vectors.NetworkID, vectors.Genesis.Committee)
	}, seeds...)
}

func FuzzUnmarshalText(f *testing.F) {
	f.Add([]byte("finalize"))
	for _, size := range []int{0, 32, 48, 64, 96, chain.MaxMembers/8 + 1} {
		f.Add(bytes.Repeat([]byte("aB"), size))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, value := range []interface {
			encoding.TextMarshaler
			encoding.TextUnmarshaler
		}{new(chain.Hash), new(chain.Salt), new(chain.MemberKey), new(chain.Signature), new(chain.BLSPublicKey),
			new(chain.BLSSignature), new(chain.Bitmap), new(chain.VoteKind)} {
			if value.UnmarshalText(text) == nil {
				require.Equal(t, strings.ToLower(string(text)), string(must(value.MarshalText())))
				require.LessOrEqual(t, len(text), chain.MaxPairs/4)
			}
		}
	})
}

func FuzzNormalizePair(f *testing.F) {
	f.Add(" btc/usd ")
	f.Fuzz(func(t *testing.T, text string) {
		if pair, err := chain.NormalizePair(text); err == nil {
			require.Equal(t, pair, must(chain.NormalizePair(pair)))
		}
	})
}

func FuzzAggregate(f *testing.F) {
	vectors := loadVectors(f)
	f.Add([]byte(vectors.Key.TicketShare))
	f.Fuzz(func(t *testing.T, data []byte) {
		var share chain.Share
		copy(share[:], data)
		if signature, ok := verifier.Aggregate(share); ok && signature == vectors.Key.TicketSignature {
			require.Equal(t, []byte(vectors.Key.TicketShare), share[:], "one signature has two encodings")
		}
	})
}
