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

	var write http.Handler = http.HandlerFunc(serveMisdirected)
	if node.Role() == model.Writer {
		write = newIngest(node, objects)
	}
	node.Handle("POST /api/v2/write", model.IngestRight, write)
	node.Handle("GET /ping", model.IngestRight, http.HandlerFunc(servePing))
	node.Handle("GET /health", model.IngestRight, http.HandlerFunc(serveHealth))
	return newExecutor(node)
}

func serveMisdirected(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusMisdirectedRequest, influxError{Code: "invalid", Message: "only a writer takes line protocol, and this node is not one"})
}

// servePing and serveHealth answer the connection checks of InfluxDB's clients.
func servePing(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

func serveHealth(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, map[string]string{"name": "keelson", "status": "pass"})
}
