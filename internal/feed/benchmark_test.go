package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

func generatePairs(count int) []string {
	pairs := make([]string, count)
	for index := range pairs {
		pairs[index] = fmt.Sprintf("T%d-USD", index)
	}
	return pairs
}

func BenchmarkSample(b *testing.B) {
	for _, test := range []struct {
		pairCount, sourceCount int
		convertVia             string
	}{{400, 3, ""}, {400, 3, "USDT-USD"}, {4000, 3, ""}} {
		b.Run(fmt.Sprintf("pairs=%d/sources=%d/convert_via=%s", test.pairCount, test.sourceCount, test.convertVia), func(b *testing.B) {
			pairs, prices := generatePairs(test.pairCount), map[string]float64{"USDT-USD": 1}
			for _, pair := range pairs {
				prices[pair], prices[pair+"T"] = 100, 100
			}
			config := Config{}
			for index := range test.sourceCount {
				config.Sources = append(config.Sources, newMockSource(fmt.Sprint(index)))
				config.Sources[index].ConvertVia = test.convertVia
			}
			f := StartFeed(b, config, Options{Period: time.Hour, Transport: HandlerTransport{serveMoving(prices)}})
			require.Eventually(b, func() bool { return f.Sample(pairs).Prices[0] != chain.NoPrice }, time.Minute, time.Second)
			for b.Loop() {
				if f.Sample(pairs).Prices[0] == chain.NoPrice {
					b.Fatal("the first pair has no price")
				}
			}
		})
	}
}

// BenchmarkSaveState includes the two syncs. The quotes have a history of ten minutes.
func BenchmarkSaveState(b *testing.B) {
	for _, pairCount := range []int{400, 4000} {
		b.Run(fmt.Sprintf("pairs=%d/sources=3", pairCount), func(b *testing.B) {
			config := Config{Sources: []SourceConfig{newMockSource("a"), newMockSource("b"), newMockSource("c")}}
			f, err := New(config, Options{Period: time.Second, StateDirectory: b.TempDir()})
			require.NoError(b, err)
			pairs := generatePairs(pairCount)
			f.SetPairs(pairs)

			entries := make([]entry, pairCount)
			for age := 10 * time.Minute; age > 0; age -= 5 * time.Second {
				for index, pair := range pairs {
					price := 100 + age.Minutes()
					entries[index] = entry{symbol: pair, Book: liveness.Book{Bid: price, Ask: price}}
				}
				for _, polled := range f.sources {
					polled.table.applyResponse(&response{entries: entries, startedAt: time.Now().Add(-age)}, time.Minute)
				}
			}

			for b.Loop() {
				f.saveState()
			}
			require.False(b, f.hasSaveFailed)
			b.ReportMetric(float64(len(f.stateBuffer))/1e6, "MB")
		})
	}
}

// BenchmarkParseResponse repeats one entry with all the vendor's fields.
func BenchmarkParseResponse(b *testing.B) {
	for name, delimiters := range map[string][2]string{"binance": {"},", "]"}, "kraken": {`"result":{`, "}}"}, "okx": {`"data":[`, "]}"}} {
		b.Run(name, func(b *testing.B) {
			start, rest, _ := strings.Cut(presetResponses[name], delimiters[0])
			var entryTexts []string
			for index := range 400 {
				entryTexts = append(entryTexts, strings.Replace(strings.TrimSuffix(rest, delimiters[1]), "BTC", fmt.Sprint("T", index), 1))
			}
			body := []byte(start + delimiters[0] + strings.Join(entryTexts, ",") + delimiters[1])
			format, table := presets[name].format, quoteTable{quotes: map[string]*quote{}}
			var entries []entry
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				entries, _ = format.parseEntries(entries[:0], body)
				table.applyResponse(&response{entries: entries, startedAt: time.Now()}, time.Minute)
			}
			require.GreaterOrEqual(b, len(table.quotes), 400)
		})
	}
}
