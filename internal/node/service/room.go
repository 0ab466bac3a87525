package service

import (
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/model"
)

var errCatalogFull = model.Refuse(model.Overloaded, "the catalog fills this writer's memory, so it takes no more files: give the writers more memory, or remove files")

// admitChanges encodes changes. A writer whose memory is full refuses those that would make its catalog grow, since
// every writer has the same one, and all would be killed together. A retry still gets its first answer.
func (s *Service) admitChanges(changes []model.Change) []requests.Change {
	encoded, view := encodeChanges(changes), s.replica.View()
	if !s.budget.Full() || view == nil || s.consensus.Status().Self.Role != model.Writer {
		return encoded
	}
	for i, change := range changes {
		if encoded[i].Err == nil && len(change.Add) > len(change.Remove) && !view.Answered(change.ID) {
			encoded[i].Err = errCatalogFull
		}
	}
	return encoded
}
