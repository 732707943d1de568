package ethnode

import (
	"errors"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pico-markets/oracle/relay/internal/contract"
)

// Refusal is the reason for which a node has not accepted a transaction. JSON-RPC has no codes for those.
type Refusal int

// The values of Refusal.
const (
	// NoRefusal is a success, or a failure after which the node may hold the transaction.
	NoRefusal Refusal = iota
	// AlreadyKnown means that the node holds this very transaction.
	AlreadyKnown
	// NonceUsed means that a block of the node has a transaction with that nonce.
	NonceUsed
	// ReplacementUnderpriced means that the node holds another transaction with that nonce and too similar fees.
	ReplacementUnderpriced
	// FeeTooLow means that the node demands higher fees than it has suggested.
	FeeTooLow
	// OtherRefusal is one that higher fees do not resolve.
	OtherRefusal
)

// refusalTexts are those of go-ethereum, Besu, Nethermind and anvil, as containsText compares them. The first match counts.
var refusalTexts = []struct {
	refusal Refusal
	texts   []string
}{
	{OtherRefusal, []string{"unknowntransaction"}},
	{AlreadyKnown, []string{"alreadyknown", "knowntransaction", "alreadyimported"}},
	{NonceUsed, []string{"noncetoolow", "oldnonce"}},
	{ReplacementUnderpriced, []string{"replacementtransactionunderpriced", "replacementunderpriced", "replacementnotallowed"}},
	{FeeTooLow, []string{"underpriced", "feetoolow", "gaspricebelow", "gaspricetoolow", "lessthanblockbasefee"}},
}

var unknownBlockTexts = []string{"headernotfound", "unknownblock", "blocknotfound", "couldnotbefound", "blockoutofrange",
	"beyondcurrenthead"}

// ClassifyRefusal interprets the error of SendTransaction.
func ClassifyRefusal(err error) Refusal {
	if _, isAnswer := errors.AsType[rpc.Error](err); !isAnswer {
		return NoRefusal
	}
	for _, entry := range refusalTexts {
		if containsText(err, entry.texts...) {
			return entry.refusal
		}
	}
	return OtherRefusal
}

// IsAnswer reports whether a node has processed a request and refused it, so that it may accept a different one.
func IsAnswer(err error) bool {
	_, isAnswer := errors.AsType[rpc.Error](err)
	_, isRevert := errors.AsType[*contract.RevertError](err)
	return isAnswer || isRevert
}

// containsText reports whether a node's answer has one of texts, ignoring case, spaces and underscores.
func containsText(err error, texts ...string) bool {
	answer, isAnswer := errors.AsType[rpc.Error](err)
	if !isAnswer {
		return false
	}
	message := strings.NewReplacer(" ", "", "_", "").Replace(strings.ToLower(answer.Error()))
	return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(message, text) })
}

// decodeError returns the *contract.RevertError in err, whatever its code, and else err.
func decodeError(err error) error {
	var text string
	if answer, hasData := errors.AsType[rpc.DataError](err); hasData {
		text, _ = answer.ErrorData().(string)
	}
	if data, decodeErr := hexutil.Decode(strings.TrimPrefix(text, "Reverted ")); decodeErr == nil {
		return contract.DecodeRevert(data)
	}
	if containsText(err, "revert") || strings.HasPrefix(strings.ToLower(text), "revert") {
		return contract.DecodeRevert(nil)
	}
	return err
}
