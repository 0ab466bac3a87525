package budget

import "testing"

func TestGarbageFollowsWhatIsAliveAndNotWhatIsReserved(t *testing.T) {
	const limit = 100 << 30
	for _, c := range []struct{ live, reserved, least, most int64 }{
		{live: 256 << 20, reserved: 8 << 30, least: 512 << 20, most: 768 << 20},
		{live: 8 << 30, reserved: 8 << 30, least: 8 << 30, most: 9 << 30},
		{live: 8 << 30, least: 1 << 30, most: 2 << 30},
	} {
		if garbage := c.live * int64(collectorPercent(c.live, c.reserved, limit)) / 100; garbage < c.least || garbage > c.most {
			t.Errorf("with %d MiB alive and %d reserved, there may be %d of garbage", c.live>>20, c.reserved>>20, garbage>>20)
		}
	}
}

func TestASmallLimitLeavesRoomForTheProgramsCode(t *testing.T) {
	const code = 64 << 20
	for limit := int64(LeastMemory); limit < 64<<30; limit *= 2 {
		if l, err := LimitsOf(0, limit); err != nil || l.Memory+code >= limit || l.Memory < limit*2/3 {
			t.Errorf("of %d MiB, the runtime may have %d: %v", limit>>20, l.Memory>>20, err)
		}
	}
}

func TestACollectionThatEndsLateHasRoom(t *testing.T) {
	const limit = 432 << 20
	for live := int64(16 << 20); live <= 300<<20; live += 4 << 20 {
		if garbage := live * int64(collectorPercent(live, 80<<20, limit)) / 100; live+2*garbage > limit {
			t.Errorf("with %d MiB alive, there may be %d of garbage", live>>20, garbage>>20)
		}
	}
}
