package host

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/check/proof"
)

const (
	// stallDuration exceeds the 10 s for which a subscriber may block a write (docs/reference/api.md).
	stallDuration = 13 * time.Second
	// maxDeliveryDelay is below those 10 s, so that it exposes a subscriber that waits for a blocked one.
	maxDeliveryDelay = 5 * time.Second
)

// smallBufferClient makes one round with Merkle paths exceed both socket buffers.
// The kernel sizes the sender's buffer by the segment size.
var smallBufferClient = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{
	Control: func(_, _ string, connection syscall.RawConn) (err error) {
		controlErr := connection.Control(func(descriptor uintptr) {
			err = errors.Join(syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8192),
				syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536))
		})
		return errors.Join(controlErr, err)
	},
}).DialContext}}

// openStream subscribes to the rounds after lastRound, until ctx is canceled.
func openStream(ctx context.Context, client *http.Client, url string, lastRound int64) (*bufio.Reader, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Last-Event-ID", strconv.FormatInt(lastRound, 10))
	response, err := client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the stream after round %d has status %d, expected 200", lastRound, response.StatusCode)
	}
	return bufio.NewReader(response.Body), nil
}

func readEvent(stream *bufio.Reader) (header proof.Header, err error) {
	for {
		line, err := stream.ReadBytes('\n')
		if err != nil {
			return header, err
		}
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
			err := json.Unmarshal(data, &header)
			return header, err
		}
	}
}

// probeSlowSubscriber leaves a stream unread until stall has passed since the round after lastRound.
// readClockMs must ignore steps of the host's clock.
func probeSlowSubscriber(
	ctx context.Context, url string, pairs []string, lastRound int64, stall time.Duration, readClockMs func() int64,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	url += "/v1/stream"
	slow, err := openStream(ctx, smallBufferClient, url+"?pairs="+strings.Join(pairs, ","), lastRound)
	if err != nil {
		return err
	}
	if err := followStream(ctx, url, lastRound, stall, readClockMs); err != nil {
		return fmt.Errorf("next to a slow subscriber: %w", err)
	}
	// A dropped stream ends after its buffered data, and any other lasts until this timer fires.
	drainTimer := time.AfterFunc(min(stall, maxDeliveryDelay), cancel)
	for header, err := readEvent(slow); err == nil; header, err = readEvent(slow) {
		lastRound = header.Round
	}
	if !drainTimer.Stop() || ctx.Err() != nil {
		return fmt.Errorf("a subscriber that read nothing for %s was not dropped", stall)
	}
	resumed, err := openStream(ctx, http.DefaultClient, url, lastRound)
	if err != nil {
		return err
	}
	if header, err := readEvent(resumed); err != nil || header.PreviousRound != lastRound {
		return errors.Join(fmt.Errorf("the stream after round %d resumed with round %d", lastRound, header.Round), err)
	}
	return nil
}

// followStream requires timely events, from the round after lastRound until duration has passed since it.
func followStream(ctx context.Context, url string, lastRound int64, duration time.Duration, readClockMs func() int64) error {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := openStream(streamContext, http.DefaultClient, url, lastRound)
	if err != nil {
		return err
	}
	for eventCount := 0; ; eventCount++ {
		header, err := readEvent(stream)
		if streamContext.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return err
		}
		if delay := toDuration(readClockMs() - header.TimestampMs); delay > maxDeliveryDelay {
			return fmt.Errorf("round %d arrived after %s, expected at most %s", header.Round, delay, maxDeliveryDelay)
		}
		if eventCount == 0 {
			time.AfterFunc(duration, cancel)
		}
	}
}
