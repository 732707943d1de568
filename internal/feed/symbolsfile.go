package feed

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
)

// SymbolsFileName is the file in a validator's home that Discover writes. Its entries apply below those of the operator.
const SymbolsFileName = "symbols.toml"

const symbolsFileHeader = `# "oracle feed discover" rewrites this file.
# Make your own entries in config.toml or the policy file, which override it.
version = 1
`

// discoveredSymbols is the content of the symbols file, by the name of the source. It uses only Symbols and ExcludePairs.
type discoveredSymbols map[string]SourcePolicy

// readSymbolsFile returns no entries if path is empty or does not exist.
func readSymbolsFile(path string) (discoveredSymbols, error) {
	content, err := readPolicy(path)
	if errors.Is(err, fs.ErrNotExist) {
		return discoveredSymbols{}, nil
	}
	if err != nil {
		return nil, err
	}
	for name, entries := range content.Sources {
		if entries.Symbols, err = entries.normalizeSymbols(); err != nil {
			return nil, fmt.Errorf("%s: sources.%.50q: %w", path, name, err)
		}
		content.Sources[name] = entries
	}
	return content.Sources, nil
}

// findEntries returns those of sources[index]. A source that the file does not name is new or renamed, so it gets the exclusions of
// its vendor's other sources, and of each source that is no longer configured.
func (d discoveredSymbols) findEntries(sources []SourceConfig, index int) SourcePolicy {
	entries, isNamed := d[sources[index].Name]
	if isNamed {
		return entries
	}
	vendorIndexes := listVendorSources(sources, index)
	for name, other := range d {
		otherIndex := slices.IndexFunc(sources, func(source SourceConfig) bool { return source.Name == name })
		if otherIndex < 0 || slices.Contains(vendorIndexes, otherIndex) {
			entries.ExcludePairs = append(entries.ExcludePairs, other.ExcludePairs...)
		}
	}
	return entries
}

// addDiscovered applies entries to the pairs that the operator has not mapped or excluded.
func (m *symbolMapping) addDiscovered(entries SourcePolicy) error {
	m.isDiscovered = map[string]bool{}
	isUndecided := func(pair string) bool {
		_, isExplicit := m.explicitRoutes[pair]
		return !isExplicit && m.allowsPair(pair)
	}
	isExcluded, err := parsePairSet("exclude_pairs", entries.ExcludePairs)
	if err != nil {
		return err
	}
	for pair := range isExcluded {
		if isUndecided(pair) {
			m.isExcluded[pair], m.isDiscovered[pair] = true, true
		}
	}
	for _, pair := range slices.Sorted(maps.Keys(entries.Symbols)) {
		if isUndecided(pair) {
			m.isDiscovered[pair] = true
			if err := m.addRoute(pair, entries.Symbols[pair]); err != nil {
				return fmt.Errorf("symbols.%q: %w", pair, err)
			}
		}
	}
	return nil
}

// formatFile returns the file's text, with one line for each entry so that changes are easy to compare.
func (d discoveredSymbols) formatFile() []byte {
	text := []byte(symbolsFileHeader)
	// findEntries must tell a source without exclusions from a renamed one.
	hasExclusions := slices.ContainsFunc(slices.Collect(maps.Values(d)), func(entries SourcePolicy) bool {
		return len(entries.ExcludePairs) > 0
	})
	for _, name := range slices.Sorted(maps.Keys(d)) {
		entries := d[name]
		if hasExclusions || len(entries.Symbols) > 0 {
			text = fmt.Appendf(text, "\n[sources.%q]\n", name)
		}
		if len(entries.ExcludePairs) > 0 {
			text = fmt.Appendf(text, "exclude_pairs = [\n  \"%s\",\n]\n", strings.Join(entries.ExcludePairs, "\",\n  \""))
		}
		for _, pair := range slices.Sorted(maps.Keys(entries.Symbols)) {
			text = fmt.Appendln(text, entries.Symbols[pair].formatEntry(pair))
		}
	}
	return text
}

// formatEntry returns the TOML line that maps pair to c. It omits Market and UnitMultiplier, which Discover never sets.
func (c SymbolConfig) formatEntry(pair string) string {
	fields := fmt.Sprintf("symbol = %q", c.Symbol)
	if c.Invert {
		fields += ", invert = true"
	}
	if c.ConvertVia != "" {
		fields += fmt.Sprintf(", convert_via = %q", c.ConvertVia)
	}
	return fmt.Sprintf("symbols.%q = { %s }", pair, fields)
}
