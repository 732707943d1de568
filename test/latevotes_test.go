package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
)

// A member that gets the certificate before its own vote casts none, so a single round need not have every signer.
func TestEveryNodeServesLateVotes(t *testing.T) {
	t.Parallel()
	const memberCount = 7
	c := newCluster(t, memberCount, 0, withGateway)
	for id := range c.Manifest.Nodes {
		c.start(id)
	}
	for id := range c.Manifest.Nodes {
		c.readUntil(id, "a round whose late votes complete its certificate", func(stored *client.Snapshot) bool {
			certificate := stored.FetchLateVotes(t.Context()).Certificate
			require.NoError(t, stored.Header.Verify(c.Genesis.NetworkID(), stored.Committee, &certificate))
			return stored.Certificate.Signers.Count() < memberCount && certificate.Signers.Count() == memberCount
		})
	}
}
