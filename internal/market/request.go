package market

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// answerRequest returns false if the client must be disconnected.
func (h *hub) answerRequest(sender *subscriber, request []byte) bool {
	spoken := h.dialect
	if spoken.answer != nil {
		return spoken.answer(h, sender, request)
	}
	operation := gjson.GetBytes(request, spoken.operationPath).Str
	if spoken.ping != "" && (operation == spoken.ping || string(request) == spoken.ping) {
		sender.sendText(spoken.pong)
		return true
	}
	if operation != spoken.subscribe {
		return false
	}
	if spoken.status != nil && gjson.GetBytes(request, spoken.status.channelPath).Str == spoken.status.channel {
		h.subscribeToStatus(sender)
		return true
	}

	topics := gjson.GetBytes(request, spoken.topicsPath).Array()
	if len(topics) == 0 || spoken.maxTopicsPerRequest > 0 && len(topics) > spoken.maxTopicsPerRequest {
		return false
	}
	h.subscribeToTopics(sender, topics)
	return true
}

func (h *hub) subscribeToTopics(sender *subscriber, topics []gjson.Result) {
	spoken := h.dialect
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var accepted []int
	for _, topic := range topics {
		symbol := strings.ToUpper(strings.TrimSuffix(strings.TrimPrefix(topic.Str, spoken.topicPrefix), spoken.topicSuffix))
		if index, isKnown := h.pairIndexes[symbol]; isKnown && h.isListed(index) {
			accepted = append(accepted, index)
		} else if spoken.rejection != "" {
			sender.sendText(fmt.Sprintf(spoken.rejection, symbol))
			if spoken.rejectsRequest {
				return
			}
		}
	}

	sender.sendText(spoken.acknowledgment)
	for _, index := range accepted {
		sender.isSubscribed[index] = true
		sender.send(h.formatSnapshot(index)...)
	}
}

// isListed also accepts a pair whose recording has yet to reach its first quote.
func (h *hub) isListed(pairIndex int) bool {
	return h.view.quotes[pairIndex].IsListed() || slices.Contains(h.market.vendors[h.vendor].pairs, h.market.pairs[pairIndex])
}

// formatSnapshot returns the messages that bring a new subscriber to the state of the others.
func (h *hub) formatSnapshot(pairIndex int) [][]byte {
	current := h.sent[pairIndex]
	switch {
	case len(h.dialect.snapshot.fields) == 0:
		return nil
	case h.log != nil:
		return h.formatRecordedSnapshot(h.symbols[pairIndex])
	case !current.IsListed():
		return nil
	}

	current.TimestampMs = max(current.TimestampMs, h.view.quotes[pairIndex].TimestampMs)
	values := entry{symbol: h.symbols[pairIndex], quote: &current, appendPrice: h.selectPriceAppender(h.market.readClock())}
	return [][]byte{h.dialect.snapshot.appendEntry(nil, values)}
}

func (h *hub) formatRecordedSnapshot(symbol string) (messages [][]byte) {
	for position, recorded := range slices.Backward(h.log.messages[:h.logPosition]) {
		if recorded.Symbol != symbol {
			continue
		}
		messages = append(messages, h.log.formatMessage(position))
		// Only Coinbase's messages depend on earlier ones.
		if h.dialect.protocol != "coinbase" || bytes.Contains(recorded.Raw, []byte(`"snapshot"`)) {
			break
		}
	}
	slices.Reverse(messages)
	return messages
}
