//go:build !linux

package local

import "syscall"

// childAttributes leaves the child in its parent's process group: with no parent-death signal,
// only the terminal can end a child whose parent was killed.
func childAttributes() *syscall.SysProcAttr { return nil }
