package market

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/internal/market/recording"
)

// A recording of one vendor gets a derived vendor for each of derivedLags, so that validators have
// a majority. A derived quote is the recorded one, delayed, with normal noise of derivedNoise.
var derivedLags = []time.Duration{20 * time.Millisecond, 50 * time.Millisecond}

const derivedNoise = 0.5e-4

// invalidNamePattern matches what a recorded vendor's name may hold and a source's name may not.
var invalidNamePattern = regexp.MustCompile(`[^A-Za-z0-9]`)

// series is one vendor's ticks of one pair. Adding shift to a recorded time gives the time of its replay.
type series struct {
	ticks []recording.Tick
	shift time.Duration
	noise float64
}

// findTick returns the index of the last tick that is replayed at or before an instant, or -1.
func (s *series) findTick(at time.Time) int {
	at = at.Add(-s.shift)
	return sort.Search(len(s.ticks), func(index int) bool { return s.ticks[index].At.After(at) }) - 1
}

// replayModel serves recordings. After the end of one, its last quotes stay with their timestamps.
type replayModel struct {
	seed key
	// byVendor maps pair indexes to series. byPair omits the derived vendors.
	byVendor []map[int]*series
	byPair   [][]*series
}

func (m *Market) loadRecordings() error {
	start := cmp.Or(m.config.ReplayStart, time.Now())
	replay := &replayModel{seed: m.seed.derive(streamNoise)}
	m.model = replay
	for index, file := range m.config.Recordings {
		if err := m.addRecording(replay, file, start); err != nil {
			return fmt.Errorf("recording[%d]: %w", index, err)
		}
	}
	if len(m.vendors) > maxSourceCount {
		return fmt.Errorf("the recordings have %d vendors, expected at most %d", len(m.vendors), maxSourceCount)
	}
	m.isPegged = make([]bool, len(m.pairs))
	return nil
}

func (m *Market) addRecording(replay *replayModel, file Recording, start time.Time) error {
	recorded, err := recording.Read(file.Path)
	if err != nil {
		return err
	}
	first, last := recorded.Ticks[0].At, recorded.Ticks[len(recorded.Ticks)-1].At
	from := cmp.Or(file.From, first)
	if from.Before(first) || from.After(last) {
		return fmt.Errorf(
			"from is %s, expected %s to %s",
			from.Format(time.RFC3339),
			first.Format(time.RFC3339Nano),
			last.Format(time.RFC3339),
		)
	}
	shift := start.Sub(from)
	pairs := recorded.ListPairs()
	names := recorded.ListVendors()
	firstPair := len(m.pairs)
	firstVendor := len(m.vendors)
	for _, pair := range pairs {
		if slices.Contains(m.pairs, pair) {
			return fmt.Errorf("%s is also in an earlier recording", pair)
		}
		m.pairs = append(m.pairs, pair)
		replay.byPair = append(replay.byPair, nil)
	}
	addVendor := func(added vendor, byPair map[int]*series) {
		added.name = fmt.Sprintf("%.30s-%d", invalidNamePattern.ReplaceAllString(cmp.Or(added.name, "vendor"), "x"), len(m.vendors))
		added.pairs = pairs
		m.vendors = append(m.vendors, added)
		replay.byVendor = append(replay.byVendor, byPair)
	}
	for _, name := range names {
		addVendor(vendor{name: name, protocol: recorded.Protocol}, map[int]*series{})
	}
	for _, tick := range recorded.Ticks {
		byPair := replay.byVendor[firstVendor+slices.Index(names, tick.Vendor)]
		pairIndex := firstPair + slices.Index(pairs, tick.Pair)
		if byPair[pairIndex] == nil {
			byPair[pairIndex] = &series{shift: shift}
			replay.byPair[pairIndex] = append(replay.byPair[pairIndex], byPair[pairIndex])
		}
		byPair[pairIndex].ticks = append(byPair[pairIndex].ticks, tick)
	}
	if recorded.Protocol != "" {
		m.vendors[firstVendor].log = &messageLog{messages: recorded.Messages, shift: shift}
	}
	if len(names) > 1 {
		return nil
	}
	for index, lag := range derivedLags {
		derived := map[int]*series{}
		for pairIndex, original := range replay.byVendor[firstVendor] {
			derived[pairIndex] = &series{ticks: original.ticks, shift: shift, noise: derivedNoise}
		}
		addVendor(vendor{name: "derived", protocol: dialects[1+index].protocol, lag: lag}, derived)
	}
	return nil
}

// computeTruePrices takes the mean of the recorded vendors' midpoints, or a first one before there is any.
func (r *replayModel) computeTruePrices(prices, factors []float64, at time.Time) {
	for pairIndex, recorded := range r.byPair {
		var sum, count float64
		for _, original := range recorded {
			if index := original.findTick(at); index >= 0 {
				sum += original.ticks[index].Bid + original.ticks[index].Ask
				count += 2
			}
		}
		if count == 0 {
			sum = recorded[0].ticks[0].Bid + recorded[0].ticks[0].Ask
			count = 2
		}
		prices[pairIndex] = sum / count * factors[pairIndex]
	}
}

func (r *replayModel) computeQuotes(view *View, at time.Time) {
	clear(view.quotes)
	for pairIndex, replayed := range r.byVendor[view.vendor] {
		index := replayed.findTick(at)
		if index < 0 {
			continue
		}
		tick := &replayed.ticks[index]
		quote := Quote{
			Bid:         tick.Bid,
			Ask:         tick.Ask,
			Last:        (tick.Bid + tick.Ask) / 2,
			BidSize:     cmp.Or(tick.BidSize, 1),
			AskSize:     cmp.Or(tick.AskSize, 1),
			TimestampMs: tick.At.Add(replayed.shift).UnixMilli(),
			revision:    uint64(index),
		}
		// The noise depends on the price, so that an unchanged quote stays unchanged.
		noise := replayed.noise * r.seed.derive(uint64(view.vendor)).derive(uint64(quote.Last*1e12)).toNormal()
		quote.scale(view.factors[pairIndex] * (1 + noise))
		view.quotes[pairIndex] = quote
	}
}

// messageLog is the messages of a recorded stream.
type messageLog struct {
	messages []recording.Message
	shift    time.Duration
}

// countDue returns the number of messages that are replayed at or before an instant.
func (l *messageLog) countDue(at time.Time) int {
	at = at.Add(-l.shift)
	return sort.Search(len(l.messages), func(index int) bool { return l.messages[index].At.After(at) })
}

var timestampPattern = regexp.MustCompile(`("(?:ts|cts|E|T)":"?)(\d{13})|("time(?:stamp)?":")([^"]+)`)

// formatMessage returns a recorded message with its timestamps moved to the time of the replay.
func (l *messageLog) formatMessage(index int) []byte {
	return timestampPattern.ReplaceAllFunc(l.messages[index].Raw, func(field []byte) []byte {
		groups := timestampPattern.FindSubmatch(field)
		if unixMs, err := strconv.ParseInt(string(groups[2]), 10, 64); err == nil {
			return strconv.AppendInt(slices.Clone(groups[1]), unixMs+l.shift.Milliseconds(), 10)
		}
		if instant, err := time.Parse(time.RFC3339, string(groups[4])); err == nil {
			return instant.Add(l.shift).AppendFormat(slices.Clone(groups[3]), timestampLayout)
		}
		return field
	})
}
