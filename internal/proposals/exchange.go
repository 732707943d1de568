package proposals

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// Only a member's newest announcement is decoded, at this rate and burst. Each counts as at least minDecodeCostBytes.
	decodeBytesPerSecond = 2 << 10
	decodeBurstBytes     = 2 * maxAnnouncementBytes
	minDecodeCostBytes   = 2 << 10
	// maxStepDecodeBytes spreads the bursts of many members over several steps.
	maxStepDecodeBytes = maxAnnouncementBytes
	// resendInterval repairs a peer that dropped an announcement because it did not know the sender as a member yet.
	resendInterval = time.Minute
	// maxStepSendBytes keeps announcements from filling the uplink before a reveal.
	maxStepSendBytes = 32 << 10
	// One announcement is saved per interval, so members cannot cause frequent disk syncs.
	saveInterval = time.Second
)

// exchange sends this node's announcement, and holds the last one of each member as undecoded bytes.
// Its mutex is never held during I/O or decoding, so it does not delay a connection's other messages.
type exchange struct {
	options *Options

	mutex     sync.Mutex
	committee *chain.Committee
	received  map[chain.MemberKey]*receivedAnnouncement
	payload   []byte
	isEmpty   bool
	// sentAt has the connected peers, with a zero time for those that lack payload.
	sentAt map[chain.MemberKey]time.Time
	// sendCredit is in bytes. It is negative after a large announcement.
	sendCredit int
}

type receivedAnnouncement struct {
	payload              []byte
	decodeLimiter        *rate.Limiter
	isDecoded, isUnsaved bool
}

func newReceivedAnnouncement(payload []byte) *receivedAnnouncement {
	return &receivedAnnouncement{payload: payload, decodeLimiter: rate.NewLimiter(decodeBytesPerSecond, decodeBurstBytes)}
}

// openExchange loads the saved announcements. It skips unreadable ones, which their members send again.
func openExchange(options *Options) (*exchange, error) {
	e := &exchange{options: options, received: map[chain.MemberKey]*receivedAnnouncement{}, sentAt: map[chain.MemberKey]time.Time{}}
	if err := os.MkdirAll(options.AnnouncementDirectory, 0o750); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(options.AnnouncementDirectory)
	for _, file := range files {
		var peer chain.MemberKey
		payload, readErr := os.ReadFile(filepath.Join(options.AnnouncementDirectory, file.Name()))
		if readErr == nil && peer.UnmarshalText([]byte(file.Name())) == nil {
			e.received[peer] = newReceivedAnnouncement(payload)
		}
	}
	return e, err
}

func (e *exchange) connect(peer chain.MemberKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sentAt[peer] = time.Time{}
}

func (e *exchange) disconnect(peer chain.MemberKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.sentAt, peer)
}

// receive ignores senders outside the committee, the active node of a standby's own member, and announcements beyond the size limit.
func (e *exchange) receive(peer chain.MemberKey, payload []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.committee == nil || e.committee.FindMember(peer) < 0 || peer == e.options.Self || len(payload) > maxAnnouncementBytes {
		return
	}
	if e.received[peer] == nil {
		if bytes.Equal(payload, emptyAnnouncement) {
			return
		}
		e.received[peer] = newReceivedAnnouncement(nil)
	}
	if r := e.received[peer]; !bytes.Equal(r.payload, payload) {
		r.payload, r.isDecoded, r.isUnsaved = payload, false, true
	}
}

var emptyAnnouncement = encodeJSON(Announcement{})

// takeReceived returns the announcements that are due for decoding, smallest first.
func (e *exchange) takeReceived(now time.Time) map[chain.MemberKey][]byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	payloads := map[chain.MemberKey][]byte{}
	var peers []chain.MemberKey
	for peer, r := range e.received {
		if !r.isDecoded {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, func(a, b chain.MemberKey) int { return len(e.received[a].payload) - len(e.received[b].payload) })
	remainingBytes := maxStepDecodeBytes
	for _, peer := range peers {
		r := e.received[peer]
		if len(r.payload) <= remainingBytes && r.decodeLimiter.AllowN(now, max(len(r.payload), minDecodeCostBytes)) {
			payloads[peer], r.isDecoded = r.payload, true
			remainingBytes -= len(r.payload)
		}
	}
	return payloads
}

// setCommittee deletes the announcements of former members, and returns their keys.
func (e *exchange) setCommittee(committee *chain.Committee) (removed []chain.MemberKey) {
	e.mutex.Lock()
	e.committee = committee
	for peer := range e.received {
		if committee.FindMember(peer) < 0 {
			delete(e.received, peer)
			removed = append(removed, peer)
		}
	}
	if !e.isEmpty {
		e.scheduleSends() // This node may have become a member.
	}
	e.mutex.Unlock()
	for _, peer := range removed {
		_ = os.Remove(e.getPath(peer)) // The next start removes a file that remains.
	}
	return removed
}

func (e *exchange) getPath(peer chain.MemberKey) string {
	return filepath.Join(e.options.AnnouncementDirectory, peer.String())
}

func (e *exchange) setAnnouncement(announcement Announcement) {
	payload := encodeJSON(announcement)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !bytes.Equal(payload, e.payload) {
		e.payload, e.isEmpty = payload, len(announcement.Entries) == 0
		e.scheduleSends()
	}
}

func (e *exchange) scheduleSends() {
	for peer := range e.sentAt {
		e.sentAt[peer] = time.Time{}
	}
}

// sendDue sends maxStepSendBytes per call on average, to members first.
func (e *exchange) sendDue(now time.Time) {
	e.mutex.Lock()
	payload := e.payload
	e.sendCredit = min(e.sendCredit+maxStepSendBytes, maxStepSendBytes)
	var recipients []chain.MemberKey
	for _, isMember := range []bool{true, false} {
		for peer, sentAt := range e.sentAt {
			isDue := sentAt.IsZero() || !e.isEmpty && now.Sub(sentAt) >= resendInterval
			if isDue && e.sendCredit > 0 && (e.committee.FindMember(peer) >= 0) == isMember {
				recipients, e.sentAt[peer] = append(recipients, peer), now
				e.sendCredit -= len(payload)
			}
		}
	}
	e.mutex.Unlock()
	for _, peer := range recipients {
		e.options.Send(peer, payload)
	}
}

// runSaves writes changed announcements until ctx ends, and then all that remain.
func (e *exchange) runSaves(ctx context.Context) {
	for ctxtime.Sleep(ctx, saveInterval) {
		e.saveAnnouncements(1)
	}
	e.saveAnnouncements(chain.MaxMembers)
}

func (e *exchange) saveAnnouncements(maxCount int) {
	payloads := map[chain.MemberKey][]byte{}
	e.mutex.Lock()
	for peer, r := range e.received {
		if r.isUnsaved && len(payloads) < maxCount {
			payloads[peer], r.isUnsaved = r.payload, false
		}
	}
	e.mutex.Unlock()
	for peer, payload := range payloads {
		if err := renameio.WriteFile(e.getPath(peer), payload, 0o600, renameio.WithTempDir(e.options.AnnouncementDirectory)); err != nil {
			e.options.Logger.Warn("cannot save a member's proposals", "peer", peer, "error", err)
		}
	}
}
