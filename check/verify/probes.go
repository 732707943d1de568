package verify

// The promises that hosts test on their own machines.
const (
	ExitProbe      = "exit"      // A node exits only when it is told to or a write fails, and then cleanly.
	LockProbe      = "lock"      // A running node's data directory and key are safe from a second command.
	BundleProbe    = "bundle"    // An exported round verifies offline, and an altered one does not.
	LimitsProbe    = "limits"    // Requests beyond the API's limits are refused.
	InjectionProbe = "injection" // A host failed to inject a fault.

	SlowSubscriberProbe  = "slow-subscriber"  // A subscriber that stops reading is dropped, delays no other, and resumes.
	ConnectionLimitProbe = "connection-limit" // A connection beyond the limit is refused, and the node recovers.
	RateLimitProbe       = "rate-limit"       // Requests beyond the rate are delayed, and none fails.
	ForeignNetworkProbe  = "foreign-network"  // A node of another network is refused, and both sides log both IDs.
	RetiredKeysProbe     = "retired-keys"     // A client that has seen the handover rejects a later round of the old committee.
)

var probedPromises = []string{
	ExitProbe, LockProbe, BundleProbe, LimitsProbe, InjectionProbe,
	SlowSubscriberProbe, ConnectionLimitProbe, RateLimitProbe, ForeignNetworkProbe, RetiredKeysProbe,
}

// Probe is the result of one such test. It has no Error if the promise held.
type Probe struct {
	Promise string `json:"promise"`
	Node    string `json:"node"`
	Error   string `json:"error,omitzero"`
}

func (v *verifier) checkProbes(promise *Promise) {
	for _, probe := range v.timeline.Probes {
		if probe.Promise == promise.Name {
			promise.expect(probe.Error == "", "%s: %s", probe.Node, probe.Error)
		}
	}
}
