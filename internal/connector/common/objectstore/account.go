package objectstore

import (
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/source"
)

// boundedAccount limits what a reply charges while it reads several objects at once. The charge lasts until the reply ends, so a
// reply that took the node's whole budget would leave none for its own rows.
type boundedAccount struct {
	// account may be nil.
	account source.MemoryAccount
	// maxBytes is 0 for no bound.
	maxBytes, reservedBytes atomic.Int64
}

// Reserve implements source.MemoryAccount.
func (a *boundedAccount) Reserve(byteCount int) (err error) {
	reservedBytes := a.reservedBytes.Add(int64(byteCount))
	if maxBytes := a.maxBytes.Load(); maxBytes > 0 && reservedBytes > maxBytes {
		err = errDepthExceedsMemory
	} else if a.account != nil {
		err = a.account.Reserve(byteCount)
	}
	if err != nil {
		a.reservedBytes.Add(-int64(byteCount))
	}
	return err
}
