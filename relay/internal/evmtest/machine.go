package evmtest

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pico-markets/oracle/relay/internal/contract"
)

// Rules name an upgrade of Ethereum.
type Rules string

// The current upgrade and the next, as go-ethereum implements them.
const (
	Osaka     Rules = "Osaka"
	Amsterdam Rules = "Amsterdam"
)

// amsterdamGasLimit exceeds the cap of a transaction's execution gas, which does not apply to the creation of state.
const amsterdamGasLimit = 200_000_000

var sender = common.HexToAddress("0x5e4de4")

// Machine executes transactions in go-ethereum's EVM, without blocks or a node.
type Machine struct {
	// Time is block.timestamp, and GasLimit that of each transaction.
	Time, GasLimit uint64
	config         params.ChainConfig
	state          *state.StateDB
}

// Receipt is the outcome of a transaction.
type Receipt struct {
	GasUsed uint64
	Output  []byte
	// Err is a *contract.RevertError, or another failure of the execution.
	Err error
	// Address is that of a deployed contract.
	Address common.Address
}

// NewMachine returns a machine without contracts.
func NewMachine(rules Rules) *Machine {
	m := &Machine{config: *params.MergedTestChainConfig, GasLimit: params.MaxTxGas}
	if rules == Amsterdam {
		m.config.AmsterdamTime, m.GasLimit = new(uint64), amsterdamGasLimit
	}
	m.state, _ = state.New(types.EmptyRootHash, state.NewDatabaseForTesting()) // The empty state always opens.
	return m
}

// Clone returns an independent machine with the same state.
func (m *Machine) Clone() *Machine {
	clone := *m
	clone.state = m.state.Copy()
	return &clone
}

// Deploy executes a transaction that creates a contract.
func (m *Machine) Deploy(code []byte) Receipt { return m.execute(nil, code) }

// Send executes a transaction.
func (m *Machine) Send(address common.Address, calldata []byte) Receipt {
	return m.execute(&address, calldata)
}

// Call implements contract.Reader.
func (m *Machine) Call(_ context.Context, address common.Address, calldata []byte) ([]byte, error) {
	receipt := m.Clone().Send(address, calldata)
	return receipt.Output, receipt.Err
}

func (m *Machine) execute(address *common.Address, data []byte) Receipt {
	header := &types.Header{Number: common.Big1, Time: m.Time, GasLimit: m.GasLimit, Difficulty: new(big.Int), BaseFee: new(big.Int)}
	machine := vm.NewEVM(core.NewEVMBlockContext(header, nil, &common.Address{}), m.state, &m.config, vm.Config{})
	nonce, zero := m.state.GetNonce(sender), new(uint256.Int)
	message := &core.Message{From: sender, To: address, Nonce: nonce, Data: data, GasLimit: m.GasLimit,
		Value: zero, GasPrice: zero, GasFeeCap: zero, GasTipCap: zero}
	result, err := core.ApplyMessage(machine, message, nil)
	if err != nil {
		panic(err)
	}
	m.state.Finalise(m.config.Rules(header.Number, true, m.Time))

	receipt := Receipt{result.UsedGas, result.ReturnData, result.Err, crypto.CreateAddress(sender, nonce)}
	if result.Err == vm.ErrExecutionReverted { //nolint:errorlint // The EVM does not wrap it.
		receipt.Err = contract.DecodeRevert(result.ReturnData)
	}
	return receipt
}
