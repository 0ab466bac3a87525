//go:build !linux

package fault

import "os/exec"

// DiskFaults reports whether a [Disk] has any effect on this system.
const DiskFaults = false

// Start starts the command on an ordinary disk.
func (d *Disk) Start(cmd *exec.Cmd, _ string) error { return cmd.Start() }

// LoseUnsynced loses nothing.
func (d *Disk) LoseUnsynced() error { return nil }

type unsynced struct{}
