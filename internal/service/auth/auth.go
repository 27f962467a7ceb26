// Package auth identifies the caller of a request and decides which sources the caller may read.
package auth

import (
	"net/http"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
)

// Identity is an authenticated caller.
type Identity struct {
	// ID is the provider's subject, or the client's IP address in mode none.
	ID string
	// Name is the name to display. It is empty in mode none.
	Name string
	// CanRead reports whether the caller may read the named source. Nil allows every source.
	CanRead func(sourceName string) bool
	// DenialReason says why the caller has no grant at all. It is empty otherwise.
	DenialReason string
}

// Authenticator implements one value of auth.mode. It is safe for concurrent use.
type Authenticator interface {
	// GetMode returns the value of auth.mode.
	GetMode() string
	// CheckOrigin refuses a request that a browser sent on behalf of another site.
	CheckOrigin(request *http.Request) *api.Problem
	// Authenticate returns the caller of request, or the reason for refusing it.
	Authenticate(request *http.Request) (Identity, *api.Problem)
}

func checkCrossOrigin(protection *http.CrossOriginProtection, request *http.Request) *api.Problem {
	if protection.Check(request) != nil {
		return api.NewProblem(api.CodeForbidden, "cross-origin browser requests are not allowed")
	}
	return nil
}

// grantTable maps a group to the set of sources that its members may read.
type grantTable map[string]map[string]bool

func buildGrantTable(patternsByGroup map[string][]string, sourceNames []string) grantTable {
	table := grantTable{}
	for group, patterns := range patternsByGroup {
		table[group] = map[string]bool{}
		for _, name := range config.SelectGranted(patterns, sourceNames) {
			table[group][name] = true
		}
	}
	return table
}

// selectGroups returns the groups that have a grant.
func (t grantTable) selectGroups(groups []string) []string {
	return slices.DeleteFunc(slices.Clone(groups), func(group string) bool { return t[group] == nil })
}
