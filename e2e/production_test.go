package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// TestAProductionClusterNeedsNoMoreThanItsBucketPolicies runs every kind of maintenance under TLS,
// and then holds each bucket request against the policy that is shipped for its sender's role.
func TestAProductionClusterNeedsNoMoreThanItsBucketPolicies(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 3, Readers: 1, Compactors: 1, TLS: true, Flags: shortGrace})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	points := readings(hoursAgo(50), 60)
	for batch := range slices.Chunk(points, len(points)/12) {
		c.write("wind", batch)
	}
	c.eventually("the compactor has merged files", func(context.Context) error {
		if n := len(c.files("wind")); n >= 12 {
			return fmt.Errorf("there are %d", n)
		}
		return nil
	})
	c.keelson("transfer")
	c.awaitRollups(c.client(c.Nodes(model.Reader)...), "wind_1m", points)
	c.keelson("delete", "wind", "--tag", "turbine=east", "--from", "2000-01-01", "--to", "now", "--yes")
	expiring := c.files("wind")
	c.keelson("policy", "retention", "wind", "1d", "--yes")
	c.awaitGone(expiring)
	c.try("history").expect(t, 0, identity.AdminDir)

	for _, n := range c.Nodes() {
		policy, requests := readPolicy(t, n.Role), proxy.since(time.Time{}, n)
		if len(requests) == 0 {
			t.Errorf("%s never used the bucket", n.Name)
		}
		for _, e := range requests {
			if err := policy.check(e.Request); err != nil {
				t.Errorf("%s: %v", n.Name, err)
			}
		}
	}
}

func TestTheBucketPoliciesForbidWhatARoleDoesNotNeed(t *testing.T) {
	t.Parallel()
	put := func(key string) fault.Request { return fault.Request{Method: http.MethodPut, Key: key, IfMatch: "tag"} }
	remove := func(key string) fault.Request { return fault.Request{Method: http.MethodPost, Deletes: []string{key}} }
	create := func(key string) fault.Request {
		return fault.Request{Method: http.MethodPut, Key: key, IfNoneMatch: "*"}
	}
	segment := layout.SegmentKey("c", 1, 1)
	for role, requests := range map[model.Role][]fault.Request{
		model.Reader:    {put("wind/file"), remove("wind/file"), create(segment), remove(segment)},
		model.Compactor: {put(headKey), put("_keelson/writers/1"), put("_keelson/ledger/c/1"), remove("wind/file"), create(segment), remove(segment)},
		model.Writer:    {remove(headKey), {Method: http.MethodPut, Key: "wind/file"}},
	} {
		for _, r := range requests {
			if readPolicy(t, role).check(r) == nil {
				t.Errorf("a %s may %+v", role, r)
			}
		}
	}
}

// By S3's reference, a denial of s3:DeleteObjectVersion also refuses the delete of an object that has no version.
func TestOnlyThePolicyForABucketWithVersionsDeniesDeletingThem(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]bool{"bucket": false, "bucket-with-versions": true} {
		denies := false
		for _, s := range readPolicy(t, name).Statement {
			denies = denies || s.Effect == "Deny" && slices.Contains(s.Action, "s3:DeleteObjectVersion")
		}
		if denies != want {
			t.Errorf("%s.json denies it: %v", name, denies)
		}
	}
}

// policy is as much of an IAM policy as the shipped ones use.
type policy struct {
	Statement []struct {
		Effect                        string
		Action, Resource, NotResource []string
		Condition                     struct{ Null map[string]string }
	}
}

func readPolicy[Name ~string](t *testing.T, name Name) (p policy) {
	text, err := os.ReadFile(filepath.Join("..", "deploy", "iam", string(name)+".json"))
	if err := errors.Join(err, json.Unmarshal(text, &p)); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p policy) check(r fault.Request) error {
	const bucket = "arn:aws:s3:::example-bucket"
	const objects = bucket + "/keelson/"
	switch {
	case len(r.Deletes) > 0:
		var errs []error
		for _, key := range r.Deletes {
			errs = append(errs, p.allows("s3:DeleteObject", objects+key, r))
		}
		return errors.Join(errs...)
	case r.Method == http.MethodPut && r.IfMatch == "" && r.IfNoneMatch == "":
		return fmt.Errorf("the bucket's policy denies the write of %s, which has no condition", r.Key)
	case r.Method == http.MethodPut:
		return p.allows("s3:PutObject", objects+r.Key, r)
	case r.Method == http.MethodGet && r.Key == "":
		return p.allows("s3:ListBucket", bucket, r)
	case r.Method == http.MethodGet:
		return p.allows("s3:GetObject", objects+r.Key, r)
	}
	return fmt.Errorf("no policy foresees %s %s", r.Method, r.Key)
}

func (p policy) allows(action, resource string, r fault.Request) error {
	names := func(pattern string) bool {
		prefix, wild := strings.CutSuffix(pattern, "*")
		return resource == pattern || (wild && strings.HasPrefix(resource, prefix))
	}
	effects := map[string]bool{}
	for _, s := range p.Statement {
		named := slices.ContainsFunc(s.Resource, names) || s.NotResource != nil && !slices.ContainsFunc(s.NotResource, names)
		if slices.Contains(s.Action, action) && named && (s.Condition.Null["s3:if-none-match"] == "" || r.IfNoneMatch == "") {
			effects[s.Effect] = true
		}
	}
	if effects["Deny"] || !effects["Allow"] {
		return fmt.Errorf("%s on %s is not allowed", action, resource)
	}
	return nil
}

func TestACompactorMayReplaceNoFile(t *testing.T) {
	if readPolicy(t, model.Compactor).check(fault.Request{Method: http.MethodPut, Key: "data/wind/file", IfMatch: `"etag"`}) == nil {
		t.Error("its policy allows that")
	}
}

func TestCredentialsAreRenewedAndRevokedWithNoRestart(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, TLS: true})
	l := c.startLoad()
	issue := func(args ...string) string {
		return strings.TrimSpace(c.keelson(append([]string{"issue", "--authority", c.Credentials(identity.AuthorityDir)}, args...)...))
	}
	writers := c.Credentials(string(model.Writer))
	issue("node", "writer", "--out", writers, "--valid-for", "1d")
	c.eventually("status warns of the expiry", func(context.Context) error { return c.try("status").is(3, "valid only until") })
	issue("node", "writer", "--out", writers)
	c.eventually("the renewal is in use", func(context.Context) error { return c.try("status").is(0) })

	token := issue("token", "dashboard", "--right", "read")
	c.try("status", "--token", token).expect(t, 0)
	c.try("transfer", "--token", token).expect(t, 1, "admin right")
	c.check(os.WriteFile(filepath.Join(writers, identity.RevokedFile), []byte("dashboard\n"), 0o600))
	c.eventually("the token is turned away", func(context.Context) error { return c.try("status", "--token", token).is(1, "revoked") })
	l.checkSaved()
}
