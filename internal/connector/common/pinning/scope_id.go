package pinning

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
)

var defaultPortByScheme = map[string]string{"http": ":80", "https": ":443"}

// derivedIDPattern matches a result of deriveAccountScopeID that has an account, and captures the hash of the address.
var derivedIDPattern = regexp.MustCompile(`^([0-9a-f]{8})-u[0-9a-f]{4}$`)

// apiKeyPattern matches a user name that is no mail address, and has a long run of letters and digits, or a UUID.
var apiKeyPattern = regexp.MustCompile(`^[^@]*([0-9A-Za-z]{24}|[0-9a-f-]{36})[^@]*$`)

// GetScopeID returns the scope_id of a REST entry. Without one it returns a hash of the entry's address and of its constant
// parameters and headers, and one of its account, so declaring that value keeps every position.
func GetScopeID(settings *config.Source) string {
	values := settings.ListValues()
	for _, value := range values {
		if value.Keys[0] == "scope_id" && value.Text != "" {
			return value.Text
		}
	}
	return deriveAccountScopeID(values)
}

// RemoveAccountHash returns scopeID without the hash of an account, which tokens of format 6 and the text of a scope lack.
func RemoveAccountHash(scopeID string) string {
	return derivedIDPattern.ReplaceAllString(scopeID, "$1")
}

// deriveAccountScopeID is deriveScopeID, followed by a hash of the user name or the OAuth client id if the entry has one. A user name
// that matches apiKeyPattern, or has a password of at most one character, is an API key, whose rotation selects no other rows.
func deriveAccountScopeID(values []config.Value) string {
	textByPath := map[string]string{}
	for _, value := range values {
		textByPath[strings.Join(value.Keys, ".")] = value.Text
	}
	account, username := textByPath["credentials.oauth2.client_id"], textByPath["credentials.basic.username"]
	if !apiKeyPattern.MatchString(username) && len(textByPath["credentials.basic.password"]+textByPath["credentials.basic.password_file"]) > 1 {
		account += username
	}
	if account == "" {
		return deriveScopeID(values)
	}
	return fmt.Sprintf("%s-u%.2x", deriveScopeID(values), sha256.Sum256([]byte(strings.ToLower(account))))
}

// HasCredentials reports whether a REST entry has credentials, or a parameter or header that may hold some.
func HasCredentials(settings *config.Source) bool {
	values := settings.ListValues()
	return slices.ContainsFunc(values, func(value config.Value) bool { return value.Keys[0] == "credentials" }) ||
		slices.ContainsFunc(listConstantParameters(values), func(parameter config.Value) bool {
			return isCredential(parameter, values) || parameter.Keys[len(parameter.Keys)-1] == "key"
		})
}

func deriveScopeID(values []config.Value) string {
	var lines []string
	if address := findAddress(values); address != nil {
		host := strings.TrimSuffix(strings.ToLower(address.Host), defaultPortByScheme[address.Scheme])
		lines = append(lines, fmt.Sprintf("%q %q", host, strings.TrimRight(address.Path, "/")))
	}
	for _, parameter := range listConstantParameters(values) {
		if !isCredential(parameter, values) {
			lines = append(lines, fmt.Sprintf("%q %q", parameter.Keys, parameter.Text))
		}
	}
	slices.Sort(lines)
	return fmt.Sprintf("%.4x", sha256.Sum256([]byte(strings.Join(lines, "\n"))))
}

// findAddress returns nil if the entry inherits the url of its preset.
func findAddress(values []config.Value) *url.URL {
	for _, value := range values {
		if value.Keys[0] == "url" {
			address, _ := url.Parse(value.Text) // The connector refuses a malformed url.
			return address
		}
	}
	return nil
}

// listConstantParameters returns the parameters, headers and body members that every request for the list has. The parameters of
// url count as those of request.query.
func listConstantParameters(values []config.Value) (parameters []config.Value) {
	for _, value := range values {
		isTemplate := predicatePlaceholderPattern.MatchString(value.Text) || solePlaceholderPattern.MatchString(value.Text)
		if len(value.Keys) < 3 || value.Keys[0] != "request" || isTemplate {
			continue
		}
		if value.Keys[1] == "headers" {
			value.Keys = []string{"request", "headers", strings.ToLower(value.Keys[2])}
		}
		parameters = append(parameters, value)
	}
	if address := findAddress(values); address != nil {
		for name, texts := range address.Query() {
			for _, text := range texts {
				parameters = append(parameters, config.Value{Keys: []string{"request", "query", name}, Text: text})
			}
		}
	}
	return parameters
}

// isCredential reports whether parameter has one of the names that docs/guides/changing-sources.md reserves for credentials.
func isCredential(parameter config.Value, entryValues []config.Value) bool {
	name := parameter.Keys[len(parameter.Keys)-1]
	if normalized := normalizeName(name); normalized == "client_id" || normalized == "clientid" {
		return slices.ContainsFunc(entryValues, hasClientSecret)
	}
	return IsCredentialName(name) || parameter.Keys[1] == "headers" && name == "cookie"
}
