package stream

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/net/publicsuffix"
)

const (
	kucoinTopicPrefix = "/spotMarket/level1:"
	maxTokenBytes     = 64 << 10
)

// KuCoin allows 30 connections per minute, and on each 400 symbols and 100 client messages per 10 s, pings included.
var kucoinProtocol = protocol{
	Vendor: Vendor{
		URL: "https://api.kucoin.com/api/v1/bullet-public", SymbolFormat: "{BASE}-{QUOTE}", HasTimestamps: true, HasTokenURL: true,
	},
	ping:                 `{"id":"0","type":"ping"}`,
	greetingType:         "welcome",
	symbolsPerConnection: 380,
	symbolsPerRequest:    20,
	dialInterval:         2500 * time.Millisecond,
	requestBurst:         8,
	requestInterval:      125 * time.Millisecond,
	newNumberedRequest: func(id int, symbols []string) any {
		topic := kucoinTopicPrefix + strings.Join(symbols, ",")
		return object{"id": strconv.Itoa(id), "type": "subscribe", "topic": topic, "response": true}
	},
	decode: decodeKuCoin,
}

type kucoinMessage struct {
	// ID is any text in a welcome message.
	ID    string       `json:"id"`
	Type  string       `json:"type"`
	Code  integer      `json:"code"`
	Topic string       `json:"topic"`
	Data  kucoinTicker `json:"data"`
}

type kucoinTicker struct {
	Bid []decimal `json:"bids"`
	Ask []decimal `json:"asks"`
	// TimestampMs orders the updates. KuCoin does not define it, so it may be the time of sending.
	TimestampMs integer `json:"timestamp"`
}

// UnmarshalJSON ignores a string, which is the text of an error.
func (t *kucoinTicker) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return nil
	}
	type fields kucoinTicker
	return unmarshalMessage(text, (*fields)(t))
}

func scanKuCoin(text string) (message kucoinMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "type":
			message.Type = s.readString()
		case "topic":
			message.Topic = s.readString()
		case "data":
			message.Data.scan(s)
		default:
			s.skipScalar(&keys, "id", "code")
		}
	}
	return message, s.isComplete()
}

func (t *kucoinTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "bids":
			t.Bid = s.readDecimals()
		case "asks":
			t.Ask = s.readDecimals()
		case "timestamp":
			t.TimestampMs = s.readInteger()
		default:
			s.skipScalar(&keys)
		}
	}
}

func decodeKuCoin(d *Decoder, text []byte) error {
	message, err := decodeMessage(text, scanKuCoin)
	if err != nil {
		return err
	}
	if symbol, isQuote := strings.CutPrefix(message.Topic, kucoinTopicPrefix); isQuote && message.Type == "message" {
		if state := d.acceptUpdate(symbol, 0, toTime(int64(message.Data.TimestampMs))); state != nil {
			var bid, ask level
			copy(bid[:], message.Data.Bid)
			copy(ask[:], message.Data.Ask)
			d.updateQuote(state, bid, ask, state.sentAt)
		}
		return nil
	}
	switch id, _ := strconv.Atoi(message.ID); {
	case message.Type == "pong":
		d.events.handlePong()
	case message.Type == "ack":
		d.acknowledgeRequest(id)
	case message.Type == "error" && (message.Code == http.StatusNotFound || message.Code == http.StatusBadRequest):
		return d.rejectRequest(id)
	case message.Type == "error":
		return errRequestRefused
	}
	return nil
}

var errInvalidToken = &failure{reason: ReasonMalformed, message: "the token response lacks a token, or a server in the domain of url"}

// fetchTokenURL returns the WebSocket URL that KuCoin's token endpoint assigns. Its errors are of type *failure.
func (c *Client) fetchTokenURL(ctx context.Context) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.config.URL, nil)
	if err != nil {
		return "", c.recordDialError(nil, err)
	}
	request.Header.Set("User-Agent", userAgent)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return "", c.recordDialError(nil, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", c.recordDialError(response, nil)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxTokenBytes))
	if err != nil {
		return "", c.recordDialError(nil, err)
	}

	token := gjson.GetBytes(body, "data.token").Str
	server, err := url.Parse(gjson.GetBytes(body, "data.instanceServers.0.endpoint").Str)
	if err != nil || token == "" || !isServerOf(request.URL, server) {
		return "", errInvalidToken
	}
	query := server.Query()
	query.Set("token", token)
	server.RawQuery = query.Encode()
	return server.String(), nil
}

// isServerOf reports whether server has the encryption of origin, and its host or a name in its registrable domain.
// A response must not make the validator dial any other address.
func isServerOf(origin, server *url.URL) bool {
	domain, err := publicsuffix.EffectiveTLDPlusOne(origin.Hostname())
	isInDomain := err == nil && net.ParseIP(server.Hostname()) == nil && strings.HasSuffix(server.Hostname(), "."+domain)
	return server.Scheme == strings.Replace(origin.Scheme, "http", "ws", 1) && (server.Host == origin.Host || isInDomain)
}
