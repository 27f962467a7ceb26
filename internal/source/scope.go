package source

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
)

// ScopeDescriber is implemented by a connector that can say which records it covers.
type ScopeDescriber interface {
	// DescribeScope returns one sentence for investigators and export manifests, such as "the folder INBOX of the
	// account archive on mail.example". It follows from the configuration alone, and holds no credential.
	DescribeScope() string
}

// FormatIDRemark returns the text that follows the host in the scope of a source in which settings decide which record an id names.
// ledger.SplitIDHash reads it. It has no space, so an export of version 0.7.0 takes it for a part of the address, which it does not compare.
func FormatIDRemark(settings ...string) string {
	return fmt.Sprintf("#ids:%.4x", sha256.Sum256(fmt.Appendf(nil, "%q", settings)))
}

// ScopeFetcher is implemented by a connector whose scope is configured in another process.
type ScopeFetcher interface {
	// FetchScope returns the present scope, or the last known one if that process does not answer.
	FetchScope(ctx context.Context) (scope string, isCurrent bool)
}

// ScopeLog collects the distinct scopes that the replies of a gateway state. It is safe for concurrent use.
type ScopeLog struct {
	mutex  sync.Mutex
	scopes []string
}

// ListScopes returns the scopes in the order of their first reply.
func (l *ScopeLog) ListScopes() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.scopes)
}

// AddScopes adds those of scopes that l lacks. l may be nil.
func (l *ScopeLog) AddScopes(scopes []string) {
	if l == nil || len(scopes) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, scope := range scopes {
		if scope != "" && !slices.Contains(l.scopes, scope) {
			l.scopes = append(l.scopes, scope)
		}
	}
}
