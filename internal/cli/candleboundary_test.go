package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWeeklyCandlesStartOnMonday(t *testing.T) {
	friday := time.Date(2027, time.January, 8, 9, 30, 0, 0, time.UTC)
	for interval, expected := range map[time.Duration]string{
		time.Hour: "Fri 8 10:00", 24 * time.Hour: "Sat 9 00:00", 168 * time.Hour: "Mon 11 00:00",
	} {
		require.Equal(t, expected, findCandleBoundary(friday.UnixMilli(), interval.Milliseconds()).UTC().Format("Mon 2 15:04"))
	}
}
