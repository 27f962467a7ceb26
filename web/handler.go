// Package web serves the search page. The files under static/ are embedded and served as they are.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"strings"
	"time"
)

//go:embed static
var staticFiles embed.FS

const staticDirectory = "static"

// contentSecurityPolicy allows only the embedded files and the API of the same origin.
// Trusted Types with no policy make every assignment of a string to an HTML sink throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

var securityHeaders = http.Header{
	"Content-Security-Policy":      {contentSecurityPolicy},
	"Cross-Origin-Opener-Policy":   {"same-origin"},
	"Cross-Origin-Resource-Policy": {"same-origin"},
	"Permissions-Policy":           {"camera=(), geolocation=(), microphone=()"},
	"Referrer-Policy":              {"no-referrer"},
	"X-Content-Type-Options":       {"nosniff"},
	"X-Frame-Options":              {"DENY"},
}

// contentTypes replaces mime.TypeByExtension, whose result depends on the host's configuration.
var contentTypes = map[string]string{
	".css":  "text/css; charset=utf-8",
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

type asset struct {
	content     []byte
	contentType string
	// etag depends only on content, so that every node of one build validates a cached copy.
	etag string
}

// handler maps URL paths to assets.
type handler map[string]asset

// NewHandler returns a handler that serves the page at "/" and its files under "/assets/".
// Any other path gets 404, and any method other than GET and HEAD gets 405.
func NewHandler() http.Handler {
	assets, err := loadAssets()
	if err != nil {
		panic(fmt.Sprintf("web: read embedded files: %v", err))
	}
	return assets
}

func loadAssets() (handler, error) {
	assets := handler{}
	err := fs.WalkDir(staticFiles, staticDirectory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := staticFiles.ReadFile(name)
		if err != nil {
			return err
		}
		digest := sha256.Sum256(content)
		urlPath := strings.TrimSuffix(strings.TrimPrefix(name, staticDirectory), "index.html")
		assets[urlPath] = asset{content, contentTypes[path.Ext(name)], fmt.Sprintf(`"%x"`, digest[:12])}
		return nil
	})
	return assets, err
}

func (h handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	maps.Copy(header, securityHeaders)
	file, found := h[request.URL.Path]
	if !found {
		http.NotFound(writer, request)
		return
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, "method must be GET or HEAD", http.StatusMethodNotAllowed)
		return
	}
	header.Set("Cache-Control", "no-cache")
	header.Set("Content-Type", file.contentType)
	header.Set("ETag", file.etag)
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(file.content))
}
