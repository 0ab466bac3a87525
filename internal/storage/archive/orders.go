package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// orderSumTag begins the checksum that ends the copy of an order. It is a field that no Order has, so earlier releases
// pass over it. Their own copies lack it.
var orderSumTag = protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.Fixed64Type)

// ErrOrderDamaged says that an object is not the copy of the order that its key names.
var ErrOrderDamaged = errors.New("the copy of the order is damaged")

// SaveOrders puts a copy of each order, as a state has recorded it, at its layout.OrderKey. The copies stay, since a
// backup of any age may be restored. It is safe to repeat.
func SaveOrders(ctx context.Context, on machine.Runtime, store bucket.Store, cluster string, orders ...*logpb.Order) error {
	for batch := range slices.Chunk(orders, readAhead) {
		err := machine.Each(on, batch, func(_ int, order *logpb.Order) error {
			key := layout.OrderKey(cluster, order.Index, order.At)
			object, err := encodeOrder(key, order)
			if err == nil {
				_, err = store.Create(ctx, key, object)
			}
			if err != nil && !errors.Is(err, bucket.ErrPrecondition) {
				return fmt.Errorf("write %s: %w", key, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadOrder returns the order whose copy is at a key, or ErrOrderDamaged.
func ReadOrder(ctx context.Context, store bucket.Store, cluster, key string) (*logpb.Order, error) {
	object, _, err := store.Get(ctx, key)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	order, sound := decodeOrder(key, object)
	if !sound || key != layout.OrderKey(cluster, order.Index, order.At) {
		return nil, fmt.Errorf("%s: %w", key, cmp.Or(bucket.Confirm(ctx, store, key, object), ErrOrderDamaged))
	}
	return order, nil
}

// AmendOrder replaces the copy of an order, if amend reports that it has changed that. It leaves a damaged one as it is.
func AmendOrder(ctx context.Context, store bucket.Store, key string, amend func(*logpb.Order) bool) error {
	object, etag, err := store.Get(ctx, key)
	if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	order, sound := decodeOrder(key, object)
	if !sound || !amend(order) {
		return nil
	}
	if object, err = encodeOrder(key, order); err == nil {
		_, err = store.Swap(ctx, key, object, etag)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

func encodeOrder(key string, order *logpb.Order) ([]byte, error) {
	content, err := proto.Marshal(order)
	return append(content, orderSum(key, content)...), err
}

func decodeOrder(key string, object []byte) (order *logpb.Order, sound bool) {
	order = new(logpb.Order)
	if proto.Unmarshal(object, order) != nil {
		return nil, false
	}
	unknown := order.ProtoReflect().GetUnknown()
	order.ProtoReflect().SetUnknown(nil)
	end := max(0, len(object)-len(orderSumTag)-sumBytes)
	if !bytes.HasPrefix(object[end:], orderSumTag) {
		return order, len(unknown) == 0
	}
	return order, bytes.Equal(object[end:], orderSum(key, object[:end]))
}

func orderSum(key string, content []byte) []byte {
	return protowire.AppendFixed64(slices.Clone(orderSumTag), checksum(key, content))
}
