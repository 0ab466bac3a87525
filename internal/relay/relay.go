// Package relay gets a change from a reader or compactor to a writer, where the log's own link cannot.
//
// With credentials, a change that comes with a token is passed on with it. The writer checks the token as if the caller
// had come to it, so it takes nothing on this node's word. The holder of a certificate is told where
// the writers are.
package relay

import (
	"context"
	"crypto/tls"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// leaderlessAfter ends a round of the writers once one has waited for a leader in vain, or was silent while this node
// knows of none. Each of the others would take as long, and the refusal is due within 2 s.
const leaderlessAfter = time.Second

// Relay is safe for concurrent use.
type Relay struct {
	node        *service.Service
	credentials *identity.Credentials
	client      *http.Client
}

// New returns the relay of a node that has credentials.
func New(node *service.Service, credentials *identity.Credentials) *Relay {
	return &Relay{node, credentials, &http.Client{Transport: Within(node, transportToWriters(node, credentials.WriterTLS()))}}
}

func transportToWriters(node *service.Service, config *tls.Config) *rpc.Transport {
	transport := rpc.NewPatientTransport(config, func() bool { return node.Status().Leader != "" })
	transport.ExpectContinueTimeout = maxWait
	return transport
}

// Commit saves a change of the program that embeds the node, with the token beside the node's certificate.
func (r *Relay) Commit(ctx context.Context, change model.Change) (model.Position, error) {
	token := r.credentials.Token()
	if token == "" {
		return model.Position{}, model.Refuse(model.Denied, "a %s's credential may not commit: make a token with `keelson issue token NAME --right ingest`, "+
			"and put it in the file %q of this node's credential directory", r.credentials.Holder().Role, identity.TokenFile)
	}
	if err := change.Validate(); err != nil {
		return model.Position{}, err
	}
	var res api.CommitResponse
	err := r.call(ctx, http.Header{"Authorization": {"Bearer " + token}}, api.CatalogServiceCommitProcedure, api.CommitRequestOf(change), &res)
	return model.Position{Index: res.Index, Term: res.Term}, err
}

// Intercept relays the changes that come with a token.
func (r *Relay) Intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		spec, authorization := req.Spec(), req.Header().Get("Authorization")
		if authorization == "" || !rpc.Changes(spec.Procedure) {
			return next(ctx, req)
		}
		res := dynamicpb.NewMessage(spec.Schema.(protoreflect.MethodDescriptor).Output())
		header := http.Header{"Authorization": {authorization}, rpc.PlainHeader: req.Header().Values(rpc.PlainHeader)}
		if err := r.call(ctx, header, spec.Procedure, req.Any().(proto.Message), res); err != nil {
			return nil, err
		}
		return connect.NewResponse(res), nil
	}
}

// NameWriters tells the holder of a certificate where to send its changes. A certificate proves
// nothing beyond the connection that it opened, so they cannot be relayed.
func (r *Relay) NameWriters(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Header.Get("Authorization") == "" && rpc.Changes(req.URL.Path) {
			nameWriters(w, r.node)
		}
		next.ServeHTTP(w, req)
	})
}

func nameWriters(w http.ResponseWriter, node *service.Service) {
	var addresses []string
	for _, writer := range writersOf(node) {
		addresses = append(addresses, writer.Address)
	}
	slices.Sort(addresses) // the same on every node, whoever leads
	w.Header().Set(rpc.WritersHeader, strings.Join(addresses, ","))
}

// writersOf returns the voters in random order, but those last that the node does not know to be live.
func writersOf(node *service.Service) []roster.Member {
	reports := node.Status().Near
	var live, others []roster.Member
	writers := node.Replica().Roster().Writers()
	for _, i := range rand.Perm(len(writers)) {
		switch writer := writers[i]; {
		case !writer.Votes():
		case reports[writer.ID].Live:
			live = append(live, writer)
		default:
			others = append(others, writer)
		}
	}
	return append(live, others...)
}

// hopeless reports whether a round of the writers is to end after an error.
func hopeless(node *service.Service, began time.Time, err error) bool {
	refusal := api.RefusalIn(err)
	return time.Since(began) > leaderlessAfter && (node.Status().Leader == "" || refusal != nil && refusal.Reason == model.NoMajority)
}

// call tries each writer at most once. Further retries are the caller's.
func (r *Relay) call(ctx context.Context, header http.Header, procedure string, request, response proto.Message) error {
	writers, leader := writersOf(r.node), r.node.Status().Leader
	if i := slices.IndexFunc(writers, func(m roster.Member) bool { return m.Name == leader }); i > 0 {
		writers[0], writers[i] = writers[i], writers[0]
	}
	if len(writers) == 0 {
		return model.Refuse(model.NoMajority, "this node knows of no writer yet: %s", r.node.Waiting())
	}
	// A batch has a refusal for each change, which a second writer would give in ignorance of the first.
	repeatable := rpc.Repeatable(request) && procedure != api.CatalogServiceCommitBatchProcedure
	began, tally := time.Now(), retry.Begin(len(writers))
	for _, writer := range writers {
		err := r.send(ctx, "https://"+writer.Address+procedure, header, request, response)
		if err == nil {
			return nil
		}
		tally.Add(err)
		if hopeless(r.node, began, err) || api.RefusalIn(err) == nil && !repeatable || tally.Exhausted(ctx) {
			break
		}
	}
	if refusal := api.RefusalIn(tally.Err()); refusal != nil && refusal.Reason == model.Unreachable {
		return model.Refuse(model.NoMajority, "no writer can be reached: %v", refusal)
	}
	return tally.Err()
}

// anyMessage lets one type of client carry every method.
type anyMessage struct{ proto.Message }

func (r *Relay) send(ctx context.Context, url string, header http.Header, request, response proto.Message) error {
	into := connect.WithResponseInitializer(func(_ connect.Spec, message any) error {
		message.(*anyMessage).Message = response
		return nil
	})
	req := connect.NewRequest(&anyMessage{request})
	maps.Copy(req.Header(), header)
	req.Header().Set(rpc.FromHeader, r.node.Status().Self.Name)
	_, err := connect.NewClient[anyMessage, anyMessage](r.client, url, into).CallUnary(ctx, req)
	return err
}
