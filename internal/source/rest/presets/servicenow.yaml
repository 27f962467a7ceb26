# Records of one ServiceNow task table. Written from the API documentation; not run against the live service.
name: servicenow
type: rest
max_page_size: 500
max_cursor_bytes: 16
variables: {table: incident, scope: ""}
request:
  path: /api/now/table/{table}
  query:
    sysparm_query: "{filter}"
    sysparm_limit: "{limit}"
    sysparm_offset: "{offset}"
    sysparm_fields: sys_id,number,short_description,description,state,priority,opened_by.user_name,assigned_to.user_name,sys_created_on,sys_updated_on
    # Stored values have times in UTC; display values have them in the account's zone.
    sysparm_display_value: false
    sysparm_exclude_reference_link: true
# The limit applies before access control, so only the absence of a next link is the end.
paging: {type: keyset, key_type: string, next: "header:Link", link_parameter: sysparm_offset}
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
    - ORDERBYsys_id
response:
  rows: result
  id: sys_id
  time_format: 2006-01-02 15:04:05
  total: header:X-Total-Count
  total_is_estimate: true
  # Access rules can blank a row to {}.
  skip_empty_rows: true
  errors:
    - {path: error, code: unreachable, detail: ServiceNow cancelled the transaction}
  fields:
    subject: short_description
    text: description
    status: state
    author: opened_by\.user_name
    assignee: assigned_to\.user_name
    time: sys_created_on
    updated: sys_updated_on
fields:
  number: {type: keyword}
  subject: {type: text}
  text: {type: text}
  status: {type: keyword}
  priority: {type: keyword}
  author: {type: keyword}
  assignee: {type: keyword}
  time: {type: time, pushdown: inexact}
  updated: {type: time, pushdown: inexact}
