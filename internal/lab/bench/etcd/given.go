package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/lab/bench"
)

// given is an etcd cluster that already runs, on any machines, without TLS. Faults come from outside,
// and the steady scenario reports the gaps that they cause.
type given struct{ *cluster }

func (given) Name() string { return "etcd, as given" }

func (g given) Start(_ context.Context, setup bench.Setup, _ bench.Fault) (bench.Cluster, error) {
	g.setup = setup
	var votersErr, learnersErr error
	g.voters, votersErr = g.attach(g.Voters, false)
	g.readers, learnersErr = g.attach(g.Learners, true)
	return g, errors.Join(votersErr, learnersErr)
}

func (g given) attach(addresses []string, learner bool) (nodes []bench.Node, err error) {
	for _, address := range addresses {
		m := &member{cluster: g.cluster, name: address, clientAddress: address, learner: learner}
		if m.conn, err = m.dial(); err != nil {
			return nil, err
		}
		g.members, nodes = append(g.members, m), append(nodes, m)
	}
	return nodes, nil
}

var errGiven = fmt.Errorf("%w: the benchmark did not start this cluster", bench.ErrUnsupported)

func (given) Inject(context.Context, bench.Fault, bench.Node) (func() error, error) {
	return nil, errGiven
}
func (given) AddReader(context.Context) (bench.Node, error)  { return nil, errGiven }
func (given) RemoveReader(context.Context, bench.Node) error { return errGiven }

func (g given) Close() (err error) {
	for _, m := range g.members {
		err = errors.Join(err, m.conn.Close())
	}
	return err
}
