package api

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/pico-markets/oracle/api/schema"
)

// writeBufferBytes is all the memory that a response from cached parts holds while its client does not read.
const writeBufferBytes = 16 << 10

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// bodyWriter concatenates cached parts without a copy of the whole body. Its zero value only counts.
type bodyWriter struct {
	// destination must keep its first error, or never fail.
	destination io.Writer
	size        int
}

func (b *bodyWriter) writeBytes(part []byte) {
	b.size += len(part)
	if b.destination != nil {
		_, _ = b.destination.Write(part)
	}
}

func (b *bodyWriter) writeText(part string) {
	b.size += len(part)
	if b.destination != nil {
		_, _ = io.WriteString(b.destination, part)
	}
}

// writeBuffered passes the output of write to destination in chunks of writeBufferBytes.
func writeBuffered(destination io.Writer, write func(*bodyWriter)) error {
	buffer := writeBufferPool.Get().(*bufio.Writer)
	defer writeBufferPool.Put(buffer)
	defer buffer.Reset(nil)
	buffer.Reset(destination)
	write(&bodyWriter{destination: buffer})
	return buffer.Flush()
}

// staleness is the `stale` field of a response.
type staleness int

const (
	// historical answers are final, and have no such field.
	historical staleness = iota
	fresh
	stale
)

// getObjectEnd returns the text that closes a JSON object.
func (s staleness) getObjectEnd() string {
	return [...]string{historical: "}", fresh: `,"stale":false}`, stale: `,"stale":true}`}[s]
}

// writeValue writes a body that depends only on the URL, round and age. It calls write twice, first
// for the length, and ignores a failed write, which means that the client has gone.
func writeValue(w http.ResponseWriter, r *request, contentType []string, round *encodedRound, age staleness, write func(*bodyWriter)) {
	header := w.Header()
	header["Cache-Control"] = r.getFinalCacheControl()
	if age != historical {
		tag := round.getEntityTags()[age]
		header["Etag"], header["Cache-Control"] = tag, cacheRevalidate
		if contentType[0] == schema.FramesContentType {
			header[schema.StaleHeader], header["Access-Control-Expose-Headers"] = []string{strconv.FormatBool(age == stale)}, anyValue
		}
	}
	if isNotModified(r.Header["If-None-Match"], header["Etag"]) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	var counter bodyWriter
	write(&counter)
	header["Content-Type"], header["Content-Length"] = contentType, []string{strconv.Itoa(counter.size)}
	if r.Method != http.MethodHead {
		_ = writeBuffered(w, write)
	}
}

// getFinalCacheControl returns the Cache-Control of an answer whose rounds are final.
func (r *request) getFinalCacheControl() []string {
	if r.query.Has("tree_size") {
		return cacheBriefly
	}
	return cacheForever
}

// isNotModified applies the weak comparison of RFC 9110, section 13.1.2. tags holds at most one tag.
func isNotModified(conditions, tags []string) bool {
	for _, condition := range conditions {
		if condition == "*" || len(tags) > 0 && strings.Contains(condition, strings.TrimPrefix(tags[0], "W/")) {
			return true
		}
	}
	return false
}
