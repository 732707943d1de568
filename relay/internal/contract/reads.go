package contract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pico-markets/oracle/chain"
)

// PriceDecimals is the number of decimals of the values of a Price.
const PriceDecimals = 36

// Version is that of the embedded verifier.
const Version = 2

// Status says whether a verifier has stopped.
type Status uint8

// The values of the verifier's enum Status. Only a verifier of version 1 stops as Truncated.
const (
	Active Status = iota
	Forked
	Truncated
	Expired
)

func (s Status) String() string {
	if s > Expired {
		return fmt.Sprintf("Status(%d)", uint8(s))
	}
	return [...]string{"active", "forked", "truncated", "expired"}[s]
}

// Tip describes the newest header that a verifier had accepted at some time. Time is in Unix seconds.
type Tip struct {
	Status                   Status
	Round, Incarnation, Time uint64
	HashPrefix               [15]byte
}

// encodedTip is the verifier's struct Tip.
type encodedTip struct {
	Round, Incarnation, Time *big.Int
	Status                   uint8
	IsHandover               bool
	HashPrefix               [15]byte
}

func (t *encodedTip) decode() Tip {
	return Tip{Status(t.Status), t.Round.Uint64(), t.Incarnation.Uint64(), t.Time.Uint64(), t.HashPrefix}
}

// IsHeader reports whether t describes header.
func (t *Tip) IsHeader(header *chain.Header) bool {
	hash := header.Hash()
	return header.Round == t.Round && bytes.HasPrefix(hash[:], t.HashPrefix[:])
}

// State is the result of getState.
type State struct {
	Tip
	CommitteeHash   chain.Hash
	MissingKeyCount int
}

// HasKeysOf reports whether a committee is the active one, and all its keys are stored.
func (s *State) HasKeysOf(committeeHash chain.Hash) bool {
	return committeeHash == s.CommitteeHash && s.MissingKeyCount == 0
}

// Price is the verifier's struct of that name.
type Price struct{ Estimate, LowerBound, UpperBound, Time, EvidenceAge *big.Int }

// StoredPrice is one result of getUncheckedPrices.
type StoredPrice struct {
	Price
	DistanceBps *big.Int
}

// RoundData is the result of latestRoundData.
type RoundData struct {
	RoundID                                       *big.Int `abi:"roundId"`
	Answer, StartedAt, UpdatedAt, AnsweredInRound *big.Int
}

// AdapterSettings are the immutable values of an adapter.
type AdapterSettings struct {
	Verifier common.Address
	Pair     string
	PairID   uint16
	Decimals uint8
	Limits   Limits
}

// Reader executes a call without a transaction, and returns its output or a *RevertError.
type Reader func(ctx context.Context, address common.Address, calldata []byte) ([]byte, error)

// Read calls method of the contract at address, and decodes its outputs into result.
func (r Reader) Read(ctx context.Context, artifact *Artifact, address common.Address, result any, method string, arguments ...any) error {
	output, err := r(ctx, address, artifact.EncodeCall(method, arguments...))
	if err == nil && len(output) == 0 {
		return fmt.Errorf("%s has no contract with the function %s", address, method)
	}
	if err == nil {
		err = artifact.ABI.UnpackIntoInterface(result, method, output)
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", method, address, err)
	}
	return nil
}

// Settings are the immutable values of a verifier.
type Settings struct {
	NetworkID    chain.Hash
	Version      int
	MaxUpdateAge time.Duration
}

// ReadSettings returns the immutable values of a verifier of any version.
func (r Reader) ReadSettings(ctx context.Context, verifier common.Address) (*Settings, error) {
	var networkID [32]byte
	if err := r.Read(ctx, Verifier, verifier, &networkID, "NETWORK_ID"); err != nil {
		return nil, err
	}
	var maxUpdateAge, version *big.Int
	if err := r.Read(ctx, Verifier, verifier, &maxUpdateAge, "MAX_UPDATE_AGE"); err != nil {
		return nil, err
	}
	err := r.Read(ctx, Verifier, verifier, &version, "VERSION")
	if _, isRevert := errors.AsType[*RevertError](err); isRevert {
		version = common.Big1
	} else if err != nil {
		return nil, err
	}
	return &Settings{networkID, int(version.Int64()), time.Duration(maxUpdateAge.Int64()) * time.Second}, nil
}

// ReadState calls getState.
func (r Reader) ReadState(ctx context.Context, verifier common.Address) (*State, error) {
	var outputs struct {
		CurrentTip      encodedTip
		CommitteeHash   [32]byte
		MissingKeyCount *big.Int
	}
	if err := r.Read(ctx, Verifier, verifier, &outputs, "getState"); err != nil {
		return nil, err
	}
	return &State{outputs.CurrentTip.decode(), outputs.CommitteeHash, int(outputs.MissingKeyCount.Int64())}, nil
}

// ReadPinnedTip returns the tip at the last call of pinTip by account. Its round is 0 if there was none.
func (r Reader) ReadPinnedTip(ctx context.Context, verifier, account common.Address) (Tip, error) {
	var tip encodedTip
	if err := r.Read(ctx, Verifier, verifier, &tip, "pinnedTips", account); err != nil {
		return Tip{}, err
	}
	return tip.decode(), nil
}

// RetiredTerm is the verifier's struct of that name. HandoverHash is zero if the verifier has not retired the committee.
type RetiredTerm struct {
	EndRound         uint64
	EvidenceDeadline time.Time
	IsRestartBase    bool
	HandoverHash     chain.Hash
}

// ReadRetiredTerm calls retiredTerms.
func (r Reader) ReadRetiredTerm(ctx context.Context, verifier common.Address, committeeHash chain.Hash) (RetiredTerm, error) {
	var term struct {
		Table                      common.Address
		EndRound, EvidenceDeadline *big.Int
		IsRestartBase              bool
		HandoverHash               [32]byte
	}
	if err := r.Read(ctx, Verifier, verifier, &term, "retiredTerms", committeeHash); err != nil {
		return RetiredTerm{}, err
	}
	return RetiredTerm{term.EndRound.Uint64(), time.Unix(term.EvidenceDeadline.Int64(), 0), term.IsRestartBase, term.HandoverHash}, nil
}

// ReadStoredPrices calls getUncheckedPrices.
func (r Reader) ReadStoredPrices(ctx context.Context, verifier common.Address, pairIDs ...uint16) ([]StoredPrice, error) {
	var outputs struct {
		Prices       []Price
		DistancesBps []*big.Int
	}
	if err := r.Read(ctx, Verifier, verifier, &outputs, "getUncheckedPrices", pairIDs); err != nil {
		return nil, err
	}
	if len(outputs.Prices) != len(pairIDs) || len(outputs.DistancesBps) != len(pairIDs) {
		return nil, fmt.Errorf("getUncheckedPrices of %s has returned %d prices, expected %d", verifier, len(outputs.Prices), len(pairIDs))
	}
	prices := make([]StoredPrice, len(pairIDs))
	for index := range prices {
		prices[index] = StoredPrice{outputs.Prices[index], outputs.DistancesBps[index]}
	}
	return prices, nil
}

// ReadRoundData calls latestRoundData.
func (r Reader) ReadRoundData(ctx context.Context, adapter common.Address) (data RoundData, err error) {
	err = r.Read(ctx, Adapter, adapter, &data, "latestRoundData")
	return data, err
}

// ReadAdapterSettings returns what the deployer of adapter has chosen.
func (r Reader) ReadAdapterSettings(ctx context.Context, adapter common.Address) (*AdapterSettings, error) {
	s := new(AdapterSettings)
	for _, getter := range []struct {
		method string
		result any
	}{
		{"VERIFIER", &s.Verifier}, {"description", &s.Pair}, {"PAIR_ID", &s.PairID}, {"decimals", &s.Decimals},
		{"TOLERANCE_BPS", &s.Limits.ToleranceBps}, {"MAX_AGE", &s.Limits.MaxAge}, {"MAX_EVIDENCE_AGE", &s.Limits.MaxEvidenceAge},
	} {
		if err := r.Read(ctx, Adapter, adapter, getter.result, getter.method); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// ScalePrice returns a price as a value of Price, and 0 for chain.NoPrice.
func ScalePrice(price chain.Price) *big.Int {
	if price == chain.NoPrice {
		return new(big.Int)
	}
	value, _ := new(big.Rat).SetString(fmt.Sprintf("%se%d", price, PriceDecimals)) // A price's text is a decimal.
	return value.Num()
}
