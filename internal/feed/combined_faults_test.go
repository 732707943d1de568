package feed_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/market"
)

// maxReplicaCount is within the 8 values to which a return is no change.
const maxReplicaCount = 4

// frozenVendor serves the books of its last responses before frozenAt, under fresh timestamps.
type frozenVendor struct {
	random   *rand.Rand
	frozenAt time.Time
	// replicas has the books of the last maxReplicaCount responses before frozenAt by pair, the newest last.
	replicas [propertyPairCount][]market.Quote
	// isOutlierSlot is true for at most one vendor at a time. Simultaneous outliers may agree, which makes two vendors wrong together.
	isOutlierSlot func() bool
}

// frozenAlteration replaces the live quote of the pair at index.
type frozenAlteration func(v *frozenVendor, index int, quote *market.Quote)

func (v *frozenVendor) serveReplica(index, age int, quote *market.Quote) {
	timestampMs := quote.TimestampMs
	*quote = v.replicas[index][max(0, len(v.replicas[index])-1-age)]
	quote.TimestampMs = timestampMs
}

func (v *frozenVendor) serveLastBook(index int, quote *market.Quote) { v.serveReplica(index, 0, quote) }

func (v *frozenVendor) serveRandomReplica(index int, quote *market.Quote) {
	v.serveReplica(index, v.random.IntN(maxReplicaCount), quote)
}

// serveStuckReplica leaves two in three books live.
func (v *frozenVendor) serveStuckReplica(index int, quote *market.Quote) {
	if v.random.IntN(3) == 0 {
		v.serveLastBook(index, quote)
	}
}

func (v *frozenVendor) addOutlier(_ int, quote *market.Quote) {
	if v.isOutlierSlot() && v.random.IntN(2) == 0 {
		factor := drawBias(v.random)
		quote.Bid *= factor
		quote.Ask *= factor
	}
}

// addCacheTimestamp dates each book at the last refresh of a cache.
func (v *frozenVendor) addCacheTimestamp(_ int, quote *market.Quote) {
	const cacheInterval = 5 * time.Second
	quote.TimestampMs = max(v.frozenAt.UnixMilli(), time.UnixMilli(quote.TimestampMs).Truncate(cacheInterval).UnixMilli())
}

func (v *frozenVendor) newAlteration(alterations []frozenAlteration) quoteAlteration {
	return func(index int, quote *market.Quote) {
		if replicas := v.replicas[index]; len(replicas) == 0 || time.Now().Before(v.frozenAt) {
			v.replicas[index] = append(replicas[max(0, len(replicas)+1-maxReplicaCount):], *quote)
			return
		}
		for _, alter := range alterations {
			alter(v, index, quote)
		}
	}
}

// addFrozenVendors applies alterations to all vendors but one, from one instant on. A restart keeps the history, without which the
// first response of each replica is new.
func (c *randomCase) addFrozenVendors(alterations ...frozenAlteration) {
	frozenAt := c.drawTime()
	c.downtime = 1 + time.Duration(c.random.Int64N(int64(2*c.period)))
	slotDuration := time.Duration(float64(c.period) * math.Pow(10, 1.5*c.random.Float64()-1))
	faultyIndexes := c.selectHealthyVendor()
	for slot, index := range faultyIndexes {
		frozen := &frozenVendor{random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), frozenAt: frozenAt}
		frozen.isOutlierSlot = func() bool { return int(time.Since(frozenAt)/slotDuration)%(2*len(faultyIndexes)) == 2*slot+1 }
		c.vendors[index].alter = frozen.newAlteration(alterations)
	}
}

var combinedFaults = map[string][]frozenAlteration{
	"outliers":        {(*frozenVendor).serveLastBook, (*frozenVendor).addOutlier},
	"cache":           {(*frozenVendor).serveLastBook, (*frozenVendor).addCacheTimestamp},
	"replicas":        {(*frozenVendor).serveRandomReplica},
	"stuck replica":   {(*frozenVendor).serveStuckReplica},
	"cached replicas": {(*frozenVendor).serveRandomReplica, (*frozenVendor).addCacheTimestamp},
	"all":             {(*frozenVendor).serveRandomReplica, (*frozenVendor).addOutlier, (*frozenVendor).addCacheTimestamp},
}

func TestFrozenVendorsWithFurtherFaultsSetNoWrongPrice(t *testing.T) {
	t.Parallel()
	for name, alterations := range combinedFaults {
		t.Run(name, func(t *testing.T) {
			checkProperty(t, 0.3, func(c *randomCase) { c.addFrozenVendors(alterations...) })
		})
	}
}
