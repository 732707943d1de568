package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxPagesAhead overlap the reading, the transfer and the decoding of a list, and leave one of the client's slots for lists.
	maxPagesAhead   = 3
	maxPageAttempts = 5
	// pageRetryDelay is a node's Retry-After.
	pageRetryDelay = time.Second
)

// page is one part of a list. next is the cursor of the following page, or 0 after the last one.
type page[T any] struct {
	items []T
	next  int64
}

func yieldError[T any](err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		yield(zero, err)
	}
}

// pageRange holds the cursors from first up to but excluding end. If span is not 0, no page crosses a multiple of it after origin,
// so the pages at those cursors can be read ahead.
type pageRange struct{ first, end, origin, span int64 }

// findPageEnd returns the cursor before which a page from cursor on ends.
func (r pageRange) findPageEnd(cursor int64) int64 {
	if r.span == 0 {
		return r.end
	}
	return min(r.end, r.origin+(max(cursor-r.origin, 0)/r.span+1)*r.span)
}

// pageReader reads the pages of one list.
type pageReader[T any] struct {
	pageRange
	readPage func(ctx context.Context, from, to int64) (page[T], error)
	// pending holds the reads that have started, by their first cursor.
	pending map[int64]*pageRead[T]
	// isSerial stops the reading ahead, which may have overloaded an endpoint.
	isSerial bool
}

type pageRead[T any] struct {
	done   chan struct{}
	cancel context.CancelFunc
	result page[T]
	err    error
}

// startReads cancels the reads before cursor, and starts those of count pages from it on.
func (r *pageReader[T]) startReads(ctx context.Context, cursor int64, count int) {
	for from, read := range r.pending {
		if from < cursor {
			read.cancel()
			delete(r.pending, from)
		}
	}
	for ; count > 0 && cursor < r.end; cursor, count = r.findPageEnd(cursor), count-1 {
		if from := cursor; r.pending[from] == nil {
			ctx, cancel := context.WithCancel(ctx)
			read := &pageRead[T]{done: make(chan struct{}), cancel: cancel}
			r.pending[from] = read
			go func() {
				defer close(read.done)
				read.result, read.err = r.readPage(ctx, from, r.findPageEnd(from))
			}()
		}
	}
}

// waitForPage returns the page at cursor. It repeats a read that concurrent ones may have made fail, as at a validator's limits.
func (r *pageReader[T]) waitForPage(ctx context.Context, cursor int64) (page[T], error) {
	for attemptCount := 1; ; attemptCount++ {
		isAhead := r.pending[cursor] != nil
		r.startReads(ctx, cursor, 1)
		read := r.pending[cursor]
		<-read.done
		mayBeOverload := isAhead && errors.Is(read.err, ErrUnavailable) || apiclient.GetErrorCode(read.err) == schema.CodeOverloaded
		if !mayBeOverload || attemptCount == maxPageAttempts {
			return read.result, read.err
		}
		r.isSerial = true
		r.startReads(ctx, r.end, 0)
		if !ctxtime.Sleep(ctx, pageRetryDelay) {
			return read.result, read.err
		}
	}
}

// iteratePages yields the items of each page in order, and ends after an error. It holds at most maxPagesAhead + 1 pages.
func iteratePages[T any](
	ctx context.Context, cursors pageRange, readPage func(ctx context.Context, from, to int64) (page[T], error),
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		reader := pageReader[T]{pageRange: cursors, readPage: readPage, pending: map[int64]*pageRead[T]{}}
		for cursor := cursors.first; cursor != 0 && cursor < cursors.end; {
			current, err := reader.waitForPage(ctx, cursor)
			if err != nil {
				yieldError[T](err)(yield)
				return
			}
			if cursor = current.next; cursor != 0 && !reader.isSerial {
				reader.startReads(ctx, cursor, maxPagesAhead)
			}
			for _, item := range current.items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
