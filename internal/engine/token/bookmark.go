package token

import (
	"bytes"

	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// bookmarkPrefix starts the payload of a token with a row list. That of any other token starts with the length of its plan.
var bookmarkPrefix = []byte{0}

// Payload is the plaintext of a token of the current format without a row list.
type Payload []byte

// Bookmark is what a token holds besides the start of its page.
type Bookmark struct {
	// Text is the token with the row list, and StartText the token without it. The ring's first key has sealed both.
	Text, StartText string
	Start           Payload
	// RowList is encoded by package bookmark.
	RowList []byte
}

// Encode returns the payload of state, which is t.State or another state of the same walk.
func (t *Token) Encode(state *merge.State) (Payload, error) {
	fitted, err := t.fit(make([]byte, 0, maxPayloadSize), state)
	if err != nil {
		return nil, err
	}
	return fitted.payload, nil
}

// SealPayload returns the token that holds payload.
func (r *KeyRing) SealPayload(payload Payload) (string, error) {
	return r.encrypt(formatVersion, payload)
}

// OpenPayload returns the payload of text. It returns nil if text is invalid, is a bookmark, or needs a conversion.
func (r *KeyRing) OpenPayload(text string) Payload {
	sealed, err := r.decrypt(text)
	if err != nil || sealed.version < minNativeVersion || sealed.version > formatVersion || bytes.HasPrefix(sealed.payload, bookmarkPrefix) {
		return nil
	}
	return sealed.payload
}

// SealBookmark returns the token that holds start and rowList, or ErrTooLarge.
func (r *KeyRing) SealBookmark(start Payload, rowList []byte) (string, error) {
	scratch := getScratch()
	defer scratchPool.Put(scratch)
	payload := appendSection(append(scratch[:0], bookmarkPrefix...), start)
	payload = append(payload, rowList...)
	if len(payload) > maxPayloadSize {
		return "", ErrTooLarge
	}
	return r.encrypt(formatVersion, payload)
}

// openBookmark returns the token that sealed, a bookmark, starts with.
func (r *KeyRing) openBookmark(sealed envelope, directory *Directory) (*Token, error) {
	start, rowList := cutSection(sealed.payload[len(bookmarkPrefix):])
	opened, err := DecodePayload(start, directory)
	if err != nil {
		return nil, err
	}
	startText, err := r.SealPayload(start)
	if err != nil {
		return nil, err
	}
	text, err := r.encrypt(sealed.version, sealed.payload)
	opened.Bookmark = &Bookmark{Text: text, StartText: startText, Start: start, RowList: rowList}
	return opened, err
}
