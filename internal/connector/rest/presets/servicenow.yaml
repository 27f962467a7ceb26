# Records of one ServiceNow task table. Written from the API documentation; not run against the live service.
name: servicenow
type: rest
max_page_size: 500
max_cursor_bytes: 16
variables: {table: incident, scope: ""}
description:
  - the records of the ServiceNow table {table} that match {scope}, with their comments and work notes, that the account may read
  - the records of the ServiceNow table {table}, with their comments and work notes, that the account may read
not_searched: attachments, archived records, related lists, catalog variables, the emails and earlier values in the activity stream, and encrypted columns whose key the account lacks
required_members: sys_id,number,short_description,description,state,priority,opened_by.user_name,assigned_to.user_name,sys_created_on,sys_updated_on,comments,work_notes
null_keys: none
request:
  credentials_check: none
  path: /api/now/table/{table}
  query:
    sysparm_query: "{filter}"
    sysparm_limit: "{limit}"
    sysparm_offset: "{offset}"
    # ServiceNow ignores a name that the table lacks.
    sysparm_fields: "sys_id,number,short_description,description,state,priority,opened_by.user_name,assigned_to.user_name,sys_created_on,sys_updated_on,comments,work_notes,\
      caller_id.user_name,caller_id.email,caller_id.name,opened_for.user_name,opened_for.email,opened_for.name,\
      requested_for.user_name,requested_for.email,requested_for.name,requested_by.user_name,requested_by.email,requested_by.name,\
      resolved_by.user_name,resolved_by.email,resolved_by.name,closed_by.user_name,closed_by.email,closed_by.name,\
      opened_by.email,opened_by.name,assigned_to.email,assigned_to.name,\
      sys_created_by,sys_updated_by,watch_list,work_notes_list,additional_assignee_list"
    # Stored values have times in UTC. Only display values have the labels of choices, and the text of journals.
    sysparm_display_value: all
    sysparm_exclude_reference_link: true
# The limit applies before access control, so only the absence of a next link is the end.
# An account without query_range access gets no rows for a range, and no error.
paging: {type: keyset, key_type: string, next: "header:Link", link_parameter: sysparm_offset, max_empty_page_size: 10000, may_deny_ranges: true}
filter:
  syntax: servicenow
  separator: ^
  time_format: 2006-01-02 15:04:05
  # Literals have no zone, and may be read in the account's.
  time_margin: 24h
  clauses:
    - "{scope}"
    - sys_id>{key}
    - sys_created_on>={time.from}
    - sys_created_on<{time.to}
    - sys_updated_on>={updated.from}
    - sys_updated_on<{updated.to}
    - number={number.eq}
    - sys_id={id.eq}
    - sys_idIN{id.in}
    - ORDERBYsys_id
response:
  max_results: none
  rows: result
  omits_empty_rows: false
  id: sys_id
  time_format: 2006-01-02 15:04:05
  total: header:X-Total-Count
  total_is_estimate: true
  # Access rules can blank a row to {}.
  skip_empty_rows: true
  value_member: value
  # Access rules can also remove single fields.
  required_fields: [number, subject, text, status, priority, time, updated, comment_text, work_notes]
  errors:
    - {path: error, code: unreachable, detail: ServiceNow cancelled the transaction}
  fields:
    subject: short_description
    text: description
    status: [state.display_value, state]
    priority: [priority.display_value, priority]
    comment_text: comments.display_value
    work_notes: work_notes.display_value
    author: opened_by\.user_name
    assignee: assigned_to\.user_name
    other_parties: [
      caller_id\.user_name, caller_id\.email, caller_id\.name, opened_for\.user_name, opened_for\.email, opened_for\.name,
      requested_for\.user_name, requested_for\.email, requested_for\.name, requested_by\.user_name, requested_by\.email, requested_by\.name,
      resolved_by\.user_name, resolved_by\.email, resolved_by\.name, closed_by\.user_name, closed_by\.email, closed_by\.name,
      opened_by\.email, opened_by\.name, assigned_to\.email, assigned_to\.name,
      sys_created_by, sys_updated_by, watch_list.display_value, work_notes_list.display_value, additional_assignee_list.display_value]
    time: sys_created_on
    updated: sys_updated_on
# A list has either all columns or those of sysparm_fields, and only the latter can name a user_name.
supplement:
  path: /api/now/table/{table}
  query: {sysparm_query: "sys_idIN{row.ids}", sysparm_limit: 50, sysparm_display_value: all, sysparm_exclude_reference_link: true}
  fields:
    other_text: ["@display_values:sys_id,short_description,description,comments,work_notes,comments_and_work_notes,sys_created_on,sys_updated_on"]
content:
  path: /api/now/table/{table}/{row.id}
  query: {sysparm_display_value: all}
  file_name: "{table}-{row.id}.json"
checks:
  attachments:
    message: the attachments of ServiceNow records are not searched
  archive:
    request: {path: "/api/now/table/ar_{table}", query: {sysparm_fields: sys_id, sysparm_limit: 1}}
    when: {path: result}
    message: "the table ar_{table} has records that an archive rule has moved; add a source with variables.table: ar_{table}"
  encryption:
    message: a column that is encrypted with a key which the account lacks is not searched, and no reply shows that
  scope:
    if: scope
    message: >-
      ServiceNow ignores a condition of {scope} that it cannot apply. Searches test its columns, but not its variables, related lists
      and operators, so compare the hit count with that of a list in ServiceNow
  blanked_description:
    request:
      path: /api/now/table/{table}
      query: {sysparm_query: descriptionISNOTEMPTY, sysparm_fields: description, sysparm_limit: 100}
    when: {path: 'result.#(description=="")'}
    message: access rules blank the description of records for this account, so searches miss their text
    is_fault: true
participants: [author, assignee, other_parties]
fields:
  other_parties: {type: keyword}
  other_text: {type: text}
  comment_text: {type: text}
  work_notes: {type: text}
  number: {type: keyword}
  subject: {type: text}
  text: {type: text}
  status: {type: keyword}
  priority: {type: keyword}
  author: {type: keyword}
  assignee: {type: keyword}
  time: {type: time, pushdown: inexact}
  updated: {type: time, pushdown: inexact}
