package api

import (
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
)

const maxListedProposalCount = 100

func (s *Server) serveProposals(w http.ResponseWriter, r *request) error {
	if s.options.ListProposals == nil {
		return newError(http.StatusNotFound, schema.CodeNotFound, "only a validator has proposals")
	}
	return respondWithStep(w, r, s, cacheNever, func() (schema.ProposalList, error) {
		list := *s.options.ListProposals()
		list.Proposals = list.Proposals[:min(len(list.Proposals), maxListedProposalCount)]
		return list, nil
	})
}
