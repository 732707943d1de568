package sim_test

import (
	"slices"
	"testing"
	"time"
)

// Three members have almost all of the honest weight, and the quorum needs most of the other 18 too.
// The simulator allows 2 failed honest leaders.
func TestLargeRevealsReachLightVotersBeside99Requesters(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const heavyCount, lightCount, faultyCount, faultyWeight = 3, 18, 99, 600
	size := networkSize{cappedMemberCount, 4000, faultyCount}
	config := revealAttack{size: size, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.newConfig()
	config.Committees[0].Weights = slices.Concat(
		slices.Repeat([]uint64{2 * faultyCount * faultyWeight / heavyCount}, heavyCount),
		slices.Repeat([]uint64{1}, lightCount),
		slices.Repeat([]uint64{faultyWeight}, faultyCount),
	)

	published := runAttack(t, config).FindRound(2)
	t.Logf("view %d, price age %v", published.Round.Certificate.View, getPriceAge(published)-clockLag)
}
