package rest

import (
	"context"
	"math/big"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// encodeKeyCursor returns the position after key. The format ends with a count, which readers ignore.
func encodeKeyCursor(key string) []byte {
	var writer bitstream.Writer
	cursorpack.Write(&writer, key)
	writer.WriteCount(0)
	return writer.Finish()
}

// decodeKeyCursor returns the last key, or "" at the start of the stream.
func decodeKeyCursor(cursor source.Cursor) (string, error) {
	if !cursor.Valid {
		return "", nil
	}
	reader := bitstream.NewReader([]byte(cursor.Value))
	key := cursorpack.Read(reader)
	if reader.Err() != nil {
		return "", newForeignCursorError()
	}
	return key, nil
}

func (c *connector) getMaxKeyCursorBytes() int {
	var maxCount int64
	if c.Paging.Next != "" && c.usesPlaceholder(placeholderOffset) {
		maxCount = 1<<24 - 2 // Tokens of format 1 hold counts up to this.
	}
	return (cursorpack.GetMaxWidth(c.maxCursorBytes) + bitstream.GetCountWidth(maxCount) + 7) / 8
}

// readByKey reads the rows whose keys follow the cursor's.
func (c *connector) readByKey(ctx context.Context, request source.PageRequest) (*batch, error) {
	key, err := decodeKeyCursor(request.Cursor)
	if err != nil {
		return nil, err
	}
	sent := c.newCall(request)
	if key != "" && !c.bindKey(sent.values, key) {
		return nil, newForeignCursorError()
	}
	read, err := c.readNonEmptyPage(ctx, sent)
	if err == nil && len(read.items) == 0 && c.Paging.MayDenyRanges {
		err = c.checkRangeConditions(ctx, sent)
	}
	if err != nil {
		return nil, err
	}
	entries := make([]entry, len(read.items))
	for index, item := range read.items {
		key, err = c.readKey(item, key)
		if err != nil {
			return nil, err
		}
		entries[index] = entry{item: item, cursor: encodeKeyCursor(key)}
	}
	if read.isLast && c.mayBeResultCap(int64(len(entries))) { // A hidden result cap does not apply to the next query.
		hasMore, err := c.hasRowAfterKey(c.limitEndProbe(ctx), sent, key)
		if err := absorbProbeFailure(ctx, request, err); err != nil {
			return nil, err
		}
		read.isLast = !hasMore
	}
	return newKeysetBatch(entries, read.isLast, request.Limit), nil
}

// hasRowAfterKey reports whether the list of sent has a row whose key follows key.
func (c *connector) hasRowAfterKey(ctx context.Context, sent call, key string) (bool, error) {
	c.bindKey(sent.values, key)
	following, err := c.readPage(ctx, sent)
	if err != nil || len(following.items) == 0 {
		return false, err
	}
	_, keyErr := c.readKey(following.items[0], key) // Beyond the end, some APIs repeat a page.
	return keyErr == nil, nil
}

// bindKey adds {key} and {next_key} to values, and reports whether a request can express key.
func (c *connector) bindKey(values bindings, key string) (ok bool) {
	if c.Paging.KeyType == keyString {
		values[placeholderKey], ok = c.bindText(placeholderKey, key)
		return ok
	}
	number, ok := new(big.Int).SetString(key, 10)
	if ok {
		values[placeholderKey] = newNumberValue(number.String())
		values[placeholderNextKey] = newNumberValue(number.Add(number, big.NewInt(1)).String())
	}
	return ok
}

// readKey returns the key of item, which must follow previousKey. That also exposes an API that ignores the key
// condition or the order.
func (c *connector) readKey(item gjson.Result, previousKey string) (string, error) {
	key := getScalarText(c.getRowValue(item, c.Paging.Key))
	compareKeys := record.CompareIDs
	if c.Paging.KeyType == keyString {
		compareKeys = strings.Compare
	}
	switch {
	case !cursorpack.Fits(key, c.maxCursorBytes):
		return "", source.Errorf(api.SourceOverlongPage, "a key of %d characters exceeds max_cursor_bytes %d", len(key), c.maxCursorBytes)
	case !c.bindKey(bindings{}, key):
		return "", newInvalidReplyError("a row has no %s at paging.key that a request can express", c.Paging.KeyType)
	case previousKey != "" && compareKeys(key, previousKey) <= 0:
		return "", source.Errorf(api.SourceCursorLoop, "the keys do not increase: the API ignores the key condition or the order")
	}
	return key, nil
}
