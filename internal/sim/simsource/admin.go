package simsource

import (
	"net/http"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// SetFaults replaces the active faults. With no argument it clears them.
func (s *Server) SetFaults(faults ...admin.Fault) error {
	for _, fault := range faults {
		if err := fault.Validate(); err != nil {
			return err
		}
	}
	next := &faultSet{faults: faults, epoch: s.faults.Load().epoch}
	if next.has(admin.FaultExpiredCursors) {
		next.epoch++
	}
	s.faults.Store(next)
	return nil
}

func (s *Server) newAdminHandler(listener *link.Listener) http.Handler {
	mux := admin.NewLinkMux(listener, s.GetCounters)
	mux.Handle("PUT "+admin.FaultsPath, admin.NewUpdateHandler(nil, func(faults []admin.Fault) error { return s.SetFaults(faults...) }))
	mux.Handle("POST "+admin.ChangesPath, admin.NewUpdateHandler(nil, func(changes []live.Change) error { return s.ApplyChanges(changes...) }))
	return mux
}
