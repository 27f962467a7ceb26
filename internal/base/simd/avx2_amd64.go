//go:build !purego

package simd

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2

// skipTextAVX2 is SkipText, except that it stops without a result once at most vectorSize bytes remain.
//
//go:noescape
func skipTextAVX2(data []byte, index int) int

// markCandidatesAVX2 requires at least one mask, and Margin readable bytes around the blocks at text.
//
//go:noescape
func markCandidatesAVX2(masks []uint64, text *byte, heads *Heads) bool

// findMemberAVX2 is FindMember, except that it stops without a result once at most vectorSize bytes remain.
//
//go:noescape
func findMemberAVX2(data []byte, index int, set *Set) int

// findTrigramAVX2 is FindTrigram, except that it stops without a result once at most vectorSize+1 bytes remain.
//
//go:noescape
func findTrigramAVX2(data []byte, index int, trigrams *Trigrams) int
