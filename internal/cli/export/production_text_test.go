package export

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// produceRow returns the fixture of one row with fields, whose original is content under fileName.
func produceRow(t *testing.T, fields, fileName, content string) *fixture {
	f := newProductionFixture(t, 1, nil)
	f.handler.Rows[0].Fields = []byte(fields)
	f.overridePath("/v1/records/content", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", fileName))
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = io.WriteString(writer, content)
	})
	return f
}

// produceFile returns the documents of a file of a share or a bucket, whose row has no content.
func produceFile(t *testing.T, name, content string) []map[string]string {
	f := produceRow(t, fmt.Sprintf(`{"key":"0","name":%q,"size":%d,"time":"2030-01-01T00:00:00Z"}`, name, len(content)), name, content)
	f.runExport()
	return f.readDocuments()
}

func joinColumn(documents []map[string]string, column string) (joined string) {
	for _, document := range documents {
		joined += document[column] + "\n"
	}
	return joined
}

func TestProductionHasEachWordThatTheSearchReadsInAFile(t *testing.T) {
	t.Parallel()
	const header = "From: dana@north.example\r\nMIME-Version: 1.0\r\n"
	encoded := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("the kickback is five percent\n", 2)))
	contentByName := map[string]string{
		"chat.json":    `[{"text":"the kick\u0062ack"}]`,
		"pasted.eml":   header + "\r\nIt bounced.\r\n\r\nContent-Type: text/plain\r\nContent-Transfer-Encoding: base64\r\n\r\n" + encoded + "\r\n",
		"link.eml":     header + "Content-Type: text/html\r\n\r\n<a href=\"data:text/plain;base64," + encoded + "\">notes</a>",
		"hidden.html":  `<html><p>a<span style="display:none">kickback</span>b</p></html>`,
		"edited.html":  `<html>ki<del>x</del>ck<del>y</del>ba<del>z</del>c<del>z</del>k`,
		"name.eml":     formatMultipart("fee", "n", "\r\nbody", formatAttachment("kickback.txt", []byte("notes"))),
		"epilogue.eml": formatMultipart("fee", "e", "\r\nbody") + "kickback\r\n",
		"mailbox":      "From a Fri Mar  1 08:00:00 2024\n" + header + "\nfirst\n\nFrom b Fri Mar  1 08:00:00 2024\n" + header + "\nkickback\n",
		"fee.msg":      string(filesample.BuildMSG(filesample.Properties{0x1000001f: "body"}, filesample.Properties{0x3707001f: "a.txt", 0x37010102: "kickback"})),
	}
	for name, content := range contentByName {
		for wrapperName, wrapper := range map[string]string{
			name:        content,
			"outer.eml": formatMultipart("outer", "a", "\r\nbody", formatAttachment(name, []byte(content))),
			"17.":       formatMultipart("outer", "a", "Content-Type: message/rfc822\r\n\r\n"+formatMultipart("inner", "b", formatAttachment(name, []byte(content)))),
		} {
			actual := match.SplitWords(joinColumn(produceFile(t, wrapperName, wrapper), "TEXT"))
			assert.Contains(t, actual, "kickback", "%s in %s", name, wrapperName)
			searched, err := extract.New(nil).ReadFile(t.Context(), extract.File{Name: wrapperName, Content: []byte(wrapper)})
			require.NoError(t, err)
			for _, text := range searched.Texts {
				assert.Subset(t, actual, match.SplitWords(text.Text), "%s in %s", name, wrapperName)
			}
		}
	}
}

func TestProductionSeparatesAMessageByItsContent(t *testing.T) {
	t.Parallel()
	message := "Date: Fri, 1 Mar 2024 08:00:00 +0000\r\n" + formatMultipart("offer", "a", "\r\nbody", formatAttachment("a.txt", []byte("zebra")))
	inUTF16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(message)
	require.NoError(t, err)
	outlookMessage := filesample.BuildMSG(filesample.Properties{0x0037001f: "offer"}, filesample.Properties{0x3707001f: "a.txt", 0x37010102: "zebra"})
	for _, file := range []struct{ name, content, extension string }{
		{"1709280000.M1P2.host:2,S", message, ".eml"},
		{"Re: offer v1.2", message, ".eml"},
		{".a.eml", "\r\n" + message, ".eml"},
		{"a.eml", inUTF16, ".eml"},
		{"a.emlx", fmt.Sprintf("%d\n%s", len(message), message), ".emlx"},
		{"a", strings.ReplaceAll(message, "\r\n", "\r"), ".eml"},
		{"a", string(outlookMessage), ".msg"},
		{"large", message + strings.Repeat("\r\n", extract.MaxFileBytes/2), ".eml"},
	} {
		documents := produceFile(t, file.name, file.content)
		require.Len(t, documents, 2, file.name)
		assert.Equal(t, []string{file.name, "offer", file.extension, "zebra\n"},
			[]string{documents[0]["FILENAME"], documents[0]["SUBJECT"], filepath.Ext(documents[0]["NATIVEPATH"]), documents[1]["TEXT"]})
		assert.NotContains(t, documents[0]["TEXT"], "zebra", file.name)
	}
}

func TestProductionListsEachPartyAndTheIDsOfAnOutlookMessage(t *testing.T) {
	t.Parallel()
	mail := produceFile(t, "a.eml", "From: \"Weiss, Dana\" </O=NORTH/CN=DANA>\r\nSubject: Acme®\r\n"+
		"To: \"Jane Counsel\", bob@south.example, Al <al@south.example>\r\nCc: \"Carl Attorney\" <>; \"Eve\", Bob <bob@south.example>\r\n\r\nbody")[0]
	assert.Equal(t, []string{"Weiss, Dana /O=NORTH/CN=DANA", "Jane Counsel; bob@south.example; al@south.example", "Carl Attorney; Eve, Bob; bob@south.example", "Acme(R)"},
		[]string{mail["FROM"], mail["TO"], mail["CC"], mail["SUBJECT"]})
	sent := produceFile(t, "a.msg", string(filesample.BuildMSG(filesample.Properties{0x1035001f: "<b@north.example>", 0x1042001f: "<a@north.example>"})))[0]
	assert.Equal(t, []string{"b@north.example", "a@north.example"}, []string{sent["MESSAGEID"], sent["THREAD"]})
}

func TestProductionKeepsATextThatOnlyTheSourceHasRead(t *testing.T) {
	t.Parallel()
	f := produceRow(t, `{"uid_validity":7,"text":"body","attachment_text":["notes","kickback"]}`, "message.eml",
		formatMultipart("fee", "a", "\r\nbody", formatAttachment("a.txt", []byte("notes")), "Content-Type: image/png\r\n\r\n\x89PNG\r\n\x1a\n"))
	f.runExport()
	text := joinColumn(f.readDocuments(), "TEXT")
	assert.Equal(t, []int{1, 1, 1}, []int{strings.Count(text, "kickback"), strings.Count(text, "notes"), strings.Count(text, "body")})
}

func TestProductionKeepsTheExceptionOfAnAttachmentThatLooksWhole(t *testing.T) {
	t.Parallel()
	documents := produceFile(t, "a.eml", formatMultipart("fee", "a", "\r\nbody",
		"Content-Disposition: attachment; filename=a.bin\r\nContent-Type: application/octet-stream\r\nContent-Transfer-Encoding: x-unknown\r\n\r\nxvpxonpx"))
	assert.Contains(t, joinColumn(documents, "EXCEPTIONS"), "a.bin: unsupported format")
}

func TestProductionOfARecordHasItsFieldsAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct{ fields, fileName, content, expectedText, expectedException string }{
		{`{"title":"kickback"}`, "0.json", `{"title":"kickback"}`, "title: kickback\n", ""},
		{`{"title":"fee"}`, "chat.json", `["kickback"]`, "kickback", ""},
		{`{"title":"kickback"}`, "a.txt", "notes", "title: kickback\n", ""},
		{`{"text":"body","categories":["kickback"]}`, "a.eml", "Subject: fee\r\n\r\nbody", "categories: kickback\n", ""},
		{`{"comments":["start"],"truncated":true}`, "0.json", `{"title":"fee"}`, "start", "cut at max_row_bytes"},
		{`{"title":"fee","unsearchable_parts":["body: too large"]}`, "0.json", `{}`, "fee", "body: too large"},
		{`{"title":"fee","unsearched_fields":["comments"]}`, "0.json", `{}`, "fee", "comments: withheld"},
	} {
		f := produceRow(t, scenario.fields, scenario.fileName, scenario.content)
		f.runExport()
		document := f.readDocuments()[0]
		assert.Equal(t, 1, strings.Count(document["TEXT"], scenario.expectedText), scenario)
		assert.Contains(t, document["EXCEPTIONS"], scenario.expectedException, scenario)
		assert.Equal(t, scenario.expectedException == "", document["EXCEPTIONS"] == "", scenario)
	}
}

func TestProductionHasTheTextOfTheAttachmentsOfATicketAndNamesThem(t *testing.T) {
	t.Parallel()
	const whole = `{"title":"fee","attachments":["deal.txt","b.png"],"attachment_text":["kickback"]}`
	for _, listed := range []string{whole, `{"title":"fee","attachments":["deal.txt"]}`, `{"title":"fee"}`} {
		f := newProductionFixture(t, 1, nil)
		f.handler.Rows[0].Fields = json.RawMessage(listed)
		isDown := listed != whole
		f.handler.SourceList = []api.SourceInfo{{Name: "mail", HasContent: true, Fields: ticketFields}}
		f.overridePath("/v1/", func(writer http.ResponseWriter, request *http.Request) {
			switch path := request.URL.Path; {
			case path == "/v1/records" && isDown:
				isDown = false
				apitest.Reply(newSourceProblem(api.SourceUnreachable))(writer, request)
			case path == "/v1/records":
				apitest.Reply(api.Row{Source: "mail", ID: "0", Fields: []byte(whole)})(writer, request)
			case path == "/v1/records/content":
				writer.Header().Set("Content-Disposition", `attachment; filename="0.json"`)
				_, _ = io.WriteString(writer, `{"title":"fee"}`)
			default:
				f.handler.ServeHTTP(writer, request)
			}
		})
		if listed != whole {
			f.requireFailure("source_failed")
		}
		manifest, documents := f.runExport(), f.readDocuments()
		assert.Contains(t, documents[0]["TEXT"], "kickback", listed)
		assert.Equal(t, "deal.txt: no native; b.png: no native", documents[0]["EXCEPTIONS"], listed)
		assert.True(t, slices.Contains(manifest.IncompleteReasons, "attachments without a native: 2"), listed)
	}
}

func TestCatchUpAcceptsAStoredIDWithTheNewlineCharacter(t *testing.T) {
	assert.True(t, isLoadFileValue("Acme®", "Acme®"))
	assert.True(t, isLoadFileValue(formatLoadFileValue("Acme®\n"), "Acme®\n"))
	assert.False(t, isLoadFileValue("Acme", "Acme®"))
}

func TestProductionIsIncompleteIfTheAttachmentsOfATicketAreUnknown(t *testing.T) {
	t.Parallel()
	requireUnreadAttachments(t, newSourceProblem(api.SourceUnreachable), "the attachments were not read")
	requireUnreadAttachments(t, api.Row{Fields: []byte(`{"unsearched_fields":["attachment_text"]}`)}, "attachment_text: withheld")
}

// requireUnreadAttachments produces a ticket whose source answers the request for its record with recordReply.
func requireUnreadAttachments(t *testing.T, recordReply any, expectedException string) {
	f := newProductionFixture(t, 1, nil)
	f.handler.Rows[0].Fields, f.Request.AllowIncomplete = json.RawMessage(`{"title":"fee"}`), true
	f.handler.SourceList = []api.SourceInfo{{Name: "mail", HasContent: true, Fields: ticketFields}}
	f.overridePath("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/v1/records":
			apitest.Reply(recordReply)(writer, request)
		case "/v1/records/content":
			writer.Header().Set("Content-Disposition", `attachment; filename="0.json"`)
			_, _ = io.WriteString(writer, `{"title":"fee"}`)
		default:
			f.handler.ServeHTTP(writer, request)
		}
	})
	assert.Equal(t, []string{"rows whose attachments were not read: 1"}, f.runExport().IncompleteReasons)
	assert.Contains(t, f.readDocuments()[0]["EXCEPTIONS"], expectedException)

	files := f.readFiles()
	f.runExport()
	assert.Equal(t, files, f.readFiles(), "a rerun during the fault")

	recordReply = api.Row{Fields: []byte(`{"title":"fee","attachment_text":["kickback"]}`)}
	f.runExport()
	manifest, documents := f.runExport(), f.readDocuments()
	assert.Empty(t, manifest.IncompleteReasons)
	require.Len(t, documents, 2)
	assert.Contains(t, documents[1]["TEXT"], "kickback")
	assert.Equal(t, map[string]string{"ACME00000007": "ACME00000008"}, manifest.Production.ReplacementByControlNumber)
}

func TestProductionSaysThatItLacksTheAttachmentsOfASourceThatWasRetiredMeanwhile(t *testing.T) {
	t.Parallel()
	for _, fields := range []map[string]api.FieldInfo{ticketFields, nil} {
		f := newProductionFixture(t, 7, nil)
		f.setSourceInfo(api.SourceInfo{Fields: fields}, api.StatusActive)
		f.interruptExport()
		f.handler.SourceList = []api.SourceInfo{{Name: "chat"}}
		f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
		if reasons := f.runExport().IncompleteReasons; fields == nil {
			assert.Empty(t, reasons)
		} else {
			assert.Equal(t, []string{"rows whose attachments were not read: 7"}, reasons)
		}
	}
}

func TestProductionLooksUpTheAttachmentsOfTicketsWithoutOriginals(t *testing.T) {
	t.Parallel()
	f := newProductionFixture(t, 3, nil)
	var present []any
	for index, fields := range []string{`{"title":"fee"}`, `{"attachments":["deal.txt"],"attachment_text":["kickback"]}`} {
		f.handler.Rows[index].Fields = json.RawMessage(`{"title":"fee"}`)
		present = append(present, api.ExportLine{Row: &api.Row{Source: "mail", ID: f.handler.Rows[index].ID, Fields: []byte(fields)}})
	}
	f.handler.Rows[2].Fields = json.RawMessage(`{"attachments":["a.txt"],"attachment_text":["zebra"]}`)
	f.handler.SourceList = []api.SourceInfo{{Name: "mail", Fields: ticketFields}}
	var lookups []string
	f.overridePath("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		switch {
		case !bytes.Contains(body, []byte("attachment_text:*")):
			f.handler.ServeHTTP(writer, request)
		case lookups == nil:
			lookups = []string{}
			apitest.Reply(newSourceProblem(api.SourceUnreachable))(writer, request)
		default:
			lookups = append(lookups, string(body))
			apitest.Reply(append(present, api.ExportLine{End: true})...)(writer, request)
		}
	})
	f.requireFailure("source_failed")
	manifest, documents := f.runExport(), f.readDocuments()
	assert.Contains(t, documents[1]["TEXT"], "kickback")
	assert.Equal(t, "\ndeal.txt: no native\na.txt: no native\n", joinColumn(documents, "EXCEPTIONS"))
	assert.Equal(t, []string{"attachments without a native: 2"}, manifest.IncompleteReasons)
	require.Len(t, lookups, 1)
	assert.NotContains(t, lookups[0], "2")
}
