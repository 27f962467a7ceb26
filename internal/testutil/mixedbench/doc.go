// Package mixedbench measures bookmarks and next pages on a federation of real servers. scripts/benchmark-servers runs it.
package mixedbench
