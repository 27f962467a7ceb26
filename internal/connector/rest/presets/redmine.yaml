# Issues of Redmine. Tested against Redmine 5.0.
name: redmine
type: rest
max_page_size: 100
max_cursor_bytes: 4
variables: {project: ""}
description:
  - the issues of the Redmine project {project}, with their notes, that the account may view
  - the issues of all Redmine projects that are not archived, with their notes, that the account may view
ordered_by: id
not_searched: earlier values of changed fields, time entries, associated revisions, watchers, and the subjects of subtasks and related issues
null_keys: none
request:
  path: /issues.json
  # With a wrong key, Redmine returns the public issues unless it requires a login.
  credentials_check: /users/current.json
  query:
    # Without this, Redmine returns only open issues.
    status_id: "*"
    project_id: "{project}"
    include: attachments
    sort: "{order}"
    limit: "{limit}"
    offset: "{offset}"
    # Redmine has no strict comparison.
    issue_id: [">={next_key}", "{id.eq}", "{id.in}"]
    created_on: ["><{time.from}|{time.to}", ">={time.from}", "<={time.to}"]
    updated_on: ["><{updated.from}|{updated.to}", ">={updated.from}", "<={updated.to}"]
    closed_on: ["><{closed.from}|{closed.to}", ">={closed.from}", "<={closed.to}"]
paging: {type: keyset}
orders:
  source: id
  oldest: created_on,id
  newest: created_on:desc,id:desc
filter:
  patterns: {id: "[1-9][0-9]{0,8}"}
  # Redmine stores and compares local times, of which one hour occurs twice when daylight saving time ends.
  time_margin: 1h
response:
  max_results: none
  rows: issues
  omits_empty_rows: false
  total: total_count
  attachments: attachments
  errors:
    - {status: 403, detail: "access denied; the project is archived, the account may not view its issues, or the REST API is off"}
    - {status: 404, detail: "no such Redmine project or address; check variables.project and url"}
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
    attachment_description: [attachments.#.description]
    other_text: [category.name, fixed_version.name]
    custom_text: [custom_fields.#.value]
  # The API gives only an id for a key/value list, a file, a user or a version, and does not give the format of a field.
  unsearchable: {custom fields that may hold ids: "custom_fields.#.value|@flatten|@positive_integers"}
details:
  comments:
    path: /issues/{row.id}.json
    query: {include: journals}
    # Before version 5.0, Redmine ignores the filter on notes, and so selects every issue.
    select: {path: /issues.json, query: {issue_id: "{row.ids}", status_id: "*", notes: "*", limit: 100}}
    rows: issue.journals
    fields:
      comment_text: issue.journals.#.notes
      comment_author: issue.journals.#(notes>"")#.user.name
attachments: {path: "/attachments/download/{attachment.id}", name: filename, media_type: content_type, size: filesize}
content:
  path: /issues/{row.id}.json
  query: {include: "journals,attachments,relations,children,watchers"}
  file_name: issue-{row.id}.json
checks:
  archived_projects:
    message: >-
      Redmine's API hides archived projects, and the issues of a project whose issue tracking is off, from every account,
      so they are not searched; unarchive and close those that must be
  rights:
    request: {path: /users/current.json}
    when: {path: user.admin, equals: "false"}
    message: >-
      the account is not an administrator, so private projects, issues and notes are searched only where its roles show them
participants: [author, assignee, comment_author]
fields:
  other_text: {type: text}
  comment_text: {type: text}
  comment_author: {type: keyword}
  attachment_description: {type: text}
  custom_text: {type: text}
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
