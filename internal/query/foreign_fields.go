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
	{"filesize", "size", ""},
	{"near", "", "write a NEAR/5 b"},
	{"kind itemclass", "", "write source:NAME for the rows of a source"},
	{"conversationid threadid", "thread", ""},
	{"exists", "", "write field:* for the rows with any value"},
})

// foreignComparison is the field and the operator that the field name of another product stands for.
type foreignComparison struct {
	field string
	// operator replaces the : of the term.
	operator Operator
}

// comparisonsByForeignField is keyed by the result of normalizeFieldName. The after: of Gmail includes its day.
var comparisonsByForeignField = buildForeignComparisons(map[foreignComparison]string{
	{"time", OpEqual}: "date sent received created modified lastmodifiedtime datesent datereceived sentdate receiveddate timestamp",
	{"time", OpLess}:  "before older olderthan", {"time", OpLessOrEqual}: "until", {"time", OpGreaterOrEqual}: "after since newer newerthan",
	{"size", OpGreater}: "larger", {"size", OpLess}: "smaller",
})

func buildForeignComparisons(namesByComparison map[foreignComparison]string) map[string]foreignComparison {
	comparisonsByName := map[string]foreignComparison{}
	for comparison, names := range namesByComparison {
		for name := range strings.FieldsSeq(names) {
			comparisonsByName[name] = comparison
		}
	}
	return comparisonsByName
}

// suggestComparison returns a clause with what to write for parsed, or "". It keeps the operator of parsed, and its value if that is valid.
func suggestComparison(parsed *term) string {
	comparison, isKnown := comparisonsByForeignField[normalizeFieldName(parsed.field)]
	if !isKnown {
		return ""
	}
	if parsed.operator != OpEqual {
		comparison.operator = parsed.operator
	}
	value, isValid := "2024-03-01", parsed.start != nil
	if comparison.field == "size" {
		value, isValid = "1000000", parsed.number != ""
	}
	if isValid {
		return " (write " + comparison.field + operatorSymbols[comparison.operator] + parsed.text + ")"
	}
	if strings.Contains(parsed.text, "..") {
		return fmt.Sprintf(" (write a range as two comparisons, %s>=low %[1]s<=high)", comparison.field)
	}
	return " (write " + comparison.field + operatorSymbols[comparison.operator] + value + " with your own value in this form)"
}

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
