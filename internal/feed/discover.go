package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

// Discovery is the result of Discover. It holds quote values.
type Discovery struct {
	Sources []ListingStatus `json:"sources"`
	Pairs   []PairMatches   `json:"pairs"`
	// IsChanged is true if the symbols file lacks some of the result.
	IsChanged bool `json:"changed"`

	path    string
	content []byte
}

// ListingStatus describes one source's listing.
type ListingStatus struct {
	Name        string `json:"name"`
	SymbolCount int    `json:"symbol_count"`
	// IsClosed is true for a source outside its trading hours, which is not read and keeps its entries.
	IsClosed bool `json:"closed,omitempty"`
}

// PairMatches has a pair's match at each open source that may price it.
type PairMatches struct {
	Pair string `json:"pair"`
	// VendorCount is the number of vendors whose match IsUsed.
	VendorCount int     `json:"vendor_count"`
	Matches     []Match `json:"matches"`
}

// Discover reads the listings of the sources of config, and matches pairs, which must be normalized, with their symbols.
// It writes nothing. It fails if an open source fails, because that source's prices could change the other matches.
// A nil transport selects the network.
func Discover(ctx context.Context, config Config, transport http.RoundTripper, pairs []string) (*Discovery, error) {
	var err error
	if config.Sources, err = config.compileSources(); err != nil {
		return nil, err
	}
	previous, err := readSymbolsFile(config.SymbolsFile)
	if err != nil {
		return nil, err
	}
	own, err := config.loadSettings(nil)
	if err != nil {
		return nil, err
	}
	if transport == nil {
		ownTransport := newTransport(config.Sources)
		defer ownTransport.CloseIdleConnections()
		transport = ownTransport
	}

	m := &matcher{settings: own, configs: config.Sources, rates: map[string]conversionRate{}}
	for index := range own.sources {
		entries := previous.findEntries(config.Sources, index)
		// readSymbolsFile has validated the pairs.
		wasExcluded, _ := parsePairSet("exclude_pairs", entries.ExcludePairs)
		m.wasExcluded, m.previousSymbols = append(m.wasExcluded, wasExcluded), append(m.previousSymbols, entries.Symbols)
	}
	if err := m.fetchListings(ctx, transport, pairs); err != nil {
		return nil, err
	}
	discovery := &Discovery{Pairs: m.matchPairs(pairs), path: config.SymbolsFile}
	updated := discoveredSymbols{}
	for index, source := range own.sources {
		discovery.Sources = append(discovery.Sources, ListingStatus{source.name, len(m.listings[index]), m.listings[index] == nil})
		updated[source.name] = discovery.updateEntries(index, m.previousSymbols[index], m.wasExcluded[index])
	}
	if _, err := config.loadSettings(updated); err != nil {
		return nil, err
	}
	discovery.content = updated.formatFile()
	discovery.IsChanged = !bytes.Equal(discovery.content, previous.formatFile())
	return discovery, nil
}

// fetchListings reads all open sources at once, so that their prices are comparable.
func (m *matcher) fetchListings(ctx context.Context, transport http.RoundTripper, pairs []string) error {
	m.listings = make([]listing, len(m.sources))
	failures := make([]error, len(m.sources))
	var running sync.WaitGroup
	for index, source := range m.sources {
		if source.hours.isClosed(time.Now()) {
			continue
		}
		running.Go(func() {
			var err error
			if m.listings[index], err = m.configs[index].fetchListing(ctx, transport, m.listRequestedSymbols(index, pairs)); err != nil {
				failures[index] = fmt.Errorf("source %q: %w", source.name, err)
			}
		})
	}
	running.Wait()
	return errors.Join(failures...)
}

// listRequestedSymbols returns the symbols that could price pairs at a vendor that needs a list, and otherwise nil.
func (m *matcher) listRequestedSymbols(sourceIndex int, pairs []string) (symbols []string) {
	if m.configs[sourceIndex].getCurrencyVendor() == nil {
		return nil
	}
	mapping := m.sources[sourceIndex].mapping
	for _, pair := range slices.Concat(pairs, mapping.listConversionPairs()) {
		for _, candidate := range mapping.listRoutes(pair, nil) {
			symbols = append(symbols, candidate.symbol)
		}
	}
	slices.Sort(symbols)
	return slices.Compact(symbols)
}

// updateEntries returns the entries of one source after the matches. A match without evidence keeps the previous entry,
// so an exclusion lasts until other vendors confirm the symbol.
func (d *Discovery) updateEntries(sourceIndex int, previousSymbols map[string]SymbolConfig, wasExcluded map[string]bool) SourcePolicy {
	symbols, isExcluded := map[string]SymbolConfig{}, maps.Clone(wasExcluded)
	maps.Copy(symbols, previousSymbols)
	for _, matched := range d.Pairs {
		for _, match := range matched.Matches {
			if match.sourceIndex != sourceIndex || !match.IsExcluded && !match.State.IsUsed() {
				continue
			}
			delete(symbols, matched.Pair)
			delete(isExcluded, matched.Pair)
			if match.IsExcluded {
				isExcluded[matched.Pair] = true
			} else if match.State == MatchMapped {
				symbols[matched.Pair] = match.getSymbolConfig()
			}
		}
	}
	return SourcePolicy{Symbols: symbols, ExcludePairs: slices.Sorted(maps.Keys(isExcluded))}
}

// WriteFile replaces the symbols file atomically, if it has changed.
func (d *Discovery) WriteFile() error {
	if !d.IsChanged {
		return nil
	}
	return renameio.WriteFile(d.path, d.content, 0o644)
}
