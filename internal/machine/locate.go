package machine

import (
	"crypto/rand"
	"fmt"
	"strings"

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
	return fmt.Sprintf("%s%x-%x", bootPrefix(boot), file.Dev, file.Ino)
}

// IsHere reports whether Locate gave a name on this machine, and since it last started.
func IsHere(name string) bool {
	boot, _ := Uptime()
	return strings.HasPrefix(name, bootPrefix(boot))
}

func bootPrefix(boot string) string { return fmt.Sprintf("%016x-", xxhash.Sum64String(boot)) }
