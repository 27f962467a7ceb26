//go:build !amd64 || purego

package simd

const hasAVX2 = false

func skipTextAVX2([]byte, int) int { panic("AVX2 is not available") }

func markCandidatesAVX2([]uint64, *byte, *Heads) bool { panic("AVX2 is not available") }

func findMemberAVX2([]byte, int, *Set) int { panic("AVX2 is not available") }

func findTrigramAVX2([]byte, int, *Trigrams) int { panic("AVX2 is not available") }
