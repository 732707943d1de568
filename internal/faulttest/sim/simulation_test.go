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

func TestCheckerReportsRunsBeyondTheFaultAssumption(t *testing.T) {
	crash := []Fault{{At: time.Second, Nodes: []int{0, 1}, Effect: Crash{}}}
	for expected, modify := range map[Invariant]func(*Config){
		InvariantRecovery: func(c *Config) { c.Faults, c.Liveness = crash, LivenessProgress },
		InvariantValidity: func(c *Config) {
			c.Byzantine, c.Plan = []int{0, 1}, byzantine.Plan{Behaviors: []byzantine.Behavior{byzantine.Skew}, SkewBps: -100}
		},
	} {
		config := NewConfig(4)
		modify(&config)
		result, err := Run(config)
		require.NoError(t, err)
		require.NotNil(t, result.Violation, expected)
		require.Equal(t, expected, result.Violation.Invariant, result.Violation.Detail)
	}
}

func TestInvalidCommitteeIsAnError(t *testing.T) {
	_, err := Run(NewConfig(3))
	require.ErrorContains(t, err, "committee has 3 members")
}
