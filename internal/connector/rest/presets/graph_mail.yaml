# Messages of mailboxes in Microsoft Graph. Written from the API documentation; not run against the live service.
name: graph_mail
type: rest
url: https://graph.microsoft.com
# Graph allows 1,000, but large pages with bodies end in HTTP status 504.
max_page_size: 50
description: the messages of the mailboxes {mailbox}, without archive mailboxes and Recoverable Items,
required_members:
  subject,body,from,sender,replyTo,toRecipients,ccRecipients,bccRecipients,internetMessageId,internetMessageHeaders,receivedDateTime,hasAttachments
null_keys: none
request:
  credentials_check: none
  path: /v1.0/users/{mailbox}/messages
  # Graph serves 4 requests at once for one application and mailbox.
  pipeline_depth: 4
  headers:
    # An immutable id survives a move to another folder.
    Prefer: outlook.body-content-type="text", IdType="ImmutableId"
  query:
    $select: &properties
      subject,body,from,sender,replyTo,toRecipients,ccRecipients,bccRecipients,internetMessageId,internetMessageHeaders,receivedDateTime,hasAttachments,categories,microsoft.graph.eventMessage/location
    # hasAttachments is false for a message whose attachments are all inline.
    $expand: &expansion attachments($select=id,name,contentType,size)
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
  max_results: none
  rows: value
  omits_empty_rows: false
  total: \@odata\.count
  total_is_estimate: true
  errors:
    - {path: error, detail: Graph reported an error}
    - {status: 404, detail: "the mailbox {mailbox} does not exist, is inactive or is hosted on-premises; check variables.mailbox"}
  unknown_addresses:
    from: from|@graph_lacks_address
    to: toRecipients|@graph_lacks_address
    cc: ccRecipients|@graph_lacks_address
    bcc: bccRecipients|@graph_lacks_address
    sender: sender|@graph_lacks_address
    reply_to: replyTo|@graph_lacks_address
  fields:
    text: body.content
    from: from.emailAddress.address
    to: toRecipients.#.emailAddress.address
    cc: ccRecipients.#.emailAddress.address
    bcc: [bccRecipients.#.emailAddress.address]
    sender: sender.emailAddress.address
    reply_to: [replyTo.#.emailAddress.address]
    from_name: from.emailAddress.name
    to_name: [toRecipients.#.emailAddress.name]
    cc_name: [ccRecipients.#.emailAddress.name]
    bcc_name: [bccRecipients.#.emailAddress.name]
    sender_name: sender.emailAddress.name
    reply_to_name: [replyTo.#.emailAddress.name]
    other_parties: "@graph_parties.other_parties"
    other_parties_name: "@graph_parties.other_parties_name"
    message_id: internetMessageId
    categories: [categories]
    # Only an invitation, a cancellation or a response has a location.
    location: [location.displayName, location.address.@values]
    time: receivedDateTime
details:
  attachments:
    path: /v1.0/users/{mailbox}/messages/{row.id}/attachments
    query: {$select: "id,name,contentType,size"}
    # An expanded collection that has a next link is incomplete.
    embedded: '[@this].#(attachments@odata\.nextLink==~null).{"value":attachments}'
    if: '[attachments@odata\.nextLink,hasAttachments].#(!=~null)'
    rows: value
    attachments: value
    unsearchable: {further attachments: \@odata\.nextLink}
attachments: {path: "/v1.0/users/{mailbox}/messages/{row.id}/attachments/{attachment.id}/$value", media_type: contentType, size: size}
record: {path: "/v1.0/users/{mailbox}/messages/{row.id}", query: {$select: *properties, $expand: *expansion}}
content: {path: "/v1.0/users/{mailbox}/messages/{row.id}/$value", media_type: message/rfc822, file_name: message.eml}
partitions:
  variable: mailbox
  field: custodian
  list:
    path: /v1.0/users
    query: {$select: "id,mail,userPrincipalName,displayName,userType,assignedLicenses,onPremisesSyncEnabled", $top: 999, $skiptoken: "{cursor}"}
    rows: value
    names: [mail, userPrincipalName, displayName]
    served_if: [mail, assignedLicenses, "[@this].#(onPremisesSyncEnabled==~false)"]
    # A guest has an address in another organization. A shared mailbox has no licence, so that shows nothing.
    empty_if: ['[@this].#(userType=="Guest")', "[@this].#(mail==~false)"]
    next: \@odata\.nextLink
    link_parameter: $skiptoken
  # Graph applies these to each pair of an application and a mailbox.
  limits: {max_concurrency: 4, max_requests: 10000, period: 10m}
  absent:
    # Graph gives one code for all of these causes.
    - {status: 404, path: error.code, equals: MailboxNotEnabledForRESTAPI, unsearchable: &unserved "hosted on-premises, inactive or unlicensed"}
    - {status: 404, path: error.code, equals: MailboxNotSupportedForRESTAPI, unsearchable: *unserved}
    - {status: 404, path: error.code, contains: MailboxNotHostedInExchangeOnline, unsearchable: *unserved}
    - {status: 404, path: error.code, equals: ErrorInvalidUser}
    - {status: 404, path: error.code, equals: ResourceNotFound}
checks:
  archive_mailboxes:
    message: >-
      Graph does not list the messages of archive mailboxes (In-Place Archive) or of Recoverable Items, so they are not searched
participants: [other_parties, other_parties_name]
fields:
  categories: {type: text}
  location: {type: text}
  other_parties: {type: keyword}
  other_parties_name: {type: text}
  bcc: {type: keyword}
  sender: {type: keyword}
  reply_to: {type: keyword}
  from_name: {type: text}
  to_name: {type: text}
  cc_name: {type: text}
  bcc_name: {type: text}
  sender_name: {type: text}
  reply_to_name: {type: text}
  subject: {type: text}
  text: {type: text}
  from: {type: keyword}
  to: {type: keyword}
  cc: {type: keyword}
  message_id: {type: keyword}
  time: {type: time, pushdown: inexact}
