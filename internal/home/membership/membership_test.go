package membership

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func newRecord(t testing.TB, keyID int, name string) *Record {
	record, err := SignRecord(chaintest.NewKey(keyID), name, name+".example.com:7400")
	require.NoError(t, err)
	return record
}

func newRecords(t *testing.T) []*Record {
	return []*Record{newRecord(t, 0, "alice"), newRecord(t, 1, "bob"), newRecord(t, 2, "carol"), newRecord(t, 3, "dave")}
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func assembleText(t *testing.T, text string, records []*Record) (*chain.Genesis, error) {
	network, err := ReadNetwork(writeFile(t, text))
	if err != nil {
		return nil, err
	}
	return AssembleGenesis(network, records)
}

func newGenesis(t *testing.T) *chain.Genesis {
	genesis, err := assembleText(t, ExampleNetwork, newRecords(t))
	require.NoError(t, err)
	return genesis
}

func encodeJSON(t testing.TB, value any) string {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	return string(data)
}

func TestGenesisIgnoresOrderAndSpelling(t *testing.T) {
	records := newRecords(t)
	expected, err := assembleText(t, ExampleNetwork, records)
	require.NoError(t, err)
	respelled := "\ufeff" + strings.NewReplacer("\n", "\r\n", `"BTC-USD", "ETH-USD"`, `"eth/usd", "Btc-Usd"`, "alice =", "Alice =",
		"12:00:00Z", "14:00:00+02:00", `period = "30s"`, "", "epoch_rounds = 120", "", `max_clock_skew = "15s"`, "").Replace(ExampleNetwork)
	rapid.Check(t, func(property *rapid.T) {
		genesis, err := assembleText(t, respelled, rapid.Permutation(records).Draw(property, "records"))
		require.NoError(property, err)
		require.Equal(property, expected.NetworkID(), genesis.NetworkID())
		require.Equal(property, encodeJSON(t, expected), encodeJSON(t, genesis))
	})
}

func TestGenesisRejectsInvalidNetworks(t *testing.T) {
	records := newRecords(t)
	for _, test := range []struct{ original, replacement, expected string }{
		{"alice = 10", "alice = 0", `"alice" has weight 0`},
		{"alice = 10", "alice = -1", "weights.alice"},
		{"alice = 10", "alice = 15", "a third or more"},
		{"alice = 10", "alice = 9223372036854775807", "overflows"},
		{"alice = 10", "", `"alice" has no weight`},
		{"alice = 10", "alice = 10\nALICE = 9", "two weights"},
		{"alice = 10", "alice = 10\nerin = 9", `"erin", which is not the name of a member`},
		{"12:00:00Z", "12:00:00", "with offset"},
		{"2030-01-31T12:00:00Z", `"2030-01-31T12:00:00Z"`, `is "2030-01-31T12:00:00Z", expected a date and time without quotes`},
		{"alice = 10", "stake.example = 10", `write a name with a dot in quotes, as "stake.example"`},
		{"genesis_time", "# genesis_time", "genesis_time is missing"},
		{`"30s"`, `"30.0005s"`, "whole milliseconds"},
		{`"ETH-USD"`, `"btc/usd"`, "BTC-USD is a duplicate"},
		{"epoch_rounds", "epoch_round", `line 5: unknown key "epoch_round"`},
		{"format_version = 1", "format_version = 2", "format_version is 2"},
	} {
		_, err := assembleText(t, strings.Replace(ExampleNetwork, test.original, test.replacement, 1), records)
		require.ErrorContains(t, err, test.expected)
	}
	_, err := assembleText(t, ExampleNetwork, append(records[:3:3], newRecord(t, 0, "dave")))
	require.ErrorContains(t, err, "duplicate public_key")
	_, err = assembleText(t, ExampleNetwork, append(records, records[0]))
	require.ErrorContains(t, err, `"alice" has more than one record`)
}

func TestReadRecordsRejectsEdits(t *testing.T) {
	record, other := newRecord(t, 0, "alice"), newRecord(t, 1, "bob")
	records, err := ReadRecords(writeFile(t, "\ufeff"+encodeJSON(t, record)+"\r\n"))
	require.NoError(t, err)
	require.Equal(t, []*Record{record}, records)
	for _, test := range []struct {
		edit     func(*Record)
		expected string
	}{
		{func(r *Record) { r.Name = "alicia" }, "invalid signature"},
		{func(r *Record) { r.Name = "al ice" }, "is not 1 to 64"},
		{func(r *Record) { r.ProofOfPossession = other.ProofOfPossession }, "proof_of_possession"},
		{func(r *Record) { r.BLSPublicKey, r.ProofOfPossession = other.BLSPublicKey, other.ProofOfPossession }, "invalid signature"},
		{func(r *Record) { r.Address = other.Address }, "address.public_key"},
		{func(r *Record) { r.Address.Address = "example.com:1" }, "invalid signature"},
		{func(r *Record) { r.FormatVersion = 2 }, "format_version is 2"},
	} {
		edited := *record
		test.edit(&edited)
		_, err := ReadRecords(writeFile(t, encodeJSON(t, edited)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestProposeChangesMembersWeightsKeysAndPairs(t *testing.T) {
	current := newGenesis(t).Committee
	erin, newAlice := newRecord(t, 4, "erin"), newRecord(t, 5, "alice")
	change := Change{RemovedNames: []string{"alice", "Dave"}, AddedRecords: []*Record{erin, newAlice},
		Weights:    map[string]uint64{"erin": 9, "bob": 11},
		AddedPairs: []string{"sol/usd", "ADA-USD"}, RemovedPairs: []string{"eth-usd"}, ExpiryRound: 500,
		TolerancesBps: map[string]uint64{"btc/usd": 25, "SOL-USD": 200}}
	proposal, err := Propose(current, change)
	require.NoError(t, err)
	require.Equal(t, chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, PreviousHash: current.Hash(), ExpiryRound: 500,
		Members: []chain.Member{newAlice.newMember(10), chaintest.NewKey(1).NewMember("bob", 11), current.Members[2], erin.newMember(9)},
		Pairs:   []string{"ADA-USD", "BTC-USD", "SOL-USD"}, PairIDs: []uint16{2, 0, 3}, TolerancesBps: []uint16{50, 25, 200},
		FormerPairs: []chain.FormerPair{{Pair: "ETH-USD", PairID: 1, CommitteeHash: current.Hash()}},
		BLSKeySum:   proposal.BLSKeySum}, proposal.CommitteeDocument)
	require.NoError(t, current.CheckSuccessor(proposal))
	require.NoError(t, proposal.VerifyKeys())
	require.True(t, newAlice.IsMemberOf(proposal))
	require.False(t, newAlice.IsMemberOf(current))

	prefixes := []string{"~ member alice: public_key", "~ member alice: bls_public_key", "~ member bob: weight 10 -> 11",
		"+ member erin: weight 9", "- member dave: weight 10", "+ pair ADA-USD", "~ pair BTC-USD: tolerance 50 -> 25 bps",
		"+ pair SOL-USD: tolerance 200 bps", "- pair ETH-USD"}
	lines := Diff(current, proposal)
	require.True(t, slices.EqualFunc(lines, prefixes, strings.HasPrefix), lines)

	slices.Reverse(change.RemovedNames)
	slices.Reverse(change.AddedRecords)
	slices.Reverse(change.AddedPairs)
	reordered, err := Propose(current, change)
	require.NoError(t, err)
	require.Equal(t, proposal.Hash(), reordered.Hash())
}

func TestProposalWithoutAChangeReplacesACommitteeOfVersion1(t *testing.T) {
	current := chaintest.NewFormat1Builder(4, 3, 1).Tip.Committee
	proposal, err := Propose(current, Change{ExpiryRound: 500})
	require.NoError(t, err)
	require.NoError(t, current.CheckSuccessor(proposal))
	require.Equal(t, []string{"~ protocol_version 1 -> 2"}, Diff(current, proposal))
}

func TestProposeRejectsInvalidChanges(t *testing.T) {
	current := newGenesis(t).Committee
	for expected, change := range map[string]Change{
		"changes no member":         {Weights: map[string]uint64{"bob": 10}},
		"tolerance of SOL-USD: the": {TolerancesBps: map[string]uint64{"SOL-USD": 10}},
		"is 65586 bps, expected 1":  {TolerancesBps: map[string]uint64{"BTC-USD": 1<<16 + 50}},
		"has two tolerances":        {TolerancesBps: map[string]uint64{"BTC-USD": 10, "btc/usd": 20}},
		"no such member":            {RemovedNames: []string{"erin"}},
		"has 3 members":             {RemovedNames: []string{"dave"}},
		`"erin" has no weight`:      {AddedRecords: []*Record{newRecord(t, 4, "erin")}},
		"the name is taken":         {AddedRecords: []*Record{newRecord(t, 4, "Bob")}},
		"duplicate public_key":      {AddedRecords: []*Record{newRecord(t, 0, "erin")}, Weights: map[string]uint64{"erin": 1}},
		"a third or more":           {Weights: map[string]uint64{"bob": 15}},
		"does not list it":          {RemovedPairs: []string{"SOL-USD"}},
		"BTC-USD is a duplicate":    {AddedPairs: []string{"btc-usd"}},
		`"BTCUSD" is not BASE-QUOT`: {AddedPairs: []string{"BTCUSD"}},
	} {
		_, err := Propose(current, change)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzRecordCannotBeAltered(f *testing.F) {
	original := newRecord(f, 0, "alice")
	f.Add(encodeJSON(f, original))
	f.Fuzz(func(t *testing.T, text string) {
		if records, err := ReadRecords(writeFile(t, text)); err == nil {
			require.Equal(t, original.newMember(1), records[0].newMember(1))
			require.Equal(t, original.Address.Address, records[0].Address.Address)
		}
	})
}
