package p2p

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// AddressFileName is the base name of Config.AddressFile and Config.AddressCopyFile.
	AddressFileName    = "addresses.json"
	addressFileVersion = 1
	// saveDelay collects the records of a start-up into one write.
	saveDelay      = 2 * time.Second
	rereadInterval = 10 * time.Second
)

type addressFile struct {
	FormatVersion int                   `json:"format_version"`
	Addresses     []chain.AddressRecord `json:"addresses"`
	// StandbyAddresses has a host:port for each key that has announced a standby.
	StandbyAddresses map[chain.MemberKey]string `json:"standby_addresses,omitempty"`
}

// addressBook holds the newest verified record per key, and the address of its standby.
type addressBook struct {
	own     chain.AddressRecord
	changed wakeup.Signal

	// saveMutex serializes the writes. hasUnsavedAddress is set while the files lack an address, and not only its sequence.
	saveMutex         sync.Mutex
	hasUnsavedAddress atomic.Bool
	// unreadablePaths marks the files that may be intact, which no write replaces until they are read. saveMutex guards it.
	unreadablePaths map[string]bool

	mutex            sync.Mutex
	records          map[chain.MemberKey]chain.AddressRecord
	standbyAddresses map[chain.MemberKey]string
}

func (c *Config) listAddressFiles() []string {
	return slices.DeleteFunc([]string{c.AddressFile, c.AddressCopyFile}, func(path string) bool { return path == "" })
}

func openAddressBook(config Config) (*addressBook, error) {
	book := &addressBook{
		changed: wakeup.New(), unreadablePaths: map[string]bool{},
		records: map[chain.MemberKey]chain.AddressRecord{}, standbyAddresses: map[chain.MemberKey]string{},
	}
	for _, record := range slices.Concat(config.Addresses, config.Seeds) {
		book.put(&record)
	}
	for _, path := range config.listAddressFiles() {
		book.mergeFile(path, config.Logger)
	}
	// Only the clock orders a record after those whose sequence numbers were lost with the disk.
	sequence := max(book.records[config.Key.PublicKey()].Sequence+1, uint64(time.Now().UnixMilli()))
	book.own = chain.SignAddress(config.Key, sequence, config.AdvertisedAddress)
	if err := book.own.Verify(); err != nil {
		return nil, fmt.Errorf("advertised %w", err)
	}
	if !config.IsKeyTemporary {
		book.put(&book.own)
	}
	return book, nil
}

// mergeFile adds the addresses in path that are newer than those of the book, and updates unreadablePaths.
func (b *addressBook) mergeFile(path string, logger *slog.Logger) {
	file, err := decodeAddressFile(path)
	b.unreadablePaths[path] = false
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case errors.As(err, new(*fs.PathError)):
		b.unreadablePaths[path] = true
		logger.Warn("cannot read the saved peer addresses; delete that file if the error lasts", "error", err)
	case err != nil:
		logger.Warn("ignoring the saved peer addresses; peers resend them", "file", path, "error", err)
	}
	for _, record := range file.Addresses {
		b.put(&record)
	}
	for key, address := range file.StandbyAddresses {
		if b.getStandby(key) == "" {
			b.putStandby(key, address)
		}
	}
}

// ReadAddressFile returns the verified records of a Config.AddressFile.
func ReadAddressFile(path string) ([]chain.AddressRecord, error) {
	file, err := decodeAddressFile(path)
	return file.Addresses, err
}

// decodeAddressFile omits the records that do not verify.
func decodeAddressFile(path string) (file addressFile, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return addressFile{}, err
	}
	if err := chain.UnmarshalStrict(data, &file); err != nil {
		return addressFile{}, err
	}
	if file.FormatVersion != addressFileVersion {
		return addressFile{}, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, addressFileVersion)
	}
	// A member can sign an address that is not UTF-8, which JSON alters. That must not cost the other records.
	file.Addresses = slices.DeleteFunc(file.Addresses, func(record chain.AddressRecord) bool { return record.Verify() != nil })
	return file, nil
}

func (b *addressBook) get(key chain.MemberKey) (record chain.AddressRecord, isKnown bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	record, isKnown = b.records[key]
	return record, isKnown
}

// put keeps record if it is the newest, and reports whether the address changed.
func (b *addressBook) put(record *chain.AddressRecord) (isMoved bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, isKnown := b.records[record.PublicKey]
	if isKnown && previous.Sequence >= record.Sequence {
		return false
	}
	b.records[record.PublicKey] = *record
	b.changed.Notify()
	if isMoved = previous.Address != record.Address; isMoved {
		b.hasUnsavedAddress.Store(true)
		// After a takeover, the member's two nodes have swapped their roles.
		if b.standbyAddresses[record.PublicKey] == record.Address {
			b.standbyAddresses[record.PublicKey] = previous.Address
		}
	}
	return isMoved
}

// getStandby returns the address of the standby of key, or "".
func (b *addressBook) getStandby(key chain.MemberKey) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.standbyAddresses[key]
}

func (b *addressBook) putStandby(key chain.MemberKey, address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.standbyAddresses[key] != address {
		b.standbyAddresses[key] = address
		b.changed.Notify()
	}
}

// buildFile returns a copy of the book.
func (b *addressBook) buildFile() addressFile {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return addressFile{addressFileVersion, slices.Collect(maps.Values(b.records)), maps.Clone(b.standbyAddresses)}
}

// getRecords returns a copy of all records.
func (b *addressBook) getRecords() []chain.AddressRecord {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Collect(maps.Values(b.records))
}

// saveAddresses writes the book shortly after each change, and when the network closes.
func (n *Network) saveAddresses() {
	for {
		select {
		case <-n.addresses.changed:
			ctxtime.Sleep(n.ctx, saveDelay)
		case <-n.addresses.getRereadTimer():
		case <-n.ctx.Done():
		}
		isLast := n.ctx.Err() != nil
		n.addresses.hasUnsavedAddress.Store(true)
		n.flushAddresses()
		if isLast {
			return
		}
	}
}

// getRereadTimer returns nil unless a file is unreadable.
func (b *addressBook) getRereadTimer() <-chan time.Time {
	b.saveMutex.Lock()
	defer b.saveMutex.Unlock()
	if slices.Contains(slices.Collect(maps.Values(b.unreadablePaths)), true) {
		return time.After(rereadInterval)
	}
	return nil
}

// flushAddresses returns once every address of the book has been written. A failure is only logged.
func (n *Network) flushAddresses() {
	n.addresses.saveMutex.Lock()
	defer n.addresses.saveMutex.Unlock()
	if !n.addresses.hasUnsavedAddress.Swap(false) {
		return
	}
	for _, path := range n.config.listAddressFiles() {
		if n.addresses.unreadablePaths[path] {
			if n.addresses.mergeFile(path, n.config.Logger); n.addresses.unreadablePaths[path] {
				continue
			}
		}
		if err := writeAddressFile(path, n.addresses.buildFile()); err != nil {
			n.config.Logger.Warn("cannot save the peer addresses", "file", path, "error", err)
		}
	}
}

func writeAddressFile(path string, file addressFile) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return jsonfile.Write(path, file, 0o600)
}
