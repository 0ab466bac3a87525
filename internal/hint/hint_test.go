package hint_test

import (
	"os/exec"
	"strings"
	"testing"
	"unicode"

	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestAShellReadsBackEachArgument(t *testing.T) {
	need.Program(t, "bash")
	for _, name := range []string{"wind", "", "a b", "Größe", "it's", `"x"`, `a\b`, "$(echo ran)", "`echo ran`", "'; echo ran; '", "*", "~", "a\nb", "\x1b[2J"} {
		command := hint.Command("drop", name)
		got, err := exec.CommandContext(t.Context(), "bash", "-c", `keelson() { printf '<%s>' "$@"; }; `+command).CombinedOutput()
		if err != nil || string(got) != "<drop><"+name+">" || strings.ContainsFunc(command, unicode.IsControl) {
			t.Errorf("%q gives %q, %v", command, got, err)
		}
	}
}
