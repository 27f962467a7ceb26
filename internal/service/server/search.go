package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/heartbeat"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

func handleSearch(x *exchange) error {
	err := x.servePage()
	if err == nil || x.status == 0 || !x.convertError(err) {
		return err
	}
	var body buffer
	if err := encodeLine(&body, api.DelayedRefusal{Error: x.problem}); err != nil {
		return err
	}
	_, err = x.Write(body.bytes)
	return err
}

func (x *exchange) servePage() error {
	request, err := x.readRequest(searchMembers)
	if err != nil {
		return err
	}
	ctx, recorder := profile.StartPage(x.request.Context())
	page, err := x.computePage(ctx, &request.SearchRequest)
	x.finishProfile(recorder)
	if err != nil {
		return err
	}
	defer page.Release()
	if err := x.recordPage(page); err != nil {
		return err
	}
	page.Profile = x.getRequestedProfile()
	body := getBuffer()
	defer body.release()
	body.bytes = page.AppendJSON(growForRows(body.bytes, page))
	if x.status != 0 {
		_, err = x.Write(body.bytes)
		return err
	}
	return x.writeBody(http.StatusOK, contentTypeJSON, body.bytes)
}

// computePage sends heartbeats only to a client that asks for them, because the first one fixes the status at 200.
func (x *exchange) computePage(ctx context.Context, request *api.SearchRequest) (page *engine.Page, err error) {
	if x.request.URL.Query().Get("heartbeat") != "true" {
		return x.backend.Engine.Search(ctx, x.getCaller(), request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = heartbeat.Run(x.writeHeartbeat, cancel, func() (err error) {
		page, err = x.backend.Engine.Search(ctx, x.getCaller(), request)
		return err
	})
	if err != nil && page != nil {
		page.Release()
	}
	return page, err
}

// writeHeartbeat sends a space, which may precede any JSON text.
func (x *exchange) writeHeartbeat() error {
	if x.status == 0 {
		x.Header()["Content-Type"] = contentTypeJSON
		x.disableProxyBuffering()
	}
	if _, err := x.Write([]byte{' '}); err != nil {
		return err
	}
	return x.flush()
}

// finishProfile keeps the profile of a page, whether it was served or refused, and logs it if the page was slow.
func (x *exchange) finishProfile(recorder *profile.Page) {
	x.profile = recorder.BuildProfile()
	x.sourceRequestCount = recorder.CountRequests()
	threshold := x.backend.SlowPageThreshold
	if threshold == 0 || time.Since(x.startTime) <= threshold {
		return
	}
	isWithinRate := x.server.slowPageLog.Allow()
	if isWithinRate {
		x.server.logger.Info("slow page", "request_id", x.requestID, "profile", x.profile)
	}
}

func (x *exchange) getRequestedProfile() *api.Profile {
	if x.searchRequest == nil || !x.searchRequest.Profile {
		return nil
	}
	return x.profile
}

// growForRows makes space for an encoding of page. Growing by appends would allocate five times its size.
func growForRows(buffer []byte, page *engine.Page) []byte {
	const rowOverheadBytes, pageOverheadBytes = 64, 4 * api.MaxTokenLength
	byteCount := pageOverheadBytes
	for index := range page.Rows {
		row := &page.Rows[index]
		byteCount += len(row.Source) + len(row.ID) + len(row.Fields) + rowOverheadBytes
	}
	return slices.Grow(buffer, byteCount)
}

// recordPage audits and counts a page that is about to be sent. After an error the page must not be sent.
func (x *exchange) recordPage(page *engine.Page) error {
	if err := x.auditPage(page); err != nil {
		return err
	}
	x.rowCount += len(page.Rows)
	x.server.metrics.recordPage(page)
	return nil
}

func handleExplain(x *exchange) error {
	request, err := x.readRequest(explainMembers)
	if err != nil {
		return err
	}
	explanation, err := x.backend.Engine.Explain(x.request.Context(), x.getCaller(), request)
	if err != nil {
		return err
	}
	defer explanation.Release()
	if err := x.auditExplanation(&explanation.Explanation); err != nil {
		return err
	}
	return x.writeJSON(http.StatusOK, contentTypeJSON, &explanation.Explanation)
}

func handleSources(x *exchange) error {
	return x.writeJSON(http.StatusOK, contentTypeJSON, x.backend.Engine.FetchSources(x.request.Context(), x.getCaller()))
}

func handleSession(x *exchange) error {
	return x.writeJSON(http.StatusOK, contentTypeJSON, api.Session{
		AuthMode: x.backend.Authenticator.GetMode(), User: x.identity.Name, UserID: x.identity.ID, DenialReason: x.identity.DenialReason,
	})
}
