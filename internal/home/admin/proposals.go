package admin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/proposals"
)

// ListProposals returns the proposals that the validator knows.
func (c *Client) ListProposals(ctx context.Context) (*schema.ProposalList, error) {
	return fetchJSON[schema.ProposalList](ctx, c, http.MethodGet, "/v1/proposals", nil)
}

// ResolveProposal changes nothing. It fails unless query names an active proposal.
func (c *Client) ResolveProposal(ctx context.Context, query proposals.Query) (*proposals.Details, error) {
	return postJSON[proposals.Details](ctx, c, "/v1/proposals/resolve", query)
}

// SubmitProposal durably announces a proposal, and approves it if requested. It is idempotent.
func (c *Client) SubmitProposal(ctx context.Context, submission proposals.Submission) (*Status, error) {
	return postJSON[Status](ctx, c, "/v1/proposals", submission)
}

func postJSON[Result any](ctx context.Context, c *Client, path string, value any) (*Result, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return fetchJSON[Result](ctx, c, http.MethodPost, path, body)
}

func decodeRequest(request *http.Request, value any) error {
	data, err := io.ReadAll(request.Body)
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return rejection{err}
	}
	return nil
}

func (s *Server) serveProposals(writer http.ResponseWriter, _ *http.Request) {
	writeResponse(writer, s.options.Proposals.List(), nil)
}

func (s *Server) serveProposalDetails(writer http.ResponseWriter, request *http.Request) {
	var query proposals.Query
	var details *proposals.Details
	err := s.runExclusively(func() (err error) {
		if err = decodeRequest(request, &query); err == nil {
			details, err = s.options.Proposals.Resolve(query)
		}
		return err
	})
	writeResponse(writer, details, err)
}

func (s *Server) handleSubmit(request *http.Request) error {
	var submission proposals.Submission
	if err := decodeRequest(request, &submission); err != nil {
		return err
	}
	return s.options.Proposals.Submit(submission)
}

// revokeProposal withdraws the proposal that hash names, and the approval of its file.
// It returns false if hash names no proposal.
func (s *Server) revokeProposal(hash chain.Hash) (bool, error) {
	if s.options.Proposals == nil {
		return false, nil
	}
	documentHash, isKnown, err := s.options.Proposals.Revoke(hash)
	if index := s.findApproval(documentHash); err == nil && index >= 0 {
		err = s.replaceApprovals(slices.Delete(slices.Clone(s.documents), index, index+1))
	}
	return isKnown, err
}
