package schema

// The statuses of a pair in a PairList, beside CodeDelisted.
const (
	StatusListed           = "listed"
	StatusPendingListing   = "pending_listing"
	StatusPendingDelisting = "pending_delisting"
)

// PairListing is the state of one pair.
type PairListing struct {
	Pair   string `json:"pair"`
	Status string `json:"status"`
	// EffectiveRound is the earliest round in which a pending change applies.
	EffectiveRound uint64 `json:"effective_round,omitzero"`
	// LastListedRound is the last round that has a result for a delisted pair.
	LastListedRound uint64 `json:"last_listed_round,omitzero"`
}

// PairList holds the pairs as of the latest round. The committee documents that the header names
// prove every status but that of a delisted pair.
type PairList struct {
	CertifiedHeader
	Ancestry
	Pairs []PairListing `json:"pairs"`
	Stale bool          `json:"stale"`
}
