package imap

import (
	"math"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Yahoo and AOL show only the newest messages of a large folder, unless the client enables UIDONLY (RFC 9586). They
// announce that extension together with MESSAGELIMIT (RFC 9738).

// errNeedsUIDOnly asks for a new connection, since ENABLE must precede the first EXAMINE.
var errNeedsUIDOnly = staleError{source.Errorf(api.SourceUnreachable, "a folder was opened before ENABLE UIDONLY")}

func (s *session) limitsView() bool {
	return s.extensions["UIDONLY"] && s.messageLimit < math.MaxUint32
}

// enableUIDOnly sets isUIDOnly if the server agrees.
func (s *session) enableUIDOnly() error {
	enable := wire.NewCommand("ENABLE UIDONLY", "ENABLED")
	err := s.execute(enable)
	s.isUIDOnly = slices.ContainsFunc(enable.Responses, func(response *wire.Response) bool {
		return slices.ContainsFunc(response.Data.List, func(name wire.Value) bool { return strings.EqualFold(name.String(), "UIDONLY") })
	})
	return err
}

// checkWholeView fails if the folder that was just opened may have messages that the server does not show. shownCount is
// its size in EXAMINE, and listedCount that in STATUS, or 0.
func (s *session) checkWholeView(shownCount, listedCount uint32) error {
	switch {
	case s.limitsView() && !s.isUIDOnly && shownCount >= s.messageLimit:
		return source.Errorf(api.SourceInvalidResponse, "the server refused ENABLE UIDONLY, without which it shows only "+
			"a part of a folder with more messages than its MESSAGELIMIT of %d", s.messageLimit)
	case shownCount == s.messageLimit && listedCount > shownCount:
		// listedCount may be out of date, which another attempt shows.
		return staleError{source.Errorf(api.SourceInvalidResponse,
			"the server shows only %d of the %d messages of a folder, because of its MESSAGELIMIT", shownCount, listedCount)}
	}
	return nil
}
