// Package postgres reads a PostgreSQL table or view by keyset, in one round trip a page.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// defaultPoolSize leaves a third of the 100 connections that PostgreSQL allows by default to other clients, however
// many of its tables are sources.
var defaultPoolSize = connpool.Size{Max: 16, Warm: 4, AccountMax: 64, PipelineDepth: 8}

// messageOverheadBytes allows for the framing of a row and for protocol messages other than rows.
const messageOverheadBytes = 64 << 10

// statementTimeoutFactor lets a statement outlast the source's timeout, which bounds only silence: statement_timeout also covers
// the transfer of the rows over a slow link.
const statementTimeoutFactor = 6

// member is one member of a row, other than its id.
type member struct {
	name, columnName string
	// fieldType is zero for a member that is not a field.
	fieldType query.FieldType
}

type connector struct {
	options      store.TableOptions
	members      []member
	capabilities source.Capabilities
	// timeout is the statement_timeout, which ends a query even if the request to cancel it is lost.
	timeout time.Duration
	hosts   *connpool.Hosts
	pool    *connpool.Pool[*connection]
	indexes atomic.Pointer[indexSet]
	// checksStandby is true if verifyStandby precedes the statements of every request.
	checksStandby bool
	timelineCheck atomic.Pointer[timelineCheck]
	primaryProbe  *primaryProbe
	// receiverByAddress holds the last receiverSighting of each standby.
	receiverByAddress sync.Map
	// changeCount counts the statements that have found the table changed.
	changeCount atomic.Int64
	accountKey  string
	scope       string
	datasetName string
	// participantFields need the partial index for mailboxExpression.
	participantFields []string
}

// Open returns the connector of a source of type postgres.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	spelling.BuildTables()
	c := &connector{timeout: statementTimeoutFactor * environment.Timeout}
	if err := cmp.Or(settings.DecodeOptions(&c.options), c.options.Validate(settings)); err != nil {
		return nil, err
	}
	connectionConfig, err := parseDSN(resolveFiles(c.options.DSN, settings))
	if err != nil {
		// The text of err repeats the connection string, and cannot mask a password that it could not parse.
		return nil, settings.Errorf("dsn", "expected postgres://user:password@host:port/database, with special "+
			"characters percent-encoded, valid parameters and readable certificate files")
	}
	if err := configureProxy(connectionConfig, c.options.Proxy); err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	c.checksStandby = needsStandbyCheck(c.options.DSN, connectionConfig)
	c.hosts = &connpool.Hosts{Count: len(splitHosts(connectionConfig)), Dial: connectionConfig.DialFunc, SourceTimeout: environment.Timeout}
	c.scope = fmt.Sprintf("the table %s of the database %s on %s", c.options.Table,
		cmp.Or(connectionConfig.Database, connectionConfig.User), connectionConfig.Host)
	c.datasetName = fmt.Sprintf("%q %q", cmp.Or(connectionConfig.Database, connectionConfig.User), getSearchPath(connectionConfig.RuntimeParams))
	c.scope += source.FormatIDRemark(c.datasetName, c.options.IDColumn)
	if c.options.RowSecurity {
		c.scope += ", without the rows that row-level security hides"
	}
	connectionConfig.MaxProtocolMessageBodyLen = settings.MaxRowBytes + messageOverheadBytes
	connectionConfig.RuntimeParams["client_encoding"] = "UTF8"
	connectionConfig.RuntimeParams["application_name"] = cmp.Or(connectionConfig.RuntimeParams["application_name"], "fedsearch")

	for _, listed := range c.options.ListMembers(settings.Fields) {
		c.members = append(c.members, member{name: listed.Name, columnName: listed.ColumnName, fieldType: listed.FieldType})
	}
	c.participantFields = store.ListParticipantFields(settings)
	cursorFormat := fmt.Sprintf("postgres %q %q %q", c.options.Table, c.options.IDColumn, c.options.Columns[keyset.TimeField])
	c.capabilities, err = c.options.BuildCapabilities(settings, query.PushdownExact, cursorFormat)
	if err != nil {
		return nil, err
	}
	for index, field := range c.capabilities.Schema {
		if field.Name == source.TimeField && field.Type == query.Time {
			c.capabilities.Schema[index].Traits |= query.TraitLenientFilter
		}
	}
	store.EnableWordSearch(c.capabilities.Schema, settings)
	c.capabilities.HasLocators = true
	c.capabilities.ReportsStreamFormat = true
	c.accountKey = fmt.Sprintf("postgres %s %d", connectionConfig.Host, connectionConfig.Port)
	size := defaultPoolSize
	// A source with its own limit has been given those connections.
	if settings.Limits.MaxConcurrency == 0 {
		size.AccountKey = c.accountKey
	}
	c.primaryProbe = newPrimaryProbe(func(ctx context.Context) (*connection, error) { return c.connectToHost(ctx, connectionConfig) })
	c.pool, err = connpool.New(connpool.DivideSize(size, settings, environment),
		func(ctx context.Context) (*connection, error) { return c.openConnection(ctx, connectionConfig) })
	return c, err
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) GetDatasetName() string { return c.datasetName }

func (c *connector) GetAccountKey() string { return c.accountKey }

func (c *connector) KeepWarm(ctx context.Context) { c.pool.KeepWarm(ctx) }

func (c *connector) Close() error {
	c.pool.Close()
	c.primaryProbe.close()
	return nil
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	ids, after, err := keyset.DecodeRequest(&request)
	if err != nil {
		return source.Cursor{}, err
	}
	if !network.IsBulk(ctx) && !hasSearch(request.Filter) {
		ctx = connpool.MarkBrief(ctx)
	}
	chargeAndYield := store.ChargeLargestRow(request.Memory, yield)
	return connpool.FetchPage(ctx, c.pool, chargeAndYield, func(ctx context.Context, opened *connection, emit func(*source.Row)) (source.Cursor, error) {
		s := opened.startSession()
		if err := s.refreshTable(ctx); err != nil {
			return source.Cursor{}, err
		}
		if err := s.reportStreamFormat(ctx, &request); err != nil {
			return source.Cursor{}, err
		}
		t := s.table.selectTimeRule(request.KeyRules == source.KeyRulesTruncatedTime).selectFloatFormat(query.And(request.Filter, request.Residual)).
			selectDecodings(request)
		var selection statement
		if ids != nil {
			selection = t.buildLocatorStatement(request, slices.Clone(ids))
		} else {
			indexes, err := s.loadIndexes(ctx)
			if err != nil {
				return source.Cursor{}, err
			}
			selection = t.buildPageStatement(indexes, request, after)
		}
		reader := rowReader{table: t, fields: t.selectFields(request), page: keyset.NewPage(request, after, c.capabilities, t.compareIDs), emit: emit}
		reader.builder.MaxRowBytes, reader.residual = t.maxRowBytes, request.Residual
		if len(t.listUnparsedFields(request.Filter)) > 0 {
			reader.matcher = match.Compile(request.Filter)
		}
		if err := s.readPage(ctx, &reader, selection); err != nil {
			return source.Cursor{}, err
		}
		return reader.page.GetNextCursor(), nil
	})
}

func (c *connector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	return store.FetchRecord(ctx, c, id, yield)
}

// OpenContent is unsupported: a row has no original besides its members.
func (*connector) OpenContent(context.Context, string) (*source.Content, error) {
	return nil, errors.ErrUnsupported
}

func (c *connector) DescribeScope() string { return c.scope }
