package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// Node 0 votes for the price block of round 2, and gets its certificate only from sync responses without transcripts.
func TestVoterKeepsTheTranscriptOfASyncedRound(t *testing.T) {
	const priceHeight = 4
	config := sim.NewConfig(4)
	config.Intercept = func(packet sim.Packet) time.Duration {
		message := packet.Message
		for _, synced := range message.GetSyncResponse().GetRounds() {
			synced.Transcript = nil
		}
		hasVotes := message.GetVote() != nil || message.GetCertificate() != nil || message.GetPartialQuorum() != nil
		if packet.To == 0 && message.Height == priceHeight && hasVotes {
			return sim.Drop
		}
		return 0
	}
	hasTranscript := map[uint64]bool{}
	config.Observe = func(_ time.Duration, node int, output *replica.Output) {
		for _, published := range output.Rounds {
			if node == 0 {
				hasTranscript[published.Round.Header.Height] = published.Transcript != nil
			}
		}
	}
	scenarios.RunAttack(t, &config)
	require.True(t, hasTranscript[priceHeight], "transcripts by height: %v", hasTranscript)
}

// With node 3 down, the last member to vote completes the quorum with its own vote.
func TestOwnVoteIsLoggedBeforeItsRoundIsStored(t *testing.T) {
	config := sim.NewConfig(4)
	config.Faults = []sim.Fault{{At: config.Period / 2, Nodes: []int{3}, Effect: sim.Crash{}}}
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.To == 0 && packet.Class == sim.ClassReveal {
			return 100 * time.Millisecond
		}
		return 0
	}
	var loggedVoteHeight uint64
	decidingVoteCount := 0
	config.Observe = func(_ time.Duration, node int, output *replica.Output) {
		if node != 0 {
			return
		}
		for _, record := range output.PrecedingRecords {
			if record.GetVote() != nil {
				loggedVoteHeight = record.GetHeight()
				decidingVoteCount++
			}
		}
		for _, published := range output.Rounds {
			require.Equal(t, published.Round.Header.Height, loggedVoteHeight)
		}
		for _, record := range output.Records {
			if record.GetVote() != nil {
				loggedVoteHeight = record.GetHeight()
			}
		}
	}
	scenarios.RunAttack(t, &config)
	require.Positive(t, decidingVoteCount)
}
