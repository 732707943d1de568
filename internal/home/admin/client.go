package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/pico-markets/oracle/chain"
)

// Client controls the running validator of one home. Every call returns the resulting status.
type Client struct {
	homeDirectory string
	httpClient    *http.Client
}

// NewClient returns a client that connects for each call.
func NewClient(homeDirectory string) *Client {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return dialSocket(ctx, homeDirectory)
	}}
	return &Client{homeDirectory, &http.Client{Transport: transport, Timeout: requestTimeout}}
}

// GetStatus changes nothing.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return c.sendRequest(ctx, http.MethodGet, "/v1/status", nil)
}

// Approve durably adds document to the node's approvals. It is idempotent.
func (c *Client) Approve(ctx context.Context, document *chain.Committee) (*Status, error) {
	body, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	return c.sendRequest(ctx, http.MethodPost, "/v1/approvals", body)
}

// Revoke durably removes an approval. It does not cancel a change that is already pending.
func (c *Client) Revoke(ctx context.Context, hash chain.Hash) (*Status, error) {
	return c.sendRequest(ctx, http.MethodDelete, "/v1/approvals/"+hash.String(), nil)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) (*Status, error) {
	return fetchJSON[Status](ctx, c, method, path, body)
}

func fetchJSON[Result any](ctx context.Context, c *Client, method, path string, body []byte) (*Result, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://admin"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the validator of home %s (is it running, and as this user?): %w",
			c.homeDirectory, errors.Unwrap(err))
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("the validator of home %s does not serve %s %s, so it runs another release than this command: "+
			"use the binary that it was started with", c.homeDirectory, method, path)
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(string(bytes.TrimSpace(data)))
	}
	result := new(Result)
	if err := json.Unmarshal(data, result); err != nil {
		return nil, err
	}
	return result, nil
}
