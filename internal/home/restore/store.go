// Package restore holds the operator's repairs to the data directory of a stopped validator.
package restore

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

// openStore fails while the node runs.
func openStore(h *home.Home, logger *slog.Logger) (*store.Store, error) {
	if err := h.RequireRole(home.RoleValidator); err != nil {
		return nil, err
	}
	rounds, err := store.Open(h.DataDirectory, h.NewStoreOptions(logger, nil))
	if errors.Is(err, store.ErrLocked) {
		return nil, fmt.Errorf("%w: stop the node first", err)
	}
	return rounds, err
}
