package feed

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// savedSource is one source of the state file.
type savedSource struct {
	// key joins computeStateKey, computeNameKey and computeVendorKey. Files of earlier releases have only the first.
	key   string
	table *quoteTable
}

func computeDigest(text string) string {
	digest := sha256.Sum256([]byte(text))
	return string(digest[:])
}

// computeStateKey changes with every setting that could make an unchanged market look changed.
// The request has the API key, because a broker's quotes depend on the account.
func (s *source) computeStateKey() string {
	format := s.config.ResponseFormat
	if s.config.Preset == "bitstamp" && s.config.hasDefaultTimestampPath {
		// Saved keys lack this default.
		format.TimestampPath = ""
	}
	settings := fmt.Sprintf("%q %q %q %#v", s.config.Name, s.config.Stream, s.config.URL, format)
	if s.endpoint != nil {
		header := s.endpoint.request.Header.Clone()
		// Saved keys lack this constant header.
		header.Del("Cache-Control")
		settings += fmt.Sprintf(" %q %q", s.endpoint.request.URL, header)
	}
	return computeDigest(settings)
}

func (s *source) computeNameKey() string   { return computeDigest("name " + s.config.Name) }
func (s *source) computeVendorKey() string { return computeDigest("vendor " + s.config.Vendor) }

// matchSavedSources returns the history of each source that has one, by its index: that with the same settings, or else
// the same name, or else the same vendor. A saved source without a name belongs to the source at its index.
func matchSavedSources(sources []*source, saved []savedSource) map[int]savedSource {
	matches, isMatched := map[int]savedSource{}, make([]bool, len(saved))
	for _, computeKey := range []func(*source) string{(*source).computeStateKey, (*source).computeNameKey, (*source).computeVendorKey} {
		for index, current := range sources {
			key := computeKey(current)
			for savedIndex, candidate := range saved {
				if matches[index].table == nil && !isMatched[savedIndex] && strings.Contains(candidate.key, key) {
					matches[index] = candidate
					isMatched[savedIndex] = true
				}
			}
		}
	}
	for index, candidate := range saved[:min(len(saved), len(sources))] {
		if matches[index].table == nil && !isMatched[index] && len(candidate.key) == sha256.Size {
			matches[index] = candidate
		}
	}
	return matches
}

// restoreTable keeps of another endpoint's history only what can withhold a price.
func (s *source) restoreTable(saved savedSource, isOwnState bool) {
	s.table.quotes = saved.table.quotes
	if isOwnState && strings.HasPrefix(saved.key, s.computeStateKey()) {
		s.table.Source = saved.table.Source
		return
	}
	for _, q := range s.table.quotes {
		q.MarkInherited()
	}
}
