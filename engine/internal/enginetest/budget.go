package enginetest

import (
	"testing"
	"testing/synctest"

	"github.com/tidewell-grid/keelson/model"
)

// Held returns the bytes that a part of the memory holds.
func (n *Node[I, Q, E]) Held(part model.Part) int64 {
	held, _ := n.Budget.Part(part).Usage()
	return held
}

// LeaveRoom takes all but so many bytes of a part of the memory, until release is called.
func (n *Node[I, Q, E]) LeaveRoom(part model.Part, bytes int64) (release func()) {
	held, limit := n.Budget.Part(part).Usage()
	taken := n.Budget.Part(part).Empty()
	if !taken.Grow(limit - held - bytes) {
		panic("the memory cannot be filled")
	}
	return taken.Release
}

// LeaveCores takes all but so many of the cores for good.
func (n *Node[I, Q, E]) LeaveCores(t *testing.T, free int) {
	all := n.Budget.Cores(model.FlushWork)
	for range all.Size() - free {
		if _, err := all.Acquire(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

// MustWaitForRoom fails unless the work waits while a part of the memory is full, and then gives back what it took.
func (n *Node[I, Q, E]) MustWaitForRoom(t *testing.T, part model.Part, work func() error) {
	release, ended := n.LeaveRoom(part, 0), make(chan error, 1)
	go func() { ended <- work() }()
	synctest.Wait()
	early := len(ended)
	release()
	if err := <-ended; early > 0 || err != nil || n.Held(part) > 0 {
		t.Errorf("%d ended with no room, or the room was kept: %v", early, err)
	}
}
