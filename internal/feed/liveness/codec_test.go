package liveness

import (
	"reflect"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// fillFields gives every field a valid non-zero value, so that a field which the codec omits fails the comparison.
func fillFields(value reflect.Value, counter *int64) {
	value = reflect.NewAt(value.Type(), unsafe.Pointer(value.UnsafeAddr())).Elem()
	*counter++
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(*counter, *counter)))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillFields(value.Field(index), counter)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillFields(value.Elem(), counter)
	case kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Slice {
			length := map[string]int{"span": maxSpanCount, "jump": maxJumpCount, "departure": maxDepartureCount}[value.Type().Elem().Name()]
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillFields(value.Index(index), counter)
		}
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.Int64:
		value.SetInt(*counter * int64(time.Millisecond))
	default:
		value.Set(reflect.ValueOf(1 + *counter%(fingerprintCount-1)).Convert(value.Type()))
	}
}

func TestCodecRestoresEveryField(t *testing.T) {
	type histories struct {
		source    Source
		quote     Quote
		agreement Agreement
	}
	codeHistories := func(c *Codec, h *histories) {
		c.CodeSource(&h.source)
		c.CodeQuote(&h.quote)
		c.CodeAgreement(&h.agreement)
	}
	var saved, restored histories
	fillFields(reflect.ValueOf(&saved).Elem(), new(int64))

	encoder := &Codec{Version: CodecVersion, SavedAt: Instant(time.Hour)}
	codeHistories(encoder, &saved)
	decoder := &Codec{Data: encoder.Data, SavedAt: encoder.SavedAt, ExactSavedAt: encoder.SavedAt, IsDecoder: true, Version: CodecVersion}
	codeHistories(decoder, &restored)
	require.False(t, decoder.IsInvalid)
	require.Empty(t, decoder.Data)

	// The next response or heartbeat sets these.
	saved.source.ObservedAt = 0
	saved.source.AnsweredAt = 0
	saved.source.SymbolCount = 0
	saved.source.Latency, saved.source.roundTrip = 0, 0
	saved.source.delay = delay{}
	saved.source.commonDelay = delay{}
	saved.source.updateTimestamp = time.Time{}
	saved.source.repetitionTimestamp = time.Time{}
	saved.source.delayMeter.agreedWallOffset = 0
	saved.source.delayMeter.hasAgreed = false
	saved.source.delayMeter.lead = lead{}
	saved.quote.delay.cacheAge = 0
	saved.quote.hasOrderSinceCrash = false
	// A gap makes these irrelevant, or they are learned again within seconds.
	saved.source.ReconnectedAt, saved.source.streamMeasuredAt, saved.source.outliers = 0, 0, outlierHistory{}
	saved.source.streamFrozenBy, saved.source.streamFrozenCount, saved.quote.checkedAt = 0, 0, 0
	saved.quote.steps = stepHistory{confirmedSides: saved.quote.sides}
	saved.quote.drift, saved.quote.streamRegularity, saved.quote.previousValidAt = driftMeter{}, regularity{}, 0
	for index := range saved.quote.departures {
		saved.quote.departures[index].previousValidAt = 0
		saved.quote.departures[index].hasOrderSinceCrash = false
	}
	require.Equal(t, saved, restored)
}
