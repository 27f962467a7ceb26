package export

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
)

// An id can pass to another record, and a record can be edited. A line of a review therefore says what its reviewer saw, as the row's
// fields or as their hashes. web/static/assets/model/field-hashes.js computes the same hashes, and both are tested on
// testdata/field_hashes.json.

const (
	fieldHashBytes = 6
	// maxUncutValueBytes bounds the values that are whole also in a truncated row.
	maxUncutValueBytes = 256
	uploadTimeField    = "upload_time"
	textType           = "text"
)

var (
	// fractionPattern matches the fraction of a time, which a source's listing and its lookup of one row can state differently.
	fractionPattern = regexp.MustCompile(`(:\d\d)\.\d+Z$`)
	// queryDependentFields describe how a query has read a row, and not the record.
	queryDependentFields = []string{
		email.FieldAttachmentText, email.FieldMatchedAttachments, query.UnsearchablePartsField, query.UnsearchedFieldsMember, truncatedField,
	}
)

// fieldHashes maps the name of each field of a row to the hash of its value.
type fieldHashes map[string]string

// appendLeaves appends each scalar of a decoded JSON value and a zero byte, with the keys of an object in sorted order.
func appendLeaves(text []byte, value any) []byte {
	switch value := value.(type) {
	case nil:
	case []any:
		for _, element := range value {
			text = appendLeaves(text, element)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			text = appendLeaves(appendLeaves(text, key), value[key])
		}
	case string:
		if value != "" {
			text = append(append(text, fractionPattern.ReplaceAllString(value, "${1}Z")...), 0)
		}
	default:
		encoded, _ := json.Marshal(value) // A decoded number or boolean is valid, and has the text that JavaScript gives it.
		text = append(append(text, encoded...), 0)
	}
	return text
}

// hashValue is salted with the id of the row, so that equal values of two rows cannot be recognized.
func hashValue(id string, value any) string {
	digest := sha256.Sum256(appendLeaves(append([]byte(id), 0), value))
	return hex.EncodeToString(digest[:fieldHashBytes])
}

// decodeFields omits what it cannot decode, such as a number beyond the range of a float.
func decodeFields(fields json.RawMessage) (valueByName map[string]any) {
	_ = json.Unmarshal(fields, &valueByName)
	return valueByName
}

// hashFields returns nil if there is no field.
func hashFields(id string, valueByName map[string]any) (hashes fieldHashes) {
	if len(valueByName) > 0 {
		hashes = fieldHashes{}
	}
	for name, value := range valueByName {
		hashes[name] = hashValue(id, value)
	}
	return hashes
}

// decodeLiteralFields keeps the literal of each number, as the web page does.
func decodeLiteralFields(fields json.RawMessage) (valueByName map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(fields))
	decoder.UseNumber()
	_ = decoder.Decode(&valueByName) // Fields that are no object have no value.
	return valueByName
}

// hasReviewedVersion reports whether s, which may be nil, says which version of the row of item was reviewed, and that row can be edited.
func (s *Selection) hasReviewedVersion(item *Item) bool {
	return s != nil && item.UIDValidity == 0 && len(s.reviewByRow[item.RecordReference].hashes) > 0
}

// verifyReviewedVersion returns not_found if present, which was read after the row of item was exported, has changed since its review.
func (e *exporter) verifyReviewedVersion(ctx context.Context, item *Item, present *api.Row, declared map[string]api.FieldInfo) error {
	if !e.Selection.hasReviewedVersion(item) {
		return nil
	}
	hashes := e.Selection.reviewByRow[item.RecordReference].hashes
	name := hashes.findChangedField(present, declared)
	// present lists every attachment, whereas a source may list only some for a query that reads none.
	if name == email.FieldAttachments && hashes[email.FieldAttachmentText] == "" {
		request := api.SearchRequest{Query: formatIDQuery([]string{item.ID}), Sources: []string{item.Source}}
		for row, err := range e.server.WithLedger(nil).IterateRows(ctx, request) {
			if err != nil && !hasProblemCode(err, api.CodeInvalidQuery) && !hasProblemCode(err, api.CodeTokenBudgetExceeded) {
				return err
			}
			if err == nil && row.ID == item.ID {
				name = hashes.findChangedField(&row, declared)
				break
			}
		}
	}
	if name != "" {
		return api.NewProblem(api.CodeNotFound, "%s", formatChangedFieldReason(name))
	}
	return nil
}

// findReviewedDate returns the one of dates, which the file of item states, that was the time of its row in the review. s may be nil.
func (s *Selection) findReviewedDate(item *Item, dates []time.Time) (_ string, isFound bool) {
	if !s.hasReviewedVersion(item) || s.reviewByRow[item.RecordReference].hashes[uploadTimeField] == "" {
		return "", false
	}
	for _, date := range dates {
		if text := date.UTC().Format(time.RFC3339Nano); hashValue(item.ID, text) == s.reviewByRow[item.RecordReference].hashes["time"] {
			return text, true
		}
	}
	return "", false
}

// findUncomparedField returns a field that the source withholds in present, if it had withheld none in the row that h describes, or "".
// The original of a record holds none of its attachments.
func (h fieldHashes) findUncomparedField(present *api.Row) string {
	withheldNames, _ := decodeFields(present.Fields)[query.UnsearchedFieldsMember].([]any)
	for _, withheld := range withheldNames {
		name, _ := withheld.(string)
		if h[query.UnsearchedFieldsMember] == "" && name != email.FieldAttachments && !slices.Contains(queryDependentFields, name) {
			return name
		}
	}
	return ""
}

func formatChangedFieldReason(name string) string {
	return fmt.Sprintf("the row with this id has another %.100s than the one that was reviewed; review it again", name)
}

// listEmptyFields returns the declared fields that have no value in a row, although its source has read them.
func listEmptyFields(valueByName map[string]any, declared map[string]api.FieldInfo) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(declared)), func(name string) bool {
		return len(appendLeaves(nil, valueByName[name])) > 0 || slices.Contains(queryDependentFields, name) || name == email.FieldAttachments
	})
}

// findChangedField returns a field by which row is not the one that h describes, or "". h may be nil or lack fields. declared
// holds the fields of the row's source.
func (h fieldHashes) findChangedField(row *api.Row, declared map[string]api.FieldInfo) string {
	if len(h) == 0 {
		return ""
	}
	present, withFloats := decodeLiteralFields(row.Fields), decodeFields(row.Fields)
	emptyHash := hashValue(row.ID, nil)
	reviewed := maps.Clone(h)
	var names []string
	switch key, _ := present["key"].(string); {
	case row.GetUIDValidity() != 0: // A mail never changes, and these fields are those of messageIdentity.
		if reviewed[client.MessageIDField] == "" && reviewed["time"] != "" {
			reviewed[client.MessageIDField] = emptyHash
		}
		if names = []string{client.MessageIDField}; hashValue(row.ID, present[client.MessageIDField]) == emptyHash {
			names = append(names, "time", "subject")
		}
	case isObjectKey(key, row.ID) && present["size"] != nil: // The text and the time of a file depend on the query.
		if names = []string{"size", "time"}; reviewed[uploadTimeField] != "" {
			reviewed["time"] = reviewed[uploadTimeField]
		}
	default:
		names = reviewed.listComparedFields(row.ID, present, declared)
	}
	for _, name := range names {
		if hash := reviewed[name]; hash != "" && hash != hashValue(row.ID, present[name]) && hash != hashValue(row.ID, withFloats[name]) {
			return name
		}
	}
	return ""
}

// listComparedFields is the part of findChangedField for a record such as a ticket. It adds to h the hash of each text that the
// reviewed row had no value for.
func (h fieldHashes) listComparedFields(id string, present map[string]any, declared map[string]api.FieldInfo) []string {
	names := slices.Sorted(maps.Keys(present))
	// The cut depends on the query, but only the attachments that a query reads decide whether a row needs one.
	isPresentCut, isReviewedCut := present[truncatedField] == true, h[truncatedField] == hashValue(id, true)
	isCut := isPresentCut && (isReviewedCut || present[email.FieldAttachmentText] != nil) || isReviewedCut && h[email.FieldAttachmentText] != ""
	names = slices.DeleteFunc(names, func(name string) bool {
		byteCount := len(appendLeaves(nil, present[name]))
		return byteCount == 0 || isCut && byteCount > maxUncutValueBytes || slices.Contains(queryDependentFields, name)
	})
	for _, name := range names { // A row omits a text that it does not have yet, such as the first comment of a ticket.
		if h[name] == "" && !isCut && declared[name].Type == textType {
			h[name] = hashValue(id, nil)
		}
	}
	if !isPresentCut {
		names = append(names, listEmptyFields(present, declared)...)
	}
	if present[email.FieldAttachments] == nil && !isCut { // The caller then repeats the lookup with the attachments.
		names = append(names, email.FieldAttachments)
	}
	// A withheld row makes the export incomplete, and a rerun compares its served version.
	withheldNames, _ := present[query.UnsearchedFieldsMember].([]any)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(withheldNames, any(name)) })
}
