# Comments and attachments of REST rows

## The problem
No preset searched comments, and the lists of Redmine and Gitea do not hold them. A request for each row multiplies the
requests by the page size, while the engine's limits and its timeout apply to the page.

## Choices
| question | chosen | rejected |
| --- | --- | --- |
| Which rows get their comments | every row that passes the rest of the query | Only when the query reads them: an export would then hold other content for each query. Attachments do follow that rule. |
| A page whose details exceed the timeout | a short page after half of the time; the row cursors keep the engine's page the same | A fixed number of rows for each call, which needs the API's latency in the configuration. |
| Limits | a semaphore and a rate limiter around every HTTP request | The connection pool alone, which bounds neither HTTP/2 nor a rate. |
| HTML in a text field | a further field `rendered_text`, by default | Replacing the value by default: it changes the rows of old bookmarks, and drops `<bob@example.com>` from Markdown. |
| Redmine issues without notes | one list with `notes=*` for each page | Comparing `updated_on` with `created_on`, which misses a note from the same second. |
| Many mailboxes | ordered by the hash of their id, which is the cursor | An index into the list, which shifts when a user is added. |

## Measurements
`go test -tags connectors -run '^$' -bench . -benchtime 1x -count 3 ./internal/source/rest`, with 100 ms added to each request.
Redmine 5.0.4 (one Ruby process) and Gitea 1.25.5, both on SQLite, on a busy 32-core AMD EPYC. Every tenth issue has a comment, and
every fiftieth a text file of 100 KB. Each cell is the range of three runs, then the requests. The runs were not alternated.

| search | Redmine, 130 | Redmine, 2,600 | Gitea, 130 | Gitea, 2,600 |
| --- | --- | --- | --- | --- |
| resume 10 rows, no details | 150 to 196 ms, 1 | 199 to 245 ms, 1 | 142 to 165 ms, 1 | 181 to 195 ms, 1 |
| resume 10 rows with comments | 424 to 578 ms, 3 | 467 to 490 ms, 3 | 290 to 301 ms, 6 | 299 to 310 ms, 6 |
| all subjects, no details | 0.6 to 0.7 s, 3 | 14.6 to 16.2 s, 31 | 0.4 to 0.5 s, 3 | 9.3 to 10.2 s, 53 |
| all comments | 1.7 to 5.4 s, 18 | 32 to 35 s, 322 | 0.8 s, 16 | 15 to 16 s, 313 |
| all comments and attachments | 2.5 to 4.2 s, 20 | 33 to 37 s, 374 | 1.0 s, 18 | 20 to 22 s, 365 |

The selection by `notes=*` alone took Redmine's search of all comments from 113 to 119 s and 2,639 requests to 32 to 35 s and 322,
and a resume of 50 rows from 2.1 to 2.5 s to 0.6 to 0.7 s. It gains nothing where every issue has notes: Redmine spends about 45 ms
on one issue and 4 ms on a row of a list. Adding the attachments to Redmine's list took a scan of the subjects from 9.8 to 12.5 s to
14.6 to 16.2 s, under a different load of the machine.

So a resume with comments takes two round trips on Gitea and three on Redmine, against one without.

## The presets against their vendors' references
Each preset was compared with what a record's own page shows. Graph, Jira and ServiceNow were not run.

| Preset | Compared with | The page shows, and no request read | Now |
| --- | --- | --- | --- |
| `graph_mail` | the resources `message`, `eventMessage` and `eventMessageRequest` in microsoftgraph/microsoft-graph-docs-contrib | the location of a meeting | searched, through a cast in `$select` |
| `jira` | the `expand` options in the client jira.js, and a recorded reply with a mention | the name of a mentioned person, which is stored as an account id | searched in the rendered fields and comments. Work logs have no rendered form, so their mentions are listed. |
| | | watchers, parents and subtasks | named in the scope |
| `servicenow` | the vendor's pages on the Table API and on data retrieval | catalog variables, and the emails in the activity stream | named in the scope |
| `gitea` | Gitea 1.25.5 | the full names of people | searched |
| | | reactions, tracked time, projects, dependencies and branches | named in the scope |
| `redmine` | the options of `include` that its original requests | watchers, subtasks and related issues | named in the scope |
