package chain_test

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestNewCommitteeRejectsInvalidDocuments(t *testing.T) {
	type document = chain.CommitteeDocument
	for expectedError, mutate := range map[string]func(*document){
		"protocol_version is 3":         func(d *document) { d.ProtocolVersion = 3 },
		"has 3 members":                 func(d *document) { d.Members = d.Members[:3] },
		"has 4097 members":              func(d *document) { *d = newKeylessDocument(newEqualWeights(chain.MaxMembers+1), 1) },
		`members[1].name ""`:            func(d *document) { d.Members[1].Name = "" },
		`members[1].name "a\n"`:         func(d *document) { d.Members[1].Name = "a\n" },
		`members[1].name "aaa`:          func(d *document) { d.Members[1].Name = strings.Repeat("a", 65) },
		`"MEMBER-0" is a duplicate`:     func(d *document) { d.Members[1].Name = "MEMBER-0" },
		"duplicate public_key":          func(d *document) { d.Members[1].PublicKey = d.Members[0].PublicKey },
		"duplicate bls_public_key":      func(d *document) { d.Members[1].BLSPublicKey = d.Members[0].BLSPublicKey },
		`"member-1" has weight 0`:       func(d *document) { d.Members[1].Weight = 0 },
		`"member-1" overflows`:          func(d *document) { d.Members[1].Weight = math.MaxUint64 },
		`"member-3" overflows`:          func(d *document) { *d = newKeylessDocument([]uint64{1 << 51, 1 << 51, 1 << 51, 1 << 51}, 1) },
		"weight 2 of 6, a third":        func(d *document) { d.Members[1].Weight = 2 },
		"has 0 pairs":                   func(d *document) { d.Pairs = nil },
		"has 16385 pairs":               func(d *document) { d.Pairs = chaintest.NewPairs(chain.MaxPairs + 1) },
		`pairs[1]: pair "BTCUSD"`:       func(d *document) { d.Pairs[1] = "BTCUSD" },
		"pairs[1]: BTC-USD is a duplic": func(d *document) { d.Pairs[1] = "btc/usd" },
	} {
		invalid := newKeylessDocument(newEqualWeights(5), 2)
		mutate(&invalid)
		_, err := chain.NewCommittee(invalid)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestLargestCommitteeRoundTrips(t *testing.T) {
	committee := newKeylessCommittee(newEqualWeights(chain.MaxMembers), chain.MaxPairs)
	require.Equal(t, committee.Hash(), must(chain.DecodeCommittee(committee.Encode())).Hash())
	require.Equal(t, chain.MaxMembers-1, committee.FindMember(committee.Members[chain.MaxMembers-1].PublicKey))
	require.Equal(t, -1, committee.FindMember(chain.MemberKey{}))
}

func TestPairSpellingIsCanonical(t *testing.T) {
	document := newKeylessDocument(newEqualWeights(4), 1)
	canonical := must(chain.NewCommittee(document))
	document.Pairs[0] = " btc/Usd\r"
	require.Equal(t, canonical.Hash(), must(chain.NewCommittee(document)).Hash())
	require.Equal(t, " btc/Usd\r", document.Pairs[0], "NewCommittee modified its argument")
	_, err := chain.DecodeCommittee(bytes.Replace(canonical.Encode(), []byte("BTC-USD"), []byte("btc-usd"), 1))
	require.ErrorContains(t, err, "canonical spelling")
}

func TestWeightThresholds(t *testing.T) {
	committee := newKeylessCommittee(newEqualWeights(120), 1)
	require.EqualValues(t, 81, committee.QuorumWeight())
	for weight := range uint64(121) {
		require.Equal(t, weight >= 81, committee.IsQuorum(weight))
		require.Equal(t, weight >= 40, committee.ReachesThird(weight))
		require.Equal(t, weight >= 41, committee.ExceedsThird(weight))
	}
}

func TestVerifyKeysRejectsInvalidKeys(t *testing.T) {
	other := chaintest.NewKey(9).NewMember("other", 1)
	for name, mutate := range map[string]func(*chain.Member){
		"proof of another key": func(m *chain.Member) { m.ProofOfPossession = other.ProofOfPossession },
		"key without proof":    func(m *chain.Member) { m.BLSPublicKey = other.BLSPublicKey },
		"vote suite as proof":  func(m *chain.Member) { m.ProofOfPossession = signAggregate(m.BLSPublicKey[:], 2) },
		"malformed key":        func(m *chain.Member) { m.BLSPublicKey = chain.BLSPublicKey{} },
		"missing public_key":   func(m *chain.Member) { m.PublicKey = chain.MemberKey{} },
		"identity key": func(m *chain.Member) {
			m.BLSPublicKey, m.ProofOfPossession = chain.BLSPublicKey{0xc0}, chain.BLSSignature{0xc0}
		},
	} {
		document := chaintest.NewBuilder(4, 1, genesisTimeMs).Tip.Committee.CommitteeDocument
		mutate(&document.Members[2])
		require.ErrorContains(t, must(chain.NewCommittee(document)).VerifyKeys(), `"member-2"`, name)
	}
}

func TestVerifyKeyRejectsWeakEd25519Keys(t *testing.T) {
	ones, zeros := strings.Repeat("ff", 30), strings.Repeat("00", 31)
	for encoded, expectedError := range map[string]string{
		"01" + zeros:       "small order", // The identity.
		"ec" + ones + "7f": "small order", // Order 2.
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05": "small order", // Order 8.
		"02" + zeros:       "not a canonical", // Off the curve.
		"f0" + ones + "7f": "not a canonical", // y = p + 3, of large order.
	} {
		member := chaintest.NewKey(0).NewMember("member", 1)
		require.NoError(t, member.PublicKey.UnmarshalText([]byte(encoded)))
		require.ErrorContains(t, member.VerifyKey(), expectedError, encoded)
	}
}

func TestParseGenesisAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	vectors := loadVectors(t)
	text := string(must(json.MarshalIndent(vectors.Genesis, "", " "))) + "\n"
	for _, variant := range []string{text, "\uFEFF" + text, strings.ReplaceAll(text, "\n", "\r\n"),
		strings.Replace(text, "BTC-USD", "btc/usd", 1)} {
		require.Equal(t, vectors.NetworkID, must(chain.ParseGenesis([]byte(variant))).NetworkID())
	}
}

func TestParseGenesisRejectsInvalidFiles(t *testing.T) {
	text := string(must(json.Marshal(loadVectors(t).Genesis)))
	for _, testCase := range []struct{ original, replacement, expectedError string }{
		{`"format_version":1`, `"format_version":2`, "format_version is 2"},
		{`"network_name":"test"`, `"network_name":"a b"`, `network_name "a b"`},
		{`"genesis_time_ms":1`, `"genesis_time_ms":-1`, "genesis_time_ms is -1"},
		{`"genesis_time_ms":1`, `"genesis_time_ms":1000`, "genesis_time_ms is 1000"},
		{`"genesis_time_ms":1800000000000`, `"genesis_time_ms":1800000000`, "looks like Unix seconds"},
		{text, "", "the file is empty"},
		{text, "\uFEFF\r\n", "the file is empty"},
		{`"period_ms":1000`, `"period_ms":99`, "period_ms is 99"},
		{`"period_ms":1000`, `"period_ms":86400001`, "period_ms is 86400001"},
		{`"epoch_rounds":4`, `"epoch_rounds":0`, "epoch_rounds is 0"},
		{`"epoch_rounds":4`, `"epoch_rounds":4294967297`, "epoch_rounds is 4294967297"},
		{`"max_clock_skew_ms":15000`, `"max_clock_skew_ms":-1`, "max_clock_skew_ms is -1"},
		{`"period_ms"`, `"period"`, `unknown field "period"`},
		{`"weight"`, `"stake"`, `unknown field "stake"`},
		{`"weight":3`, `"weight":30`, "a third or more"},
		{`"weight":3`, `"weight":2.5`, "weight"},
		{`"public_key":"`, `"public_key":"00`, "expected 64 hex digits"},
		{`"previous_hash":"0`, `"previous_hash":"1`, "expected zeros at genesis"},
		{`"previous_hash":"0`, `"previous_hash":"x`, "invalid byte"},
		{`"sequence":1`, `"sequence":2`, "addresses[0]"},
		{`"addresses"`, `"committee":null,"addresses"`, `duplicate object member name "committee"`},
		{`"addresses"`, `"Committee":null,"addresses"`, `unknown field "Committee"`},
		{`"weight"`, `"weight":2,"weigh\u0054"`, `unknown field "weighT"`},
		{`"weight"`, `"weight":2,"weigh\u0074"`, `duplicate object member name "weight"`},
		{`"pairs"`, `"pairs":[],"pair\u017f"`, `unknown field "pair`},
		{strings.SplitN(text, `"committee":`, 2)[1], "null}", "committee is missing"},
		{text, text + "{}", "unexpected data"},
		{text, text[:len(text)-1], "unexpected EOF"},
	} {
		_, err := chain.ParseGenesis([]byte(strings.Replace(text, testCase.original, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expectedError)
	}
	genesis := newWeightedBuilder().Tip.Genesis
	genesis.Committee = newKeylessCommittee(newEqualWeights(4), 1)
	require.ErrorContains(t, genesis.Validate(), "proof_of_possession")
}

func TestGenesisSchedule(t *testing.T) {
	genesis := &chain.Genesis{GenesisTimeMs: 5000, PeriodMs: 1000, EpochRounds: 4, MaxClockSkewMs: 500}
	for timeMs, expected := range map[int64]uint64{0: 0, 5999: 0, 6000: 1, 6999: 1, 7000: 2} {
		require.Equal(t, expected, genesis.RoundAt(timeMs))
	}
	for round, expected := range map[uint64]uint64{1: 5, 2: 5, 3: 9, 4: 9, 6: 9, 7: 13} {
		require.Equal(t, expected, genesis.ActivationRound(round))
	}
	// The signed format fixes the distance of 2 rounds for every period.
	for _, periodMs := range []int64{30_000, 5000, 1000, 500, 100} {
		schedule := &chain.Genesis{PeriodMs: periodMs, EpochRounds: 120}
		require.Equal(t, []uint64{121, 241}, []uint64{schedule.ActivationRound(118), schedule.ActivationRound(119)})
	}
	require.False(t, genesis.IsStale(6000, 8500))
	require.True(t, genesis.IsStale(6000, 8501))
	require.Positive(t, (&chain.Genesis{GenesisTimeMs: 1 << 48, PeriodMs: chain.MaxPeriodMs}).SampleTimeMs(chain.MaxRound))

	current := newKeylessCommittee(newEqualWeights(4), 1)
	committee := must(chain.NewCommittee(current.NewSuccessor(current.Members, current.Pairs, 5)))
	require.NoError(t, genesis.CheckApproval(committee, current, 2))
	require.ErrorContains(t, genesis.CheckApproval(committee, current, 3), "expired")
	require.ErrorContains(t, genesis.CheckApproval(committee, committee, 2), "stale")
}

func TestAddressRecordValidation(t *testing.T) {
	key := chaintest.NewKey(0)
	for address, isValid := range map[string]bool{
		"host:1": true, "[::1]:65535": true, strings.Repeat("a", 259) + ":1": true, strings.Repeat("a", 260) + ":1": false,
		"host": false, ":1": false, "host:0": false, "host:65536": false, "host:http": false, "::1:1": false,
	} {
		record := chain.SignAddress(key, 1, address)
		require.Equal(t, isValid, record.Verify() == nil, address)
	}
	record := chain.SignAddress(key, 1, "host:1")
	record.Address = "host:2"
	require.ErrorContains(t, record.Verify(), "invalid signature")
}
