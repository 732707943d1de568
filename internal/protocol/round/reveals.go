package round

import "github.com/pico-markets/oracle/chain"

type revealPhase struct {
	tip  chain.Tip
	seal *chain.Seal
	// abstainedWeights is indexed by pair.
	abstainedWeights []uint64
}

// NewRevealPool returns the pool of the price block that follows seal, which must be final.
func NewRevealPool(tip chain.Tip, seal *chain.Seal) *Pool {
	phase := &revealPhase{tip: tip, seal: seal, abstainedWeights: make([]uint64, len(tip.Committee.Pairs))}
	return newPool(tip.Committee, seal.SealedMembers(len(tip.Committee.Members)), phase)
}

func (r *revealPhase) decode(encoded []byte) (*Entry, error) {
	reveal, err := chain.DecodeReveal(encoded)
	if err != nil {
		return nil, err
	}
	return &Entry{Member: reveal.Member, Encoded: encoded, Reveal: reveal}, nil
}

func (r *revealPhase) verify(entry *Entry) error {
	return r.seal.VerifyReveal(r.tip.Header.NetworkID, r.tip.Committee, entry.Reveal)
}

func (r *revealPhase) count(entry *Entry) {
	weight := r.tip.Committee.Members[entry.Member].Weight
	for pair, price := range entry.Reveal.Prices {
		if price == chain.NoPrice {
			r.abstainedWeights[pair] += weight
		}
	}
}

func (r *revealPhase) build(block *Block) error {
	block.Seal, block.Round = r.seal, r.tip.BuildRound(r.seal, collectReveals(block.Entries))
	block.Hash = block.Round.Header.Hash()
	return nil
}

// isEnough reports whether every pair has a quorum or can no longer get one.
func (r *revealPhase) isEnough(pool *Pool, expected chain.Bitmap) bool {
	committee := r.tip.Committee
	expectedWeight := committee.SumWeights(expected)
	for _, abstainedWeight := range r.abstainedWeights {
		if pricedWeight := pool.weight - abstainedWeight; !committee.IsQuorum(pricedWeight) && committee.IsQuorum(pricedWeight+expectedWeight) {
			return false
		}
	}
	return true
}

func collectReveals(entries []*Entry) []*chain.Reveal {
	reveals := make([]*chain.Reveal, len(entries))
	for index, entry := range entries {
		reveals[index] = entry.Reveal
	}
	return reveals
}
