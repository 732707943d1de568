package api

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"
)

// fastPathPrefixes start the requests whose responses are assembled in memory without a long wait.
var fastPathPrefixes = [][]byte{[]byte("GET /v1/prices/"), []byte("GET /v1/rounds/latest"), []byte("GET /v1/status "),
	[]byte("GET /v1/committees/"), []byte("GET /v1/handovers"), []byte("GET /healthz "), []byte("GET /readyz ")}

const fastPathBufferBytes = 4096

// fastConnection answers plain keep-alive reads with net/http's parser and the same handler, but
// without its server, whose goroutine, timers and header copies per request cost more than the
// answer (journal/api.md). The first request of any other form moves the connection to that
// server unconsumed, so every special case of HTTP is handled there.
type fastConnection struct {
	net.Conn
	server *Server

	// pending holds the received bytes that are not answered yet.
	pending []byte
	source  bytes.Reader
	parser  *bufio.Reader

	// date and the deadlines are refreshed at most once a second.
	refreshedAt time.Time
	date        string

	header http.Header
	status int
	output *[]byte
}

// serveFastPath returns the connection for net/http to continue, or nil if it has ended.
func (s *Server) serveFastPath(connection net.Conn) net.Conn {
	defer func() {
		if cause := recover(); cause != nil {
			s.options.Logger.Error("API handler panicked", "cause", cause, "stack", debug.Stack())
		}
	}()
	c := &fastConnection{Conn: connection, server: s, parser: bufio.NewReaderSize(nil, fastPathBufferBytes), header: http.Header{}}
	input := make([]byte, fastPathBufferBytes)
	_ = c.SetReadDeadline(time.Now().Add(readTimeout))
	for {
		size, err := c.Read(input)
		if err != nil {
			return nil
		}
		for c.pending = input[:size]; len(c.pending) > 0; {
			request := c.takeRequest()
			if request == nil {
				return &resumedConnection{connection, bytes.Clone(c.pending)}
			}
			if c.answerRequest(request) != nil {
				return nil
			}
		}
	}
}

// takeRequest returns nil, and consumes nothing, unless pending starts with a whole request for the fast path.
func (c *fastConnection) takeRequest() *http.Request {
	head, rest, isComplete := bytes.Cut(c.pending, []byte("\r\n\r\n"))
	if !isComplete || !slices.ContainsFunc(fastPathPrefixes, func(prefix []byte) bool { return bytes.HasPrefix(head, prefix) }) {
		return nil
	}
	c.source.Reset(c.pending[:len(c.pending)-len(rest)])
	c.parser.Reset(&c.source)
	request, err := http.ReadRequest(c.parser)
	if err != nil || c.parser.Buffered() != 0 || request.Proto != "HTTP/1.1" || request.Host == "" || request.Close || request.ContentLength != 0 {
		return nil
	}
	for name := range request.Header {
		// The parser admits "Content-Length : 5", which a proxy may frame differently.
		if strings.Contains(name, " ") {
			return nil
		}
	}
	c.pending = rest
	return request
}

func (c *fastConnection) answerRequest(request *http.Request) error {
	if time.Since(c.refreshedAt) >= time.Second {
		c.refreshedAt = time.Now()
		c.date = c.refreshedAt.UTC().Format(http.TimeFormat)
		_ = c.SetReadDeadline(c.refreshedAt.Add(idleTimeout))
		_ = c.SetWriteDeadline(c.refreshedAt.Add(writeTimeout))
	}
	body, head := bufferPool.Get().(*[]byte), bufferPool.Get().(*[]byte)
	defer bufferPool.Put(body)
	defer bufferPool.Put(head)
	clear(c.header)
	c.status, c.output, *body = http.StatusOK, body, (*body)[:0]
	c.server.ServeHTTP((*bufferedResponse)(c), request)

	response := append(strconv.AppendInt(append((*head)[:0], "HTTP/1.1 "...), int64(c.status), 10), ' ')
	response = append(append(append(response, http.StatusText(c.status)...), "\r\nDate: "...), c.date...)
	if _, hasLength := c.header["Content-Length"]; !hasLength && c.status != http.StatusNotModified {
		c.header.Set("Content-Length", strconv.Itoa(len(*body)))
	}
	// No value needs escaping: these handlers copy no request text into a header unencoded.
	for name, values := range c.header {
		response = append(append(append(append(response, "\r\n"...), name...), ": "...), values[0]...)
	}
	response = append(append(response, "\r\n\r\n"...), *body...)
	*head = response
	_, err := c.Write(response)
	return err
}

// bufferedResponse is the http.ResponseWriter of a fastConnection.
type bufferedResponse fastConnection

func (r *bufferedResponse) Header() http.Header    { return r.header }
func (r *bufferedResponse) WriteHeader(status int) { r.status = status }

func (r *bufferedResponse) Write(data []byte) (int, error) {
	*r.output = append(*r.output, data...)
	return len(data), nil
}

// resumedConnection replays the bytes that the fast path read and did not answer.
type resumedConnection struct {
	net.Conn
	pending []byte
}

func (c *resumedConnection) Read(buffer []byte) (int, error) {
	if len(c.pending) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.pending)
	c.pending = c.pending[size:]
	return size, nil
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *resumedConnection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}
