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

// shadowError is the refusal of a field with the name of a required tag. A query reads such a field in place of the tag,
// so the line could pass for another sender's.
type shadowError struct{ name string }

func (e shadowError) Error() string {
	return fmt.Sprintf("the line is outside the token's scope, since it has a field with the name of the tag %q", e.name)
}

func (shadowError) Unwrap() error { return ErrClosed }

func (l *line) checkCarries(required map[string]string) error {
	for name, value := range required {
		if !slices.ContainsFunc(l.tags, func(t tag) bool { return string(t.name) == name && string(t.value) == value }) {
			return lackingError{name, value}
		}
		for i := range l.values {
			if string(l.values[i].name) == name {
				return shadowError{name}
			}
		}
	}
	return nil
}
