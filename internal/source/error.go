package source

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// Error is a failure of a source. Detail is logged and sent to clients, so it must hold no row content, row id,
// cursor, filter value or credential. That rules out the text of a reply and of most driver errors.
type Error struct {
	Code   api.SourceCode
	Detail string
	// RetryAfter is the delay that the source asked for, or zero.
	RetryAfter time.Duration
	// Transient asks for a retry of a failure whose code is otherwise final, such as a body that was cut.
	// The codes unreachable and rate_limited are always retried.
	Transient bool
	// IsAuthenticationFailure is true if the source rejected the configured credentials. Repeating such a request can
	// lock the account.
	IsAuthenticationFailure bool
	// IsConnectionFailure is true if the source sent no answer, so that the fault may lie in this node's network path.
	IsConnectionFailure bool
	// IsInternalError is true for HTTP status 500, with which a healthy server also answers the request for one damaged row.
	IsInternalError bool
	// IsResultCap is that of api.SourceFailure.
	IsResultCap bool
}

// Errorf returns an Error with a formatted detail.
func Errorf(code api.SourceCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// IsAuthenticationFailure reports whether err says that the source rejected the configured credentials.
func IsAuthenticationFailure(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && failure.IsAuthenticationFailure
}

// GatewayOverloadDetail is the detail of the rate_limited failure with which a gateway of any release refuses a request for which
// it has no memory. It is part of the protocol.
const GatewayOverloadDetail = "the requests in flight use all of memory_limit"

// GatewaySaturationDetail is the same for a request for which it has no CPU, or no capacity at the source.
const GatewaySaturationDetail = "the gateway is saturated"

// CostlySourcePrefix precedes either if the gateway refuses the requests for one source before others.
const CostlySourcePrefix = "a source of the request is costly, and "

// IsGatewaySaturation reports whether a gateway had no capacity for the request that failed with e.
func (e *Error) IsGatewaySaturation() bool {
	return e.Code == api.SourceRateLimited && strings.HasSuffix(e.Detail, GatewaySaturationDetail)
}

// IsGatewayOverload reports whether a failure with this code and detail says nothing about the source behind a gateway.
func IsGatewayOverload(code api.SourceCode, detail string) bool {
	return code == api.SourceRateLimited && (strings.HasSuffix(detail, GatewayOverloadDetail) || strings.HasSuffix(detail, GatewaySaturationDetail))
}

// IsRetryable reports whether another attempt may not meet this failure. Rejected credentials are not sent again unless the
// connector asks for it, because that locks accounts.
func (e *Error) IsRetryable() bool {
	return e.Transient || e.Code == api.SourceUnreachable && !e.IsAuthenticationFailure || e.Code == api.SourceRateLimited
}
