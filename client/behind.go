package client

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
)

// indexPatience is how long a read waits for one node to reach its index before the others are asked too.
const indexPatience = 500 * time.Millisecond

// minIndexOf returns the index for which a node makes a request wait, or zero.
func minIndexOf(request any) uint64 {
	switch r := request.(type) {
	case api.ReadOptions:
		return r.GetMinIndex()
	case *api.ListDeletesRequest:
		return r.Index
	case *api.ListOrdersRequest:
		return r.Index
	}
	return 0
}

// unlessBehind makes an attempt on a node, and abandons it if the node lacks an index that another has reached. It
// then returns that other's place. A node that is cut off would wait for the index until the caller's deadline.
// The attempt gets no shorter deadline, since it may be a long query, or the index may have reached no node yet.
func (r *route) unlessBehind(ctx context.Context, n *node, index uint64, attempt func(context.Context) error) (ahead int, err error) {
	if index == 0 || len(r.nodes) == 1 {
		return -1, attempt(routeTo(ctx, n.url))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[int]
	search := time.AfterFunc(indexPatience, func() {
		if applied, _ := n.await(ctx, 0); applied >= index { // A node that has no catalog refuses, and lacks it too.
			return
		}
		for i, other := range r.nodes {
			go func() {
				if applied, _ := other.await(ctx, index); applied >= index && other != n {
					found.Store(&i)
					cancel()
				}
			}()
		}
	})
	defer search.Stop()
	if err = attempt(routeTo(ctx, n.url)); err != nil && found.Load() != nil {
		return *found.Load(), nil
	}
	return -1, err
}

// await returns the index that a node has applied, once that is no less than the given one. Only the label of the listing counts.
func (n *node) await(ctx context.Context, index uint64) (applied uint64, err error) {
	res, err := n.catalog.ListFiles(routeTo(ctx, n.url), connect.NewRequest(&api.ListFilesRequest{Table: "-", MinIndex: index, PageSize: 1}))
	if err != nil {
		return 0, err
	}
	return res.Msg.Read.GetIndex(), nil
}
