package simd

// Set is a set of ASCII bytes. It has an element for each low nibble, and in that a bit for each high nibble.
type Set [16]uint8

// NewSet returns the set of the bytes of members, which are ASCII.
func NewSet(members string) *Set {
	set := new(Set)
	for _, member := range []byte(members) {
		set[member%16] |= 1 << (member / 16)
	}
	return set
}

// FindMember returns the index of the first member of set or backslash before a u from index on, or len(data).
func FindMember(data []byte, index int, set *Set) int {
	if hasAVX2 {
		index = findMemberAVX2(data, index, set)
		// One more vector covers the last bytes, unless it has a member among those that were passed.
		if lastStart := len(data) - vectorSize - 1; lastStart >= 0 && index > lastStart {
			index = max(index, findMemberAVX2(data, lastStart, set))
		}
	}
	return findMemberPortable(data, index, set)
}

func findMemberPortable(data []byte, index int, set *Set) int {
	for ; index < len(data); index++ {
		current := data[index]
		if set[current%16]>>(current/16)&1 != 0 || current == '\\' && index+1 < len(data) && data[index+1] == 'u' {
			break
		}
	}
	return index
}
