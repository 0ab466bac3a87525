package health

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
)

// addExpiry names a credential that others show to this node, and says how to renew it.
func (p *problems) addExpiry(e identity.Expiry) {
	kind, remedy := "certificate", "Issue another under the same name."
	switch {
	case !e.Certificate:
		kind, remedy = "token", "Issue another: a sender keeps its points for only so long."
	case e.Role != "":
		remedy = "Renew it with `keelson issue node " + string(e.Role) + " --out keelson-credentials/" + string(e.Role) + "`."
	case e.Name == identity.AdminDir:
		remedy = "Renew it with `keelson issue client admin --right admin --out keelson-credentials/admin`."
	}
	p.add(badCredentials, "The %s of %q is in use on this node, and is valid only until %s. %s", kind, e.Name, e.Expires.UTC().Format(time.RFC3339), advice(remedy))
}
