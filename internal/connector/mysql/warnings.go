package mysql

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// lossByWarningNumber holds the warnings with which a statement succeeds although the server has cut a value or omitted rows.
var lossByWarningNumber = map[string]string{
	"1256": "an uncompressed value exceeds max_allowed_packet",
	"1260": "a value of GROUP_CONCAT exceeds max_allowed_packet",
	"1301": "the result of a function exceeds max_allowed_packet",
	"1931": "the query has reached a limit of the server",
}

// requireHarmlessWarning reads a row of SHOW WARNINGS. It leaves out the message, which may quote a value.
func (s *session) requireHarmlessWarning(values [][]byte) error {
	s.warningCount++
	if loss := lossByWarningNumber[string(values[1])]; loss != "" {
		return source.Errorf(api.SourceInvalidResponse, "the server has sent an incomplete result, because %s (warning %s)", loss, values[1])
	}
	return nil
}

// mayHideWarning reports whether the server may have discarded a warning of the last request.
func (s *session) mayHideWarning() bool { return s.warningCount >= s.maxWarningCount }
