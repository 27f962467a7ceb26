package position

import "github.com/fedsearch/fedsearch/internal/engine/iterator"

// Key is iterator.Key.
type Key = iterator.Key

// The keys of the rows without a value.
var FirstKey, LastKey = iterator.FirstKey, iterator.LastKey

// NewKey is iterator.NewKey.
func NewKey(value int64) Key { return iterator.NewKey(value) }
