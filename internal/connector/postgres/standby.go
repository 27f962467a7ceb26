package postgres

import (
	"context"
	"os"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
)

// standbyLagsColumn names the column of a row that verifyStandby returns only on a standby that receives nothing from its primary,
// or does not replay what it has received within 0.2 s. That wait covers the replay under a steady load. It needs no privilege.
//
// Its parameter is the process of the WAL receiver that the login has seen last for minReceiverAge. Only a privileged user sees the status
// of that process. The receiver of a standby that has diverged from its primary reports a position before that of the replay.
//
// During an open transaction the primary sends only whole pages, and so part of a record, which cannot be replayed until the rest follows.
// Less than 8 pages before the end of a page therefore count as replayed, unless the replay is paused or delayed.
const (
	standbyLagsColumn = "fedsearch_standby_lags"
	verifyStandby     = `SELECT TRUE AS ` + standbyLagsColumn + `
FROM (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() END AS received,
  current_setting('wal_block_size')::int AS page_bytes OFFSET 0) AS wal WHERE CASE
  WHEN NOT pg_is_in_recovery() THEN FALSE
  WHEN NOT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE pid::text = $1 AND coalesce(status, 'streaming') = 'streaming') THEN TRUE
  ELSE NOT EXISTS (SELECT FROM generate_series(1, 40) WHERE CASE
    WHEN pg_last_wal_replay_lsn() > pg_last_wal_receive_lsn() THEN pg_sleep(0.005) IS NULL
    WHEN pg_last_wal_replay_lsn() >= received THEN TRUE
    WHEN (received - '0/0') % page_bytes = 0 AND received - pg_last_wal_replay_lsn() < 8 * page_bytes
      AND NOT pg_is_wal_replay_paused() AND current_setting('recovery_min_apply_delay', true) = '0' THEN TRUE
    ELSE pg_sleep(0.005) IS NULL END) END`
)

// minReceiverAge exceeds the life of a WAL receiver whose primary refuses to send the log, which is a few round trips.
const minReceiverAge = time.Second

// receiverSighting is when a WAL receiver was first seen.
type receiverSighting struct {
	role      role
	firstTime time.Time
}

var errStandbyLags = source.Errorf(api.SourceUnreachable, "a host in dsn is a standby that may lack rows, because it does not receive or replay "+
	"the log of its primary; promote it, or set target_session_attrs=any in dsn to read it as it is")

var sessionAttributesPattern = regexp.MustCompile(`(^|[\s?&])target_session_attrs\s*=`)

// needsStandbyCheck reports whether a failover can reach a standby that dsn has not explicitly accepted.
func needsStandbyCheck(dsn string, connectionConfig *pgconn.Config) bool {
	return len(splitHosts(connectionConfig)) > 1 && connectionConfig.ValidateConnect == nil &&
		!sessionAttributesPattern.MatchString(dsn) && os.Getenv("PGTARGETSESSIONATTRS") == ""
}

// isCurrentStandby runs verifyStandby on a new connection, once its WAL receiver is known to have minReceiverAge.
func (c *connection) isCurrentStandby(ctx context.Context) bool {
	if c.role.receiverPID == "" {
		return false
	}
	address, sighting := *c.address.Load(), receiverSighting{role: c.role, firstTime: time.Now()}
	if last, isKnown := c.connector.receiverByAddress.Load(address); isKnown && last.(receiverSighting).role == c.role {
		sighting = last.(receiverSighting)
	}
	c.connector.receiverByAddress.Store(address, sighting)
	if sleep.For(ctx, time.Until(sighting.firstTime.Add(minReceiverAge))) != nil {
		return false
	}
	result := c.driver.ExecParams(ctx, verifyStandby, [][]byte{[]byte(c.role.receiverPID)}, nil, nil, nil).Read()
	return result.Err == nil && len(result.Rows) == 0
}
