// Package mysql reads a table or a view of MySQL or MariaDB by keyset, in one round trip a page.
package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// defaultPoolSize leaves over half of the 151 connections that the server allows by default to other clients.
var defaultPoolSize = connpool.Size{Max: 16, Warm: 4, AccountMax: 64}

const (
	// statementTimeoutFactor lets a statement outlast the source's timeout, which bounds only silence.
	statementTimeoutFactor = 6
	// maxExactCount bounds the rows that a count reads.
	maxExactCount = 100_000
)

type connector struct {
	options      store.TableOptions
	address      *address
	hosts        *connpool.Hosts
	members      []store.TableMember
	capabilities source.Capabilities
	// timeout ends a statement on the server, which does not notice that its client has gone.
	timeout           time.Duration
	maxWindowRowCount int
	pool              *connpool.Pool[*session]
	// hasSeenWritableHost is true once a host was writable, after which none that is read-only is read. Until then, replicaCheckTime
	// is when all that answered were last found read-only. It is nil until all have answered so at once.
	hasSeenWritableHost atomic.Bool
	replicaCheckTime    atomic.Pointer[time.Time]
}

// Open returns the connector of a source of type mysql.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	spelling.BuildTables()
	c := &connector{timeout: statementTimeoutFactor * environment.Timeout, maxWindowRowCount: maxWindowRowCount}
	err := cmp.Or(settings.DecodeOptions(&c.options), c.options.Validate(settings))
	if err != nil {
		return nil, err
	}
	if c.address, err = parseDSN(c.options.DSN, settings); err != nil {
		return nil, settings.Errorf("dsn", "%v", err)
	}
	dialer, err := c.options.Proxy.BuildDialer()
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	c.hosts = &connpool.Hosts{Count: len(c.address.servers), Dial: dialer.DialContext, SourceTimeout: environment.Timeout}
	for _, listed := range c.address.servers {
		c.getHandshakeLimiter(listed).endInterval()
	}
	c.members = c.options.ListMembers(settings.Fields)
	cursorFormat := fmt.Sprintf("mysql %q %q %q", c.options.Table, c.options.IDColumn, c.options.Columns[keyset.TimeField])
	if c.capabilities, err = c.options.BuildCapabilities(settings, query.PushdownExact, cursorFormat); err != nil {
		return nil, err
	}
	store.EnableWordSearch(c.capabilities.Schema, settings)
	c.capabilities.HasLocators, c.capabilities.ReportsStreamFormat = true, true
	size := defaultPoolSize
	// A source with its own limit has been given those connections.
	if settings.Limits.MaxConcurrency == 0 {
		size.AccountKey = c.GetAccountKey()
	}
	c.pool, err = connpool.New(connpool.DivideSize(size, settings, environment), c.openSession)
	return c, err
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) GetDatasetName() string { return c.address.database }

func (c *connector) GetAccountKey() string { return "mysql " + c.address.servers[0].hostPort }

func (c *connector) GetConnectionLimit() int { return c.pool.GetCapacity() }

func (c *connector) KeepWarm(ctx context.Context) { c.pool.KeepWarm(ctx) }

func (c *connector) DescribeScope() string {
	return fmt.Sprintf("the table %s of the database %s on %s", c.options.Table, c.address.database, c.address.servers[0].host) +
		source.FormatIDRemark(c.options.IDColumn)
}

func (c *connector) Close() error {
	c.pool.Close()
	return nil
}

func (c *connector) FetchPage(
	ctx context.Context, request source.PageRequest, yield func(*source.Row) error,
) (source.Cursor, error) {
	ids, after, err := keyset.DecodeRequest(&request)
	if err != nil {
		return source.Cursor{}, err
	}
	sortsKeysAlone := false
	var mayHideWarning atomic.Bool
	readPage := func(ctx context.Context, s *session, emit func(*source.Row)) (source.Cursor, error) {
		// The position may be newer than the session's description of the table.
		if request.StreamFormat.CheckReply(s.table.id.computeStreamFormat()) != nil {
			if err := s.Ping(ctx); err != nil {
				return source.Cursor{}, err
			}
		}
		if err := request.ReportStreamFormat(s.table.id.computeStreamFormat()); err != nil {
			return source.Cursor{}, err
		}
		q := newPageQuery(s.table, request, after, ids)
		q.sortsKeysAlone = sortsKeysAlone
		defer func() { mayHideWarning.Store(s.mayHideWarning()) }()
		return s.readPage(ctx, q, emit)
	}
	chargeAndYield := store.ChargeLargestRow(request.Memory, yield)
	next, err := connpool.FetchPage(ctx, c.pool, chargeAndYield, readPage)
	// The sort precedes the first row, so none has been yielded.
	if errors.Is(err, errSortMemory) {
		sortsKeysAlone = true
		next, err = connpool.FetchPage(ctx, c.pool, chargeAndYield, readPage)
	}
	if err == nil && mayHideWarning.Load() && request.IsUnverified != nil {
		*request.IsUnverified = true
	}
	return next, err
}

func (c *connector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	return store.FetchRecord(ctx, c, id, yield)
}

// OpenContent is unsupported: a row has no original besides its members.
func (*connector) OpenContent(context.Context, string) (*source.Content, error) {
	return nil, errors.ErrUnsupported
}

// CountRows counts up to maxExactCount rows, if indexes and exact comparisons alone decide filter.
func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	// An error would close the connection, so a negative count stands for none.
	rowCount, err := connpool.Use(ctx, c.pool, func(ctx context.Context, s *session) (int64, error) {
		condition := s.table.splitFilter(filter)
		if condition.scanned != "" || !condition.isExact {
			return -1, nil
		}
		return s.selectInteger(ctx, fmt.Sprintf("SELECT COUNT(*) FROM (SELECT 1 FROM %s WHERE %s LIMIT %d) AS t",
			s.table.quotedName, condition.indexed, maxExactCount+1))
	})
	if err == nil && (rowCount < 0 || rowCount > maxExactCount) {
		return api.HitCount{}, errors.ErrUnsupported
	}
	return api.HitCount{Count: rowCount, Exact: true}, err
}
