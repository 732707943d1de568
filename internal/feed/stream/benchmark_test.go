package stream_test

import (
	"bufio"
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
)

const (
	// certificateVariable makes the test binary serve the benchmark's vendors, so that their CPU time is not measured.
	certificateVariable = "STREAM_BENCHMARK_CERTIFICATE"
	// The first pair's price rises by clockStep each millisecond, and is sent every clockInterval.
	clockBase      = 9000
	clockStep      = 1e-4
	clockInterval  = 10 * time.Millisecond
	sampleInterval = 251 * time.Millisecond
	clockPeriodMs  = 100_000
)

var benchmarkPairs = market.Pairs(400)

func TestMain(m *testing.M) {
	if path := os.Getenv(certificateVariable); path != "" {
		routes := http.NewServeMux()
		routes.HandleFunc("/", serveBookTickers)
		routes.Handle("/vendors/", newRoundMarket().NewHandler())
		routes.Handle(polledPrefix+"/", http.StripPrefix(polledPrefix, newPolledMarket().NewHandler()))
		server := httptest.NewTLSServer(routes)
		if err := os.WriteFile(
			path,
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
			0o600,
		); err != nil {
			panic(err)
		}
		fmt.Println(server.Listener.Addr())
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	m.Run()
}

// serveBookTickers sends evenly spaced messages, each in its own TLS record and packet, which is the most expensive case.
func serveBookTickers(writer http.ResponseWriter, request *http.Request) {
	messageRate, _ := strconv.Atoi(request.URL.Query().Get("rate"))
	socket, err := websocket.Accept(writer, request, nil)
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	discardMessages(context.Background(), socket)
	var clockSentAt time.Time
	for sequence, dueAt := 1, time.Now(); err == nil; sequence, dueAt = sequence+1, dueAt.Add(time.Second/time.Duration(messageRate)) {
		// Go's timers would merge the messages of a millisecond.
		if wait := time.Until(dueAt); wait > 0 {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(wait.Nanoseconds())), nil)
		}
		now := time.Now()
		pair := benchmarkPairs[1+sequence%(len(benchmarkPairs)-1)]
		price := 100 + float64(sequence%1000)/1e4
		if now.Sub(clockSentAt) >= clockInterval {
			pair = benchmarkPairs[0]
			price = clockBase + clockStep*float64(now.UnixMilli()%clockPeriodMs)
			clockSentAt = now
		}
		symbol := strings.Replace(pair, "-", "", 1)
		err = socket.Write(context.Background(), websocket.MessageText, fmt.Appendf(
			nil,
			`{"stream":"%s@bookTicker","data":{"u":%d,"s":"%s","b":"%.8f","B":"3.78826000","a":"%.8[4]f","A":"1.54698000"}}`,
			strings.ToLower(symbol),
			sequence,
			symbol,
			price,
		))
	}
}

func startVendorProcess(b *testing.B) (address string) {
	path := filepath.Join(b.TempDir(), "vendor.pem")
	b.Setenv("SSL_CERT_FILE", path)
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env = append(os.Environ(), certificateVariable+"="+path)
	_, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	address, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(b, err)
	return strings.TrimSpace(address)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStreamLoad samples a feed of TLS streams four times a second. Run it with -benchtime 40x.
// The age of a price includes a mean wait of 5 ms for the next message.
func BenchmarkStreamLoad(b *testing.B) {
	address := startVendorProcess(b)
	for _, load := range []struct {
		name  string
		rates []int
	}{
		{"3000_per_second", []int{1000, 1000, 1000}},
		{"20000_per_second", []int{6667, 6667, 6667}},
		{"20000_mostly_one_stream", []int{18000, 1000, 1000}},
		{"100000_in_five_streams", slices.Repeat([]int{20000}, 5)},
		{"flood", []int{1_000_000, 1000, 1000}},
	} {
		b.Run(load.name, func(b *testing.B) {
			var config feed.Config
			for index, messageRate := range load.rates {
				config.Sources = append(config.Sources, feed.SourceConfig{
					Name: fmt.Sprint(
						"vendor-",
						index,
					),
					Stream: "binance",
					URL:    fmt.Sprintf("wss://%s/%d?rate=%d", address, index, messageRate),
				})
			}
			measureLoad(b, config)
		})
	}
}

// startSchedulingProbe wakes on a timer and yields once, as the protocol loop does. stop returns the lateness of each wake-up.
func startSchedulingProbe() (stop func() (delaysMs []float64)) {
	const interval = 7 * time.Millisecond
	var isStopped atomic.Bool
	result := make(chan []float64)
	go func() {
		var delaysMs []float64
		for dueAt := time.Now(); !isStopped.Load(); dueAt = dueAt.Add(interval) {
			time.Sleep(time.Until(dueAt))
			runtime.Gosched()
			delaysMs = append(delaysMs, time.Since(dueAt).Seconds()*1e3)
		}
		result <- delaysMs
	}()
	return func() []float64 {
		isStopped.Store(true)
		return <-result
	}
}

func measureLoad(b *testing.B, config feed.Config) {
	sampled, err := feed.New(config, feed.Options{Period: time.Second})
	require.NoError(b, err)
	var running sync.WaitGroup
	running.Go(func() { sampled.Run(b.Context()) })
	b.Cleanup(running.Wait)
	require.Eventually(
		b,
		func() bool { return !slices.Contains(sampled.Sample(benchmarkPairs).Prices, chain.NoPrice) },
		20*time.Second,
		sampleInterval,
	)
	var agesMs, durationsMs []float64
	var memory runtime.MemStats
	stopProbe := startSchedulingProbe()
	startedAt := time.Now()
	startCPUTime := getCPUTime()
	for b.Loop() {
		sampled.ExpectSample(time.Now().Add(sampleInterval))
		time.Sleep(sampleInterval)
		now := time.Now()
		prices := sampled.Sample(benchmarkPairs).Prices
		durationsMs = append(durationsMs, time.Since(now).Seconds()*1e3)
		if index := slices.Index(prices, chain.NoPrice); index >= 0 {
			b.Fatalf("a pair has no price: %+v", sampled.Inspect().Pairs[index])
		}
		agesMs = append(
			agesMs,
			math.Remainder(float64(now.UnixMicro()%(1000*clockPeriodMs))/1e3-(prices[0].Float64()-clockBase)/clockStep, clockPeriodMs),
		)
	}
	b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(time.Since(startedAt)), "cores")
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys)/1e6, "peak-heap-MB")
	for name, values := range map[string][]float64{"age": agesMs, "sample": durationsMs, "scheduling": stopProbe()} {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], name+"-p50-ms")
		b.ReportMetric(values[len(values)*99/100], name+"-p99-ms")
	}
	b.ReportMetric(0, "ns/op")
}
