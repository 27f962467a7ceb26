package token

import (
	"bytes"
	"encoding/hex"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

const (
	nameHashSize = 3
	// maxSharedPrefix is above the length of any source name.
	maxSharedPrefix = 255
)

type nameHash [nameHashSize]byte

func hashName(name string) nameHash {
	hash := xxh3.HashString(name)
	return nameHash{byte(hash >> 16), byte(hash >> 8), byte(hash)}
}

// getLabel returns what stands for the name of a retired source in a token that holds only its hash.
func (h nameHash) getLabel() string { return "#" + hex.EncodeToString(h[:]) }

// IsSameSource reports whether name identifies the source that a token's plan calls plannedName.
func IsSameSource(plannedName, name string) bool {
	return plannedName == name || strings.HasPrefix(plannedName, "#") && plannedName == hashName(name).getLabel()
}

// sourceNameTable is the encoded list of a plan's source names: compressed, or as one hash for each.
type sourceNameTable struct {
	encoded  []byte
	isHashed bool
}

func newSourceNameTable(walkPlan *plan.Plan) sourceNameTable {
	return sourceNameTable{encoded: encodeNames(walkPlan.ListSourceNames())}
}

// encodeNames stores each name as the length of the prefix that it shares with the previous one, and the rest.
func encodeNames(names []string) []byte {
	var buffer []byte
	previous := ""
	for _, name := range names {
		shared := 0
		for shared < min(len(name), len(previous)) && name[shared] == previous[shared] {
			shared++
		}
		buffer, previous = appendSection(appendInteger(buffer, shared), []byte(name[shared:])), name
	}
	return compress(buffer)
}

// shorten returns the hashed form of the table if that is shorter.
func (t sourceNameTable) shorten(walkPlan *plan.Plan) sourceNameTable {
	if len(t.encoded) <= nameHashSize*len(walkPlan.Sources) {
		return t
	}
	hashed := sourceNameTable{isHashed: true}
	for index := range walkPlan.Sources {
		hash := hashName(walkPlan.Sources[index].Name)
		hashed.encoded = append(hashed.encoded, hash[:]...)
	}
	return hashed
}

// assignNames sets the source names of walkPlan, and reports whether the table is well-formed.
func (t sourceNameTable) assignNames(walkPlan *plan.Plan, directory *Directory) bool {
	names := directory.allNames
	if t.isHashed {
		names = t.resolveHashes(directory)
	} else if !bytes.Equal(t.encoded, directory.allEncoded) {
		names = t.decodeNames()
	}
	if len(names) != len(walkPlan.Sources) {
		return false
	}
	for index, name := range names {
		walkPlan.Sources[index].Name = name
	}
	return true
}

func (t sourceNameTable) resolveHashes(directory *Directory) []string {
	names := make([]string, len(t.encoded)/nameHashSize)
	for index := range names {
		hash := nameHash(t.encoded[index*nameHashSize:])
		names[index] = directory.namesByHash[hash]
		if names[index] == "" {
			names[index] = hash.getLabel()
		}
	}
	return names
}

func (t sourceNameTable) decodeNames() []string {
	text, err := decompress(t.encoded)
	if err != nil {
		return nil
	}
	var names []string
	reader, name := textReader{text: text}, ""
	for reader.text != "" {
		name = name[:reader.readInteger(min(len(name), maxSharedPrefix)+1)] + reader.readSection()
		names = append(names, name)
	}
	if reader.hasFailed {
		return nil
	}
	return names
}
