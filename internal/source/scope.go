package source

import "context"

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
