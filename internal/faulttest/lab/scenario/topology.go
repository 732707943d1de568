package scenario

import "time"

// The topologies.
const (
	TopologyLAN  = "lan"
	TopologyWAN5 = "wan5"
)

// Regions names the regions of wan5, by index.
var Regions = [...]string{"us-east", "us-west", "eu", "ap-northeast", "ap-southeast"}

var wan5RoundTripMs = [len(Regions)][len(Regions)]time.Duration{
	{2, 65, 85, 150, 215},
	{65, 2, 145, 100, 170},
	{85, 145, 2, 225, 160},
	{150, 100, 225, 2, 70},
	{215, 170, 160, 70, 2},
}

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

// GetRegion returns the index of node's region.
func (s *Scenario) GetRegion(node int) int { return s.GetRoleIndex(node) % len(Regions) }

// GetRoundTrip returns the topology's round-trip time between two nodes.
func (s *Scenario) GetRoundTrip(a, b int) time.Duration {
	if s.Network.Topology == TopologyLAN {
		return 0
	}
	return wan5RoundTripMs[s.GetRegion(a)][s.GetRegion(b)] * time.Millisecond
}
