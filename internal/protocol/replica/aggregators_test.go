package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// These tests run one region of 16 members with a quorum of 11, whose candidates for aggregators are nodes 0 to 7.
const (
	regionMemberCount = 16
	disputedRound     = 3
	disputedSeal      = 2*disputedRound - 1
	disputedPrice     = 2 * disputedRound
	disputedAuthor    = 15
	subscriber        = 12
)

func holdsDisputedEntry(node int) bool { return node < 4 || node%4 == 0 }

// newDisputeConfig lets half of the nodes freeze with the entry of disputedAuthor at height.
func newDisputeConfig(height uint64) sim.Config {
	config := sim.NewConfig(regionMemberCount)
	config.GetDelay = sim.NewUniformDelay(time.Millisecond)
	config.Rounds = disputedRound

	hasAnnounced := map[int]bool{}
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.Message.Height != height {
			return 0
		}
		if p.Class == sim.ClassFrozen {
			hasAnnounced[p.From] = true
		}
		entry := p.Message.GetEntry()
		if entry != nil && entry[1] == disputedAuthor && !holdsDisputedEntry(p.To) && !hasAnnounced[p.To] {
			return sim.Drop
		}
		return 0
	}
	return config
}

// recordPackets keeps the packets of height, also those that are dropped.
func recordPackets(config *sim.Config, height uint64) *[]sim.Packet {
	packets := new([]sim.Packet)
	intercept := config.Intercept
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.Message.Height == height {
			*packets = append(*packets, p)
		}
		return intercept(p)
	}
	return packets
}

// listRecipients returns those of the messages of subscriber.
func listRecipients(packets []sim.Packet, class sim.Class, view uint32) (recipients []int) {
	for _, p := range packets {
		if p.From == subscriber && p.Class == class && p.View == view {
			recipients = append(recipients, p.To)
		}
	}
	return recipients
}

// requireNoLeader requires that view 1 decides in time, so that no member asks for a led view.
func requireNoLeader(t *testing.T, packets []sim.Packet) {
	t.Helper()
	require.True(t, slices.ContainsFunc(packets, func(p sim.Packet) bool { return p.Class == sim.ClassFinalization && p.View == 1 }))
	require.False(t, slices.ContainsFunc(packets, func(p sim.Packet) bool { return p.Class == sim.ClassNomination || p.View > 1 }))
}

// newBareQuorumDisputeConfig disputes the seal, and leaves exactly a quorum of voters.
func newBareQuorumDisputeConfig() sim.Config {
	config := newDisputeConfig(disputedSeal)
	config.Faults = []sim.Fault{
		{At: period / 2, Nodes: []int{10, 11, 12, 13}, Effect: sim.Crash{}},
		{At: disputedRound*period - time.Second, Nodes: []int{disputedAuthor},
			Effect: sim.Pause{Trigger: sim.Trigger{After: sim.ClassCommit}}},
	}
	return config
}

func TestOnlyTheAnnouncementOfADisputeGoesToEveryMember(t *testing.T) {
	config := newDisputeConfig(disputedPrice)
	packets := recordPackets(&config, disputedPrice)
	runScenario(t, config)

	requireNoLeader(t, *packets)
	require.Len(t, listRecipients(*packets, sim.ClassFrozen, 0), regionMemberCount-1)
	require.Equal(t, []int{0, 1, 2, 3}, listRecipients(*packets, sim.ClassNullify, 0))
	require.Equal(t, []int{0, 1, 2, 3}, listRecipients(*packets, sim.ClassNotarize, 1))
	require.Equal(t, []int{0, 1, 2, 3}, listRecipients(*packets, sim.ClassFinalize, 1))
	require.Empty(t, listRecipients(*packets, sim.ClassFinalization, 1))
}

func TestAggregatorsThatPauseAfterTheirCommitAreReplacedWithinTheHeight(t *testing.T) {
	config := newDisputeConfig(disputedSeal)
	config.Faults = []sim.Fault{{At: disputedRound*period - time.Second, Nodes: []int{0, 1, 2, 3},
		Effect: sim.Pause{Trigger: sim.Trigger{After: sim.ClassCommit}}}}
	packets := recordPackets(&config, disputedSeal)
	runScenario(t, config)

	requireNoLeader(t, *packets)
	require.Subset(t, listRecipients(*packets, sim.ClassFinalize, 1), []int{4, 5, 6, 7})
}

func TestAggregatorsThatEachLoseAnotherVoteCompleteABareQuorum(t *testing.T) {
	config := newBareQuorumDisputeConfig()
	overrideDelay(&config, sim.Drop, func(p sim.Packet) bool {
		return p.Message.Height == disputedSeal && p.Message.GetVote() != nil && p.View == 1 && p.From == p.To+4
	})
	packets := recordPackets(&config, disputedSeal)
	runScenario(t, config)

	requireNoLeader(t, *packets)
	require.True(t, slices.ContainsFunc(*packets, func(p sim.Packet) bool { return p.Message.GetPartialQuorum() != nil }))
}

// Node 8 sees only votes for its own set, and fewer than a quorum. The quorum needs its vote in view 1.
func TestMemberThatLosesEveryDifferingVoteFollowsItsAggregators(t *testing.T) {
	config := newBareQuorumDisputeConfig()
	overrideDelay(&config, sim.Drop, func(p sim.Packet) bool {
		isFirstVote := p.Message.Height == disputedSeal && p.Class == sim.ClassNotarize && p.View == 0
		return isFirstVote && p.To == 8 && !holdsDisputedEntry(p.From)
	})
	packets := recordPackets(&config, disputedSeal)
	runScenario(t, config)
	requireNoLeader(t, *packets)
}

// Nodes 0 to 3 are the aggregators, and send certificates of one class to chosen nodes only. The others must neither wait
// for a state request, which takes over a second, nor fetch the round.
func TestWithheldCertificatesOfTheUnionViewDelayNoMemberByASecond(t *testing.T) {
	for _, class := range []sim.Class{sim.ClassNotarization, sim.ClassFinalization} {
		for _, informedCount := range []int{4, 6, 12} {
			config := newDisputeConfig(disputedPrice)
			overrideDelay(&config, sim.Drop, func(p sim.Packet) bool {
				return p.Message.Height == disputedPrice && p.Class == class && p.From < 4 && p.To >= informedCount
			})
			overrideDelay(&config, sim.Drop, func(p sim.Packet) bool { return p.Class == sim.ClassSync })

			published := runScenario(t, config).FindRound(disputedRound)
			require.Len(t, published.StoredAt, regionMemberCount, "%s to %d nodes", class, informedCount)
			require.Less(t, getPriceAge(published), time.Second, "%s to %d nodes", class, informedCount)
		}
	}
}

func TestOversizedSubscriptionsAddNoAggregator(t *testing.T) {
	config := newDisputeConfig(disputedPrice)
	intercept := config.Intercept
	config.Intercept = func(p sim.Packet) time.Duration {
		if status := p.Message.GetStatus(); status != nil && p.From == 9 {
			status.Subscriptions = []byte{0x80, 0xff}
		}
		return intercept(p)
	}
	packets := recordPackets(&config, disputedPrice)
	runScenario(t, config)
	require.Equal(t, []int{0, 1, 2, 3}, listRecipients(*packets, sim.ClassFinalize, 1))
}
