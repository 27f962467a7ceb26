package token

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token/legacy"
	"github.com/fedsearch/fedsearch/internal/source"
)

// convert returns the token of an earlier format as one of the current format.
func convert(sealed envelope, directory *Directory) (*Token, error) {
	walk, err := legacy.Decode(sealed.version, sealed.payload, decompress)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	opened := &Token{Plan: walk.Plan, State: walk.State, PageSize: walk.PageSize, directory: directory}
	opened.names = sourceNameTable{encoded: walk.Names, isHashed: walk.HasHashedNames}
	if !opened.names.assignNames(walk.Plan, directory) {
		return nil, errMalformed
	}
	walk.ConvertPositions(func(name string) source.Connector { return directory.connectorByName[name] })
	assignSlotWidths(walk.Plan)
	opened.EncodePlan()
	return opened, nil
}

// convertBookmark is convert that also keeps the row list of sealed, if it has one that can be converted.
func (r *KeyRing) convertBookmark(sealed envelope, directory *Directory) (*Token, error) {
	opened, err := convert(sealed, directory)
	if err != nil || !bytes.HasPrefix(sealed.payload, bookmarkPrefix) || opened.mayChangeOrder() {
		return opened, err
	}
	convertPayload := func(payload []byte) (encoded []byte) {
		if converted, err := convert(envelope{version: sealed.version, payload: payload}, directory); err == nil {
			encoded, _ = converted.Encode(converted.State) // A list is only a hint.
		}
		return encoded
	}
	bookmark := &Bookmark{Start: convertPayload(sealed.payload)}
	bookmark.RowList = legacy.ConvertRowList(sealed.version, sealed.payload, bookmark.Start, len(opened.Plan.Sources), convertPayload)
	if bookmark.Start == nil || bookmark.RowList == nil {
		return opened, nil
	}
	if bookmark.StartText, err = r.SealPayload(bookmark.Start); err != nil {
		return nil, err
	}
	bookmark.Text, err = r.encrypt(sealed.version, sealed.payload)
	opened.Bookmark = bookmark
	return opened, err
}

// mayChangeOrder reports whether t, a converted token, is an interleave through a gateway. Its row list would show a page of
// the earlier order, and so make the rows depend on the page size.
func (t *Token) mayChangeOrder() bool {
	return t.Plan.Order == api.OrderInterleave && slices.ContainsFunc(t.Plan.Sources, func(planned plan.Source) bool {
		connector := t.directory.connectorByName[planned.Name]
		return connector != nil && connector.Capabilities().AppliesWholeFilter
	})
}
