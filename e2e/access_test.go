package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// tokenClient calls the given nodes with a new token that has one right.
func (c cluster) tokenClient(right model.Right, nodes ...*local.Node) *client.Client {
	c.t.Helper()
	token := c.issue("token", "has-"+string(right), "--right", string(right))
	cl, err := client.New(client.Config{URLs: local.URLs(nodes), TLS: c.outsider(), Token: token})
	c.check(err)
	c.t.Cleanup(cl.Close)
	return cl
}

// addRogue starts a node with a role's true credential. It also trusts an authority of its holder's
// own, in the directory that it returns, so it takes that authority's administrator for the cluster's.
func (c cluster) addRogue(role model.Role) (rogue *local.Node, own string) {
	own, held := filepath.Join(c.t.TempDir(), "own"), filepath.Join(c.t.TempDir(), "held")
	c.check(identity.Init(own, nil, time.Hour))
	c.check(os.CopyFS(held, os.DirFS(c.Credentials(string(role)))))
	dirs := []string{held, filepath.Join(own, identity.AdminDir)}
	var both []byte
	for _, dir := range dirs {
		ca, err := os.ReadFile(filepath.Join(dir, identity.CAFile))
		c.check(err)
		both = append(both, ca...)
	}
	for _, dir := range dirs {
		c.check(os.WriteFile(filepath.Join(dir, identity.CAFile), both, 0o600))
	}
	rogue, err := c.NewNode(role)
	c.check(err)
	rogue.Flags = append(rogue.Flags, "--credentials", held)
	c.check(rogue.Start())
	c.check(rogue.WaitReady(c.ctx()))
	return rogue, own
}

// Of two writers neither can depose the other, so the pauses of a busy machine cost no term.
// Of three they may, so there each new term must have a reason that a pause explains.
func TestALearnersCredentialChangesNothing(t *testing.T) {
	for _, writers := range []int{2, 3} {
		t.Run(fmt.Sprint(writers, " writers"), func(t *testing.T) { tryLearnersCredentials(t, writers) })
	}
}

// followsAPause reports whether a writer that its machine held up could be the reason for a term.
func followsAPause(term *api.Term) bool {
	return slices.Contains([]string{lead.ReasonSilence, lead.ReasonStepDown, lead.ReasonNoMajority}, term.Reason) || lead.ForHealth(term.Reason)
}

func tryLearnersCredentials(t *testing.T, writers int) {
	c := start(t, local.Config{Writers: writers, TLS: true})
	c.check(c.postLines(c.ctx(), c.leader(), "wind power=1"))
	leader := c.leader()
	before, err := leader.Status(c.ctx())
	c.check(err)
	for _, role := range []model.Role{model.Reader, model.Compactor} {
		rogue, own := c.addRogue(role)
		admin, err := identity.Load(filepath.Join(own, identity.AdminDir))
		c.check(err)
		authority, err := identity.OpenAuthority(filepath.Join(own, identity.AuthorityDir))
		c.check(err)
		token, err := authority.Token(identity.Holder{Name: "rogue", Rights: []model.Right{model.IngestRight}}, time.Minute)
		c.check(err)
		caller := &http.Client{Transport: &http.Transport{TLSClientConfig: admin.ClientTLS()}}
		for procedure, message := range map[string]proto.Message{
			api.MaintenanceServiceDeleteProcedure:         &api.DeleteRequest{Id: model.NewID().String(), Table: "wind", MinTime: api.TimeOf(0), MaxTime: timestamppb.Now()},
			api.MaintenanceServiceSetRetentionProcedure:   &api.SetRetentionRequest{Id: model.NewID().String(), Table: "wind", Keep: durationpb.New(time.Hour)},
			api.CatalogServiceCommitProcedure:             api.CommitRequestOf(model.Change{ID: model.NewID(), Remove: c.files("wind", leader)}),
			api.RecoveryServiceMarkStateProcedure:         &api.MarkStateRequest{Id: model.NewID().String()},
			api.ClusterServiceRemoveMemberProcedure:       &api.RemoveMemberRequest{Name: c.writersBut(leader)[0].Name},
			api.ClusterServiceTransferLeadershipProcedure: &api.TransferLeadershipRequest{},
		} {
			// The rogue takes each call, and passes a token's on. TestAWriterRefusesWhatAFeedMayNotCarry sends the others.
			refusals := map[string]string{"": "cannot vouch"}
			if procedure == api.CatalogServiceCommitProcedure { // No token has the right for the others.
				refusals["Bearer "+token] = "was not signed by"
			}
			for authorization, refusal := range refusals {
				request, err := http.NewRequestWithContext(c.ctx(), http.MethodPost, rogue.URL()+procedure, strings.NewReader(protojson.Format(message)))
				c.check(err)
				request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {authorization}}
				response, err := caller.Do(request)
				c.check(err)
				answer, err := io.ReadAll(response.Body)
				c.check(errors.Join(err, response.Body.Close()))
				if !strings.Contains(string(answer), refusal) {
					t.Errorf("%s through a %s: got %s, want %q", procedure, role, answer, refusal)
				}
			}
		}
	}
	status, err := leader.Status(c.ctx())
	c.check(err)
	files := c.files("wind", leader)
	moved := status.Leader != leader.Name || status.Term != before.Term
	if writers > 2 {
		moved = slices.ContainsFunc(status.Terms, func(term *api.Term) bool {
			return term.Reason == lead.ReasonTransfer || term.Term > before.Term && !followsAPause(term)
		})
	}
	if moved || len(local.Voters(status)) != writers || len(status.Policies) != 0 || len(files) != 1 || len(files[0].PendingDeletes) != 0 {
		t.Errorf("something changed: %v, files %v", status, files)
	}
}

func TestChangesSentToAReaderReachAWriter(t *testing.T) {
	c := start(t, local.Config{Writers: 3, Readers: 1, TLS: true})
	reader := c.Nodes(model.Reader)[0]
	clients := map[string]*client.Client{"token": c.tokenClient(model.IngestRight, reader), "certificate": c.client(reader)}
	commitWithEach := func() {
		t.Helper()
		for table, cl := range clients {
			file := foreignFile(table, time.Now())
			c.eventually("a change is saved with a "+table, func(ctx context.Context) error {
				_, err := cl.Commit(ctx, adding(file))
				if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason != model.NoMajority {
					t.Fatal(err)
				}
				return err
			})
		}
	}
	commitWithEach()

	c.keelson("policy", "retention", "wind", "30d", "--url", reader.URL())
	c.keelson("transfer", "--url", reader.URL())
	c.try("audit", "--url", reader.URL()).expect(t, 3, "The same state", "Files with no object: 2")

	_, err := clients["token"].Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: c.files("token")})
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Denied {
		t.Errorf("the ingest right removed a file through a reader: %v", err)
	}

	// A program that is not the Go client follows nothing by itself.
	outsider := &http.Client{Transport: &http.Transport{TLSClientConfig: c.outsider(), ForceAttemptHTTP2: true}}
	token := c.issue("token", "alice", "--right", "ingest")
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		hold := connect.NewRequest(&api.SweepRequest{Id: model.NewID().String()})
		_, err := api.NewMaintenanceServiceClient(c.HTTP, reader.URL(), connect.WithProtoJSON()).HoldSweep(c.ctx(), hold)
		refusal, ok := errors.AsType[*connect.Error](err)
		if !ok || !strings.Contains(refusal.Message(), "send changes to a writer") || !strings.Contains(refusal.Meta().Get("Keelson-Writers"), strings.TrimPrefix(c.leader().URL(), "https://")) {
			t.Errorf("with a certificate: got %v", err)
		}
		commit := withToken(token, api.CommitRequestOf(adding(foreignFile("token", time.Now()))))
		if saved, err := api.NewCatalogServiceClient(outsider, reader.URL(), protocol).Commit(c.ctx(), commit); err != nil || saved.Msg.Index == 0 {
			t.Errorf("with a token: got %v, %v", saved, err)
		}
	}

	c.leader().Kill()
	commitWithEach()
	c.leader().Kill()
	c.eventually("a change is refused for lack of a majority", func(ctx context.Context) error {
		_, err := api.NewCatalogServiceClient(outsider, reader.URL()).Commit(ctx, withToken(token, api.CommitRequestOf(adding(foreignFile("token", time.Now())))))
		if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.NoMajority {
			return errors.Join(errors.New("another answer"), err)
		}
		return nil
	})
}

func withToken[T any](token string, message *T) *connect.Request[T] {
	request := connect.NewRequest(message)
	request.Header().Set("Authorization", "Token "+token)
	return request
}

func TestTheIngestRightBreaksNoTable(t *testing.T) {
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1s", "--window", "1s")
	c.check(c.postLines(c.ctx(), c.leader(), "wind power=1 1000000000\nsolar power=1"))
	for _, via := range c.Nodes() {
		ingest := c.tokenClient(model.IngestRight, via)
		for name, edit := range map[string]func(*model.File){
			"among the engine's files":   func(f *model.File) { f.Table = "solar" },
			"under a rollup":             func(f *model.File) { f.Table = "wind" },
			"in a rollup's target":       func(f *model.File) { f.Table = "wind_1s" },
			"in the rollup shard":        func(f *model.File) { f.Shard = model.RollupShard },
			"that poses as the engine's": func(f *model.File) { f.Table, f.Meta = "wind", c.files("wind")[0].Meta },
			"with the key of a live one": func(f *model.File) { f.ID, f.Key = c.files("wind")[0].ID, c.files("wind")[0].Key },
		} {
			file := foreignFile("theirs", time.Unix(1, 0))
			edit(&file)
			if _, err := ingest.Commit(c.ctx(), adding(file)); api.RefusalIn(err) == nil {
				t.Errorf("a file %s, through %s: got %v", name, via.Name, err)
			}
		}
		_, err := ingest.Commit(c.ctx(), adding(foreignFile("theirs", time.Now())))
		c.check(err)
	}
	c.awaitCount("wind_1s", "power", 1)
	c.awaitCount("solar", "power", 1)
}

// awaitCount waits until a query of a whole table counts so many points.
func (c cluster) awaitCount(table, field string, want uint64) {
	c.t.Helper()
	cl := c.client(c.leader())
	c.eventually(table+" counts its points", func(ctx context.Context) error {
		res, err := cl.Query.Query(ctx, connect.NewRequest(&api.QueryRequest{Table: table, Field: field}))
		if err == nil && (len(res.Msg.Rows) != 1 || res.Msg.Rows[0].Count != want) {
			err = fmt.Errorf("got %v, want a count of %d", res.Msg.Rows, want)
		}
		return err
	})
}

// A node names each token that it was shown and that soon expires, which tells who has seen one.
func TestACommandsTokenIsShownToNoReaderOrCompactor(t *testing.T) {
	c := start(t, local.Config{Writers: 1, Readers: 1, Compactors: 1, TLS: true})
	writer := c.leader()
	as := []string{"--url", writer.URL(), "--token", c.issue("token", "on-call", "--right", "read,ingest", "--valid-for", "1d")}
	c.eventually("the status is given", func(context.Context) error {
		return c.try(append([]string{"status"}, as...)...).is(3, `The token of "on-call"`)
	})
	c.try(append([]string{"audit"}, as...)...).expect(t, 1, "only a certificate")
	for _, node := range c.Nodes() {
		status, err := node.Status(c.ctx())
		c.check(err)
		if seen := strings.Contains(fmt.Sprint(status.Problems), "on-call"); seen != (node == writer) {
			t.Errorf("%s has seen the token: %v", node.Name, seen)
		}
	}
}

// A table takes no point that such a file would keep from being queried.
func TestAForeignFileInANewTableFailsNoQueryOfLaterPoints(t *testing.T) {
	c := start(t, local.Config{Writers: 1, TLS: true})
	const line = "wind power=1 1000000000"
	file := foreignFile("wind", time.Unix(1, 0))
	ingester := c.tokenClient(model.IngestRight, c.leader())
	_, err := ingester.Commit(c.ctx(), adding(file))
	c.check(err)
	if err := c.postLines(c.ctx(), c.leader(), line); err == nil || !strings.Contains(err.Error(), "another program's files") {
		t.Fatalf("the write ended with %v", err)
	}
	_, err = c.client().Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: []model.File{file}})
	c.check(err)
	for range 2 {
		c.check(c.postLines(c.ctx(), c.leader(), line))
	}
	_, err = ingester.Commit(c.ctx(), adding(foreignFile("wind", time.Unix(1, 0))))
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Denied {
		t.Errorf("another such file got %v", err)
	}
	answer, err := c.client().Query.Query(c.ctx(), connect.NewRequest(&api.QueryRequest{Table: "wind", Field: "power", Linearizable: true}))
	if err != nil || len(answer.Msg.Rows) != 1 {
		t.Errorf("the query gave %v and %v", answer, err)
	}
}
