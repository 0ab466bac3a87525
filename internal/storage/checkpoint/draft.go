package checkpoint

import (
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// Draft is a checkpoint that is yet to be written: first its packs, and then its manifest.
type Draft struct {
	Manifest *snapshot.Manifest
	// Packs are those that the bucket lacks, named by their keys.
	Packs []*snapshot.Pack
}

// Plan lays out a checkpoint of view under fresh keys. It shares the packs of base, which is nil or came from ReadBase or Plan.
func Plan(view *state.View, base *snapshot.Manifest, newID func() model.ID) Draft {
	manifest, packs := snapshot.Plan(view, base)
	packs = append(packs, manifest.AddIndex(view, base)...)
	for _, pack := range packs {
		pack.Rename(PackKey(newID()))
	}
	return Draft{manifest, packs}
}
