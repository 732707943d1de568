package chain

// Tip is all the state that the next round depends on.
type Tip struct {
	Genesis *Genesis
	// Header is the newest published header, or Genesis.Header().
	Header *Header
	// Committee is the one that Header.NextCommitteeHash names.
	Committee *Committee
	// Incarnation is that of the next round. It exceeds the header's after a restart whose base is Header.
	Incarnation uint64
	// History is nil after a round of format 1 whose predecessors are unknown.
	History *TipHistory

	isFormat1 bool
}

// TipHistory is what the next header needs of the rounds up to the tip. It is immutable.
type TipHistory struct {
	// Frontier covers the headers before the tip's.
	Frontier Frontier
	// LastPricedRounds holds, for each pair of the tip's committee, the newest round since its listing that priced it, or 0.
	LastPricedRounds []uint64
	// includesTip is true if Frontier is that of an audited successor, and so covers the tip's header too.
	includesTip bool
}

// Tip returns the tip before the first round.
func (g *Genesis) Tip() Tip {
	history := &TipHistory{LastPricedRounds: make([]uint64, len(g.Committee.Pairs))}
	return Tip{Genesis: g, Header: g.Header(), Committee: g.Committee, History: history}
}

// NewTip returns the tip after round, a verified round of committee that names next.
// After a round of format 1 it has no history: only Extend, from Genesis.Tip on, accumulates that.
func NewTip(genesis *Genesis, round *Round, committee, next *Committee) Tip {
	return (&Tip{Genesis: genesis, Committee: committee}).Extend(round, next)
}

// Extend returns the tip after round, the verified successor of t that names next.
func (t *Tip) Extend(round *Round, next *Committee) Tip {
	extended := Tip{Genesis: t.Genesis, Header: &round.Header, Committee: next, Incarnation: round.Header.Incarnation}
	// The next committee may already run on the handover's own certificate, so its predecessor's restart does not apply to it.
	if !round.IsCertified() && !round.Header.IsHandover() {
		extended.Incarnation = round.Certificate.Incarnation
	}
	isFormat1 := round.Header.FormatVersion == Format1
	if isFormat1 && !t.HasHistory() {
		return extended
	}

	extended.History = &TipHistory{Frontier: round.Frontier, LastPricedRounds: make([]uint64, len(next.Pairs))}
	if isFormat1 {
		extended.History.Frontier = t.computeNextFrontier()
	}
	for nextIndex, pair := range next.Pairs {
		index := nextIndex
		if next.hash != t.Committee.hash {
			index = t.Committee.FindPair(pair)
		}
		switch lastPricedRound := &extended.History.LastPricedRounds[nextIndex]; {
		case index < 0:
		case round.Results[index].IsPriced():
			*lastPricedRound = round.Header.Round
		case isFormat1:
			*lastPricedRound = t.History.LastPricedRounds[index]
		default:
			*lastPricedRound = round.Results[index].LastPricedRound
		}
	}
	return extended
}

// LookAhead returns a placeholder for the tip after roundCount further rounds without a gap, a handover or a restart.
// Unless roundCount is 0, it can build seals and no headers.
func (t *Tip) LookAhead(roundCount uint64) Tip {
	if roundCount == 0 {
		return *t
	}
	header := &Header{NetworkID: t.Header.NetworkID, Height: t.Header.Height + 2*roundCount, Round: t.MinRound() + roundCount - 1}
	return Tip{Genesis: t.Genesis, Header: header, Committee: t.Committee, Incarnation: t.Scope().Incarnation}
}

// HasHistory reports whether BuildRound can be called.
func (t *Tip) HasHistory() bool { return t.History != nil }

// SealHeight returns the height of the next seal. The next header's height is one more.
func (t *Tip) SealHeight() uint64 { return t.Header.Height + 1 }

// MinRound returns the lowest number that the next round can have.
func (t *Tip) MinRound() uint64 { return max(t.Header.Round+1, t.Incarnation) }

// Scope returns the scope of the next round's commits and votes.
func (t *Tip) Scope() Scope {
	scope := Scope{FormatVersion, t.Header.NetworkID, t.Committee.hash, max(t.Incarnation, t.Header.Incarnation)}
	if t.isFormat1 {
		scope.FormatVersion = Format1
	}
	return scope
}

// computeNextFrontier returns the frontier of the next round. It requires HasHistory.
func (t *Tip) computeNextFrontier() Frontier {
	if t.Header.Height == 0 {
		return nil
	}
	if t.History.includesTip {
		return t.History.Frontier
	}
	return t.History.Frontier.Append(t.Header.HistorySize(), HashHistoryLeaf(t.Header.Hash(), t.Incarnation > t.Header.Round))
}
