// Package web serves the search page. The files under static/ are embedded, with no build step; the modules are linked at start.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"
)

var (
	//go:embed static/index.html
	pageHTML string
	//go:embed static/assets
	assetFiles embed.FS
)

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
	"Referrer-Policy":              {"same-origin"},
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

// assetPrefix starts the URL of every file but the page. The handler inserts a version after it.
const assetPrefix = "/assets/"

// file is one embedded file. Its entity tag depends only on its content, so every node of a build agrees on it.
type file struct {
	content     []byte
	contentType string
	etag        string
}

func newFile(name string, content []byte) *file {
	return &file{content, contentTypes[path.Ext(name)], `"` + hashContent(content) + `"`}
}

func hashContent(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:8])
}

type handler struct {
	page *file
	// assets is indexed by the path under static/assets.
	assets map[string]*file
	// version is a hash of all assets. With it in their URLs a browser caches them without revalidation.
	version string
}

// NewHandler returns a handler that serves the page at "/" and its files under "/assets/VERSION/".
// It redirects a bookmark that has lost its "#". Any other path gets 404, and any method other than GET and HEAD gets 405.
func NewHandler() http.Handler {
	h, err := loadHandler()
	if err != nil {
		panic(fmt.Sprintf("web: read embedded files: %v", err))
	}
	return h
}

func loadHandler() (*handler, error) {
	const assetDirectory, entryModule = "static/assets", "static/assets/app.js"
	h := &handler{assets: map[string]*file{}}
	var manifest []byte
	err := fs.WalkDir(assetFiles, assetDirectory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := assetFiles.ReadFile(name)
		if name == entryModule {
			content, err = linkModules(assetFiles, name)
		} else if path.Ext(name) == ".js" {
			return err
		}
		asset := newFile(name, content)
		h.assets[strings.TrimPrefix(name, assetDirectory+"/")] = asset
		manifest = append(manifest, name+asset.etag...)
		return err
	})
	h.version = hashContent(manifest)
	h.page = newFile("index.html", []byte(strings.ReplaceAll(pageHTML, assetPrefix, assetPrefix+h.version+"/")))
	return h, err
}

// findFile returns nil for an unknown path. During a rolling upgrade a page may name the version of another node,
// so an asset is served under any version, but is immutable only under its own.
func (h *handler) findFile(urlPath string) (found *file, isImmutable bool) {
	if urlPath == "/" {
		return h.page, false
	}
	versionedName, isAsset := strings.CutPrefix(urlPath, assetPrefix)
	if !isAsset {
		return nil, false
	}
	version, name, _ := strings.Cut(versionedName, "/")
	return h.assets[name], version == h.version
}

// recoverFragment returns the fragment of a bookmark whose "#" was escaped or replaced by "?".
func recoverFragment(address *url.URL) (fragment string, isBookmark bool) {
	if parameters := address.Query(); address.Path == "/" && (parameters.Has("page_token") || parameters.Has("view")) {
		return address.RawQuery, true
	}
	return strings.CutPrefix(address.EscapedPath(), "/%23")
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	maps.Copy(header, securityHeaders)
	if fragment, isBookmark := recoverFragment(request.URL); isBookmark {
		header.Set("Location", "/#"+fragment)
		writer.WriteHeader(http.StatusSeeOther)
		return
	}
	found, isImmutable := h.findFile(request.URL.Path)
	if found == nil {
		http.NotFound(writer, request)
		return
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, "method must be GET or HEAD", http.StatusMethodNotAllowed)
		return
	}
	cacheControl := "no-cache"
	if isImmutable {
		cacheControl = "max-age=31536000, immutable"
	}
	header.Set("Cache-Control", cacheControl)
	header.Set("Content-Type", found.contentType)
	header.Set("ETag", found.etag)
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(found.content))
}
