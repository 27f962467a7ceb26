package query

import (
	"runtime"
	"sync"
	"weak"
)

// minMemoizedChildCount is the size from which a walk over a filter costs more than a lookup.
const minMemoizedChildCount = 16

// filterIdentity identifies the operands of one immutable filter for as long as they are in memory.
type filterIdentity struct {
	firstChild weak.Pointer[Filter]
	childCount int
}

// valuesByFilter holds a *sync.Map for each filterIdentity.
var valuesByFilter sync.Map

// Memoize returns the result of compute, which for a large filter it calls only once for each key. Connectors derive
// the same values from a filter for every row. The result must not refer to the slice f.Children.
func Memoize[Value any](f Filter, key any, compute func() Value) Value {
	if !f.isLarge() {
		return compute()
	}
	identity := filterIdentity{weak.Make(&f.Children[0]), len(f.Children)}
	entry, isKnown := valuesByFilter.Load(identity)
	if !isKnown {
		if entry, isKnown = valuesByFilter.LoadOrStore(identity, new(sync.Map)); !isKnown {
			runtime.AddCleanup(&f.Children[0], func(identity filterIdentity) { valuesByFilter.Delete(identity) }, identity)
		}
	}
	values, _ := entry.(*sync.Map)
	stored, isStored := values.Load(key)
	if !isStored {
		stored, _ = values.LoadOrStore(key, sync.OnceValue(compute))
	}
	getValue, _ := stored.(func() Value)
	return getValue()
}

func (f Filter) isLarge() bool {
	for index := 0; index < len(f.Children) && len(f.Children) < minMemoizedChildCount; index++ {
		if len(f.Children[index].Children) >= minMemoizedChildCount {
			return true
		}
	}
	return len(f.Children) >= minMemoizedChildCount
}
