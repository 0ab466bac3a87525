package server

import (
	"embed"
	"net/http"
	"path"

	"github.com/tidewell-grid/keelson/model"
)

//go:embed page
var page embed.FS

// pagePolicy allows the page its own files and GetStatus, and makes the browser reject any attempt
// to treat a string as markup.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"frame-ancestors 'none'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'"

func (s *Server) handlePage() {
	serve := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", pagePolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, page, path.Join("page", r.PathValue("file")))
	})
	s.Handle("GET /{$}", model.ReadRight, serve)
	s.Handle("GET /page/{file}", model.ReadRight, serve)
}
