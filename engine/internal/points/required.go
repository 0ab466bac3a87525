package points

import (
	"fmt"
	"slices"
)

// lackingError is the refusal of a sound line that lacks a required tag.
type lackingError struct{ name, value string }

func (e lackingError) Error() string {
	return fmt.Sprintf("the line is outside the token's scope, since it lacks the tag %q", e.name+"="+e.value)
}

func (lackingError) Unwrap() error { return ErrClosed }

func (l *line) checkCarries(required map[string]string) error {
	for name, value := range required {
		if !slices.ContainsFunc(l.tags, func(t tag) bool { return string(t.name) == name && string(t.value) == value }) {
			return lackingError{name, value}
		}
	}
	return nil
}
