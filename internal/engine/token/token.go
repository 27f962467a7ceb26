// Package token seals the plan and the state of a walk into a page token, and opens it again.
//
// A token is base64url of: format version (1 byte), key id (2), and the AES-SIV encryption of the plan, the source
// names, and a bit stream with the state. It holds no clock value and no random value, so equal contents give
// equal tokens. docs/internals/token-format.md has the layout.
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
)

// ErrTooLarge means that the positions exceed what the walk's plan reserved for them. That takes hundreds of failed sources, or
// billions of rows from one source in a token that was full from the start.
var ErrTooLarge = errors.New("the positions of the sources exceed the size of a page token")

// ErrTooNew means that a node with a later release or catalog sealed a token.
var ErrTooNew = errors.New("a later release issued it")

// tooNewError is ErrTooNew with another cause.
type tooNewError struct{ error }

func (*tooNewError) Is(target error) bool { return target == ErrTooNew }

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
	// catalogPlan replaces names if the plan has UsesCatalog.
	catalogPlan *catalogPlan
	directory   *Directory
	// reservedWidth is the number of bits by which the payload stays below its maximum.
	reservedWidth int
}

// New returns the token of a walk's first page, and settles the methods and the slots of walkPlan. It returns a
// *BudgetError if some later token of the walk might not fit, or a *StaleCatalogError. directory may be nil.
func New(walkPlan *plan.Plan, pageSize int, directory *Directory) (*Token, error) {
	created := &Token{Plan: walkPlan, PageSize: pageSize, directory: directory}
	scopeChecksum := plan.ComputeScopeChecksum(walkPlan.Sources)
	hadScopes := hasValue(walkPlan, getScopeHash)
	if err := created.selectLayout(); err != nil {
		return nil, err
	}
	if hadScopes && !hasValue(walkPlan, getScopeHash) {
		created.addScopeChecksum(scopeChecksum)
	}
	created.State = merge.NewState(walkPlan.GetMergePlan())
	return created, nil
}

// Seal returns the token text of state, which is t.State or a later state of the same walk.
func (r *KeyRing) Seal(t *Token, state *merge.State) (string, error) {
	scratch := getScratch()
	defer scratchPool.Put(scratch)
	fitted, err := t.fit(scratch[:0], state)
	if err != nil {
		return "", err
	}
	return r.encrypt(formatVersion, fitted.payload)
}

// CanStore reports whether the token of state keeps the cursors of the sources at indexes.
func (t *Token) CanStore(state *merge.State, indexes []int) bool {
	fitted, err := t.fit(nil, state)
	return err == nil && !slices.ContainsFunc(indexes, func(index int) bool { return !fitted.keepsHint(index) })
}

// RestoreState returns state as it is when its token is opened, or nil if it does not fit.
func (t *Token) RestoreState(state *merge.State) *merge.State {
	payload, err := t.Encode(state)
	if err != nil {
		return nil
	}
	opened, err := DecodePayload(payload, t.directory)
	if err != nil {
		return nil
	}
	return opened.State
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
	var opened *Token
	switch {
	case sealed.version < minNativeVersion:
		opened, err = r.convertBookmark(sealed, directory)
	case bytes.HasPrefix(sealed.payload, bookmarkPrefix):
		opened, err = r.openBookmark(sealed, directory)
	default:
		opened, err = DecodePayload(sealed.payload, directory)
	}
	if err != nil {
		return nil, err
	}
	opened.IsKeyCurrent = sealed.isKeyCurrent
	return opened, nil
}

// codeHeader writes or reads the fields between the source names and the state.
func (t *Token) codeHeader(codec *stateCodec, levelIndex, slotBudget *int) {
	codec.CodeBool(&t.names.isHashed)
	bitstream.CodeBits(codec.Codec, levelIndex, levelWidth)
	bitstream.CodeBits(codec.Codec, &t.PageSize, pageSizeWidth)
	codec.codeInteger(slotBudget, maxPayloadWidth)
}

// DecodePayload is the inverse of Token.Encode. Its error is like that of KeyRing.Open.
func DecodePayload(payload Payload, directory *Directory) (*Token, error) {
	encodedPlan, payload := cutSection(payload)
	encodedNames, payload := cutSection(payload)
	opened := &Token{encodedPlan: encodedPlan, names: sourceNameTable{encoded: encodedNames}, directory: directory}
	if err := opened.decodePlan(); err != nil {
		return nil, err
	}
	walkPlan := opened.Plan
	decoder, levelIndex := newStateCodec(&bitstream.Codec{Reader: bitstream.NewReader(payload)}, walkPlan, level{}), 0
	opened.codeHeader(decoder, &levelIndex, &walkPlan.SlotBudget)
	if opened.PageSize == 0 || levelIndex >= len(levels) || !walkPlan.UsesCatalog && !opened.names.assignNames(walkPlan, directory) {
		return nil, errMalformed
	}
	assignSlotWidths(walkPlan)
	directory.restoreScopeHashes(walkPlan)
	opened.State = &merge.State{Sources: make([]merge.SourceState, len(walkPlan.Sources))}
	decoder.level = levels[levelIndex]
	if decoder.codeState(opened.State); !decoder.Reader.IsAtEnd() {
		decoder.codeForecast(opened.State)
	}
	if decoder.Reader.Err() != nil {
		return nil, errMalformed
	}
	if opened.State.HasFrontier {
		opened.restoreUnreadGaps()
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
