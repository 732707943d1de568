// Package proposals exchanges proposed committee changes between validators, and derives the committee documents
// that a validator approves in its reports from the changes that its operator approves. docs/guides/membership.md has the rules.
package proposals

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
)

// Change is the difference between a committee and a successor. Its subjects are the names, keys, weights and pairs that it alters.
// It applies to its base, and to each later committee until a handover alters one of its subjects.
type Change struct {
	NetworkID chain.Hash `json:"network_id"`
	BaseHash  chain.Hash `json:"base_hash"`
	// ExpiryRound is the latest activation round.
	ExpiryRound uint64 `json:"expiry_round"`
	// Members are new, or replace the member of the same name.
	Members        []chain.Member `json:"members,omitempty"`
	RemovedMembers []string       `json:"removed_members,omitempty"`
	AddedPairs     []string       `json:"added_pairs,omitempty"`
	RemovedPairs   []string       `json:"removed_pairs,omitempty"`
	// TolerancesBps omits added pairs with the default tolerance.
	TolerancesBps map[string]uint64 `json:"tolerances_bps,omitempty"`
}

// NewChange returns the change that turns base into document, or an error if no change gives exactly that document.
func NewChange(networkID chain.Hash, base, document *chain.Committee) (*Change, error) {
	change := compareCommittees(base, document)
	change.NetworkID = networkID
	result, err := change.apply(base)
	if err != nil {
		return nil, err
	}
	if result.Hash() != document.Hash() {
		return nil, fmt.Errorf("document %s was not made by `oracle committee propose` from committee %s", document.Hash(), base.Hash())
	}
	return change, nil
}

func compareCommittees(before, after *chain.Committee) *Change {
	change := &Change{BaseHash: before.Hash(), ExpiryRound: after.ExpiryRound, TolerancesBps: map[string]uint64{}}
	remaining := indexMembers(before)
	for _, member := range after.Members {
		if remaining[strings.ToLower(member.Name)] != member {
			change.Members = append(change.Members, member)
		}
		delete(remaining, strings.ToLower(member.Name))
	}
	change.RemovedMembers = slices.Sorted(maps.Keys(remaining))
	for index, pair := range after.Pairs {
		previousBps := chain.DefaultToleranceBps
		if previousIndex := before.FindPair(pair); previousIndex >= 0 {
			previousBps = before.ToleranceBps(previousIndex)
		} else {
			change.AddedPairs = append(change.AddedPairs, pair)
		}
		if after.ToleranceBps(index) != previousBps {
			change.TolerancesBps[pair] = uint64(after.ToleranceBps(index))
		}
	}
	change.RemovedPairs = slices.DeleteFunc(slices.Clone(before.Pairs), func(pair string) bool { return after.FindPair(pair) >= 0 })
	return change
}

// indexMembers returns the members by lowercase name.
func indexMembers(committee *chain.Committee) map[string]chain.Member {
	members := make(map[string]chain.Member, len(committee.Members))
	for _, member := range committee.Members {
		members[strings.ToLower(member.Name)] = member
	}
	return members
}

// ComputeID returns the hash that identifies the change.
func (c *Change) ComputeID() chain.Hash {
	return sha256.Sum256(append([]byte("pico-oracle/v1/change "), encodeJSON(c)...))
}

func encodeJSON(value any) []byte {
	data, _ := json.Marshal(value) // This package's types have no value that fails to encode.
	return data
}

// IsListing reports whether the change only adds pairs, with the default tolerance.
func (c *Change) IsListing() bool {
	return !c.altersMembers() && len(c.RemovedPairs)+len(c.TolerancesBps) == 0
}

func (c *Change) altersMembers() bool { return len(c.Members)+len(c.RemovedMembers) > 0 }

func (c *Change) listPairs() []string {
	return slices.Concat(c.AddedPairs, c.RemovedPairs, slices.Collect(maps.Keys(c.TolerancesBps)))
}

func (c *Change) listNames() []string {
	names := slices.Clone(c.RemovedMembers)
	for _, member := range c.Members {
		names = append(names, member.Name)
	}
	return names
}

// listSubjects may contain duplicates.
func (c *Change) listSubjects() []string {
	subjects := c.listPairs()
	for _, name := range c.listNames() {
		subjects = append(subjects, "member "+strings.ToLower(name))
	}
	for _, member := range c.Members {
		subjects = append(subjects, "key "+member.PublicKey.String(), formatWeightSubject(member.PublicKey))
	}
	return subjects
}

func formatWeightSubject(key chain.MemberKey) string { return "weight " + key.String() }

// validate checks that the change has a subject, and that its text is names and canonical pairs only.
func (c *Change) validate() error {
	names, pairs := c.listNames(), c.listPairs()
	if len(names)+len(pairs) == 0 {
		return errors.New("the change alters no member, weight, key, pair or tolerance")
	}
	for _, name := range names {
		if err := chain.CheckName(name); err != nil {
			return err
		}
	}
	for _, pair := range pairs {
		if canonical, err := chain.NormalizePair(pair); err != nil || canonical != pair {
			return fmt.Errorf("pair %.50q is not in canonical spelling", pair)
		}
	}
	return nil
}

// apply returns the successor of current, which differs from it by exactly c. It does not verify proofs of possession.
func (c *Change) apply(current *chain.Committee) (*chain.Committee, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	edits := membership.Change{RemovedNames: slices.Clone(c.RemovedMembers), Weights: map[string]uint64{}, AddedPairs: c.AddedPairs,
		RemovedPairs: c.RemovedPairs, TolerancesBps: c.TolerancesBps, ExpiryRound: c.ExpiryRound}
	members := indexMembers(current)
	for _, member := range c.Members {
		if _, isReplaced := members[strings.ToLower(member.Name)]; isReplaced {
			edits.RemovedNames = append(edits.RemovedNames, member.Name)
		}
		edits.AddedRecords = append(edits.AddedRecords, &membership.Record{Name: member.Name, PublicKey: member.PublicKey,
			BLSPublicKey: member.BLSPublicKey, ProofOfPossession: member.ProofOfPossession})
		edits.Weights[member.Name] = member.Weight
	}
	document, err := membership.Propose(current, edits)
	if err != nil {
		return nil, err
	}
	// An entry without an effect would be displayed, and its subject would not make the change stale.
	actual := compareCommittees(current, document)
	actual.NetworkID, actual.BaseHash = c.NetworkID, c.BaseHash
	if actual.ComputeID() != c.ComputeID() {
		return nil, errors.New("the change has entries that are out of order, or have no effect")
	}
	return document, nil
}

// mergeChanges returns the change that has the effects of both, or false if they share a subject. It expires with the first of them.
func mergeChanges(first, second *Change) (*Change, bool) {
	subjects := map[string]bool{}
	for _, subject := range first.listSubjects() {
		subjects[subject] = true
	}
	if slices.ContainsFunc(second.listSubjects(), func(subject string) bool { return subjects[subject] }) {
		return nil, false
	}
	merged := &Change{
		ExpiryRound: min(first.ExpiryRound, second.ExpiryRound), TolerancesBps: map[string]uint64{},
		Members: slices.Concat(first.Members, second.Members), RemovedMembers: slices.Concat(first.RemovedMembers, second.RemovedMembers),
		AddedPairs:   slices.Concat(first.AddedPairs, second.AddedPairs),
		RemovedPairs: slices.Concat(first.RemovedPairs, second.RemovedPairs),
	}
	slices.SortFunc(merged.Members, func(a, b chain.Member) int { return strings.Compare(a.Name, b.Name) })
	slices.Sort(merged.RemovedMembers)
	slices.Sort(merged.AddedPairs)
	slices.Sort(merged.RemovedPairs)
	maps.Copy(merged.TolerancesBps, first.TolerancesBps)
	maps.Copy(merged.TolerancesBps, second.TolerancesBps)
	return merged, true
}

// isContainedIn reports whether committee has every effect of the change.
func (c *Change) isContainedIn(committee *chain.Committee) bool {
	for _, member := range c.Members {
		if index := committee.FindMember(member.PublicKey); index < 0 || committee.Members[index] != member {
			return false
		}
	}
	for pair, toleranceBps := range c.TolerancesBps {
		if index := committee.FindPair(pair); index < 0 || uint64(committee.ToleranceBps(index)) != toleranceBps {
			return false
		}
	}
	if len(c.RemovedMembers) > 0 {
		members := indexMembers(committee)
		if slices.ContainsFunc(c.RemovedMembers, func(name string) bool { return members[name].Name != "" }) {
			return false
		}
	}
	return !slices.ContainsFunc(c.AddedPairs, func(pair string) bool { return committee.FindPair(pair) < 0 }) &&
		!slices.ContainsFunc(c.RemovedPairs, func(pair string) bool { return committee.FindPair(pair) >= 0 })
}

// listEdits returns one line for each entry of a validated change, members first.
func (c *Change) listEdits() (lines []string) {
	for _, name := range c.RemovedMembers {
		lines = append(lines, "remove member "+name)
	}
	for _, member := range c.Members {
		lines = append(lines, fmt.Sprintf("set member %s: weight %d, public_key %s", member.Name, member.Weight, member.PublicKey))
	}
	for _, pair := range c.RemovedPairs {
		lines = append(lines, "remove pair "+pair)
	}
	for _, pair := range slices.Sorted(maps.Keys(c.TolerancesBps)) {
		lines = append(lines, fmt.Sprintf("set tolerance of %s: %d bps", pair, c.TolerancesBps[pair]))
	}
	for _, pair := range c.AddedPairs {
		lines = append(lines, "add pair "+pair)
	}
	return lines
}
