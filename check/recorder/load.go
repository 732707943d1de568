package recorder

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/check/record"
)

const (
	pairZipfExponent = 1.1
	maxLineBytes     = 4 << 20
	// silenceTimeout exceeds the stream's heartbeat interval of 15 s.
	silenceTimeout = 17 * time.Second
)

// generateReads issues open-loop reads: 70% go to gateways, and 10% name a past round.
func (r *recorder) generateReads(ctx context.Context) {
	random := rand.New(rand.NewPCG(uint64(r.Genesis.GenesisTimeMs), uint64(r.Index)))
	pairs := r.Genesis.Committee.Pairs
	pairIndexes := rand.NewZipf(random, pairZipfExponent, 1, uint64(len(pairs)-1))
	interval := time.Second / time.Duration(r.ReadsPerSecond)
	for next := time.Now(); sleep(ctx, time.Until(next)); next = next.Add(interval) {
		nodes := r.gateways
		if random.IntN(10) < 3 {
			nodes = r.ownNodes
		}
		node := nodes[random.IntN(len(nodes))]
		event := record.Event{Kind: record.Latest, Pair: pairs[pairIndexes.Uint64()]}
		event.Path = "/v1/prices/" + event.Pair
		if currentRound := (next.UnixMilli() - r.Genesis.GenesisTimeMs) / r.Genesis.PeriodMs; currentRound > 0 && random.IntN(10) == 0 {
			event.Kind = record.Numbered
			event.Round = 1 + random.Int64N(currentRound)
			event.Path += fmt.Sprintf("?round=%d", event.Round)
		}
		r.tasks.Go(func() { r.Get(ctx, readTimeout, node, event) })
	}
}

// probeNode reads the latest value twice a second, so that every state of every node is observed.
func (r *recorder) probeNode(ctx context.Context, node record.Node) {
	pair := r.Genesis.Committee.Pairs[0]
	for count := 0; sleep(ctx, 400*time.Millisecond+rand.N(200*time.Millisecond)); count++ {
		switch {
		case count%120 == 119:
			r.GetEvidence(ctx, readTimeout, node)
		case count%20 == 0:
			r.GetStatus(ctx, readTimeout, node)
		case count%20 == 10:
			r.Get(ctx, readTimeout, node, record.Event{Kind: record.Latest, Path: "/v1/rounds/latest"})
		default:
			r.GetLatestPrice(ctx, readTimeout, node, pair)
		}
	}
}

// subscribe follows the chain from round 1, and resumes at the next of nodes after each disconnection.
func (r *recorder) subscribe(ctx context.Context, nodes []record.Node, nodeIndex int) {
	event := record.Event{Kind: record.Stream, Path: "/v1/stream?from=1"}
	for ; sleep(ctx, retryDelay); nodeIndex++ {
		event.StatusCode = 0
		err := r.readStream(ctx, nodes[nodeIndex%len(nodes)], &event)
		if ctx.Err() == nil {
			failure := event
			failure.ReceivedMs = time.Now().UnixMilli()
			failure.Error = err.Error()
			r.Writer.Append(&failure)
		}
	}
}

// readStream records one connection's events, keeps the last event ID in position.Round, and returns why it ended.
func (r *recorder) readStream(ctx context.Context, node record.Node, position *record.Event) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silenceTimeout, cancel)
	defer watchdog.Stop()
	header := http.Header{}
	if position.Round > 0 {
		header.Set("Last-Event-ID", strconv.FormatInt(position.Round, 10))
	}
	response, err := r.Send(ctx, node, position, header)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d", response.StatusCode)
	}
	var eventID int64
	// ReadBytes fails on a line that a crash has cut, so no partial event is recorded.
	for reader := bufio.NewReaderSize(response.Body, 64<<10); ; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return err
		}
		watchdog.Reset(silenceTimeout)
		if text, isID := bytes.CutPrefix(line, []byte("id: ")); isID {
			if eventID, err = strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64); err != nil {
				return err
			}
		} else if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
			event := *position
			event.ReceivedMs = time.Now().UnixMilli()
			event.SetBody(data)
			r.Writer.Append(&event)
			position.Round = eventID
			if node.IsGateway {
				r.firstReceivedMs.LoadOrStore(eventID, event.ReceivedMs)
			}
		}
	}
}

// runConsumer records each output line of command, and an error if it exits before the load ends.
func (r *recorder) runConsumer(ctx context.Context, kind record.Kind, command string) {
	reader, writer := io.Pipe()
	process := exec.CommandContext(ctx, "sh", "-c", "exec "+command)
	process.Stdout = writer
	process.Stderr = os.Stderr
	go func() { writer.CloseWithError(process.Run()) }()
	defer reader.Close()
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	for scanner.Scan() && ctx.Err() == nil {
		r.Writer.Append(&record.Event{Kind: kind, ReceivedMs: time.Now().UnixMilli(), Body: scanner.Text()})
	}
	if ctx.Err() == nil {
		r.Writer.Append(&record.Event{Kind: kind, ReceivedMs: time.Now().UnixMilli(),
			Error: fmt.Sprintf("exited early: %v", scanner.Err())})
	}
}

// serveFaultProxy runs the fault proxy until ctx is canceled, and records that it was asked.
func (r *recorder) serveFaultProxy(ctx context.Context) {
	server := http.Server{ReadHeaderTimeout: readTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if ctx.Err() == nil {
			r.Writer.Append(&record.Event{Kind: record.ProxyRequest, Path: request.URL.Path, ReceivedMs: time.Now().UnixMilli()})
		}
		r.FaultProxy.ServeHTTP(w, request)
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(r.FaultProxyListener) // Without a request, the row isolation is not shown.
}
