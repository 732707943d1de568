package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const preamble = "seed = 3\nrounds = 20\n"

func mustParse(t *testing.T, text string) *Plan {
	t.Helper()
	plan, err := Parse([]byte(preamble + text))
	require.NoError(t, err)
	return plan
}

func formatFault(kind, keys string) string {
	return fmt.Sprintf("[[fault]]\nround = 2\nkind = %q\n%s\n", kind, keys)
}

func TestDefaults(t *testing.T) {
	plan := mustParse(t, formatFault(Crash, "select = { all = true }"))
	require.Equal(t, 121, plan.NodeCount())
	require.Equal(t, 400, plan.Network.Pairs)
	require.Equal(t, Market{Model: "noise", Vendors: 10, SourcesPerValidator: 3, NoiseBps: 5, VolatilityBps: 10, PeggedFraction: 0.05,
		Spreads: "real", LagMs: 10, Activity: 1}, plan.Market)
	require.Equal(t, Load{Subscribers: 1, PairZipf: 1.1}, plan.Load)
	require.Equal(t, 21*30*time.Second, plan.GetEnd())
	o := plan.Occurrences[0]
	require.Equal(t, []any{time.Minute, Forever, DiskKeep, 3}, []any{o.Start, o.End, o.Disk, o.RollbackRounds})
}

func TestByteOrderMarkAndCRLF(t *testing.T) {
	plan, err := Parse([]byte("\uFEFF" + strings.ReplaceAll(preamble+"[expect]\nprice_age_ms.p99 = 7\n", "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, map[string]any{"price_age_ms.p99": 7.0}, plan.Expect)
}

func TestSelectors(t *testing.T) {
	const network = "[network]\nvalidators = 7\nstandby_validators = 1\ngateways = 2\nweights = [1, 5, 2, 4, 2, 3, 3, 6]\n"
	for selector, expected := range map[string][]int{
		`ids = [3, 0, 3, 7]`:                          {0, 3, 7},
		`count = 2, order = "heaviest"`:               {1, 3},
		`count = 3, order = "leaders"`:                {1, 3, 5},
		`count = 2, order = "lightest"`:               {0, 2},
		`weight = 0.35, order = "heaviest"`:           {1, 2},
		`weight = 1, order = "random"`:                {0, 1, 2, 3, 4, 5, 6},
		`region = "eu"`:                               {2, 7},
		`all = true`:                                  {0, 1, 2, 3, 4, 5, 6, 7},
		`gateways = [1]`:                              {9},
		`union = [{ ids = [1] }, { gateways = [0] }]`: {1, 8},
	} {
		plan := mustParse(t, network+formatFault(Pause, "select = { "+selector+" }"))
		require.Equal(t, expected, plan.Occurrences[0].Nodes, selector)
	}
}

func TestWeightSelectorIncludesTheExactFraction(t *testing.T) {
	require.Len(t, mustParse(t, formatFault(Pause, `select = { weight = 0.3 }`)).Occurrences[0].Nodes, 36)
}

func TestExcludeFaultySkipsOnlyActiveFaults(t *testing.T) {
	plan := mustParse(t, formatFault(Pause,
		"duration = \"1s\"\nrepeat_rounds = 1\nlast_round = 3\nselect = { count = 2, order = \"heaviest\", exclude_faulty = true }")+
		formatFault(Crash, "duration = \"1s\"\nselect = { ids = [0] }"))
	pauses := plan.FilterOccurrences(Pause)
	require.Len(t, pauses, 2)
	require.Equal(t, [][]int{{1, 2}, {0, 1}}, [][]int{pauses[0].Nodes, pauses[1].Nodes})
}

func TestRepeatsAreSeededAndDrawnAnew(t *testing.T) {
	text := formatFault(ClockSkew, "repeat_rounds = 9\nmin = \"-15s\"\nmax = \"15s\"\nselect = { count = 10, order = \"random\" }")
	first, second := mustParse(t, text), mustParse(t, text)
	require.Len(t, first.Occurrences, 3)
	require.Equal(t, first.Occurrences, second.Occurrences)
	require.NotEqual(t, first.Occurrences[0].Nodes, first.Occurrences[1].Nodes)
	for _, offset := range first.Occurrences[0].Offsets {
		require.LessOrEqual(t, offset.Abs(), 15*time.Second)
	}
}

func TestPartitionSides(t *testing.T) {
	o := mustParse(t, "[network]\nvalidators = 6\n"+formatFault(Partition,
		"one_way = true\nbridge = { ids = [5] }\nsides = [{ count = 2, order = \"heaviest\" }, { count = 2, order = \"heaviest\" "+
			"}]")).Occurrences[0]
	require.Equal(t, []int{0, 0, 1, 1, 2, -1, 2}, o.SideOf)
	require.Equal(t, []bool{true, false, true, false, false},
		[]bool{o.Blocks(0, 2), o.Blocks(2, 0), o.Blocks(3, 6), o.Blocks(0, 1), o.Blocks(0, 5)})
}

func TestRotationsTakeTheLowestUnusedStandbys(t *testing.T) {
	plan := mustParse(t, "[network]\nvalidators = 8\nstandby_validators = 3\nepoch_rounds = 6\nweights = \"zipf:0.3\"\n"+
		formatFault(Rotate, "select = { ids = [1, 4] }")+formatFault(Rotate, "offset = \"1s\"\nselect = { ids = [8] }"))
	require.Equal(t, []int{0, 10, 2, 3, 9, 5, 6, 7}, plan.Committees[2].Members)
	require.Equal(t, plan.Committees[0].Weights[1], plan.Committees[2].Weights[10])
	require.Equal(t, []int{7, 13}, []int{plan.Committees[1].FirstRound, plan.Committees[2].FirstRound})
}

func TestRoundTripsAreSymmetric(t *testing.T) {
	plan := mustParse(t, "[network]\nvalidators = 7\ngateways = 3\ntopology = \"wan5\"\n")
	for a := range plan.NodeCount() {
		for b := range a {
			require.Equal(t, plan.GetRoundTrip(a, b), plan.GetRoundTrip(b, a))
		}
	}
	require.Equal(t, 225*time.Millisecond, plan.GetRoundTrip(3, 9))
}

var errorCases = map[string]string{
	"[network]\nvalidatorz = 4":                                            "network.validatorz",
	"[network]\nvalidators = 3":                                            "network.validators is 3",
	"[network]\nperiod = 30":                                               "network.period",
	"[network]\ntopology = \"wan\"":                                        "network.topology",
	"[network]\nweights = [1, 1]":                                          "network.weights has 2 entries",
	"[network]\nweights = \"zipf:x\"":                                      "network.weights",
	"[network]\nweights = \"zipf:3\"":                                      "network.weights: validator 0",
	"[market]\nsources_per_validator = 11":                                 "market.sources_per_validator",
	"[expect]\nread_errors = \"none\"":                                     `expect."read_errors"`,
	"[[fault]]\nround = 21\nkind = \"pause\"\nselect = { all = true }":     "round is 21",
	formatFault("flood", ""):                                               "kind is",
	formatFault(Pause, ""):                                                 `requires the key "select"`,
	formatFault(Pause, "select = { all = true }\ndisk = \"wipe\""):         `key "disk" does not apply`,
	formatFault(Pause, "select = { all = true, size = 1 }"):                "size",
	formatFault(Pause, "select = { all = true, count = 1 }"):               "select: has 2 of the keys",
	formatFault(Pause, "select = { ids = [120] }"):                         "select: ids[0] is 120",
	formatFault(Pause, "select = { count = 121 }"):                         "select: count is 121",
	formatFault(Pause, "select = { weight = 0.001 }"):                      "select: selects no node",
	formatFault(Pause, "select = { union = [{ region = \"mars\" }] }"):     "select: union[0]: region",
	formatFault(Crash, "select = { gateways = [0] }\nafter = \"commit\""):  "a gateway sends no commit",
	formatFault(Crash, "select = { all = true }\nafter = \"vote\""):        "after is",
	formatFault(Link, "select = { all = true }"):                           "delay is 0s",
	formatFault(Byzantine, "select = { all = true }\nbehaviors = [\"x\"]"): "behaviors[0]",
	formatFault(Partition, "sides = [{ all = true }, { ids = [1] }]"):      "sides[1]: selects no node",
	formatFault(VendorOutage, "vendors = [10]"):                            "vendors is 10",
	formatFault(Rotate, "select = { count = 1 }"):                          "standby_validators",
}

func TestErrorsNameTheKey(t *testing.T) {
	for text, expected := range errorCases {
		_, err := Parse([]byte(preamble + text))
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzParse(f *testing.F) {
	for text := range errorCases {
		f.Add(preamble + text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if plan, err := Parse([]byte(text)); err == nil {
			for _, o := range plan.Occurrences {
				require.True(t, slices.IsSorted(o.Nodes) && o.Start < o.End)
			}
		}
	})
}

func TestEachRepetitionDrawsItsTimes(t *testing.T) {
	const text = "rounds = 200\n[[fault]]\nkind = 'pause'\nround = 1\nrepeat_rounds = 1\nselect = { count = 1 }\nduration = '100ms'\n"
	plan, err := Parse([]byte(text + "max_duration = '500ms'\nmax_offset = '600ms'\n"))
	require.NoError(t, err)
	var offsets, durations []time.Duration
	for _, o := range plan.Occurrences {
		offsets = append(offsets, o.Start-plan.GetSampleTime(o.StartRound))
		durations = append(durations, o.End-o.Start)
	}
	const tolerance = float64(10 * time.Millisecond)
	require.InDelta(t, 10*time.Millisecond, slices.Min(offsets), tolerance)
	require.InDelta(t, 590*time.Millisecond, slices.Max(offsets), tolerance)
	require.InDelta(t, 110*time.Millisecond, slices.Min(durations), tolerance)
	require.InDelta(t, 490*time.Millisecond, slices.Max(durations), tolerance)

	_, err = Parse([]byte(text + "max_duration = '50ms'\n"))
	require.ErrorContains(t, err, "must be at least")
}

// In market-manual, the error of the USDT rate gave a quote lead of -1,838 ms.
func TestConvertedMarketHasNoProbe(t *testing.T) {
	sampledAt := time.UnixMilli(1_000_000)
	hasProbe := func(text string) bool {
		simulator, err := mustParse(t, text).NewMarket(sampledAt)
		require.NoError(t, err)
		_, isDated := simulator.FindProbeTime(simulator.TruePrices(sampledAt), sampledAt)
		return isDated
	}

	require.True(t, hasProbe(""))
	require.False(t, hasProbe("[market]\nusdt_vendors = [0]"))
}
