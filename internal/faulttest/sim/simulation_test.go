package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
)

func TestFakeAggregateVerifiesOnlyForItsSignersAndMessage(t *testing.T) {
	committees, err := buildCommittees(NewConfig(4).Committees)
	require.NoError(t, err)
	verifier, message := &fakeKeys{}, []byte("message")
	var shares []chain.Share
	for id := range 3 {
		shares = append(shares, (&fakeKeys{key: NewMemberKey(id)}).SignShare(message))
	}
	signature, ok := verifier.Aggregate(shares...)
	require.True(t, ok)
	for signers := range byte(16) {
		claim := chain.Claim{Committee: committees[0], Signers: chain.Bitmap{signers}, Message: message, Signature: signature}
		require.Equal(t, signers == 0b0111, verifier.VerifyClaims(claim))
		claim.Message = []byte("other")
		require.False(t, verifier.VerifyClaims(claim))
	}
	require.False(t, verifier.Verify(NewMemberKey(1), message, (&fakeKeys{key: NewMemberKey(0)}).Sign(message)))
}

// falsePartition tells the checker of a partition, and blocks no link.
type falsePartition struct{}

func (falsePartition) apply(s *simulation, nodes []*node, _ time.Duration) {
	s.partitions = append(s.partitions, &activePartition{nodes, s.now})
}

// backdatedSamples makes the checker take the honest reports so far for an hour older.
type backdatedSamples struct{}

func (backdatedSamples) apply(s *simulation, _ []*node, _ time.Duration) {
	for salt, committed := range s.reports {
		committed.sampledAt -= time.Hour
		s.reports[salt] = committed
	}
}

// The checks of the signing rules are shown to fail by `oracle-sim mutate`.
func TestCheckerReportsRunsBeyondTheAssumptions(t *testing.T) {
	crash := []Fault{{At: time.Second, Nodes: []int{0, 1}, Effect: Crash{}}}
	for _, test := range []struct {
		expected Invariant
		modify   func(*Config)
	}{
		{InvariantRecovery, func(c *Config) { c.Faults = crash }},
		{InvariantRecovery, func(c *Config) { c.Faults, c.Liveness = crash, LivenessProgress }},
		{InvariantDeadline, func(c *Config) { c.Costs.Sync = 20 * time.Second }},
		{InvariantBoundedWork, func(c *Config) { c.Costs.VerifyClaim = time.Second }},
		{InvariantPartition, func(c *Config) { c.Faults = []Fault{{Nodes: []int{0, 1}, Effect: falsePartition{}}} }},
		{InvariantFreshness, func(c *Config) { c.Faults = []Fault{{At: c.Period + 10*time.Millisecond, Effect: backdatedSamples{}}} }},
		{InvariantInclusion, func(c *Config) {
			c.TimelyDelay, c.GetDelay = time.Minute, func(from, _ int) time.Duration {
				return time.Millisecond + time.Duration(from/3)*2*time.Second
			}
		}},
		{InvariantValidity, func(c *Config) {
			c.Byzantine, c.Plan = []int{0, 1}, byzantine.Plan{Behaviors: []byzantine.Behavior{byzantine.Skew}, SkewBps: -100}
		}},
	} {
		config := NewConfig(4)
		test.modify(&config)
		result, err := Run(config)
		require.NoError(t, err)
		require.NotNil(t, result.Violation, test.expected)
		require.Equal(t, test.expected, result.Violation.Invariant, result.Violation.Detail)
	}
}

func TestInvalidCommitteeIsAnError(t *testing.T) {
	_, err := Run(NewConfig(3))
	require.ErrorContains(t, err, "committee has 3 members")
}
