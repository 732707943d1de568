package signer

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSignerRefusesNoHonestMember")
	seedCount = flag.Uint64("seed-count", 12, "the number of seeds of TestSignerRefusesNoHonestMember")
)

// simulatedLedger applies a signer's rules to the messages of one simulated member. It records refusals, and signs anyway.
type simulatedLedger struct {
	chain.Signer
	history        history
	endorsements   endorsements
	reserved       floors
	incarnation    uint64
	statementCount int
	refusals       []string
}

func (l *simulatedLedger) reserveRound(at position) {
	l.reserved = l.reserved.add(position{at.Incarnation, at.Height + at.Height%2})
}

func (l *simulatedLedger) admitMessage(message []byte) {
	s, err := parseStatement(message)
	if err == nil && s.isInEndorsementView() {
		l.endorsements, err = l.endorsements.admit(s)
	} else if err == nil {
		l.statementCount++
		if s.height != chain.RestartHeight {
			l.incarnation = s.scope.Incarnation
		}
		l.reserveRound(s.getPosition())
		err = l.history.admit(s)
	}
	if err != nil {
		l.refusals = append(l.refusals, fmt.Sprintf("node %d: %v", sim.GetKeyNode(l.PublicKey()), err))
	}
}

func (l *simulatedLedger) Sign(message []byte) chain.Signature {
	l.admitMessage(message)
	return l.Signer.Sign(message)
}

func (l *simulatedLedger) SignShare(message []byte) chain.Share {
	l.admitMessage(message)
	return l.Signer.SignShare(message)
}

// attachLedgers gives each honest node a ledger, which outlasts the node's process unless isSignerRestarted.
func attachLedgers(config *sim.Config, isSignerRestarted bool) map[int]*simulatedLedger {
	ledgers := map[int]*simulatedLedger{}
	config.WrapSigner = func(node int, key chain.Signer) chain.Signer {
		if slices.Contains(config.Byzantine, node) || slices.Contains(config.Twins, node) {
			return key
		}
		if ledgers[node] == nil {
			ledgers[node] = &simulatedLedger{Signer: key}
		}
		if isSignerRestarted {
			ledgers[node].history = history{floors: ledgers[node].reserved}
		}
		return ledgers[node]
	}
	config.Observe = func(_ time.Duration, node int, output *replica.Output) {
		for _, event := range output.Events {
			if l := ledgers[node]; l != nil && event.Kind == replica.EventTickQuorum {
				l.reserveRound(position{l.incarnation, event.Height})
			}
		}
	}
	return ledgers
}

// A refusal ends the node's session, so one that a fault schedule can cause would cost an honest member rounds.
func TestSignerRefusesNoHonestMember(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, isSignerRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d/restarted=%t", seed, isSignerRestarted), func(t *testing.T) {
				t.Parallel()
				config := sim.GenerateWithPeriod(seed, 4+int(seed%4), []time.Duration{0, time.Second, 500 * time.Millisecond}[seed%3])
				ledgers := attachLedgers(&config, isSignerRestarted)
				_, err := sim.Run(config)
				require.NoError(t, err)
				statementCount := 0
				for _, l := range ledgers {
					statementCount += l.statementCount
					require.Empty(t, l.refusals)
				}
				require.Positive(t, statementCount)
			})
		}
	}
}
