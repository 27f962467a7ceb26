// Package postgres reads a PostgreSQL table or view by keyset, in one round trip a page.
package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/connpool"
	"github.com/fedsearch/fedsearch/internal/source/keyset"
)

// defaultPoolSize leaves most of the 100 connections that PostgreSQL allows by default to other clients.
var defaultPoolSize = connpool.Size{Max: 16, Warm: 4}

// messageOverheadBytes allows for the framing of a row and for protocol messages other than rows.
const messageOverheadBytes = 64 << 10

type options struct {
	DSN      string `yaml:"dsn"`
	Table    string `yaml:"table"`
	IDColumn string `yaml:"id_column"`
	// Columns maps a member of a row to its column. A member that is not a field is returned but not searched.
	Columns map[string]string `yaml:"columns"`
}

// member is one member of a row, other than its id.
type member struct {
	name, columnName string
	// fieldType is zero for a member that is not a field.
	fieldType query.FieldType
}

type connector struct {
	options      options
	members      []member
	capabilities source.Capabilities
	// timeout is the statement_timeout, which ends a query even if the request to cancel it is lost.
	timeout time.Duration
	pool    *connpool.Pool[*session]
}

// Open returns the connector of a source of type postgres.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	c := &connector{timeout: environment.Timeout}
	if err := cmp.Or(settings.DecodeOptions(&c.options), c.options.validate(settings)); err != nil {
		return nil, err
	}
	connectionConfig, err := parseDSN(c.options.DSN)
	if err != nil {
		// The text of err repeats the connection string, and cannot mask a password that it could not parse.
		return nil, settings.Errorf("dsn", "expected postgres://user:password@host:port/database, with special "+
			"characters percent-encoded, valid parameters and readable certificate files")
	}
	connectionConfig.MaxProtocolMessageBodyLen = settings.MaxRowBytes + messageOverheadBytes
	connectionConfig.RuntimeParams["client_encoding"] = "UTF8"
	connectionConfig.RuntimeParams["application_name"] = cmp.Or(connectionConfig.RuntimeParams["application_name"], "fedsearch")

	c.members = c.options.listMembers(settings.Fields)
	cursorFormat := fmt.Sprintf("postgres %q %q %q", c.options.Table, c.options.IDColumn, c.options.Columns[keyset.TimeField])
	if c.capabilities, err = keyset.NewCapabilities(settings, query.PushdownExact, cursorFormat); err != nil {
		return nil, err
	}
	c.pool, err = connpool.New(connpool.DivideSize(defaultPoolSize, settings, environment),
		func(ctx context.Context) (*session, error) { return c.openSession(ctx, connectionConfig) })
	return c, err
}

func (o *options) validate(settings *config.Source) error {
	for _, required := range [][2]string{{"dsn", o.DSN}, {"table", o.Table}, {"id_column", o.IDColumn}} {
		if required[1] == "" {
			return settings.Errorf(required[0], "a value is required")
		}
	}
	if _, ok := o.Columns["id"]; ok {
		return settings.Errorf("columns.id", "the member \"id\" always holds id_column")
	}
	if field, ok := settings.Fields.Find("id"); ok && field.Type == query.Time {
		return settings.Errorf("fields.id", "the field \"id\" cannot have the type time")
	}
	return nil
}

// listMembers returns the fields, then the other members of Columns.
func (o *options) listMembers(fields query.Schema) []member {
	var members []member
	for _, field := range fields {
		columnName := cmp.Or(o.Columns[field.Name], field.Name)
		if field.Name == "id" {
			columnName = o.IDColumn
		}
		members = append(members, member{name: field.Name, columnName: columnName, fieldType: field.Type})
	}
	for _, name := range slices.Sorted(maps.Keys(o.Columns)) {
		if _, isField := fields.Find(name); !isField {
			members = append(members, member{name: name, columnName: cmp.Or(o.Columns[name], name)})
		}
	}
	return members
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) KeepWarm(ctx context.Context) { c.pool.KeepWarm(ctx) }

func (c *connector) Close() error {
	c.pool.Close()
	return nil
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	after, err := keyset.DecodeCursor(request)
	if err != nil {
		return source.Cursor{}, err
	}
	return connpool.FetchPage(ctx, c.pool, yield, func(ctx context.Context, s *session, emit func(*source.Row)) (source.Cursor, error) {
		reader := rowReader{members: c.members, page: keyset.NewPage(request, after, c.capabilities, s.table.compareIDs), emit: emit}
		if err := s.execute(ctx, reader.readRow, s.table.buildPageStatement(request, after)); err != nil {
			return source.Cursor{}, err
		}
		return reader.page.GetNextCursor(), nil
	})
}

// rowReader turns the result of a page statement into rows.
type rowReader struct {
	members []member
	page    *keyset.Page
	emit    func(*source.Row)
	builder record.Builder
	row     source.Row
}

func (r *rowReader) readRow(values [][]byte) error {
	id, timeKey, memberValues := values[0], values[1], values[2:]
	if id == nil {
		return source.Errorf(api.SourceInvalidResponse, "id_column is null in a row")
	}
	key := keyset.Key{ID: string(id), Time: nullTimeKey}
	if len(timeKey) == 8 {
		key.Time = encodeTimeKey(int64(binary.BigEndian.Uint64(timeKey)))
	}
	cursor, err := r.page.Advance(key)
	if cursor == nil {
		return err
	}
	r.builder.Reset(key.ID)
	for index, value := range memberValues {
		if value == nil {
			value = []byte("null")
		}
		r.builder.AddJSON(r.members[index].name, value)
	}
	if err := r.builder.Finish(&r.row.Record); err != nil {
		return source.Errorf(api.SourceInvalidResponse, "a row cannot be written as JSON: %v", err)
	}
	r.row.Cursor = cursor
	r.emit(&r.row)
	return nil
}

// CountRows counts up to maxExactCount rows, and gives the planner's estimate beyond that.
func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	return connpool.Use(ctx, c.pool, func(ctx context.Context, s *session) (api.HitCount, error) {
		var count int64
		var plans [1]struct {
			Plan struct {
				RowCount float64 `json:"Plan Rows"`
			}
		}
		targets := []any{&count, &plans}
		err := s.execute(ctx, func(values [][]byte) error {
			if len(targets) == 0 || json.Unmarshal(values[0], targets[0]) != nil {
				return source.Errorf(api.SourceInvalidResponse, "the count is malformed")
			}
			targets = targets[1:]
			return nil
		}, s.table.buildCountStatements(filter)...)
		if count <= maxExactCount {
			return api.HitCount{Count: count, Exact: true}, err
		}
		return api.HitCount{Count: max(count, int64(plans[0].Plan.RowCount))}, err
	})
}
