package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// newEmulators returns the emulators of nodes 0 to 3, at the sample time of round 1.
func newEmulators(t *testing.T, text string) (emulators []*Emulator) {
	plan, err := scenario.Parse([]byte("rounds = 9\n[network]\nvalidators = 4\nperiod = \"1m\"\n" + text))
	require.NoError(t, err)
	genesisTime := time.Now().Add(-time.Minute)
	for node := range 4 {
		emulators = append(emulators,
			NewEmulator(Config{Plan: plan, Node: node, GenesisTime: genesisTime, CountEffect: func(*scenario.Occurrence) {}}))
	}
	return emulators
}

func connect(t *testing.T, a, b *Emulator) (net.Conn, net.Conn) {
	first, second, err := newSocketPair()
	require.NoError(t, err)
	first, second = a.Wrap(first, b.Node), b.Wrap(second, a.Node)
	t.Cleanup(func() { _, _ = first.Close(), second.Close() })
	return first, second
}

func newPayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.Read(payload)
	return payload
}

func TestArrivalTimes(t *testing.T) {
	e := newEmulators(t, `topology = "wan5"
[[fault]]
round = 2
duration = "10s"
kind = "partition"
one_way = true
sides = [{ ids = [0] }]
bridge = { ids = [3] }
[[fault]]
round = 3
kind = "link"
delay = "1s"
jitter = "100ms"
select = { ids = [2] }`)[0]
	const partitioned, degraded = 2 * time.Minute, 3 * time.Minute
	require.Equal(t, 42500*time.Microsecond, e.computeArrival(0, 2, 0))
	require.Equal(t, partitioned+10*time.Second+42500*time.Microsecond, e.computeArrival(0, 2, partitioned+time.Second))
	require.Equal(t, partitioned+42500*time.Microsecond, e.computeArrival(2, 0, partitioned))
	require.Equal(t, partitioned+75*time.Millisecond, e.computeArrival(0, 3, partitioned))
	for _, arrival := range []time.Duration{e.computeArrival(0, 2, degraded), e.computeArrival(2, 0, degraded)} {
		require.InDelta(t, degraded+1092500*time.Microsecond, arrival, float64(50*time.Millisecond))
	}
}

func TestSentDataOutlivesTheSenderAndIsNeverEarly(t *testing.T) {
	emulators := newEmulators(t, `topology = "wan5"`)
	sender, receiver := connect(t, emulators[2], emulators[3])
	payload, start := newPayload(100_000), time.Now()
	_, err := sender.Write(payload)
	require.NoError(t, err)
	require.NoError(t, sender.Close())
	_, err = receiver.Write([]byte("a write must not report the close before the data has been read"))
	require.NoError(t, err)
	received := make([]byte, len(payload))
	_, err = io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.Equal(t, payload, received)
	require.GreaterOrEqual(t, time.Since(start), 112*time.Millisecond)
}

func TestCapIsSharedAndBlocksTheWriter(t *testing.T) {
	const fault = "[[fault]]\nround = 1\nkind = \"link\"\nbandwidth_mbit = 8\nselect = { ids = [0] }"
	for _, isUplink := range []bool{true, false} {
		emulators, payload, start := newEmulators(t, fault), newPayload(100_000), time.Now()
		written, results := make(chan time.Duration, 3), make(chan []byte, 3)
		for _, peer := range emulators[1:] {
			receiver, sender := connect(t, emulators[0], peer)
			if isUplink {
				receiver, sender = sender, receiver
			}
			go func() {
				_, _ = sender.Write(payload)
				written <- time.Since(start)
				_ = sender.Close()
			}()
			go func() {
				received, _ := io.ReadAll(receiver)
				results <- received
			}()
		}
		for range 3 {
			require.True(t, bytes.Equal(payload, <-results))
			if duration := <-written; isUplink {
				require.GreaterOrEqual(t, duration, 80*time.Millisecond)
			}
		}
		require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
	}
}

func TestPartitionBlocksDialAndReadUntilClose(t *testing.T) {
	emulators := newEmulators(t, "[[fault]]\nround = 1\nkind = \"partition\"\nsides = [{ ids = [0] }]")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := emulators[0].Dial(ctx, 1, "")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	sender, receiver := connect(t, emulators[0], emulators[1])
	_, err = sender.Write([]byte("held"))
	require.NoError(t, err)
	time.AfterFunc(50*time.Millisecond, func() { _ = receiver.Close() })
	_, err = receiver.Read(make([]byte, 4))
	require.ErrorIs(t, err, net.ErrClosed)
}

// shortWriter takes at most three bytes per nonblocking write.
type shortWriter struct{ net.Conn }

func (w shortWriter) TryWrite(data []byte) (int, error) { return w.Write(data[:min(3, len(data))]) }

func TestShortWritesKeepTheFraming(t *testing.T) {
	emulators := newEmulators(t, "")
	sender, receiver := connect(t, emulators[0], emulators[1])
	wrapped := sender.(*conn)
	wrapped.Conn = shortWriter{wrapped.Conn}
	payload := newPayload(50)
	for attemptCount := range 8 {
		offset := 0
		for range attemptCount {
			count, err := wrapped.TryWrite(payload[offset:])
			require.NoError(t, err)
			offset += count
		}
		_, err := sender.Write(payload[offset:])
		require.NoError(t, err)
		received := make([]byte, len(payload))
		_, err = io.ReadFull(receiver, received)
		require.NoError(t, err)
		require.Equal(t, payload, received)
	}
}

func TestRelayDelaysBothDirections(t *testing.T) {
	raw, server, err := newSocketPair()
	require.NoError(t, err)
	defer server.Close()
	go func() { _, _ = io.Copy(server, server) }()
	client, err := newEmulators(t, `topology = "wan5"`)[0].Relay(raw, 1)
	require.NoError(t, err)
	defer client.Close()
	start, echo := time.Now(), make([]byte, 4)
	_, err = client.Write([]byte("ping"))
	require.NoError(t, err)
	_, err = io.ReadFull(client, echo)
	require.NoError(t, err)
	require.Equal(t, "ping", string(echo))
	require.GreaterOrEqual(t, time.Since(start), 65*time.Millisecond)
}

func TestLossDelaysSegmentsByRetransmissions(t *testing.T) {
	plan, err := scenario.Parse([]byte("rounds = 1\n[network]\ntopology = \"wan5\"\nloss_percent = 10"))
	require.NoError(t, err)
	emulator := NewEmulator(Config{Plan: plan})
	const roundTrip, drawCount = 65 * time.Millisecond, 20_000
	single, double := map[time.Duration]int{}, map[time.Duration]int{}
	for range drawCount {
		single[emulator.drawLossDelay(1, packetPayloadSize)]++
		double[emulator.drawLossDelay(1, packetPayloadSize+1)]++
	}
	// The tolerance is 10 standard deviations.
	require.InDelta(t, 0.09*drawCount, single[roundTrip+minRetransmissionTimeout], 400)
	require.Zero(t, single[roundTrip])
	require.InDelta(t, 0.081*drawCount, double[roundTrip], 400)
}
