package node

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// BenchmarkWriteOfAPriceVote writes the frozen set and the transcript of 120 members and 4,000 pairs,
// with about the spread of the lab's noise market. vote-ms is the wait of the vote, and cpu-ms includes the kernel.
func BenchmarkWriteOfAPriceVote(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	builder := chaintest.NewBuilder(120, 4000, time.Now().UnixMilli())
	_, transcript := builder.Extend(chaintest.Options{
		Price: func(_, pair int) chain.Price {
			return chain.Price(1e9 + random.NormFloat64()*float64(1000+pair%10*1000))
		},
		Bounds: func(_, _ int) chain.Bounds {
			return chain.Bounds{
				Lower: chain.Distance(random.IntN(7)), Upper: chain.Distance(random.IntN(7)), Age: chain.Age(random.IntN(2)),
			}
		},
	})
	frozen := new(wire.Block)
	for _, reveal := range transcript.Reveals {
		frozen.Entries = append(frozen.Entries, reveal.Encode())
	}
	output := &replica.Output{
		Records: []*wire.Record{{Height: 2, Body: &wire.Record_Frozen{Frozen: frozen}}}, ResetLog: true, ExpectedTranscript: transcript,
	}

	directory := b.TempDir()
	d := &driver{metrics: newMetrics(prometheus.NewRegistry(), builder.Tip.Genesis, nil, nodeKey)}
	rounds, err := store.Open(directory, store.Options{Genesis: builder.Tip.Genesis, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer rounds.Close()
	log, _, err := wal.Open(directory)
	require.NoError(b, err)
	defer log.Close()
	d.log, d.transcripts.store = log, rounds

	var voteDuration time.Duration
	startCPUTime := readCPUTime(b)
	for b.Loop() {
		startedAt := time.Now()
		require.NoError(b, d.writeOutput(output))
		voteDuration += time.Since(startedAt)
		require.NoError(b, d.transcripts.finishWrite(replica.Published{Transcript: transcript}))
	}
	b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()*1000/float64(b.N), "cpu-ms")
	b.ReportMetric(voteDuration.Seconds()*1000/float64(b.N), "vote-ms")
	info, err := os.Stat(filepath.Join(directory, "transcripts", "0", "1"))
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size()), "transcript-B")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
