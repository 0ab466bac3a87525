package adoption

import (
	"cmp"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// claim is a reason not to adopt what lies at a key.
type claim struct {
	// content is the hash of the ETag, or of the version id once that version is condemned.
	key, content uint64
	// file has the time of the adoption.
	file     model.ID
	standing standing
	home     home
	// owned is set if the original was handed over.
	owned bool
}

// A standing says what has become of a file. Of several claims on a key, the first in this order that has an objection decides.
type standing uint8

const (
	// ordinary is the key of a file that was not adopted, live or waiting to be deleted.
	ordinary standing = iota
	live
	// liveForGood cannot be replaced by another upload to its key, since it was handed over or is known by its version.
	liveForGood
	// dropped was handed over, and is about to be deleted with its table.
	dropped
	// condemnedKey may be reached by a late DELETE whatever it holds, and condemnedVersion only in that version.
	condemnedKey
	condemnedVersion
	// held has left the catalog, and a backup still lists it.
	held
	// unaccounted is kept, but nothing shows that its table has its rows, or which deletes have taken some.
	unaccounted
	// kept has left the catalog. Its rows have expired, or live on in other files, corrected and erased.
	kept
	// erased held erased rows, and its owner has deleted it. Its other rows may live on, corrected.
	erased
	// freed is kept, but its rows were dropped or lost. It may be adopted again.
	freed
)

// A home says where the rows of a file went.
type home uint8

const (
	// noTable is known to have them, as after a restore to before their adoption.
	noTable home = iota
	otherTable
	thisTable
)

func compareClaims(a, b claim) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.standing, b.standing), cmp.Compare(a.home, b.home), a.file.Compare(b.file))
}

// sighting is how an object compares with a claim on its key.
type sighting struct {
	// same is set if it is what the claim names, or a recognized copy of that.
	same      bool
	versioned bool
	modified  time.Time
	// owned is set if the run would hand it over.
	owned bool
}

const orIsCopy = "; if it is a copy of the adopted bytes, as after a move of the bucket, `keelson audit` recognizes it"

const copyAndRepeat = "copy it to another key, adopt it there, and repeat the deletes that must hold"

func (c claim) judge(o sighting) verdict {
	adopted := c.file.Timestamp().Unix()
	switch {
	case c.standing == ordinary:
		return refusal("it is, or lately was, a file of this cluster")
	case c.standing == freed, !o.same && (c.standing == held || c.standing == dropped):
		return verdict{}
	case c.standing == erased:
		return refusal("an original at its key was deleted for an erasure, and erased rows, or values that have been corrected since, would return: if its rows are new, move it to another key, and adopt it there")
	case c.standing == dropped:
		return refusal("it was handed over with --delete-originals and its table has been dropped, so it WILL BE DELETED once the grace ends: copy it to another key now")
	case c.standing == held:
		return refusal("a backup lists it as kept, so it cannot be handed over until that backup has ended or been released")
	case c.standing == condemnedKey && !o.same, c.standing == condemnedVersion && !o.versioned:
		return refusal("its key was handed over with --delete-originals and has been condemned, so a late delete may still reach it: if its rows are new, upload it under another key" + orIsCopy)
	case o.same && c.standing == unaccounted:
		return refusal("it was adopted once, and its rows may since have expired, or been deleted or lost: if you want them back, " + copyAndRepeat)
	case o.same && c.home == thisTable && c.owned && !o.owned:
		return refusal("the table has its rows, but it was handed over with --delete-originals, so it WILL BE DELETED: to keep the file, copy it out of the folder")
	case o.same && c.home == thisTable && !c.owned && o.owned:
		return refusal("the table has its rows, but it was adopted as kept, and cannot be handed over afterwards")
	case o.same:
		return c.home.judge()
	case c.standing == condemnedVersion && o.modified.Unix() < adopted:
		return refusal("it is an older version than one that was adopted and has been deleted")
	case c.standing == condemnedVersion:
		return verdict{}
	case c.standing == kept, c.standing == unaccounted:
		return refusal("it has replaced an original whose rows may since have been deleted or corrected, and could bring those back: if its rows are new, move it to another key, and adopt it there" + orIsCopy)
	case c.standing == live:
		return refusal("it has changed since it was adopted: if its rows are new, take the old file out with `keelson drop-file`, and adopt it again" + orIsCopy)
	}
	return refusal("an earlier upload to its key is still listed, and cannot be replaced: if its rows are new, move it to another key, and adopt it there" + orIsCopy)
}

// judge is for the very object that was adopted.
func (h home) judge() verdict {
	switch h {
	case noTable:
		return refusal("it was handed over with --delete-originals, so it may yet be deleted, and the table is not known to have its rows: if it lacks them, as after a restore, " + copyAndRepeat)
	case otherTable:
		return refusal("it has been adopted into another table, which has its rows")
	default:
		return verdict{outcome: adoptedBefore}
	}
}
