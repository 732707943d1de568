package consensus_test

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var isLong = flag.Bool("long", false, "also run the deep searches, and check that the explorer finds known defects")

// search holds the bounds of one exhaustive search.
type search struct {
	honestWeights []uint64
	faultyWeight  uint64
	// blockNames has the blocks that can be frozen or proposed; see buildBlocks.
	blockNames []string
	// lastView is the last one with arbitrary delays and leaders.
	lastView int
	// playsGame starts the progress game from every node, up to the start of the view after lastView.
	playsGame bool
	// versions are those that an honest member can switch between at any time, by a restart.
	versions []version
	isLong   bool
}

// Each family has the union of its blocks, so that an honest leader has one to propose.
var (
	equivocatedSeals = []string{"seal 0123a", "seal 0123b"}
	nestedSeals      = []string{"seal 012", "seal 0123a", "seal 0123b"}
	overlappingSeals = []string{"seal 013a", "seal 013b", "seal 012", "seal 0123"}
	nestedPrices     = []string{"price 012", "price 0123"}
	splitPrices      = []string{"price 013", "price 012", "price 0123"}
)

var (
	threeEqual, fiveEqual, fourUneven = []uint64{1, 1, 1}, []uint64{1, 1, 1, 1, 1}, []uint64{3, 2, 1, 1}
	current, mixed                    = []version{currentVersion}, []version{releasedVersion, currentVersion}
)

// buildBlocks returns a block for each of names, whose digits are its members. A letter tells
// seals with an equivocated commit apart. The sealed members of a price block are 0 to 3.
func buildBlocks(names []string) (blocks []*pool.Block) {
	for index, name := range names {
		block := &pool.Block{Hash: getBlockHash(index), Members: chain.Bitmap{0}}
		for member, digit := range "0123" {
			if strings.ContainsRune(name, digit) {
				block.Members.Set(member)
			}
		}
		if strings.HasPrefix(name, "price") {
			block.Round = &chain.Round{Header: chain.Header{Sealed: chain.Bitmap{0b1111}, Counted: block.Members}}
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// runSearch returns the explorer after its search. One member has all the faulty weight.
func runSearch(t *testing.T, s search) *explorer {
	t.Helper()
	if s.isLong && !*isLong {
		t.Skip("needs -long")
	}
	t.Parallel()

	document := chaintest.NewBuilder(len(s.honestWeights)+1, 1, 1000).Tip.Committee.CommitteeDocument
	for member, weight := range s.honestWeights {
		document.Members[member].Weight = weight
	}
	document.Members[len(s.honestWeights)].Weight = s.faultyWeight
	committee, err := chain.NewCommittee(document)
	require.NoError(t, err)

	e := newExplorer(s, committee)
	e.exploreFrozenSets(node{}, 0)
	stateCount := 0
	for _, a := range e.automata {
		stateCount += len(a.states)
	}
	t.Logf("%d member states, %d nodes, %d game nodes, %d failed views",
		stateCount, len(e.visited), len(e.playedCounts), e.maxFailedViewCount)
	return e
}

func requireNoViolation(t *testing.T, searches map[string]search) {
	t.Helper()
	t.Parallel()
	for name, s := range searches {
		t.Run(name, func(t *testing.T) {
			if e := runSearch(t, s); e.violation != "" {
				t.Fatal(e.violation)
			}
		})
	}
}

func TestAllExecutionsAreSafeAndMakeProgress(t *testing.T) {
	// The columns are the fields of search.
	requireNoViolation(t, map[string]search{
		"quick seals":           {threeEqual, 1, nestedSeals, 1, true, current, false},
		"quick prices":          {threeEqual, 1, splitPrices, 1, true, current, false},
		"seals":                 {threeEqual, 1, nestedSeals, 2, true, current, true},
		"prices":                {threeEqual, 1, splitPrices, 2, true, current, true},
		"four seals":            {threeEqual, 1, overlappingSeals, 2, true, current, true},
		"seven members":         {fiveEqual, 2, nestedSeals, 1, true, current, true},
		"uneven weights":        {fourUneven, 3, splitPrices, 2, true, current, true},
		"game after the window": {threeEqual, 1, equivocatedSeals, 3, true, current, true},
		"seals to view 3":       {threeEqual, 1, nestedSeals, 3, false, current, true},
		"prices to view 4":      {threeEqual, 1, nestedPrices, 4, false, current, true},
	})
}

// Each member starts on the rules of 0fe89c5, and at any time restarts on the other version from the log of the first.
func TestNoMixOfVersionsForks(t *testing.T) {
	requireNoViolation(t, map[string]search{
		"quick seals":     {threeEqual, 1, nestedSeals, 1, false, mixed, false},
		"quick prices":    {threeEqual, 1, splitPrices, 1, false, mixed, false},
		"seals":           {threeEqual, 1, nestedSeals, 2, false, mixed, true},
		"prices":          {threeEqual, 1, splitPrices, 2, false, mixed, true},
		"seals to view 3": {threeEqual, 1, equivocatedSeals, 3, false, mixed, true},
	})
}

func TestExplorerFindsTheHaltOfTheReleasedRules(t *testing.T) {
	e := runSearch(t, search{threeEqual, 1, nestedSeals, 1, true, []version{releasedVersion}, false})
	require.Contains(t, e.violation, "progress:")
}
