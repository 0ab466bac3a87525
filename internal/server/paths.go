package server

import "net/http"

// cleanPaths serves "//write" as "/write". A ServeMux would redirect it, which a client that follows no redirects
// takes for success. It precedes the checks of access, so that they judge the path that is served.
func cleanPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		clean := r.URL.JoinPath()
		if clean.Path != r.URL.Path {
			r = r.Clone(r.Context())
			r.URL = clean
		}
		next.ServeHTTP(w, r)
	})
}
