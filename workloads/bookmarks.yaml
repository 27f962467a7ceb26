description: >
  Bookmarks of pages whose filter keeps 1 row in 500 are opened again; source pages of 100.
  Target: one round trip and at most 100 source rows a page.
federation:
  defaults: {field_pushdown: {text: none}, max_page_size: 100}
engines: {count: 4, cores: 4}
groups:
  - name: bookmarks
    mode: bookmarks
    walks: 16
    start_page: 10
    # Each time bound starts at other rows, so the walks do not all request the same few pages.
    queries: &queries {"text:zebra time>=2022-01-01": 1, "text:zebra time>=2023-01-01": 1, "text:zebra time>=2024-01-01": 1, "text:zebra time>=2025-01-01": 1}
  - {name: newest, mode: bookmarks, order: newest, walks: 8, start_page: 10, queries: *queries}
