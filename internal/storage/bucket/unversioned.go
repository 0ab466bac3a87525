package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The owner of an original may write to its key again, and a DELETE may arrive at any later time. So an original with no
// version id is deleted only on the condition of its ETag. Some stores ignore that condition on a DELETE, but none that
// Keelson accepts ignores it on a PUT. There the original is emptied instead, and the empty object stays.

// IsUnversioned reports whether a key is the alias of an original that has no version id.
func IsUnversioned(key string) bool { return conditionOf(resolve(key)) != nil }

func conditionOf(alias model.Alias) *string {
	if alias.ETag == "" || alias.VersionID != "" {
		return nil
	}
	return new(`"` + alias.ETag + `"`)
}

// WithPresentETag returns the alias by which to delete an unversioned original. A move of the bucket may have given its
// bytes another ETag, and a delete by the old one would spare them.
func WithPresentETag(ctx context.Context, store Store, key string) (string, error) {
	alias, firstByte := resolve(key), Request{Op: GetRange, Key: key, Length: 1}
	reply, err := ClientOf(store).Do(ctx, firstByte)
	if errors.Is(err, ErrReplaced) {
		if _, err := Recognize(ctx, store, alias, 0); err != nil {
			return "", err
		}
		reply, err = ClientOf(store).Do(ctx, firstByte)
	}
	switch {
	case err == nil:
		alias.ETag = cmp.Or(Unquoted(reply.ETag), alias.ETag)
		return alias.Key(), nil
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrRange):
		return key, nil
	case errors.Is(err, ErrDenied), errors.Is(err, ErrBadRequest), errors.Is(err, ErrEncoded): // What cannot be read can still be deleted.
		return key, nil
	}
	return "", err
}

func (s *S3) delete(ctx context.Context, keys []string) error {
	if !slices.ContainsFunc(keys, IsUnversioned) {
		return s.deleteBatch(ctx, keys)
	}
	heeds, err := s.heedsConditionOfDelete(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("try a conditional delete: %w", err)
	case heeds:
		return s.deleteBatch(ctx, keys)
	}
	return s.deleteOrEmpty(ctx, keys)
}

// heedsConditionOfDelete tries it on an object of its own, once.
func (s *S3) heedsConditionOfDelete(ctx context.Context) (bool, error) {
	if known := s.heedsCondition.Load(); known != nil {
		return *known, nil
	}
	key := newProbe(machine.System(), s, "delete").prefix + plainKey
	etag, err := s.Create(ctx, key, []byte("first"))
	if err != nil {
		return false, err
	}
	const otherETag = "0123456789abcdef0123456789abcdef"
	survivesOther, otherErr := s.survives(ctx, model.Alias{Object: key, ETag: otherETag})
	survivesOwn, ownErr := s.survives(ctx, model.Alias{Object: key, ETag: Unquoted(etag)})
	if err := cmp.Or(otherErr, ownErr, s.deleteBatch(ctx, []string{key})); err != nil {
		return false, err
	}
	heeds := survivesOther && !survivesOwn
	s.heedsCondition.Store(&heeds)
	return heeds, nil
}

// survives reports whether an object is left after a delete, which the store may also reject for its condition.
func (s *S3) survives(ctx context.Context, alias model.Alias) (bool, error) {
	err := s.deleteBatch(ctx, []string{alias.Key()})
	if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, ErrBadRequest) {
		return false, err
	}
	_, _, err = s.Get(ctx, alias.Object)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return true, err
}

const emptiedAtOnce = 32

func (s *S3) deleteOrEmpty(ctx context.Context, keys []string) error {
	err := s.deleteBatch(ctx, slices.DeleteFunc(slices.Clone(keys), IsUnversioned))
	left := new(UndeletedError)
	if err != nil && !errors.As(err, &left) {
		return err
	}
	failures := make([]error, len(keys))
	var writes errgroup.Group
	writes.SetLimit(emptiedAtOnce)
	for i, key := range keys {
		if IsUnversioned(key) {
			writes.Go(func() error {
				failures[i] = s.empty(ctx, resolve(key))
				return failures[i]
			})
		}
	}
	left.Err = cmp.Or(left.Err, writes.Wait())
	if left.Err == nil {
		return nil
	}
	for i, failure := range failures {
		if failure != nil {
			left.Keys = append(left.Keys, keys[i])
		}
	}
	return left
}

func (s *S3) empty(ctx context.Context, alias model.Alias) error {
	_, err := s.Swap(ctx, alias.Object, nil, *conditionOf(alias))
	if isGone(err) {
		return nil
	}
	return err
}

// isGone reports whether a removal has failed because the key holds nothing, or something else.
func isGone(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrPrecondition) }
