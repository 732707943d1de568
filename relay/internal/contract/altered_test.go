package contract_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

// validCall succeeds on its fixture. Each of its arguments of the type []byte has exactly one valid value.
type validCall struct {
	*fixture
	name, method string
	arguments    []any
	// donor is other valid calldata, whose parts replace those of an argument.
	donor []byte
}

func newValidCalls(t *testing.T) (calls []validCall) {
	addCall := func(f *fixture, name string, calldata, donor []byte) {
		method := must(contract.Verifier.ABI.MethodById(calldata))
		calls = append(calls, validCall{f.clone(t), name, method.Name, must(method.Inputs.Unpack(calldata[4:])), donor})
		require.NoError(t, f.clone(t).send(calldata), name)
	}
	f := newFixture(t, 11, 27)
	committee, pairs := f.builder.Tip.Committee, []string{"BTC-USD", "T5-USD", "T13-USD", "T26-USD"}
	donor, round := f.encodeUpdate(f.addRound(chaintest.Options{}), pairs...).Data, f.addRound(chaintest.Options{})
	update := f.encodeUpdate(round, pairs...)
	addCall(f, "update with keys", update.Calldata, donor)
	addCall(f, "provePriceAfter", encodeProvePriceAfter(update, update.TimestampMs, noLimits), donor)
	addCall(f, "storeKeys", must(contract.EncodeStoreKeys(committee, len(committee.Members))), donor)
	f.storeKeys()
	addCall(f, "update with stored keys", must(evm.NewUpdate(round, committee, pairs, evm.Options{})).Calldata, donor)

	restarted := f.clone(t)
	latest := restarted.addRestart(9)
	addCall(restarted, "submitHistory", restarted.encodeHistory(latest, f.rounds[0]), restarted.encodeHistory(latest, round))
	handover := f.addHandover(f.newSuccessor(20))
	addCall(f, "submitHandover", f.encodeHandover(handover, evm.Options{}), must(evm.EncodeCommittee(committee)))
	require.NoError(t, f.submitHandover(handover))
	addCall(f, "challengeHandover", must(contract.EncodeChallenge(f.getSignedHeader(latest))), donor)
	handover.Certificate = f.builder.Restart(30)
	restarted.Time = f.Time
	addCall(restarted, "submitHandover by a restart", f.encodeHandover(handover, evm.Options{}), donor)
	return calls
}

// requireRefused checks that the call has no effect if one argument is altered.
func (c *validCall) requireRefused(t require.TestingT, argumentIndex int, altered []byte) {
	arguments := slices.Clone(c.arguments)
	arguments[argumentIndex] = altered
	f := c.clone(t)
	if f.send(contract.Verifier.EncodeCall(c.method, arguments...)) == nil {
		// An update that claims no newer time than the stored one returns without being verified.
		require.Equal(t, "updatePrices", c.method, "%s has accepted argument %d as %x", c.name, argumentIndex, altered)
		require.Equal(t, c.readState(), f.readState(), "%s has accepted %x", c.name, altered)
		for id := 0; id < 28; id += 4 {
			require.Zero(t, f.readStoredPrice(id).Time.Sign(), "%s has accepted %x", c.name, altered)
		}
	}
}

func (c *validCall) listByteArguments() (indexes []int) {
	for index, argument := range c.arguments {
		if _, isBytes := argument.([]byte); isBytes {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestEveryByteOfEveryArgumentIsChecked(t *testing.T) {
	for _, call := range newValidCalls(t) {
		t.Run(call.name, func(t *testing.T) {
			t.Parallel()
			for _, index := range call.listByteArguments() {
				valid := call.arguments[index].([]byte)
				for offset := range valid {
					altered := slices.Clone(valid)
					altered[offset] ^= 1 << (offset % 8)
					call.requireRefused(t, index, altered)
				}
				call.requireRefused(t, index, valid[:len(valid)-1])
				call.requireRefused(t, index, append(slices.Clone(valid), 0))
			}
		})
	}
}

func TestRandomlyAlteredArgumentsAreRefused(t *testing.T) {
	for _, call := range newValidCalls(t) {
		t.Run(call.name, func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, func(t *rapid.T) {
				for range 5 {
					index := rapid.SampledFrom(call.listByteArguments()).Draw(t, "argument")
					valid := call.arguments[index].([]byte)
					if altered := alterBytes(t, valid, call.donor); !bytes.Equal(altered, valid) {
						call.requireRefused(t, index, altered)
					}
				}
			})
		})
	}
}

// alterBytes replaces, deletes, inserts or moves a range. A replacement is shorter than any complete argument.
func alterBytes(t *rapid.T, valid, donor []byte) []byte {
	start := rapid.IntRange(0, len(valid)-1).Draw(t, "start")
	length := rapid.SampledFrom([]int{1, 2, 8, 32, 34, 96, 200}).Draw(t, "length")
	end := min(start+length, len(valid))
	var replacement []byte
	switch rapid.SampledFrom([]string{"delete", "truncate", "repeat", "fill", "random", "move", "donor"}).Draw(t, "operation") {
	case "truncate":
		end = len(valid)
	case "repeat":
		replacement = bytes.Repeat(valid[start:end], 2)
	case "fill":
		replacement = bytes.Repeat([]byte{rapid.SampledFrom([]byte{0, 0xff}).Draw(t, "byte")}, end-start)
	case "random":
		replacement = rapid.SliceOfN(rapid.Byte(), end-start, end-start).Draw(t, "bytes")
	case "move":
		replacement = valid[rapid.IntRange(0, len(valid)-(end-start)).Draw(t, "source"):][:end-start]
	case "donor":
		replacement = donor[min(start, len(donor)):min(end, len(donor))]
	}
	return slices.Concat(valid[:start], replacement, valid[end:])
}

// The price words enter their tree unhashed, so only the number of groups keeps an inner node from being one.
func TestInnerNodeIsNoPriceWord(t *testing.T) {
	f := newFixture(t, 4, 16)
	round := f.addRound(chaintest.Options{})
	tree := chain.NewResultTree(chain.FormatVersion, f.builder.Tip.Committee, round.Results)
	left, right := tree.ProvePrices([]int{8, 12}), tree.ProvePrices([]int{0, 4})
	update := []byte(f.encodeUpdate(round).Data)
	prefix := update[:len(update)-(4+32+34+2*32)]
	for _, groupCount := range []byte{2, 4} {
		forged := slices.Concat(prefix, []byte{0, groupCount, 0, 1}, left.DetailRoot[:], []byte{0, 0}, left.Siblings[0][:], right.Siblings[0][:])
		requireRevert(t, "InvalidProof", f.send(contract.Verifier.EncodeCall("provePrice", forged, new(big.Int), noLimits)))
	}
}

func TestRepeatedOrUnorderedGroupsAreRefused(t *testing.T) {
	f := newFixture(t, 4, 8)
	update := []byte(f.encodeUpdate(f.addRound(chaintest.Options{}), "BTC-USD", "T4-USD").Data)
	prefix, first, second := update[:len(update)-68], update[len(update)-68:len(update)-34], update[len(update)-34:]
	for _, entries := range [][]byte{slices.Concat(second, first), slices.Concat(first, first, second[2:], second[2:])} {
		requireRevert(t, "InvalidProof", f.send(contract.Verifier.EncodeCall("updatePrices", slices.Concat(prefix, entries))))
	}
}
