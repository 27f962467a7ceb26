# Issues of Jira Cloud. Written from the API documentation; not run against the live service.
name: jira
type: rest
max_page_size: 100
# The page token holds about 42 bytes and the whole JQL.
max_cursor_bytes: 256
# Jira refuses JQL without a restriction.
variables: {scope: project IS NOT EMPTY}
description: the Jira issues that match {scope}, with their comments, that the account may browse
not_searched: archived issues, the history of changes, watchers, and the text of parents, subtasks and linked items
required_members: summary,description,project,issuetype,status,priority,reporter,assignee,labels,created,updated,comment,attachment
null_keys: none
request:
  credentials_check: none
  # Version 2 returns descriptions as text; version 3 returns document trees.
  path: /rest/api/2/search/jql
  query:
    jql: "{filter} ORDER BY {order}"
    maxResults: "{limit}"
    nextPageToken: "{cursor}"
    fields: "*all"
    # A stored text has only the account id of a mentioned person.
    expand: renderedFields
    includeArchivedProjects: true
    # Without this, Jira leaves out a field that it fails to load.
    failFast: true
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
    - id = {id.eq}
    - id IN ({id.in})
  patterns: {id: "[1-9][0-9]{0,17}"}
response:
  max_results: none
  rows: issues
  omits_empty_rows: false
  attachments: fields.attachment
  time_format: 2006-01-02T15:04:05Z0700
  errors:
    # With an expired or wrong token, Jira searches as an anonymous user and answers 200.
    - {path: "header:X-Seraph-LoginReason", contains: failed, detail: "access denied; check the source's credentials"}
    - {path: "header:X-Seraph-LoginReason", contains: denied, detail: "access denied; check the source's credentials"}
    - {path: warnings, detail: "Jira attached warnings, which can mean a truncated result"}
    - {path: errorMessages, detail: Jira reported an error}
    - {status: 400, path: "header:X-Seraph-LoginReason", contains: failed, detail: "access denied; check the source's credentials"}
    - {status: 400, path: "header:X-Seraph-LoginReason", contains: denied, detail: "access denied; check the source's credentials"}
    # Jira refuses a value that the site lacks. Each rule names the pushed value, so such a value in the scope stays a failure.
    - {status: 400, path: errorMessages.0, contains: "'{id.eq}' does not exist for the field 'id'", is_end: true}
    - {status: 400, path: errorMessages.0, contains: "'{project.eq}' does not exist for the field 'project'", is_end: true}
    - {status: 400, path: errorMessages.0, contains: "'{status.eq}' does not exist for the field 'status'", is_end: true}
    - {status: 400, path: errorMessages, contains: token, code: cursor_expired, detail: Jira refused the page token}
    - status: 404
      detail: >-
        no such endpoint; check url. This preset reads Jira Cloud: Jira Data Center and Server have /rest/api/2/search instead,
        with paging.type offset
    - {status: 410, detail: Jira has removed this endpoint}
  unsearchable: {objects of Assets: fields|@jira_has_assets}
  unknown_addresses:
    author: fields.reporter|@jira_lacks_address
    assignee: fields.assignee|@jira_lacks_address
    creator: fields.creator|@jira_lacks_address
    comment_author: "[comments.#.author,worklogs.#.author]|@flatten|@jira_lacks_address"
  fields:
    subject: fields.summary
    text: fields.description
    project: fields.project.key
    tracker: fields.issuetype.name
    status: fields.status.name
    priority: fields.priority.name
    author: fields.reporter|@jira_parties
    assignee: fields.assignee|@jira_parties
    label: fields.labels
    creator: fields.creator|@jira_parties
    environment: fields.environment
    custom_text: ["fields|@jira_custom_values"]
    mention: ["renderedFields|@jira_mentions"]
    other_text: [fields.components.#.name, fields.versions.#.name, fields.fixVersions.#.name, fields.resolution.name, fields.security.name]
    time: fields.created
    updated: fields.updated
details:
  comments:
    path: /rest/api/2/issue/{row.id}/comment
    query: {startAt: "{offset}", maxResults: 5000, expand: renderedBody}
    # A search result holds a limited number of comments.
    embedded: fields.comment
    rows: comments
    total: total
    fields:
      comment_text: comments.#.body
      comment_author: comments.#.author|@jira_parties
      mention: ["comments.#.renderedBody|@jira_mentions"]
  worklog:
    path: /rest/api/2/issue/{row.id}/worklog
    query: {startAt: "{offset}", maxResults: 5000}
    embedded: fields.worklog
    if: fields.worklog.total
    rows: worklogs
    total: total
    fields: {comment_text: worklogs.#.comment, comment_author: worklogs.#.author|@jira_parties}
    unsearchable: {names mentioned in work logs: 'worklogs.#(comment%"*[~*")'}
attachments:
  path: /rest/api/2/attachment/content/{attachment.id}
  query: {redirect: false}
  name: filename
  media_type: mimeType
  size: size
content: {path: "/rest/api/2/issue/{row.id}", query: {expand: changelog}, file_name: "issue-{row.id}.json"}
checks:
  hidden_issues:
    message: >-
      Jira hides archived issues, and the issues and comments that a security level or a role restricts, without notice;
      they are not searched
participants: [author, assignee, comment_author, creator]
fields:
  creator: {type: keyword}
  mention: {type: text}
  environment: {type: text}
  custom_text: {type: text}
  other_text: {type: text}
  comment_text: {type: text}
  comment_author: {type: keyword}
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
