package bucket

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// mostRemembered bounds the copies that are read with no detour.
	mostRemembered = 1 << 17
	notesAtOnce    = 32
)

// Copies leads the reads and deletes of aliases to the copies that have taken their originals' place.
type Copies struct {
	// Send takes an alias as it is spelt.
	Send func(context.Context, Request) (Reply, error)

	mu    sync.Mutex
	found map[model.ID]Copy
}

// Do is that of a Client. An alias with no id belongs to no file, and stands for just what it spells.
func (c *Copies) Do(ctx context.Context, r Request) (Reply, error) {
	if r.Op == Delete {
		return c.delete(ctx, r)
	}
	alias, adopted := model.ParseAlias(r.Key)
	if adopted && !alias.ID.IsZero() && (r.Op == Get || r.Op == GetRange) {
		return c.readAnywhere(ctx, r, alias)
	}
	return c.Send(ctx, r)
}

// read tries where it last found the bytes, then the noted copy, and then whatever the key holds now. Each must have
// an ETag that is known to stand for the adopted bytes.
func (c *Copies) read(ctx context.Context, r Request, alias model.Alias) (Reply, error) {
	tried := []Copy{c.lastFound(alias)}
	r.Key = tried[0].keyFor(alias)
	reply, err := c.Send(ctx, r)
	if !lacks(tried[0], err) {
		return reply, err
	}
	noted, noteErr := readNote(ctx, c.Send, alias.ID)
	if noteErr != nil {
		return Reply{}, noteErr
	}
	for _, next := range []Copy{noted.Copy, {alias.ETag, alias.VersionID}, {ETag: noted.ETag}, {ETag: alias.ETag}} {
		if next.ETag == "" || slices.Contains(tried, next) {
			continue
		}
		tried = append(tried, next)
		r.Key = next.keyFor(alias)
		reply, nextErr := c.Send(ctx, r)
		if nextErr == nil {
			c.remember(alias.ID, next)
		}
		if !lacks(next, nextErr) {
			return reply, nextErr
		}
		if errors.Is(nextErr, ErrNotFound) { // The rejection of a version id must not hide what the key was found to hold.
			err = nextErr
		}
	}
	return Reply{}, err
}

// lacks reports whether a read has failed for want of that copy. A store may call another store's version id malformed.
func lacks(wanted Copy, err error) bool {
	return errors.Is(err, ErrNotFound) || wanted.VersionID != "" && errors.Is(err, errors.ErrUnsupported)
}

func (c *Copies) lastFound(alias model.Alias) Copy {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found, ok := c.found[alias.ID]; ok {
		return found
	}
	return Copy{alias.ETag, alias.VersionID}
}

func (c *Copies) remember(file model.ID, found Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.found == nil || len(c.found) >= mostRemembered {
		c.found = map[model.ID]Copy{}
	}
	c.found[file] = found
}

// delete names the noted copy of each version that has one. For an original with no version, see WithPresentETag.
func (c *Copies) delete(ctx context.Context, r Request) (Reply, error) {
	asked := r.Keys
	sent, err := c.notedKeys(ctx, asked)
	if err != nil {
		return Reply{}, err
	}
	r.Keys = sent
	reply, err := c.Send(ctx, r)
	if left, some := errors.AsType[*UndeletedError](err); some {
		for i, key := range left.Keys {
			left.Keys[i] = asked[slices.Index(sent, key)]
		}
	}
	return reply, err
}

func (c *Copies) notedKeys(ctx context.Context, keys []string) ([]string, error) {
	hasVersion := func(key string) bool { return resolve(key).VersionID != "" }
	if !slices.ContainsFunc(keys, hasVersion) {
		return keys, nil
	}
	notes, err := c.Send(ctx, Request{Op: List, Key: notesPrefix})
	if err != nil || len(notes.Page) == 0 && !notes.More {
		return keys, err
	}
	keys = slices.Clone(keys)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(notesAtOnce)
	for i, key := range keys {
		if !hasVersion(key) {
			continue
		}
		reads.Go(func() error {
			alias := resolve(key)
			noted, err := readNote(ctx, c.Send, alias.ID)
			if noted.ETag != "" {
				keys[i] = noted.keyFor(alias)
			}
			return err
		})
	}
	return keys, reads.Wait()
}
