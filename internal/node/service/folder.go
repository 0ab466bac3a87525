package service

import "github.com/tidewell-grid/keelson/internal/state/garbage"

// Folder returns the prefix of keys that is the cluster's alone, or "" until the node has its state.
func (s *Service) Folder() string {
	if cluster := s.replica.Roster().Cluster; cluster != "" {
		return garbage.Folder(cluster)
	}
	return ""
}
