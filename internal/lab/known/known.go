// Package known marks a test as expected to fail, since it shows a bug that is still open. The test runs like any
// other, and hands over what it found wrong as an error. A failure of its set-up is an ordinary failure.
//
// The README, or a page that it links to, names each such test, which package lint checks.
//
// It also marks the tests that show why Keelson needs one of its assumptions. Those pages name none of those.
package known

import (
	"slices"
	"strings"
	"testing"
)

// Bug takes the result of a test that fails every time, and the words that its error is expected to have. It fails the
// test if the bug did not show, so that a fix cannot leave its mark and its line in the known issues behind. It also does if
// the error lacks those words, so that a worse bug cannot hide behind a known one.
func Bug(t testing.TB, wrong error, expected ...string) {
	t.Helper()
	switch {
	case wrong == nil:
		t.Errorf("this known bug did not show. If it is fixed, make this an ordinary test, and take it out of the known issues")
	case slices.ContainsFunc(expected, func(words string) bool { return !strings.Contains(wrong.Error(), words) }):
		t.Errorf("the known bug says %q, and this is another failure: %v", expected, wrong)
	default:
		t.Logf("expected to fail: %v", wrong)
	}
}
