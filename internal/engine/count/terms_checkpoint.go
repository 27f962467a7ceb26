package count

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
)

// The checkpoint of a term report is termsPrefix and a ciphertext, which holds a TermState and the checkpoint of the count. The
// latter has only the scope, so it must not be usable alone.
const termsPrefix = "terms."

// TermKeyPurpose and TermKeySize are the arguments by which the keys of a TermState are derived from the token keys.
const (
	TermKeyPurpose = "term report"
	TermKeySize    = 32
)

// StoredTerm is a term as it was typed, and as query.Query.GetText and GetGrammar give it.
type StoredTerm struct {
	Typed string `json:"typed"`
	// Text is empty if it equals Typed.
	Text    string        `json:"text,omitempty"`
	Grammar query.Grammar `json:"grammar"`
}

// TermState is what a term report adds to a checkpoint.
type TermState struct {
	Terms []StoredTerm
	Tally *TermTally
}

// storedTermState is the JSON form of a TermState. A table has four numbers for each term: the distance from the previous
// index of a term, Count, UniqueCount and WithheldCount. Version 0.7.0 wrote neither the last one nor HasWithheldCounts.
type storedTermState struct {
	Checkpoint           string             `json:"checkpoint"`
	Terms                []StoredTerm       `json:"terms"`
	BySource             map[int][]int64    `json:"by_source"`
	ByCustodian          map[string][]int64 `json:"by_custodian"`
	HasTooManyCustodians bool               `json:"too_many_custodians"`
	HasWithheldCounts    bool               `json:"withheld_counts"`
}

func encodeTables[Key comparable](tables map[Key]TermTable) map[Key][]int64 {
	encoded := make(map[Key][]int64, len(tables))
	for key, table := range tables {
		numbers, previous := make([]int64, 0, 4*len(table)), 0
		for _, index := range slices.Sorted(maps.Keys(table)) {
			numbers, previous = append(numbers, int64(index-previous), table[index].Count, table[index].UniqueCount, table[index].WithheldCount), index
		}
		encoded[key] = numbers
	}
	return encoded
}

func decodeTables[Key comparable](encoded map[Key][]int64) map[Key]TermTable {
	tables := make(map[Key]TermTable, len(encoded))
	for key, numbers := range encoded {
		table := getTable(tables, key)
		for index := 0; len(numbers) >= 4; numbers = numbers[4:] {
			index += int(numbers[0])
			table[index] = Hits{Count: numbers[1], UniqueCount: numbers[2], WithheldCount: numbers[3]}
		}
	}
	return tables
}

func newTermCipher(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)                   // The key has TermKeySize bytes.
	sealer, _ := cipher.NewGCMWithRandomNonce(block) // AES has the required block size.
	return sealer
}

// Seal returns checkpoint, which is that of a count, with s.
func (s *TermState) Seal(key []byte, checkpoint string) (string, error) {
	var payload bytes.Buffer
	compressor, _ := flate.NewWriter(&payload, flate.BestSpeed) // The level is valid.
	err := json.NewEncoder(compressor).Encode(storedTermState{
		Checkpoint: checkpoint, Terms: s.Terms, BySource: encodeTables(s.Tally.BySource), ByCustodian: encodeTables(s.Tally.ByCustodian),
		HasTooManyCustodians: s.Tally.HasTooManyCustodians, HasWithheldCounts: true,
	})
	if err := errors.Join(err, compressor.Close()); err != nil {
		return "", fmt.Errorf("encode the counts by term: %w", err)
	}
	ciphertext := newTermCipher(key).Seal(nil, nil, payload.Bytes(), nil)
	return termsPrefix + base64.RawURLEncoding.EncodeToString(ciphertext), nil
}

// OpenTermState is the inverse of Seal. state is nil if text is not the checkpoint of a term report.
func OpenTermState(keys [][]byte, text string) (checkpoint string, state *TermState, err error) {
	sealed, hasTerms := strings.CutPrefix(text, termsPrefix)
	if !hasTerms {
		return text, nil, nil
	}
	ciphertext, _ := base64.RawURLEncoding.DecodeString(sealed) // What precedes an invalid character is not authentic either.
	for _, key := range keys {
		payload, err := newTermCipher(key).Open(nil, nil, ciphertext, nil)
		if err != nil {
			continue
		}
		var stored storedTermState
		if err := json.NewDecoder(flate.NewReader(bytes.NewReader(payload))).Decode(&stored); err != nil {
			return "", nil, fmt.Errorf("decode its counts by term: %w", err)
		}
		state = &TermState{Terms: stored.Terms, Tally: NewTermTally(len(stored.Terms))}
		if !stored.HasWithheldCounts { // The count starts again, since Tally.LacksWithheldCounts is true.
			return stored.Checkpoint, state, nil
		}
		state.Tally.add(&TermTally{
			BySource: decodeTables(stored.BySource), ByCustodian: decodeTables(stored.ByCustodian), HasTooManyCustodians: stored.HasTooManyCustodians,
		}, 1)
		return stored.Checkpoint, state, nil
	}
	return "", nil, errors.New("the signature of its counts by term does not match: it was altered or truncated")
}
