# Issues of Jira Cloud. Written from the API documentation; not run against the live service.
name: jira
type: rest
max_page_size: 100
# The page token holds about 42 bytes and the whole JQL.
max_cursor_bytes: 256
# Jira refuses JQL without a restriction.
variables: {scope: project IS NOT EMPTY}
request:
  # Version 2 returns descriptions as text; version 3 returns document trees.
  path: /rest/api/2/search/jql
  query:
    jql: "{filter} ORDER BY {order}"
    maxResults: "{limit}"
    nextPageToken: "{cursor}"
    fields: summary,description,project,issuetype,status,priority,reporter,assignee,labels,created,updated
    includeArchivedProjects: true
paging: {type: cursor, next: nextPageToken, is_last: isLast}
orders:
  source: created ASC, key ASC
  oldest: created ASC, key ASC
  newest: created DESC, key DESC
filter:
  syntax: jql
  # Date literals have minute precision and the account's time zone; epoch milliseconds have neither fault.
  time_format: unix_ms
  clauses:
    - ({scope})
    - created >= {time.from}
    - created < {time.to}
    - updated >= {updated.from}
    - updated < {updated.to}
    - project = {project.eq}
    - status = {status.eq}
    - labels = {label.eq}
response:
  rows: issues
  time_format: 2006-01-02T15:04:05Z0700
  errors:
    # With an expired or wrong token, Jira searches as an anonymous user and answers 200.
    - {path: "header:X-Seraph-LoginReason", contains: failed, detail: "access denied; check the source's credentials"}
    - {path: "header:X-Seraph-LoginReason", contains: denied, detail: "access denied; check the source's credentials"}
    - {path: warnings, detail: "Jira attached warnings, which can mean a truncated result"}
    - {path: errorMessages, detail: Jira reported an error}
    - {status: 400, path: errorMessages, contains: token, code: cursor_expired, detail: Jira refused the page token}
    - {status: 410, detail: Jira has removed this endpoint}
  fields:
    subject: fields.summary
    text: fields.description
    project: fields.project.key
    tracker: fields.issuetype.name
    status: fields.status.name
    priority: fields.priority.name
    author: fields.reporter.displayName
    assignee: fields.assignee.displayName
    label: fields.labels
    time: fields.created
    updated: fields.updated
fields:
  key: {type: keyword}
  subject: {type: text}
  text: {type: text}
  project: {type: keyword}
  tracker: {type: keyword}
  status: {type: keyword}
  priority: {type: keyword}
  author: {type: keyword}
  assignee: {type: keyword}
  label: {type: keyword}
  time: {type: time, pushdown: inexact}
  updated: {type: time, pushdown: inexact}
