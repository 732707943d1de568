package market

import (
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// floodRate is in messages per second and connection.
	floodRate = 200_000
	// restartDelay separates a restart notice from the disconnection.
	restartDelay = 10 * time.Second
)

// update is a message for the subscribers of one pair.
type update struct {
	pairIndex int
	message   []byte
}

// hub streams one vendor in one dialect. It formats each message once for all subscribers, and
// runs only while it has any.
type hub struct {
	market  *Market
	vendor  int
	dialect *dialect
	symbols []string
	// pairIndexes is keyed by symbol.
	pairIndexes map[string]int
	// log is nil unless the hub sends recorded messages as they are.
	log *messageLog

	mutex       sync.Mutex
	subscribers map[*subscriber]bool
	// stop is nil while the hub does not run.
	stop chan struct{}
	view *View
	// sent and sentAt describe the last message of each pair, and logPosition the next one of the log.
	sent        []Quote
	sentAt      []time.Time
	logPosition int
	// sentStatuses holds each pair's market status as of the last status message.
	sentStatuses []string
}

// newHubs returns a hub for each vendor.
func (m *Market) newHubs(spoken *dialect) []*hub {
	symbols := map[bool][]string{}
	pairIndexes := map[bool]map[string]int{false: {}, true: {}}
	for quotesUSDT, bySymbol := range pairIndexes {
		symbols[quotesUSDT] = m.formatSymbols(quotesUSDT, spoken.separator)
		for index, symbol := range symbols[quotesUSDT] {
			bySymbol[symbol] = index
		}
	}

	hubs := make([]*hub, len(m.vendors))
	for index, described := range m.vendors {
		hubs[index] = &hub{
			market: m, vendor: index, dialect: spoken, subscribers: map[*subscriber]bool{},
			symbols: symbols[described.quotesUSDT], pairIndexes: pairIndexes[described.quotesUSDT],
		}
		// A fault that alters quotes needs formatted messages.
		if described.protocol == spoken.protocol && !slices.ContainsFunc(m.faults, func(fault *scheduledFault) bool {
			return fault.Kind == KindPriceJump || fault.Kind != KindVendorOutage && slices.Contains(fault.Vendors, index)
		}) {
			hubs[index].log = described.log
		}
	}
	return hubs
}

func (h *hub) addSubscriber(added *subscriber) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stop == nil {
		now := h.market.readClock()
		h.stop = make(chan struct{})
		h.view = h.market.NewView(h.vendor, 0)
		h.sent = slices.Clone(h.view.ComputeQuotes(now))
		h.sentAt = slices.Repeat([]time.Time{now}, len(h.symbols))
		h.sentStatuses = make([]string, len(h.symbols))
		h.formatStatusChange()
		if h.log != nil {
			h.logPosition = h.log.countDue(now)
		}
		go h.run(h.stop)
	}
	h.subscribers[added] = true
	added.sendText(h.dialect.greeting)
}

func (h *hub) removeSubscriber(removed *subscriber) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.subscribers, removed)
	if len(h.subscribers) == 0 {
		close(h.stop)
		h.stop = nil
	}
}

func (h *hub) run(stop <-chan struct{}) {
	ticker := time.NewTicker(h.dialect.step)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
			h.publishStep()
		}
	}
}

func (h *hub) publishStep() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.market.readClock()
	outage := h.market.findOutage(h.vendor, now)
	var variant uint64
	if outage != nil {
		variant = outage.responseCount.Add(1)
	}
	var updates []update
	if h.log != nil {
		updates = h.readLog(now)
	} else {
		updates = h.formatUpdates(now)
	}
	statusMessage := h.formatStatusChange()
	for receiver := range h.subscribers {
		if h.applyOutage(receiver, outage, variant, now) {
			receiver.sendStatus(statusMessage)
			receiver.sendUpdates(updates)
		}
	}
}

func (h *hub) readLog(now time.Time) (updates []update) {
	for dueCount := h.log.countDue(now); h.logPosition < dueCount; h.logPosition++ {
		pairIndex := h.pairIndexes[h.log.messages[h.logPosition].Symbol]
		updates = append(updates, update{pairIndex, h.log.formatMessage(h.logPosition)})
		h.sentAt[pairIndex] = now
	}

	// A recording may lack the repeats, without which a client withdraws a quiet market.
	for pairIndex := range h.symbols {
		if h.isRepeatDue(pairIndex, now) && h.isListed(pairIndex) {
			for _, message := range h.formatRecordedRepeat(h.symbols[pairIndex], now) {
				updates = append(updates, update{pairIndex, message})
			}
			h.sentAt[pairIndex] = now
		}
	}
	return updates
}

func (h *hub) isRepeatDue(pairIndex int, now time.Time) bool {
	return h.dialect.repeatAfter > 0 && now.Sub(h.sentAt[pairIndex]) >= h.dialect.repeatAfter
}

// formatRecordedRepeat returns a heartbeat for Coinbase, and otherwise the symbol's last message, if it has one.
func (h *hub) formatRecordedRepeat(symbol string, now time.Time) [][]byte {
	if h.dialect.protocol == "coinbase" {
		return [][]byte{h.dialect.repeat.appendEntry(nil, entry{symbol: symbol, quote: &Quote{TimestampMs: now.UnixMilli()}})}
	}
	return h.formatRecordedSnapshot(symbol)
}

func (h *hub) selectPriceAppender(now time.Time) priceAppender {
	if outage := h.market.findOutage(h.vendor, now); outage != nil && outage.Mode == ModeGarbage {
		return newInvalidPriceAppender(outage.responseCount.Load())
	}
	return appendDecimal
}

func (h *hub) formatUpdates(now time.Time) (updates []update) {
	var buffer []byte
	appendPrice := h.selectPriceAppender(now)
	quotes := h.view.ComputeQuotes(now)
	for index := range quotes {
		quote := &quotes[index]
		sent := &h.sent[index]
		format := &h.dialect.update
		switch isChanged := quote.revision != sent.revision || quote.Bid != sent.Bid || quote.Ask != sent.Ask; {
		case !quote.IsListed() || quote.IsHalted:
			continue
		case !sent.IsListed() && len(h.dialect.snapshot.fields) > 0:
			format = &h.dialect.snapshot
		case isChanged:
		case h.isRepeatDue(index, now):
			format = &h.dialect.repeat
			quote.sequence = sent.sequence
		default:
			continue
		}
		start := len(buffer)
		buffer = format.appendEntry(buffer, entry{symbol: h.symbols[index], quote: quote, previous: sent, appendPrice: appendPrice})
		updates = append(updates, update{index, buffer[start:]})
		*sent = *quote
		h.sentAt[index] = now
	}
	return updates
}

// applyOutage reports whether receiver gets the step's updates. outage may be nil.
func (h *hub) applyOutage(receiver *subscriber, outage *scheduledFault, variant uint64, now time.Time) bool {
	switch {
	case outage == nil && !receiver.isHung.Load(), outage != nil && outage.Mode == ModeRestart && !receiver.openedAt.Before(outage.Start):
		return true
	case outage == nil:
		// The connection has missed updates.
		receiver.close()
	case outage.Mode == ModeHang:
		receiver.isHung.Store(true)
	case outage.Mode == ModeRestart && h.dialect.restartNotice != "" && now.Sub(outage.Start) < restartDelay:
		if !receiver.hasNotice {
			receiver.hasNotice = true
			receiver.sendText(h.dialect.restartNotice)
		}
		return true
	case outage.Mode == ModeGarbage:
		// The updates have invalid prices, and every hundredth step is not JSON. Recorded updates are valid.
		if variant%100 == 0 || h.log != nil {
			receiver.sendText(maintenancePage)
		}
		return h.log == nil
	case outage.Mode == ModeOversized:
		receiver.send(oversizedMessage())
	case outage.Mode == ModeFlood:
		message := strings.NewReplacer("%[1]s", "null", "%[2]s", "").Replace(h.dialect.acknowledgment)
		receiver.send(slices.Repeat([][]byte{[]byte(message)}, int(floodRate*h.dialect.step/time.Second))...)
		return true
	default:
		receiver.close()
	}
	return false
}
