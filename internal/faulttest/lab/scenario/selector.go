package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// Selector picks nodes. Exactly one of IDs, Count, Weight, Region, All, Gateways and Union is set.
type Selector struct {
	IDs           []int      `toml:"ids"`
	Count         *int       `toml:"count"`
	Weight        *float64   `toml:"weight"`
	Order         string     `toml:"order"`
	Region        string     `toml:"region"`
	All           bool       `toml:"all"`
	Gateways      []int      `toml:"gateways"`
	Union         []Selector `toml:"union"`
	ExcludeFaulty bool       `toml:"exclude_faulty"`
}

// selection is the state that a selector is evaluated in.
type selection struct {
	plan      *Plan
	committee *Committee
	random    *rand.Rand
	// faulty nodes are selected by another active fault. A skewed clock is within the assumptions, and no fault here.
	faulty map[int]bool
	// taken nodes are on an earlier side of the same partition.
	taken map[int]bool
}

// selectNodes returns the node IDs that s selects, in increasing order. Selecting none is an error.
func (c selection) selectNodes(key string, s *Selector) ([]int, error) {
	nodes, err := c.evaluate(*s)
	if err == nil && len(nodes) == 0 {
		err = errors.New("selects no node")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

func (c selection) evaluate(s Selector) ([]int, error) {
	formCount := 0
	for _, isSet := range []bool{s.IDs != nil, s.Count != nil, s.Weight != nil, s.Region != "", s.All, s.Gateways != nil, s.Union != nil} {
		if isSet {
			formCount++
		}
	}
	isOrdered := s.Count != nil || s.Weight != nil
	isExcluded := func(id int) bool { return c.taken[id] || s.ExcludeFaulty && c.faulty[id] }
	switch {
	case formCount != 1:
		return nil, fmt.Errorf("has %d of the keys ids, count, weight, region, all, gateways and union, expected 1", formCount)
	case s.Order != "" && !isOrdered:
		return nil, errors.New("order requires count or weight")
	case isOrdered:
		return c.takeInOrder(s, slices.DeleteFunc(slices.Clone(c.committee.Members), isExcluded))
	}
	nodes, err := c.listNodes(s)
	return slices.DeleteFunc(nodes, isExcluded), err
}

func (c selection) listNodes(s Selector) (nodes []int, err error) {
	validatorCount := c.plan.ValidatorCount()
	for index, id := range s.IDs {
		nodes = append(nodes, id)
		err = errors.Join(err, tomlfile.CheckRange(fmt.Sprintf("ids[%d]", index), id, 0, validatorCount-1))
	}
	for index, gateway := range s.Gateways {
		nodes = append(nodes, validatorCount+gateway)
		if gateway < 0 || gateway >= c.plan.Network.Gateways {
			return nil, fmt.Errorf("gateways[%d] is %d, network.gateways is %d", index, gateway, c.plan.Network.Gateways)
		}
	}
	for index, operand := range s.Union {
		operand.ExcludeFaulty = operand.ExcludeFaulty || s.ExcludeFaulty
		selected, err := c.evaluate(operand)
		if err != nil {
			return nil, fmt.Errorf("union[%d]: %w", index, err)
		}
		nodes = append(nodes, selected...)
	}
	if s.Region != "" {
		err = checkChoice("region", s.Region, c.plan.ListRegions()...)
	}
	for id := range validatorCount {
		if s.All || s.Region == c.plan.ListRegions()[c.plan.GetRegion(id)] {
			nodes = append(nodes, id)
		}
	}
	return nodes, err
}

func (c selection) takeInOrder(s Selector, candidates []int) ([]int, error) {
	weights := c.committee.Weights
	switch s.Order {
	case "", "random":
		c.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	// Leaders are drawn by weight, so the heaviest members lead most often.
	case "heaviest", "leaders":
		slices.SortFunc(candidates, func(a, b int) int { return cmp.Or(cmp.Compare(weights[b], weights[a]), a-b) })
	case "lightest":
		slices.SortFunc(candidates, func(a, b int) int { return cmp.Or(cmp.Compare(weights[a], weights[b]), a-b) })
	default:
		return nil, checkChoice("order", s.Order, "random", "heaviest", "lightest", "leaders")
	}
	if s.Count != nil {
		if *s.Count < 1 || *s.Count > len(candidates) {
			return nil, fmt.Errorf("count is %d, expected 1 to %d, the number of eligible members", *s.Count, len(candidates))
		}
		return candidates[:*s.Count], nil
	}
	if err := tomlfile.CheckRange("weight", *s.Weight, 0, 1); err != nil {
		return nil, err
	}
	var nodes []int
	var total uint64
	for _, id := range candidates {
		// The quotient rounds like the literal does, so 36 of 120 is within weight = 0.3.
		if float64(total+weights[id])/float64(c.committee.TotalWeight) <= *s.Weight {
			nodes, total = append(nodes, id), total+weights[id]
		}
	}
	return nodes, nil
}
