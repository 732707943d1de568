package client

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
)

// checkAge returns an error without a value if round, with the given quote time, is stale or in the future, or nil.
func (c *Client) checkAge(round uint64, quoteTimeMs int64) *StaleError {
	nowMs := c.now().UnixMilli()
	switch early := c.trust.GetCheckpoint().EarlyRound; {
	case trust.IsInFuture(c.genesis, round, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - c.genesis.SampleTimeMs(round))}
	case c.genesis.IsStale(quoteTimeMs, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - quoteTimeMs)}
	case round <= early.Round && c.genesis.IsStale(early.VerifiedAtMs, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - early.VerifiedAtMs)}
	}
	return nil
}

func (c *Client) isStale(header *chain.Header) bool {
	return c.checkAge(header.Round, c.genesis.QuoteTimeMs(header)) != nil
}
