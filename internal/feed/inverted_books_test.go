package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// SO600. The market stays at 40 X per USD, and one side of each book moves away from it.
func TestBoundsOfInvertedWideBooksContainTheMarket(t *testing.T) {
	for _, sides := range [][2]float64{{39.999, 60}, {20, 40.001}} {
		t.Run(fmt.Sprint(sides), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var text string
				for _, name := range []string{"a", "b", "c"} {
					text += fmt.Sprintf("[[feed.sources]]\nname = %q\nvendor = %[1]q\nstream = 'okx'\n", name) +
						"url = 'ws://127.0.0.1/" + name + "'\nsymbols.X-USD = {symbol = 'USD-X', invert = true}\n"
				}
				f, err := New(ParseConfig(t, text), Options{Period: gapPeriod})
				require.NoError(t, err)
				f.SetPairs([]string{"X-USD"})
				for elapsed := gapStep; elapsed <= 2*gapPeriod; elapsed += gapStep {
					time.Sleep(gapStep)
					for _, current := range f.sources {
						book := newStreamQuote(40, elapsed)
						if elapsed > gapPeriod {
							book.Bid, book.Ask = sides[0], sides[1]
						}
						sendBooks(&current.table, bookMap{"USD-X": book})
					}
				}
				f.Sample([]string{"X-USD"})
				requireBounds(t, f, 1.0/40, 1.3e4*(sides[1]/sides[0]-1))
			})
		})
	}
}
