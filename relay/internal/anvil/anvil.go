// Package anvil runs Foundry's local EVM node, for the devnet and for tests.
package anvil

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	startTimeout = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Keys are the published keys of the first accounts that anvil funds.
var Keys = [...]string{
	"ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80",
	"59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d",
	"5de4111afa1a4b94908f83103eb1f1706367c2e68ca870fc3fb9a804cdab365a",
	"7c852118294e51e653712a81e05800f419141751be58f605c371e15141b007a6",
}

// GetAccount returns the account of Keys[index].
func GetAccount(index int) *ethnode.Account {
	account, _ := ethnode.ParseAccount(Keys[index]) // The keys are valid.
	return account
}

// Start runs executable on a loopback port under the rules of Osaka, and returns its URL once it answers.
func Start(ctx context.Context, supervisor *devnet.Supervisor, executable string, port int, logFile string, flags ...string) (
	string, error,
) {
	// Another node on that port would answer in place of this one.
	address := devnet.JoinAddress(devnet.LoopbackHost, port)
	if err := devnet.ProbePort(port); err != nil {
		return "", fmt.Errorf("the EVM node's port is not free: %w", err)
	}

	command := append([]string{executable, "--host", devnet.LoopbackHost, "--port", strconv.Itoa(port), "--hardfork", "osaka"}, flags...)
	process, err := supervisor.Start(command, logFile)
	if err != nil {
		return "", fmt.Errorf("start anvil: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ctxtime.Sleep(ctx, pollInterval) {
		select {
		case <-process.Done():
			return "", fmt.Errorf("anvil has exited; its log is %s", logFile)
		default:
		}
		if connection, err := net.Dial("tcp", address); err == nil {
			return "http://" + address, connection.Close()
		}
	}
	return "", fmt.Errorf("anvil does not listen on %s: %w", address, ctx.Err())
}
