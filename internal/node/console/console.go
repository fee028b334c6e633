// Package console holds the pages for people who watch a pool.
//
// The pages are plain files with no build step. They check no signature, and
// believe the API of whoever served them. On the reader's own machine that is
// package mirror, which has verified all that it serves. At a replica it is that
// replica's word, and the pages say so.
//
//	static/watch.js   what the server last said, and how far to trust it
//	static/banner.js  how the pages say that
//	static/alarms.js  the alarms and their acknowledgement; troubles.js says what raises one
//	static/search.js  what every search box takes
//	static/pages/     one module for each page, made of static/panels/
//	static/map/       from the graph of ties to a coloured map
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

//go:embed static
var files embed.FS

// policy allows nothing but this server's own files. Names and reasons come
// from parties that may be hostile, so it also has the browser refuse every
// call that would parse text as HTML, should one ever be written.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// mediaTypes are fixed, since a browser runs no module that the machine's own
// table has labelled wrongly.
var mediaTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handler serves the console. The API around it decides who may read it.
func Handler() http.Handler { return http.HandlerFunc(serve) }

func serve(w http.ResponseWriter, req *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Referrer-Policy", "no-referrer")
	if req.Method != http.MethodGet && req.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "the console can only be read; the API is under /v1/", http.StatusMethodNotAllowed)
		return
	}
	name := strings.TrimPrefix(req.URL.Path, "/")
	if name == "" {
		name = "index.html"
	}
	body, err := fs.ReadFile(files, "static/"+name)
	if err != nil {
		http.Error(w, "there is no such page; the console is at / and the API under /v1/", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", mediaTypes[path.Ext(name)])
	w.Write(body)
}
