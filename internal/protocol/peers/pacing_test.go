package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestPacedRequestsWaitInOrderAndOncePerPeer(t *testing.T) {
	const peerCount = 5
	clock := &timer.Clock{Now: time.Second}
	table := NewTable(clock, func(string) {})
	request := &wire.Message{Body: &wire.Message_BlockRequest{BlockRequest: &wire.Block{}}}
	// One reply exceeds maxPacedBacklog.
	reply := wire.NewEntryMessage(1, make([]byte, entryByteRate/10))
	for range 3 {
		for index := range byte(peerCount) {
			p := table.Connect(chain.MemberKey{index})
			table.AnswerPaced(p, request, func() { table.Send(p, reply) })
		}
	}

	for _, expectedIndex := range []byte{0, 1, 2, 3, 4, 0} {
		require.Equal(t, []Envelope{{To: []chain.MemberKey{{expectedIndex}}, Message: reply}}, table.TakeMessages())
		clock.Now += 101 * time.Millisecond
		table.ReleasePacedRequests()
	}
	require.Empty(t, table.TakeMessages())
}
