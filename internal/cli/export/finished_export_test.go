package export

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/client"
)

func TestOutputThatWasRenamedWithOnlyItsManifestIsRefused(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.runExport()
	renamedPath := filepath.Join(filepath.Dir(f.OutputPath), "renamed.jsonl")
	require.NoError(t, os.Rename(f.OutputPath, renamedPath))
	require.NoError(t, os.Rename(GetManifestPath(f.OutputPath), GetManifestPath(renamedPath)))
	f.OutputPath = renamedPath
	files := f.readFiles()
	for _, f.SaveOriginals = range []bool{false, true} {
		f.requireFailure("original names")
		assert.Equal(t, files, f.readFiles())
	}
}

type refusingTransport struct{ requestCount int }

func (r *refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	r.requestCount++
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

func TestFinishedExportIsVerifiedWithoutWaitingForAServer(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.SaveOriginals, f.handler.Rows[0].Source = true, "chat"
	expected := f.runExport()
	transport := new(refusingTransport)
	var err error
	f.server, err = client.New(f.server.GetServerURL(), client.Options{MaxAttempts: 2, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	assert.Equal(t, expected, f.runExport())
	assert.Equal(t, 1, transport.requestCount)
}

func TestMailWithoutMessageIDOfTheFirstReleaseGetsItsOriginal(t *testing.T) {
	const arrivalRow, isoDate = `{"time":"2024-03-02T09:00:00Z","text":"fee 1","attachments":[]}`, "Date: 2024-03-01T08:00:00Z"
	for _, scenario := range []struct {
		exportedFields, presentFields, header string
		isFirstRelease, isSameMessage         bool
	}{
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee 1","attachments":[]}`, isoDate, true, true},
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee1\nfee 1","attachments":[]}`, isoDate, true, true},
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee 1","attachments":[]}`, isoDate, false, false},
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee 12","attachments":[]}`, isoDate, true, false},
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee 1","attachments":["a.pdf"]}`, isoDate, true, false},
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee 1","attachments":[]}`, "Date: Fri, 1 Mar 2024 08:00:00 +0000", true, false},
		{arrivalRow, `{"time":"2024-03-01T08:00:00Z","text":"fee 1","attachments":[]}`, "Date: unknown", true, false},
		{`{"subject":"ÏÔËÁÔ"}`, `{"subject":"откат"}`, "Subject: \xcf\xd4\xcb\xc1\xd4", true, true},
		{`{"subject":"one"}`, `{"subject":"one two"}`, "Subject: one\r\nno field\r\nSubject: two", true, true},
		{`{"subject":"Z\ufffdrich"}`, `{"subject":"Zürich"}`, "Subject: =?us-ascii?Q?Z=FCrich?=", true, true},
		{`{"subject":"Z+APw-rich"}`, `{"subject":"Zürich"}`, "Subject: =?utf-7?Q?Z+APw-rich?=", true, true},
		{`{"subject":"one"}`, `{"subject":"two"}`, "Subject: two", true, false},
	} {
		for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
			f := newFixture(t, fileName, 1)
			f.handler.Rows[0].Fields = json.RawMessage(scenario.exportedFields)
			manifest := f.runExport()
			if scenario.isFirstRelease {
				manifest.Operators = nil
			}
			encoded, err := json.Marshal(manifest)
			require.NoError(t, err)
			f.writeFile(GetManifestPath(f.OutputPath), encoded)
			f.SaveOriginals, f.handler.Rows[0].Fields = true, json.RawMessage(scenario.presentFields)
			f.handler.Intercept(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Disposition", "attachment")
				writer.Header().Set("Content-Type", "message/rfc822")
				_, _ = io.WriteString(writer, scenario.header+"\r\n\r\n")
			})
			assert.Equal(t, scenario.isSameMessage, f.runExport().Complete, scenario)
		}
	}
}
