package gateway

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// retiredKeyForgeries continue a branch from round 1 with the keys of the genesis committee.
var retiredKeyForgeries = map[string]func(*apitest.Network){
	"no handover":            func(*apitest.Network) {},
	"restart":                func(forged *apitest.Network) { forged.Restart(200) },
	"handover to other keys": func(forged *apitest.Network) { forged.HandOver(100, chaintest.NewPairs(3)) },
	"restart and handover":   func(forged *apitest.Network) { forged.Restart(100); forged.HandOver(100, chaintest.NewPairs(3)) },
	"uncertified handover":   forgeUncertifiedHandover,
}

// forgeUncertifiedHandover hands over to other keys in the next round, with only the certificate of a restart.
func forgeUncertifiedHandover(forged *apitest.Network) {
	parent, next := forged.Tip, forged.NewCommittee(100, 4, chaintest.NewPairs(3))
	handover := forged.AddRound(chaintest.Options{})
	handover.Header.NextCommitteeHash = next.Hash()
	forged.Tip = parent.Extend(handover, next)
	handover.Certificate = forged.Restart(100)
	forged.Tip.Incarnation = 0
}

// newForgedBranch returns a chain whose genesis committee retires early, and a branch of those keys. Both end with round 200.
func newForgedBranch(forge func(*apitest.Network)) (genuine, forged *apitest.Network) {
	genuine = newNetwork(1)
	forged = newBranch(genuine)
	genuine.AddRounds(8)
	genuine.HandOver(4, chaintest.NewPairs(3))
	genuine.AddRounds(200 - int(genuine.Tip.Header.Round))
	forge(forged)
	forged.AddRound(chaintest.Options{Round: 200, Price: func(int, int) chain.Price { return chain.MinPrice }})
	return genuine, forged
}

func TestHonestUpstreamExposesRetiredKeysAfterItsOutage(t *testing.T) {
	t.Parallel()
	for name, forge := range retiredKeyForgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genuine, forged := newForgedBranch(forge)
			isReleased := make(chan struct{})
			honest := genuine.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/", isReleased)})
			gateway := newGateway(t, genuine, forged.StartNode(t, apitest.NodeOptions{}).URL, honest.URL).start()
			gateway.waitForResponse("/v1/rounds/200", http.StatusOK, forged.Tip.Header.Hash().String())
			close(isReleased)
			gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
		})
	}
}

// The forged chain ends with the first round after a restart, which precedes the real handover.
func TestForgedRestartWithinTheTermRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	genuine, _ := newForgedBranch(func(*apitest.Network) {})
	forged, isReleased := newBranch(genuine), make(chan struct{})
	forged.Restart(5)
	forged.AddRounds(1)
	honest := genuine.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/", isReleased)})
	gateway := newGateway(t, genuine, forged.StartNode(t, apitest.NodeOptions{}).URL, honest.URL).start()
	gateway.waitForResponse("/v1/rounds/5", http.StatusOK, forged.Tip.Header.Hash().String())
	close(isReleased)
	gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
}

// startDistantUpstream answers each request after 200 ms.
func startDistantUpstream(t *testing.T, network *apitest.Network) string {
	return network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(200 * time.Millisecond)
			next.ServeHTTP(w, r)
		})
	}}).URL
}

func TestRetiredKeysCannotForgeAPriceBesideAnHonestUpstream(t *testing.T) {
	t.Parallel()
	for name, forge := range retiredKeyForgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genuine, forged := newForgedBranch(forge)
			gateway := newGateway(t, genuine, forged.StartNode(t, apitest.NodeOptions{}).URL, startDistantUpstream(t, genuine)).start()
			for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
				_, latest := gateway.get("/v1/rounds/latest")
				_, past := gateway.get("/v1/rounds/200")
				require.NotContains(t, latest+past, forged.Tip.Header.Hash().String())
				if strings.Contains(latest, `"fork"`) || strings.Contains(latest, genuine.Tip.Header.Hash().String()) {
					return
				}
				require.True(t, time.Now().Before(deadline), latest)
			}
		})
	}
}

// staleForgeries continue a branch from round 1 with a stale round of the genesis committee.
var staleForgeries = map[string]func(*apitest.Network){
	"next round":         func(*apitest.Network) {},
	"restart":            func(forged *apitest.Network) { forged.Restart(5) },
	"after the handover": func(forged *apitest.Network) { forged.AddRounds(20) },
	"target of a jump":   func(forged *apitest.Network) { forged.AddRounds(150) },
}

func TestRetiredKeysCannotForgeAPastRoundOfACatchUp(t *testing.T) {
	t.Parallel()
	for name, forge := range staleForgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genuine, _ := newForgedBranch(func(*apitest.Network) {})
			forged, isReleased := newBranch(genuine), make(chan struct{})
			forge(forged)
			header := forged.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }}).Header
			// The honest upstream answers every request for handovers and proofs at once.
			honest := genuine.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("format=binary", isReleased)})
			gateway := newGateway(t, genuine, forged.StartNode(t, apitest.NodeOptions{}).URL, honest.URL)
			isRefused := notifyOnLog(gateway, "its committee has retired")
			gateway.start()
			select {
			case <-isRefused:
			case <-time.After(testTimeout):
				require.Fail(t, "the gateway has not refused the forged rounds")
			}
			_, body := gateway.get(fmt.Sprint("/v1/rounds/", header.Round))
			require.NotContains(t, body, header.Hash().String())
			close(isReleased)
			gateway.waitForResponse(fmt.Sprint("/v1/rounds/", header.Round), http.StatusOK,
				genuine.Rounds[header.Round].Header.Hash().String())
		})
	}
}

// The lying upstream shows only a forged handover, under which no honest round has a proof.
func TestForgedHandoverRaisesTheAlarmInsteadOfStallingACatchUp(t *testing.T) {
	t.Parallel()
	genuine, forged := newForgedBranch(retiredKeyForgeries["handover to other keys"])
	faulty := forged.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/handovers" {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			next.ServeHTTP(w, r)
		})
	}})
	gateway := newGateway(t, genuine, faulty.URL, genuine.StartNode(t, apitest.NodeOptions{}).URL).start()
	gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
}

// logWatcher calls onMatch for each log record that contains text.
type logWatcher struct {
	text    string
	onMatch func()
}

func (w logWatcher) Write(record []byte) (int, error) {
	if strings.Contains(string(record), w.text) {
		w.onMatch()
	}
	return len(record), nil
}

// notifyOnLog returns a channel that is closed once the unstarted gateway logs text.
func notifyOnLog(gateway *testGateway, text string) <-chan struct{} {
	isLogged := make(chan struct{})
	output := io.MultiWriter(gateway.t.Output(), logWatcher{text, sync.OnceFunc(func() { close(isLogged) })})
	gateway.options.Logger = slog.New(slog.NewTextHandler(output, nil))
	return isLogged
}

// The retired keys make a forged round 2 the uncertified base of a distant restart, so all real rounds look dropped.
func TestForgedRestartCertificateRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	genuine, _ := newForgedBranch(func(*apitest.Network) {})
	forged, isReleased, inspections := newBranch(genuine), make(chan struct{}), make(chan struct{}, 100)
	base := forged.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
	base.Certificate = forged.Restart(1000)
	honest := genuine.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return delayRequests("/v1/", isReleased)(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/evidence" {
				inspections <- struct{}{}
			}
			next.ServeHTTP(w, r)
		}))
	}})
	release := sync.OnceFunc(func() { close(isReleased) })
	faulty := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		switch from := r.URL.Query().Get("from"); {
		case from == "3":
			release()
		case r.URL.Path == "/v1/stream":
			_, _ = w.Write(schema.AppendFrame(schema.AppendFrame(nil, schema.FrameRound, forged.Rounds[1].Encode()),
				schema.FrameRound, base.Encode()))
		}
	})
	gateway := newGateway(t, genuine, faulty, honest.URL).start()
	for range 3 {
		<-inspections
	}
	_, body := gateway.get("/v1/rounds/latest")
	require.Contains(t, body, `"fork"`)
}

// The genesis committee has retired in format 1, which has no proof of a past round. The honest upstream shows that handover.
func TestKnownRetiredKeysOfFormat1ForgeAPastRoundOfACatchUp(t *testing.T) {
	t.Parallel()
	genesisTime := time.Now()
	genuine, forged := apitest.NewFormat1Network(4, 3, genesisTime), apitest.NewFormat1Network(4, 3, genesisTime)
	genuine.AddRounds(9)
	genuine.HandOver(4, chaintest.NewPairs(3))
	genuine.AddRound(chaintest.Options{Round: 200})
	forged.AddRounds(1)
	header := forged.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }}).Header

	isReleased := make(chan struct{})
	honest := genuine.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("format=binary", isReleased)})
	gateway := newGateway(t, genuine, forged.StartNode(t, apitest.NodeOptions{}).URL, honest.URL).start()
	path := fmt.Sprint("/v1/rounds/", header.Round)
	gateway.waitForResponse(path, http.StatusOK, "")
	var violation error
	if _, body := gateway.get(path); strings.Contains(body, header.Hash().String()) {
		violation = fmt.Errorf("the gateway serves the forged round %d", header.Round)
	}
	knownbug.ExpectFailure(t, "CL312", violation)
	close(isReleased)
	gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
}
