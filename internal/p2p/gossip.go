package p2p

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// Address gossip is pull-only. A node's own record travels in its hello. For the peers of the mesh
// that it cannot reach, it asks a few random connected ones for newer records. A complete mesh
// therefore gossips nothing, and a start-up costs each node a few requests.
//
// Former peers are in the address book but not in the mesh, such as retired genesis members. They may be the only
// reachable holders of the mesh's addresses, so they are asked too, and dialed while the node is isolated.
const (
	minRequestInterval = 500 * time.Millisecond
	maxRequestInterval = 16 * time.Second
	requestFanout      = 2
	// maxRequestKeys keeps an answer within the size limit for non-members.
	maxRequestKeys = 256
	// A request is a list of keys, each with the sequence of the record that the requester holds.
	requestEntryBytes = len(chain.MemberKey{}) + 8
	recordPrefixBytes = requestEntryBytes + len(chain.Signature{}) + 2
)

func (n *Network) requestAddresses() {
	for interval := minRequestInterval; ctxtime.Sleep(n.ctx, minRequestInterval); {
		var retry <-chan time.Time
		if request, recipients := n.buildAddressRequest(); len(request) > 0 {
			connected, _ := n.listFormerPeers()
			for _, c := range append(drawSample(recipients, requestFanout), drawSample(connected, requestFanout)...) {
				c.send(frame{frameAddressRequest, request})
			}
			retry = time.After(interval)
		}
		select {
		case <-n.ctx.Done():
		case <-n.addressesNeeded:
			interval = minRequestInterval
		case <-retry:
			interval = min(2*interval, maxRequestInterval)
		}
	}
}

// drawSample shuffles values, and returns up to count of them.
func drawSample[T any](values []T, count int) []T {
	rand.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	return values[:min(len(values), count)]
}

// buildAddressRequest lists disconnected peers of the mesh, and returns the connections to the others.
func (n *Network) buildAddressRequest() (request []byte, recipients []*connection) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for key := range n.mesh {
		if c := n.connections[key]; c != nil {
			recipients = append(recipients, c)
		} else if len(request) < maxRequestKeys*requestEntryBytes {
			record, _ := n.addresses.get(key)
			request = binary.BigEndian.AppendUint64(append(request, key[:]...), record.Sequence)
		}
	}
	return request, recipients
}

func (n *Network) listFormerPeers() (connected []*connection, disconnected []chain.AddressRecord) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, record := range n.addresses.getRecords() {
		switch key := record.PublicKey; {
		case key == n.self || n.mesh[key] != nil || n.isExcludedLocked(n.duplicateReports[key]):
		case n.connections[key] != nil:
			connected = append(connected, n.connections[key])
		default:
			disconnected = append(disconnected, record)
		}
	}
	return connected, disconnected
}

func (n *Network) answerAddressRequest(c *connection, request []byte) error {
	if len(request)%requestEntryBytes != 0 || len(request) > maxRequestKeys*requestEntryBytes {
		return failureMalformed.wrap("address request has %d bytes", len(request))
	}
	var answer []byte
	isAnswered := map[chain.MemberKey]bool{}
	for ; len(request) > 0; request = request[requestEntryBytes:] {
		key := chain.MemberKey(request)
		record, _ := n.addresses.get(key)
		if holder := n.getConnection(key); holder != nil && holder.address.Sequence > record.Sequence {
			record = holder.address
		}
		if record.Sequence > binary.BigEndian.Uint64(request[len(key):]) && !isAnswered[key] {
			isAnswered[key] = true
			answer = appendRecord(answer, &record)
		}
	}
	if len(answer) > 0 && n.admission.admitAddressAnswer(c) {
		c.send(frame{frameAddressRecords, answer})
	}
	return nil
}

// receiveAddressRecords verifies only records that it needs, and ends the connection at the first forgery.
func (n *Network) receiveAddressRecords(data []byte) error {
	records, err := decodeRecords(data)
	if err != nil {
		return err
	}
	for index := range records {
		record := &records[index]
		known, isKnown := n.addresses.get(record.PublicKey)
		dialer := n.getDialer(record.PublicKey)
		if isKnown && known.Sequence >= record.Sequence || dialer == nil || n.getConnection(record.PublicKey) != nil {
			continue
		}
		if err := record.Verify(); err != nil {
			return failureMalformed.wrap("%w", err)
		}
		if n.addresses.put(record) {
			dialer.addressChanged.Notify()
			n.peersChanged.Notify()
		}
	}
	return nil
}

func appendRecord(data []byte, record *chain.AddressRecord) []byte {
	data = binary.BigEndian.AppendUint64(append(data, record.PublicKey[:]...), record.Sequence)
	data = binary.BigEndian.AppendUint16(append(data, record.Signature[:]...), uint16(len(record.Address)))
	return append(data, record.Address...)
}

// decodeRecords does not verify the records.
func decodeRecords(data []byte) ([]chain.AddressRecord, error) {
	var records []chain.AddressRecord
	for len(data) > 0 {
		if len(data) < recordPrefixBytes || len(records) == maxRequestKeys {
			return nil, failureMalformed.wrap("address record %d is truncated or over the limit of %d", len(records), maxRequestKeys)
		}
		end := recordPrefixBytes + int(binary.BigEndian.Uint16(data[recordPrefixBytes-2:]))
		if len(data) < end {
			return nil, failureMalformed.wrap("address record %d is truncated", len(records))
		}
		records = append(records, chain.AddressRecord{
			PublicKey: chain.MemberKey(data), Sequence: binary.BigEndian.Uint64(data[len(chain.MemberKey{}):]),
			Signature: chain.Signature(data[requestEntryBytes:]), Address: string(data[recordPrefixBytes:end]),
		})
		data = data[end:]
	}
	return records, nil
}
