package model

import (
	"crypto/rand"
	"time"

	"github.com/oklog/ulid/v2"
)

// NewID returns a fresh id that carries the current time.
func NewID() ID { return NewIDAt(time.Now()) }

// NewIDAt is NewID with the given time.
func NewIDAt(t time.Time) ID { return ulid.MustNew(ulid.Timestamp(t), rand.Reader) }
