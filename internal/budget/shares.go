package budget

import "github.com/tidewell-grid/keelson/model"

// The parts of the memory that only the node uses.
const (
	// Requests are the RPCs that change something, from their first byte until they are answered. Reads are
	// the others, apart so that the read right cannot keep changes out.
	Requests model.Part = "requests"
	Reads    model.Part = "reads"
	// Decoding is for the requests that are being decoded, which cannot be charged until they are.
	Decoding model.Part = "decoding"
	// Replies are those that their clients have yet to take.
	Replies model.Part = "replies"
	Headers model.Part = "headers"
	// Strangers are the connections on which no request was ever admitted, and Regulars the others.
	Strangers model.Part = "strangers"
	Regulars  model.Part = "regulars"
	// ReaderFrames and CompactorFrames are the long messages that are arriving from the nodes of each role.
	ReaderFrames    model.Part = "reader_frames"
	CompactorFrames model.Part = "compactor_frames"
	// Catalog is the cache of a reader that does not hold its whole catalog.
	Catalog model.Part = "catalog"
	// Blocks are those of a paged catalog that reads have fetched, and are not done with.
	Blocks model.Part = "blocks"
)

// jobParts are those of maintenance, which may hold its memory for minutes, and waits for it with no limit.
var jobParts = []model.Part{model.RollupMemory, model.RewriteMemory, model.CheckMemory}

// kind says how a part's holders behave, and so what may be asked of them.
type kind int

const (
	// work holds nothing else while it waits, and ends in time. So it can be made to wait for the commons.
	work kind = iota
	// step is asked for by work that is under way, and that may hold all of the commons. So one step is always let through.
	step
	// standing may be held for ever. It is taken off the commons, and no work waits for it to end.
	standing
	// spare is held by caches.
	spare
)

// permille is a fraction of the room.
type permille int64

func (p permille) of(room int64) int64 { return room * int64(p) / 1000 }

// share is what a part keeps for itself, and the most that it holds by borrowing.
type share struct{ keeps, most permille }

type row struct {
	kind                      kind
	writer, reader, compactor share
}

func (r row) of(role model.Role) share {
	switch role {
	case model.Reader:
		return r.reader
	case model.Compactor:
		return r.compactor
	}
	return r.writer
}

// shares divides the room. In each role the commons must outweigh the most that the standing parts hold.
// A reader and a compactor keep some for ingest because an embedding database may take writes on any node.
var shares = map[model.Part]row{
	model.IngestMemory:   {work, share{200, 250}, share{10, 100}, share{5, 100}},
	model.QueryMemory:    {work, share{60, 200}, share{300, 600}, share{10, 150}},
	model.RollupMemory:   {work, share{80, 300}, share{5, 100}, share{5, 100}},
	model.RewriteMemory:  {work, share{50, 250}, share{5, 100}, share{550, 880}},
	model.CheckMemory:    {work, share{50, 330}, share{0, 100}, share{0, 100}},
	model.FooterMemory:   {step, share{10, 42}, share{20, 42}, share{10, 42}},
	model.RowGroupMemory: {step, share{50, 170}, share{80, 300}, share{10, 100}},
	model.FoldMemory:     {spare, share{125, 500}, share{0, 250}, share{0, 250}},
	model.CacheMemory:    {spare, share{0, 100}, share{0, 500}, share{0, 50}},

	Catalog:         {spare, share{0, 400}, share{0, 400}, share{0, 400}},
	Blocks:          {work, share{0, 125}, share{40, 125}, share{0, 125}},
	Requests:        {work, share{30, 56}, share{20, 56}, share{5, 56}},
	Reads:           {work, share{10, 28}, share{20, 28}, share{5, 28}},
	Decoding:        {step, share{10, 21}, share{10, 21}, share{5, 21}},
	Replies:         {work, share{20, 42}, share{40, 42}, share{5, 42}},
	ReaderFrames:    {work, share{5, 21}, share{0, 21}, share{0, 21}},
	CompactorFrames: {work, share{5, 21}, share{0, 21}, share{0, 21}},
	Headers:         {standing, share{0, 21}, share{0, 21}, share{0, 21}},
	Strangers:       {standing, share{0, 42}, share{0, 42}, share{0, 42}},
	Regulars:        {standing, share{0, 84}, share{0, 84}, share{0, 42}},
}

// weights says how the cores are shared among the kinds of work that wait for one. Folds and flushes come first,
// since their points were accepted, and a merge last, since nobody waits for it.
var weights = map[model.Work]int64{
	fold: 8, model.FlushWork: 8, model.IngestWork: 4, model.RollupWork: 4, model.QueryWork: 2, model.ScanWork: 1,
	model.RewriteWork: 2, Listing: 2, standby: 1,
}

// The folds of the leader and of the other writers. See Folding.
const fold, standby model.Work = "fold", "standby"

// Listing is the work of building a list for an RPC's reply.
const Listing model.Work = "listing"
