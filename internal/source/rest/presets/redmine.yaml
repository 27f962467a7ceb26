# Issues of Redmine. Tested against Redmine 5.0.
name: redmine
type: rest
max_page_size: 100
max_cursor_bytes: 4
variables: {project: ""}
request:
  path: /issues.json
  # With a wrong key, Redmine returns the public issues unless it requires a login.
  credentials_check: /users/current.json
  query:
    # Without this, Redmine returns only open issues.
    status_id: "*"
    project_id: "{project}"
    sort: "{order}"
    limit: "{limit}"
    offset: "{offset}"
    # Redmine has no strict comparison.
    issue_id: ">={next_key}"
    created_on: ["><{time.from}|{time.to}", ">={time.from}", "<={time.to}"]
    updated_on: ["><{updated.from}|{updated.to}", ">={updated.from}", "<={updated.to}"]
    closed_on: ["><{closed.from}|{closed.to}", ">={closed.from}", "<={closed.to}"]
paging: {type: keyset}
orders:
  source: id
  oldest: created_on,id
  newest: created_on:desc,id:desc
response:
  rows: issues
  total: total_count
  fields:
    text: description
    project: project.name
    tracker: tracker.name
    status: status.name
    priority: priority.name
    author: author.name
    assignee: assigned_to.name
    time: created_on
    updated: updated_on
    closed: closed_on
fields:
  subject: {type: text}
  text: {type: text}
  project: {type: keyword}
  tracker: {type: keyword}
  status: {type: keyword}
  priority: {type: keyword}
  author: {type: keyword}
  assignee: {type: keyword}
  estimated_hours: {type: number}
  time: {type: time, pushdown: inexact}
  updated: {type: time, pushdown: inexact}
  closed: {type: time, pushdown: inexact}
