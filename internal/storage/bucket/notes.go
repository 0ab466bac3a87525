package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// A copy of an original has the same bytes under another ETag or version id, as after a move of the bucket. Its alias
// cannot change, since tombstones and backups hold it too. So whoever has compared the bytes leaves a note in the bucket,
// which leads from the alias to the copy. A note states a fact about bytes, and so is true in every history of the cluster.

const notesPrefix = ownPrefix + "copies/"

// noteKey does not begin the name with the id, which would make the note look like an orphaned file.
func noteKey(file model.ID) string { return notesPrefix + "of-" + file.String() }

// Copy is what an object is known by, besides its key.
type Copy struct {
	// ETag has no quotes.
	ETag      string `json:"etag"`
	VersionID string `json:"versionId,omitempty"`
}

func (c Copy) keyFor(alias model.Alias) string {
	alias.ETag, alias.VersionID = c.ETag, c.VersionID
	return alias.Key()
}

// note says where the bytes of an adopted file are. It is zero for a file that has none.
type note struct {
	Copy
	// SHA256 is the digest of the bytes, if they have been read.
	SHA256 string `json:"sha256,omitempty"`
	// Checked is set by Vouch.
	Checked bool `json:"checked,omitempty"`
	// ownETag is that of the note itself.
	ownETag string
}

func readNote(ctx context.Context, send func(context.Context, Request) (Reply, error), file model.ID) (note, error) {
	key := noteKey(file)
	reply, err := send(ctx, Request{Op: Get, Key: key})
	found := note{ownETag: reply.ETag}
	switch {
	case errors.Is(err, ErrNotFound):
		return note{}, nil
	case err != nil:
		return note{}, err
	case json.Unmarshal(reply.Body, &found) != nil || found.ETag == "":
		return note{}, fmt.Errorf("get %s: %w, or the note is damaged and must be deleted", key, errForeignReply)
	}
	return found, nil
}

func (n note) write(ctx context.Context, store Store, file model.ID) error {
	body, _ := json.Marshal(n) // It holds only strings.
	_, err := Replace(ctx, store, noteKey(file), body, n.ownETag)
	return err
}

// NotedCopy returns where the bytes of an adopted file were last found, or zero if that is only where its alias says.
func NotedCopy(ctx context.Context, store Store, file model.ID) (Copy, error) {
	found, err := readNote(ctx, ClientOf(store).Do, file)
	return found.Copy, err
}

// NeededDigest reads an original that is about to be adopted. Its ETag is usually a digest of its bytes, by which a copy
// can be recognized. If it is not, as under SSE-KMS, this returns one for NoteDigest.
func NeededDigest(ctx context.Context, objects model.Objects, alias string, size int64) (string, error) {
	found, err := examine(ctx, objects, alias, size, resolve(alias).ETag)
	if found.givesETag {
		return "", nil
	}
	return found.sha256, err
}

// NoteDigest must come before the adoption is saved.
func NoteDigest(ctx context.Context, store Store, key, digest string) error {
	alias := resolve(key)
	return note{Copy: Copy{alias.ETag, alias.VersionID}, SHA256: digest}.write(ctx, store, alias.ID)
}

// Vouch notes the digest of an original that was adopted unread, if it passes a check. It does nothing the second time.
func Vouch(ctx context.Context, store Store, key string, size int64, check func() error) error {
	alias := resolve(key)
	n, err := readNote(ctx, ClientOf(store).Do, alias.ID)
	if err != nil || n.Checked {
		return err
	}
	if err := check(); err != nil {
		return err
	}
	found, err := examine(ctx, store, key, size, alias.ETag)
	if err != nil {
		return err
	}
	n.Copy, n.SHA256, n.Checked = cmp.Or(n.Copy, Copy{alias.ETag, alias.VersionID}), found.sha256, true
	return n.write(ctx, store, alias.ID)
}

// Recognition says what the bucket has of an adopted file.
type Recognition int

// The outcomes of Recognize.
const (
	// Readable is a file that needed no new note, and Recognized one that has got one.
	Readable Recognition = iota
	Recognized
	// Unrecognized says that its key holds an object that may be a copy, and is not known to be.
	Unrecognized
	// Resized says that its key holds an object of another size, and Vacant that it holds none.
	Resized
	Vacant
	// Locked says that the store refuses to read the object, as it does an archived one.
	Locked
)

// Recognize looks for an adopted file's bytes, and notes a copy in which it finds them. The size is zero if it is not known.
func Recognize(ctx context.Context, store Store, alias model.Alias, size int64) (Recognition, error) {
	client := ClientOf(store)
	reply, err := client.Do(ctx, Request{Op: GetRange, Key: alias.Key(), Length: 1})
	if errors.Is(err, ErrDenied) {
		return Locked, nil
	}
	lost := errors.Is(err, ErrNotFound) || errors.Is(err, ErrRange)
	if !lost && (err != nil || alias.VersionID == "" || alias.VersionID == reply.VersionID || reply.Key == CarriedKey(alias.Key())) {
		return Readable, err
	}
	noted, err := readNote(ctx, client.Do, alias.ID)
	found := Copy{Unquoted(reply.ETag), reply.VersionID}
	switch {
	case err != nil:
		return Readable, err
	case lost:
		outcome, err := noted.compare(ctx, store, alias, size)
		if outcome != Recognized {
			return outcome, err
		}
		return Recognized, noted.write(ctx, store, alias.ID)
	case noted.Copy == found:
		return Readable, nil
	}
	noted.Copy = found // Reads find it by its ETag, but a delete must name its version.
	return Recognized, noted.write(ctx, store, alias.ID)
}

// FindCopy returns a key that reads the bytes of an adopted file whose own no longer does, or "". It leaves no note, which
// would lead the file's delete to an object that a later adoption may be using.
func FindCopy(ctx context.Context, store Store, file model.File) (string, error) {
	alias, adopted := model.ParseAlias(file.Key)
	if !adopted {
		return "", nil
	}
	noted, err := readNote(ctx, ClientOf(store).Do, alias.ID)
	if err != nil {
		return "", err
	}
	outcome, err := noted.compare(ctx, store, alias, int64(file.Bytes))
	if outcome != Recognized {
		return "", err
	}
	return noted.keyFor(alias), nil
}

// compare reads what the file's key holds now. If that is Recognized, it changes n to lead there.
func (n *note) compare(ctx context.Context, store Store, alias model.Alias, size int64) (Recognition, error) {
	page, _, err := store.List(ctx, alias.Object, "")
	i := slices.IndexFunc(page, hasKey(alias.Object))
	switch {
	case i < 0:
		return Vacant, err
	case page[i].Size == 0 || size != 0 && size != page[i].Size:
		return Resized, nil
	}
	key := model.Alias{Object: alias.Object, ETag: page[i].ETag}.Key()
	found, err := examine(ctx, store, key, page[i].Size, alias.ETag)
	if err != nil || !found.givesETag && found.sha256 != n.SHA256 {
		return Unrecognized, err
	}
	reply, err := ClientOf(store).Do(ctx, Request{Op: GetRange, Key: key, Length: 1})
	if err != nil {
		return Unrecognized, err
	}
	n.Copy, n.SHA256 = Copy{page[i].ETag, reply.VersionID}, found.sha256
	return Recognized, nil
}
