package node

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// statusInterval lets most steps skip the snapshot, which takes time linear in the committee.
	statusInterval = 100 * time.Millisecond
	// statusFollowUpDelay after the last input, one more step publishes the changes whose snapshot was skipped.
	statusFollowUpDelay = time.Second
	// recoveryTimeout is how long a restarted node waits for a quorum before it serves its newest round as stale.
	recoveryTimeout = 3 * time.Second
	// catchUpTimeout without a new round ends that wait whatever peers claim.
	catchUpTimeout   = 8 * time.Second
	progressInterval = 5 * time.Second
	waitLogInterval  = time.Minute
	// launchGracePeriod after the genesis time, an empty store is unusual.
	launchGracePeriod = time.Minute
	// stalledWriteDuration is how long a write of the log lasts before wait_reason shows it.
	stalledWriteDuration = 2 * time.Second
)

// snapshot is the replica's status as other goroutines may see it.
type snapshot struct {
	replica.Status
	// canServeLatest never returns to false.
	canServeLatest bool
}

// statusTracker publishes the replica's status and logs its changes. All but the getters and setters
// belong to the protocol loop.
type statusTracker struct {
	store  *store.Store
	logger *slog.Logger
	// committeeChanged wakes the peerMonitor.
	committeeChanged wakeup.Signal

	genesisTime, startedAt, refreshedAt, progressLoggedAt time.Time
	// waitLogAt is when to log Status.WaitReason. It is zero while the member votes.
	waitLogAt    time.Time
	loggedHeight uint64
	// progressedAt is the start, or when the replica last entered a height or changed IsBehind.
	progressedAt time.Time
	// requests each receive the next snapshot, and have a buffer for it.
	requests []chan<- replica.Status

	mutex   sync.Mutex
	current snapshot
	// duplicateReason overrides the replica's status, which knows nothing of a second process.
	duplicateReason string
	// isolationReason is added to the API's wait_reason. An isolated member may still vote.
	isolationReason string
}

func newStatusTracker(genesis *chain.Genesis, rounds *store.Store, logger *slog.Logger, status replica.Status) *statusTracker {
	now := time.Now()
	return &statusTracker{
		store: rounds, logger: logger, committeeChanged: wakeup.New(), startedAt: now, progressedAt: now, progressLoggedAt: now,
		loggedHeight: rounds.LatestHeight(), current: snapshot{Status: status}, genesisTime: time.UnixMilli(genesis.GenesisTimeMs),
	}
}

func (t *statusTracker) get() snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current
	if t.duplicateReason != "" {
		current.State, current.IsRecovered, current.WaitReason = replica.StateSyncing, false, t.duplicateReason
	}
	return current
}

func (t *statusTracker) setIsolationReason(reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isolationReason = reason
}

func (t *statusTracker) addIsolationReason(waitReason string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return joinReasons(waitReason, t.isolationReason)
}

// joinReasons accepts empty reasons.
func joinReasons(first, second string) string { return strings.Trim(first+"; "+second, "; ") }

func (t *statusTracker) setDuplicateReason(reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.duplicateReason = reason
}

func (t *statusTracker) isDuplicate() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.duplicateReason != ""
}

func (t *statusTracker) getAPIStatus() api.Status {
	current := t.get()
	return api.Status{
		State: string(current.State), IsRecovered: current.IsRecovered, RefusesLatest: !current.canServeLatest,
		WaitReason: t.addIsolationReason(current.WaitReason), ClockOffset: current.ClockOffset,
		Restarts: schema.RestartStatus{
			Incarnation: current.Incarnation, RestartRound: current.EnteredRestart, FenceRound: current.Fence, IsFenced: current.IsFenced,
			LostThroughRound: current.LostThrough, NeedsDataLossAcceptance: current.NeedsDataLossAcceptance,
		},
	}
}

// getAPIStatus adds a stalled write of the log, which blocks the protocol loop and so the refresh of d.status.
func (d *driver) getAPIStatus() api.Status {
	status := d.status.getAPIStatus()
	if startedAt := d.logWriteStartedAt.Load(); startedAt != nil && time.Since(*startedAt) >= stalledWriteDuration {
		status.WaitReason = joinReasons(status.WaitReason, "a write of the write-ahead log has not returned")
	}
	status.Signer = d.describeSigner()
	status.WaitReason = joinReasons(status.WaitReason, d.explainSignerWait())
	return status
}

// invalidate makes the next refresh take a snapshot.
func (t *statusTracker) invalidate() { t.refreshedAt = time.Time{} }

func (t *statusTracker) addRequest(response chan<- replica.Status) {
	t.requests = append(t.requests, response)
	t.invalidate()
}

// refresh must follow the writes of the machine's last Output, so that no state is reported before it is durable.
func (t *statusTracker) refresh(machine replica.Machine) {
	previous := t.current
	if previous.IsRecovered && time.Since(t.refreshedAt) < statusInterval {
		return
	}
	t.refreshedAt = time.Now()
	next := snapshot{Status: machine.Status()}
	if next.Height != previous.Height || next.IsBehind != previous.IsBehind {
		t.progressedAt = t.refreshedAt
	}
	isStalled := t.refreshedAt.Sub(t.progressedAt) >= catchUpTimeout
	next.canServeLatest = previous.canServeLatest || next.IsRecovered || isStalled ||
		!next.IsFetching && t.refreshedAt.Sub(t.startedAt) >= recoveryTimeout
	next.WaitReason = t.explainEmptyStore(next.WaitReason)
	if latest := t.store.LatestHeader(); isStalled && next.IsBehind && latest.Height > 0 {
		next.WaitReason = joinReasons(next.WaitReason, fmt.Sprintf("the members are ahead, and none has supplied the round after %d: "+
			"if they all started at later checkpoints, stop this node and fetch the rounds with `oracle restore`", latest.Round))
	}
	t.mutex.Lock()
	t.current = next
	t.mutex.Unlock()
	for _, response := range t.requests {
		response <- next.Status
	}
	t.requests = nil
	if next.Committee.Hash() != previous.Committee.Hash() {
		t.committeeChanged.Notify()
	}
	t.logChanges(&previous.Status, &next.Status)
}

// explainEmptyStore adds the missing round to waitReason, because the replica does not know that its peers have pruned it.
func (t *statusTracker) explainEmptyStore(waitReason string) string {
	isOverdue := t.refreshedAt.Sub(t.startedAt) >= recoveryTimeout && t.refreshedAt.Sub(t.genesisTime) >= launchGracePeriod
	if waitReason == "" || t.store.LatestHeight() > 0 || !isOverdue {
		return waitReason
	}
	return waitReason + "; no peer has supplied the network's first round: if they all started at checkpoints, start from one too"
}

func (t *statusTracker) logChanges(previous, next *replica.Status) {
	header := t.store.LatestHeader()
	if next.State != previous.State {
		t.logger.Info("state changed", "state", next.State, "latest_round", header.Round)
	}
	if next.Committee.Hash() != previous.Committee.Hash() {
		t.logger.Info("committee changed", "committee", next.Committee.Hash(), "latest_round", header.Round, "is_member",
			next.MemberIndex >= 0)
	}
	t.logWait(t.get().WaitReason, next, header.Round)
	if t.refreshedAt.Sub(t.progressLoggedAt) < progressInterval {
		return
	}
	if next.State == replica.StateSyncing && header.Height > t.loggedHeight {
		t.logger.Info("catching up", "latest_round", header.Round, "behind",
			time.Since(time.UnixMilli(header.TimestampMs)).Round(time.Second),
			"rounds_per_second", int(float64(header.Height-t.loggedHeight)/2/t.refreshedAt.Sub(t.progressLoggedAt).Seconds()))
	}
	t.progressLoggedAt, t.loggedHeight = t.refreshedAt, header.Height
}

// logWait leaves out the short wait of an ordinary start, and a catch-up that makes progress.
func (t *statusTracker) logWait(reason string, status *replica.Status, latestRound uint64) {
	switch {
	case reason == "" || status.MemberIndex < 0:
		t.waitLogAt = time.Time{}
	case t.waitLogAt.IsZero() || t.store.LatestHeight() > t.loggedHeight:
		t.waitLogAt = t.refreshedAt.Add(progressInterval)
	case t.refreshedAt.After(t.waitLogAt):
		t.waitLogAt = t.refreshedAt.Add(waitLogInterval)
		t.logger.Error("this member is not voting", "reason", reason, "height", status.Height, "latest_round", latestRound)
	}
}
