package known

import "testing"

// An Assumption is one of the points under "What Keelson assumes" in docs/promises.md, by its number there.
type Assumption int

// The assumptions, in the order of that page.
const (
	RequestsMayLandLate Assumption = iota + 1
	SomeDiskKeepsAChange
	TheStoreKeepsItsWord
	LostWritersAreLost
	AClockCountsASuspension
	TokensAreTheirHolders
)

// Needs takes the result of a test that breaks an assumption on purpose, to show the harm that follows. It fails the
// test if there was none, since Keelson then promises less than it could. Such a test shows no bug.
func Needs(t testing.TB, broken Assumption, harm error) {
	t.Helper()
	if harm == nil {
		t.Errorf("breaking assumption %d did no harm. If it is not needed here, make this an ordinary test, and narrow it in docs/promises.md", broken)
		return
	}
	t.Logf("without assumption %d: %v", broken, harm)
}
