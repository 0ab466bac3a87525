package level1

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
)

// halter stops Pebble for good at its first failure.
//
// Pebble cannot go on after a failed write: it calls Fatalf, which must not return, or it panics, on
// any of its goroutines. So it never hears of one. The goroutine that meets the failure waits for
// ever, as does each that then tries to change the disk, which is left as a crash would leave it.
// Those goroutines and Pebble's memory stay until the process ends.
type halter struct {
	once   sync.Once
	halted chan struct{}
	cause  error

	// changing is held for reading by each change of the disk.
	changing sync.RWMutex
	// open holds Pebble's files, as io.Closers.
	open sync.Map
}

func newHalter() *halter { return &halter{halted: make(chan struct{})} }

func (h *halter) fail(err error) {
	h.once.Do(func() {
		h.cause = err
		close(h.halted)
	})
}

// err returns the failure, if there has been one.
func (h *halter) err() error {
	select {
	case <-h.halted:
		return h.cause
	default:
		return nil
	}
}

// change makes one of Pebble's changes to the disk. It returns only if that succeeds.
func (h *halter) change(call func() error) {
	if h.try(call) != nil {
		select {}
	}
}

// try makes a change to the disk, unless one has failed.
func (h *halter) try(call func() error) error {
	h.changing.RLock()
	defer h.changing.RUnlock()
	err := h.err()
	if err == nil {
		if err = call(); err != nil {
			h.fail(err)
		}
	}
	return err
}

// run calls Pebble on a goroutine that can be left behind. The call has succeeded only if run
// returns nil.
func (h *halter) run(call func() error) error {
	if err := h.err(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				h.fail(fmt.Errorf("pebble: %v", cause))
			}
		}()
		done <- call()
	}()
	select {
	case err := <-done:
		return err
	case <-h.halted:
		return h.cause
	}
}

// release waits for the changes that are under way, bars all others, and closes what Pebble left open.
func (h *halter) release() {
	h.fail(errors.New("the log is closed"))
	h.changing.Lock()
	defer h.changing.Unlock()
	for file := range h.open.Range {
		_ = file.(io.Closer).Close() // Nothing more is expected of the file.
	}
	h.open.Clear()
}

type pebbleLogger struct {
	*slog.Logger
	halter *halter
}

func (l pebbleLogger) Infof(format string, args ...any) { l.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.halter.fail(fmt.Errorf("pebble: "+format, args...))
	select {}
}
