package server

import (
	"iter"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/model"
)

// roomStep is how many bytes of a page share one request to the budget.
const roomStep = 4 << 10

// pageOfFiles gathers a page in the form that its caller has asked for.
type pageOfFiles struct {
	table  string
	packed bool
	packer api.Packer
	plain  []model.File
	count  int
	last   catalog.Cursor
	// needsStriping is set if a pending delete in the page has that.
	needsStriping bool
	// bytes is the size of the page, of which the budget has yet to hear of some.
	bytes, uncounted int
}

// template is what the packed files of one likeness share. Their size lacks only their meta.
type template struct {
	position uint32
	bytes    int
}

// fill takes files until the page is full by count or by bytes, or the node has no room for more. A packed page builds
// only the first file of each likeness, and takes the rest straight from their rows.
func (p *pageOfFiles) fill(rows iter.Seq2[*catalog.Row, *model.File], size int, out *admit.Reply) (more bool) {
	templates := map[string]template{}
	var likeness []byte
	var file model.File
	for row, annotated := range rows {
		var like template
		sharable, known := p.packed && annotated == nil, false
		if sharable {
			likeness = row.AppendLikeness(likeness[:0])
			like, known = templates[string(likeness)]
		}
		switch {
		case known:
			row.CopyTo(&file)
		case annotated != nil:
			file = *annotated
		default:
			file = row.File(p.table)
		}
		if !known {
			like.bytes = api.SizeOf(&file) - len(file.Meta)
		}
		if p.count == size || !p.makeRoom(like.bytes+len(file.Meta), out) {
			return true
		}
		p.needsStriping = p.needsStriping || annotated != nil && needsStriping(annotated)
		switch p.count, p.last = p.count+1, row.Cursor(); {
		case known:
			p.packer.AddLike(like.position, &file)
		case sharable:
			templates[string(likeness)] = template{p.packer.Add(&file), like.bytes}
		case p.packed:
			p.packer.Add(&file)
		default:
			p.plain = append(p.plain, file)
		}
	}
	return false
}

func (p *pageOfFiles) makeRoom(bytes int, out *admit.Reply) bool {
	if p.bytes += bytes; p.bytes > maxMessageBytes && p.count > 0 {
		return false
	}
	if p.uncounted += bytes; p.uncounted < roomStep {
		return true
	}
	bytes, p.uncounted = p.uncounted, 0
	return out.HasRoom(bytes)
}

func (p *pageOfFiles) message() *api.ListFilesResponse {
	if p.packed {
		return &api.ListFilesResponse{Packed: p.packer.Message()}
	}
	return &api.ListFilesResponse{Files: api.FilesOf(p.plain)}
}
