package export

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// withheldRows holds the rows of an output whose content their source has withheld, and has not served in a later row.
// A catch-up appends no edit of a row, but it does append that served version.
type withheldRows map[api.RecordReference]bool

func isWithheld(fields ledger.Fields) bool {
	return countElements(fields.GetValue(query.UnsearchedFieldsMember)) > 0
}

// addRow takes the next row of the output, and reports whether it is the served version of an earlier one.
func (w withheldRows) addRow(reference api.RecordReference, fields ledger.Fields) bool {
	if isWithheld(fields) {
		w[reference] = true
		return false
	}
	return w.takeServedRow(reference, fields)
}

// takeServedRow reports whether a row is the served version of one in w, and removes that.
func (w withheldRows) takeServedRow(reference api.RecordReference, fields ledger.Fields) bool {
	if !w[reference] || isWithheld(fields) {
		return false
	}
	delete(w, reference)
	return true
}

// isServedVersion reports whether row is the served version of one in w.
func (w withheldRows) isServedVersion(row *api.Row) bool {
	if len(w) == 0 || !w[row.GetReference()] {
		return false
	}
	fields := ledger.ParsedFields{Record: new(record.Record)}
	_, err := fields.ParseFields(row.Fields)
	return err == nil && !isWithheld(fields)
}
