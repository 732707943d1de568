package reportcode

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const testSizeLimit = 128 << 10

// newBookMessages returns consecutive reveals of order books, of which a quarter move by a few ticks each time.
func newBookMessages(pairCount, messageCount int) (messages []Message) {
	random := rand.New(rand.NewPCG(1, 2))
	reveal := chain.Reveal{Report: chain.NewReport(pairCount)}
	for pair := range pairCount {
		reveal.Prices[pair] = chain.Price(1e9 + 500*random.IntN(1e6) + 1)
		reveal.Bounds[pair].Lower, reveal.Bounds[pair].Upper = chain.Distance(random.IntN(40)), chain.Distance(random.IntN(40))
	}
	for range messageCount {
		for pair := range pairCount {
			bounds := &reveal.Bounds[pair]
			if bounds.Age++; random.IntN(4) == 0 {
				reveal.Prices[pair] += chain.Price(500 * (random.IntN(41) - 20))
				bounds.Lower ^= chain.Distance(random.IntN(4))
				bounds.Upper ^= chain.Distance(random.IntN(4))
				bounds.Age = 0
			}
		}
		messages = append(messages, Message{reveal.Encode(), pairCount})
	}
	return messages
}

// checkRoundTrips returns the size of each coded message.
func checkRoundTrips(t require.TestingT, messages ...Message) (sizes []int) {
	var decoder Decoder
	var reference Message
	for _, message := range messages {
		coded := Encode(message, reference)
		decoded, err := decoder.Decode(nil, coded, len(message.Payload))
		require.NoError(t, err)
		require.Equal(t, message.Payload, decoded)
		sizes, reference = append(sizes, len(coded)), message
	}
	return sizes
}

func TestOrderBooksTakeUnderTenBitsPerPair(t *testing.T) {
	for _, pairCount := range []int{400, 4000, chain.MaxPairs} {
		sizes := checkRoundTrips(t, newBookMessages(pairCount, 5)...)
		assert.Less(t, 8*slices.Max(sizes[1:]), 10*pairCount+8*100, "%d pairs", pairCount)
	}
}

// The commits of the next round follow a reveal by about half of a period of 1 s.
func TestKnownFirstRevealOfAConnectionFillsTheUplink(t *testing.T) {
	const peerCount, byteTime = 119, 80 * time.Nanosecond // 100 Mbit/s.
	uplinkTime := peerCount * byteTime * time.Duration(checkRoundTrips(t, newBookMessages(chain.MaxPairs, 1)...)[0])
	var violation error
	if uplinkTime > 500*time.Millisecond {
		violation = fmt.Errorf("the first reveal takes %v of the uplink, expected at most 500ms", uplinkTime)
	}
	knownbug.ExpectFailure(t, "CO832", violation)
	knownbug.ExpectAtMost(t, "CO832", "the uplink time of the first reveal", uplinkTime, 900*time.Millisecond)
}

func TestAnyBytesAndPairChangesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		pairCounts := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(1, 70), rapid.IntRange(1, chain.MaxPairs)), 1, 2).Draw(t, "pair counts")
		messages := make([]Message, 4)
		for index := range messages {
			pairCount := rapid.SampledFrom(pairCounts).Draw(t, "pair count")
			alphabet := rapid.SliceOfN(rapid.Byte(), 1, 256).Draw(t, "alphabet")
			payload := make([]byte, random.IntN(200)+chain.ReportSize(pairCount))
			for offset := range payload {
				payload[offset] = alphabet[random.IntN(len(alphabet))]
			}
			messages[index] = Message{payload, pairCount}
		}
		checkRoundTrips(t, messages...)
	})
}

func TestExtremeDifferencesRoundTrip(t *testing.T) {
	for _, unit := range units {
		for shift := range 32 {
			for _, price := range []int32{unit << shift, -unit << shift, unit<<shift - unit} {
				payload := binary.BigEndian.AppendUint32(nil, uint32(price))
				checkRoundTrips(t, Message{append(payload, 0, 0, 0, 0), 1}, Message{make([]byte, 8), 1})
			}
		}
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	message := newBookMessages(100, 1)[0]
	coded := Encode(message, Message{})
	decode := func(coded []byte, maxSize int) error {
		_, err := new(Decoder).Decode(nil, coded, maxSize)
		return err
	}
	for size := range len(coded) {
		require.Error(t, decode(coded[:size], testSizeLimit), "%d bytes", size)
	}
	require.ErrorContains(t, decode(append(slices.Clone(coded), 0), testSizeLimit), "1 trailing bytes")
	require.ErrorContains(t, decode(coded, len(message.Payload)-1), "the limit is")
	require.ErrorContains(t, decode([]byte{0, 0, 0}, testSizeLimit), "has 0 pairs")
	require.ErrorContains(t, decode([]byte{0x40, 1, 0}, testSizeLimit), "has 16385 pairs")
	require.ErrorContains(t, decode([]byte{0, 1, 0, 1, 32, 0}, testSizeLimit), "0 bytes of extra bits, expected 4")
}

func FuzzDecodeIsBoundedAndLossless(f *testing.F) {
	for _, pairCount := range []int{1, 40, 900} {
		messages := newBookMessages(pairCount, 2)
		f.Add(Encode(messages[0], Message{}), Encode(messages[1], messages[0]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var decoder Decoder
		var messages []Message
		for _, coded := range [][]byte{first, second} {
			payload, err := decoder.Decode(nil, coded, testSizeLimit)
			if err != nil {
				break
			}
			require.LessOrEqual(t, len(payload), testSizeLimit)
			messages = append(messages, Message{payload, int(binary.BigEndian.Uint16(coded))})
		}
		checkRoundTrips(t, messages...)
	})
}

func BenchmarkCoding(b *testing.B) {
	messages := newBookMessages(4000, 2)
	coded := Encode(messages[1], messages[0])
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			Encode(messages[1], messages[0])
		}
	})
	b.Run("decode", func(b *testing.B) {
		var decoder Decoder
		var payload []byte
		var err error
		b.ReportAllocs()
		for b.Loop() {
			if payload, err = decoder.Decode(payload[:0], coded, testSizeLimit); err != nil {
				b.Fatal(err)
			}
		}
	})
}
