package api

import (
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

func (s *Server) isStaleAt(header *chain.Header, timeMs int64) bool {
	return s.options.Genesis.IsStale(s.options.Genesis.QuoteTimeMs(header), timeMs)
}

// hasArrivedEarly reports whether a round was stored before any honest clock could have reached its time. Its timestamp then
// understates its age, and the chain halts until that time.
func (s *Server) hasArrivedEarly(header *chain.Header, nowMs int64) bool {
	arrivalMs := nowMs - max(0, s.store.GetTimeSinceArrival().Milliseconds())
	return s.options.Genesis.SampleTimeMs(header.Round)-arrivalMs > s.options.Genesis.MaxHonestLeadMs()
}

// isMisdated holds while a round is dated in the future, and again once it is stale by the time since its early arrival.
func (s *Server) isMisdated(header *chain.Header, nowMs int64) bool {
	genesis := s.options.Genesis
	return genesis.SampleTimeMs(header.Round)-nowMs > genesis.MaxHonestLeadMs() || s.isStaleByArrival() && s.hasArrivedEarly(header, nowMs)
}

func (s *Server) isStaleByArrival() bool {
	return s.store.GetTimeSinceArrival().Milliseconds() > s.options.Genesis.MaxPriceAgeMs()
}

func (s *Server) isStaleNow(header *chain.Header, nowMs int64) bool {
	return s.isStaleAt(header, nowMs) || s.isMisdated(header, nowMs) || header.Round > 0 && s.isStaleByArrival()
}

func (s *Server) computeStaleness(round *encodedRound, isRecovered bool) staleness {
	if !isRecovered || s.isStaleNow(&round.Header, s.options.Now().UnixMilli()) {
		return stale
	}
	return fresh
}

// checkArrival refuses an old round while its timestamp looks fresh to some client, because the SDKs ignore the unsigned stale.
func (s *Server) checkArrival(header *chain.Header) error {
	genesis, nowMs := s.options.Genesis, s.options.Now().UnixMilli()
	looksFresh := genesis.SampleTimeMs(header.Round)-nowMs <= genesis.MaxHonestLeadMs() &&
		!s.isStaleAt(header, nowMs-2*genesis.MaxClockSkewMs)
	if looksFresh && s.isMisdated(header, nowMs) {
		return newError(http.StatusServiceUnavailable, schema.CodeUnavailable,
			"round %d was certified before its time, and its prices are at least %d ms old",
			header.Round, s.store.GetTimeSinceArrival().Milliseconds())
	}
	return nil
}
