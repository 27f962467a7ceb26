package token

import (
	"bytes"

	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// bookmarkPrefix starts the payload of a bookmark. That of any other token starts with the length of its plan.
const bookmarkPrefix = 0

// rowListPrefix starts a bookmark with a row list. In a sparse bookmark of format 2, the second byte is part of a length
// that is not zero.
var rowListPrefix = []byte{bookmarkPrefix, 0}

// minRowListVersion is the first format with row lists.
const minRowListVersion = 3

// Payload is the plaintext of a token without a row list. It has the current format, unless it is part of a Bookmark.
type Payload []byte

// Bookmark is what a token holds besides the start of its page.
type Bookmark struct {
	// Text is the token with the row list, and StartText the token without it. The ring's first key has sealed both.
	Text, StartText string
	Start           Payload
	// RowList is encoded by package bookmark.
	RowList []byte
	// version is the format of Start and of the payloads in RowList.
	version byte
}

// Encode returns the payload of state, which is t.State or another state of the same walk.
func (t *Token) Encode(state *merge.State) (Payload, error) {
	return t.encodeFormat(state, formatVersion)
}

func (t *Token) encodeFormat(state *merge.State, version byte) (Payload, error) {
	fitted, err := t.fit(make([]byte, 0, maxPayloadSize), state, version)
	if err != nil {
		return nil, err
	}
	return fitted.payload, nil
}

// EncodePayload is Token.Encode in the format of b.
func (b *Bookmark) EncodePayload(t *Token, state *merge.State) (Payload, error) {
	return t.encodeFormat(state, b.version)
}

// DecodePayload decodes a payload from the row list of b.
func (b *Bookmark) DecodePayload(payload Payload, directory *Directory) (*Token, error) {
	return decode(envelope{version: b.version, payload: payload}, directory)
}

// SealPayload returns the token that holds a payload from the row list of bookmark.
func (r *KeyRing) SealPayload(bookmark *Bookmark, payload Payload) (string, error) {
	return r.encrypt(bookmark.version, payload)
}

// OpenPayload returns the payload of text. It returns nil if text is invalid, is a bookmark, or has an earlier format.
func (r *KeyRing) OpenPayload(text string) Payload {
	sealed, err := r.decrypt(text)
	if err != nil || sealed.version != formatVersion || bytes.HasPrefix(sealed.payload, []byte{bookmarkPrefix}) {
		return nil
	}
	return sealed.payload
}

// SealBookmark returns the token that holds start and rowList, or ErrTooLarge.
func (r *KeyRing) SealBookmark(start Payload, rowList []byte) (string, error) {
	scratch := getScratch()
	defer scratchPool.Put(scratch)
	payload := appendSection(append(scratch[:0], rowListPrefix...), start)
	payload = append(payload, rowList...)
	if len(payload) > maxPayloadSize {
		return "", ErrTooLarge
	}
	return r.encrypt(formatVersion, payload)
}

// openBookmark returns the token that sealed, a bookmark, starts with. What follows the start in format 2 is only a
// hint, and is ignored: the page is merged from the start, and its reply has a new bookmark.
func (r *KeyRing) openBookmark(sealed envelope, directory *Directory) (*Token, error) {
	sections, hasRowList := bytes.CutPrefix(sealed.payload, rowListPrefix)
	if !hasRowList {
		sections = sealed.payload[1:]
	}
	start, rowList := cutSection(sections)
	opened, err := decode(envelope{version: sealed.version, payload: start}, directory)
	if err != nil || !hasRowList || sealed.version < minRowListVersion {
		return opened, err
	}
	startText, err := r.encrypt(sealed.version, start)
	if err != nil {
		return nil, err
	}
	text, err := r.encrypt(sealed.version, sealed.payload)
	opened.Bookmark = &Bookmark{Text: text, StartText: startText, Start: start, RowList: rowList, version: sealed.version}
	return opened, err
}
