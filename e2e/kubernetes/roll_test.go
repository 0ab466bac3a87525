package kubernetes_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// flakyKubectl has a pod for each file in old/, and fails one listing once the first has gone.
const flakyKubectl = `
kubectl() {
  case "$*" in
    *"get pods"*)
      if [ ! -e old/writer-0 ] && mkdir failed 2>/dev/null; then return 1; fi
      for pod in $(ls old); do echo "True/$pod"; done ;;
    *"/eviction"*) local path="$*"; path=${path##*/pods/}; rm "old/${path%%/*}" ;;
    *"get statefulset"*) echo 2 ;;
  esac
}
mkdir old && touch old/writer-0 old/writer-1 && export -f kubectl && "$0"
`

func TestARollGoesOnAfterAListingFails(t *testing.T) {
	need.Long(t)
	script, err := filepath.Abs("../../deploy/kubernetes/roll-writers")
	if err != nil {
		t.Fatal(err)
	}
	roll := exec.CommandContext(t.Context(), need.Program(t, "bash"), "-c", flakyKubectl, script)
	roll.Dir = t.TempDir()
	output, err := roll.CombinedOutput()
	if left, _ := os.ReadDir(filepath.Join(roll.Dir, "old")); err != nil || len(left) > 0 {
		t.Errorf("%d writers are still old, and it ends with %v: %s", len(left), err, output)
	}
}
