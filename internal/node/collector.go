package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// stateCollector reads the replica's status and the network's counters at each scrape.
type stateCollector struct{ getDriver func() *driver }

// Describe implements prometheus.Collector for an unchecked collector.
func (c *stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *stateCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, value)
	}
	emitGauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	d := c.getDriver()
	status, stats := d.status.get(), d.network.GetStats()
	connectivity := measureConnectivity(status.Committee, d.monitor.self, d.network.GetPeers())
	if signer := d.describeSigner(); signer != nil {
		emitGauge("oracle_signer_reachable", "1 if the separate signer has answered the last heartbeat.", convertFlag(signer.IsReachable))
		emitGauge("oracle_signer_active", "1 if this node holds the signer's session, and 0 if it is a standby.",
			convertFlag(signer.Role == schema.SignerRoleActive))
		emitGauge("oracle_signer_has_standby", "1 if a standby of this member is ready to take over.", convertFlag(signer.HasStandby))
	}
	totalWeight := status.Committee.TotalWeight()
	for _, state := range []replica.State{replica.StateSyncing, replica.StateActive, replica.StateObserver, replica.StateRetired} {
		emit(prometheus.GaugeValue, "oracle_state", "1 for the node's current state.", convertFlag(state == status.State),
			prometheus.Labels{"state": string(state)})
	}
	emitGauge("oracle_height", "The height in progress.", float64(status.Height))
	emitGauge("oracle_view", "The view in progress.", float64(status.View))
	emitGauge("oracle_connected_weight", "Weight of the members that have answered recently, this one included.",
		float64(connectivity.connectedWeight))
	votingWeight, quorumWeight := totalWeight, status.Committee.QuorumWeight()
	for _, member := range listNonVotingMembers(&status.Status, &connectivity) {
		votingWeight -= member.Weight
		emit(prometheus.GaugeValue, "oracle_missing_member_weight", "Weight of a member that has not answered recently, or cannot vote.",
			float64(member.Weight), prometheus.Labels{"member": member.Name})
	}
	emitGauge("oracle_needed_weight", "Weight that must still connect and be able to vote for a quorum.",
		float64(quorumWeight-min(votingWeight, quorumWeight)))
	emitGauge("oracle_not_voting", "1 while this member does not vote; /v1/status has the wait_reason.",
		convertFlag(status.MemberIndex >= 0 && status.WaitReason != "" || d.explainSignerWait() != ""))
	emitGauge("oracle_fence_round", "The last round that an earlier process of this key may have signed.", float64(status.Fence))
	emitGauge("oracle_fenced_weight", "Weight of the connected members that are fenced in the round in progress, this one included.",
		float64(status.Committee.SumWeights(status.Fenced)))
	emitGauge("oracle_lost_through_round", "The last round in which a lost log may have held votes; 0 once the chain has passed it.",
		float64(status.LostThrough))
	emitGauge("oracle_needs_data_loss_acceptance", "1 while this member takes no part in a restart without `oracle accept-data-loss`.",
		convertFlag(status.NeedsDataLossAcceptance))
	emitGauge("oracle_duplicate_key", "1 if the peers have recently seen a second process with this node's key.",
		convertFlag(connectivity.duplicateAddress != "" || d.status.isDuplicate()))
	emitGauge("oracle_total_weight", "Weight of the committee.", float64(totalWeight))
	emitGauge("oracle_quorum_margin_ratio",
		"Share of the total weight that can stop voting before the quorum is lost; negative without a quorum.",
		(float64(votingWeight)-float64(quorumWeight))/float64(totalWeight))
	emitGauge("oracle_clock_offset_seconds", "The local wall clock minus the weighted median of the members' clocks.",
		status.ClockOffset.Seconds())
	emitGauge("oracle_quorum_round_trip_seconds", "The unit of all timeouts: the round trip within which a quorum answers.",
		status.RoundTrip.Seconds())
	emitGauge("oracle_p2p_mesh_peers", "Peers that this node keeps dialing.", float64(stats.MeshSize))
	emitGauge("oracle_p2p_connected_members", "Peers of the mesh that have answered recently.", float64(stats.ConnectedMembers))
	emitGauge("oracle_p2p_connected_outsiders", "Connected peers outside the mesh.", float64(stats.ConnectedNonMembers))
	emit(prometheus.CounterValue, "oracle_p2p_sent_messages_total", "Messages sent to peers.", float64(stats.SentMessages), nil)
	emit(prometheus.CounterValue, "oracle_p2p_received_messages_total", "Messages received from peers.",
		float64(stats.ReceivedMessages), nil)
	emit(prometheus.CounterValue, "oracle_p2p_sent_bytes_total", "Bytes sent to peers, without TLS and TCP overhead.",
		float64(stats.SentBytes), nil)
	emit(prometheus.CounterValue, "oracle_p2p_received_bytes_total", "Bytes received from peers, without TLS and TCP overhead.",
		float64(stats.ReceivedBytes), nil)
	for reason, count := range stats.Failures {
		emit(prometheus.CounterValue, "oracle_p2p_connection_failures_total", "Peer connections refused or closed, by reason.",
			float64(count), prometheus.Labels{"reason": reason})
	}
}

// listNonVotingMembers returns the missing members, and the connected ones that cannot vote.
func listNonVotingMembers(status *replica.Status, connectivity *connectivity) []*chain.Member {
	members := slices.Clone(connectivity.missingMembers)
	for index := range status.NonVoting.All() {
		if member := &status.Committee.Members[index]; !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
