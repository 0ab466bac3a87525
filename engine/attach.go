package engine

import (
	"net/http"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// Attach mounts the engine's endpoints on a node that is not yet running, and returns the executor
// to run it with.
func Attach(node *keelson.Node) model.Executor { return AttachTo(node, node.Objects()) }

// Host is the part of a *keelson.Node that the engine uses.
type Host interface {
	catalog
	Role() model.Role
	ToWriter() http.Handler
	Handle(pattern string, right model.Right, handler http.Handler)
}

// Objects is the part of keelson.Objects that the engine uses.
type Objects interface {
	model.Objects
	uploader
}

// AttachTo is Attach for a stand-in of a node, such as one that runs in fake time.
func AttachTo(node Host, objects Objects) model.Executor {
	path, query := api.NewQueryServiceHandler(newQueries(node, objects), keelson.HandlerOptions())
	node.Handle(path, model.ReadRight, query)

	ingest := newIngest(node, objects)
	for _, d := range []*dialect{&version1, &version2, &version3} {
		var write http.Handler = ingest.handler(d)
		if node.Role() != model.Writer {
			write = node.ToWriter()
		}
		node.Handle("POST "+d.path, model.IngestRight, write)
	}
	node.Handle("GET /ping", model.IngestRight, http.HandlerFunc(servePing))
	node.Handle("GET /health", model.IngestRight, http.HandlerFunc(serveHealth))
	return newExecutor(node)
}

// servePing and serveHealth answer the connection checks of InfluxDB's clients.
func servePing(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

func serveHealth(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, map[string]string{"name": "keelson", "status": "pass"})
}
