package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestOnlyABroadcastRevealIsCodedAsAReport(t *testing.T) {
	entry := (&chain.Reveal{Report: chain.NewExactReport([]chain.Price{1, 2, 3})}).Encode()
	countPairs := func(message *wire.Message, recipientCount int) int {
		return countReportPairs(replica.Envelope{To: make([]chain.MemberKey, recipientCount), Message: message})
	}
	message := wire.NewEntryMessage(2, entry)
	message.Incarnation = 1
	assert.Equal(t, 3, countPairs(message, 2))
	assert.Zero(t, countPairs(message, 1))
	assert.Zero(t, countPairs(wire.NewEntryMessage(1, entry), 2))
	assert.Zero(t, countPairs(wire.NewEntryMessage(2, entry[1:]), 2))

	payload, err := proto.Marshal(message)
	require.NoError(t, err)
	assert.True(t, bytes.HasSuffix(payload, entry), "the transport codes the end of the payload")
}

func TestBytesThatTheCodingSavesAreRefunded(t *testing.T) {
	f := newFixture(t)
	f.start()
	entry := (&chain.Reveal{Report: chain.NewReport(4000)}).Encode()
	// The second recipient is not connected.
	recipients := []chain.MemberKey{peerKey, {1}}
	f.machine.emit(&replica.Output{Messages: []replica.Envelope{{To: recipients, Message: wire.NewEntryMessage(2, entry)}}})

	var refundedSize int
	f.waitUntil("refund", f.machine.check(func() bool {
		refundedSize = f.machine.refundedSize
		return refundedSize > 0
	}))
	assert.InDelta(t, len(entry), refundedSize, 200)
}
