package scenarios

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// Period is that of sim.NewConfig.
const Period = 30 * time.Second

// ClockLag is the largest error of the honest clocks for which the deadline is promised.
const ClockLag = 15 * time.Second

// DrawCandidate returns one of the public leader draws in docs/reference/formats.md, for members of weight 1.
func DrawCandidate(networkID chain.Hash, memberCount int, height uint64, view uint32, index byte) int {
	seed := append([]byte("oracle/leader/v2"), networkID[:]...)
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(seed, height), view), index))
	return int(binary.BigEndian.Uint64(digest[:]) % uint64(memberCount))
}

// CappedMemberCount is the committee size of NewCappedAttack.
const CappedMemberCount = 120

// SplitHeight is the price height of round 2.
const SplitHeight = 4

// NewCappedAttack has 120 members, 400 pairs and links of 100 Mbit/s.
func NewCappedAttack(faultyCount int) (*sim.Config, *Script) {
	return NetworkSize{CappedMemberCount, 400, faultyCount}.NewAttack()
}

// NetworkSize is a committee and a catalog on links of 100 Mbit/s.
type NetworkSize struct{ MemberCount, PairCount, FaultyCount int }

func (n NetworkSize) String() string {
	return fmt.Sprintf("%dx%d with %d faulty", n.MemberCount, n.PairCount, n.FaultyCount)
}

// NewAttack has 2 rounds. It gives faulty members weight 1, and honest members the least weight
// that keeps the faulty weight below a third.
func (n NetworkSize) NewAttack() (*sim.Config, *Script) {
	config, s := NewAttack(n.MemberCount, n.FaultyCount)
	config.Rounds = 2
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.Committees[0].PairCount = n.PairCount
	for _, node := range s.ListHonestNodes() {
		config.Committees[0].Weights[node] = uint64(2*n.FaultyCount/(n.MemberCount-n.FaultyCount) + 1)
	}
	return config, s
}
