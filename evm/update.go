// Package evm encodes the arguments of the contracts in contracts/. It verifies nothing, because the contracts do.
package evm

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

const wordSize = 32

// updatePricesSelector selects updatePrices(bytes).
var updatePricesSelector = [...]byte{0x9e, 0x84, 0xd8, 0x6b}

var (
	// ErrFormat1 means that a round or its committee predates format 2. A committee does until the first handover after the upgrade.
	ErrFormat1 = errors.New("contracts verify only format 2")
	// ErrUnknownPair means that the committee has no listed or former pair of that name.
	ErrUnknownPair = errors.New("unknown pair")
)

// Bytes is a byte string whose text form is hex with the prefix 0x, as Ethereum's tools expect.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	if len(text) < 2 || string(text[:2]) != "0x" {
		return fmt.Errorf("%.20q lacks the prefix 0x", text)
	}
	*b, err = hex.AppendDecode(nil, text[2:])
	return err
}

// Update proves the results of some pairs in one round to a PriceVerifier.
type Update struct {
	Round uint64 `json:"round"`
	// TimestampMs and PreviousTimestampMs are the header's. provePriceAfter accepts a time above the second, up to the first.
	TimestampMs         int64 `json:"timestamp_ms"`
	PreviousTimestampMs int64 `json:"previous_timestamp_ms"`
	// PairIDs has the permanent ID of each requested pair, in the same order.
	PairIDs []int `json:"pair_ids"`
	// Data is the argument `update` of updatePrices, provePrice and provePriceAfter.
	Data Bytes `json:"update"`
	// Calldata is the whole input of a transaction that calls updatePrices with Data.
	Calldata Bytes `json:"calldata"`
}

// Options configure the encoding of a certificate.
type Options struct {
	// IncludeKeys adds the keys of the members that have not signed. A verifier needs them until storeKeys has stored all keys.
	IncludeKeys bool
}

// Encoder encodes updates of one round, and does the work that they share once. It is safe for concurrent use.
type Encoder struct {
	round     *chain.Round
	committee *chain.Committee
	getTree   func() *chain.ResultTree
	// getCertificate has the certificate for each value of Options.
	getCertificate map[Options]func() ([]byte, error)
}

// NewEncoder takes a round of committee, and a function that returns the tree of its results.
func NewEncoder(round *chain.Round, committee *chain.Committee, getTree func() *chain.ResultTree) *Encoder {
	e := &Encoder{round, committee, getTree, map[Options]func() ([]byte, error){}}
	for _, options := range []Options{{}, {IncludeKeys: true}} {
		e.getCertificate[options] = sync.OnceValues(func() ([]byte, error) {
			return EncodeCertificate(&round.Header, &round.Certificate, committee, options)
		})
	}
	return e
}

// NewUpdate is Encoder.EncodeUpdate for a single use.
func NewUpdate(round *chain.Round, committee *chain.Committee, pairs []string, options Options) (*Update, error) {
	getTree := func() *chain.ResultTree {
		return chain.NewResultTree(round.Header.FormatVersion, committee, round.Results)
	}
	return NewEncoder(round, committee, getTree).EncodeUpdate(pairs, options)
}

// EncodeUpdate returns the update for one or more pairs, listed or former.
func (e *Encoder) EncodeUpdate(pairs []string, options Options) (*Update, error) {
	header := &e.round.Header
	switch {
	case len(pairs) == 0:
		return nil, errors.New("pairs is empty, expected at least one pair")
	case !e.round.IsCertified():
		return nil, fmt.Errorf("round %d: %w", header.Round, chain.ErrUncertified)
	case len(e.round.Results) != len(e.committee.Pairs):
		return nil, fmt.Errorf("round %d has %d results, expected %d", header.Round, len(e.round.Results), len(e.committee.Pairs))
	}
	certificate, err := e.getCertificate[options]()
	if err != nil {
		return nil, err
	}
	update := &Update{Round: header.Round, TimestampMs: header.TimestampMs, PreviousTimestampMs: header.PreviousTimestampMs}
	for _, pair := range pairs {
		id, err := FindPairID(e.committee, pair)
		if err != nil {
			return nil, err
		}
		update.PairIDs = append(update.PairIDs, id)
	}

	data := append(binary.BigEndian.AppendUint32(header.AppendSummary(nil), uint32(len(certificate))), certificate...)
	update.Data = appendPriceProof(data, e.getTree().ProvePrices(update.PairIDs))
	update.Calldata = encodeUpdatePricesCall(update.Data)
	return update, nil
}

// FindPairID returns the permanent ID of a listed or former pair in any spelling.
func FindPairID(committee *chain.Committee, spelling string) (int, error) {
	pair, err := chain.NormalizePair(spelling)
	if err != nil {
		return 0, err
	}
	id := committee.FindPairID(pair)
	if id < 0 {
		return 0, fmt.Errorf("%w %s: committee %s has never listed it", ErrUnknownPair, pair, committee.Hash())
	}
	return id, nil
}

func appendPriceProof(data []byte, proof chain.PriceProof) []byte {
	data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(data, uint16(proof.GroupCount)), uint16(len(proof.Groups)))
	data = append(data, proof.DetailRoot[:]...)
	for index, group := range proof.Groups {
		data = append(binary.BigEndian.AppendUint16(data, uint16(group)), proof.Words[index][:]...)
	}
	return appendHashes(data, proof.Siblings)
}

// encodeUpdatePricesCall returns the selector, the offset and the length of update, and update padded to whole words.
func encodeUpdatePricesCall(update []byte) []byte {
	calldata := make([]byte, len(updatePricesSelector)+2*wordSize+(len(update)+wordSize-1)/wordSize*wordSize)
	arguments := calldata[copy(calldata, updatePricesSelector[:]):]
	arguments[wordSize-1] = wordSize
	binary.BigEndian.PutUint32(arguments[2*wordSize-4:], uint32(len(update)))
	copy(arguments[2*wordSize:], update)
	return calldata
}

func appendHashes(data []byte, hashes []chain.Hash) []byte {
	for index := range hashes {
		data = append(data, hashes[index][:]...)
	}
	return data
}
