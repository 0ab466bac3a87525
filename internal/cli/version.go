package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// version is what the Go toolchain stamped into the binary: a tag, or a commit and its time.
func version() string {
	release := "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok {
		release = info.Main.Version
	}
	return fmt.Sprintf("keelson %s %s %s/%s", release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
