package feed

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnsafeAndUnusedRulesGiveWarnings(t *testing.T) {
	const schedule = "[feed.schedules.fx]\ntime_zone = 'UTC'\nopen = ['Sun 22:00-Fri 22:00']\n"
	for rules, expected := range map[string]string{
		"[feed]\nmin_sources = 1\n":               "min_sources is 1, so one wrong vendor",
		"[feed.pairs.BTC-USD]\nmin_sources = 1\n": "min_sources is 1 for 1 of the pairs, first BTC-USD",
		schedule: `schedules."fx" has no effect`,
		schedule + "[feed.pairs.EUR-USD]\nschedule = 'fx'\n": "",
	} {
		f, err := New(ParseConfig(t, rules+FormatSources("a", "b")), Options{Period: time.Second})
		require.NoError(t, err)
		warnings := strings.Join(f.settings.warnings, "\n")
		assert.Contains(t, warnings, expected)
		assert.Equal(t, expected == "", warnings == "", warnings)
	}
}
