package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	syncProbeCount   = 5
	diskProbeTimeout = 20 * time.Second
	// slowSync would add a noticeable share to the price age: a round has several synced writes in series.
	slowSync            = 20 * time.Millisecond
	minFreeBytes        = 256 << 20
	advisedFreeBytes    = 10 << 30
	advisedDiskLifetime = 30 * 24 * time.Hour
	largestGoodOffset   = time.Second
)

func (e *examination) checkDisk(context.Context) Finding {
	directory := e.home.DataDirectory
	var filesystem unix.Statfs_t
	err := unix.Statfs(directory, &filesystem)
	switch {
	case errors.Is(err, fs.ErrNotExist) && e.home.Config.Role == home.RoleGateway:
		return newFinding(SeverityOK, "%s will be created at the first start", directory)
	case errors.Is(err, fs.ErrNotExist):
		return newFinding(SeverityWarning, "%s is missing: the node will create it and catch up from its peers before it votes", directory)
	case err != nil:
		return newFinding(SeverityFailure, "%s: %v", directory, err)
	}
	latency, err := runDiskProbe(func() (time.Duration, error) { return measureSyncLatency(directory) })
	if err != nil {
		return newFinding(SeverityFailure, "cannot write: %v", err)
	}
	freeBytes := filesystem.Bavail * uint64(filesystem.Bsize)
	severity := SeverityOK
	advice := ""
	forecast, isFullSoon := e.forecastDiskUse(freeBytes)
	switch {
	case freeBytes < minFreeBytes:
		severity = SeverityFailure
		advice = "; the node stops when a write fails"
	case isFullSoon || freeBytes < advisedFreeBytes:
		severity = SeverityWarning
		advice = "; add space, or lower storage.reveal_retention or storage.round_retention"
	case latency > slowSync:
		severity = SeverityWarning
		advice = "; expected at most " + slowSync.String()
	}
	return newFinding(severity, "%.1f GiB free in %s, %s, a synced write takes %s%s",
		float64(freeBytes)/(1<<30), directory, forecast, latency.Round(10*time.Microsecond), advice)
}

// forecastDiskUse says when the history will have taken freeBytes, and whether that is within advisedDiskLifetime.
func (e *examination) forecastDiskUse(freeBytes uint64) (forecast string, isFullSoon bool) {
	usage, err := store.ReadUsage(e.home.DataDirectory)
	if err != nil {
		return fmt.Sprintf("its growth is unknown (%v)", err), false
	}
	return describeForecast(usage, usage.EstimateTimeUntilFull(freeBytes, e.home.NewStoreOptions(nil, nil)))
}

func describeForecast(usage store.Usage, remaining time.Duration) (forecast string, isFullSoon bool) {
	days := remaining.Hours() / 24
	switch {
	case usage.BytesPerRound == 0:
		return "no round is stored yet", false
	case remaining >= store.MaxForecast:
		return "enough for 100 years", false
	case !usage.HasCompressedFile:
		return fmt.Sprintf("enough for over %.1f days (nothing is compressed yet)", days), false
	}
	return fmt.Sprintf("full in about %.1f days", days), remaining < advisedDiskLifetime
}

func runDiskProbe(probe func() (time.Duration, error)) (time.Duration, error) {
	var latency time.Duration
	var err error
	if !runWithTimeout(diskProbeTimeout, func() { latency, err = probe() }) {
		return 0, fmt.Errorf("%d synced writes have not completed within %s", syncProbeCount, diskProbeTimeout)
	}
	return latency, err
}

func measureSyncLatency(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, "doctor-")
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	for range syncProbeCount {
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
	}
	return time.Since(startedAt) / syncProbeCount, nil
}

func (e *examination) checkClock(context.Context) Finding {
	// The median of fewer clocks can be this node's own, or a faulty member's.
	if e.status == nil || !e.committee.IsQuorum(e.status.ConnectedWeight) {
		return checkKernelClock()
	}
	genesis := e.home.Genesis
	return gradeClockOffset(time.Duration(e.status.ClockOffsetMs)*time.Millisecond, time.Duration(genesis.MaxClockSkewMs)*time.Millisecond)
}

func gradeClockOffset(offset, maxSkew time.Duration) Finding {
	switch {
	case offset.Abs() <= largestGoodOffset:
		return newFinding(SeverityOK, "%s from the members' median", offset)
	case offset.Abs() <= maxSkew:
		return newFinding(SeverityWarning, "%s from the members' median: check NTP", offset)
	}
	return newFinding(SeverityFailure, "%s from the members' median, beyond the network's max_clock_skew of %s: check NTP", offset, maxSkew)
}
