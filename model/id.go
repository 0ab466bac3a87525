package model

import (
	"crypto/rand"

	"github.com/oklog/ulid/v2"
)

// NewID returns a fresh id that carries the current time.
func NewID() ID { return ulid.MustNew(ulid.Now(), rand.Reader) }
