package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// release is what the Go toolchain stamped into the binary: a tag, or a commit and its time.
func release() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}

func version() string {
	return fmt.Sprintf("keelson %s %s %s/%s", release(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
