package stream

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// maxLevelCount bounds the books of one connection to 32 MB. BTC-USD has about 100,000 levels.
	maxLevelCount = 2_000_000
	// Shifting levelsPerWorkUnit levels of a book takes as long as decoding a short message.
	levelsPerWorkUnit = 2048
	// maxMessageWork bounds the time of one message to about 100 ms.
	maxMessageWork = 100_000
)

var errBookTooLarge = &failure{
	reason: ReasonTooLarge, message: fmt.Sprintf("order books exceed %d levels or their update budget", maxLevelCount),
}

// book holds the bids in ascending and the asks in descending order. The best level is last,
// so that the most frequent changes shift the fewest levels. A level with an invalid size
// stays in the book, and withdraws the quote only while it is the best.
type book struct {
	bids, asks []level
	// updatedAt is the latest timestamp of the messages that the book has.
	updatedAt time.Time
}

func compareBids(first, second level) int { return cmp.Compare(first[0], second[0]) }
func compareAsks(first, second level) int { return cmp.Compare(second[0], first[0]) }

// newBook returns errMalformed if a level has no valid price.
func newBook(bids, asks []level) (*book, error) {
	isInvalid := func(candidate level) bool { return !(candidate[0] > 0) }
	if slices.ContainsFunc(bids, isInvalid) || slices.ContainsFunc(asks, isInvalid) {
		return nil, errMalformed
	}

	slices.SortFunc(bids, compareBids)
	slices.SortFunc(asks, compareAsks)
	return &book{bids: slices.Clone(bids), asks: slices.Clone(asks)}, nil
}

// countLevels returns the allocated levels, and accepts a nil book.
func (b *book) countLevels() int {
	if b == nil {
		return 0
	}
	return cap(b.bids) + cap(b.asks)
}

// setBook accepts a nil replacement.
func (d *Decoder) setBook(state *symbolState, replacement *book) {
	d.levelCount += replacement.countLevels() - state.book.countLevels()
	state.book = replacement
}

// applyChange sets the size of one level of levels, or deletes the level if that size is 0.
func (d *Decoder) applyChange(levels *[]level, compare func(first, second level) int, changed level) error {
	if !(changed[0] > 0) {
		return errMalformed
	}
	index, isPresent := slices.BinarySearchFunc(*levels, changed, compare)
	d.work += (len(*levels) - index) / levelsPerWorkUnit
	if d.work > maxMessageWork {
		return errBookTooLarge
	}

	d.levelCount -= cap(*levels)
	switch {
	case isPresent && changed[1] != 0:
		(*levels)[index] = changed
	case isPresent:
		*levels = slices.Delete(*levels, index, index+1)
	case changed[1] != 0:
		*levels = slices.Insert(*levels, index, changed)
	}
	if len(*levels) < cap(*levels)/4 {
		*levels = append([]level(nil), *levels...)
	}
	d.levelCount += cap(*levels)
	return nil
}

func getLastLevel(levels []level) level {
	if len(levels) == 0 {
		return level{}
	}
	return levels[len(levels)-1]
}
