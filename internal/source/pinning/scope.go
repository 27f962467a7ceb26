package pinning

import (
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

var (
	// scopeSegmentPattern matches a segment of a path that the name of a project, a tenant or the like follows.
	scopeSegmentPattern = regexp.MustCompile(`(?i)^(` + scopeNouns + `|repo|repositori|team|group|user|folder|drive|board|collection|table)(e?s)?$`)
	apiRootPattern      = regexp.MustCompile(`(?i)^(api|rest|v\d[\d.]*)$`)
	// resourceTokenPattern matches the normalized name of a parameter in which "token" means the id of a resource. It omits names such
	// as project_token, which are often credentials.
	resourceTokenPattern = regexp.MustCompile(`(^|_)(folder|parent|file|doc|document|(spread)?sheet|table|board|wiki)_?token$`)
)

// pinScopeSegments adds the names in path, such as alpha in /projects/alpha, to the scope. Any other segment may be a secret or the
// prefix of a reverse proxy.
func pinScopeSegments(h *hasher, path string) {
	segments := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	for index := 0; index+1 < len(segments); index++ {
		if !scopeSegmentPattern.MatchString(segments[index]) || apiRootPattern.MatchString(segments[index+1]) {
			continue
		}
		end := index + 2
		if strings.HasPrefix(strings.ToLower(segments[index]), "repo") { // An owner and a name follow.
			end = min(end+1, len(segments))
		}
		h.Scope += xxh3.HashString(strings.Join(segments[index:end], "/"))
	}
}
