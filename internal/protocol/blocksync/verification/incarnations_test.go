package verification

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestSuccessorFromBeforeARestartNeedsTheCertificateOfThatRestart(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	builder.Extend(chaintest.Options{})
	known := newChain(builder)
	known.Tip.Incarnation = 5
	successor, _ := builder.Extend(chaintest.Options{})
	_, err := known.VerifyResponse(encodeRounds(successor), 4)
	require.ErrorContains(t, err, "restart 5 has dropped round 2")

	successor.Certificate = builder.Restart(5)
	result, err := known.VerifyResponse(encodeRounds(successor), 4)
	require.NoError(t, err)
	require.Len(t, result.Rounds, 1)
}

func TestContradictionAcrossARestartIsNoFork(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	builder.Extend(chaintest.Options{})
	restarted, withOtherBase := *builder, *builder
	dropped, _ := builder.Extend(chaintest.Options{})
	restarted.Restart(5)
	successor, _ := restarted.Extend(chaintest.Options{})
	base, _ := withOtherBase.Extend(chaintest.Options{Round: 3})
	base.Certificate = withOtherBase.Restart(5)

	for name, test := range map[string]struct {
		own   *chaintest.Builder
		other *chain.Round
	}{"later incarnation": {builder, successor}, "earlier incarnation": {&restarted, dropped}, "uncertified base": {builder, base}} {
		result, err := newChain(test.own).VerifyResponse(encodeRounds(test.other), 4)
		require.ErrorContains(t, err, "contradicts", name)
		require.NotErrorIs(t, err, chain.ErrInvalidSignature, name)
		require.Zero(t, result, name)
	}
}

func TestRestartThatDropsAHandoverIsAFork(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	restarted := *builder
	rounds := extendToHandover(builder, builder.NewCommittee(4, 4, chaintest.NewPairs(1)))
	restarted.Restart(20)
	other := restarted.ExtendWithoutTranscripts(len(rounds))[len(rounds)-1]
	result, _ := newChain(builder).VerifyResponse(encodeRounds(other), other.Header.Height)
	require.NotNil(t, result.Fork)
}
