package server

import (
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source/profile"
)

func handleSearch(x *exchange) error {
	request, err := x.readRequest(searchMembers)
	if err != nil {
		return err
	}
	ctx, recorder := profile.StartPage(x.request.Context())
	page, err := x.backend.Engine.Search(ctx, x.getCaller(), &request.SearchRequest)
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
	return x.writeBody(http.StatusOK, contentTypeJSON, body.bytes)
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
	if err := x.auditExplanation(explanation); err != nil {
		return err
	}
	return x.writeJSON(http.StatusOK, contentTypeJSON, explanation)
}

func handleSources(x *exchange) error {
	return x.writeJSON(http.StatusOK, contentTypeJSON, x.backend.Engine.ListSources(x.getCaller()))
}

func handleSession(x *exchange) error {
	return x.writeJSON(http.StatusOK, contentTypeJSON, api.Session{
		AuthMode: x.backend.Authenticator.GetMode(), User: x.identity.Name, UserID: x.identity.ID, DenialReason: x.identity.DenialReason,
	})
}
