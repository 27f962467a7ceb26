// Package token seals the plan and the state of a walk into a page token, and opens it again.
//
// A token is base64url of: format version (1 byte), key id (2), and the AES-SIV encryption of the plan, the source
// names, and a bit stream with the state. It holds no clock value and no random value, so equal contents give
// equal tokens. docs/development/token-format.md has the layout.
package token

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
)

// ErrTooLarge means that the positions exceed what the walk's plan reserved for them. That takes billions of rows from one
// source in a token that was full from the start.
var ErrTooLarge = errors.New("the positions of the sources exceed the size of a page token")

// ErrTooNew means that a later release sealed a token.
var ErrTooNew = errors.New("a later release issued it")

var errMalformed = errors.New("its contents are malformed")

// Token is an opened token.
type Token struct {
	Plan     *plan.Plan
	State    *merge.State
	PageSize int
	// IsKeyCurrent is true if the ring's first key sealed the token.
	IsKeyCurrent bool
	// Bookmark is nil unless the token says which rows its page held.
	Bookmark *Bookmark

	// The encoded plan and names pass from token to token unchanged, so only a first page compresses anything.
	encodedPlan []byte
	names       sourceNameTable
	// levelIndex is the level at which the token was sealed.
	levelIndex int
	// reservedWidth is the number of bits by which the payload stays below its maximum.
	reservedWidth int
}

// New returns the token of a walk's first page, and settles the methods and the slots of walkPlan. It returns a
// *BudgetError if some later token of the walk might not fit.
func New(walkPlan *plan.Plan, pageSize int) (*Token, error) {
	created := &Token{Plan: walkPlan, PageSize: pageSize, names: newSourceNameTable(walkPlan)}
	if err := created.reserveRoom(); err != nil {
		return nil, err
	}
	created.State = merge.NewState(walkPlan.GetMergePlan())
	return created, nil
}

// Seal returns the token text of state, which is t.State or a later state of the same walk.
func (r *KeyRing) Seal(t *Token, state *merge.State) (string, error) {
	scratch := getScratch()
	defer scratchPool.Put(scratch)
	fitted, err := t.fit(scratch[:0], state, formatVersion)
	if err != nil {
		return "", err
	}
	return r.encrypt(formatVersion, fitted.payload)
}

// CanStore reports whether the token of state keeps the cursors of the sources at indexes.
func (t *Token) CanStore(state *merge.State, indexes []int) bool {
	fitted, err := t.fit(nil, state, formatVersion)
	return err == nil && !slices.ContainsFunc(indexes, func(index int) bool { return fitted.details[index] < position.DetailHinted })
}

// Open authenticates and decodes text. Its error completes the sentence "the token is invalid because", or is ErrTooNew.
func (r *KeyRing) Open(text string, directory *Directory) (*Token, error) {
	sealed, err := r.decrypt(text)
	if err != nil {
		return nil, err
	}
	if sealed.version > formatVersion {
		return nil, fmt.Errorf("%w: it has format %d, and this node reads up to %d", ErrTooNew, sealed.version, formatVersion)
	}
	open := decode
	if len(sealed.payload) > 0 && sealed.payload[0] == bookmarkPrefix {
		open = r.openBookmark
	}
	opened, err := open(sealed, directory)
	if err != nil {
		return nil, err
	}
	opened.IsKeyCurrent = sealed.isKeyCurrent
	return opened, nil
}

// codeHeader writes or reads the fields between the source names and the state.
func (t *Token) codeHeader(codec *bitstream.Codec, slotBudget *int) {
	budget := int64(*slotBudget)
	codec.CodeBool(&t.names.isHashed)
	bitstream.CodeBits(codec, &t.levelIndex, levelWidth)
	bitstream.CodeBits(codec, &t.PageSize, pageSizeWidth)
	codec.CodeCount(&budget, maxPayloadWidth)
	*slotBudget = int(budget)
}

func decode(sealed envelope, directory *Directory) (*Token, error) {
	encodedPlan, payload := cutSection(sealed.payload)
	encodedNames, payload := cutSection(payload)
	reader := bitstream.NewReader(payload)
	walkPlan, err := decodePlan(encodedPlan, sealed.version == 1 || reader.ReadBool())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	opened := &Token{Plan: walkPlan, encodedPlan: encodedPlan, names: sourceNameTable{encoded: encodedNames}}
	codec := &bitstream.Codec{Reader: reader}
	opened.codeHeader(codec, &walkPlan.SlotBudget)
	if opened.PageSize == 0 || !opened.names.assignNames(walkPlan, directory) {
		return nil, errMalformed
	}
	assignSlotWidths(walkPlan)
	opened.State = &merge.State{Sources: make([]merge.SourceState, len(walkPlan.Sources))}
	switch {
	case sealed.version == 1 && opened.levelIndex < len(format1Levels):
		readFormat1State(codec, walkPlan, format1Levels[opened.levelIndex], opened.State)
		opened.levelIndex = 0
	case sealed.version > 1 && opened.levelIndex < len(levels):
		decoder := newStateCodec(codec, walkPlan, levels[opened.levelIndex])
		decoder.isFormat2 = sealed.version == 2
		walkPlan.IsFormat2 = decoder.isFormat2
		decoder.IsFormat3, decoder.isFormat5 = sealed.version <= 3, sealed.version <= 5
		decoder.codeState(opened.State, nil)
		decoder.codeHistories(opened.State, nil, 0)
		walkPlan.IsFormat2 = walkPlan.IsFormat2 || (walkPlan.IsFormat1 && decoder.IsFormat3)
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		return nil, errMalformed
	}
	return opened, nil
}

func appendSection(buffer, section []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(section))), section...)
}

// cutSection is the inverse of appendSection. It returns nothing for malformed data.
func cutSection(data []byte) (section, rest []byte) {
	buffer := bytes.NewBuffer(data)
	length, err := binary.ReadUvarint(buffer)
	if err != nil || length > uint64(buffer.Len()) {
		return nil, nil
	}
	return buffer.Next(int(length)), buffer.Bytes()
}
