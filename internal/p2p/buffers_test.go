package p2p

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
)

// yieldingHandler lets other readers run during Receive, which would overwrite a payload whose buffer is back in the pool.
type yieldingHandler struct{ Handler }

func (h yieldingHandler) Receive(peer chain.MemberKey, payload []byte) {
	runtime.Gosched()
	h.Handler.Receive(peer, payload)
}

func withoutReadRates(config *Config, limits *limits) {
	config.Handler = yieldingHandler{config.Handler}
	limits.member.frameRate = rate.Inf
	limits.member.readRate = rate.Inf
}

// newRandomMessage returns a message whose first two bytes are senderID and whether it is bulk. Its size is near a frame boundary.
func newRandomMessage(random *rand.Rand, senderID int) Message {
	boundaries := []int{3, 200, batchBytes, 2 * batchBytes, 3 * batchBytes}
	payload := make([]byte, boundaries[random.IntN(len(boundaries))]+random.IntN(3)-1)
	_, _ = rand.NewChaCha8([32]byte{byte(senderID), byte(random.Uint32()), byte(random.Uint32())}).Read(payload)
	payload[0] = byte(senderID)
	payload[1] = byte(random.IntN(2))
	return Message{To: getKeys(0), Payload: payload, IsBulk: payload[1] == 1}
}

// groupByStream splits payloads by sender and priority, within which the transport keeps their order.
func groupByStream(payloads [][]byte) map[[2]byte][][]byte {
	streams := map[[2]byte][][]byte{}
	for _, payload := range payloads {
		streams[[2]byte(payload)] = append(streams[[2]byte(payload)], payload)
	}
	return streams
}

func TestConcurrentConnectionsDoNotShareBufferContents(t *testing.T) {
	const senderCount, messageCount = 4, 100
	receiver := startNode(t, 0, withoutReadRates)
	receiver.SetMesh(getKeys(0, 1, 2, 3, 4))
	var expected [][]byte
	messagesBySender := map[*testNode][]Message{}
	random := rand.New(rand.NewPCG(1, 2))
	for id := 1; id <= senderCount; id++ {
		sender := startNode(t, id, withAddresses(receiver))
		sender.SetMesh(getKeys(0, id))
		waitUntilConnected(t, receiver, sender)
		for range messageCount {
			message := newRandomMessage(random, id)
			messagesBySender[sender] = append(messagesBySender[sender], message)
			expected = append(expected, slices.Clone(message.Payload))
		}
	}

	var senders sync.WaitGroup
	for sender, messages := range messagesBySender {
		senders.Go(func() {
			for _, message := range messages {
				sender.Send(message)
				// A ping and its pong use the same pools, between the parts of a bulk message.
				sender.getConnection(receiver.self).sendPing()
			}
		})
	}
	senders.Wait()

	actual := groupByStream(receiver.waitForMessages(len(expected)))
	for stream, payloads := range groupByStream(expected) {
		assert.True(t, slices.EqualFunc(payloads, actual[stream], bytes.Equal), "sender %d, bulk %d", stream[0], stream[1])
	}
}

func TestTruncatedMessageIsNotCompletedAfterAReconnect(t *testing.T) {
	// Only the sender dials, so that no simultaneous dial replaces a connection.
	receiver := startNode(t, 0)
	sender := startNode(t, 1, withAddresses(receiver))
	sender.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, receiver, sender)

	connection := sender.getConnection(receiver.self)
	connection.send(frame{frameBulkPart, newPayload(1000)})
	sender.sendTo(receiver, []byte("vote"))
	receiver.waitForMessages(1)
	connection.close(errSuperseded)
	waitUntil(t, "reconnection", func() bool { return sender.getConnectCount(receiver.self) == 2 })
	sender.Send(Message{To: getKeys(0), Payload: []byte("bulk"), IsBulk: true})

	require.Equal(t, [][]byte{[]byte("vote"), []byte("bulk")}, receiver.waitForMessages(2))
}
