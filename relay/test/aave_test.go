package test

import (
	"encoding/json"
	"math/big"
	"path"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

const (
	aaveDecimals = 8
	// A position is liquidated if its debt exceeds this share of its collateral, which is also the most that it may borrow.
	liquidationThresholdBps = 8000
)

// boundContract is a deployed contract with its ABI.
type boundContract struct {
	*contract.Artifact
	address common.Address
}

// aaveMarket is Aave v3, from the bytecode that its npm package holds. It lends a token of 8 decimals against another.
type aaveMarket struct {
	t                      *testing.T
	node                   *ethnode.Node
	owner                  *ethnode.Account
	libraries              map[string]common.Address
	pool, collateral, debt boundContract
}

// deploy creates a contract, such as "misc/AaveOracle", and the libraries that it links.
func (m *aaveMarket) deploy(name string, arguments ...any) boundContract {
	var artifact struct {
		ABI            abi.ABI
		Bytecode       string
		LinkReferences map[string]map[string][]struct{ Start, Length int }
	}
	file := "node_modules/@aave/core-v3/artifacts/contracts/" + name + ".sol/" + path.Base(name) + ".json"
	require.NoError(m.t, json.Unmarshal(evmtest.ReadBuiltFile(m.t, file), &artifact))
	digits := []byte(strings.TrimPrefix(artifact.Bytecode, "0x"))
	for source, libraries := range artifact.LinkReferences {
		library := strings.TrimSuffix(strings.TrimPrefix(source, "contracts/"), ".sol")
		if _, isDeployed := m.libraries[library]; !isDeployed {
			m.libraries[library] = m.deploy(library).address
		}
		for _, reference := range libraries[path.Base(library)] {
			copy(digits[2*reference.Start:], m.libraries[library].Hex()[2:])
		}
	}
	compiled := &contract.Artifact{ABI: artifact.ABI, Bytecode: common.Hex2Bytes(string(digits))}
	nonce := must(m.node.PendingNonceAt(m.t.Context(), m.owner.Address))
	m.transact(m.owner, nil, compiled.EncodeDeployment(arguments...))
	return boundContract{compiled, crypto.CreateAddress(m.owner.Address, nonce)}
}

// transact mines a block at once, which keeps the chain's clock: the market needs about 40 transactions.
func (m *aaveMarket) transact(account *ethnode.Account, address *common.Address, data []byte) *types.Receipt {
	m.t.Helper()
	hash, err := m.node.SendCall(m.t.Context(), account, address, data)
	require.NoError(m.t, err)
	require.NoError(m.t, m.node.Client.Client().CallContext(m.t.Context(), nil, "evm_mine"))
	return must(m.node.WaitForReceipt(m.t.Context(), hash))
}

func (m *aaveMarket) send(account *ethnode.Account, target boundContract, method string, arguments ...any) {
	m.t.Helper()
	m.transact(account, &target.address, target.EncodeCall(method, arguments...))
}

func (m *aaveMarket) read(target boundContract, method string, arguments ...any) []any {
	output, err := m.node.NewReader(nil)(m.t.Context(), target.address, target.EncodeCall(method, arguments...))
	require.NoError(m.t, err)
	return must(target.ABI.Unpack(method, output))
}

// deployAave prices both tokens with the given adapters, which Aave's own oracle contract calls directly.
func deployAave(t *testing.T, node *ethnode.Node, owner *ethnode.Account, collateralAdapter, debtAdapter common.Address) *aaveMarket {
	m := &aaveMarket{t: t, node: node, owner: owner, libraries: map[string]common.Address{}}
	m.collateral = m.deploy("mocks/tokens/MintableERC20", "Collateral", "BTC", uint8(aaveDecimals))
	m.debt = m.deploy("mocks/tokens/MintableERC20", "Debt", "USD", uint8(aaveDecimals))
	provider := m.deploy("protocol/configuration/PoolAddressesProvider", "test", owner.Address)
	m.send(owner, provider, "setACLAdmin", owner.Address)
	roles := m.deploy("protocol/configuration/ACLManager", provider.address)
	m.send(owner, provider, "setACLManager", roles.address)
	m.send(owner, roles, "addPoolAdmin", owner.Address)
	oracle := m.deploy("misc/AaveOracle", provider.address, []common.Address{m.collateral.address, m.debt.address},
		[]common.Address{collateralAdapter, debtAdapter}, common.Address{}, common.Address{}, toUnits(1))
	m.send(owner, provider, "setPriceOracle", oracle.address)

	m.pool = m.deploy("protocol/pool/Pool", provider.address)
	m.send(owner, provider, "setPoolImpl", m.pool.address)
	m.pool.address = m.read(provider, "getPool")[0].(common.Address)
	configurator := m.deploy("protocol/pool/PoolConfigurator")
	m.send(owner, provider, "setPoolConfiguratorImpl", configurator.address)
	configurator.address = m.read(provider, "getPoolConfigurator")[0].(common.Address)

	reserve := reserveInput{
		ATokenImpl:                  m.deploy("protocol/tokenization/AToken", m.pool.address).address,
		StableDebtTokenImpl:         m.deploy("protocol/tokenization/StableDebtToken", m.pool.address).address,
		VariableDebtTokenImpl:       m.deploy("protocol/tokenization/VariableDebtToken", m.pool.address).address,
		InterestRateStrategyAddress: m.deploy("misc/ZeroReserveInterestRateStrategy", provider.address).address,
		UnderlyingAssetDecimals:     aaveDecimals, Treasury: owner.Address,
	}
	for _, token := range []boundContract{m.collateral, m.debt} {
		reserve.UnderlyingAsset = token.address
		m.send(owner, configurator, "initReserves", []reserveInput{reserve})
	}
	threshold, bonus := big.NewInt(liquidationThresholdBps), big.NewInt(10_500)
	m.send(owner, configurator, "configureReserveAsCollateral", m.collateral.address, threshold, threshold, bonus)
	m.send(owner, configurator, "setReserveBorrowing", m.debt.address, true)
	m.supply(owner, m.debt, toUnits(1e9))
	return m
}

// reserveInput is Aave's InitReserveInput.
type reserveInput struct {
	ATokenImpl, StableDebtTokenImpl, VariableDebtTokenImpl                       common.Address
	UnderlyingAssetDecimals                                                      uint8
	InterestRateStrategyAddress, UnderlyingAsset, Treasury, IncentivesController common.Address
	ATokenName, ATokenSymbol                                                     string
	VariableDebtTokenName, VariableDebtTokenSymbol                               string
	StableDebtTokenName, StableDebtTokenSymbol                                   string
	Params                                                                       []byte
}

func toUnits(amount int64) *big.Int { return new(big.Int).Mul(big.NewInt(amount), big.NewInt(1e8)) }

// supply gives account twice the amount, of which it deposits half.
func (m *aaveMarket) supply(account *ethnode.Account, token boundContract, amount *big.Int) {
	m.send(account, token, "mint", account.Address, new(big.Int).Lsh(amount, 1))
	m.send(account, token, "approve", m.pool.address, abi.MaxUint256)
	m.send(account, m.pool, "supply", token.address, amount, account.Address, uint16(0))
}

// openPosition deposits one unit of collateral, and borrows the given share of the limit.
func (m *aaveMarket) openPosition(borrower *ethnode.Account, shareBps int64) {
	const variableRate = 2
	m.supply(borrower, m.collateral, toUnits(1))
	limit := m.read(m.pool, "getUserAccountData", borrower.Address)[2].(*big.Int)
	amount := limit.Div(limit.Mul(limit, big.NewInt(shareBps)), big.NewInt(10_000))
	m.send(borrower, m.pool, "borrow", m.debt.address, amount, big.NewInt(variableRate), uint16(0), borrower.Address)
}

func (m *aaveMarket) encodeLiquidation(borrower *ethnode.Account) []byte {
	return m.pool.EncodeCall("liquidationCall", m.collateral.address, m.debt.address, borrower.Address, abi.MaxUint256, false)
}

func (m *aaveMarket) simulateLiquidation(borrower *ethnode.Account) error {
	call := ethereum.CallMsg{From: m.owner.Address, To: &m.pool.address, Data: m.encodeLiquidation(borrower)}
	_, err := m.node.FindGasLimit(m.t.Context(), call)
	return err
}
