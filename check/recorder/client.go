package recorder

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/check/record"
)

// Client sends requests to nodes, and records them with their responses. It is safe for concurrent use.
type Client struct {
	HTTPClient *http.Client
	Writer     *record.Writer
}

// Get requests event.Path from node, and returns the completed event. It records the event unless ctx has ended.
func (c *Client) Get(ctx context.Context, timeout time.Duration, node record.Node, event record.Event) *record.Event {
	event.SetBody(c.fetch(ctx, timeout, node, &event))
	if ctx.Err() == nil {
		c.Writer.Append(&event)
	}
	return &event
}

// fetch requests event.Path from node and fills in the event, except for its body.
func (c *Client) fetch(ctx context.Context, timeout time.Duration, node record.Node, event *record.Event) []byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var body []byte
	response, err := c.Send(ctx, node, event, nil)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	event.ReceivedMs = time.Now().UnixMilli()
	if err != nil {
		event.StatusCode = 0
		event.Error = err.Error()
		return nil
	}
	return body
}

// Send starts the request for event.Path, and sets the Node, SentMs and StatusCode of event. It records nothing.
func (c *Client) Send(ctx context.Context, node record.Node, event *record.Event, header http.Header) (*http.Response, error) {
	event.Node = node.Name
	event.SentMs = time.Now().UnixMilli()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+event.Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := c.HTTPClient.Do(request)
	if err == nil {
		event.StatusCode = response.StatusCode
	}
	return response, err
}

// GetRound records the node's answer for the round number, with all its results.
func (c *Client) GetRound(ctx context.Context, timeout time.Duration, node record.Node, number int64) *record.Event {
	return c.Get(ctx, timeout, node, newRoundRequest(number))
}

// GetTranscript records the node's answer for the seal and the reveals of the round number.
func (c *Client) GetTranscript(ctx context.Context, timeout time.Duration, node record.Node, number int64) *record.Event {
	return c.Get(ctx, timeout, node, newTranscriptRequest(number))
}

// GetLatestPrice records the node's answer for the newest result of pair.
func (c *Client) GetLatestPrice(ctx context.Context, timeout time.Duration, node record.Node, pair string) *record.Event {
	return c.Get(ctx, timeout, node, record.Event{Kind: record.Latest, Path: "/v1/prices/" + pair, Pair: pair})
}

// GetStatus records the node's status.
func (c *Client) GetStatus(ctx context.Context, timeout time.Duration, node record.Node) *record.Event {
	return c.Get(ctx, timeout, node, record.Event{Kind: record.Status, Path: "/v1/status"})
}

// GetEvidence records the node's proofs of equivocation.
func (c *Client) GetEvidence(ctx context.Context, timeout time.Duration, node record.Node) *record.Event {
	return c.Get(ctx, timeout, node, record.Event{Kind: record.Evidence, Path: "/v1/evidence"})
}

func newRoundRequest(number int64) record.Event {
	return record.Event{Kind: record.Numbered, Path: fmt.Sprintf("/v1/rounds/%d", number), Round: number}
}

func newTranscriptRequest(number int64) record.Event {
	return record.Event{Kind: record.Reveals, Path: fmt.Sprintf("/v1/rounds/%d/reveals", number), Round: number}
}
