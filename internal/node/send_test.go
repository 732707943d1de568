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

func TestOnlyABroadcastRevealBecomesTheReferenceOfTheCoding(t *testing.T) {
	entry := (&chain.Reveal{Report: chain.NewExactReport([]chain.Price{1, 2, 3})}).Encode()
	message := wire.NewEntryMessage(2, entry)
	message.Incarnation = 1
	assert.Equal(t, 3, countReportPairs(message))
	assert.Zero(t, countReportPairs(wire.NewEntryMessage(1, entry)))
	assert.Zero(t, countReportPairs(wire.NewEntryMessage(2, entry[1:])))

	encoded, err := encodeEnvelopes([]replica.Envelope{
		{To: make([]chain.MemberKey, 2), Message: message}, {To: make([]chain.MemberKey, 1), Message: message},
	})
	require.NoError(t, err)
	assert.False(t, encoded[0].IsReportCopy)
	assert.True(t, encoded[1].IsReportCopy)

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
