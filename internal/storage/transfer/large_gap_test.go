package transfer

import (
	"slices"
	"testing"
	"time"
)

func TestAStoreThatKeepsAnsweringGetsFewerUnearnedCopies(t *testing.T) {
	for name, c := range map[string]struct {
		answers func(second int) bool
		want    []int
	}{
		"slow":     {func(int) bool { return true }, []int{0, 15}},
		"silent":   {func(int) bool { return false }, []int{0, 5, 10, 15}},
		"returned": {func(second int) bool { return second >= 7 }, []int{0, 5, 10}},
	} {
		var account largeCopies
		var copies []int
		for second, began := 0, time.Now(); second < 20; second++ {
			now := began.Add(time.Duration(second) * time.Second)
			if c.answers(second) {
				account.hear(now)
			}
			if account.pay(now) {
				copies = append(copies, second)
			}
		}
		if !slices.Equal(copies, c.want) {
			t.Errorf("%s: copies at %v s, and not %v", name, copies, c.want)
		}
	}
}
