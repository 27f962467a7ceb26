package limiter

import (
	"context"
	"fmt"
)

const (
	// MinQueryBytes is the memory of bound filters from which a request needs a lease of the class Query.
	MinQueryBytes = 256 << 10
	// queryPercent bounds those leases together. One above that class's capacity divided by largeQueryDivisor has the class LargeQuery.
	queryPercent, largeQueryDivisor = 14, 8
	// largeQueryPercent bounds several leases of that class together, and maxRequestPercent a single one.
	largeQueryPercent, maxRequestPercent = 28, 40
)

// GetMaxRequestBytes returns the most memory that one request can get for what it cannot divide, as its filters.
func (l *Limiter) GetMaxRequestBytes() int64 { return l.getShare(maxRequestPercent) }

// DescribeExcess says that subject needs byteCount bytes, which exceeds GetMaxRequestBytes.
func (l *Limiter) DescribeExcess(subject string, byteCount int64) string {
	return fmt.Sprintf("%s needs %d MiB, which exceeds %d%% of memory_limit %d MiB", subject, byteCount>>20+1, maxRequestPercent, l.memoryLimit>>20)
}

func (l *Limiter) selectQueryClass(byteCount int64) Class {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if byteCount > l.classes[Query].capacity/largeQueryDivisor {
		return LargeQuery
	}
	return Query
}

// AdmitQuery is Admit for the filters of a long query. The lease has byteCount bytes, up to GetMaxRequestBytes.
func (l *Limiter) AdmitQuery(ctx context.Context, callerID string, byteCount int64) (*Lease, error) {
	byteCount = min(byteCount, l.GetMaxRequestBytes())
	lease, err := l.Admit(ctx, callerID, l.selectQueryClass(byteCount), byteCount)
	if err != nil {
		return nil, err
	}
	if err := NewUsage(lease, 0).Reserve(byteCount); err != nil {
		lease.Release()
		return nil, err
	}
	return lease, nil
}
