package service

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/model"
)

// certifyPatience is how long one call waits for the pass, which may take hours.
const certifyPatience = 2 * time.Second

// certifying runs a writer's pass over old files, apart from the calls that ask for it.
type certifying struct {
	run func(context.Context, *maintenance.Certification) (obstacles []string)

	// mu is held by the call that waits.
	mu   sync.Mutex
	pass maintenance.Certification
	// findings is nil unless a run is under way, or has ended and no call has taken what it found.
	findings chan []string
}

// CertifyOldData starts the pass over old files, or waits a little for it. It returns what the operator must do before the
// raise to level 7. While the pass goes on it gives a Conflict refusal, which says how far that has come.
func (s *Service) CertifyOldData(ctx context.Context) (obstacles []string, _ error) {
	c := &s.certifying
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.findings == nil {
		findings := make(chan []string, 1)
		go func() { findings <- c.run(s.stopping, &c.pass) }()
		c.findings = findings
	}
	select {
	case obstacles = <-c.findings:
		c.findings = nil
	case <-time.After(certifyPatience):
		return nil, model.Refuse(model.Conflict, "%s is checking the files of earlier releases, and %s", s.Status().Self.Name, c.pass.Progress())
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	view, _, err := s.Read(ctx, model.Freshness{Linearizable: true})
	if err == nil && (!c.pass.Holds(view) || view.Jobs().PreparesUndo()) {
		err = model.Refuse(model.Conflict, "an undo may bring back files of earlier releases, so they are checked again once it has ended")
	}
	return obstacles, err
}
