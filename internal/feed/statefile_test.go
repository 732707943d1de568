package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
)

const restartPeriod = 4 * time.Second

// restartTest runs successive feeds of the vendors a and b on one state directory.
type restartTest struct {
	t       *testing.T
	config  Config
	options Options
	feed    *Feed
	stop    func()
	log     bytes.Buffer
}

func startRestartTest(t *testing.T, a, b http.HandlerFunc) *restartTest {
	r := &restartTest{t: t, config: Config{Sources: []SourceConfig{newMockSource("a"), newMockSource("b")}}}
	r.options = Options{
		Period: restartPeriod, Transport: HandlerTransport{MockVendors{"a": a, "b": b}}, StateDirectory: t.TempDir(),
		Logger: slog.New(slog.NewTextHandler(&r.log, nil)),
	}
	r.startFeed()
	return r
}

func (r *restartTest) getPath() string { return filepath.Join(r.options.StateDirectory, stateFileName) }

func (r *restartTest) startFeed() {
	r.feed, r.stop = StartStoppableFeed(r.t, r.config, r.options)
	r.feed.SetPairs([]string{"BTC-USD"})
}

func (r *restartTest) restartFeed(downtime time.Duration) {
	r.stop()
	time.Sleep(downtime)
	r.startFeed()
}

func (r *restartTest) sampleUntil(elapsed time.Duration) {
	for time.Since(virtualStart) < elapsed {
		SampleNextRound(r.feed, "BTC-USD")
	}
}

// serveEachMinute changes BTC-USD once a minute, for the last time at freezeAfter.
func serveEachMinute(freezeAfter time.Duration) http.HandlerFunc {
	return serveWithMovingPair(func() map[string]any {
		return map[string]any{"BTC-USD": 100 + min(time.Since(virtualStart), freezeAfter).Truncate(time.Minute).Minutes()/1000}
	})
}

// startQuietPair returns 8 s after the third change of a pair that would change again 52 s later.
func startQuietPair(t *testing.T) *restartTest {
	r := startRestartTest(t, serveEachMinute(time.Hour), serveEachMinute(time.Hour))
	r.sampleUntil(3*time.Minute + 2*restartPeriod)
	return r
}

func TestQuietPairIsPricedInTheFirstRoundAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startQuietPair(t)
		r.restartFeed(10 * time.Second)
		requireRounds(t, r.feed, "BTC-USD", 100, 100)
	})
}

func TestPeriodicSaveSurvivesACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startQuietPair(t)
		saved, err := os.ReadFile(r.getPath())
		require.NoError(t, err)
		r.stop()
		require.NoError(t, os.WriteFile(r.getPath(), saved, disk.FileMode))
		r.startFeed()
		requireRounds(t, r.feed, "BTC-USD", 100, 100)
	})
}

func TestRestartsDoNotProlongAFrozenPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveEachMinute(3*time.Minute), serveEachMinute(3*time.Minute))
		r.sampleUntil(3 * time.Minute)
		for time.Since(virtualStart) < 12*time.Minute {
			r.restartFeed(time.Second)
			if price := SampleNextRound(r.feed, "BTC-USD")[0]; time.Since(virtualStart) > 7*time.Minute {
				requirePrice(t, 0, price)
			}
		}
	})
}

// Vendor b wrongly holds 100, and is active. Without the history, each restart would make a's frozen quote the second vendor again.
func TestFrozenQuoteConfirmsNothingAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, switchAfter(time.Minute, serveBitcoin(100), serveConstant("BTC-USD", 100)), serveBitcoin(100))
		r.sampleUntil(4 * time.Minute)
		requireRounds(t, r.feed, "BTC-USD", 0)
		for _, downtime := range []time.Duration{0, time.Minute, 48 * time.Hour} {
			r.restartFeed(downtime)
			requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)
		}
	})
}

// Both vendors change once more while the validator is down, and then freeze.
func TestChangeDuringADowntimeIsDatedAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveEachMinute(4*time.Minute), serveEachMinute(4*time.Minute))
		r.sampleUntil(3*time.Minute + 2*restartPeriod)
		r.restartFeed(5 * time.Minute)
		requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)
	})
}

func TestStateOfAnotherEndpointIsNoEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startQuietPair(t)
		for index := range r.config.Sources {
			r.config.Sources[index].URL += "?version=2"
		}
		r.restartFeed(0)
		requireRounds(t, r.feed, "BTC-USD", 0, 0)
	})
}

// The vendors serve the first validator a live market at 100, and the second a book that has long been frozen at 125.
func TestStateOfAnotherValidatorIsNoEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copiedAt = 3*time.Minute + 2*restartPeriod
		vendor := switchAfter(copiedAt, serveEachMinute(time.Hour), serveConstant("BTC-USD", 125))
		r := startRestartTest(t, vendor, vendor)
		r.sampleUntil(copiedAt)
		r.options.StateOwner = "second"
		r.restartFeed(time.Second)
		requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)

		r.stop()
		require.Contains(t, r.log.String(), errOtherOwner.Error())
	})
}

// The backup has a live pair at 100. It then changes again and freezes, and is unpriced when the backup is restored.
func TestRestoredBackupIsNoEvidence(t *testing.T) {
	for _, restoredAt := range []time.Duration{9*time.Minute + restartPeriod, 30 * time.Minute, 48 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			r := startRestartTest(t, serveEachMinute(5*time.Minute), serveEachMinute(5*time.Minute))
			r.sampleUntil(3*time.Minute + 2*restartPeriod)
			backup, err := os.ReadFile(r.getPath())
			require.NoError(t, err)
			r.sampleUntil(9 * time.Minute)
			r.stop()

			time.Sleep(restoredAt - time.Since(virtualStart))
			require.NoError(t, os.WriteFile(r.getPath(), backup, disk.FileMode))
			r.startFeed()
			requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)
		})
	}
}

// Each round is published after roundDuration. The longest leaves less than a quarter of the period.
func TestHistoryIsSavedBetweenRounds(t *testing.T) {
	for _, roundDuration := range []time.Duration{time.Second, 2550 * time.Millisecond, 3550 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r := startRestartTest(t, serveBitcoin(100), serveBitcoin(100))
			saveCount := 0
			for range 20 {
				r.feed.Sample([]string{"BTC-USD"})
				time.Sleep(roundDuration)
				require.NoFileExists(t, r.getPath(), "rounds of %s", roundDuration)
				r.feed.RecordPublication(time.Now())
				time.Sleep(restartPeriod - roundDuration)
				if err := os.Remove(r.getPath()); err == nil {
					saveCount++
				}
			}
			require.GreaterOrEqual(t, saveCount, 4, "rounds of %s", roundDuration)
		})
	}
}

func TestHistoryIsSavedWhileRoundsLeaveNoPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveBitcoin(100), serveBitcoin(100))
		for range 3 {
			for range minSaveInterval/restartPeriod + 4 {
				r.feed.Sample([]string{"BTC-USD"})
				time.Sleep(restartPeriod)
			}
			require.NoError(t, os.Remove(r.getPath()))
		}
	})
}

// In CO316 all validators saved in the same round, which then began a backlog.
func TestValidatorsThatStartTogetherSaveInDifferentRounds(t *testing.T) {
	const validatorCount = 30
	saveCounts := map[time.Duration]int{}
	for index := range validatorCount {
		synctest.Test(t, func(t *testing.T) {
			options := Options{Period: time.Second, StateDirectory: t.TempDir(), StateOwner: fmt.Sprint("validator ", index),
				Transport: HandlerTransport{serveBitcoin(100)}}
			f := StartFeed(t, Config{Sources: []SourceConfig{newMockSource("a"), newMockSource("b")}}, options)
			for range minSaveInterval/time.Second + 1 {
				SampleNextRound(f, "BTC-USD")
				f.RecordPublication(time.Now())
				if _, err := os.Stat(filepath.Join(options.StateDirectory, stateFileName)); err == nil {
					saveCounts[time.Since(virtualStart)]++
					return
				}
			}
			require.Fail(t, "the history was not saved within minSaveInterval")
		})
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(saveCounts))), validatorCount/4, "saves by time: %v", saveCounts)
}

func TestHistoryIsSavedDuringAHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveBitcoin(100), serveBitcoin(100))
		r.feed.Sample([]string{"BTC-USD"})
		time.Sleep(2 * minSaveInterval)
		require.FileExists(t, r.getPath())
	})
}

// The file is five minutes old at the crash. The pair has changed again and frozen since that save.
func TestPostponedSaveIsNoEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveEachMinute(5*time.Minute), serveEachMinute(5*time.Minute))
		r.sampleUntil(4 * time.Minute)
		saved, err := os.ReadFile(r.getPath())
		require.NoError(t, err)
		for time.Since(virtualStart) < 9*time.Minute {
			r.feed.Sample([]string{"BTC-USD"})
			time.Sleep(restartPeriod)
		}

		r.stop()
		require.NoError(t, os.WriteFile(r.getPath(), saved, disk.FileMode))
		r.startFeed()
		requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)
	})
}

func TestStateFromTheFutureIsNoEvidence(t *testing.T) {
	for clockStep, expected := range map[time.Duration]float64{15 * time.Second: 100, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			r := startQuietPair(t)
			r.stop()
			data := r.feed.encodeState(nil, time.Now())
			copy(data, r.feed.encodeState(nil, time.Now().Add(clockStep))[:stateHeadBytes])
			require.NoError(t, os.WriteFile(r.getPath(), disk.AppendFrame(nil, data), disk.FileMode))
			r.startFeed()
			requireRounds(t, r.feed, "BTC-USD", expected)
		})
	}
}

// The pair freezes at 3 minutes. The wall clock shows 206 s of a downtime of 234 s. The uptime shows all of it, or a reboot.
func TestClockThatIsSetBackDuringARestartExtendsNoTimeout(t *testing.T) {
	for _, uptimeShift := range []time.Duration{-234 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			r := startRestartTest(t, serveEachMinute(3*time.Minute), serveEachMinute(3*time.Minute))
			r.sampleUntil(3*time.Minute + 2*restartPeriod)
			r.stop()
			data := r.feed.encodeState(nil, time.Now())
			binary.LittleEndian.PutUint64(data[stateHeadBytes-8:], uint64(readUptime()+uptimeShift))
			require.NoError(t, os.WriteFile(r.getPath(), disk.AppendFrame(nil, data), disk.FileMode))

			time.Sleep(206 * time.Second)
			r.startFeed()
			requireRounds(t, r.feed, "BTC-USD", 0)
		})
	}
}

func TestStateOfAnotherAccountIsNoEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startQuietPair(t)
		for index := range r.config.Sources {
			r.config.Sources[index].APIKeyEnv = "ORACLE_TEST_KEY"
			r.config.Sources[index].APIKeyHeader = "X-Key"
		}
		for _, step := range []struct {
			key      string
			expected float64
		}{{"first", 100}, {"first", 100}, {"second", 0}} {
			t.Setenv("ORACLE_TEST_KEY", step.key)
			r.restartFeed(0)
			r.sampleUntil(4*time.Minute + 2*restartPeriod)
			requireRounds(t, r.feed, "BTC-USD", step.expected)
		}
	})
}

// Vendor y of the rate fails during the downtime, so only the saved agreement lets x continue it.
func TestOldAgreementContinuesNoRate(t *testing.T) {
	for downtime, expected := range map[time.Duration]float64{time.Minute: 100, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			const converted, rateOnly = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']", "\npairs = ['USDT-USD']"
			tether := serveMoving(map[string]float64{"BTC-USDT": 100})
			rate := serveMoving(map[string]float64{"USDT-USD": 1})
			vendors := MockVendors{"a": tether, "b": tether, "x": rate, "y": switchAfter(time.Minute, rate, serveStatus(500))}
			r := &restartTest{t: t, config: ParseConfig(t, FormatSources("a"+converted, "b"+converted, "x"+rateOnly, "y"+rateOnly))}
			r.options = Options{Period: restartPeriod, Transport: HandlerTransport{vendors}, StateDirectory: t.TempDir()}
			r.startFeed()
			r.sampleUntil(30 * time.Second)

			r.restartFeed(downtime)
			SampleNextRound(r.feed, "BTC-USD")
			requireRounds(t, r.feed, "BTC-USD", expected)
		})
	}
}

func TestDamagedStateIsLoggedAndReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startQuietPair(t)
		r.stop()
		data := r.feed.encodeState(nil, time.Now())
		for length := range data {
			require.ErrorIs(t, r.feed.decodeState(disk.AppendFrame(nil, data[:length]), time.Now()), errInvalidState)
		}

		frame := disk.AppendFrame(nil, data)
		frame[len(frame)/2]++
		require.NoError(t, os.WriteFile(r.getPath(), frame, disk.FileMode))
		r.startFeed()
		requireRounds(t, r.feed, "BTC-USD", 0)
		r.sampleUntil(4*time.Minute + 2*restartPeriod)
		r.restartFeed(0)
		requireRounds(t, r.feed, "BTC-USD", 100)

		r.stop()
		require.Equal(t, 1, bytes.Count(r.log.Bytes(), []byte("the history of the quotes is lost")))
	})
}

func TestFailedSaveIsLoggedOnceAndCostsNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveBitcoin(100), serveBitcoin(100))
		require.NoError(t, os.Remove(r.options.StateDirectory))
		r.sampleUntil(time.Minute)
		requireRounds(t, r.feed, "BTC-USD", 100)
		r.stop()
		require.Equal(t, 1, bytes.Count(r.log.Bytes(), []byte("was not saved")))
	})
}
