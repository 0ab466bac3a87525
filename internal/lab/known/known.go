// Package known marks a test as expected to fail, since it shows a bug that is still open. The test runs like any
// other, and hands over what it found wrong as an error. A failure of its set-up is an ordinary failure.
//
// The page docs/known-issues.md, or one that it links to, names each such test, which package lint checks.
//
// It also marks the tests that show why Keelson needs one of its assumptions. That page names none of those.
package known

import (
	"testing"
)

// Bug takes the result of a test that fails every time. It fails the test if the bug did not show, so that a
// fix cannot leave its mark and its line on that page behind.
func Bug(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Errorf("this known bug did not show. If it is fixed, make this an ordinary test, and take it out of docs/known-issues.md")
		return
	}
	t.Logf("expected to fail: %v", wrong)
}
