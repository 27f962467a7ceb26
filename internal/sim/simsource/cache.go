package simsource

import "sync"

const maxCacheEntries = 1024

// cache computes each value once, and forgets all of them when it is full. The zero value is empty.
type cache[K comparable, V any] struct {
	mutex   sync.Mutex
	entries map[K]*cacheEntry[V]
}

type cacheEntry[V any] struct {
	once  sync.Once
	value V
}

func (c *cache[K, V]) getValue(key K, compute func() V) V {
	c.mutex.Lock()
	entry := c.entries[key]
	if entry == nil {
		if c.entries == nil || len(c.entries) == maxCacheEntries {
			c.entries = map[K]*cacheEntry[V]{}
		}
		entry = &cacheEntry[V]{}
		c.entries[key] = entry
	}
	c.mutex.Unlock()
	entry.once.Do(func() { entry.value = compute() })
	return entry.value
}
