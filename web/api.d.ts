// The JSON bodies that the page exchanges with the server. The Go package api defines them.

declare namespace Api {
  type Order = "interleave" | "newest" | "oldest";

  interface SearchRequest {
    query?: string;
    sources?: string[];
    order?: Order;
    start_time?: string;
    read_mode?: "sequential";
    page_token?: string;
    page_size?: number;
    allow_incomplete?: boolean;
    drop_sources?: string[];
    restart_sources?: string[];
    profile?: boolean;
    terms?: string[];
  }

  interface Row {
    source: string;
    id: string;
    fields: Record<string, unknown>;
    late?: boolean;
    may_repeat?: boolean;
  }

  interface SourceFailure {
    source: string;
    code: string;
    detail: string;
    result_cap?: boolean;
    /** Set if a notice covers several sources. */
    sources?: string[];
  }

  interface UnreadRows {
    counts_by_reason: Record<string, number>;
    unknown_sources: string[];
  }

  interface SourceProfile {
    source: string;
    requests: number;
    round_trips: number;
    rows: number;
    bytes: number;
    queue_ms: number;
    connect_ms: number;
    wait_ms: number;
    start_ms: number;
    route: "direct" | "owner";
  }

  interface Profile {
    duration_ms: number;
    queue_ms: number;
    cause: string;
    slowest_source?: string;
    sources: SourceProfile[];
  }

  interface SourceHealth {
    source: string;
    status: "ok" | "failing" | "unknown";
    code: string;
    detail?: string;
    latency_ms: number;
  }

  interface PageInfo {
    profile?: Profile;
    page_token: string;
    next_page_token?: string;
    previous_page_token?: string;
    no_previous_reason?: string;
    row_offset: number;
    start_time?: string;
    stop_reason: "page_full" | "end" | "scan_limit" | "size_limit" | "recovering" | "unavailable";
    complete: boolean;
    unavailable_sources: SourceFailure[];
    deferred_sources: string[];
    notices?: SourceFailure[];
    skipped_sources?: SourceFailure[];
    unverified_sources?: string[];
    source_count?: number;
    rows_scanned: number;
  }

  interface Page extends PageInfo {
    rows: Row[];
  }

  interface Problem {
    code: string;
    detail: string;
    sources?: SourceFailure[];
    position?: number;
    lacks_operator?: boolean;
    invalid_terms?: { index: number; term: string; detail: string; position?: number }[];
    retry_after_seconds?: number;
    profile?: Profile;
  }

  interface ExportedSource extends SourceExplanation {
    type?: string;
    scope?: string;
    scope_stale?: boolean;
    has_content?: boolean;
    mailboxes?: string[];
  }

  interface ExportSummary {
    unread_rows?: UnreadRows;
    notices?: SourceFailure[];
    sources?: ExportedSource[];
    unverified_sources: string[];
    rows_scanned: number;
  }

  interface ExportLine {
    row?: Row;
    page_token?: string;
    end?: boolean;
    unverified_sources?: string[];
    unread_rows?: UnreadRows;
    scopes?: Record<string, string>;
    summary?: ExportSummary;
    error?: Problem;
  }

  interface Counts {
    count: number;
    counts_by_source: Record<string, number>;
    counts_by_month: Record<string, number>;
    count_without_time: number;
    pending_sources: { source: string; rows_scanned: number; rows_to_scan?: number }[];
    complete: boolean;
    unverified_sources?: string[];
    source_count: number;
    unread_rows?: UnreadRows;
    rows_scanned?: number;
    skipped_sources?: SourceFailure[];
    notices?: SourceFailure[];
    withheld_counts_by_source?: Record<string, number>;
    unavailable_sources?: SourceFailure[];
    counts_by_term?: TermCount[];
    counts_by_term_and_source?: TermCount[];
    counts_by_term_and_custodian?: TermCount[];
    too_many_custodians?: boolean;
  }

  interface TermCount {
    term: string;
    source?: string;
    custodian?: string;
    count: number;
    unique_count: number;
    withheld_count?: number;
  }

  interface Person {
    name: string;
    identifiers: string[];
  }

  type CountLine = (Counts & { page_token?: string; end?: boolean }) | { error: Problem };

  interface SourceInfo {
    name: string;
    type: string;
    sortable: boolean;
    scope?: string;
    scope_stale?: boolean;
    has_content?: boolean;
    fields: Record<string, { type: string; pushdown: string }>;
  }

  interface Term {
    field?: string;
    text: string;
    prefix?: boolean;
    wildcard?: boolean;
    regex?: boolean;
    ignore_accents?: boolean;
  }

  interface SourceExplanation {
    source: string;
    searched: boolean;
    status: string;
    detail?: string;
    pushed_filter?: string;
    engine_filter?: string;
    rows_scanned: number;
    rows_recovered?: number;
    rows_to_recover?: number;
    hits?: { count: number; exact: boolean };
    failure?: SourceFailure;
  }

  interface Explanation {
    query: string;
    order: Order;
    terms: Term[];
    sources: SourceExplanation[];
  }

  interface Session {
    auth_mode: "none" | "oidc";
    user?: string;
    user_id: string;
  }
}
