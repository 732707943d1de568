package market

// statusChannel is the part of a protocol that says which markets match orders.
type statusChannel struct {
	// A request subscribes to the channel if channelPath has the value channel.
	channelPath, channel string
	// A message lists every market as an entry, between start and end.
	start, end string
	entry      template
	// These are the values of the field $status.
	trading, cancelOnly, halted string
}

var (
	krakenStatus = statusChannel{
		channelPath: "params.channel", channel: "instrument",
		start: `{"channel":"instrument","type":"snapshot","data":{"assets":[],"pairs":[`, end: `]}}`,
		entry:   newTemplate(`{"symbol":"$symbol","status":"$status"}`),
		trading: "online", cancelOnly: "cancel_only", halted: "maintenance",
	}
	coinbaseStatus = statusChannel{
		channelPath: "channels.0.name", channel: "status",
		start: `{"type":"status","products":[`, end: `],"currencies":[]}`,
		entry:   newTemplate(`{"id":"$symbol",$status}`),
		trading: `"status":"online","cancel_only":false`, cancelOnly: `"status":"online","cancel_only":true`, halted: `"status":"offline"`,
	}
)

// selectStatus returns "" for an unlisted pair.
func (c *statusChannel) selectStatus(quote *Quote) string {
	switch {
	case !quote.IsListed():
		return ""
	case quote.IsHalted:
		return c.halted
	case quote.IsCancelOnly:
		return c.cancelOnly
	}
	return c.trading
}

// formatStatusChange returns nil unless a status differs from sentStatuses.
func (h *hub) formatStatusChange() []byte {
	if h.dialect.status == nil {
		return nil
	}

	isChanged := false
	for index := range h.view.quotes {
		status := h.dialect.status.selectStatus(&h.view.quotes[index])
		isChanged = isChanged || status != h.sentStatuses[index]
		h.sentStatuses[index] = status
	}
	if !isChanged {
		return nil
	}
	return h.formatStatuses()
}

func (h *hub) formatStatuses() []byte {
	channel := h.dialect.status
	message := []byte(channel.start)
	separator := ""
	for index, status := range h.sentStatuses {
		if status != "" {
			message = append(message, separator...)
			message = channel.entry.appendEntry(message, entry{symbol: h.symbols[index], status: status})
			separator = ","
		}
	}
	return append(message, channel.end...)
}

func (h *hub) subscribeToStatus(sender *subscriber) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sender.hasStatusChannel = true
	sender.sendStatus(h.formatStatuses())
}

// sendStatus ignores a nil message.
func (s *subscriber) sendStatus(message []byte) {
	if s.hasStatusChannel && message != nil {
		s.send(message)
	}
}
