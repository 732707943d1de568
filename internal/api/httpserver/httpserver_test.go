package httpserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const waitTimeout = 30 * time.Second

func TestWorkersKeepTheirDutyCycle(t *testing.T) {
	for _, stepTime := range []time.Duration{200 * time.Microsecond, 10 * time.Millisecond} {
		for dutyPercent, factor := range map[int]time.Duration{25: 4, 100: 1} {
			synctest.Test(t, func(t *testing.T) {
				workers, start := NewWorkers(1, dutyPercent), time.Now()
				for range 1000 {
					require.NoError(t, workers.RunStep(t.Context(), func() error { time.Sleep(stepTime); return nil }))
				}
				require.InDelta(t, 1.09, float64(time.Since(start))/float64(1000*factor*stepTime), 0.1)

				ctx, cancel := context.WithCancel(t.Context())
				require.ErrorIs(t, workers.RunStep(ctx, func() error { cancel(); return workers.RunStep(ctx, nil) }), context.Canceled)
			})
		}
	}
}

// pipeListener accepts in-memory connections, on which the fake clock of synctest advances.
type pipeListener struct {
	net.Listener
	accepted  chan net.Conn
	closeOnce sync.Once
	// eventCounts is indexed by Event.
	eventCounts [ConnectionAborted + 1]atomic.Int64
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.accepted) })
	return nil
}

// startPipeServer answers /N with N bytes, while it holds one of slots if there are any. options.Handler replaces that.
func startPipeServer(t *testing.T, options Options, slots *Slots) *pipeListener {
	listener, body := &pipeListener{accepted: make(chan net.Conn, 2*maxBlockedWrites)}, make([]byte, 1<<20)
	options.Logger, options.OnEvent = slog.Default(), func(event Event) { listener.eventCounts[event].Add(1) }
	serveBytes := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slots != nil {
			release, err := slots.Acquire(r.Context(), 1)
			assert.NoError(t, err)
			defer release()
		}
		var size int
		_, _ = fmt.Sscanf(r.URL.Path, "/%d", &size)
		_, _ = w.Write(body[:size])
	})
	if options.Handler == nil {
		options.Handler = serveBytes
	}
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, Serve(t.Context(), listener, options)) })
	t.Cleanup(func() {
		running.Wait()
		// Handlers that are pausing must end before the test's clock stops.
		time.Sleep(waitTimeout)
	})
	return listener
}

func (l *pipeListener) connect() net.Conn {
	client, server := net.Pipe()
	l.accepted <- server
	return client
}

func sendRequest(connection net.Conn, target string) {
	fmt.Fprintf(connection, "GET /%s HTTP/1.1\r\nHost: node\r\n\r\n", target)
}

func fetchBody(connection net.Conn, target string) (int64, error) {
	sendRequest(connection, target)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return io.Copy(io.Discard, response.Body)
}

func (l *pipeListener) startPollers(t *testing.T, count int, target string) (answerCount *atomic.Int64) {
	answerCount = new(atomic.Int64)
	for range count {
		go func(connection net.Conn) {
			for _, err := fetchBody(connection, target); err == nil && t.Context().Err() == nil; _, err = fetchBody(connection, target) {
				answerCount.Add(1)
			}
		}(l.connect())
	}
	return answerCount
}

func TestNewConnectionsDoNotEachWaitBehindAllPollers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25)}, nil)
		listener.startPollers(t, 120, "10")
		time.Sleep(time.Second)
		var clients sync.WaitGroup
		start := time.Now()
		for range 60 {
			clients.Go(func() {
				_, err := fetchBody(listener.connect(), "10")
				assert.NoError(t, err)
			})
		}
		clients.Wait()
		require.Less(t, time.Since(start), 300*time.Millisecond)
	})
}

func TestLargeRequestsAndResponsesAreChargedAndDelayNoSmallOne(t *testing.T) {
	// Each costs about 1 ms, and the workers have 250 ms a second.
	for _, target := range []string{"700000", fmt.Sprintf("10?%020000d", 0)} {
		synctest.Test(t, func(t *testing.T) {
			listener := startPipeServer(t, Options{MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25)}, nil)
			answerCount := listener.startPollers(t, 20, target)
			time.Sleep(time.Second)
			require.InDelta(t, 230, answerCount.Load(), 50)
			start := time.Now()
			_, err := fetchBody(listener.connect(), "9000")
			require.NoError(t, err)
			require.Less(t, time.Since(start), 10*time.Millisecond)
		})
	}
}

func TestSlotIsTakenOnlyFromAClientThatDoesNotReadWhileAnotherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{MaxConnections: 8, Workers: NewWorkers(1, 100)}, NewSlots(1))
		sendRequest(listener.connect(), "100000")
		time.Sleep(20 * time.Second)
		require.Zero(t, listener.eventCounts[ConnectionAborted].Load())
		start := time.Now()
		size, err := fetchBody(listener.connect(), "100000")
		require.NoError(t, err)
		require.EqualValues(t, 100_000, size)
		require.LessOrEqual(t, time.Since(start), preemptionInterval)
		require.EqualValues(t, 1, listener.eventCounts[ConnectionAborted].Load())
	})
}

func TestBlockedWritesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 50
		listener := startPipeServer(t, Options{MaxConnections: 2 * maxBlockedWrites, Workers: NewWorkers(1, 100)}, nil)
		for range maxBlockedWrites + excessCount {
			sendRequest(listener.connect(), "100000")
		}
		time.Sleep(time.Second)
		require.EqualValues(t, excessCount, listener.eventCounts[ConnectionAborted].Load())
		require.EqualValues(t, excessCount, listener.eventCounts[ConnectionClosed].Load())
		_, err := fetchBody(listener.connect(), "100000")
		require.NoError(t, err)
	})
}

func TestEventSourceBeyondTheConnectionLimitIsToldToRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{MaxConnections: 1, Workers: NewWorkers(1, 100), RefusalBody: []byte("{}\n")}, nil)
		listener.connect()
		for accept, expected := range map[string]string{
			"text/event-stream": `(?s)^HTTP/1.1 200 .*text/event-stream.*\r\n\r\nretry: \d+\n: \{\}\n\n$`,
			"application/json":  `(?s)^HTTP/1.1 503 .*\r\n\r\n\{\}\n$`,
		} {
			connection := listener.connect()
			fmt.Fprintf(connection, "GET /v1/stream HTTP/1.1\r\nHost: node\r\nAccept: %s\r\n\r\n", accept)
			received, err := io.ReadAll(connection)
			require.NoError(t, err)
			require.Regexp(t, expected, string(received))
		}
	})
}

func TestDeferrableRequestsDelayNoOtherAtTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{
			MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25),
			IsDeferrable: func(r *http.Request) bool { return r.URL.Path == "/10" },
		}, nil)
		answerCount := listener.startPollers(t, 200, "10")
		time.Sleep(time.Second)
		require.InDelta(t, 1000, answerCount.Load(), 20)
		start := time.Now()
		_, err := fetchBody(listener.connect(), "20")
		require.NoError(t, err)
		require.Less(t, time.Since(start), 5*time.Millisecond)
	})
}

// addressedConn is an in-memory connection from the IPv4 address remoteIP.
type addressedConn struct {
	net.Conn
	remoteIP net.IP
}

func (c addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.remoteIP} }

// Each displaced connection is pausing for the workers' duty cycle, which no context ends.
func TestDisplacedConnectionsAreBoundedUntilTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 4 * maxDisplacedConnections
		workers := NewWorkers(1, 25)
		listener := startPipeServer(t, Options{MaxConnections: limit, Workers: workers}, nil)
		workers.reserveCPU(time.Second)
		for _, remoteIP := range []net.IP{net.IPv4(10, 0, 0, 1), net.IPv4(10, 0, 0, 2)} {
			for range limit {
				client, server := net.Pipe()
				defer client.Close()
				listener.accepted <- addressedConn{server, remoteIP}
				go sendRequest(client, "1000000")
				go func() { _, _ = io.Copy(io.Discard, client) }()
				synctest.Wait()
			}
		}
		openCount := listener.eventCounts[ConnectionOpened].Load() - listener.eventCounts[ConnectionClosed].Load()
		require.EqualValues(t, limit+maxDisplacedConnections, openCount)
	})
}

func TestBurstWaitsOnceForDisplacedConnections(t *testing.T) {
	const limit = 4 * maxDisplacedConnections
	for exitDelay, expectedCount := range map[time.Duration]int{10 * time.Millisecond: limit / 2, time.Second: maxDisplacedConnections} {
		synctest.Test(t, func(t *testing.T) {
			handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				<-r.Context().Done()
				time.Sleep(exitDelay)
			})
			listener := startPipeServer(t, Options{MaxConnections: limit, Workers: NewWorkers(1, 100), Handler: handler}, nil)
			for index := range limit + limit/2 {
				client, server := net.Pipe()
				defer client.Close()
				listener.accepted <- addressedConn{server, net.IPv4(10, 0, 0, byte(index/limit))}
				go sendRequest(client, "1")
				go func() { _, _ = io.Copy(io.Discard, client) }()
				synctest.Wait()
			}
			time.Sleep(2 * displacementTimeout)
			require.EqualValues(t, limit+expectedCount, listener.eventCounts[ConnectionOpened].Load())
			require.EqualValues(t, limit/2-expectedCount, listener.eventCounts[ConnectionRefused].Load())
		})
	}
}

func TestSmallReadsBarelyDelayOtherRequestsAtTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{
			MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25),
			IsSmallRead: func(r *http.Request) bool { return r.URL.Path == "/10" },
		}, nil)
		answerCount := listener.startPollers(t, 200, "10")
		time.Sleep(time.Second)
		require.InDelta(t, 1000, answerCount.Load(), 20)
		start := time.Now()
		_, err := fetchBody(listener.connect(), "20")
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(start), 2*time.Millisecond)
	})
}

// measureDelayBesideReaders returns the time of a request on a new connection, beside readerCount readers of history without keep-alive.
func measureDelayBesideReaders(t *testing.T, readerCount int) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{
			MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25),
			IsSmallRead: func(r *http.Request) bool { return r.URL.Path == "/10" },
		}, nil)
		fetchOnce := func(target string) error {
			connection := listener.connect()
			defer connection.Close()
			_, err := fetchBody(connection, target)
			return err
		}
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				for range 1500 / readerCount {
					assert.NoError(t, fetchOnce("10"))
				}
			})
		}
		time.Sleep(time.Second)
		start := time.Now()
		require.NoError(t, fetchOnce("20"))
		delay = time.Since(start)
		readers.Wait()
		require.Zero(t, listener.eventCounts[ConnectionRefused].Load())
	})
	return delay
}

func TestReadsOnNewConnectionsDelayNoOtherRequestWhileSlotsAreFree(t *testing.T) {
	require.Less(t, measureDelayBesideReaders(t, 200), 5*time.Millisecond)
}

func TestKnownReadsBeyondTheConnectionLimitDelayOtherRequests(t *testing.T) {
	delay := measureDelayBesideReaders(t, 300)
	var violation error
	if delay >= 20*time.Millisecond {
		violation = fmt.Errorf("reads of history delayed the request by %s, expected under 20ms", delay)
	}
	// At worst the request waits for one token of each reader without a slot, and then for its own.
	knownbug.ExpectAtMost(t, "CL103", "the delay beside 300 readers", delay, 70*time.Millisecond)
	knownbug.ExpectFailure(t, "CL103", violation)
}

func TestConnectionsWithoutARequestArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25)}, nil)
		for range 2000 {
			require.NoError(t, listener.connect().Close())
		}
		time.Sleep(time.Second)
		// The free slots can fill before any of their connections has ended.
		require.LessOrEqual(t, listener.eventCounts[ConnectionOpened].Load(), int64(1000+256+11))
	})
}
