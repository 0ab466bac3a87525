package health

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// describeExpiry names a credential that others show to a node, and says how to renew it.
func describeExpiry(e identity.Expiry, where string) advice {
	kind, remedy := "certificate", "Issue another under the same name."
	switch {
	case !e.Certificate:
		kind, remedy = "token", "Renew it with `"+RenewalCommand(e.Holder())+"`: a sender keeps its points for only so long."
	case e.Role != "":
		remedy = "Renew it with `keelson issue node " + string(e.Role) + " --out keelson-credentials/" + string(e.Role) + "`."
	case e.Name == identity.AdminDir:
		remedy = "Renew it with `keelson issue client admin --right admin --out keelson-credentials/admin`."
	}
	return advise("The %s of %q is in use on %s, and is valid only until %s. %s", kind, e.Name, where, e.Expires.UTC().Format(time.RFC3339), advice(remedy))
}

var escapeName = strings.NewReplacer(",", `\,`, "=", `\=`, " ", `\ `).Replace

// RenewalCommand returns the command that issues a token with the same name, rights and scope.
func RenewalCommand(h identity.Holder) string {
	args := []string{"issue", "token", h.Name}
	for _, right := range []model.Right{model.ReadRight, model.IngestRight} {
		if h.May(right) {
			args = append(args, "--right", string(right))
		}
	}
	for _, table := range h.Scope.Tables {
		args = append(args, "--table", escapeName(table))
	}
	for _, tag := range slices.Sorted(maps.Keys(h.Scope.Tags)) {
		args = append(args, "--tag", escapeName(tag)+"="+escapeName(h.Scope.Tags[tag]))
	}
	if h.Scope.MaxTables > 0 {
		args = append(args, "--max-tables", strconv.Itoa(h.Scope.MaxTables))
	}
	return hint.Command(args...)
}

// ExpiryNotices returns what a reader or compactor tells its writer of the clients' credentials, which it alone may see.
// It looks at them once a second, and is for one goroutine.
func ExpiryNotices(credentials *identity.Credentials, role model.Role) func(now time.Time) string {
	var notice string
	looks := rate.Sometimes{Interval: time.Second}
	return func(now time.Time) string {
		looks.Do(func() { notice = expiryNotice(credentials, role, now) })
		return notice
	}
}

// expiryNotice names the credential that ends first, and is empty if none ends soon.
func expiryNotice(credentials *identity.Credentials, role model.Role, now time.Time) string {
	ending := slices.DeleteFunc(credentials.Expiring(now, certificateNotice), func(e identity.Expiry) bool { return e.Role != "" })
	if len(ending) == 0 {
		return ""
	}
	notice := describeExpiry(ending[0], "a "+string(role))
	if len(ending) > 1 {
		notice += advise(" That node's own status names %d more.", len(ending)-1)
	}
	return string(notice)
}

// inOthersExpiries passes on those notices, each once.
func (p *problems) inOthersExpiries(fleet map[uint64]roster.Report) {
	notices := map[string]bool{}
	for _, report := range fleet {
		if report.Live && report.Condition.Expiry != "" {
			notices[report.Condition.Expiry] = true
		}
	}
	for _, notice := range slices.Sorted(maps.Keys(notices)) {
		p.add(badCredentials, "%s", advice(notice))
	}
}
