package adoption

import (
	"strings"
	"sync"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// page is one page of the listing.
type page struct {
	candidates []candidate
	// taken counts the candidates that nextBatch has passed.
	taken int
	// index is that of its last change, if it has had one.
	index uint64
}

// candidate is a listed object. It is adopted unless it is given a verdict.
type candidate struct {
	*listed
	// reading ends once it has been read, or need not be.
	reading sync.WaitGroup

	// earlier is the mapping with which the table has it, if that is not the run's.
	earlier *model.Mapping
	// spent is the span that it had, if its mapping is not known and none of its rows are meant to be left.
	spent *model.Span

	// These are set once it has been read. A failure is the bucket's, and ends the run.
	original  model.Original
	versionID string
	failure   error
	// digest is what bucket.NeededDigest has returned.
	digest string
	// rank is as in model.Alias.
	rank uint64
}

// verdict says why an object is not adopted.
type verdict struct {
	outcome outcome
	reason  string
}

type outcome int

const (
	adoptable outcome = iota
	// skipped objects hold no rows.
	skipped
	// adoptedBefore objects need nothing more.
	adoptedBefore
	refused
)

func refusal(reason string) verdict { return verdict{refused, reason} }

func newPage(objects []*listed) *page {
	p := &page{candidates: make([]candidate, len(objects))}
	for i, o := range objects {
		p.candidates[i].listed = o
		p.candidates[i].reading.Add(1)
	}
	return p
}

// nextBatch waits for up to so many more adoptable objects. It returns none at the end of the page.
func (p *page) nextBatch(size int) (batch []*candidate, _ error) {
	for ; p.taken < len(p.candidates) && len(batch) < size; p.taken++ {
		c := &p.candidates[p.taken]
		if c.reading.Wait(); c.failure != nil {
			return nil, c.failure
		}
		if c.outcome == adoptable {
			batch = append(batch, c)
		}
	}
	return batch, nil
}

// maxRemarks bounds those of one run, whose objects may each have other columns.
const maxRemarks = 2000

func (r *run) summarise(p *page) *api.AdoptResponse {
	text := func(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }
	res := &api.AdoptResponse{Cursor: text(p.candidates[len(p.candidates)-1].Key), Index: p.index}
	remark := func(s string) {
		if s != "" && !r.remarked[s] && len(r.remarked) < maxRemarks {
			r.remarked[s], res.Remarks = true, append(res.Remarks, text(s))
		}
	}
	for i := range p.candidates {
		switch c := &p.candidates[i]; c.outcome {
		case skipped:
			res.Skipped++
			remark(c.reason)
		case adoptedBefore:
			res.Known++
		case refused:
			res.Refused = append(res.Refused, &api.RefusedObject{Key: text(c.Key), Reason: text(c.reason)})
		case adoptable:
			res.Adopted, res.Rows, res.Bytes = res.Adopted+1, res.Rows+c.original.Rows, res.Bytes+uint64(c.Size)
			if c.versionID != "" {
				res.Versioned++
			}
			for _, s := range c.original.Remarks {
				remark(s)
			}
		}
	}
	return res
}
