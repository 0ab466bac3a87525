//go:build !linux

package machine

import "time"

// Uptime names no boot, since only Linux is asked.
func Uptime() (boot string, up time.Duration) { return "", 0 }
