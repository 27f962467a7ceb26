package gateway_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// These tests fail when the connector interface grows. Carry the addition through the gateway and compare it in package
// conformance, or list it as local: it then concerns only one of the two hops.

type coverage struct{ carried, local string }

func (c coverage) check(t *testing.T, description string, names []string) {
	t.Helper()
	assert.ElementsMatch(t, strings.Fields(c.carried+" "+c.local), names, "the gateway must account for every member of %s", description)
}

func TestEveryFieldIsCarriedOrLocal(t *testing.T) {
	for structType, expected := range map[reflect.Type]coverage{
		reflect.TypeFor[source.Capabilities](): {
			carried: "Schema ConjunctionsOnly Sortable MaxRowBytes OrderedBy OrdersTiesByID ReversesTies MaySortNullsLast HasLocators HasContent Notices MaxLimit " +
				"NullKeys ReadsSequentially IsUnverified MaxFileMemoryBytes FileLimit ClosedFields MaxPageSize FixedPageSize RowCost CursorType RangeCursors " +
				"MaxCursorBytes MaxTimeCursorBytes MaxHintBytes MaxIDBytes ReversesCursors OpaqueRowCursors PrefersRanges PushesByField HasTimeInEveryRow",
			local: "CursorFormat AppliesWholeFilter RequestsRunAhead SettingHashes ReportsStreamFormat MayOmitStreamFormat GatewaySettings MaxScanLimit",
		},
		reflect.TypeFor[source.PageRequest](): {
			carried: "Filter Order Cursor Limit Locators Residual OmitsContent KeepsSourceOrder KeyRules RuleRevision IsUnverified " +
				"UsesContract ReadsSequentially StreamFormat ReplyStreamFormat MaxFileMemoryBytes MaxFileBytes MaxTextBytes MaxHintBytes",
			local: "IsProbe Memory RetainedFields UsesRangeCursors",
		},
		reflect.TypeFor[source.Row]():     {carried: "Record Cursor Locator MayRepeat", local: "Excluded IsMatch OmittedBytes ReleaseParser PrecedesCopy HasReversibleCursor"},
		reflect.TypeFor[source.Content](): {carried: "Body FileName MediaType ByteCount UIDValidity", local: "IsRequestInFlight Resume"},
		reflect.TypeFor[source.Error]():   {carried: "Code Detail RetryAfter IsAuthenticationFailure IsResultCap", local: "Transient IsConnectionFailure IsInternalError"},
		reflect.TypeFor[source.Notice]():  {carried: "Field Code Detail"},
		reflect.TypeFor[query.Field]():    {carried: "Name Type Pushdown Traits"},
		reflect.TypeFor[query.Pattern]():  {carried: "Kind Text Operands Distance"},
		reflect.TypeFor[query.Predicate](): {
			carried: "Field Type Operator Value Time IsLenient IsLenientAtSource ReadsMarkup IgnoresAccents IsPartyName AcceptsTags IsRangeBound Pattern Superset",
		},
	} {
		var names []string
		for field := range structType.Fields() {
			names = append(names, field.Name)
		}
		expected.check(t, structType.String(), names)
	}
}

func TestEveryInterfaceIsCarriedOrLocal(t *testing.T) {
	paths, err := filepath.Glob("../../source/*.go")
	require.NoError(t, err)
	var names []string
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if spec, isType := node.(*ast.TypeSpec); isType && reflect.TypeOf(spec.Type) == reflect.TypeFor[*ast.InterfaceType]() {
				names = append(names, spec.Name.Name)
			}
		}
	}
	coverage{
		carried: "Connector PredicateClassifier Counter RecordReader ScopeDescriber ScopeFetcher ValueLister",
		local: "Warmer AccountHolder BacklogCounter ConnectionLimiter Diagnoser MemoryAccount Monitor DatasetNamer CursorExpander PushdownExplainer ReadObserver " +
			"ConnectionClaimer SlowStartHedger",
	}.check(t, "package source", names)
}
