package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/model"
)

func TestAScopeThatIsLikelyASlipGivesNoToken(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "credentials")
	if err := identity.Init(dir, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	for _, test := range [][3]string{
		{"--table", "", "table is empty"},
		{"--table", "wind,sun", "could be two tables"},
		{"--table", "'wind*'", "a space or a quote"},
		{"--table", "wind\r", "a space or a quote"},
		{"--table", "*wind", "not at its end"},
		{"--table", "/wind.*/", "not at its end"},
		{"--max-tables", "0", "at least 1"},
		{"--max-tables", "5", "needs the tables that it counts"},
		{"--tag", "", "not like KEY=VALUE"},
		{"--tag", "farm=", "not like KEY=VALUE"},
		{"--tag", "farm = north", "a space or a quote"},
		{"--tag", "farm='north'", "a space or a quote"},
		{"--tag", "farm=north,site=a", "could be two tags"},
	} {
		var out, said bytes.Buffer
		args := []string{"issue", "token", "acme", "--right", "read", "--valid-for", "1m", "--authority", filepath.Join(dir, identity.AuthorityDir), test[0], test[1]}
		if code := Run(t.Context(), args, &Console{Out: &out, Err: &said}); code == 0 || out.Len() > 0 || !strings.Contains(said.String(), test[2]) {
			t.Errorf("%q: exit code %d, %s%s", test, code, &out, &said)
		}
	}
}

func TestAScopeTakesTheEscapesOfLineProtocol(t *testing.T) {
	scope, err := scopeFlags{Table: []string{`a\,b*`, `c\ `}, Tag: []string{`farm=North Sea`}}.scope()
	if got := fmt.Sprintf("%q %q", scope.Tables, scope.Tags); err != nil || got != `["a,b*" "c "] map["farm":"North Sea"]` {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestTheAdvisedRenewalKeepsATokensRightsAndScope(t *testing.T) {
	need.Program(t, "bash")
	dir := filepath.Join(t.TempDir(), "credentials")
	if err := identity.Init(dir, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	old := identity.Holder{Name: "acme", Rights: []model.Right{model.ReadRight, model.IngestRight}, Scope: model.Scope{
		Tables: []string{"wind*", "a,b "}, Tags: map[string]string{"farm": "North Sea, 'x'=1", "a=b": "$c"}, MaxTables: 3,
	}}
	words, err := exec.CommandContext(t.Context(), "bash", "-c", `keelson() { printf '%s\n' "$@"; }; `+health.RenewalCommand(old)).Output()
	if err != nil {
		t.Fatal(err)
	}
	var token bytes.Buffer
	args := append(strings.Split(strings.TrimSuffix(string(words), "\n"), "\n"), "--authority", filepath.Join(dir, identity.AuthorityDir))
	Run(t.Context(), args, &Console{Out: &token, Err: &token})
	node, err := identity.Load(filepath.Join(dir, "reader"))
	if err != nil {
		t.Fatal(err)
	}
	renewed, err := node.Authenticate(&http.Request{Header: http.Header{"Authorization": {"Token " + token.String()}}})
	if !reflect.DeepEqual(renewed, old) {
		t.Errorf("%q gave %+v: %v, %s", args, renewed, err, &token)
	}
}
