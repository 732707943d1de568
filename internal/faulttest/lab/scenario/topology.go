package scenario

import "time"

// fallbackValidatorCount validators follow the gateways in the endpoints of each client of the load.
const fallbackValidatorCount = 4

// ValidatorCount returns the number of validators, standbys included. Gateways take the next node IDs.
func (s *Scenario) ValidatorCount() int { return s.Network.Validators + s.Network.StandbyValidators }

// NodeCount returns the number of validators and gateways.
func (s *Scenario) NodeCount() int { return s.ValidatorCount() + s.Network.Gateways }

// IsGateway reports whether node is a gateway.
func (s *Scenario) IsGateway(node int) bool { return node >= s.ValidatorCount() }

// GetRoleIndex returns the index of node among the validators or among the gateways.
func (s *Scenario) GetRoleIndex(node int) int {
	if s.IsGateway(node) {
		return node - s.ValidatorCount()
	}
	return node
}

// ListRegions returns the names of the topology's regions, by index.
func (s *Scenario) ListRegions() []string { return s.topology.Regions }

// GetRegion returns the index of node's region.
func (s *Scenario) GetRegion(node int) int { return s.topology.GetRegion(s.GetRoleIndex(node)) }

// GetRoundTrip returns the topology's round-trip time between two nodes.
func (s *Scenario) GetRoundTrip(a, b int) time.Duration {
	return s.topology.GetRoundTrip(s.GetRoleIndex(a), s.GetRoleIndex(b))
}

// ListEndpoints returns the nodes that the load's client number index uses, in order of preference.
func (s *Scenario) ListEndpoints(index int) (nodes []int) {
	validatorCount, gatewayCount := s.ValidatorCount(), s.Network.Gateways
	for offset := range gatewayCount {
		nodes = append(nodes, validatorCount+(index+offset)%gatewayCount)
	}
	for offset := range fallbackValidatorCount {
		nodes = append(nodes, (index+offset*validatorCount/fallbackValidatorCount)%validatorCount)
	}
	return nodes
}

// GetLoadNode returns the node beside which the load runs: the first gateway, or else the first validator.
func (s *Scenario) GetLoadNode() int { return s.ValidatorCount() % s.NodeCount() }
