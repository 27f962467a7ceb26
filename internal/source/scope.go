package source

import (
	"context"
	"slices"
	"sync"
)

// ScopeDescriber is implemented by a connector that can say which records it covers.
type ScopeDescriber interface {
	// DescribeScope returns one sentence for investigators and export manifests, such as "the folder INBOX of the
	// account archive on mail.example". It follows from the configuration alone, and holds no credential.
	DescribeScope() string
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

// WrapConnector returns a connector that adds the scopes of its replies to l, or connector itself if it is no ScopeFetcher.
func (l *ScopeLog) WrapConnector(connector Connector) Connector {
	if _, isRemote := As[ScopeFetcher](connector); !isRemote {
		return connector
	}
	return &scopeRecorder{Connector: connector, log: l}
}

type scopeRecorder struct {
	Connector
	log *ScopeLog
}

func (r *scopeRecorder) Unwrap() Connector { return r.Connector }

func (r *scopeRecorder) FetchPage(ctx context.Context, request PageRequest, yield func(*Row) error) (Cursor, error) {
	request.ReplyScopes = new([]string)
	next, err := r.Connector.FetchPage(ctx, request, yield)
	r.log.mutex.Lock()
	defer r.log.mutex.Unlock()
	for _, scope := range *request.ReplyScopes {
		if scope != "" && !slices.Contains(r.log.scopes, scope) {
			r.log.scopes = append(r.log.scopes, scope)
		}
	}
	return next, err
}
