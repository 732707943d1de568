package archive

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// The streams of a transcript. Members read the same few vendors, so a pair has few distinct quotes, and fewer prices.
// The first use of each is spelled out, and later ones refer to it by its position.
const (
	// reportEnvelope holds the transcript without its reports, and the bitmaps of closed markets.
	reportEnvelope = iota
	// reportTokens holds one token per pair and member, and reportPriceTokens one per new quote.
	reportTokens
	reportPriceTokens
	reportPrices
	reportLowers
	reportUppers
	reportAges
	// reportUnits holds the unit and the first price of each pair.
	reportUnits
	reportStreamCount
)

// The tokens. Higher ones are positions among the quotes or prices that the pair has had so far.
const (
	// predictedToken stands for the quote that reportCoder.predictQuote returns, or for NoPrice.
	predictedToken = iota
	newToken
	firstPositionToken
)

// quote is a member's price and bounds of one pair, with the age in the lowest byte.
type quote uint64

func newQuote(price chain.Price, bounds chain.Bounds) quote {
	return quote(price)<<24 | quote(bounds.Lower)<<16 | quote(bounds.Upper)<<8 | quote(bounds.Age)
}

func (q quote) getPrice() chain.Price { return chain.Price(q >> 24) }

func (q quote) getBounds() chain.Bounds {
	return chain.Bounds{Lower: chain.Distance(q >> 16), Upper: chain.Distance(q >> 8), Age: chain.Age(q)}
}

// getQuote returns zero for a nil reveal.
func getQuote(reveal *chain.Reveal, pair int) quote {
	switch {
	case reveal == nil:
		return 0
	case len(reveal.Bounds) == 0:
		return newQuote(reveal.Prices[pair], chain.Bounds{})
	}
	return newQuote(reveal.Prices[pair], reveal.Bounds[pair])
}

// quoteTable maps the quotes of one pair to values. Unlike a map, it is emptied in constant time, 4,000 times per transcript.
type quoteTable struct {
	slots      []quoteSlot
	generation uint32
}

type quoteSlot struct {
	key        quote
	value      uint64
	generation uint32
}

func newQuoteTable(maxKeyCount int) quoteTable {
	return quoteTable{slots: make([]quoteSlot, 2<<bits.Len(uint(maxKeyCount)))}
}

// findValue returns the value of key, which it adds if isNew.
func (t *quoteTable) findValue(key quote) (value *uint64, isNew bool) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	for position := int(key * fibonacciMultiplier >> 48); ; position++ {
		slot := &t.slots[position&(len(t.slots)-1)]
		if slot.generation != t.generation {
			slot.key, slot.generation = key, t.generation
			return &slot.value, true
		}
		if slot.key == key {
			return &slot.value, false
		}
	}
}

// reportCoder holds the state that the encoder and the decoder of one transcript share.
type reportCoder struct {
	streams [reportStreamCount]stream
	reveals []*chain.Reveal
	// references holds the reveal of the same member in the reference transcript, or nil.
	references []*chain.Reveal
	// successors maps a quote of the reference to that which last replaced it, and positions a quote to its position in quotes.
	successors, positions quoteTable
	quotes                []quote
	prices                []chain.Price
}

func (c *reportCoder) prepare(reveals []*chain.Reveal, reference *chain.Transcript, pairCount int) {
	c.reveals, c.references = reveals, make([]*chain.Reveal, len(reveals))
	c.successors, c.positions = newQuoteTable(len(reveals)), newQuoteTable(len(reveals))
	if reference == nil {
		return
	}
	byMember := map[int]*chain.Reveal{}
	for _, reveal := range reference.Reveals {
		if len(reveal.Prices) == pairCount {
			byMember[reveal.Member] = reveal
		}
	}
	for index, reveal := range reveals {
		c.references[index] = byMember[reveal.Member]
	}
}

func (c *reportCoder) startPair() {
	c.successors.generation++
	c.positions.generation++
	c.quotes, c.prices = c.quotes[:0], c.prices[:0]
}

// predictQuote returns the quote that the last member with the same previous quote has now, or else that quote one second older.
// The caller overwrites it with the actual one.
func (c *reportCoder) predictQuote(previous quote) *uint64 {
	predicted, isNew := c.successors.findValue(previous)
	if isNew {
		*predicted = uint64(previous + 1)
	}
	return predicted
}

// encodeTranscript requires reveals with the same number of pairs. reference may be nil.
func encodeTranscript(transcript, reference *chain.Transcript) ([]byte, error) {
	var c reportCoder
	envelope, pairCount := chain.Transcript{Seal: transcript.Seal}, 0
	for index, reveal := range transcript.Reveals {
		if index > 0 && len(reveal.Prices) != pairCount {
			return nil, fmt.Errorf("%w: reveals have %d and %d prices", ErrUnsupported, pairCount, len(reveal.Prices))
		}
		stripped := *reveal
		stripped.Report, pairCount = chain.Report{}, len(reveal.Prices)
		envelope.Reveals = append(envelope.Reveals, &stripped)
	}
	c.streams[reportEnvelope].putBytes(envelope.Encode())
	c.streams[reportEnvelope].putUint(uint64(pairCount))
	for _, reveal := range transcript.Reveals {
		c.streams[reportEnvelope].putBytes(reveal.Closed)
	}
	c.prepare(transcript.Reveals, reference, pairCount)
	for pair := range pairCount {
		c.encodePair(pair)
	}
	return compressStreams(c.streams[:]...), nil
}

func (c *reportCoder) encodePair(pair int) {
	c.startPair()
	for index, reveal := range c.reveals {
		previous, actual := getQuote(c.references[index], pair), getQuote(reveal, pair)
		predicted := c.predictQuote(previous)
		if *predicted == uint64(actual) {
			c.streams[reportTokens].putByte(predictedToken)
			continue
		}
		*predicted = uint64(actual)
		position, isNew := c.positions.findValue(actual)
		if !isNew {
			c.streams[reportTokens].putUint(firstPositionToken + *position)
			continue
		}
		*position, c.quotes = uint64(len(c.quotes)), append(c.quotes, actual)
		c.streams[reportTokens].putByte(newToken)
		c.encodeNewQuote(previous, actual)
	}
	c.encodePrices(pair)
}

func (c *reportCoder) encodeNewQuote(previous, actual quote) {
	token := uint64(predictedToken)
	if price := actual.getPrice(); price != previous.getPrice() {
		if token = uint64(firstPositionToken + slices.Index(c.prices, price)); token == newToken {
			c.prices = append(c.prices, price)
		}
	}
	c.streams[reportPriceTokens].putUint(token)
	bounds, previousBounds := actual.getBounds(), previous.getBounds()
	c.streams[reportLowers].putByte(byte(bounds.Lower - previousBounds.Lower))
	c.streams[reportUppers].putByte(byte(bounds.Upper - previousBounds.Upper))
	c.streams[reportAges].putByte(byte(bounds.Age))
}

// encodePrices writes the new prices of a pair as multiples of a unit, from the first member's previous price.
func (c *reportCoder) encodePrices(pair int) {
	c.streams[reportUnits].putUint(uint64(len(c.prices)))
	if len(c.prices) == 0 {
		return
	}
	var unit int64
	for _, price := range c.prices {
		unit = reduceUnit(unit, int64(price)-int64(c.prices[0]))
	}
	c.streams[reportUnits].putInt(int64(c.prices[0]) - int64(getQuote(c.references[0], pair).getPrice()))
	c.streams[reportUnits].putUint(uint64(unit))
	for _, price := range c.prices[1:] {
		c.streams[reportPrices].putInt((int64(price) - int64(c.prices[0])) / unit)
	}
}

// decodeTranscript requires the reference that encodeTranscript had.
func decodeTranscript(payload []byte, reference *chain.Transcript) (*chain.Transcript, error) {
	var c reportCoder
	if err := decompressStreams(payload, c.streams[:]); err != nil {
		return nil, err
	}
	transcript, err := chain.DecodeTranscript(c.streams[reportEnvelope].takeBytes())
	pairCount := c.streams[reportEnvelope].takeCount(chain.MaxPairs)
	if err != nil || pairCount*len(transcript.Reveals) > len(c.streams[reportTokens].data) || len(transcript.Reveals) == 0 &&
		pairCount > 0 {
		return nil, errInvalidStream
	}
	for _, reveal := range transcript.Reveals {
		reveal.Prices = make([]chain.Price, pairCount)
		if closed := c.streams[reportEnvelope].takeBytes(); transcript.Seal.FormatVersion() != chain.Format1 {
			reveal.Bounds, reveal.Closed = make([]chain.Bounds, pairCount), closed
		}
	}
	c.prepare(transcript.Reveals, reference, pairCount)
	for pair := range pairCount {
		c.decodePair(pair)
	}
	return transcript, checkConsumed(c.streams[:]...)
}

func (c *reportCoder) decodePair(pair int) {
	c.startPair()
	c.decodePrices(pair)
	usedPriceCount := 0
	for index, reveal := range c.reveals {
		previous := getQuote(c.references[index], pair)
		actual := c.predictQuote(previous)
		switch token := c.streams[reportTokens].takeCount(newToken + len(c.quotes)); token {
		case predictedToken:
		case newToken:
			c.quotes = append(c.quotes, c.decodeNewQuote(previous, &usedPriceCount))
			*actual = uint64(c.quotes[len(c.quotes)-1])
		default:
			*actual = uint64(c.quotes[token-firstPositionToken])
		}
		if reveal.Prices[pair] = quote(*actual).getPrice(); reveal.Bounds != nil {
			reveal.Bounds[pair] = quote(*actual).getBounds()
		}
	}
}

func (c *reportCoder) decodePrices(pair int) {
	count := c.streams[reportUnits].takeCount(len(c.reveals))
	if count == 0 {
		return
	}
	c.prices = append(c.prices, getQuote(c.references[0], pair).getPrice()+chain.Price(c.streams[reportUnits].takeInt()))
	unit := int64(c.streams[reportUnits].takeUint())
	for range count - 1 {
		c.prices = append(c.prices, c.prices[0]+chain.Price(c.streams[reportPrices].takeInt()*unit))
	}
}

func (c *reportCoder) decodeNewQuote(previous quote, usedPriceCount *int) quote {
	price, bounds := previous.getPrice(), previous.getBounds()
	switch token := c.streams[reportPriceTokens].takeCount(newToken + *usedPriceCount); {
	case token == predictedToken:
	case token != newToken:
		price = c.prices[token-firstPositionToken]
	case *usedPriceCount < len(c.prices):
		price = c.prices[*usedPriceCount]
		*usedPriceCount++
	default:
		c.streams[reportPriceTokens].isInvalid = true
	}
	bounds.Lower += chain.Distance(c.streams[reportLowers].takeByte())
	bounds.Upper += chain.Distance(c.streams[reportUppers].takeByte())
	bounds.Age = chain.Age(c.streams[reportAges].takeByte())
	return newQuote(price, bounds)
}
