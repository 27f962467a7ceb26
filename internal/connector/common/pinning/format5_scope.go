package pinning

import (
	"net/url"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

var (
	// scopeSegmentPattern matches a segment of a path that the name of a project, a tenant or the like follows.
	scopeSegmentPattern = regexp.MustCompile(`^(` + scopeNouns + `|repo|repository|team|group|user|folder|drive|board|collection|table)(e?s)?$`)
	apiRootPattern      = regexp.MustCompile(`(?i)^(api|rest)$`)
	apiVersionPattern   = regexp.MustCompile(`(?i)^v\d[\d.]*((p\d+)?-?(alpha|beta|preview)\d*)?$`)
	// resourceTokenPattern matches the normalized name of a parameter in which "token" means the id of a resource. It omits names such
	// as project_token, which are often credentials.
	resourceTokenPattern = regexp.MustCompile(`(^|_)(folder|parent|file|doc|document|(spread)?sheet|table|board|wiki)_?token$`)
)

// pinScopeSegments adds the names in path, such as alpha in /projects/alpha, to the scope that tokens of format 5 store.
func pinScopeSegments(h *hasher, path string) {
	segments := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	for index, segment := range segments {
		segments[index], _ = url.PathUnescape(segment) // path is the result of url.URL.EscapedPath, so its escapes are valid.
	}
	for index := 0; index+1 < len(segments); index++ {
		match, name := scopeSegmentPattern.FindStringSubmatch(strings.Replace(strings.ToLower(segments[index]), "ies", "y", 1)), segments[index+1]
		if match == nil || apiRootPattern.MatchString(name) || apiVersionPattern.MatchString(name) {
			continue
		}
		singularNoun := match[1]
		if strings.HasPrefix(singularNoun, "repo") && index+2 < len(segments) && !apiVersionPattern.MatchString(segments[index+2]) {
			name += "/" + segments[index+2] // An owner and a name follow.
		}
		h.Format5Scope += xxh3.HashString(singularNoun + "/" + name)
	}
}
