// Package contract encodes the calls of PriceVerifier and PriceAdapter, and decodes their results.
package contract

import (
	_ "embed" // For the artifacts.
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// contracts/compile.js writes these files.
var (
	//go:embed artifacts/PriceVerifier.json
	verifierJSON []byte
	//go:embed artifacts/PriceAdapter.json
	adapterJSON []byte
)

// The compiled contracts.
var (
	Verifier = MustParseArtifact(verifierJSON)
	Adapter  = MustParseArtifact(adapterJSON)
)

// Artifact is a compiled contract.
type Artifact struct {
	ABI      abi.ABI       `json:"abi"`
	Bytecode hexutil.Bytes `json:"bytecode"`
}

// MustParseArtifact decodes the compiler's output, and panics if that is malformed.
func MustParseArtifact(data []byte) *Artifact {
	artifact := new(Artifact)
	if err := json.Unmarshal(data, artifact); err != nil {
		panic(fmt.Errorf("parse a contract's artifact: %w", err))
	}
	return artifact
}

// EncodeCall returns the calldata of method. It panics unless the arguments have the types of the ABI.
func (a *Artifact) EncodeCall(method string, arguments ...any) []byte {
	data, err := a.ABI.Pack(method, arguments...)
	if err != nil {
		panic(fmt.Errorf("encode the arguments of %q: %w", method, err))
	}
	return data
}

// EncodeDeployment is EncodeCall for the constructor, and includes the bytecode.
func (a *Artifact) EncodeDeployment(arguments ...any) []byte {
	return slices.Concat(a.Bytecode, a.EncodeCall("", arguments...))
}

// RevertError is a reverted call.
type RevertError struct {
	// Name is that of the Solidity error. It is empty if neither contract declares the error.
	Name   string
	detail string
}

func (e *RevertError) Error() string { return "reverted with " + e.Name + e.detail }

// DecodeRevert returns the error that the output of a reverted call encodes.
func DecodeRevert(data []byte) *RevertError {
	if reason, err := abi.UnpackRevert(data); err == nil {
		return &RevertError{detail: fmt.Sprintf("%q", reason)}
	}
	for _, artifact := range []*Artifact{Verifier, Adapter} {
		for name, declaration := range artifact.ABI.Errors {
			if values, err := declaration.Unpack(data); err == nil {
				return &RevertError{name, formatArguments(declaration.Inputs, values.([]any))}
			}
		}
	}
	return &RevertError{detail: fmt.Sprintf("the output 0x%.68x", data)}
}

func formatArguments(inputs abi.Arguments, values []any) string {
	var arguments []string
	for index, value := range values {
		if word, isWord := value.([32]byte); isWord {
			value = hexutil.Encode(word[:])
		} else if inputs[index].Name == "status" {
			value = Status(value.(uint8))
		}
		arguments = append(arguments, fmt.Sprintf("%s: %v", inputs[index].Name, value))
	}
	return "(" + strings.Join(arguments, ", ") + ")"
}
