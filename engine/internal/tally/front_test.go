package tally

import "testing"

func TestAFileThatIsInterruptedSeesWhatCameBetween(t *testing.T) {
	for _, between := range []uint32{0, 2} {
		page, bytes := noFronts, int64(0)
		page.floorFor(1, &bytes)
		if page.last[0] = 10; page.floorFor(1, &bytes)[0] >= 10 {
			t.Error("a file's own cells cast doubt on its next row group")
		}
		page.floorFor(between, &bytes)
		if page.last[0] = 20; page.floorFor(1, &bytes)[0] != 20 {
			t.Errorf("the cells of a file with stamp %d were overlooked", between)
		}
	}
}
