package node

import (
	"context"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// One peer's share of a batch. Beyond it the peer's reader waits for the next batch, so a flood
// delays only its sender.
const (
	maxBatchMessages = 32
	maxBatchBytes    = 64 << 10
)

type inputKind uint8

const (
	inputConnect inputKind = iota
	inputDisconnect
	inputRoundTrip
	inputMessage
	inputApprovals
	inputDataLossAcceptance
	inputGatewayAnswer
	inputStatusRequest
)

// input is one call of replica.Machine. Only the fields of its kind are set.
type input struct {
	kind           inputKind
	peer           chain.MemberKey
	roundTrip      time.Duration
	message        *wire.Message
	approvals      []*chain.Committee
	committeeHash  chain.Hash
	gatewayAnswer  *blocksync.GatewayAnswer
	statusResponse chan<- replica.Status
}

type batchShare struct{ messageCount, bytes int }

// inbox queues the inputs of the protocol loop in arrival order.
type inbox struct {
	// ready holds a signal whenever inputs is not empty.
	ready chan struct{}

	mutex    sync.Mutex
	drained  sync.Cond
	inputs   []input
	shares   map[chain.MemberKey]batchShare
	isClosed bool
}

func newInbox() *inbox {
	b := &inbox{ready: make(chan struct{}, 1), shares: map[chain.MemberKey]batchShare{}}
	b.drained.L = &b.mutex
	return b
}

// put queues in, which occupies size bytes. It blocks while the share of in.peer is used up.
func (b *inbox) put(in input, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := b.shares[in.peer]
	for ; in.kind == inputMessage && !b.isClosed &&
		(share.messageCount >= maxBatchMessages || share.bytes >= maxBatchBytes); share = b.shares[in.peer] {
		b.drained.Wait()
	}
	if b.isClosed {
		return
	}
	b.shares[in.peer] = batchShare{share.messageCount + 1, share.bytes + size}
	if b.inputs = append(b.inputs, in); len(b.inputs) == 1 {
		b.ready <- struct{}{}
	}
}

// requestStatus returns the machine's status after all earlier inputs, once the rounds that it reflects are stored.
func (b *inbox) requestStatus(ctx context.Context) (replica.Status, error) {
	response := make(chan replica.Status, 1)
	b.put(input{kind: inputStatusRequest, statusResponse: response}, 0)
	select {
	case status := <-response:
		return status, nil
	case <-ctx.Done():
		return replica.Status{}, ctx.Err()
	}
}

// drain returns all queued inputs, and reuses the previous result.
func (b *inbox) drain(previous []input) []input {
	clear(previous)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-b.ready:
	default:
	}
	inputs := b.inputs
	b.inputs = previous[:0]
	for index := range inputs {
		delete(b.shares, inputs[index].peer)
	}
	b.drained.Broadcast()
	return inputs
}

// close releases blocked callers of put, and discards later inputs.
func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.drained.Broadcast()
}
