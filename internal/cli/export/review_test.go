package export

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func (f *fixture) selectRows(review, tag string) {
	selection, err := readSelectionOf(f.T, review, tag)
	require.NoError(f, err)
	f.Selection, f.Request.Query = selection, ""
}

func TestReviewExportsOnlyTheRowThatWasReviewed(t *testing.T) {
	const (
		mail        = `{"time":"2024-03-01T08:00:00Z","uid_validity":7,"message_id":"a","subject":"fee","text":"body"}`
		mailWithout = `{"time":"2024-03-01T08:00:00Z","uid_validity":7,"subject":"fee"}`
		file        = `{"key":"0","size":5,"time":"2019-01-01T00:00:00Z","upload_time":"2024-03-01T08:00:00.25Z","text":"kickback"}`
		ticket      = `{"title":"fee","comments":[],"amount":1.50,"attachment_text":["kickback"],"matched_attachments":["a.pdf"]}`
	)
	longText := strings.Repeat("filler ", 100)
	for _, scenario := range []struct{ reviewed, present, expectedReason string }{
		{mail, strings.Replace(mail, "body", "read better", 1), ""},
		{mail, strings.Replace(mail, ":7", ":8", 1), "no longer has"},
		{mail, strings.Replace(mail, `"a"`, `"b"`, 1), "another message_id"},
		{mail, mailWithout, "another message_id"},
		{mailWithout, mail, "another message_id"},
		{mailWithout, mailWithout, ""},
		{mailWithout, strings.Replace(mailWithout, "fee", "privileged", 1), "another subject"},
		{`{"uid_validity":7}`, mail, ""},
		{file, `{"key":"0","size":5,"time":"2024-03-01T08:00:00Z"}`, ""},
		{file, `{"key":"0","size":6,"time":"2024-03-01T08:00:00Z"}`, "another size"},
		{file, `{"key":"0","size":5,"time":"2024-03-02T08:00:00Z"}`, "another time"},
		{ticket, `{"title":"fee","comments":null,"amount":1.5,"matched_attachments":["b.pdf"],"custodian":"dana"}`, ""},
		{ticket, `{"title":"fee","comments":["privileged"]}`, "another comments"},
		{`{"text":"filler","attachment_text":["a"],"truncated":true}`, `{"text":"` + longText + `"}`, ""},
		{`{"text":"` + longText + `"}`, `{"text":"` + longText[1:] + `","attachment_text":["a"],"truncated":true}`, ""},
		{`{"text":"` + longText + `... kickback","truncated":true}`, `{"text":"` + longText + `","truncated":true}`, ""},
		{`{"text":"filler","truncated":true}`, `{"text":"` + longText + `"}`, "another text"},
		{`{"text":"filler"}`, `{"text":"` + longText + `","truncated":true}`, "another text"},
		{`{"text":"filler"}`, `{"text":"` + longText + `"}`, "another text"},
	} {
		hashes, err := json.Marshal(hashFields("0", decodeFields([]byte(scenario.reviewed))))
		require.NoError(t, err)
		uidValidity := (&api.Row{Fields: []byte(scenario.reviewed)}).GetUIDValidity()
		for _, members := range []string{`"fields":` + scenario.reviewed, fmt.Sprintf(`"uid_validity":%d,"field_hashes":%s`, uidValidity, hashes)} {
			f := newFixture(t, "rows.jsonl", 1)
			f.handler.Rows[0].Fields = json.RawMessage(scenario.present)
			f.selectRows(`{"tags":["hot"],"source":"mail","id":"0",`+members+`}`, "hot")
			manifest := f.runExport()
			require.Equal(t, scenario.expectedReason == "", manifest.Complete, scenario)
			if scenario.expectedReason != "" {
				assert.Zero(t, manifest.RowCount, scenario)
				assert.Contains(t, manifest.MissingRows[0].Reason, scenario.expectedReason, scenario)
			}
		}
	}
}

// The page keeps the literal of a number that a float would print otherwise, and hashes it like a string.
func TestReviewAcceptsTheNumbersAsThePageHashesThem(t *testing.T) {
	for _, literal := range []string{"12.50", "1234567890123456789", "1e-07", "-0", "1e400"} {
		for present, isSame := range map[string]bool{literal: true, "1234567890123456788": false} {
			f := newFixture(t, "rows.jsonl", 1)
			f.handler.Rows[0].Fields = fmt.Appendf(nil, `{"amounts":[7,%s]}`, present)
			f.selectRows(fmt.Sprintf(`{"tags":["hot"],"source":"mail","id":"0","field_hashes":{"amounts":%q}}`, hashValue("0", []any{7.0, literal})), "hot")
			assert.Equal(t, isSame, f.runExport().Complete, "%s, %s", literal, present)
		}
	}
}

func TestReviewComparesAFileWhoseNameIsNotUTF8AsAFile(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.handler.Rows[0].ID, f.handler.Rows[0].Fields = "m\U0010fefc", []byte(`{"key":"mü","size":5,"time":"2024-03-01T08:00:00Z"}`)
	f.selectRows(`{"tags":["hot"],"source":"mail","id":"`+f.handler.Rows[0].ID+`",`+
		`"fields":{"key":"mü","size":5,"time":"2019-01-01T00:00:00Z","upload_time":"2024-03-01T08:00:00Z"}}`, "hot")
	assert.True(t, f.runExport().Complete)
}

func TestReviewWithholdsARowThatHasGainedAText(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.setSourceInfo(api.SourceInfo{Fields: map[string]api.FieldInfo{"comment_text": {Type: "text"}}}, api.StatusExhausted)
	f.handler.Rows[0].Fields = []byte(`{"title":"fee","comment_text":["privileged"]}`)
	f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":{"title":"fee"}}`, "hot")
	manifest := f.runExport()
	require.Len(t, manifest.MissingRows, 1)
	assert.Contains(t, manifest.MissingRows[0].Reason, "another comment_text")
}

func TestReviewWithholdsARowWhoseValueWasErased(t *testing.T) {
	for present, isSame := range map[string]bool{
		`{"title":"fee","body":null,"amount":9}`: false, `{"title":"fee","body":"","amount":9}`: false, `{"title":"fee","body":"kickback"}`: false,
		`{"body":"kickback","amount":9}`:                          true, // The title is no longer declared.
		`{"title":"fee","amount":9,"unsearched_fields":["body"]}`: true,
	} {
		f := newFixture(t, "rows.jsonl", 1)
		f.setSourceInfo(api.SourceInfo{Fields: map[string]api.FieldInfo{"body": {Type: "text"}, "amount": {Type: "number"}}}, api.StatusExhausted)
		f.handler.Rows[0].Fields = []byte(present)
		f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":{"title":"fee","body":"kickback","amount":9}}`, "hot")
		assert.Equal(t, isSame, len(f.runExport().MissingRows) == 0, present)
	}
}

func TestReviewComparesAttachmentsThatAQueryByIDDoesNotList(t *testing.T) {
	for _, hasContent := range []bool{false, true} {
		for _, listed := range []string{`{"title":"fee"}`, `{"title":"fee","attachments":["a"]}`} {
			for names, isSame := range map[string]bool{`["a","b"]`: true, `["a","b","privileged"]`: false} {
				f := newFixture(t, "rows.jsonl", 1)
				f.setSourceInfo(api.SourceInfo{HasContent: hasContent, Fields: ticketFields}, api.StatusExhausted)
				f.handler.Rows[0].Fields = []byte(`{"title":"fee","attachments":` + names + `}`)
				f.handler.Intercept(apitest.Reply(api.ExportLine{Row: &api.Row{Source: "mail", ID: "0", Fields: []byte(listed)}}, api.ExportLine{End: true}))
				f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":{"title":"fee","attachments":["a","b"]}}`, "hot")
				assert.Equal(t, isSame, f.runExport().Complete, "%t, %s, %s", hasContent, listed, names)
			}
		}
	}
}

var ticketFields = map[string]api.FieldInfo{"attachments": {Type: "text"}, "attachment_text": {Type: "text"}}

func TestReviewSelectsAmongRowsThatShareAnID(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.handler.Rows[1].ID = "0"
	f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":{"subject":"Invoice 1"}}`, "hot")
	assert.True(t, f.runExport().Complete)
	assert.Contains(t, string(f.readFiles()[f.OutputPath]), "Invoice 1")
}

func TestRowThatIsStillInConflictIsNotExported(t *testing.T) {
	const review = `{"source":"mail","id":"0","tags":["hot"]}{"source":"mail","id":"1","tags":["hot","privileged","conflict"]}`
	for _, fileName := range []string{"rows.jsonl", "VOL1.dat"} {
		f := newFixtureOfFormat(t, fileName, 2)
		f.selectRows(review, "hot")
		f.requireFailure(`also have the tag "conflict": 1, such as id "1" of source mail`)
		assert.Empty(t, f.readFiles())
		f.Request.AllowIncomplete = true
		manifest := f.runExport()
		assert.EqualValues(t, 1, manifest.RowCount)
		require.Len(t, manifest.MissingRows, 1)
		assert.Contains(t, manifest.MissingRows[0].Reason, "conflict")
	}
	f := newFixture(t, "rows.jsonl", 2)
	f.selectRows(review, "conflict")
	assert.True(t, f.runExport().Complete)
}

func TestFieldHashesEqualThoseOfTheWebPage(t *testing.T) {
	content, err := os.ReadFile("testdata/field_hashes.json")
	require.NoError(t, err)
	var sample struct {
		api.Row
		Hashes fieldHashes `json:"field_hashes"`
	}
	require.NoError(t, json.Unmarshal(content, &sample))
	assert.Equal(t, sample.Hashes, hashFields(sample.ID, decodeFields(sample.Fields)))
}

func TestReviewCallsNoRowGoneWhoseRecordTheSourceRefuses(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.selectRows(`{"source":"mail","id":"0","tags":["hot"]}`, "hot")
	f.handler.Intercept(apitest.Reply(api.ExportLine{End: true}), apitest.Reply(newSourceProblem(api.SourceInvalidResponse)))
	f.requireFailure("source_failed")
	assert.True(t, f.runExport().Complete)
}

func TestReviewCallsNoRowGoneWhileAFolderIsRefused(t *testing.T) {
	for _, allowsIncomplete := range []bool{false, true} {
		f := newFixture(t, "rows.jsonl", 2)
		rows := f.handler.Rows
		f.handler.Rows = []api.Row{rows[0], {Source: "mail", ID: "0.0", Fields: []byte(`{"unsearchable_parts":["folder: refused by the server"]}`)}}
		f.selectRows(`{"source":"mail","id":"0","tags":["hot"]}{"source":"mail","id":"1","tags":["hot"]}`, "hot")
		if f.Request.AllowIncomplete = allowsIncomplete; allowsIncomplete {
			assert.Contains(t, f.runExport().MissingRows[0].Reason, "has refused a folder")
			continue
		}
		f.requireFailure("source mail has refused a folder")
		f.handler.Rows = rows
		assert.True(t, f.runExport().Complete)
	}
}

func TestResumedProductionHoldsNothingThatWasWrittenAfterTheReview(t *testing.T) {
	for _, hasContent := range []bool{true, false} {
		for present, isSame := range map[string]bool{
			`{"title":"fee"}`: true, `{"title":"privileged"}`: false, `{"title":"fee","attachments":["a"],"attachment_text":["privileged"]}`: false,
		} {
			f := newProductionFixture(t, 1, nil)
			f.handler.SourceList = []api.SourceInfo{{Name: "mail", HasContent: hasContent, Fields: ticketFields}}
			f.handler.Rows[0].Fields = []byte(`{"title":"fee"}`)
			f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":{"title":"fee"}}`, "hot")
			f.handler.Intercept(nil, apitest.Reply(overloaded)) // The request after the lookup of the row fails.
			f.requireFailure("overloaded")
			f.handler.Rows[0].Fields = []byte(present)
			f.overridePath("/v1/records/content", func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Disposition", `attachment; filename="0.json"`)
				_, _ = io.WriteString(writer, present)
			})
			assert.Equal(t, isSame, f.runExport().Complete, "%t, %s", hasContent, present)
			for path, content := range f.readFiles() {
				assert.NotContains(t, string(content), "privileged", path)
			}
		}
	}
}

func TestReviewReadsTheAttachmentsOfATicketUnlessTheyCutIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "rows.jsonl", 2)
	f.handler.SourceList = []api.SourceInfo{{Name: "mail", Fields: ticketFields}}
	var lines []any
	for index, fields := range []string{
		`{"title":"whole","unsearchable_parts":["a.zip: encrypted"]}`, `{"title":"wh","attachment_text":["long"],"truncated":true}`,
	} {
		f.handler.Rows[index].Fields = json.RawMessage(`{"title":"whole"}`)
		lines = append(lines, api.ExportLine{Row: &api.Row{Source: "mail", ID: f.handler.Rows[index].ID, Fields: []byte(fields)}})
	}
	f.overridePath("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(strings.NewReader(string(body))); strings.Contains(string(body), "attachment_text:*") {
			apitest.Reply(append(lines, api.ExportLine{End: true})...)(writer, request)
		} else {
			f.handler.ServeHTTP(writer, request)
		}
	})
	f.selectRows(`{"source":"mail","id":"0","tags":["hot"]}{"source":"mail","id":"1","tags":["hot"]}`, "hot")
	manifest := f.runExport()
	assert.True(t, manifest.Complete)
	assert.EqualValues(t, 1, manifest.UnsearchableRowCount)
	content, err := os.ReadFile(f.OutputPath)
	require.NoError(t, err)
	assert.Equal(t, 2, strings.Count(string(content), `"whole"`))
}

// Gitea lists the attachments of a review only in a record, and for a query that reads attachments.
func TestProductionComparesAttachmentsAsTheReviewedQueryHasListedThem(t *testing.T) {
	const whole = `{"title":"fee","attachments":["a","b"],"attachment_text":["kickback"]}`
	for _, hasContent := range []bool{true, false} {
		for _, listed := range []string{`{"title":"fee"}`, `{"title":"fee","attachments":["a"]}`} {
			f := newProductionFixture(t, 1, nil)
			f.handler.SourceList = []api.SourceInfo{{Name: "mail", HasContent: hasContent, Fields: ticketFields}}
			f.handler.Rows[0].Fields = []byte(listed)
			f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":`+listed+`}`, "hot")
			row := api.Row{Source: "mail", ID: "0", Fields: []byte(whole)}
			f.overridePath("/v1/", func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				request.Body = io.NopCloser(strings.NewReader(string(body)))
				switch {
				case request.URL.Path == "/v1/records":
					apitest.Reply(row)(writer, request)
				case request.URL.Path == "/v1/records/content":
					writer.Header().Set("Content-Disposition", `attachment; filename="0.json"`)
					_, _ = io.WriteString(writer, listed)
				case strings.Contains(string(body), anyAttachments):
					apitest.Reply(api.ExportLine{Row: &row}, api.ExportLine{End: true})(writer, request)
				default:
					f.handler.ServeHTTP(writer, request)
				}
			})
			assert.Equal(t, []string{"attachments without a native: 2"}, f.runExport().IncompleteReasons, "%t, %s", hasContent, listed)
			assert.Contains(t, f.readDocuments()[0]["TEXT"], "kickback")
		}
	}
}

func TestReviewSavesNoOriginalWhoseRecordItCannotCompare(t *testing.T) {
	const served, withheld = `{"title":"fee","comments":["a"]}`, `{"title":"fee","unsearched_fields":["comments"]}`
	for _, scenario := range []struct {
		reviewed, present string
		expectedFileCount int64
	}{
		{served, withheld, 0},
		{withheld, withheld, 1},
		{served, `{"title":"fee","comments":["a"],"unsearched_fields":["attachment_text"]}`, 1},
	} {
		f := newFixture(t, "rows.jsonl", 1)
		f.SaveOriginals, f.handler.Rows[0].Fields = true, []byte(scenario.present)
		f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":`+scenario.reviewed+`}`, "hot")
		assert.Equal(t, scenario.expectedFileCount, f.runExport().Originals.FileCount, scenario)
		if f.handler.Rows[0].Fields = []byte(served); scenario.reviewed == served {
			assert.Empty(t, f.runExport().IncompleteReasons, scenario)
		}
	}
}
