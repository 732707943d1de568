package stream

// newRequest returns the JSON value that subscribes to symbols, and records its ID if the vendor answers with one.
func (d *Decoder) newRequest(symbols []string) any {
	if d.protocol.newNumberedRequest == nil {
		return d.protocol.newRequest(symbols)
	}
	d.lastRequestID++
	d.openRequests[d.lastRequestID] = symbols
	return d.protocol.newNumberedRequest(d.lastRequestID, symbols)
}

// acknowledgeRequest ignores an ID that is not open.
func (d *Decoder) acknowledgeRequest(id int) {
	for _, symbol := range d.openRequests[id] {
		d.symbols[symbol].acknowledgedAt = d.receivedAt
	}
	delete(d.openRequests, id)
}

// rejectRequest withdraws the symbol of a request that has only one, and otherwise has each of them requested alone.
// It returns errRequestRefused if no request has had id.
func (d *Decoder) rejectRequest(id int) error {
	if id <= 0 || id > d.lastRequestID {
		return errRequestRefused
	}
	symbols := d.openRequests[id]
	delete(d.openRequests, id)
	for _, symbol := range symbols {
		state := d.symbols[symbol]
		state.needsOwnRequest = true
		if len(symbols) == 1 && !state.isAnswered {
			d.withdrawQuote(state, ReasonRejected)
		}
	}
	d.events.handleRejection()
	return nil
}

// separateRequests has each symbol requested alone from now on, after a refusal that names none of them.
// It returns false if every symbol already was.
func (d *Decoder) separateRequests() (isChanged bool) {
	for _, state := range d.symbols {
		isChanged = isChanged || !state.needsOwnRequest
		state.needsOwnRequest = true
	}
	return isChanged
}
