package recording

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// BarVendor is the vendor of the ticks of a bar table.
const BarVendor = "bars"

var quoteColumns = []string{"time_ms", "vendor", "pair", "bid", "ask"}

// parseTable reads a table of quotes or of one-minute bars.
func parseTable(content []byte) (*Recording, error) {
	reader := csv.NewReader(bytes.NewReader(content))
	reader.TrimLeadingSpace = true
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	parseRow := parseQuoteRow
	if header[0] == "time" {
		parseRow = func(row []string) ([]Tick, error) { return parseBarRow(header, row) }
	} else if !slices.Equal(header, quoteColumns) {
		return nil, fmt.Errorf(
			"header is %.80q, expected %s, or time and BASE_QUOTE_close columns",
			strings.Join(header, ","),
			strings.Join(quoteColumns, ","),
		)
	}
	recorded := &Recording{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return recorded, nil
		} else if err != nil {
			return nil, err
		}
		ticks, err := parseRow(row)
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		recorded.Ticks = append(recorded.Ticks, ticks...)
	}
}

func parseQuoteRow(row []string) ([]Tick, error) {
	timeMs, timeErr := strconv.ParseInt(row[0], 10, 64)
	pair, pairErr := chain.NormalizePair(row[2])
	bid, bidErr := parsePrice("bid", row[3])
	ask, askErr := parsePrice("ask", row[4])
	at := time.UnixMilli(timeMs).UTC()
	return []Tick{{At: at, Timestamp: at, Vendor: row[1], Pair: pair, Bid: bid, Ask: ask}}, errors.Join(timeErr, pairErr, bidErr, askErr)
}

// parseBarRow dates each close at the end of its minute, and gives the volume as both sizes.
func parseBarRow(header, row []string) (ticks []Tick, err error) {
	start, err := time.Parse("2006-01-02 15:04", row[0])
	if err != nil {
		return nil, err
	}
	for index, column := range header {
		market, isClose := strings.CutSuffix(column, "_close")
		if !isClose {
			continue
		}
		tick := Tick{At: start.Add(time.Minute), Vendor: BarVendor}
		var pairErr, priceErr, volumeErr error
		tick.Pair, pairErr = chain.NormalizePair(strings.ToUpper(strings.Replace(market, "_", "-", 1)))
		tick.Bid, priceErr = parsePrice(column, row[index])
		if volumeIndex := slices.Index(header, market+"_volume"); volumeIndex >= 0 {
			tick.BidSize, volumeErr = strconv.ParseFloat(row[volumeIndex], 64)
		}
		if err := errors.Join(pairErr, priceErr, volumeErr); err != nil {
			return nil, err
		}
		tick.Ask, tick.AskSize = tick.Bid, tick.BidSize
		ticks = append(ticks, tick)
	}
	return ticks, nil
}

func parsePrice(column, text string) (float64, error) {
	price, err := strconv.ParseFloat(text, 64)
	if err != nil || !(price > 0) || math.IsInf(price, 0) {
		return 0, fmt.Errorf("%s is %.50q, expected a positive number", column, text)
	}
	return price, nil
}
