package doctor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskProbeOfAHungDiskTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := runDiskProbe(func() (time.Duration, error) {
			<-t.Context().Done()
			return 0, nil
		})
		require.ErrorContains(t, err, "have not completed within 20s")
	})
}
