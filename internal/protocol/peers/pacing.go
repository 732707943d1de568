package peers

import (
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxPacedBacklog is how long paced replies can delay the own reveal, apart from the last one.
const maxPacedBacklog = 20 * time.Millisecond

// pacedRequest is a request that waits for the uplink.
type pacedRequest struct {
	peer     *Peer
	bodyType reflect.Type
	answer   func()
}

// AnswerPaced calls answer once the earlier paced replies have left at entryByteRate. The bursts of many light members would
// otherwise queue ahead of the own reveal. Requests wait in order, because faulty members could fill a budget that drops
// them just before each honest one. A waiting request is replaced by p's next one of the same kind.
func (t *Table) AnswerPaced(p *Peer, request *wire.Message, answer func()) {
	paced := pacedRequest{peer: p, bodyType: reflect.TypeOf(request.GetBody()), answer: answer}
	index := slices.IndexFunc(t.pacedRequests, func(queued pacedRequest) bool {
		return queued.peer == p && queued.bodyType == paced.bodyType
	})
	if index >= 0 {
		t.pacedRequests[index] = paced
	} else {
		t.pacedRequests = append(t.pacedRequests, paced)
	}
	t.ReleasePacedRequests()
}

// ReleasePacedRequests answers the waiting requests that are due, and schedules a step for the next.
func (t *Table) ReleasePacedRequests() {
	for len(t.pacedRequests) > 0 {
		if dueAt := t.pacedSentAt - maxPacedBacklog; dueAt > t.clock.Now {
			t.clock.ScheduleAt(dueAt)
			return
		}

		answer := t.pacedRequests[0].answer
		t.pacedRequests = slices.Delete(t.pacedRequests, 0, 1)
		size := t.measureAnswer(answer)
		t.pacedSentAt = max(t.pacedSentAt, t.clock.Now) + time.Duration(size)*time.Second/entryByteRate
	}
}

// measureAnswer calls answer, and returns the size in bytes of the messages that it has queued.
func (t *Table) measureAnswer(answer func()) (size int) {
	queuedCount := len(t.outbox)
	answer()
	for _, envelope := range t.outbox[queuedCount:] {
		size += proto.Size(envelope.Message)
	}
	return size
}
