package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// EventStreamType is the media type of server-sent events.
	EventStreamType = "text/event-stream"
	// A refused EventSource reconnects after 1 to 2 times minReconnectDelayMs.
	minReconnectDelayMs = 2000

	// Up to maxPendingRefusals connections beyond MaxConnections have refusalReadTimeout to send their request.
	maxPendingRefusals  = 64
	refusalReadTimeout  = 100 * time.Millisecond
	refusalWriteTimeout = 10 * time.Millisecond

	// MaxExcessConnections bounds the refused and displaced connections that a listener has open beyond MaxConnections.
	MaxExcessConnections = maxPendingRefusals + maxDisplacedConnections
)

// parserErrorPattern matches the response that net/http writes, in one call, for a request that it cannot parse.
var parserErrorPattern = regexp.MustCompile(
	`^HTTP/1\.1 ([45]\d\d) [^\r]*\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n`)

// IsEventSource reports whether the client of r would never reconnect after status 503.
func IsEventSource(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), EventStreamType)
}

// FormatEventRefusal returns a retry, and the line errorBody as a comment. A client may take any data line for an event.
func FormatEventRefusal(errorBody []byte) []byte {
	return fmt.Appendf(nil, "retry: %d\n: %s\n", minReconnectDelayMs+rand.N(minReconnectDelayMs), errorBody)
}

// refuseConnection never blocks the accept loop on a client's request.
func (s *Server) refuseConnection(socket net.Conn) {
	s.options.OnEvent(ConnectionRefused)
	if !s.refusalSlots.TryAcquire(1) {
		// Every client retries after a closed connection.
		socket.Close()
		return
	}
	go func() {
		defer s.refusalSlots.Release(1)
		_ = socket.SetReadDeadline(time.Now().Add(refusalReadTimeout))
		request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(socket, maxHeadBytes)))
		s.writeRefusal(socket, err == nil && IsEventSource(request))
	}()
}

func (s *Server) writeRefusal(socket net.Conn, isEventSource bool) {
	defer socket.Close()
	response := formatResponse(http.StatusServiceUnavailable, "application/json", s.options.RefusalBody)
	if isEventSource {
		response = formatResponse(http.StatusOK, EventStreamType, FormatEventRefusal(s.options.RefusalBody))
	}
	_ = socket.SetWriteDeadline(time.Now().Add(refusalWriteTimeout))
	_, _ = socket.Write(response)
}

// convertParserError returns the JSON form of a response that matches parserErrorPattern, and otherwise nil.
func convertParserError(response []byte) []byte {
	match := parserErrorPattern.FindSubmatch(response)
	if match == nil {
		return nil
	}
	status, _ := strconv.Atoi(string(match[1]))
	message := "request is not valid HTTP/1.1"
	if status == http.StatusRequestHeaderFieldsTooLarge {
		message = fmt.Sprintf("request exceeds the limit of %d bytes", maxHeadBytes)
	}
	return formatResponse(status, "application/json", fmt.Appendf(nil, `{"error":{"code":"bad_request","message":%q}}`, message))
}

// formatResponse returns the last response of a connection.
func formatResponse(status int, contentType string, body []byte) []byte {
	response := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", status, http.StatusText(status))
	if status == http.StatusServiceUnavailable {
		response = append(response, "Retry-After: 1\r\n"...)
	}
	return fmt.Appendf(response, "Content-Type: %s\r\nContent-Length: %d\r\nCache-Control: no-store\r\n"+
		"Access-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n%s", contentType, len(body), body)
}
