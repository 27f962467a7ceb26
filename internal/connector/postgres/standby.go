package postgres

import (
	"context"
	"os"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// standbyLagsColumn names the column of a row that verifyStandby returns only on a standby that receives nothing from its primary,
// or does not replay what it has received within 0.2 s. That wait covers the replay under a steady load. It needs no privilege.
//
// During an open transaction the primary sends only whole pages, and so part of a record, which cannot be replayed until the rest follows.
// Less than 8 pages before the end of a page therefore count as replayed, unless the replay is paused or delayed.
const (
	standbyLagsColumn = "fedsearch_standby_lags"
	verifyStandby     = `SELECT TRUE AS ` + standbyLagsColumn + `
FROM (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() END AS received,
  current_setting('wal_block_size')::int AS page_bytes OFFSET 0) AS wal WHERE CASE
  WHEN NOT pg_is_in_recovery() THEN FALSE
  WHEN NOT EXISTS (SELECT FROM pg_stat_wal_receiver) THEN TRUE
  ELSE NOT EXISTS (SELECT FROM generate_series(1, 40) WHERE CASE WHEN pg_last_wal_replay_lsn() >= received THEN TRUE
    WHEN (received - '0/0') % page_bytes = 0 AND received - pg_last_wal_replay_lsn() < 8 * page_bytes
      AND NOT pg_is_wal_replay_paused() AND current_setting('recovery_min_apply_delay', true) = '0' THEN TRUE
    ELSE pg_sleep(0.005) IS NULL END) END`
)

var errStandbyLags = source.Errorf(api.SourceUnreachable, "a host in dsn is a standby that may lack rows, because it does not receive or replay "+
	"the log of its primary; promote it, or set target_session_attrs=any in dsn to read it as it is")

var sessionAttributesPattern = regexp.MustCompile(`(^|[\s?&])target_session_attrs\s*=`)

// needsStandbyCheck reports whether a failover can reach a standby that dsn has not explicitly accepted.
func needsStandbyCheck(dsn string, connectionConfig *pgconn.Config) bool {
	return countHosts(connectionConfig) > 1 && connectionConfig.ValidateConnect == nil &&
		!sessionAttributesPattern.MatchString(dsn) && os.Getenv("PGTARGETSESSIONATTRS") == ""
}

// validateStandby makes the driver try the next host after a standby that lags.
func validateStandby(ctx context.Context, driver *pgconn.PgConn) error {
	result := driver.ExecParams(ctx, verifyStandby, nil, nil, nil, nil).Read()
	if len(result.Rows) > 0 {
		return errStandbyLags
	}
	return result.Err
}
