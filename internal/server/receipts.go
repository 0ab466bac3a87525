package server

import (
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/model"
)

// countPoints gives each write a receipt to fill in, and counts that. It stands outside the check of the caller,
// so that it also learns of a sender whose credential has ended.
func (s *Server) countPoints(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		receipt := &model.Receipt{}
		next.ServeHTTP(w, r.WithContext(model.WithReceipt(r.Context(), receipt)))
		sender, refusal := s.senderOf(r)
		if sender == "" {
			return
		}
		if refusal != "" && len(receipt.Tables) == 0 {
			receipt.Refusal = refusal
		}
		s.intake.Count(sender, receipt, time.Now())
	})
}

// senderOf returns no name for a stranger. The refusal says why the sender may not write.
func (s *Server) senderOf(r *http.Request) (name, refusal string) {
	if s.credentials == nil {
		return access.CallerName(r.Context()), ""
	}
	switch holder, ended := s.credentials.Shown(r); {
	case ended != nil:
		return holder.Name, ended.Error()
	case !holder.May(model.IngestRight):
		return holder.Name, "its credential lacks the ingest right"
	default:
		return holder.Name, ""
	}
}
