package restore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// AppliedHeader is in a node's answer at /livez. It lets a restore, which has no credential, see whether
// the node applies changes.
const AppliedHeader = "Keelson-Applied"

// noState is the AppliedHeader of a node that has yet to load or receive its state.
const noState = "none"

// askTimeout bounds one question to a writer.
const askTimeout = 2 * time.Second

// Applied returns the value of AppliedHeader for a node's state, which may be nil.
func Applied(view *state.View) string {
	if view == nil {
		return noState
	}
	return fmt.Sprintf("%s/%d", view.Roster().Cluster, view.Position().Index)
}

// Ask returns the AppliedHeader of whatever runs at an address, or "" if nothing listens there. After an
// error, a writer may be running there.
type Ask func(ctx context.Context, address string) (applied string, err error)

// AskOverHTTP is the Ask of the real network.
func AskOverHTTP(ctx context.Context, address string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	applied, err := getApplied(ctx, "https://"+address)
	if errors.Is(err, http.ErrSchemeMismatch) {
		applied, err = getApplied(ctx, "http://"+address)
	}
	if refusedOnLoopback(err) {
		return "", nil
	}
	return applied, err
}

// refusedOnLoopback reports whether this machine has said that nothing listens. Any other refusal may be that of a firewall
// or a load balancer, behind which the writer runs.
func refusedOnLoopback(err error) bool {
	dial, ok := errors.AsType[*net.OpError](err)
	if !ok || !errors.Is(err, syscall.ECONNREFUSED) {
		return false
	}
	address, ok := dial.Addr.(*net.TCPAddr)
	return ok && address.IP.IsLoopback()
}

// asker checks no certificate. It sends no secret, and an answer can only hold a restore back or shorten its wait.
var asker = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}, //nolint:gosec // see above
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func getApplied(ctx context.Context, node string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node+"/livez", http.NoBody)
	if err != nil {
		return "", err
	}
	response, err := asker.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if applied := response.Header.Get(AppliedHeader); applied != "" {
		return applied, nil
	}
	return "", errors.New("it answers, and does not say what it has applied")
}

// savingWithin is a time in which a cluster with a majority saves several entries.
const savingWithin = time.Second

// IsSaving reports whether any writer of a cluster is seen to apply changes. ask may be nil.
func IsSaving(ctx context.Context, runtime machine.Runtime, ask Ask, members roster.Roster) bool {
	w := &watcher{Config: Config{Runtime: runtime, Watch: Watch{Ask: ask}}}
	for _, writer := range members.Writers() {
		w.addresses = append(w.addresses, writer.Address)
	}
	before := w.askAll(ctx)
	runs := slices.ContainsFunc(w.addresses, func(address string) bool { return before.serves(address, members.Cluster) })
	return runs && runtime.Sleep(ctx, savingWithin) == nil && w.askAll(ctx).movedSince(before, members.Cluster)
}

// answers holds what the writers said at one time, by address. One that could not be asked is absent.
type answers map[string]string

func (a answers) has(address string) bool {
	_, heard := a[address]
	return heard
}

// runs reports whether what answered at an address is, or may become, a node of the cluster.
func (a answers) runs(address, cluster string) bool {
	return a[address] == noState || a.serves(address, cluster)
}

// serves reports whether what answered at an address has a state of the cluster.
func (a answers) serves(address, cluster string) bool {
	return strings.HasPrefix(a[address], cluster+"/")
}

// movedSince reports whether a writer of the cluster has applied a change between two rounds of questions.
func (a answers) movedSince(before answers, cluster string) bool {
	for address, applied := range a {
		if earlier := before[address]; earlier != applied && strings.HasPrefix(earlier, cluster+"/") && strings.HasPrefix(applied, cluster+"/") {
			return true
		}
	}
	return false
}
