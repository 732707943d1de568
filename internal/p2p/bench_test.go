package p2p

import (
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// countingHandler signals each time that the expected number of messages has arrived.
type countingHandler struct {
	remaining atomic.Int64
	done      chan struct{}
}

func (*countingHandler) Connect(chain.MemberKey)                     {}
func (*countingHandler) Disconnect(chain.MemberKey)                  {}
func (*countingHandler) SetRoundTrip(chain.MemberKey, time.Duration) {}

func (h *countingHandler) Receive(chain.MemberKey, []byte) {
	if h.remaining.Add(-1) == 0 {
		h.done <- struct{}{}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLiveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}

// BenchmarkBroadcast sends one 200-byte message to every peer after 10 ms of idleness. CPU is user
// plus system time of sender and receiver. "wrapped" hides the socket, so that each write takes a goroutine.
func BenchmarkBroadcast(b *testing.B) {
	for _, peerCount := range []int{1, 119, 999} {
		for _, path := range []string{"direct", "wrapped"} {
			b.Run(fmt.Sprintf("peers=%d/%s", peerCount, path), func(b *testing.B) {
				handler := &countingHandler{done: make(chan struct{}, 1)}
				configure := func(config *Config, limits *limits) {
					limits.member.frameRate = 1000
					if config.Handler = handler; path == "wrapped" {
						config.WrapConn = func(conn net.Conn, _ chain.MemberKey) net.Conn { return struct{ net.Conn }{conn} }
					}
				}
				sender, message := startNode(b, 0, configure), Message{Payload: make([]byte, 200)}
				for id := 1; id <= peerCount; id++ {
					peer := startNode(b, id, configure)
					peer.SetMesh(getKeys(0))
					sender.addresses.put(&peer.addresses.own)
					message.To = append(message.To, peer.self)
				}
				liveBytes := getLiveBytes()
				sender.SetMesh(message.To)
				waitUntil(b, "connections", func() bool { return sender.GetStats().ConnectedMembers == peerCount })
				time.Sleep(saveDelay + time.Second)
				startCPU := getCPUTime(b)
				for b.Loop() {
					time.Sleep(10 * time.Millisecond)
					handler.remaining.Store(int64(peerCount))
					sender.Send(message)
					<-handler.done
				}
				b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(b.N*peerCount), "cpu-µs/message")
				b.ReportMetric(float64(int64(getLiveBytes()-liveBytes))/float64(2*peerCount), "live-B/endpoint")
			})
		}
	}
}
