//go:build !linux

package fault

// WatchMachine returns a machine that is never seen to withhold a core.
func WatchMachine() (*Machine, error) { return &Machine{}, nil }
