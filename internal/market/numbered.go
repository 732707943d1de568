package market

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	kucoinTokenPath = "/api/v1/bullet-public" //nolint:gosec // It is a path.
	kucoinToken     = "simulated+token="      //nolint:gosec // The simulator accepts it from anyone.
	// maxUnansweredPingCount of HTX's pings, htxPingInterval apart, end a connection.
	htxPingInterval        = 5 * time.Second
	maxUnansweredPingCount = 2
)

// subscribeAtomically subscribes sender to all of symbols, which are in upper case. If one is unlisted, it subscribes to none.
// In acknowledgment and rejection, %[1]s is the request's ID, and %[2]s the first symbol or the unlisted one.
func (h *hub) subscribeAtomically(sender *subscriber, request []byte, symbols []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	id := gjson.GetBytes(request, "id").Raw
	for _, symbol := range symbols {
		if index, isKnown := h.pairIndexes[symbol]; !isKnown || !h.isListed(index) {
			sender.sendText(fmt.Sprintf(h.dialect.rejection, id, symbol))
			return
		}
	}
	sender.sendText(fmt.Sprintf(h.dialect.acknowledgment, id, symbols[0]))
	for _, symbol := range symbols {
		sender.isSubscribed[h.pairIndexes[symbol]] = true
	}
}

func answerGate(h *hub, sender *subscriber, request []byte) bool {
	fields := gjson.GetManyBytes(request, "channel", "event", "time", "payload")
	var symbols []string
	for _, symbol := range fields[3].Array() {
		symbols = append(symbols, symbol.Str)
	}
	isCurrent := h.market.readClock().Sub(time.Unix(fields[2].Int(), 0)).Abs() <= time.Minute
	if fields[0].Str != "spot.book_ticker" || fields[1].Str != "subscribe" || !isCurrent || len(symbols) == 0 {
		sender.sendText(`{"channel":"","event":"","error":{"code":1,"message":"Invalid request body format"},"result":null}`)
	} else {
		h.subscribeAtomically(sender, request, symbols)
	}
	return true
}

func answerHTX(h *hub, sender *subscriber, request []byte) bool {
	if pong := gjson.GetBytes(request, "pong"); pong.Exists() {
		if pong.Int() == sender.lastPing.Load() {
			sender.unansweredPingCount.Store(0)
		}
		return true
	}
	topic := strings.Split(gjson.GetBytes(request, "sub").Str, ".")
	if len(topic) != 3 || topic[0] != "market" || topic[1] != strings.ToLower(topic[1]) || topic[2] != "bbo" {
		return false
	}
	h.subscribeAtomically(sender, request, []string{strings.ToUpper(topic[1])})
	return true
}

// sendHTXPings closes the connection after maxUnansweredPingCount pings without a matching pong.
func (s *subscriber) sendHTXPings(ctx context.Context) {
	for ctxtime.Sleep(ctx, htxPingInterval) {
		if s.unansweredPingCount.Add(1) > maxUnansweredPingCount {
			s.close()
		}
		s.lastPing.Store(time.Now().UnixMilli())
		s.sendText(fmt.Sprintf(`{"ping":%d}`, s.lastPing.Load()))
	}
}

func answerKuCoin(h *hub, sender *subscriber, request []byte) bool {
	const maxSymbolsPerRequest = 100
	fields := gjson.GetManyBytes(request, "id", "type", "topic", "response")
	list, isLevel1 := strings.CutPrefix(fields[2].Str, "/spotMarket/level1:")
	switch symbols := strings.Split(list, ","); {
	case fields[1].Str == "ping":
		sender.sendText(fmt.Sprintf(`{"id":%s,"type":"pong"}`, fields[0].Raw))
	case fields[1].Str == "subscribe" && isLevel1 && fields[3].Bool() && len(symbols) <= maxSymbolsPerRequest:
		h.subscribeAtomically(sender, request, symbols)
	default:
		return false
	}
	return true
}

// serveKuCoinToken assigns the stream of the vendor in the request's path.
func serveKuCoinToken(writer http.ResponseWriter, request *http.Request) {
	server := map[string]any{
		"endpoint": "ws://" + request.Host + strings.TrimSuffix(request.URL.Path, kucoinTokenPath) + "/ws/kucoin",
		"protocol": "websocket", "encrypt": false, "pingInterval": 18000, "pingTimeout": 10000,
	}
	data := map[string]any{"token": kucoinToken, "instanceServers": []any{server}}
	writeJSON(writer, http.StatusOK, map[string]any{"code": "200000", "data": data})
}

// GetStreamURL returns the url setting of a source that streams the vendor at vendorURL, an HTTP URL, in protocol.
func GetStreamURL(vendorURL, protocol string) string {
	if protocol == "kucoin" {
		return vendorURL + kucoinTokenPath
	}
	return strings.Replace(vendorURL, "http", "ws", 1) + "/ws/" + protocol
}
