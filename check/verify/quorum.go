package verify

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// health describes the network throughout an interval.
type health struct {
	// isConnected means that some honest quorum was certainly connected at each instant.
	isConnected bool
	// isExempt holds the nodes that had a fault, or were cut off from that quorum, at some instant. isCutOff holds only the latter.
	isExempt, isCutOff map[string]bool
}

// includes reports whether the node was free of faults and connected to an honest quorum.
func (h health) includes(name string) bool { return h.isConnected && !h.isExempt[name] }

// mustServe reports whether node is a healthy member of committee, or a healthy gateway with a healthy upstream.
func (h health) mustServe(node record.Node, committee *proof.Committee) bool {
	isHealthyMember := func(name string) bool {
		return h.includes(name) && slices.ContainsFunc(committee.Members, func(member proof.Member) bool { return member.Name == name })
	}
	if node.IsGateway {
		return h.includes(node.Name) && (node.Upstreams == nil || slices.ContainsFunc(node.Upstreams, isHealthyMember))
	}
	return isHealthyMember(node.Name)
}

func (v *verifier) findHealth(committee *proof.Committee, interval Interval) health {
	result, faults := health{true, map[string]bool{}, map[string]bool{}}, v.listFaults(interval)
	// The connected weight falls only when a fault begins.
	var instants []int64
	for _, fault := range faults {
		instants = append(instants, max(interval[0], fault.Possible[0]))
		if slices.Contains(exemptingEffects, fault.Effect) {
			addNames(result.isExempt, fault.Nodes)
		}
	}
	slices.Sort(instants)
	for _, atMs := range slices.Compact(instants) {
		active := slices.DeleteFunc(slices.Clone(faults), func(fault *Fault) bool {
			return !v.getSpan(fault).contains(Interval{atMs, atMs})
		})
		cutOff, isFound := v.findQuorum(committee, active)
		result.isConnected = result.isConnected && isFound
		addNames(result.isExempt, cutOff)
		addNames(result.isCutOff, cutOff)
	}
	return result
}

func addNames(set map[string]bool, names []string) {
	for _, name := range names {
		set[name] = true
	}
}

func (v *verifier) hasHealthyQuorum(committee *proof.Committee, interval Interval) bool {
	return v.findHealth(committee, interval).isConnected
}

// findQuorum searches for a quorum of members that are available and connected in both directions while all faults are in force.
// cutOff lists the nodes that a PeerPartition separates from that quorum.
func (v *verifier) findQuorum(committee *proof.Committee, faults []*Fault) (cutOff []string, isFound bool) {
	isUnavailable := map[string]bool{}
	var partitions []*Fault
	for _, fault := range faults {
		if fault.Effect == PeerPartition {
			partitions = append(partitions, fault)
		} else if fault.Effect != SlowLink && slices.Contains(exemptingEffects, fault.Effect) {
			addNames(isUnavailable, fault.Nodes)
		}
	}
	isTried := map[string]bool{}
	for _, pivot := range v.nodes {
		isBridge := slices.ContainsFunc(partitions, func(fault *Fault) bool { _, hasSide := fault.Sides[pivot.Name]; return !hasSide })
		if isTried[pivot.Name] || isBridge {
			continue
		}
		isSeparated := func(name string) bool {
			return slices.ContainsFunc(partitions, func(fault *Fault) bool {
				return fault.blocks(pivot.Name, name) || fault.blocks(name, pivot.Name)
			})
		}
		cutOff = nil
		for _, node := range v.nodes {
			if isSeparated(node.Name) {
				cutOff = append(cutOff, node.Name)
			} else {
				isTried[node.Name] = true
			}
		}
		if committee.IsQuorum(committee.SumWeight(func(index int) bool {
			name := committee.Members[index].Name
			return !isUnavailable[name] && !isSeparated(name)
		})) {
			return cutOff, true
		}
	}
	return nil, false
}

// findHalt returns the faults that were certainly in force throughout interval if they leave no quorum, and otherwise nil.
func (v *verifier) findHalt(committee *proof.Committee, interval Interval) (faults []*Fault) {
	key := fmt.Appendf(nil, "%p", committee)
	for _, fault := range v.faults[""] {
		if fault.isCertainThroughout(interval) && slices.Contains(haltingEffects, fault.Effect) {
			faults, key = append(faults, fault), fmt.Appendf(key, "%p", fault)
		}
	}
	if _, isKnown := v.halts[string(key)]; !isKnown {
		v.halts[string(key)] = v.isQuorumImpossible(committee, faults)
	}
	if !v.halts[string(key)] {
		return nil
	}
	return faults
}

// isQuorumImpossible reports whether, under faults, no running node hears from a quorum, not even by way of
// bridges and with the help of the Byzantine members.
func (v *verifier) isQuorumImpossible(committee *proof.Committee, faults []*Fault) bool {
	isDown := map[string]bool{}
	var partitions []*Fault
	for _, fault := range faults {
		if fault.Effect == Down || fault.Effect == Wiped {
			addNames(isDown, fault.Nodes)
		} else {
			partitions = append(partitions, fault)
		}
	}
	// What a node that was already heard can hear is a subset, so it needs no search of its own.
	isCovered := map[string]bool{}
	for _, listener := range v.nodes {
		if isDown[listener.Name] || isCovered[listener.Name] {
			continue
		}
		isHeard := map[string]bool{listener.Name: true}
		for queue := []string{listener.Name}; len(queue) > 0; queue = queue[1:] {
			isCovered[queue[0]] = true
			for _, node := range v.nodes {
				if !isHeard[node.Name] && !isDown[node.Name] &&
					!slices.ContainsFunc(partitions, func(fault *Fault) bool { return fault.blocks(node.Name, queue[0]) }) {
					isHeard[node.Name], queue = true, append(queue, node.Name)
				}
			}
		}
		if committee.IsQuorum(committee.SumWeight(func(index int) bool { return isHeard[committee.Members[index].Name] })) {
			return false
		}
	}
	return true
}
