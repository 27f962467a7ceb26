package postgres

import "regexp"

// searchPathOptionPattern matches -c search_path=VALUE and --search-path=VALUE. A backslash escapes a space in the value.
var searchPathOptionPattern = regexp.MustCompile(`(?i)search[_-]path=((?:\\.|\S)*)`)

// getSearchPath returns the search_path that the parameters of a dsn set. The server applies `options` first, from left to right.
func getSearchPath(parameters map[string]string) string {
	searchPath, isSet := parameters["search_path"]
	if matches := searchPathOptionPattern.FindAllStringSubmatch(parameters["options"], -1); !isSet && len(matches) > 0 {
		return matches[len(matches)-1][1]
	}
	return searchPath
}
