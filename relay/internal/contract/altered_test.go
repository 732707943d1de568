package contract_test

import (
	"bytes"
	"encoding/binary"
	"errors"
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
	// With stored keys, a certificate is valid both with and without keys. So a verifier has them only if the call lacks them.
	keyed := f.clone(t)
	keyed.storeKeys()
	addCall(keyed, "update of most groups", must(evm.NewUpdate(round, committee, pairs, evm.Options{})).Calldata, donor)

	addCall(keyed, "update of two groups", must(evm.NewUpdate(round, committee, pairs[2:], evm.Options{})).Calldata, donor)

	restarted := f.clone(t)
	latest := restarted.addRestart(9)
	addCall(restarted, "submitHistory", restarted.encodeHistory(latest, f.rounds[0]), restarted.encodeHistory(latest, round))
	addCall(f, "submitAncestor", f.encodeAncestry(contract.SubmitAncestor, round, f.rounds[1]), donor)
	handover := f.addHandover(f.newSuccessor(20))
	keyed.Time = f.Time
	addCall(keyed, "submitHandover", f.encodeHandover(handover, evm.Options{}), must(evm.EncodeCommittee(committee)))
	require.NoError(t, f.submitHandover(handover))
	addCall(f, "challengeHandover", must(contract.EncodeChallenge(f.getSignedHeader(latest))), donor)
	handover.Certificate = f.builder.Restart(30)
	addCall(keyed, "submitHandover by a restart", f.encodeHandover(handover, evm.Options{}), donor)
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

// encodeForgedProof returns the call of provePrice for round, with the given proof of price words.
func (f *fixture) encodeForgedProof(round *chain.Round, proof chain.PriceProof) []byte {
	certificate := must(evm.EncodeCertificate(&round.Header, &round.Certificate, f.getCommittee(round), withKeys))
	update := append(binary.BigEndian.AppendUint32(round.Header.AppendSummary(nil), uint32(len(certificate))), certificate...)
	update = append(append(update, 0, byte(proof.GroupCount), 0, byte(len(proof.Groups))), proof.DetailRoot[:]...)
	for index, group := range proof.Groups {
		update = append(append(update, 0, byte(group)), proof.Words[index][:]...)
	}
	for _, sibling := range proof.Siblings {
		update = append(update, sibling[:]...)
	}
	return contract.Verifier.EncodeCall("updatePrices", update)
}

// A forger knows every node of the tree. The price words enter it unhashed, so an inner node looks like one.
func TestNoArrangementOfRealNodesProvesAWrongWord(t *testing.T) {
	for groupCount := 1; groupCount <= 7; groupCount++ {
		f := newFixture(t, 4, 4*groupCount)
		round := f.addRound(chaintest.Options{})
		tree := chain.NewResultTree(chain.FormatVersion, f.builder.Tip.Committee, round.Results)
		var nodes []chain.Hash
		for group := range groupCount {
			nodes = append(nodes, tree.ProvePrices([]int{4 * group}).Words[0])
		}
		for group := range groupCount {
			nodes = append(nodes, tree.ProvePrices([]int{4 * group}).Siblings...)
		}

		rapid.Check(t, func(t *rapid.T) {
			proof := tree.ProvePrices(rapid.SliceOfN(rapid.IntRange(0, 4*groupCount-1), 1, 6).Draw(t, "pair IDs"))
			require.NoError(t, f.clone(t).send(f.encodeForgedProof(round, proof)))
			for range 4 {
				forgeProof(t, &proof, nodes)
				if f.clone(t).send(f.encodeForgedProof(round, proof)) != nil {
					continue
				}
				for index, group := range proof.Groups {
					require.Less(t, group, groupCount)
					require.Equal(t, nodes[group], proof.Words[index])
				}
			}
		})
	}
}

func forgeProof(t *rapid.T, proof *chain.PriceProof, nodes []chain.Hash) {
	index, node := rapid.IntRange(0, len(proof.Groups)-1).Draw(t, "entry"), rapid.SampledFrom(nodes).Draw(t, "node")
	group, siblingIndex := rapid.IntRange(0, 8).Draw(t, "group"), rapid.IntRange(0, len(proof.Siblings)).Draw(t, "sibling")
	switch rapid.SampledFrom([]string{"count", "position", "word", "add entry", "add sibling", "drop siblings"}).Draw(t, "change") {
	case "count":
		proof.GroupCount = group
	case "position":
		proof.Groups[index] = group
	case "word":
		proof.Words[index] = node
	case "add entry":
		proof.Groups, proof.Words = slices.Insert(proof.Groups, index, group), slices.Insert(proof.Words, index, node)
	case "add sibling":
		proof.Siblings = slices.Insert(proof.Siblings, siblingIndex, node)
	case "drop siblings":
		proof.Siblings = proof.Siblings[siblingIndex:]
	}
}

func TestInnerNodeIsNoPriceWord(t *testing.T) {
	f := newFixture(t, 4, 16)
	round := f.addRound(chaintest.Options{})
	tree := chain.NewResultTree(chain.FormatVersion, f.builder.Tip.Committee, round.Results)
	proof := tree.ProvePrices([]int{0, 4})
	proof.Groups, proof.Words = []int{0}, tree.ProvePrices([]int{8, 12}).Siblings
	for _, proof.GroupCount = range []int{2, 4} {
		requireRevert(t, "InvalidProof", f.send(f.encodeForgedProof(round, proof)))
	}
}

func TestTruncatedUpdateHasANamedError(t *testing.T) {
	f := newFixture(t, 11, 9)
	update := []byte(f.encodeUpdate(f.addRound(chaintest.Options{})).Data)
	for length := range update {
		revert, isRevert := errors.AsType[*contract.RevertError](f.send(contract.Verifier.EncodeCall("updatePrices", update[:length])))
		require.True(t, isRevert && revert.Name != "", "length %d: %v", length, revert)
	}
}
