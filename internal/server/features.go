package server

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// A binary client drops the fields that it does not know. One that drops the striping of a pending delete hides every series
// in place of a few. So a caller names what it knows, and gets no page that it would misread.

var errNeedsStriping = model.Refuse(model.Invalid, "a file of this listing has a pending delete with striping, which the caller would misread: "+
	"build it with a newer client, or have it honour striping and send the header %s: %s", api.KnowsHeader, api.StripingFeature)

// knowsStriping takes a caller that names no feature to follow the manual, which has long described striping. The exception
// is the Go client from before packed listings, whose early builds drop it and send the same request as the later ones.
func knowsStriping(req *connect.Request[api.ListFilesRequest]) bool {
	header := req.Header()
	if named := header.Values(api.KnowsHeader); len(named) > 0 {
		features := strings.Fields(strings.ReplaceAll(strings.Join(named, ","), ",", " "))
		return slices.ContainsFunc(features, func(feature string) bool { return strings.EqualFold(feature, api.StripingFeature) })
	}
	isGoClient := strings.HasPrefix(header.Get("User-Agent"), "connect-go/") && header.Get("Content-Type") == "application/proto" && req.Msg.PageSize == maxPageSize
	return !isGoClient || header.Get(api.PackedHeader) != ""
}

func needsStriping(file *model.File) bool {
	return slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return !d.Striping.All() })
}
