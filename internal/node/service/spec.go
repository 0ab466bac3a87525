package service

import (
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

// CheckSpec refuses a spec that the node's executor does not take, so that no order is saved which could never be carried out.
func (s *Service) CheckSpec(check func(checker model.SpecChecker, table, spec string) error, table, spec string) error {
	if spec == "" {
		return nil
	}
	checker, knows := guard.As[model.SpecChecker](s.executor)
	if !knows {
		return model.Refuse(model.Invalid, "this node's executor takes no spec: that is for a database that embeds Keelson")
	}
	if err := guard.Call(func() error { return check(checker, table, spec) }); err != nil {
		return model.Refuse(model.Invalid, "spec: %v", err)
	}
	return nil
}
