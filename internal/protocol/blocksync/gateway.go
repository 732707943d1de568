package blocksync

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// GatewayRequest asks each configured gateway for what follows Tip.
type GatewayRequest struct {
	Tip *chain.Header
	// CommitteeHash is the newest committee that verified handovers lead to.
	CommitteeHash chain.Hash
}

// GatewayAnswer is the unverified answer of one gateway.
type GatewayAnswer struct {
	GatewayRequest
	GatewayIndex int
	LatestRound  uint64
	// Response is nil unless the gateway has supplied rounds, a jump or a succession.
	Response *wire.SyncResponse
}

// NewGatewayRequest returns the request that continues the chain of tip.
func (c *Client) NewGatewayRequest(tip *chain.Header) GatewayRequest {
	return GatewayRequest{Tip: tip, CommitteeHash: c.succession.TrimToTip(tip).GetLastHeader(tip).NextCommitteeHash}
}

// ReceiveFromGateway verifies answer, and returns an empty result if its request is outdated. Unless the policy is JumpNever,
// it accepts any jump, because gateways are asked only while the committee cannot continue.
func (c *Client) ReceiveFromGateway(answer *GatewayAnswer, known verification.Chain) (verification.Result, error) {
	tip := known.Tip.Header
	if answer.Response == nil || answer.Tip.Hash() != tip.Hash() || answer.CommitteeHash != c.NewGatewayRequest(tip).CommitteeHash {
		return verification.Result{}, nil
	}
	known.JumpRange, known.AcceptsUnprovenJump, known.Succession = c.FallbackRange, true, c.succession.TrimToTip(tip)
	result, err := known.VerifyResponse(answer.Response, tip.Height+2)
	if c.jumpPolicy == JumpNever && (result.Jump != nil || verification.IsSuccession(answer.Response)) {
		return verification.Result{}, err
	}
	if result.Jump == nil {
		c.keepSuccession(result.Succession, tip)
	}
	return result, err
}
