package postgres

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

const (
	// selectRole gives the process of the WAL receiver of a standby, and the start of the server.
	selectRole = `SELECT pg_is_in_recovery(), CASE WHEN pg_is_in_recovery() THEN (SELECT pid FROM pg_stat_wal_receiver) END,
		extract(epoch FROM pg_postmaster_start_time())`
	selectTimeline = `SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)`
	selectSystemID = `SELECT system_identifier FROM pg_control_system()`
	// selectSubscriptionCount is not 0 on a logical replica, which is no standby and may yet lack rows.
	selectSubscriptionCount = `SELECT count(*) FROM pg_stat_subscription`
	// timelineCheckInterval is the time for which a primary that has not restarted is not compared with the later hosts again.
	timelineCheckInterval = time.Minute
)

var errTwoPrimaries = source.Errorf(api.SourceUnreachable, "two hosts in dsn are primaries on different timelines, so each may lack rows; "+
	"stop the former primary, or remove it from dsn")

// role is what a host reported at the login.
type role struct {
	isStandby bool
	// receiverPID is that of the WAL receiver, or "".
	receiverPID, startTime string
}

// timelineCheck records that no later host contradicted the primary at address.
type timelineCheck struct {
	address, startTime string
	checkTime          time.Time
}

// hostDialer holds the parameters of one pass over the hosts; see connpool.Connect.
type hostDialer struct {
	*connector
	hostTimeout time.Duration
	dial        connpool.DialFunction
}

// logIn connects to the first host of connectionConfig that accepts.
func (d hostDialer) logIn(ctx context.Context, connectionConfig *pgconn.Config) (_ *connection, err error) {
	opened := &connection{connector: d.connector, loginTime: time.Now(), pipeline: pipeline{settingByName: map[string]string{}}}
	hostConfig := *connectionConfig
	hostConfig.ConnectTimeout = cmp.Or(connectionConfig.ConnectTimeout, d.hostTimeout)
	hostConfig.DialFunc = func(ctx context.Context, networkName, address string) (net.Conn, error) {
		opened.address.Store(&address)
		return d.dial(ctx, networkName, address)
	}
	hostConfig.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(monitoredReader{reader, &opened.pipeline}, writer)
	}
	if d.checksStandby {
		hostConfig.ValidateConnect = func(ctx context.Context, driver *pgconn.PgConn) error {
			values, err := selectRow(ctx, driver, selectRole, 3)
			opened.role = role{isStandby: values[0] == "t", receiverPID: values[1], startTime: values[2]}
			return err
		}
	}
	if opened.driver, err = pgconn.ConnectConfig(ctx, &hostConfig); err != nil {
		return nil, classifyConnectError(err)
	}
	return opened, nil
}

// selectRow returns the columnCount values of the first row as text, with "" for NULL and for a failure.
func selectRow(ctx context.Context, driver *pgconn.PgConn, text string, columnCount int) ([]string, error) {
	result, values := driver.ExecParams(ctx, text, nil, nil, nil, nil).Read(), make([]string, columnCount)
	if len(result.Rows) > 0 && len(result.Rows[0]) == columnCount {
		for index, value := range result.Rows[0] {
			values[index] = string(value)
		}
	}
	return values, result.Err
}

// selectHost returns a connection to the first primary, or else to the first current standby. A standby whose link has silently failed,
// or that follows a former primary, looks like a current one, so a standby is the last resort.
func (d hostDialer) selectHost(ctx context.Context, hostConfigs []*pgconn.Config) (selected *connection, err error) {
	var standbys []*connection
	defer func() {
		for _, standby := range standbys {
			if standby != selected {
				standby.Close()
			}
		}
	}()
	for index, hostConfig := range hostConfigs {
		opened, loginErr := d.logIn(ctx, hostConfig)
		switch {
		case source.IsAuthenticationFailure(loginErr) && standbys == nil:
			return nil, loginErr
		case loginErr != nil:
			// The reason of a server says more than a failed connection to another.
			if failure, _ := errors.AsType[*source.Error](err); failure == nil || failure.IsConnectionFailure {
				err = loginErr
			}
		case opened.role.isStandby:
			standbys = append(standbys, opened)
		default:
			return d.selectPrimary(ctx, opened, hostConfigs[index+1:])
		}
	}
	if index := slices.IndexFunc(standbys, func(standby *connection) bool { return standby.isCurrentStandby(ctx) }); index >= 0 {
		return standbys[index], nil
	}
	if standbys != nil {
		return nil, errStandbyLags
	}
	return nil, err
}

// selectPrimary returns first, or a later primary if first has left a query unanswered, and closes the others. It fails if one of
// laterConfigs is a primary of the same cluster on another timeline, as after a former primary has restarted.
func (d hostDialer) selectPrimary(ctx context.Context, first *connection, laterConfigs []*pgconn.Config) (*connection, error) {
	current := &timelineCheck{address: *first.address.Load(), startTime: first.role.startTime, checkTime: time.Now()}
	if last := d.timelineCheck.Load(); last != nil && last.address == current.address && last.startTime == current.startTime &&
		time.Since(last.checkTime) < timelineCheckInterval && !d.hosts.WasSilent(current.address) {
		return first, nil
	}
	selected := first
	for _, laterConfig := range laterConfigs {
		other, err := d.logIn(ctx, laterConfig)
		if err != nil {
			continue
		}
		switch {
		case other.role.isStandby:
		case d.hasOtherValue(ctx, selected, other, selectTimeline) && !d.hasOtherValue(ctx, selected, other, selectSystemID):
			selected.Close()
			other.Close()
			return nil, errTwoPrimaries
		case d.hosts.WasSilent(*selected.address.Load()) && !d.hosts.WasSilent(*other.address.Load()) && d.hasNoSubscription(ctx, other):
			selected, other = other, selected
		}
		other.Close()
	}
	d.timelineCheck.Store(current)
	return selected, nil
}

func (d hostDialer) hasNoSubscription(ctx context.Context, primary *connection) bool {
	ctx, cancel := context.WithTimeout(ctx, d.hostTimeout)
	defer cancel()
	values, err := selectRow(ctx, primary.driver, selectSubscriptionCount, 1)
	return err == nil && values[0] == "0"
}

// hasOtherValue reports whether both servers answer the statement text, with different values. A managed service may refuse it.
func (d hostDialer) hasOtherValue(ctx context.Context, first, second *connection, text string) bool {
	ctx, cancel := context.WithTimeout(ctx, d.hostTimeout)
	defer cancel()
	firstValues, firstErr := selectRow(ctx, first.driver, text, 1)
	secondValues, secondErr := selectRow(ctx, second.driver, text, 1)
	return firstErr == nil && secondErr == nil && firstValues[0] != secondValues[0]
}
