# Issues and pull requests of one Gitea repository, newest first. Tested against Gitea 1.25.
name: gitea
type: rest
# Gitea clamps the limit to its setting MAX_RESPONSE_ITEMS without notice.
max_page_size: 50
description: the issues and pull requests of the Gitea repository {owner}/{repository}, with their comments
# A migrated repository has numbers that do not follow the times.
ordered_by: -time
not_searched: earlier versions of edited texts, reactions, tracked time, projects, dependencies, and the branches, commits and files of pull requests
null_keys: none
request:
  credentials_check: none
  path: /api/v1/repos/{owner}/{repository}/issues
  # Each issue with comments takes a request, so most pages need more than the default.
  pipeline_depth: 32
  query:
    state: all
    limit: "{limit}"
    page: "{page}"
    since: "{updated.from}"
    before: "{updated.to}"
paging: {type: page}
response:
  max_results: none
  id: number
  total: header:X-Total-Count
  attachments: assets
  errors:
    - status: 404
      detail: >-
        the Gitea repository {owner}/{repository} does not exist, has no issue tracker, or is hidden from this token;
        check variables.owner, variables.repository and url
  fields:
    subject: title
    text: body
    status: state
    author: user.login
    assignee: assignees.#.login
    # A site can show these names in place of the logins.
    full_name: [user.full_name, assignees.#.full_name]
    label: labels.#.name
    milestone: milestone.title
    time: created_at
    updated: updated_at
    closed: closed_at
    url: html_url
details:
  comments:
    path: /api/v1/repos/{owner}/{repository}/issues/{row.id}/comments
    if: comments
    fields: {comment_text: "#.body", comment_author: "#.user.login", full_name: ["#.user.full_name"]}
    attachments: "#.assets|@flatten"
  reviews:
    path: /api/v1/repos/{owner}/{repository}/pulls/{row.id}/reviews
    query: {limit: 50, page: "{page}"}
    if: pull_request
    total: header:X-Total-Count
    # The total includes the reviews that other users have not submitted.
    total_is_estimate: true
    fields:
      comment_text: "#.body"
      comment_author: '#(state!="REQUEST_REVIEW")#.user.login'
      full_name: ['#(state!="REQUEST_REVIEW")#.user.full_name']
    unsearchable: {comments on lines of code: "#(comments_count>0)"}
  # The list of reviews keeps the first text of each. Without a page number, Gitea returns the whole timeline.
  timeline:
    path: /api/v1/repos/{owner}/{repository}/issues/{row.id}/timeline
    if: pull_request
    fields:
      comment_text: ['#(type=="review")#.body', '#(type=="dismiss_review")#.body']
      comment_author: '#(type=="dismiss_review")#|#(body!="")#.user.login'
    attachment_lists: {path: "/api/v1/repos/{owner}/{repository}/issues/comments/{parent.id}/assets", ids: '#(type=="review")#.id'}
attachments: {path: "/attachments/{attachment.id}", id: uuid, size: size}
record: {path: "/api/v1/repos/{owner}/{repository}/issues/{row.id}"}
participants: [author, assignee, comment_author, full_name]
fields:
  comment_text: {type: text}
  full_name: {type: keyword}
  comment_author: {type: keyword}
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
