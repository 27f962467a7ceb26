package query

import (
	"fmt"
	"slices"
	"strings"
)

// fieldEquivalents says what to write for a field of another product.
type fieldEquivalents struct {
	// names lists the fields that have its meaning. The first that a source declares is suggested.
	names []string
	// hint applies if no source declares any of them.
	hint string
}

// equivalentsByForeignField is keyed by the result of normalizeFieldName.
var equivalentsByForeignField = buildFieldEquivalents([][3]string{
	{"filetype fileextension fileext ext doctype filekind extension", "extension", "write attachments:pdf for the name of an attachment"},
	{"filename name attachmentnames attachmentname attachment attach", "name attachments", ""},
	{"hasattachment hasattachments has", "", "write attachments:* for the rows with an attachment, or field:* for those with any value"},
	{"body content contents extractedtext fulltext message", "text body", "write the term without a field name"},
	{"title subject subjecttitle emailsubject summary", "subject title", ""},
	{"in label folderid foldername folderpath path", "folder labels path name", ""},
	{"mailbox owner custodians", "custodian", ""},
	{"emailfrom createdby author", "from author sender", "write participants:value"},
	{"emailto deliveredto", "to recipients", "write participants:value"},
	{"people parties with", "", "write participants:value"},
	{"rfc822msgid internetmessageid msgid messageid", "message_id", ""},
	{"larger smaller filesize", "size", ""},
	{"olderthan", "", "write time<2024-03-01"},
	{"newerthan", "", "write time>2024-03-01"},
	{"created modified lastmodifiedtime datesent datereceived sentdate receiveddate timestamp", "", "write time:2024-03-01"},
	{"kind itemclass", "", "write source:NAME for the rows of a source"},
	{"conversationid threadid", "thread", ""},
	{"exists", "", "write field:* for the rows with any value"},
})

// buildFieldEquivalents takes the foreign names, the equivalent names and the hint of each entry.
func buildFieldEquivalents(entries [][3]string) map[string]fieldEquivalents {
	equivalents := map[string]fieldEquivalents{}
	for _, entry := range entries {
		for name := range strings.FieldsSeq(entry[0]) {
			equivalents[name] = fieldEquivalents{names: strings.Fields(entry[1]), hint: entry[2]}
		}
	}
	return equivalents
}

var fieldSeparatorRemover = strings.NewReplacer("_", "", "-", "", " ", "", "@", "")

func normalizeFieldName(name string) string {
	return fieldSeparatorRemover.Replace(strings.ToLower(name))
}

// suggestEquivalentField returns a clause that says what to write for name, a field of another product, or "".
func suggestEquivalentField(name string, schemas []Schema) string {
	equivalents := equivalentsByForeignField[normalizeFieldName(name)]
	for _, candidate := range equivalents.names {
		if slices.ContainsFunc(schemas, func(schema Schema) bool { return schema.resolveName(candidate) >= 0 }) {
			return fmt.Sprintf(" (did you mean %q?)", candidate)
		}
	}
	if equivalents.hint == "" {
		return ""
	}
	return " (" + equivalents.hint + ")"
}
