package cli

import (
	"slices"
	"testing"

	"github.com/alecthomas/kong"
)

func TestTheFieldsOfDetailsAreTakenAsPeopleTypeThem(t *testing.T) {
	var flags detailFlags
	parser := kong.Must(&flags)
	_, err := parser.Parse([]string{"--integral", "kw, wind speed", "--integral", `a\,b`})
	if want := (fieldNames{"kw", "wind speed", "a,b"}); err != nil || !slices.Equal(flags.Integral, want) {
		t.Errorf("got %q, %v", flags.Integral, err)
	}
	if _, err := parser.Parse([]string{"--states", ""}); err == nil {
		t.Error("an empty name was taken")
	}
}
