package auth

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// maxSessionBytes bounds the JSON of a user, so that the response header that carries it sealed stays below 4 KiB,
	// the default proxy_buffer_size of nginx.
	maxSessionBytes = 2300
	// minSessionBytes is the JSON of a user that is never compacted to make space for a refresh token.
	minSessionBytes = 300
)

// user holds the claims that fedsearch uses. It is the content of a session.
type user struct {
	Subject string `json:"s"`
	Name    string `json:"n"`
	// Groups holds only the groups that had a grant, unless HasAllGroups is true.
	Groups       []string `json:"g"`
	HasAllGroups bool     `json:"a,omitempty"`
	// GrantDigest is set if the session holds only the groups that had a grant. It identifies the keys of auth.grants,
	// and the session is valid only as long as they stay the same.
	GrantDigest []byte `json:"v,omitempty"`
	// GroupMask replaces Groups if their names do not fit. It has one bit for each of the sorted keys of auth.grants.
	GroupMask []byte `json:"m,omitempty"`
	// DenialReason is set if Groups and GroupMask are empty.
	DenialReason string `json:"d,omitempty"`
}

func (u *user) countJSONBytes() int {
	encoded, _ := json.Marshal(u) // Strings and bytes always encode.
	return len(encoded)
}

func computeGrantDigest(sortedGroups []string) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", sortedGroups))
	return digest[:16]
}

// compactSession returns the most complete form of caller whose JSON has at most maxBytes, or else the form with GroupMask.
func (o *OIDC) compactSession(caller user, maxBytes int) user {
	if caller.countJSONBytes() <= maxBytes || caller.GroupMask != nil {
		return caller
	}
	caller.DenialReason = o.buildIdentity(caller).DenialReason
	caller.Groups, caller.HasAllGroups, caller.GrantDigest = o.grants.selectGroups(caller.Groups), false, o.grantDigest
	if caller.countJSONBytes() <= maxBytes {
		return caller
	}
	caller.GroupMask = make([]byte, (len(o.grantedGroups)+7)/8)
	for _, group := range caller.Groups {
		index, _ := slices.BinarySearch(o.grantedGroups, group)
		caller.GroupMask[index/8] |= 1 << (index % 8)
	}
	caller.Groups = nil
	return caller
}

func (o *OIDC) authenticateSession(purpose, session, refusal string) (Identity, *api.Problem) {
	var caller user
	issuedAt, ok := o.cookies.open(purpose, session, &caller)
	if !ok || o.getTime().Sub(issuedAt) >= o.settings.SessionLifetime {
		return Identity{}, api.NewProblem(api.CodeUnauthenticated, "%s", refusal)
	}
	if !o.hasAllGrantedGroups(&caller) {
		return Identity{}, api.NewProblem(api.CodeUnauthenticated, "the session is of an earlier release, or the groups in auth.grants have changed since it began")
	}
	if caller.GroupMask != nil {
		for index, group := range o.grantedGroups {
			if caller.GroupMask[index/8]&(1<<(index%8)) != 0 {
				caller.Groups = append(caller.Groups, group)
			}
		}
	}
	return o.buildIdentity(caller), nil
}

// hasAllGrantedGroups returns false if auth.grants may name a group of the user that the session has left out.
func (o *OIDC) hasAllGrantedGroups(session *user) bool {
	switch {
	case session.HasAllGroups:
		return true
	case session.GrantDigest != nil:
		return slices.Equal(session.GrantDigest, o.grantDigest)
	}
	// Release 0.3.0 stored the granted groups without a digest. No omitted group matters if they give every granted source.
	canRead := o.buildIdentity(*session).CanRead
	for _, grantedNames := range o.grants {
		for name := range grantedNames {
			if !canRead(name) {
				return false
			}
		}
	}
	return true
}

// buildIdentity applies the current grants to the groups of caller.
func (o *OIDC) buildIdentity(caller user) Identity {
	granted := o.grants.selectGroups(caller.Groups)
	identity := Identity{ID: caller.Subject, Name: caller.Name, DenialReason: caller.DenialReason}
	identity.CanRead = func(sourceName string) bool {
		return slices.ContainsFunc(granted, func(group string) bool { return o.grants[group][sourceName] })
	}
	if len(granted) == 0 && len(caller.Groups) > 0 {
		identity.DenialReason = fmt.Sprintf("auth.grants names no value of %s, which holds: %.*s",
			o.describeGroupsClaim(), maxHintLength, strings.Join(caller.Groups, ", "))
	}
	return identity
}
