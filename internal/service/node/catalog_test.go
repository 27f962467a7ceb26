package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

const catalogName = "fedsearch.catalog.json"

// runCatalogCommand returns the output of `fedsearch catalog` for the configuration of p.
func (p *process) runCatalogCommand() (string, error) {
	command := exec.CommandContext(p.t.Context(), os.Args[0], "catalog", "--config", filepath.Join(p.directory, "fedsearch.yaml"))
	command.Env = append(os.Environ(), commandVariable+"=1", "GORACE=atexit_sleep_ms=0")
	output, err := command.CombinedOutput()
	return string(output), err
}

func (p *process) requireCatalogOutput(expected string) {
	p.t.Helper()
	output, err := p.runCatalogCommand()
	require.NoError(p.t, err, output)
	require.Contains(p.t, output, expected)
}

func TestNodeLoadsTheCatalogWithItsConfiguration(t *testing.T) {
	t.Parallel()
	mock := startMockSource(t, 10)
	formatSettings := func(sourceCount int) string {
		var settings strings.Builder
		for index := range sourceCount {
			settings.WriteString(mock.formatEntry(fmt.Sprint("mail-", index)))
		}
		return authNone + "sources:\n" + settings.String()
	}
	node, other := newProcess(t, formatSettings(450)).start(), newProcess(t, formatSettings(450))
	node.assertRefusal(firstPage, api.CodeTokenBudgetExceeded)

	node.reloadAfter(func() { node.requireCatalogOutput("revision 1 with 450 sources: 450 added") })
	node.requireCatalogOutput("is up to date at revision 1")
	other.requireCatalogOutput("revision 1")
	first := node.readFile(catalogName)
	require.Equal(t, first, other.readFile(catalogName))
	bookmark := api.SearchRequest{PageToken: node.mustFetchPage(firstPage).NextPageToken}
	rows := node.mustFetchPage(bookmark).Rows

	node.reloadAfter(func() { node.writeConfig(formatSettings(451)) })
	node.waitForLog("the source catalog lacks the present settings", 1)
	node.assertRefusal(firstPage, api.CodeTokenBudgetExceeded)
	node.reloadAfter(func() { node.requireCatalogOutput("revision 2 with 451 sources: 1 added, 0 changed, 0 retired") })
	later := api.SearchRequest{PageToken: node.mustFetchPage(firstPage).NextPageToken}

	damaged := strings.Replace(first, "mail-7", "mail-x", 1)
	node.writeFile(catalogName, damaged)
	node.waitForLog("revision 1 is damaged", 1)
	output, err := node.runCatalogCommand()
	require.Error(t, err)
	require.Contains(t, output, "revision 1 is damaged")
	require.Equal(t, damaged, node.readFile(catalogName))
	require.Equal(t, rows, node.mustFetchPage(bookmark).Rows)

	node.reloadAfter(func() { node.writeFile(catalogName, first) })
	node.assertRefusal(later, api.CodeTokenTooNew)
}

func TestReloadReportsACatalogThatDoesNotContinueTheLast(t *testing.T) {
	t.Parallel()
	const warning = "the source catalog does not continue"
	mock := startMockSource(t, 10)
	settings := authNone + "sources:\n" + mock.formatEntry("mail")
	node, other := newProcess(t, settings), newProcess(t, settings)
	for name, each := range map[string]*process{"chat": node, "tickets": other} {
		each.requireCatalogOutput("revision 1")
		each.writeConfig(settings + mock.formatEntry(name))
	}
	other.requireCatalogOutput("revision 2")
	node.start()
	node.reloadAfter(func() { node.requireCatalogOutput("revision 2") })
	require.NotContains(t, node.readFile("log"), warning)

	node.reloadAfter(func() { node.writeFile(catalogName, other.readFile(catalogName)) })
	node.waitForLog("two copies of the file were updated separately", 1)
	node.reloadAfter(func() { require.NoError(t, os.Remove(filepath.Join(node.directory, catalogName))) })
	node.waitForLog(warning, 2)
}
