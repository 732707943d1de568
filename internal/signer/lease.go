package signer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"
)

// lease chooses the active node. Its times decide only who may ask for signatures, and never what is signed.
type lease struct {
	logger    *slog.Logger
	startedAt time.Time

	mutex sync.Mutex
	// sessionID is that of the newest session. Its upper half is random for each process, and its lower half counts the sessions.
	sessionID uint64
	// sessionCtx ends with that session. It is nil before the first.
	sessionCtx      context.Context
	endSession      context.CancelFunc
	grantedAt       time.Time
	active, standby nodeReport
	isClosed        bool
}

// nodeReport is a node's last heartbeat.
type nodeReport struct {
	node       string
	isHealthy  bool
	receivedAt time.Time
}

// getLiveNode returns "" if the report is too old.
func (r *nodeReport) getLiveNode(now time.Time) string {
	if now.Sub(r.receivedAt) > leaseTimeout {
		return ""
	}
	return r.node
}

func newLease(now time.Time, logger *slog.Logger) *lease {
	return &lease{logger: logger, startedAt: now, sessionID: uint64(rand.Uint32()) << 32}
}

// receiveHeartbeat renews, ends or grants a session. A session lasts until it is closed or another one is granted.
func (l *lease) receiveHeartbeat(request *heartbeat, now time.Time) (state LeaseState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := nodeReport{request.Node, request.IsHealthy, now}
	switch isCurrent := l.isCurrent(request.SessionID); {
	case isCurrent && request.IsClosing:
		l.endSession()
		l.active = nodeReport{}
	case isCurrent:
		l.active, state.SessionID = report, l.sessionID
	case request.SessionID != 0 || request.Node == "" || l.isClosed:
	case now.Sub(l.startedAt) >= startDelay && (l.active.getLiveNode(now) == "" || request.CanTakeOver && !l.isActiveHealthy(now)):
		l.grantSession(report)
		state.SessionID = l.sessionID
	case request.IsHealthy:
		l.standby = report
	}
	state.ActiveNode, state.StandbyNode = l.active.getLiveNode(now), l.standby.getLiveNode(now)
	state.IsActiveHealthy = state.ActiveNode != "" && l.isActiveHealthy(now)
	return state
}

func (l *lease) isActiveHealthy(now time.Time) bool {
	return l.active.isHealthy || now.Sub(l.grantedAt) < connectTimeout
}

func (l *lease) isCurrent(sessionID uint64) bool {
	return sessionID == l.sessionID && l.sessionCtx != nil && l.sessionCtx.Err() == nil
}

func (l *lease) grantSession(report nodeReport) {
	if l.endSession != nil {
		l.endSession()
	}
	l.logger.Info("a node is active", "node", report.node, "previous_node", l.active.node)
	l.sessionID++
	l.sessionCtx, l.endSession = context.WithCancel(context.Background())
	l.active, l.standby, l.grantedAt = report, nodeReport{}, report.receivedAt
}

// findSession returns a context that ends with the session, or nil if that is not the current one.
func (l *lease) findSession(sessionID uint64) context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isCurrent(sessionID) {
		return nil
	}
	return l.sessionCtx
}

// close ends the session, and grants no other.
func (l *lease) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed = true; l.endSession != nil {
		l.endSession()
	}
}
