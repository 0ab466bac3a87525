package cli

import (
	"strings"
	"testing"
	"time"
)

// The bucket's name is invalid, so a command that got as far as the bucket would say that.
func TestRestoreChecksItsArgumentsFirst(t *testing.T) {
	for want, args := range map[string][]string{
		"is in the future":       {"--to", "now+1h", "--yes"},
		"no index above zero":    {"--to", "yesterday", "--yes"},
		"above zero":             {"--undo", "0", "--yes"},
		"--confirm-time":         {"--confirm-time", "2999-01-01", "--yes"},
		"--expect-writers must":  {"--expect-writers", "99", "--yes"},
		"no such file":           {"--from", "absent.backup", "--yes"},
		"confirm it with --yes":  {"--undo-delete", "5"},
		"must have the form s3:": {"--to", "1,234,567", "--undo", "5,6", "--dry-run"},
	} {
		var out strings.Builder
		code := Run(t.Context(), append([]string{"restore", "--bucket", "nowhere"}, args...), &Console{Out: &out, Err: &out})
		if code == 0 || !strings.Contains(out.String(), want) {
			t.Errorf("%v gives exit code %d: %s", args, code, &out)
		}
	}
}

func TestOnlyTheOperatorConfirmsTheTime(t *testing.T) {
	for name, c := range map[string]struct {
		command   restoreCommand
		typed     string
		confirmed bool
	}{
		"--yes":          {command: restoreCommand{Yes: true}, typed: "yes\n"},
		"Enter":          {typed: "\n"},
		"the prompt":     {typed: "Yes\r\n", confirmed: true},
		"--confirm-time": {command: restoreCommand{Yes: true, ConfirmTime: "now"}, confirmed: true},
	} {
		console := &Console{In: strings.NewReader(c.typed), Err: new(strings.Builder), Interactive: true}
		watched := time.Now()
		if got := c.command.confirmedTime(t.Context(), console); got.IsZero() == c.confirmed || c.confirmed && got.Before(watched) {
			t.Errorf("%s gives %v", name, got)
		}
	}
}
