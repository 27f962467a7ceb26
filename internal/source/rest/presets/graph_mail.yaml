# Messages of one mailbox in Microsoft Graph. Written from the API documentation; not run against the live service.
name: graph_mail
type: rest
url: https://graph.microsoft.com
# Graph allows 1,000, but large pages with bodies end in HTTP status 504.
max_page_size: 50
request:
  path: /v1.0/users/{mailbox}/messages
  headers:
    # An immutable id survives a move to another folder.
    Prefer: outlook.body-content-type="text", IdType="ImmutableId"
  query:
    $select: subject,body,from,toRecipients,ccRecipients,internetMessageId,receivedDateTime
    $filter: "{filter}"
    $orderby: receivedDateTime {order}
    $top: "{limit}"
    $skip: "{offset}"
    $count: "{count}"
# A stored $skip shifts when mail arrives or is deleted, so it only passes messages with the time of the last row.
paging: {type: time, next: \@odata\.nextLink, link_parameter: $skip}
orders: {source: asc, oldest: asc, newest: desc}
filter:
  syntax: odata
  separator: " and "
  clauses:
    # The property of $orderby must lead $filter, or Graph answers InefficientFilter.
    - receivedDateTime ge 1900-01-01T00:00:00Z
    - receivedDateTime ge {time.from}
    - receivedDateTime lt {time.to}
    - from/emailAddress/address eq {from.eq}
    - internetMessageId eq {message_id.eq}
response:
  rows: value
  total: \@odata\.count
  total_is_estimate: true
  errors:
    - {path: error, detail: Graph reported an error}
  fields:
    text: body.content
    from: from.emailAddress.address
    to: toRecipients.#.emailAddress.address
    cc: ccRecipients.#.emailAddress.address
    message_id: internetMessageId
    time: receivedDateTime
fields:
  subject: {type: text}
  text: {type: text}
  from: {type: keyword}
  to: {type: keyword}
  cc: {type: keyword}
  message_id: {type: keyword}
  time: {type: time, pushdown: inexact}
