package membership

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// sortPairs returns the normalized pairs in the order of a committee document, which determines the IDs of new ones.
func sortPairs(spellings []string) (pairs []string, err error) {
	pairs = make([]string, len(spellings))
	for index, spelling := range spellings {
		if pairs[index], err = chain.NormalizePair(spelling); err != nil {
			return nil, fmt.Errorf("pairs[%d]: %w", index, err)
		}
	}
	slices.Sort(pairs)
	return pairs, nil
}

// setTolerances requires a document with sorted pairs and one tolerance for each, and applies tolerancesBps by pair.
func setTolerances(document *chain.CommitteeDocument, tolerancesBps map[string]uint64) error {
	isSet := map[string]bool{}
	for _, spelling := range slices.Sorted(maps.Keys(tolerancesBps)) {
		pair, err := chain.NormalizePair(spelling)
		if err != nil {
			return fmt.Errorf("cannot set a tolerance: %w", err)
		}
		index, isListed := slices.BinarySearch(document.Pairs, pair)
		switch toleranceBps := tolerancesBps[spelling]; {
		case !isListed:
			return fmt.Errorf("cannot set the tolerance of %s: the committee does not list it", pair)
		case isSet[pair]:
			return fmt.Errorf("pair %s has two tolerances", pair)
		case toleranceBps == 0 || toleranceBps > chain.MaxToleranceBps:
			return fmt.Errorf("the tolerance of %s is %d bps, expected 1 to %d", pair, toleranceBps, chain.MaxToleranceBps)
		default:
			document.TolerancesBps[index], isSet[pair] = uint16(toleranceBps), true
		}
	}
	return nil
}

// diffPairs returns one line for each pair that after adds or removes, and for each tolerance that it changes.
func diffPairs(before, after *chain.Committee) (lines []string) {
	for index, pair := range after.Pairs {
		switch previousIndex, toleranceBps := before.FindPair(pair), after.ToleranceBps(index); {
		case previousIndex < 0 && toleranceBps == chain.DefaultToleranceBps:
			lines = append(lines, "+ pair "+pair)
		case previousIndex < 0:
			lines = append(lines, fmt.Sprintf("+ pair %s: tolerance %d bps", pair, toleranceBps))
		case before.ToleranceBps(previousIndex) != toleranceBps:
			lines = append(lines, fmt.Sprintf("~ pair %s: tolerance %d -> %d bps", pair, before.ToleranceBps(previousIndex), toleranceBps))
		}
	}
	for _, pair := range before.Pairs {
		if after.FindPair(pair) < 0 {
			lines = append(lines, "- pair "+pair)
		}
	}
	return lines
}
