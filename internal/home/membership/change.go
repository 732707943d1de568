package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// Change describes a proposal relative to the current committee.
type Change struct {
	// RemovedNames leave. A name that is also in AddedRecords gets new keys and keeps its weight.
	RemovedNames []string
	// AddedRecords are verified.
	AddedRecords []*Record
	// Weights are by name. Every new name needs one.
	Weights                  map[string]uint64
	AddedPairs, RemovedPairs []string
	// TolerancesBps are by pair.
	TolerancesBps map[string]uint64
	ExpiryRound   uint64
}

// Propose returns the successor of current that change describes.
func Propose(current *chain.Committee, change Change) (*chain.Committee, error) {
	pairs, err := changePairs(current, change)
	if err != nil {
		return nil, err
	}
	document := current.NewSuccessor(slices.Clone(current.Members), pairs, change.ExpiryRound)
	if err := setTolerances(&document, change.TolerancesBps); err != nil {
		return nil, err
	}
	for _, name := range change.RemovedNames {
		index := findMember(document.Members, name)
		if index < 0 {
			return nil, fmt.Errorf("cannot remove member %.80q: the committee has no such member", name)
		}
		document.Members = slices.Delete(document.Members, index, index+1)
	}
	for _, record := range change.AddedRecords {
		if findMember(document.Members, record.Name) >= 0 {
			return nil,
				fmt.Errorf("cannot add member %q: the name is taken; to replace its keys, remove it in the same proposal", record.Name)
		}
		var weight uint64
		if index := findMember(current.Members, record.Name); index >= 0 {
			weight = current.Members[index].Weight
		}
		document.Members = append(document.Members, record.newMember(weight))
	}
	proposal, err := buildCommittee(document, change.Weights)
	if err == nil && len(Diff(current, proposal)) == 0 {
		return nil, errors.New("the proposal changes no member, weight, key, pair or tolerance")
	}
	return proposal, err
}

func changePairs(current *chain.Committee, change Change) ([]string, error) {
	isRemoved := map[string]bool{}
	for _, spelling := range change.RemovedPairs {
		pair, err := chain.NormalizePair(spelling)
		if err != nil {
			return nil, err
		}
		if current.FindPair(pair) < 0 {
			return nil, fmt.Errorf("cannot remove pair %s: the committee does not list it", pair)
		}
		isRemoved[pair] = true
	}
	pairs := slices.DeleteFunc(slices.Clone(current.Pairs), func(pair string) bool { return isRemoved[pair] })
	return sortPairs(slices.Concat(change.AddedPairs, pairs))
}

// Diff returns one line for each member, weight, key, pair and tolerance that differs. Members are matched by name.
func Diff(before, after *chain.Committee) (lines []string) {
	if before.ProtocolVersion != after.ProtocolVersion {
		lines = append(lines, fmt.Sprintf("~ protocol_version %d -> %d", before.ProtocolVersion, after.ProtocolVersion))
	}
	remaining := map[string]chain.Member{}
	for _, member := range before.Members {
		remaining[member.Name] = member
	}
	for _, member := range after.Members {
		previous, isKept := remaining[member.Name]
		delete(remaining, member.Name)
		if !isKept {
			lines = append(lines, fmt.Sprintf("+ member %s: weight %d, public_key %s, bls_public_key %x",
				member.Name, member.Weight, member.PublicKey, member.BLSPublicKey[:]))
			continue
		}
		if previous.Weight != member.Weight {
			lines = append(lines, fmt.Sprintf("~ member %s: weight %d -> %d", member.Name, previous.Weight, member.Weight))
		}
		if previous.PublicKey != member.PublicKey {
			lines = append(lines, fmt.Sprintf("~ member %s: public_key %s -> %s", member.Name, previous.PublicKey, member.PublicKey))
		}
		if previous.BLSPublicKey != member.BLSPublicKey {
			lines = append(lines,
				fmt.Sprintf("~ member %s: bls_public_key %x -> %x", member.Name, previous.BLSPublicKey[:], member.BLSPublicKey[:]))
		}
	}
	for _, member := range before.Members {
		if _, isRemoved := remaining[member.Name]; isRemoved {
			lines = append(lines, fmt.Sprintf("- member %s: weight %d, public_key %s", member.Name, member.Weight, member.PublicKey))
		}
	}
	return append(lines, diffPairs(before, after)...)
}
