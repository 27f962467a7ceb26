package rest

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// serviceNowTable serves records, whose sys_id is a letter from "a" on. It applies the conditions on sys_id, ISEMPTY and ISNOTEMPTY.
type serviceNowTable struct {
	records []map[string]string
	// hasStrictQueries is the property glide.invalid_query.returns_no_rows.
	hasStrictQueries bool
}

// matchesCondition reports whether columns satisfy condition, and whether that names one of them.
func matchesCondition(columns map[string]string, condition string) (isMatch, isValid bool) {
	for _, operator := range []string{"ISNOTEMPTY", "ISEMPTY", "IN", ">", "="} {
		if name, operand, isFound := strings.Cut(condition, operator); isFound {
			text, isValid := columns[name]
			return !isValid || map[string]bool{
				"ISNOTEMPTY": text != "", "ISEMPTY": text == "", "IN": slices.Contains(strings.Split(operand, ","), text), ">": text > operand, "=": text == operand,
			}[operator], isValid
		}
	}
	return true, true
}

func (s *serviceNowTable) matchesQuery(columns map[string]string, text string) bool {
	for conjunct := range strings.SplitSeq(strings.ReplaceAll(strings.TrimSuffix(text, "ORDERBYsys_id"), "^OR", "|"), "^") {
		hasMatch := false
		for condition := range strings.SplitSeq(conjunct, "|") {
			isMatch, isValid := matchesCondition(columns, condition)
			if hasMatch = hasMatch || isMatch; !isValid && s.hasStrictQueries {
				return false
			}
		}
		if !hasMatch {
			return false
		}
	}
	return true
}

func (s *serviceNowTable) serve(_ http.ResponseWriter, request *http.Request) any {
	listed, names := []object{}, request.FormValue("sysparm_fields")
	for index, own := range s.records {
		columns := map[string]string{"sys_id": string(rune('a' + index)), "sys_created_on": "2024-03-01 08:00:00", "active": "true"}
		for name := range strings.FieldsSeq("number short_description description state priority sys_updated_on comments work_notes") {
			columns[name] = ""
		}
		if maps.Copy(columns, own); !s.matchesQuery(columns, request.FormValue("sysparm_query")) {
			continue
		}
		listed = append(listed, object{})
		for name, text := range columns {
			if names == "" && !strings.Contains(name, ".") || slices.Contains(strings.Split(names, ","), name) {
				listed[len(listed)-1][name] = object{"value": text, "display_value": text}
			}
		}
	}
	return object{"result": sliceWindow(listed, readInteger(request, "sysparm_offset"), readInteger(request, "sysparm_limit"))}
}

func openServiceNowTable(t *testing.T, settings string, records ...map[string]string) source.Connector {
	return openConnector(t, startAPI(t, (&serviceNowTable{records: records}).serve).url, presetEntries["servicenow"]+settings)
}

func TestLargeSupplementWithholdsOnlyItsOwnRecord(t *testing.T) {
	t.Parallel()
	records := slices.Repeat([]map[string]string{{"close_notes": "paid"}}, 12)
	records[4], records[7] = map[string]string{"u_log": strings.Repeat("x", 40<<10)}, map[string]string{"close_notes": "kickback"}
	checkQueries(t, openServiceNowTable(t, "response: {max_bytes: 32KiB}", records...), map[string]string{"kickback": "e h", "unsearchable:true": "e"})
}

func TestServiceNowFindsEveryPartyOfARecord(t *testing.T) {
	t.Parallel()
	opened := openServiceNowTable(t, "",
		map[string]string{"caller_id.user_name": "dweiss", "caller_id.email": "dana@north.example", "caller_id.name": "Dana Weiss"},
		map[string]string{"opened_by.user_name": "dweiss", "opened_by.email": "dana@north.example"},
		map[string]string{"requested_for.user_name": "dweiss"}, map[string]string{"sys_updated_by": "dweiss"},
		map[string]string{"watch_list": "Kim Park, dana@north.example"}, map[string]string{"caller_id.user_name": "lee"})
	checkQueries(t, opened, map[string]string{
		"participants:dweiss": "a b c d", "participants:dana@north.example": "a b e", `participants:"Dana Weiss"`: "a", `participants:"Kim Park"`: "e",
		"author:dweiss": "b",
	})
}

func TestServiceNowListsEncryptedColumns(t *testing.T) {
	t.Parallel()
	const ciphertext = "\uFDDE\uFDDF\uFDD2f1c09a\uFDEC\uFDEDq83vEjRWeJA=\uFDEE\uFDEF"
	opened := openServiceNowTable(t, "", map[string]string{"description": ciphertext}, map[string]string{"u_salary": ciphertext},
		map[string]string{"comments": "2024-03-01 - Dana\n" + ciphertext}, map[string]string{"description": "\uFDF2 \uFDCF"})
	checkQueries(t, opened, map[string]string{"unsearchable:true": "a b c", "unsearchable_parts:text*": "a"})
}

func TestServiceNowScopeWithAnUnknownColumnIsRefused(t *testing.T) {
	t.Parallel()
	for _, hasStrictQueries := range []bool{false, true} {
		server := startAPI(t, (&serviceNowTable{records: []map[string]string{{}, {"active": "false"}}, hasStrictQueries: hasStrictQueries}).serve)
		openScope := func(scope string) source.Connector {
			return openConnector(t, server.url, presetEntries["servicenow"]+"variables: {scope: '"+scope+"'}")
		}
		for _, scope := range []string{"activ=true", "active=true^ORactiv=true", "active=true^activISNOTEMPTY"} {
			conformance.RequireFailure(t, openScope(scope), source.PageRequest{}, api.SourceInvalidResponse, `"activ"`)
			_, err := openScope(scope).(source.Counter).CountRows(t.Context(), source.PageRequest{}.Filter)
			require.ErrorContains(t, err, `"activ"`)
			_, err = openScope(scope).(recordConnector).OpenContent(t.Context(), "b")
			require.ErrorContains(t, err, `"activ"`)
		}
		opened := openScope("active=true^descriptionISEMPTY")
		checkQueries(t, opened, map[string]string{"*": "a"})
		server.applyChange(func() { server.requests = nil })
		assert.Empty(t, conformance.SearchIDs(t, opened, "subject:kickback"))
		server.applyChange(func() { assert.Len(t, server.requests, 1, "the columns are tested once") })
	}
}

func TestScopeColumnsOfServiceNow(t *testing.T) {
	for scope, expected := range map[string]string{
		"active=true^ORstateIN1,2^caller_id.vip!=true^active=false":               "active caller_id.vip state",
		"short_descriptionLIKEa^^b=c^ORDERBYnumber^EQ":                            "short_description",
		"Activ=true^ priorty = 1^ORassignment group=x^GROUPBYstate":               "activ assignment priorty",
		"123TEXTQUERY321=fee^variables.1f=x^sys_tags.1f=1f":                       "",
		"u_x2>3^RLQUERYtask_sla.task,>=1^has_breached=true^ENDRLQUERY^priority<2": "priority u_x2",
	} {
		assert.Equal(t, expected, strings.Join(listScopeColumns(scope), " "), scope)
	}
}

func FuzzListScopeColumns(f *testing.F) {
	f.Add("active=true^ORstateIN1,2^RLQUERYa^b=1^ENDRLQUERY")
	f.Fuzz(func(t *testing.T, scope string) {
		for _, column := range listScopeColumns(scope) {
			require.Regexp(t, `^[a-z][a-z0-9_.]*$`, column)
		}
	})
}
