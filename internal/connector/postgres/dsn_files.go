package postgres

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
)

var (
	fileParameters = []string{"sslrootcert", "sslcert", "sslkey", "passfile", "servicefile"}

	// keywordPattern matches one parameter of a connection string that is not a URL, and captures its name and its quoted or bare value.
	keywordPattern = regexp.MustCompile(`(?s)(\w+)\s*=\s*(?:'((?:[^'\\]|\\.)*)'|((?:[^\s\\]|\\.)*))`)
	escapePattern  = regexp.MustCompile(`(?s)\\(.)`)
	valueEscaper   = strings.NewReplacer(`\`, `\\`, `'`, `\'`)
)

// resolveFiles returns dsn with each file that it names passed through settings.ResolvePath, so that a reload sees a change of the file.
// The driver reads these files while it parses dsn, and does not expose their paths.
func resolveFiles(dsn string, settings *config.Source) string {
	resolve := func(name, path string) (resolved string, isChanged bool) {
		if !slices.Contains(fileParameters, name) || name == "sslrootcert" && path == "system" {
			return path, false
		}
		resolved = settings.ResolvePath(path)
		return resolved, resolved != path
	}
	if !urlPattern.MatchString(dsn) {
		return keywordPattern.ReplaceAllStringFunc(dsn, func(parameter string) string {
			match := keywordPattern.FindStringSubmatch(parameter)
			if resolved, isChanged := resolve(match[1], escapePattern.ReplaceAllString(match[2]+match[3], "$1")); isChanged {
				return match[1] + "='" + valueEscaper.Replace(resolved) + "'"
			}
			return parameter
		})
	}
	hostStart := strings.Index(dsn, "@") + 1 // A password may hold a question mark.
	address, queryText, hasQuery := strings.Cut(dsn[hostStart:], "?")
	if !hasQuery {
		return dsn
	}
	parameters := strings.Split(queryText, "&")
	for index, parameter := range parameters {
		name, escaped, _ := strings.Cut(parameter, "=")
		path, _ := url.PathUnescape(escaped) // The driver reports a malformed value.
		if resolved, isChanged := resolve(name, path); isChanged {
			parameters[index] = name + "=" + strings.ReplaceAll(url.QueryEscape(resolved), "+", "%20")
		}
	}
	return dsn[:hostStart] + address + "?" + strings.Join(parameters, "&")
}
