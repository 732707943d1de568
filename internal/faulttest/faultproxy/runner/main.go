// Command runner executes the reads of one case of the faulty endpoint's test with the Go SDK or a gateway.
// It reads a Case from standard input and writes a Report. It has its own process, whose memory it measures.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pico-markets/oracle/internal/faulttest/faultproxy/testcase"
)

const memoryPollInterval = 10 * time.Millisecond

func main() {
	var input testcase.Case
	if err := json.NewDecoder(os.Stdin).Decode(&input); err != nil {
		log.Fatal("decode the case: ", err)
	}

	outcomes := make([]testcase.Outcome, len(input.Reads))
	var reads sync.WaitGroup
	for index, read := range input.Reads {
		reads.Go(func() { outcomes[index] = runRead(&input, read) })
	}
	done := make(chan struct{})
	go func() {
		reads.Wait()
		close(done)
	}()

	// A client with unbounded memory must not exhaust the machine.
	for readPeakMemoryBytes() < 2*testcase.MaxMemoryBytes {
		select {
		case <-done:
			writeReport(outcomes)
			return
		case <-time.After(memoryPollInterval):
		}
	}
	writeReport(nil)
}

func runRead(input *testcase.Case, read testcase.Read) testcase.Outcome {
	r, err := newReader(input, read)
	if err != nil {
		log.Fatal("prepare a read: ", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*input.GetRequestTimeout())
	defer cancel()

	value, err := r.execute(ctx)
	r.stopTimer()
	outcome := testcase.Outcome{Code: classifyError(err), Value: value, DurationMs: r.duration.Milliseconds()}
	if err != nil {
		outcome.Message = err.Error()
	}
	if err != nil && ctx.Err() != nil {
		outcome.Code = "timeout"
	}
	return outcome
}

func writeReport(outcomes []testcase.Outcome) {
	if err := json.NewEncoder(os.Stdout).Encode(testcase.Report{PeakMemoryBytes: readPeakMemoryBytes(), Outcomes: outcomes}); err != nil {
		log.Fatal("write the report: ", err)
	}
}

// readPeakMemoryBytes does not use getrusage, whose value a process inherits from its parent.
func readPeakMemoryBytes() uint64 {
	process, err := procfs.Self()
	if err != nil {
		log.Fatal("read the peak memory: ", err)
	}
	status, err := process.NewStatus()
	if err != nil {
		log.Fatal("read the peak memory: ", err)
	}
	return status.VmHWM
}
