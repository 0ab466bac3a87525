package machine

import (
	"crypto/rand"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// Locate returns a name for a file that stays the same for one boot of the machine, and that no copy of the file
// has. Where that cannot be told, each call gives a new one.
func Locate(path string) string {
	var file unix.Stat_t
	boot, _ := Uptime()
	if boot == "" || unix.Stat(path, &file) != nil {
		return rand.Text()
	}
	return fmt.Sprintf("%016x-%x-%x", xxhash.Sum64String(boot), file.Dev, file.Ino)
}
