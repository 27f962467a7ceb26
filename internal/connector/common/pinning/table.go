package pinning

import "github.com/fedsearch/fedsearch/internal/query"

// The tables list the pinned settings, and then the harmless ones. A rule also applies to the settings under its path.

var commonRuleByPath = map[string]rule{
	"constants":     pinForFieldInKey,
	"aliases":       pinForFieldInKey,
	"name":          ignorePinnedByPlan,
	"type":          ignorePinnedByPlan,
	"fields":        ignorePinnedByPlan,
	"participants":  ignorePinnedByPlan,
	"sortable":      ignorePinnedByPlan,
	"max_page_size": ignorePinnedByPlan,
	"loop_guard":    ignorePinnedByPlan,

	"max_cursor_bytes": ignoreHarmless,
	"max_row_bytes":    ignorePinnedByPlan,
	"limits":           ignoreHarmless,
	"hedging":          ignoreHarmless,

	"max_empty_replies": ignoreHarmless,
	"null_keys":         ignoreHarmless,
	"read_mode":         ignoreHarmless,
}

var nativeRuleByPath = map[string]rule{
	"cursor_type": ignorePinnedByPlan,
	"ordered_by":  ignorePinnedByPlan,

	"tls":              ignoreHarmless,
	"proxy":            ignoreHarmless,
	"url":              ignoreHarmless,
	"replica_urls":     ignoreHarmless,
	"credentials":      ignoreHarmless,
	"http2":            ignoreHarmless,
	"fixed_page_size":  ignoreHarmless,
	"max_id_bytes":     ignoreHarmless,
	"compression":      ignoreHarmless,
	"count":            ignoreHarmless,
	"projection":       ignoreHarmless,
	"warm_connections": ignoreHarmless,
	"max_connections":  ignoreHarmless,
	// A gateway reports its own settings with each reply, as a source.StreamFormat.
	"keyed":    ignoreHarmless,
	"upstream": ignoreHarmless,
}

var tableRuleByPath = map[string]rule{
	"columns": pinFieldPath,
	// The database and the search_path of dsn are the dataset name.
	"dsn":        ignorePinnedByPlan,
	"table":      ignorePinnedByPlan,
	"id_column":  ignorePinnedByPlan,
	"ordered_by": ignorePinnedByPlan,

	"proxy":        ignoreHarmless,
	"row_security": ignoreHarmless,
}

var ruleByPathByType = map[string]map[string]rule{
	"directory": {
		"path":           ignorePinnedByPlan, // It is the dataset name.
		"max_file_bytes": ignorePinnedByPlan,

		"document_dates": ignoreHarmless,
	},
	"gateway": nativeRuleByPath,
	"native":  nativeRuleByPath,
	"imap": {
		// The folder of url is in the cursor format, and username is the dataset name unless the entry lists mailboxes.
		"url":           ignorePinnedByPlan,
		"username":      ignorePinnedByPlan,
		"time_source":   ignorePinnedByPlan,
		"server_search": ignorePinnedByPlan,

		"tls":                      ignoreHarmless,
		"proxy":                    ignoreHarmless,
		"password":                 ignoreHarmless,
		"password_file":            ignoreHarmless,
		"oauth2":                   ignoreHarmless,
		"trust_server_dates":       ignoreHarmless,
		"max_daily_download_bytes": ignoreHarmless,
		"search_window":            ignoreHarmless,
		"max_attachment_bytes":     ignorePinnedByPlan,
		// A cursor names its mailbox and its folder, so others may come and go.
		"mailboxes":        ignoreHarmless,
		"mailboxes_file":   ignoreHarmless,
		"mailboxes_prefix": ignoreHarmless,
		"exclude_folders":  ignoreHarmless,
	},
	"opensearch": {
		"paths":      pinFieldPath,
		"index":      ignorePinnedByPlan,
		"id_field":   ignorePinnedByPlan,
		"ordered_by": ignorePinnedByPlan,

		"tls":              ignoreHarmless,
		"proxy":            ignoreHarmless,
		"url":              ignoreHarmless,
		"credentials":      ignoreHarmless,
		"aws":              ignoreHarmless,
		"regexp_queries":   ignoreHarmless,
		"source_filtering": ignoreHarmless,
	},
	"mysql":    tableRuleByPath,
	"postgres": tableRuleByPath,
	"rest": {
		"preset":                pinForAllStreams,
		"request.method":        pinUnlessDefault("GET"),
		"response.value_member": pinForAllStreams,
		"paging.next":           pinForAllStreams,
		"paging.link_parameter": pinForAllStreams,
		"response.rows":         pinUnlessDefault("@this"),
		"response.id":           pinUnlessDefault("id"),
		"paging.first_page":     pinUnlessDefault("1"),
		"paging.key_type":       pinUnlessDefault("integer"),
		"url":                   pinURLParameters,
		"request.query":         pinParameter,
		"request.body":          pinParameter,
		"filter.clauses":        pinParameter,
		"request.headers":       pinHeader,
		"orders":                pinForTimeOrders,
		"response.fields":       pinForFieldInKey,
		"response.html_fields":  pinForFieldInValue,
		"response.time_format":  pinForTimeValues,
		"details":               pinDetail,
		"supplement":            pinSupplement,
		"attachments":           pinForAttachments,
		"response.attachments":  pinForAttachments,
		"response.unsearchable": pinForFields(query.UnsearchablePartsField),
		"filter.syntax":         pinForAnyPushdown,
		"filter.separator":      pinForAnyPushdown,
		"filter.patterns":       pinForPushdownInKey,
		"filter.time_format":    pinForTimePushdown,
		"filter.time_margin":    pinForTimePushdown,
		"partitions.list.id":    pinForAllStreams,
		"partitions.list.names": pinForAllStreams,
		"scope_id":              ignorePinnedByPlan,
		"variables":             ignorePinnedByPlan,
		"request.path":          ignorePinnedByPlan,
		"paging.type":           ignorePinnedByPlan,
		"paging.key":            ignorePinnedByPlan,
		"ordered_by":            ignorePinnedByPlan,
		"partitions.variable":   ignorePinnedByPlan,
		"partitions.field":      ignorePinnedByPlan,

		"tls":                        ignoreHarmless,
		"proxy":                      ignoreHarmless,
		"credentials":                ignoreHarmless,
		"request.credentials_check":  ignoreHarmless,
		"request.pipeline_depth":     ignoreHarmless,
		"response.total":             ignoreHarmless,
		"response.total_is_estimate": ignoreHarmless,
		"response.max_results":       ignoreHarmless,
		"response.skip_empty_rows":   ignoreHarmless,
		"response.omits_empty_rows":  ignoreHarmless,
		"response.max_bytes":         ignoreHarmless,
		"response.errors":            ignoreHarmless,
		"response.required_fields":   ignoreHarmless,
		"paging.end":                 ignoreHarmless,
		"paging.has_more":            ignoreHarmless,
		"paging.is_last":             ignoreHarmless,
		"paging.max_empty_page_size": ignoreHarmless,
		"paging.variable_limit":      ignoreHarmless,
		"max_id_bytes":               ignoreHarmless,
		"orders_ties_by_id":          ignoreHarmless,
		"response.unknown_addresses": ignoreHarmless,
		"not_searched":               ignoreHarmless,
		"required_members":           ignoreHarmless,
		"record":                     ignoreHarmless,
		"content":                    ignoreHarmless,
		"checks":                     ignoreHarmless,
		"description":                ignoreHarmless,
		"paging.may_deny_ranges":     ignoreHarmless,
		// Its rows have a key, so a unit may come and go.
		"units": ignoreHarmless,
		// A cursor names its partition, so others may come and go.
		"partitions.absent":              ignoreHarmless,
		"partitions.limits":              ignoreHarmless,
		"partitions.list.empty_if":       ignoreHarmless,
		"partitions.list.path":           ignoreHarmless,
		"partitions.list.query":          ignoreHarmless,
		"partitions.list.rows":           ignoreHarmless,
		"partitions.list.served_if":      ignoreHarmless,
		"partitions.list.next":           ignoreHarmless,
		"partitions.list.link_parameter": ignoreHarmless,
	},
	"s3": {
		// The bucket of url is the dataset name.
		"url":    ignorePinnedByPlan,
		"prefix": ignorePinnedByPlan,

		"tls":            ignoreHarmless,
		"proxy":          ignoreHarmless,
		"credentials":    ignoreHarmless,
		"region":         ignoreHarmless,
		"max_file_bytes": ignorePinnedByPlan,
		"requester_pays": ignoreHarmless,
		"document_dates": ignoreHarmless, // It changes which objects match, and no position.
	},
}
