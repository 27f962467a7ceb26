package postgres

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// describeCollation returns the provider, the locale and the recorded version of the collation c, or of the database if c is the default.
// It reads the catalogs as JSON, because the names of these columns differ between versions of the server.
const describeCollation = `CASE WHEN c.collprovider = 'd'
  THEN (SELECT concat(coalesce(d->>'datlocprovider', 'c'), ' ', coalesce(d->>'datlocale', d->>'daticulocale', d->>'datcollate'), d->>'daticurules',
    ' ' || (d->>'datcollversion'))
    FROM pg_database, to_jsonb(pg_database) AS d WHERE datname = current_database())
  WHEN c.oid IS NOT NULL
  THEN (SELECT concat(c.collprovider, ' ', coalesce(d->>'colllocale', d->>'colliculocale', d->>'collcollate'), d->>'collicurules',
    ' ' || (d->>'collversion')) FROM to_jsonb(c) AS d) END`

var encodingRemover = strings.NewReplacer(".utf-8", "", ".utf8", "")

// computeStreamFormat returns a format that is equal for id columns that sort their values alike.
func (c column) computeStreamFormat() source.StreamFormat {
	typeName, collation := c.TypeName, encodingRemover.Replace(strings.ToLower(c.Collation))
	switch {
	case c.isInteger():
		typeName = "numeric"
	case c.isText():
		typeName = "text"
	}
	if words := strings.Fields(collation); len(words) > 1 && (words[1] == "c" || words[1] == "posix") {
		collation = "code points"
	}
	return source.NewStreamFormat(typeName + " " + collation)
}

// reportStreamFormat fails if the position of request belongs to another order of the ids. The position may be newer than the session's
// description of the table, so that is read again first.
func (s *session) reportStreamFormat(ctx context.Context, request *source.PageRequest) error {
	if request.StreamFormat.CheckReply(s.table.id.computeStreamFormat()) != nil {
		if err := s.reloadTable(ctx); err != nil {
			return err
		}
	}
	return request.ReportStreamFormat(s.table.id.computeStreamFormat())
}

// readPage runs selection and the verification of the table. Rows out of order count as a loop only if the table has not changed.
func (s *session) readPage(ctx context.Context, reader *rowReader, selection statement) error {
	var loopErr error
	err := s.execute(ctx, func(values [][]byte) error {
		if loopErr != nil {
			return nil
		}
		err := reader.readRow(values)
		if failure, isFailure := errors.AsType[*source.Error](err); isFailure && failure.Code == api.SourceCursorLoop {
			loopErr, err = err, nil
		}
		return err
	}, selection, s.table.verification)
	return cmp.Or(err, loopErr)
}
