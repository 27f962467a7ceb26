# Issues and pull requests of one Gitea repository, newest first. Tested against Gitea 1.25.
name: gitea
type: rest
# Gitea clamps the limit to its setting MAX_RESPONSE_ITEMS without notice.
max_page_size: 50
request:
  path: /api/v1/repos/{owner}/{repository}/issues
  query:
    state: all
    limit: "{limit}"
    page: "{page}"
    since: "{updated.from}"
    before: "{updated.to}"
paging: {type: page}
response:
  id: number
  total: header:X-Total-Count
  fields:
    subject: title
    text: body
    status: state
    author: user.login
    assignee: assignees.#.login
    label: labels.#.name
    milestone: milestone.title
    time: created_at
    updated: updated_at
    closed: closed_at
    url: html_url
fields:
  subject: {type: text}
  text: {type: text}
  status: {type: keyword}
  author: {type: keyword}
  assignee: {type: keyword}
  label: {type: keyword}
  milestone: {type: keyword}
  comments: {type: number}
  time: {type: time}
  updated: {type: time, pushdown: inexact}
  closed: {type: time}
