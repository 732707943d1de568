package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A faulty leader makes every honest member a relay. The copies for 99 empty announcers outlast the decision,
// while a node outside the committee fetches the round.
func TestRelaysToEmptyAnnouncersCannotStarveAFollower(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const follower = cappedMemberCount
	size := networkSize{cappedMemberCount, 4000, 99}
	config := revealAttack{size: size, seed: 1, isRevealDelivered: isForOneHolder, requestsRelays: true}.newConfig()
	config.ClockOffsets = append(config.ClockOffsets, -clockLag)
	config.Committees[0].Weights = append(config.Committees[0].Weights, 0)

	published := runAttack(t, config).FindRound(2)
	require.Contains(t, published.StoredAt, follower)
	delay := published.StoredAt[follower] - published.StoredAt[0]
	t.Logf("view %d, price age %v, of which %v at the follower", published.Round.Certificate.View, getPriceAge(published)-clockLag, delay)
	require.Less(t, delay, 4*time.Second)
}
