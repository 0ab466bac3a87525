package machine

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Uptime returns a name for the machine's present boot, and how long that has lasted, by a clock that nobody
// sets. The name is empty where that cannot be told.
func Uptime() (boot string, up time.Duration) {
	var reading unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) != nil {
		return "", 0
	}
	namespace, _ := os.Readlink("/proc/self/ns/time") // Each may have an offset of its own. Older kernels have none.
	return string(id) + namespace, time.Duration(reading.Nano())
}
