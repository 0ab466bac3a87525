package model

import "unicode/utf8"

// The limits on a database's own values. Every node holds them all in memory.
const (
	MaxValueKeyBytes = 256
	MaxValueBytes    = 16 << 10
	// MaxValues bounds the keys, and MaxValuesBytes the keys and values together.
	MaxValues      = 4096
	MaxValuesBytes = 1 << 20
)

// Value is what one of a database's own keys holds.
type Value struct {
	Bytes []byte
	// Version is the log index at which it was set, or zero if the key holds nothing.
	Version uint64
	Read    Read
}

// ValidateValue returns an Invalid refusal unless a key may hold the bytes.
func ValidateValue(key string, value []byte) error {
	switch {
	case key == "" || len(key) > MaxValueKeyBytes || !utf8.ValidString(key):
		return Refuse(Invalid, "the key %.64q must be 1 to %d bytes of UTF-8", key, MaxValueKeyBytes)
	case len(value) > MaxValueBytes:
		return Refuse(Invalid, "the value of %q has %d bytes; the limit is %d", key, len(value), MaxValueBytes)
	}
	return nil
}
