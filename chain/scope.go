package chain

// Scope is what every commit and vote binds, beside its height. Format 1 has no incarnation, and its votes bind no committee.
type Scope struct {
	FormatVersion uint16
	NetworkID     Hash
	CommitteeHash Hash
	Incarnation   uint64
}

// newMessage starts a message of domain at height.
func (s Scope) newMessage(domain string, height uint64) encoder {
	e := newMessage(s.FormatVersion, domain).fixed(s.NetworkID[:])
	switch {
	case s.FormatVersion != Format1:
		e = e.fixed(s.CommitteeHash[:]).uint64(s.Incarnation)
	case domain != voteDomain:
		e = e.fixed(s.CommitteeHash[:])
	}
	return e.uint64(height)
}
