package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Outsiders request the committee document under new keys, at 1.1 times the rate limit of history
// replies. Node 4 is an observer, which gets each round by sync.
func TestDocumentRequestsDoNotStarveSync(t *testing.T) {
	const memberCount, observer, requestsPerKey, bytesPerSecond = 4, 4, 3, 9 << 20
	config, s := sim.NewConfig(memberCount+1), &script{}
	config.Committees, config.Adversary, config.Rounds = []sim.Committee{sim.NewCommittee(memberCount+1, sim.ListNodes(0, memberCount))},
		s, 3
	config.Committees[0].PairCount = 8000
	s.onStart = func() {
		committee := s.Result().Genesis.Committee
		hash, interval := committee.Hash(), time.Duration(requestsPerKey*len(committee.Encode()))*time.Second/bytesPerSecond
		request := &wire.Message{Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}
		for at := period; at < period+5*time.Second; at += interval {
			s.Schedule(at, func() {
				for node := range memberCount {
					s.SendAsOutsider(node, interval, request, request, request)
				}
			})
		}
	}
	published := runAttack(t, &config).Rounds[0]
	require.Less(t, published.StoredAt[observer]-period, 3*time.Second)
}
