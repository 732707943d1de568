package consensus

import "github.com/pico-markets/oracle/chain"

// The other files of this directory are unchanged copies from release 0fe89c5. The explorer runs
// them beside today's rules, and they can go when an upgrade from that release is no longer supported.

// AppendStateKey encodes the state that the voting rules read, except the decision.
func (i *Instance) AppendStateKey(key []byte) []byte {
	key = append(key, byte(i.view), byte(i.lastNotarizeView))
	for _, certificate := range [...]*Certificate{i.notarization, i.firstNotarization} {
		key = append(key, '|')
		if certificate != nil {
			key = append(key, byte(certificate.View), certificate.BlockHash[0])
		}
	}

	key = append(key, '|')
	if i.lock != nil {
		key = append(key, i.lock.blockHash[0], byte(i.lock.firstView), byte(i.lock.lastView))
	}

	key = append(key, '|')
	for view := i.getFirstView(); view <= i.view; view++ {
		var flags byte
		for bit, isSet := range [...]bool{
			i.HasVoted(view, chain.Notarize), i.HasVoted(view, chain.Nullify), i.HasVoted(view, chain.Finalize), i.IsNullified(view),
		} {
			if isSet {
				flags |= 1 << bit
			}
		}
		key = append(key, flags)
	}
	return key
}
