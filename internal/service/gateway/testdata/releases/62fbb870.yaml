- name: full opaque
  sources:
    - entry: |
        name: cases
        type: rest
        url: http://server.invalid
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", from: "{time.from}", to: "{time.to}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: inexact}, owner: {type: keyword}, author: {type: keyword}}
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 2097174
        sortable: true
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:44609 (scope 858decb4)
            traits: {custodian: 2}
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 20, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ea723975&custodian=b66712fc&time=3e5f30df'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
      copy_count: 60
  rows: a/050 b/050 c/050 d/050 e/050 f/050 g/050 h/050 i/050 j/050 k/050 l/050 m/050 n/050 o/050 p/050 q/050 r/050 s/050 t/050 u/050 v/050 w/050 x/050 y/050 z/050 za/050 zb/050 zc/050 zd/050 ze/050 zf/050 zg/050 zh/050 zi/050 zj/050 zk/050 zl/050 zm/050 zn/050 zo/050 zp/050 zq/050 zr/050 zs/050 zt/050 zu/050 zv/050 zw/050 zx/050 zy/050 zz/050 zza/050 zzb/050 zzc/050 zzd/050 zze/050 zzf/050 zzg/050 zzh/050 a/023 a/096 a/069 a/042 a/015 a/088 a/061 a/034 a/007 b/023 b/096 b/069 b/042 b/015 b/088 b/061 b/034 b/007 c/023 c/096 c/069 c/042 c/015 c/088 c/061 c/034 c/007 d/023 d/096 d/069 d/042 d/015 d/088 d/061 d/034 d/007 e/023 e/096 e/069 e/042 e/015 e/088 e/061 e/034 e/007 f/023 f/096 f/069 f/042 f/015 f/088 f/061 f/034 f/007 g/023 g/096 g/069 g/042 g/015 g/088 g/061 g/034 g/007 h/023 h/096 h/069 h/042 h/015 h/088 h/061 h/034 h/007 i/023 i/096 i/069 i/042 i/015 i/088 i/061 i/034 i/007 j/023 j/096 j/069 j/042 j/015 j/088 j/061 j/034 j/007 k/023 k/096 k/069 k/042 k/015 k/088 k/061 k/034 k/007 l/023 l/096 l/069 l/042 l/015 l/088 l/061 l/034 l/007 m/023 m/096 m/069 m/042 m/015 m/088 m/061 m/034 m/007 n/023 n/096 n/069 n/042 n/015 n/088 n/061 n/034 n/007 o/023 o/096 o/069 o/042 o/015 o/088 o/061 o/034 o/007 p/023 p/096 p/069 p/042 p/015 p/088 p/061 p/034 p/007 q/023 q/096 q/069 q/042 q/015 q/088 q/061 q/034 q/007 r/023 r/096 r/069 r/042 r/015 r/088 r/061 r/034 r/007 s/023 s/096 s/069 s/042 s/015 s/088 s/061 s/034 s/007 t/023 t/096 t/069 t/042 t/015 t/088 t/061 t/034 t/007 u/023 u/096 u/069 u/042 u/015 u/088 u/061 u/034 u/007 v/023 v/096 v/069 v/042 v/015 v/088 v/061 v/034 v/007 w/023 w/096 w/069 w/042 w/015 w/088 w/061 w/034 w/007 x/023 x/096 x/069 x/042 x/015 x/088 x/061 x/034 x/007 y/023 y/096 y/069 y/042 y/015 y/088 y/061 y/034 y/007 z/023 z/096 z/069 z/042 z/015 z/088 z/061 z/034 z/007 za/023 za/096 za/069 za/042 za/015 za/088 za/061 za/034 za/007 zb/023 zb/096 zb/069 zb/042 zb/015 zb/088 zb/061 zb/034 zb/007 zc/023 zc/096 zc/069 zc/042 zc/015 zc/088 zc/061 zc/034 zc/007 zd/023 zd/096 zd/069 zd/042 zd/015 zd/088 zd/061 zd/034 zd/007 ze/023 ze/096 ze/069 ze/042 ze/015 ze/088 ze/061 ze/034 ze/007 zf/023 zf/096 zf/069 zf/042 zf/015 zf/088 zf/061 zf/034 zf/007 zg/023 zg/096 zg/069 zg/042 zg/015 zg/088 zg/061 zg/034 zg/007 zh/023 zh/096 zh/069 zh/042 zh/015 zh/088 zh/061 zh/034 zh/007 zi/023 zi/096 zi/069 zi/042 zi/015 zi/088 zi/061 zi/034 zi/007 zj/023 zj/096 zj/069 zj/042 zj/015 zj/088 zj/061 zj/034 zj/007 zk/023 zk/096 zk/069 zk/042 zk/015 zk/088 zk/061 zk/034 zk/007 zl/023 zl/096 zl/069 zl/042 zl/015 zl/088 zl/061 zl/034 zl/007 zm/023 zm/096 zm/069 zm/042 zm/015 zm/088 zm/061 zm/034 zm/007 zn/023 zn/096 zn/069 zn/042 zn/015 zn/088 zn/061 zn/034 zn/007 zo/023 zo/096 zo/069 zo/042 zo/015 zo/088 zo/061 zo/034 zo/007 zp/023 zp/096 zp/069 zp/042 zp/015 zp/088 zp/061 zp/034 zp/007 zq/023 zq/096 zq/069 zq/042 zq/015 zq/088 zq/061 zq/034 zq/007 zr/023 zr/096 zr/069 zr/042 zr/015 zr/088 zr/061 zr/034 zr/007 zs/023 zs/096 zs/069 zs/042 zs/015 zs/088 zs/061 zs/034 zs/007 zt/023 zt/096 zt/069 zt/042 zt/015 zt/088 zt/061 zt/034 zt/007 zu/023 zu/096 zu/069 zu/042 zu/015 zu/088 zu/061 zu/034 zu/007 zv/023 zv/096 zv/069 zv/042 zv/015 zv/088 zv/061 zv/034 zv/007 zw/023 zw/096 zw/069 zw/042 zw/015 zw/088 zw/061 zw/034 zw/007 zx/023 zx/096 zx/069 zx/042 zx/015 zx/088 zx/061 zx/034 zx/007 zy/023 zy/096 zy/069 zy/042 zy/015 zy/088 zy/061 zy/034 zy/007 zz/023 zz/096 zz/069 zz/042 zz/015 zz/088 zz/061 zz/034 zz/007 zza/023 zza/096 zza/069 zza/042 zza/015 zza/088 zza/061 zza/034 zza/007 zzb/023 zzb/096 zzb/069 zzb/042 zzb/015 zzb/088 zzb/061 zzb/034 zzb/007 zzc/023 zzc/096 zzc/069 zzc/042 zzc/015 zzc/088 zzc/061 zzc/034 zzc/007 zzd/023 zzd/096 zzd/069 zzd/042 zzd/015 zzd/088 zzd/061 zzd/034 zzd/007 zze/023 zze/096 zze/069 zze/042 zze/015 zze/088 zze/061 zze/034 zze/007 zzf/023 zzf/096 zzf/069 zzf/042 zzf/015 zzf/088 zzf/061 zzf/034 zzf/007 zzg/023 zzg/096 zzg/069 zzg/042 zzg/015 zzg/088 zzg/061 zzg/034 zzg/007 zzh/023 zzh/096 zzh/069 zzh/042 zzh/015 zzh/088 zzh/061 zzh/034 zzh/007 a/080 a/053 a/026 a/099 a/072 a/045 a/018 a/091 a/064 a/037 b/080 b/053 b/026 b/099 b/072 b/045 b/018 b/091 b/064 b/037 c/080 c/053 c/026 c/099 c/072 c/045 c/018 c/091 c/064 c/037 d/080 d/053 d/026 d/099 d/072 d/045 d/018 d/091 d/064 d/037 e/080 e/053 e/026 e/099 e/072 e/045 e/018 e/091 e/064 e/037 f/080 f/053 f/026 f/099 f/072 f/045 f/018 f/091 f/064 f/037 g/080 g/053 g/026 g/099 g/072 g/045 g/018 g/091 g/064 g/037 h/080 h/053 h/026 h/099 h/072 h/045 h/018 h/091 h/064 h/037 i/080 i/053 i/026 i/099 i/072 i/045 i/018 i/091 i/064 i/037 j/080 j/053 j/026 j/099 j/072 j/045 j/018 j/091 j/064 j/037 k/080 k/053 k/026 k/099 k/072 k/045 k/018 k/091 k/064 k/037 l/080 l/053 l/026 l/099 l/072 l/045 l/018 l/091 l/064 l/037 m/080 m/053 m/026 m/099 m/072 m/045 m/018 m/091 m/064 m/037 n/080 n/053 n/026 n/099 n/072 n/045 n/018 n/091 n/064 n/037 o/080 o/053 o/026 o/099 o/072 o/045 o/018 o/091 o/064 o/037 p/080 p/053 p/026 p/099 p/072 p/045 p/018 p/091 p/064 p/037 q/080 q/053 q/026 q/099 q/072 q/045 q/018 q/091 q/064 q/037 r/080 r/053 r/026 r/099 r/072 r/045 r/018 r/091 r/064 r/037 s/080 s/053 s/026 s/099 s/072 s/045 s/018 s/091 s/064 s/037 t/080 t/053 t/026 t/099 t/072 t/045 t/018 t/091 t/064 t/037 u/080 u/053 u/026 u/099 u/072 u/045 u/018 u/091 u/064 u/037 v/080 v/053 v/026 v/099 v/072 v/045 v/018 v/091 v/064 v/037 w/080 w/053 w/026 w/099 w/072 w/045 w/018 w/091 w/064 w/037 x/080 x/053 x/026 x/099 x/072 x/045 x/018 x/091 x/064 x/037 y/080 y/053 y/026 y/099 y/072 y/045 y/018 y/091 y/064 y/037 z/080 z/053 z/026 z/099 z/072 z/045 z/018 z/091 z/064 z/037 za/080 za/053 za/026 za/099 za/072 za/045 za/018 za/091 za/064 za/037 zb/080 zb/053 zb/026 zb/099 zb/072 zb/045 zb/018 zb/091 zb/064 zb/037 zc/080 zc/053 zc/026 zc/099 zc/072 zc/045 zc/018 zc/091 zc/064 zc/037 zd/080 zd/053 zd/026 zd/099 zd/072 zd/045 zd/018 zd/091 zd/064 zd/037 ze/080 ze/053 ze/026 ze/099 ze/072 ze/045 ze/018 ze/091 ze/064 ze/037 zf/080 zf/053 zf/026 zf/099 zf/072 zf/045 zf/018 zf/091 zf/064 zf/037 zg/080 zg/053 zg/026 zg/099 zg/072 zg/045 zg/018 zg/091 zg/064 zg/037 zh/080 zh/053 zh/026 zh/099 zh/072 zh/045 zh/018 zh/091 zh/064 zh/037 zi/080 zi/053 zi/026 zi/099 zi/072 zi/045 zi/018 zi/091 zi/064 zi/037 zj/080 zj/053 zj/026 zj/099 zj/072 zj/045 zj/018 zj/091 zj/064 zj/037 zk/080 zk/053 zk/026 zk/099 zk/072 zk/045 zk/018 zk/091 zk/064 zk/037 zl/080 zl/053 zl/026 zl/099 zl/072 zl/045 zl/018 zl/091 zl/064 zl/037 zm/080 zm/053 zm/026 zm/099 zm/072 zm/045 zm/018 zm/091 zm/064 zm/037 zn/080 zn/053 zn/026 zn/099 zn/072 zn/045 zn/018 zn/091 zn/064 zn/037 zo/080 zo/053 zo/026 zo/099 zo/072 zo/045 zo/018 zo/091 zo/064 zo/037 zp/080 zp/053 zp/026 zp/099 zp/072 zp/045 zp/018 zp/091 zp/064 zp/037 zq/080 zq/053 zq/026 zq/099 zq/072 zq/045 zq/018 zq/091 zq/064 zq/037 zr/080 zr/053 zr/026 zr/099 zr/072 zr/045 zr/018 zr/091 zr/064 zr/037 zs/080 zs/053 zs/026 zs/099 zs/072 zs/045 zs/018 zs/091 zs/064 zs/037 zt/080 zt/053 zt/026 zt/099 zt/072 zt/045 zt/018 zt/091 zt/064 zt/037 zu/080 zu/053 zu/026 zu/099 zu/072 zu/045 zu/018 zu/091 zu/064 zu/037 zv/080 zv/053 zv/026 zv/099 zv/072 zv/045 zv/018 zv/091 zv/064 zv/037 zw/080 zw/053 zw/026 zw/099 zw/072 zw/045 zw/018 zw/091 zw/064 zw/037 zx/080 zx/053 zx/026 zx/099 zx/072 zx/045 zx/018 zx/091 zx/064 zx/037 zy/080 zy/053 zy/026 zy/099 zy/072 zy/045 zy/018 zy/091 zy/064 zy/037 zz/080 zz/053 zz/026 zz/099 zz/072 zz/045 zz/018 zz/091 zz/064 zz/037 zza/080 zza/053 zza/026 zza/099 zza/072 zza/045 zza/018 zza/091 zza/064 zza/037 zzb/080 zzb/053 zzb/026 zzb/099 zzb/072 zzb/045 zzb/018 zzb/091 zzb/064 zzb/037 zzc/080 zzc/053 zzc/026 zzc/099 zzc/072 zzc/045 zzc/018 zzc/091 zzc/064 zzc/037 zzd/080 zzd/053 zzd/026 zzd/099 zzd/072 zzd/045 zzd/018 zzd/091 zzd/064 zzd/037 zze/080 zze/053 zze/026 zze/099 zze/072 zze/045 zze/018 zze/091 zze/064 zze/037 zzf/080 zzf/053 zzf/026 zzf/099 zzf/072 zzf/045 zzf/018 zzf/091 zzf/064 zzf/037 zzg/080 zzg/053 zzg/026 zzg/099 zzg/072 zzg/045 zzg/018 zzg/091 zzg/064 zzg/037 zzh/080 zzh/053 zzh/026 zzh/099 zzh/072 zzh/045 zzh/018 zzh/091 zzh/064 zzh/037 a/010 a/083 a/056 a/029 a/002 a/075 a/048 a/021 a/094 a/067 b/010 b/083 b/056 b/029 b/002 b/075 b/048 b/021 b/094 b/067 c/010 c/083 c/056 c/029 c/002 c/075 c/048 c/021 c/094 c/067 d/010 d/083 d/056 d/029 d/002 d/075 d/048 d/021 d/094 d/067 e/010 e/083 e/056 e/029 e/002 e/075 e/048 e/021 e/094 e/067 f/010 f/083 f/056 f/029 f/002 f/075 f/048 f/021 f/094 f/067 g/010 g/083 g/056 g/029 g/002 g/075 g/048 g/021 g/094 g/067 h/010 h/083 h/056 h/029 h/002 h/075 h/048 h/021 h/094 h/067 i/010 i/083 i/056 i/029 i/002 i/075 i/048 i/021 i/094 i/067 j/010 j/083 j/056 j/029 j/002 j/075 j/048 j/021 j/094 j/067 k/010 k/083 k/056 k/029 k/002 k/075 k/048 k/021 k/094 k/067 l/010 l/083 l/056 l/029 l/002 l/075 l/048 l/021 l/094 l/067 m/010 m/083 m/056 m/029 m/002 m/075 m/048 m/021 m/094 m/067 n/010 n/083 n/056 n/029 n/002 n/075 n/048 n/021 n/094 n/067 o/010 o/083 o/056 o/029 o/002 o/075 o/048 o/021 o/094 o/067 p/010 p/083 p/056 p/029 p/002 p/075 p/048 p/021 p/094 p/067 q/010 q/083 q/056 q/029 q/002 q/075 q/048 q/021 q/094 q/067 r/010 r/083 r/056 r/029 r/002 r/075 r/048 r/021 r/094 r/067 s/010 s/083 s/056 s/029 s/002 s/075 s/048 s/021 s/094 s/067 t/010 t/083 t/056 t/029 t/002 t/075 t/048 t/021 t/094 t/067 u/010 u/083 u/056 u/029 u/002 u/075 u/048 u/021 u/094 u/067 v/010 v/083 v/056 v/029 v/002 v/075 v/048 v/021 v/094 v/067 w/010 w/083 w/056 w/029 w/002 w/075 w/048 w/021 w/094 w/067 x/010 x/083 x/056 x/029 x/002 x/075 x/048 x/021 x/094 x/067 y/010 y/083 y/056 y/029 y/002 y/075 y/048 y/021 y/094 y/067 z/010 z/083 z/056 z/029 z/002 z/075 z/048 z/021 z/094 z/067 za/010 za/083 za/056 za/029 za/002 za/075 za/048 za/021 za/094 za/067 zb/010 zb/083 zb/056 zb/029 zb/002 zb/075 zb/048 zb/021 zb/094 zb/067 zc/010 zc/083 zc/056 zc/029 zc/002 zc/075 zc/048 zc/021 zc/094 zc/067 zd/010 zd/083 zd/056 zd/029 zd/002 zd/075 zd/048 zd/021 zd/094 zd/067 ze/010 ze/083 ze/056 ze/029 ze/002 ze/075 ze/048 ze/021 ze/094 ze/067 zf/010 zf/083 zf/056 zf/029 zf/002 zf/075 zf/048 zf/021 zf/094 zf/067 zg/010 zg/083 zg/056 zg/029 zg/002 zg/075 zg/048 zg/021 zg/094 zg/067 zh/010 zh/083 zh/056 zh/029 zh/002 zh/075 zh/048 zh/021 zh/094 zh/067 zi/010 zi/083 zi/056 zi/029 zi/002 zi/075 zi/048 zi/021 zi/094 zi/067 zj/010 zj/083 zj/056 zj/029 zj/002 zj/075 zj/048 zj/021 zj/094 zj/067 zk/010 zk/083 zk/056 zk/029 zk/002 zk/075 zk/048 zk/021 zk/094 zk/067 zl/010 zl/083 zl/056 zl/029 zl/002 zl/075 zl/048 zl/021 zl/094 zl/067 zm/010 zm/083 zm/056 zm/029 zm/002 zm/075 zm/048 zm/021 zm/094 zm/067 zn/010 zn/083 zn/056 zn/029 zn/002 zn/075 zn/048 zn/021 zn/094 zn/067 zo/010 zo/083 zo/056 zo/029 zo/002 zo/075 zo/048 zo/021 zo/094 zo/067 zp/010 zp/083 zp/056 zp/029 zp/002 zp/075 zp/048 zp/021 zp/094 zp/067 zq/010 zq/083 zq/056 zq/029 zq/002 zq/075 zq/048 zq/021 zq/094 zq/067 zr/010 zr/083 zr/056 zr/029 zr/002 zr/075 zr/048 zr/021 zr/094 zr/067 zs/010 zs/083 zs/056 zs/029 zs/002 zs/075 zs/048 zs/021 zs/094 zs/067 zt/010 zt/083 zt/056 zt/029 zt/002 zt/075 zt/048 zt/021 zt/094 zt/067 zu/010 zu/083 zu/056 zu/029 zu/002 zu/075 zu/048 zu/021 zu/094 zu/067 zv/010 zv/083 zv/056 zv/029 zv/002 zv/075 zv/048 zv/021 zv/094 zv/067 zw/010 zw/083 zw/056 zw/029 zw/002 zw/075 zw/048 zw/021 zw/094 zw/067 zx/010 zx/083 zx/056 zx/029 zx/002 zx/075 zx/048 zx/021 zx/094 zx/067 zy/010 zy/083 zy/056 zy/029 zy/002 zy/075 zy/048 zy/021 zy/094 zy/067 zz/010 zz/083 zz/056 zz/029 zz/002 zz/075 zz/048 zz/021 zz/094 zz/067 zza/010 zza/083 zza/056 zza/029 zza/002 zza/075 zza/048 zza/021 zza/094 zza/067 zzb/010 zzb/083 zzb/056 zzb/029 zzb/002 zzb/075 zzb/048 zzb/021 zzb/094 zzb/067 zzc/010 zzc/083 zzc/056 zzc/029 zzc/002 zzc/075 zzc/048 zzc/021 zzc/094 zzc/067 zzd/010 zzd/083 zzd/056 zzd/029 zzd/002 zzd/075 zzd/048 zzd/021 zzd/094 zzd/067 zze/010 zze/083 zze/056 zze/029 zze/002 zze/075 zze/048 zze/021 zze/094 zze/067 zzf/010 zzf/083 zzf/056 zzf/029 zzf/002 zzf/075 zzf/048 zzf/021 zzf/094 zzf/067 zzg/010 zzg/083 zzg/056 zzg/029 zzg/002 zzg/075 zzg/048 zzg/021 zzg/094 zzg/067 zzh/010 zzh/083 zzh/056 zzh/029 zzh/002 zzh/075 zzh/048 zzh/021 zzh/094 zzh/067 a/040 a/013 a/086 a/059 a/032 a/005 a/078 a/051 a/024 a/097 b/040 b/013 b/086 b/059 b/032 b/005 b/078 b/051 b/024 b/097 c/040 c/013 c/086 c/059 c/032 c/005 c/078 c/051 c/024 c/097 d/040 d/013 d/086 d/059 d/032 d/005 d/078 d/051 d/024 d/097 e/040 e/013 e/086 e/059 e/032 e/005 e/078 e/051 e/024 e/097 f/040 f/013 f/086 f/059 f/032 f/005 f/078 f/051 f/024 f/097 g/040 g/013 g/086 g/059 g/032 g/005 g/078 g/051 g/024 g/097 h/040 h/013 h/086 h/059 h/032 h/005 h/078 h/051 h/024 h/097 i/040 i/013 i/086 i/059 i/032 i/005 i/078 i/051 i/024 i/097 j/040 j/013 j/086 j/059 j/032 j/005 j/078 j/051 j/024 j/097 k/040 k/013 k/086 k/059 k/032 k/005 k/078 k/051 k/024 k/097 l/040 l/013 l/086 l/059 l/032 l/005 l/078 l/051 l/024 l/097 m/040 m/013 m/086 m/059 m/032 m/005 m/078 m/051 m/024 m/097 n/040 n/013 n/086 n/059 n/032 n/005 n/078 n/051 n/024 n/097 o/040 o/013 o/086 o/059 o/032 o/005 o/078 o/051 o/024 o/097 p/040 p/013 p/086 p/059 p/032 p/005 p/078 p/051 p/024 p/097 q/040 q/013 q/086 q/059 q/032 q/005 q/078 q/051 q/024 q/097 r/040 r/013 r/086 r/059 r/032 r/005 r/078 r/051 r/024 r/097 s/040 s/013 s/086 s/059 s/032 s/005 s/078 s/051 s/024 s/097 t/040 t/013 t/086 t/059 t/032 t/005 t/078 t/051 t/024 t/097 u/040 u/013 u/086 u/059 u/032 u/005 u/078 u/051 u/024 u/097 v/040 v/013 v/086 v/059 v/032 v/005 v/078 v/051 v/024 v/097 w/040 w/013 w/086 w/059 w/032 w/005 w/078 w/051 w/024 w/097 x/040 x/013 x/086 x/059 x/032 x/005 x/078 x/051 x/024 x/097 y/040 y/013 y/086 y/059 y/032 y/005 y/078 y/051 y/024 y/097 z/040 z/013 z/086 z/059 z/032 z/005 z/078 z/051 z/024 z/097 za/040 za/013 za/086 za/059 za/032 za/005 za/078 za/051 za/024 za/097 zb/040 zb/013 zb/086 zb/059 zb/032 zb/005 zb/078 zb/051 zb/024 zb/097 zc/040 zc/013 zc/086 zc/059 zc/032 zc/005 zc/078 zc/051 zc/024 zc/097 zd/040 zd/013 zd/086 zd/059 zd/032 zd/005 zd/078 zd/051 zd/024 zd/097 ze/040 ze/013 ze/086 ze/059 ze/032 ze/005 ze/078 ze/051 ze/024 ze/097 zf/040 zf/013 zf/086 zf/059 zf/032 zf/005 zf/078 zf/051 zf/024 zf/097 zg/040 zg/013 zg/086 zg/059 zg/032 zg/005 zg/078 zg/051 zg/024 zg/097 zh/040 zh/013 zh/086 zh/059 zh/032 zh/005 zh/078 zh/051 zh/024 zh/097 zi/040 zi/013 zi/086 zi/059 zi/032 zi/005 zi/078 zi/051 zi/024 zi/097 zj/040 zj/013 zj/086 zj/059 zj/032 zj/005 zj/078 zj/051 zj/024 zj/097 zk/040 zk/013 zk/086 zk/059 zk/032 zk/005 zk/078 zk/051 zk/024 zk/097 zl/040 zl/013 zl/086 zl/059 zl/032 zl/005 zl/078 zl/051 zl/024 zl/097 zm/040 zm/013 zm/086 zm/059 zm/032 zm/005 zm/078 zm/051 zm/024 zm/097 zn/040 zn/013 zn/086 zn/059 zn/032 zn/005 zn/078 zn/051 zn/024 zn/097 zo/040 zo/013 zo/086 zo/059 zo/032 zo/005 zo/078 zo/051 zo/024 zo/097 zp/040 zp/013 zp/086 zp/059 zp/032 zp/005 zp/078 zp/051 zp/024 zp/097 zq/040 zq/013 zq/086 zq/059 zq/032 zq/005 zq/078 zq/051 zq/024 zq/097 zr/040 zr/013 zr/086 zr/059 zr/032 zr/005 zr/078 zr/051 zr/024 zr/097 zs/040 zs/013 zs/086 zs/059 zs/032 zs/005 zs/078 zs/051 zs/024 zs/097 zt/040 zt/013 zt/086 zt/059 zt/032 zt/005 zt/078 zt/051 zt/024 zt/097 zu/040 zu/013 zu/086 zu/059 zu/032 zu/005 zu/078 zu/051 zu/024 zu/097 zv/040 zv/013 zv/086 zv/059 zv/032 zv/005 zv/078 zv/051 zv/024 zv/097 zw/040 zw/013 zw/086 zw/059 zw/032 zw/005 zw/078 zw/051 zw/024 zw/097 zx/040 zx/013 zx/086 zx/059 zx/032 zx/005 zx/078 zx/051 zx/024 zx/097 zy/040 zy/013 zy/086 zy/059 zy/032 zy/005 zy/078 zy/051 zy/024 zy/097 zz/040 zz/013 zz/086 zz/059 zz/032 zz/005 zz/078 zz/051 zz/024 zz/097 zza/040 zza/013 zza/086 zza/059 zza/032 zza/005 zza/078 zza/051 zza/024 zza/097 zzb/040 zzb/013 zzb/086 zzb/059 zzb/032 zzb/005 zzb/078 zzb/051 zzb/024 zzb/097 zzc/040 zzc/013 zzc/086 zzc/059 zzc/032 zzc/005 zzc/078 zzc/051 zzc/024 zzc/097 zzd/040 zzd/013 zzd/086 zzd/059 zzd/032 zzd/005 zzd/078 zzd/051 zzd/024 zzd/097 zze/040 zze/013 zze/086 zze/059 zze/032 zze/005 zze/078 zze/051 zze/024 zze/097 zzf/040 zzf/013 zzf/086 zzf/059 zzf/032 zzf/005 zzf/078 zzf/051 zzf/024 zzf/097 zzg/040 zzg/013 zzg/086 zzg/059 zzg/032 zzg/005 zzg/078 zzg/051 zzg/024 zzg/097 zzh/040 zzh/013 zzh/086 zzh/059 zzh/032 zzh/005 zzh/078 zzh/051 zzh/024 zzh/097 a/070 a/043 a/016 a/089 a/062 a/035 a/008 a/081 a/054 a/027 b/070 b/043 b/016 b/089 b/062 b/035 b/008 b/081 b/054 b/027 c/070 c/043 c/016 c/089 c/062 c/035 c/008 c/081 c/054 c/027 d/070 d/043 d/016 d/089 d/062 d/035 d/008 d/081 d/054 d/027 e/070 e/043 e/016 e/089 e/062 e/035 e/008 e/081 e/054 e/027 f/070 f/043 f/016 f/089 f/062 f/035 f/008 f/081 f/054 f/027 g/070 g/043 g/016 g/089 g/062 g/035 g/008 g/081 g/054 g/027 h/070 h/043 h/016 h/089 h/062 h/035 h/008 h/081 h/054 h/027 i/070 i/043 i/016 i/089 i/062 i/035 i/008 i/081 i/054 i/027 j/070 j/043 j/016 j/089 j/062 j/035 j/008 j/081 j/054 j/027 k/070 k/043 k/016 k/089 k/062 k/035 k/008 k/081 k/054 k/027 l/070 l/043 l/016 l/089 l/062 l/035 l/008 l/081 l/054 l/027 m/070 m/043 m/016 m/089 m/062 m/035 m/008 m/081 m/054 m/027 n/070 n/043 n/016 n/089 n/062 n/035 n/008 n/081 n/054 n/027 o/070 o/043 o/016 o/089 o/062 o/035 o/008 o/081 o/054 o/027 p/070 p/043 p/016 p/089 p/062 p/035 p/008 p/081 p/054 p/027 q/070 q/043 q/016 q/089 q/062 q/035 q/008 q/081 q/054 q/027 r/070 r/043 r/016 r/089 r/062 r/035 r/008 r/081 r/054 r/027 s/070 s/043 s/016 s/089 s/062 s/035 s/008 s/081 s/054 s/027 t/070 t/043 t/016 t/089 t/062 t/035 t/008 t/081 t/054 t/027 u/070 u/043 u/016 u/089 u/062 u/035 u/008 u/081 u/054 u/027 v/070 v/043 v/016 v/089 v/062 v/035 v/008 v/081 v/054 v/027 w/070 w/043 w/016 w/089 w/062 w/035 w/008 w/081 w/054 w/027 x/070 x/043 x/016 x/089 x/062 x/035 x/008 x/081 x/054 x/027 y/070 y/043 y/016 y/089 y/062 y/035 y/008 y/081 y/054 y/027 z/070 z/043 z/016 z/089 z/062 z/035 z/008 z/081 z/054 z/027 za/070 za/043 za/016 za/089 za/062 za/035 za/008 za/081 za/054 za/027 zb/070 zb/043 zb/016 zb/089 zb/062 zb/035 zb/008 zb/081 zb/054 zb/027 zc/070 zc/043 zc/016 zc/089 zc/062 zc/035 zc/008 zc/081 zc/054 zc/027 zd/070 zd/043 zd/016 zd/089 zd/062 zd/035 zd/008 zd/081 zd/054 zd/027 ze/070 ze/043 ze/016 ze/089 ze/062 ze/035 ze/008 ze/081 ze/054 ze/027 zf/070 zf/043 zf/016 zf/089 zf/062 zf/035 zf/008 zf/081 zf/054 zf/027 zg/070 zg/043 zg/016 zg/089 zg/062 zg/035 zg/008 zg/081 zg/054 zg/027 zh/070 zh/043 zh/016 zh/089 zh/062 zh/035 zh/008 zh/081 zh/054 zh/027 zi/070 zi/043 zi/016 zi/089 zi/062 zi/035 zi/008 zi/081 zi/054 zi/027 zj/070 zj/043 zj/016 zj/089 zj/062 zj/035 zj/008 zj/081 zj/054 zj/027 zk/070 zk/043 zk/016 zk/089 zk/062 zk/035 zk/008 zk/081 zk/054 zk/027 zl/070 zl/043 zl/016 zl/089 zl/062 zl/035 zl/008 zl/081 zl/054 zl/027 zm/070 zm/043 zm/016 zm/089 zm/062 zm/035 zm/008 zm/081 zm/054 zm/027 zn/070 zn/043 zn/016 zn/089 zn/062 zn/035 zn/008 zn/081 zn/054 zn/027 zo/070 zo/043 zo/016 zo/089 zo/062 zo/035 zo/008 zo/081 zo/054 zo/027 zp/070 zp/043 zp/016 zp/089 zp/062 zp/035 zp/008 zp/081 zp/054 zp/027 zq/070 zq/043 zq/016 zq/089 zq/062 zq/035 zq/008 zq/081 zq/054 zq/027 zr/070 zr/043 zr/016 zr/089 zr/062 zr/035 zr/008 zr/081 zr/054 zr/027 zs/070 zs/043 zs/016 zs/089 zs/062 zs/035 zs/008 zs/081 zs/054 zs/027 zt/070 zt/043 zt/016 zt/089 zt/062 zt/035 zt/008 zt/081 zt/054 zt/027 zu/070 zu/043 zu/016 zu/089 zu/062 zu/035 zu/008 zu/081 zu/054 zu/027 zv/070 zv/043 zv/016 zv/089 zv/062 zv/035 zv/008 zv/081 zv/054 zv/027 zw/070 zw/043 zw/016 zw/089 zw/062 zw/035 zw/008 zw/081 zw/054 zw/027 zx/070 zx/043 zx/016 zx/089 zx/062 zx/035 zx/008 zx/081 zx/054 zx/027 zy/070 zy/043 zy/016 zy/089 zy/062 zy/035 zy/008 zy/081 zy/054 zy/027 zz/070 zz/043 zz/016 zz/089 zz/062 zz/035 zz/008 zz/081 zz/054 zz/027 zza/070 zza/043 zza/016 zza/089 zza/062 zza/035 zza/008 zza/081 zza/054 zza/027 zzb/070 zzb/043 zzb/016 zzb/089 zzb/062 zzb/035 zzb/008 zzb/081 zzb/054 zzb/027 zzc/070 zzc/043 zzc/016 zzc/089 zzc/062 zzc/035 zzc/008 zzc/081 zzc/054 zzc/027 zzd/070 zzd/043 zzd/016 zzd/089 zzd/062 zzd/035 zzd/008 zzd/081 zzd/054 zzd/027 zze/070 zze/043 zze/016 zze/089 zze/062 zze/035 zze/008 zze/081 zze/054 zze/027 zzf/070 zzf/043 zzf/016 zzf/089 zzf/062 zzf/035 zzf/008 zzf/081 zzf/054 zzf/027 zzg/070 zzg/043 zzg/016 zzg/089 zzg/062 zzg/035 zzg/008 zzg/081 zzg/054 zzg/027 zzh/070 zzh/043 zzh/016 zzh/089 zzh/062 zzh/035 zzh/008 zzh/081 zzh/054 zzh/027 a/000 a/073 a/046 a/019 a/092 a/065 a/038 a/011 a/084 a/057 b/000 b/073 b/046 b/019 b/092 b/065 b/038 b/011 b/084 b/057 c/000 c/073 c/046 c/019 c/092 c/065 c/038 c/011 c/084 c/057 d/000 d/073 d/046 d/019 d/092 d/065 d/038 d/011 d/084 d/057 e/000 e/073 e/046 e/019 e/092 e/065 e/038 e/011 e/084 e/057 f/000 f/073 f/046 f/019 f/092 f/065 f/038 f/011 f/084 f/057 g/000 g/073 g/046 g/019 g/092 g/065 g/038 g/011 g/084 g/057 h/000 h/073 h/046 h/019 h/092 h/065 h/038 h/011 h/084 h/057 i/000 i/073 i/046 i/019 i/092 i/065 i/038 i/011 i/084 i/057 j/000 j/073 j/046 j/019 j/092 j/065 j/038 j/011 j/084 j/057 k/000 k/073 k/046 k/019 k/092 k/065 k/038 k/011 k/084 k/057 l/000 l/073 l/046 l/019 l/092 l/065 l/038 l/011 l/084 l/057 m/000 m/073 m/046 m/019 m/092 m/065 m/038 m/011 m/084 m/057 n/000 n/073 n/046 n/019 n/092 n/065 n/038 n/011 n/084 n/057 o/000 o/073 o/046 o/019 o/092 o/065 o/038 o/011 o/084 o/057 p/000 p/073 p/046 p/019 p/092 p/065 p/038 p/011 p/084 p/057 q/000 q/073 q/046 q/019 q/092 q/065 q/038 q/011 q/084 q/057 r/000 r/073 r/046 r/019 r/092 r/065 r/038 r/011 r/084 r/057 s/000 s/073 s/046 s/019 s/092 s/065 s/038 s/011 s/084 s/057 t/000 t/073 t/046 t/019 t/092 t/065 t/038 t/011 t/084 t/057 u/000 u/073 u/046 u/019 u/092 u/065 u/038 u/011 u/084 u/057 v/000 v/073 v/046 v/019 v/092 v/065 v/038 v/011 v/084 v/057 w/000 w/073 w/046 w/019 w/092 w/065 w/038 w/011 w/084 w/057 x/000 x/073 x/046 x/019 x/092 x/065 x/038 x/011 x/084 x/057 y/000 y/073 y/046 y/019 y/092 y/065 y/038 y/011 y/084 y/057 z/000 z/073 z/046 z/019 z/092 z/065 z/038 z/011 z/084 z/057 za/000 za/073 za/046 za/019 za/092 za/065 za/038 za/011 za/084 za/057 zb/000 zb/073 zb/046 zb/019 zb/092 zb/065 zb/038 zb/011 zb/084 zb/057 zc/000 zc/073 zc/046 zc/019 zc/092 zc/065 zc/038 zc/011 zc/084 zc/057 zd/000 zd/073 zd/046 zd/019 zd/092 zd/065 zd/038 zd/011 zd/084 zd/057 ze/000 ze/073 ze/046 ze/019 ze/092 ze/065 ze/038 ze/011 ze/084 ze/057 zf/000 zf/073 zf/046 zf/019 zf/092 zf/065 zf/038 zf/011 zf/084 zf/057 zg/000 zg/073 zg/046 zg/019 zg/092 zg/065 zg/038 zg/011 zg/084 zg/057 zh/000 zh/073 zh/046 zh/019 zh/092 zh/065 zh/038 zh/011 zh/084 zh/057 zi/000 zi/073 zi/046 zi/019 zi/092 zi/065 zi/038 zi/011 zi/084 zi/057 zj/000 zj/073 zj/046 zj/019 zj/092 zj/065 zj/038 zj/011 zj/084 zj/057 zk/000 zk/073 zk/046 zk/019 zk/092 zk/065 zk/038 zk/011 zk/084 zk/057 zl/000 zl/073 zl/046 zl/019 zl/092 zl/065 zl/038 zl/011 zl/084 zl/057 zm/000 zm/073 zm/046 zm/019 zm/092 zm/065 zm/038 zm/011 zm/084 zm/057 zn/000 zn/073 zn/046 zn/019 zn/092 zn/065 zn/038 zn/011 zn/084 zn/057 zo/000 zo/073 zo/046 zo/019 zo/092 zo/065 zo/038 zo/011 zo/084 zo/057 zp/000 zp/073 zp/046 zp/019 zp/092 zp/065 zp/038 zp/011 zp/084 zp/057 zq/000 zq/073 zq/046 zq/019 zq/092 zq/065 zq/038 zq/011 zq/084 zq/057 zr/000 zr/073 zr/046 zr/019 zr/092 zr/065 zr/038 zr/011 zr/084 zr/057 zs/000 zs/073 zs/046 zs/019 zs/092 zs/065 zs/038 zs/011 zs/084 zs/057 zt/000 zt/073 zt/046 zt/019 zt/092 zt/065 zt/038 zt/011 zt/084 zt/057 zu/000 zu/073 zu/046 zu/019 zu/092 zu/065 zu/038 zu/011 zu/084 zu/057 zv/000 zv/073 zv/046 zv/019 zv/092 zv/065 zv/038 zv/011 zv/084 zv/057 zw/000 zw/073 zw/046 zw/019 zw/092 zw/065 zw/038 zw/011 zw/084 zw/057 zx/000 zx/073 zx/046 zx/019 zx/092 zx/065 zx/038 zx/011 zx/084 zx/057 zy/000 zy/073 zy/046 zy/019 zy/092 zy/065 zy/038 zy/011 zy/084 zy/057 zz/000 zz/073 zz/046 zz/019 zz/092 zz/065 zz/038 zz/011 zz/084 zz/057 zza/000 zza/073 zza/046 zza/019 zza/092 zza/065 zza/038 zza/011 zza/084 zza/057 zzb/000 zzb/073 zzb/046 zzb/019 zzb/092 zzb/065 zzb/038 zzb/011 zzb/084 zzb/057 zzc/000 zzc/073 zzc/046 zzc/019 zzc/092 zzc/065 zzc/038 zzc/011 zzc/084 zzc/057 zzd/000 zzd/073 zzd/046 zzd/019 zzd/092 zzd/065 zzd/038 zzd/011 zzd/084 zzd/057 zze/000 zze/073 zze/046 zze/019 zze/092 zze/065 zze/038 zze/011 zze/084 zze/057 zzf/000 zzf/073 zzf/046 zzf/019 zzf/092 zzf/065 zzf/038 zzf/011 zzf/084 zzf/057 zzg/000 zzg/073 zzg/046 zzg/019 zzg/092 zzg/065 zzg/038 zzg/011 zzg/084 zzg/057 zzh/000 zzh/073 zzh/046 zzh/019 zzh/092 zzh/065 zzh/038 zzh/011 zzh/084 zzh/057 a/030 a/003 a/076 a/049 a/022 a/095 a/068 a/041 a/014 a/087 b/030 b/003 b/076 b/049 b/022 b/095 b/068 b/041 b/014 b/087 c/030 c/003 c/076 c/049 c/022 c/095 c/068 c/041 c/014 c/087 d/030 d/003 d/076 d/049 d/022 d/095 d/068 d/041 d/014 d/087 e/030 e/003 e/076 e/049 e/022 e/095 e/068 e/041 e/014 e/087 f/030 f/003 f/076 f/049 f/022 f/095 f/068 f/041 f/014 f/087 g/030 g/003 g/076 g/049 g/022 g/095 g/068 g/041 g/014 g/087 h/030 h/003 h/076 h/049 h/022 h/095 h/068 h/041 h/014 h/087 i/030 i/003 i/076 i/049 i/022 i/095 i/068 i/041 i/014 i/087 j/030 j/003 j/076 j/049 j/022 j/095 j/068 j/041 j/014 j/087 k/030 k/003 k/076 k/049 k/022 k/095 k/068 k/041 k/014 k/087 l/030 l/003 l/076 l/049 l/022 l/095 l/068 l/041 l/014 l/087 m/030 m/003 m/076 m/049 m/022 m/095 m/068 m/041 m/014 m/087 n/030 n/003 n/076 n/049 n/022 n/095 n/068 n/041 n/014 n/087 o/030 o/003 o/076 o/049 o/022 o/095 o/068 o/041 o/014 o/087 p/030 p/003 p/076 p/049 p/022 p/095 p/068 p/041 p/014 p/087 q/030 q/003 q/076 q/049 q/022 q/095 q/068 q/041 q/014 q/087 r/030 r/003 r/076 r/049 r/022 r/095 r/068 r/041 r/014 r/087 s/030 s/003 s/076 s/049 s/022 s/095 s/068 s/041 s/014 s/087 t/030 t/003 t/076 t/049 t/022 t/095 t/068 t/041 t/014 t/087 u/030 u/003 u/076 u/049 u/022 u/095 u/068 u/041 u/014 u/087 v/030 v/003 v/076 v/049 v/022 v/095 v/068 v/041 v/014 v/087 w/030 w/003 w/076 w/049 w/022 w/095 w/068 w/041 w/014 w/087 x/030 x/003 x/076 x/049 x/022 x/095 x/068 x/041 x/014 x/087 y/030 y/003 y/076 y/049 y/022 y/095 y/068 y/041 y/014 y/087 z/030 z/003 z/076 z/049 z/022 z/095 z/068 z/041 z/014 z/087 za/030 za/003 za/076 za/049 za/022 za/095 za/068 za/041 za/014 za/087 zb/030 zb/003 zb/076 zb/049 zb/022 zb/095 zb/068 zb/041 zb/014 zb/087 zc/030 zc/003 zc/076 zc/049 zc/022 zc/095 zc/068 zc/041 zc/014 zc/087 zd/030 zd/003 zd/076 zd/049 zd/022 zd/095 zd/068 zd/041 zd/014 zd/087 ze/030 ze/003 ze/076 ze/049 ze/022 ze/095 ze/068 ze/041 ze/014 ze/087 zf/030 zf/003 zf/076 zf/049 zf/022 zf/095 zf/068 zf/041 zf/014 zf/087 zg/030 zg/003 zg/076 zg/049 zg/022 zg/095 zg/068 zg/041 zg/014 zg/087 zh/030 zh/003 zh/076 zh/049 zh/022 zh/095 zh/068 zh/041 zh/014 zh/087 zi/030 zi/003 zi/076 zi/049 zi/022 zi/095 zi/068 zi/041 zi/014 zi/087 zj/030 zj/003 zj/076 zj/049 zj/022 zj/095 zj/068 zj/041 zj/014 zj/087 zk/030 zk/003 zk/076 zk/049 zk/022 zk/095 zk/068 zk/041 zk/014 zk/087 zl/030 zl/003 zl/076 zl/049 zl/022 zl/095 zl/068 zl/041 zl/014 zl/087 zm/030 zm/003 zm/076 zm/049 zm/022 zm/095 zm/068 zm/041 zm/014 zm/087 zn/030 zn/003 zn/076 zn/049 zn/022 zn/095 zn/068 zn/041 zn/014 zn/087 zo/030 zo/003 zo/076 zo/049 zo/022 zo/095 zo/068 zo/041 zo/014 zo/087 zp/030 zp/003 zp/076 zp/049 zp/022 zp/095 zp/068 zp/041 zp/014 zp/087 zq/030 zq/003 zq/076 zq/049 zq/022 zq/095 zq/068 zq/041 zq/014 zq/087 zr/030 zr/003 zr/076 zr/049 zr/022 zr/095 zr/068 zr/041 zr/014 zr/087 zs/030 zs/003 zs/076 zs/049 zs/022 zs/095 zs/068 zs/041 zs/014 zs/087 zt/030 zt/003 zt/076 zt/049 zt/022 zt/095 zt/068 zt/041 zt/014 zt/087 zu/030 zu/003 zu/076 zu/049 zu/022 zu/095 zu/068 zu/041 zu/014 zu/087 zv/030 zv/003 zv/076 zv/049 zv/022 zv/095 zv/068 zv/041 zv/014 zv/087 zw/030 zw/003 zw/076 zw/049 zw/022 zw/095 zw/068 zw/041 zw/014 zw/087 zx/030 zx/003 zx/076 zx/049 zx/022 zx/095 zx/068 zx/041 zx/014 zx/087 zy/030 zy/003 zy/076 zy/049 zy/022 zy/095 zy/068 zy/041 zy/014 zy/087 zz/030 zz/003 zz/076 zz/049 zz/022 zz/095 zz/068 zz/041 zz/014 zz/087 zza/030 zza/003 zza/076 zza/049 zza/022 zza/095 zza/068 zza/041 zza/014 zza/087 zzb/030 zzb/003 zzb/076 zzb/049 zzb/022 zzb/095 zzb/068 zzb/041 zzb/014 zzb/087 zzc/030 zzc/003 zzc/076 zzc/049 zzc/022 zzc/095 zzc/068 zzc/041 zzc/014 zzc/087 zzd/030 zzd/003 zzd/076 zzd/049 zzd/022 zzd/095 zzd/068 zzd/041 zzd/014 zzd/087 zze/030 zze/003 zze/076 zze/049 zze/022 zze/095 zze/068 zze/041 zze/014 zze/087 zzf/030 zzf/003 zzf/076 zzf/049 zzf/022 zzf/095 zzf/068 zzf/041 zzf/014 zzf/087 zzg/030 zzg/003 zzg/076 zzg/049 zzg/022 zzg/095 zzg/068 zzg/041 zzg/014 zzg/087 zzh/030 zzh/003 zzh/076 zzh/049 zzh/022 zzh/095 zzh/068 zzh/041 zzh/014 zzh/087 a/060 a/033 a/006 a/079 a/052 a/025 a/098 a/071 a/044 a/017 b/060 b/033 b/006 b/079 b/052 b/025 b/098 b/071 b/044 b/017 c/060 c/033 c/006 c/079 c/052 c/025 c/098 c/071 c/044 c/017 d/060 d/033 d/006 d/079 d/052 d/025 d/098 d/071 d/044 d/017 e/060 e/033 e/006 e/079 e/052 e/025 e/098 e/071 e/044 e/017 f/060 f/033 f/006 f/079 f/052 f/025 f/098 f/071 f/044 f/017 g/060 g/033 g/006 g/079 g/052 g/025 g/098 g/071 g/044 g/017 h/060 h/033 h/006 h/079 h/052 h/025 h/098 h/071 h/044 h/017 i/060 i/033 i/006 i/079 i/052 i/025 i/098 i/071 i/044 i/017 j/060 j/033 j/006 j/079 j/052 j/025 j/098 j/071 j/044 j/017 k/060 k/033 k/006 k/079 k/052 k/025 k/098 k/071 k/044 k/017 l/060 l/033 l/006 l/079 l/052 l/025 l/098 l/071 l/044 l/017 m/060 m/033 m/006 m/079 m/052 m/025 m/098 m/071 m/044 m/017 n/060 n/033 n/006 n/079 n/052 n/025 n/098 n/071 n/044 n/017 o/060 o/033 o/006 o/079 o/052 o/025 o/098 o/071 o/044 o/017 p/060 p/033 p/006 p/079 p/052 p/025 p/098 p/071 p/044 p/017 q/060 q/033 q/006 q/079 q/052 q/025 q/098 q/071 q/044 q/017 r/060 r/033 r/006 r/079 r/052 r/025 r/098 r/071 r/044 r/017 s/060 s/033 s/006 s/079 s/052 s/025 s/098 s/071 s/044 s/017 t/060 t/033 t/006 t/079 t/052 t/025 t/098 t/071 t/044 t/017 u/060 u/033 u/006 u/079 u/052 u/025 u/098 u/071 u/044 u/017 v/060 v/033 v/006 v/079 v/052 v/025 v/098 v/071 v/044 v/017 w/060 w/033 w/006 w/079 w/052 w/025 w/098 w/071 w/044 w/017 x/060 x/033 x/006 x/079 x/052 x/025 x/098 x/071 x/044 x/017 y/060 y/033 y/006 y/079 y/052 y/025 y/098 y/071 y/044 y/017 z/060 z/033 z/006 z/079 z/052 z/025 z/098 z/071 z/044 z/017 za/060 za/033 za/006 za/079 za/052 za/025 za/098 za/071 za/044 za/017 zb/060 zb/033 zb/006 zb/079 zb/052 zb/025 zb/098 zb/071 zb/044 zb/017 zc/060 zc/033 zc/006 zc/079 zc/052 zc/025 zc/098 zc/071 zc/044 zc/017 zd/060 zd/033 zd/006 zd/079 zd/052 zd/025 zd/098 zd/071 zd/044 zd/017 ze/060 ze/033 ze/006 ze/079 ze/052 ze/025 ze/098 ze/071 ze/044 ze/017 zf/060 zf/033 zf/006 zf/079 zf/052 zf/025 zf/098 zf/071 zf/044 zf/017 zg/060 zg/033 zg/006 zg/079 zg/052 zg/025 zg/098 zg/071 zg/044 zg/017 zh/060 zh/033 zh/006 zh/079 zh/052 zh/025 zh/098 zh/071 zh/044 zh/017 zi/060 zi/033 zi/006 zi/079 zi/052 zi/025 zi/098 zi/071 zi/044 zi/017 zj/060 zj/033 zj/006 zj/079 zj/052 zj/025 zj/098 zj/071 zj/044 zj/017 zk/060 zk/033 zk/006 zk/079 zk/052 zk/025 zk/098 zk/071 zk/044 zk/017 zl/060 zl/033 zl/006 zl/079 zl/052 zl/025 zl/098 zl/071 zl/044 zl/017 zm/060 zm/033 zm/006 zm/079 zm/052 zm/025 zm/098 zm/071 zm/044 zm/017 zn/060 zn/033 zn/006 zn/079 zn/052 zn/025 zn/098 zn/071 zn/044 zn/017 zo/060 zo/033 zo/006 zo/079 zo/052 zo/025 zo/098 zo/071 zo/044 zo/017 zp/060 zp/033 zp/006 zp/079 zp/052 zp/025 zp/098 zp/071 zp/044 zp/017 zq/060 zq/033 zq/006 zq/079 zq/052 zq/025 zq/098 zq/071 zq/044 zq/017 zr/060 zr/033 zr/006 zr/079 zr/052 zr/025 zr/098 zr/071 zr/044 zr/017 zs/060 zs/033 zs/006 zs/079 zs/052 zs/025 zs/098 zs/071 zs/044 zs/017 zt/060 zt/033 zt/006 zt/079 zt/052 zt/025 zt/098 zt/071 zt/044 zt/017 zu/060 zu/033 zu/006 zu/079 zu/052 zu/025 zu/098 zu/071 zu/044 zu/017 zv/060 zv/033 zv/006 zv/079 zv/052 zv/025 zv/098 zv/071 zv/044 zv/017 zw/060 zw/033 zw/006 zw/079 zw/052 zw/025 zw/098 zw/071 zw/044 zw/017 zx/060 zx/033 zx/006 zx/079 zx/052 zx/025 zx/098 zx/071 zx/044 zx/017 zy/060 zy/033 zy/006 zy/079 zy/052 zy/025 zy/098 zy/071 zy/044 zy/017 zz/060 zz/033 zz/006 zz/079 zz/052 zz/025 zz/098 zz/071 zz/044 zz/017 zza/060 zza/033 zza/006 zza/079 zza/052 zza/025 zza/098 zza/071 zza/044 zza/017 zzb/060 zzb/033 zzb/006 zzb/079 zzb/052 zzb/025 zzb/098 zzb/071 zzb/044 zzb/017 zzc/060 zzc/033 zzc/006 zzc/079 zzc/052 zzc/025 zzc/098 zzc/071 zzc/044 zzc/017 zzd/060 zzd/033 zzd/006 zzd/079 zzd/052 zzd/025 zzd/098 zzd/071 zzd/044 zzd/017 zze/060 zze/033 zze/006 zze/079 zze/052 zze/025 zze/098 zze/071 zze/044 zze/017 zzf/060 zzf/033 zzf/006 zzf/079 zzf/052 zzf/025 zzf/098 zzf/071 zzf/044 zzf/017 zzg/060 zzg/033 zzg/006 zzg/079 zzg/052 zzg/025 zzg/098 zzg/071 zzg/044 zzg/017 zzh/060 zzh/033 zzh/006 zzh/079 zzh/052 zzh/025 zzh/098 zzh/071 zzh/044 zzh/017 a/090 a/063 a/036 a/009 a/082 a/055 a/028 a/001 a/074 a/047 b/090 b/063 b/036 b/009 b/082 b/055 b/028 b/001 b/074 b/047 c/090 c/063 c/036 c/009 c/082 c/055 c/028 c/001 c/074 c/047 d/090 d/063 d/036 d/009 d/082 d/055 d/028 d/001 d/074 d/047 e/090 e/063 e/036 e/009 e/082 e/055 e/028 e/001 e/074 e/047 f/090 f/063 f/036 f/009 f/082 f/055 f/028 f/001 f/074 f/047 g/090 g/063 g/036 g/009 g/082 g/055 g/028 g/001 g/074 g/047 h/090 h/063 h/036 h/009 h/082 h/055 h/028 h/001 h/074 h/047 i/090 i/063 i/036 i/009 i/082 i/055 i/028 i/001 i/074 i/047 j/090 j/063 j/036 j/009 j/082 j/055 j/028 j/001 j/074 j/047 k/090 k/063 k/036 k/009 k/082 k/055 k/028 k/001 k/074 k/047 l/090 l/063 l/036 l/009 l/082 l/055 l/028 l/001 l/074 l/047 m/090 m/063 m/036 m/009 m/082 m/055 m/028 m/001 m/074 m/047 n/090 n/063 n/036 n/009 n/082 n/055 n/028 n/001 n/074 n/047 o/090 o/063 o/036 o/009 o/082 o/055 o/028 o/001 o/074 o/047 p/090 p/063 p/036 p/009 p/082 p/055 p/028 p/001 p/074 p/047 q/090 q/063 q/036 q/009 q/082 q/055 q/028 q/001 q/074 q/047 r/090 r/063 r/036 r/009 r/082 r/055 r/028 r/001 r/074 r/047 s/090 s/063 s/036 s/009 s/082 s/055 s/028 s/001 s/074 s/047 t/090 t/063 t/036 t/009 t/082 t/055 t/028 t/001 t/074 t/047 u/090 u/063 u/036 u/009 u/082 u/055 u/028 u/001 u/074 u/047 v/090 v/063 v/036 v/009 v/082 v/055 v/028 v/001 v/074 v/047 w/090 w/063 w/036 w/009 w/082 w/055 w/028 w/001 w/074 w/047 x/090 x/063 x/036 x/009 x/082 x/055 x/028 x/001 x/074 x/047 y/090 y/063 y/036 y/009 y/082 y/055 y/028 y/001 y/074 y/047 z/090 z/063 z/036 z/009 z/082 z/055 z/028 z/001 z/074 z/047 za/090 za/063 za/036 za/009 za/082 za/055 za/028 za/001 za/074 za/047 zb/090 zb/063 zb/036 zb/009 zb/082 zb/055 zb/028 zb/001 zb/074 zb/047 zc/090 zc/063 zc/036 zc/009 zc/082 zc/055 zc/028 zc/001 zc/074 zc/047 zd/090 zd/063 zd/036 zd/009 zd/082 zd/055 zd/028 zd/001 zd/074 zd/047 ze/090 ze/063 ze/036 ze/009 ze/082 ze/055 ze/028 ze/001 ze/074 ze/047 zf/090 zf/063 zf/036 zf/009 zf/082 zf/055 zf/028 zf/001 zf/074 zf/047 zg/090 zg/063 zg/036 zg/009 zg/082 zg/055 zg/028 zg/001 zg/074 zg/047 zh/090 zh/063 zh/036 zh/009 zh/082 zh/055 zh/028 zh/001 zh/074 zh/047 zi/090 zi/063 zi/036 zi/009 zi/082 zi/055 zi/028 zi/001 zi/074 zi/047 zj/090 zj/063 zj/036 zj/009 zj/082 zj/055 zj/028 zj/001 zj/074 zj/047 zk/090 zk/063 zk/036 zk/009 zk/082 zk/055 zk/028 zk/001 zk/074 zk/047 zl/090 zl/063 zl/036 zl/009 zl/082 zl/055 zl/028 zl/001 zl/074 zl/047 zm/090 zm/063 zm/036 zm/009 zm/082 zm/055 zm/028 zm/001 zm/074 zm/047 zn/090 zn/063 zn/036 zn/009 zn/082 zn/055 zn/028 zn/001 zn/074 zn/047 zo/090 zo/063 zo/036 zo/009 zo/082 zo/055 zo/028 zo/001 zo/074 zo/047 zp/090 zp/063 zp/036 zp/009 zp/082 zp/055 zp/028 zp/001 zp/074 zp/047 zq/090 zq/063 zq/036 zq/009 zq/082 zq/055 zq/028 zq/001 zq/074 zq/047 zr/090 zr/063 zr/036 zr/009 zr/082 zr/055 zr/028 zr/001 zr/074 zr/047 zs/090 zs/063 zs/036 zs/009 zs/082 zs/055 zs/028 zs/001 zs/074 zs/047 zt/090 zt/063 zt/036 zt/009 zt/082 zt/055 zt/028 zt/001 zt/074 zt/047 zu/090 zu/063 zu/036 zu/009 zu/082 zu/055 zu/028 zu/001 zu/074 zu/047 zv/090 zv/063 zv/036 zv/009 zv/082 zv/055 zv/028 zv/001 zv/074 zv/047 zw/090 zw/063 zw/036 zw/009 zw/082 zw/055 zw/028 zw/001 zw/074 zw/047 zx/090 zx/063 zx/036 zx/009 zx/082 zx/055 zx/028 zx/001 zx/074 zx/047 zy/090 zy/063 zy/036 zy/009 zy/082 zy/055 zy/028 zy/001 zy/074 zy/047 zz/090 zz/063 zz/036 zz/009 zz/082 zz/055 zz/028 zz/001 zz/074 zz/047 zza/090 zza/063 zza/036 zza/009 zza/082 zza/055 zza/028 zza/001 zza/074 zza/047 zzb/090 zzb/063 zzb/036 zzb/009 zzb/082 zzb/055 zzb/028 zzb/001 zzb/074 zzb/047 zzc/090 zzc/063 zzc/036 zzc/009 zzc/082 zzc/055 zzc/028 zzc/001 zzc/074 zzc/047 zzd/090 zzd/063 zzd/036 zzd/009 zzd/082 zzd/055 zzd/028 zzd/001 zzd/074 zzd/047 zze/090 zze/063 zze/036 zze/009 zze/082 zze/055 zze/028 zze/001 zze/074 zze/047 zzf/090 zzf/063 zzf/036 zzf/009 zzf/082 zzf/055 zzf/028 zzf/001 zzf/074 zzf/047 zzg/090 zzg/063 zzg/036 zzg/009 zzg/082 zzg/055 zzg/028 zzg/001 zzg/074 zzg/047 zzh/090 zzh/063 zzh/036 zzh/009 zzh/082 zzh/055 zzh/028 zzh/001 zzh/074 zzh/047 a/020 a/093 a/066 a/039 a/012 a/085 a/058 a/031 a/004 a/077 b/020 b/093 b/066 b/039 b/012 b/085 b/058 b/031 b/004 b/077 c/020 c/093 c/066 c/039 c/012 c/085 c/058 c/031 c/004 c/077 d/020 d/093 d/066 d/039 d/012 d/085 d/058 d/031 d/004 d/077 e/020 e/093 e/066 e/039 e/012 e/085 e/058 e/031 e/004 e/077 f/020 f/093 f/066 f/039 f/012 f/085 f/058 f/031 f/004 f/077 g/020 g/093 g/066 g/039 g/012 g/085 g/058 g/031 g/004 g/077 h/020 h/093 h/066 h/039 h/012 h/085 h/058 h/031 h/004 h/077 i/020 i/093 i/066 i/039 i/012 i/085 i/058 i/031 i/004 i/077 j/020 j/093 j/066 j/039 j/012 j/085 j/058 j/031 j/004 j/077 k/020 k/093 k/066 k/039 k/012 k/085 k/058 k/031 k/004 k/077 l/020 l/093 l/066 l/039 l/012 l/085 l/058 l/031 l/004 l/077 m/020 m/093 m/066 m/039 m/012 m/085 m/058 m/031 m/004 m/077 n/020 n/093 n/066 n/039 n/012 n/085 n/058 n/031 n/004 n/077 o/020 o/093 o/066 o/039 o/012 o/085 o/058 o/031 o/004 o/077 p/020 p/093 p/066 p/039 p/012 p/085 p/058 p/031 p/004 p/077 q/020 q/093 q/066 q/039 q/012 q/085 q/058 q/031 q/004 q/077 r/020 r/093 r/066 r/039 r/012 r/085 r/058 r/031 r/004 r/077 s/020 s/093 s/066 s/039 s/012 s/085 s/058 s/031 s/004 s/077 t/020 t/093 t/066 t/039 t/012 t/085 t/058 t/031 t/004 t/077 u/020 u/093 u/066 u/039 u/012 u/085 u/058 u/031 u/004 u/077 v/020 v/093 v/066 v/039 v/012 v/085 v/058 v/031 v/004 v/077 w/020 w/093 w/066 w/039 w/012 w/085 w/058 w/031 w/004 w/077 x/020 x/093 x/066 x/039 x/012 x/085 x/058 x/031 x/004 x/077 y/020 y/093 y/066 y/039 y/012 y/085 y/058 y/031 y/004 y/077 z/020 z/093 z/066 z/039 z/012 z/085 z/058 z/031 z/004 z/077 za/020 za/093 za/066 za/039 za/012 za/085 za/058 za/031 za/004 za/077 zb/020 zb/093 zb/066 zb/039 zb/012 zb/085 zb/058 zb/031 zb/004 zb/077 zc/020 zc/093 zc/066 zc/039 zc/012 zc/085 zc/058 zc/031 zc/004 zc/077 zd/020 zd/093 zd/066 zd/039 zd/012 zd/085 zd/058 zd/031 zd/004 zd/077 ze/020 ze/093 ze/066 ze/039 ze/012 ze/085 ze/058 ze/031 ze/004 ze/077 zf/020 zf/093 zf/066 zf/039 zf/012 zf/085 zf/058 zf/031 zf/004 zf/077 zg/020 zg/093 zg/066 zg/039 zg/012 zg/085 zg/058 zg/031 zg/004 zg/077 zh/020 zh/093 zh/066 zh/039 zh/012 zh/085 zh/058 zh/031 zh/004 zh/077 zi/020 zi/093 zi/066 zi/039 zi/012 zi/085 zi/058 zi/031 zi/004 zi/077 zj/020 zj/093 zj/066 zj/039 zj/012 zj/085 zj/058 zj/031 zj/004 zj/077 zk/020 zk/093 zk/066 zk/039 zk/012 zk/085 zk/058 zk/031 zk/004 zk/077 zl/020 zl/093 zl/066 zl/039 zl/012 zl/085 zl/058 zl/031 zl/004 zl/077 zm/020 zm/093 zm/066 zm/039 zm/012 zm/085 zm/058 zm/031 zm/004 zm/077 zn/020 zn/093 zn/066 zn/039 zn/012 zn/085 zn/058 zn/031 zn/004 zn/077 zo/020 zo/093 zo/066 zo/039 zo/012 zo/085 zo/058 zo/031 zo/004 zo/077 zp/020 zp/093 zp/066 zp/039 zp/012 zp/085 zp/058 zp/031 zp/004 zp/077 zq/020 zq/093 zq/066 zq/039 zq/012 zq/085 zq/058 zq/031 zq/004 zq/077 zr/020 zr/093 zr/066 zr/039 zr/012 zr/085 zr/058 zr/031 zr/004 zr/077 zs/020 zs/093 zs/066 zs/039 zs/012 zs/085 zs/058 zs/031 zs/004 zs/077 zt/020 zt/093 zt/066 zt/039 zt/012 zt/085 zt/058 zt/031 zt/004 zt/077 zu/020 zu/093 zu/066 zu/039 zu/012 zu/085 zu/058 zu/031 zu/004 zu/077 zv/020 zv/093 zv/066 zv/039 zv/012 zv/085 zv/058 zv/031 zv/004 zv/077 zw/020 zw/093 zw/066 zw/039 zw/012 zw/085 zw/058 zw/031 zw/004 zw/077 zx/020 zx/093 zx/066 zx/039 zx/012 zx/085 zx/058 zx/031 zx/004 zx/077 zy/020 zy/093 zy/066 zy/039 zy/012 zy/085 zy/058 zy/031 zy/004 zy/077 zz/020 zz/093 zz/066 zz/039 zz/012 zz/085 zz/058 zz/031 zz/004 zz/077 zza/020 zza/093 zza/066 zza/039 zza/012 zza/085 zza/058 zza/031 zza/004 zza/077 zzb/020 zzb/093 zzb/066 zzb/039 zzb/012 zzb/085 zzb/058 zzb/031 zzb/004 zzb/077 zzc/020 zzc/093 zzc/066 zzc/039 zzc/012 zzc/085 zzc/058 zzc/031 zzc/004 zzc/077 zzd/020 zzd/093 zzd/066 zzd/039 zzd/012 zzd/085 zzd/058 zzd/031 zzd/004 zzd/077 zze/020 zze/093 zze/066 zze/039 zze/012 zze/085 zze/058 zze/031 zze/004 zze/077 zzf/020 zzf/093 zzf/066 zzf/039 zzf/012 zzf/085 zzf/058 zzf/031 zzf/004 zzf/077 zzg/020 zzg/093 zzg/066 zzg/039 zzg/012 zzg/085 zzg/058 zzg/031 zzg/004 zzg/077 zzh/020 zzh/093 zzh/066 zzh/039 zzh/012 zzh/085 zzh/058 zzh/031 zzh/004 zzh/077
  bookmarks:
    - row_index: 0
      token: Blxm3c7sIqqnygKKx2sK8-E09ISbS4bmGB6po8T_5ckikBXr1qVAoydV7xuZTKiTDnlqAM6WYYnZMeZNCMatOOoXhVI74UouJTUMhiKYTc0UDWy1zkj8p3Xn0qNy3Kul3DsVBORPbyBpaLmDRq088uG7Vti4An7gXlV-LKUw3YPULKExmwDwQ22OhYdoRCfhRqrhD555zD6sqwyaj_QPCewfYUkN7IBpG9WvwX08MpAnRpg8cQsxNUUIIMHVOeyELNeHwumKFtqOIEDvsIECmt3cHjOgSlBtgkQY40JnPwXMX-P14v5HZ67PMdOkk7k-VDK1YWkKtetvt1VeOslhRFnPXrOgfkTdAqVMmWDngYkPSUn2BZ1ZPHlp8PA8S7WBA93sysCYDyeDtu-b4aYtgy74RwZ5HlnS2tgbl_chziZG_gNCROU2VXMqS_DRXJ0s8zodyje8fZsIVeIXcBo0mgekFhSlTe-xkTwIk2-Bs01nrfF0BeWwzR6WDpKYxWnFLV1bWNHhT-MUClFjGEZWgJvFxzqHXtsN7PuZTwlCJFpEfLZDG-dHE5KUEo4_0iQ9krucxQSJgYzj-63jl_zMr3jKDdzCwjcVJj6yDKvdVWxlvYLmJoeGUMyTKnwcT578HtAnESmaHIFh36YNIbRk5E2gKAwCkvsjJcZYS5rmumIGeyQW3FdyMYxvpm1yvwF0W1e_Fqg2LKQmuPg6eoTIL-TSTOXc-DO7JF3K5JO0ENJfbcdi3PawPntRc_bPer2e-tqaJvKoCJ46IC2GipljUVu9tcESiyKMTp0ZaT2Zz35t3CWHTAQQthwgBdPtOUIXBlqlI0L499L1fdDUedYASYbnAcftCVKMFCilMy_WG65fRWNO2iLcYJfwnxgyceS3g7mJPfYbxccL1GVfDWFt6RtoCGD9NXb_Nf2SmtGMeIFYKjtXFIwkMoqGYZLN7Sgg4pxGQlndxKDwv-PbS09zKBWyATFDy6W4kv5i0AbKcQRWJ5IBUeUi7LM4Z_u-mHmcy6tGBv-ECp7SV41149iFG_VtV5BOSEjdU4MVRPePb8S_jDMO8QjwU4CcmLGFK-ZdtMPnWO1Pnib4aWWWmB9_1uHr7IJOPBbYKJQ
    - row_index: 200
      token: Blxmo59pibEYylmHGWjJLeRLhlPs7wUakowG9LFM7HyVLY66JuH4LiLHuEQnverd6r1tL9BVJEikmq3Ch6J0x506XTMEWkf5fmITT0IXCa1B-QDy5Zv5mclXXPL15DmW2-iUts9jeuDiPYqucaNkPeeyS0MlNAZd3oW5b6KbZiQe116ovR5YFB_SJNjlLDKHlJz1ubUozlgP8iVgArkmAIXFOXTfwNHXsLyJ3rQz3cnmOeAvkRCBLZXXx5BOzXty1oOg-om2vW2WmJUeU3FidqtplgW5cAX72VhFemF6TEGl7uW4HCRO9yydsOX-fIvmKQl0h5vpMu2MgpKD6JwrmyaVTSmrTm1y1_DPmvoiyUJmJiCWtwezH2mQb1hfgxTN9ziBgzadddQNCeBmaZZDcKd72jXZ9nUFDRe8-TsahVv0kw75YWgFstPg-HKiospeOHj5ppB4g9RhX1gVp6dQ_hIN1RxvF4mk3qxTFbkuxILtvq1AGcPVZj4VOFa5-D1HoYanrs7H-nwvN2O4aHaBEjPkXggM2JAtxBgG1Jwify6tvPeBlBgIj5BVoToYVOQJWaJQU0SL716gYNDIpWpcMIfwIDqTdVUe40QyFZGOD1F2--BdMnIVHAM-N5XRaCTvA7hMgk_BAiXmSR_adQUdH5QVYvbqj2_-PCIgN0lJx-6HnRkXyk_-WIdSVFTECC93D7-GefKPv-YQqI6j7oYQvQVDiEMQpaEE9rvfP_1OrYmWtGXfxXb7lbZ7nRxVTej74zgI282OOGumYGCHkSSEg6WLExH7Ms_pgYQAjrIyODg6blR3Jr7TXBMOIFdCAixNImUmH0PG_mC7GNUPFDgg8_6_XkkT4rtuYGOlCw_mlR4w06owIpq7mxUY8O1J5Q3f4_F9e0SrkvfZP_G-YX6bRw144cVl8U3dThjY4B7n_m5o9IJ-m_wvHNcef-nzW_osoJwj7E3usLW5GyLYxBM6t_pngK9DvwWm9WA-v2AmeZmB-tlvkyD43NwjrexHUKjaag69CtnruaG4p9hSoapimc1UMuYPQwFDpZL4YgmMZvCCnPHi8mjYYm-rlhXlZnohArI4D6uiLmLkAcniCNIbwOsT9xX7JJtSN6FAfaUQAJD_1TdLh_VbWMOL8BydxcWsuNYF0IJFnsQfZ5Ya7ObUXd1mWeNi7VTe7rnGwRnvdlzeew5HEvGokOu5U6JdEYVStT5PLTRByv0o0Ir8zX7uhiwPjkv7ELGYC2E9on2Hz-heiYny90_WJXJd-MhB2HIOJo0md1eXsTjHorw07bnDPTKYv597KeXd5byGHWO4lEGvoJ5AqdwJL8OgymQLAE7qyczjIl9OJWk8BTA9s8WVJrWrKOyIWwgpb5HvqgXvXUe5O6ITmyg_CgAeDeInkCNCJ_U4FR4nCHsSN3--veWzrf_AqOUiFYycDLwLxfD6n5sTS5qz_YBSwJYRBqH4Ij-VmAsQAYowqJQM5Us
    - row_index: 2000
      token: Blxm7vwTFG7A0tkwCfZd7o1FBbtADAYC7qh72hi6KBHRWZoAUVSaSSx49fxjuol6-8xyH_sPuN1VZWF26h84OiVv2SaTp7LU_jOg1PyGeGqiwox2WfofGdYuW1X_2LYxrcM-48EnoN1T8homial10UY4t1n_qeEibZrXGssUgDIdT8tcRi6ezNC7HtfBPvBZxn-gMzIZoXSZfYJS_m7aToE5ZPY9Bpq1JDLZEkyLd7XvlLNSrKNqULubcu8wFOiUMYY0eseNWAfwJ050L3xmZ95-O69gdkGqRkh5NcvZ7QMzBC3zURio0W9Ki5f_69iAbngMGzP4_gG88I-XdV4nkSYpC4bdqhDxIBstINrgV680yerz_1ehuq16EoDkMKW4NCvlLpWmyqWforRgxPRScO38bXuvayl2UdyxqANadaKGJRsoYzZDhsvG-rWgMjYaAJwVjc2XqZ-jJ1pwb5S42nWSB5ztzRaPTisnHPe--n1Itq6sP9eozOyzQyNfxMlKlV6xG1pcX3Xx9Y_tGjrOcZF2vnu0yNd1YM5jPZmVbvyrrxpCzPdKKK-qxOmwIo_y3oIy7zdBKJ7E8NQ6aV3gfFx-_qzr1vzp-xSatfDryk4A1PR5w47274mlfl6_bqiXk15zNOEeKI21GAV7SE0aX3VfuNScMNSl7shv-QGCEey1zgqCHeU38I_T9m4sk2JiYrdOQuu7FbXtzcVxBBINpZTRzbgBdKnODeyTGOiWbVsxHqkGwZmvcj9QBPrfbe3ZWDSgJlYmjS1BdSCYvz-63WDMErmkwu3HMK53fOdIOwA_jPr1TEC0c3xPGfsjAwA32En31yvxWJ4u6PtWngd7eVf0l69iJ3_d8kYRS2dUIzP9vPuZyvLtmgsCzhlo0kEDmXKNhbEMgHgyutKWAHaqN7uj8Soo5gzkgay3iTgqkcIsGloGL2DaFY3abRqbh-i49AhY13IxbUoltm4I5cCnTqRa2lcFNwwMI68K4IiQqkIiija1AvQ6avzvG-OqYTmprZFmVDInv0F2-Lymf5ovosh4075-TzocGNj4wfCBHW0WRsTcdUxtQQZ3m33iYc8iySc0DyTvyOF4uG5Tbm1f1a6gr6mOGJC1cuwtcxHWNTSCaZCXaoXCpeYOdOVQQ6dSi27_CSyjvOIctzoRFbDTCeKbEkrHSBqaQYDrXiBHj1UaN498MM9mskpKBKJlUz-3oZnjL64Bg7Em2eso0JiRsD4kyMazKf5Xk6N4LeVYmbPsyL-kOFtfX9Wxpaf-hKrWMfJOoXVZQyS3iQbQ-V-T_-5HH7wH4wLwgsrYC9uMSN_cjE5CAaZ4Ywpe9Iu8dE79DyTrCISC5OT-GQaq_7IekBU4WVxmoyNIkrO0vjaTaYkVSCZjjsFhJzMKbvR-bLK1o12x9howvx2TtV_9et2FJdnxyJv340rVRxG5lWysTzYKt7bUqjZPKNMckaK2osgm5onIw1Mp-ms-Yq8DYrUNGUvvQvAbXddWX4F_UiGabnEjmhHAmlEA2KDR-kzDaRoHy1wZhY8sEPlyDknW6KAz9v1NrBCwoR_VfZU3Pt0xfYT9_cD97G8RBoz-Xduy-NAaTaZ0uaQRFDhjWbg3-QHEcm76eaxFZCuqomKr6dHlgZFtMpapl8-VdZAkdpzT3W-DKtJOvmBRTg34QZ1-S21dJ9cCVuhfuh1K7w3yZKtVoCwZkQcMndRLvoghK2PnCco9zFCM0hU3bAHS4N5HsRS6
  resumed_page_size: 1000
- name: full keyset
  sources:
    - entry: |
        name: cases
        type: rest
        url: http://server.invalid
        max_page_size: 20
        loop_guard: default
        paging: {type: keyset, key_type: string}
        max_cursor_bytes: 40
        request: {path: /rows, query: {sort: "{order}", after: "{key}", limit: "{limit}", from: "{time.from}", to: "{time.to}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: inexact}, owner: {type: keyword}, author: {type: keyword}}
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 44
        max_row_bytes: 2097174
        sortable: false
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:44609 (scope 858decb4)
            traits: {custodian: 2}
            paging: {cursor_type: keyset, max_page_size: 20, cursor_bytes: 44, time_cursor_bytes: 24, id_bytes: 8}
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
      copy_count: 60
  rows: a/000 b/000 c/000 d/000 e/000 f/000 g/000 h/000 i/000 j/000 k/000 l/000 m/000 n/000 o/000 p/000 q/000 r/000 s/000 t/000 u/000 v/000 w/000 x/000 y/000 z/000 za/000 zb/000 zc/000 zd/000 ze/000 zf/000 zg/000 zh/000 zi/000 zj/000 zk/000 zl/000 zm/000 zn/000 zo/000 zp/000 zq/000 zr/000 zs/000 zt/000 zu/000 zv/000 zw/000 zx/000 zy/000 zz/000 zza/000 zzb/000 zzc/000 zzd/000 zze/000 zzf/000 zzg/000 zzh/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 b/001 b/002 b/003 b/004 b/005 b/006 b/007 b/008 b/009 b/010 c/001 c/002 c/003 c/004 c/005 c/006 c/007 c/008 c/009 c/010 d/001 d/002 d/003 d/004 d/005 d/006 d/007 d/008 d/009 d/010 e/001 e/002 e/003 e/004 e/005 e/006 e/007 e/008 e/009 e/010 f/001 f/002 f/003 f/004 f/005 f/006 f/007 f/008 f/009 f/010 g/001 g/002 g/003 g/004 g/005 g/006 g/007 g/008 g/009 g/010 h/001 h/002 h/003 h/004 h/005 h/006 h/007 h/008 h/009 h/010 i/001 i/002 i/003 i/004 i/005 i/006 i/007 i/008 i/009 i/010 j/001 j/002 j/003 j/004 j/005 j/006 j/007 j/008 j/009 j/010 k/001 k/002 k/003 k/004 k/005 k/006 k/007 k/008 k/009 k/010 l/001 l/002 l/003 l/004 l/005 l/006 l/007 l/008 l/009 l/010 m/001 m/002 m/003 m/004 m/005 m/006 m/007 m/008 m/009 m/010 n/001 n/002 n/003 n/004 n/005 n/006 n/007 n/008 n/009 n/010 o/001 o/002 o/003 o/004 o/005 o/006 o/007 o/008 o/009 o/010 p/001 p/002 p/003 p/004 p/005 p/006 p/007 p/008 p/009 p/010 q/001 q/002 q/003 q/004 q/005 q/006 q/007 q/008 q/009 q/010 r/001 r/002 r/003 r/004 r/005 r/006 r/007 r/008 r/009 r/010 s/001 s/002 s/003 s/004 s/005 s/006 s/007 s/008 s/009 s/010 t/001 t/002 t/003 t/004 t/005 t/006 t/007 t/008 t/009 t/010 u/001 u/002 u/003 u/004 u/005 u/006 u/007 u/008 u/009 u/010 v/001 v/002 v/003 v/004 v/005 v/006 v/007 v/008 v/009 v/010 w/001 w/002 w/003 w/004 w/005 w/006 w/007 w/008 w/009 w/010 x/001 x/002 x/003 x/004 x/005 x/006 x/007 x/008 x/009 x/010 y/001 y/002 y/003 y/004 y/005 y/006 y/007 y/008 y/009 y/010 z/001 z/002 z/003 z/004 z/005 z/006 z/007 z/008 z/009 z/010 za/001 za/002 za/003 za/004 za/005 za/006 za/007 za/008 za/009 za/010 zb/001 zb/002 zb/003 zb/004 zb/005 zb/006 zb/007 zb/008 zb/009 zb/010 zc/001 zc/002 zc/003 zc/004 zc/005 zc/006 zc/007 zc/008 zc/009 zc/010 zd/001 zd/002 zd/003 zd/004 zd/005 zd/006 zd/007 zd/008 zd/009 zd/010 ze/001 ze/002 ze/003 ze/004 ze/005 ze/006 ze/007 ze/008 ze/009 ze/010 zf/001 zf/002 zf/003 zf/004 zf/005 zf/006 zf/007 zf/008 zf/009 zf/010 zg/001 zg/002 zg/003 zg/004 zg/005 zg/006 zg/007 zg/008 zg/009 zg/010 zh/001 zh/002 zh/003 zh/004 zh/005 zh/006 zh/007 zh/008 zh/009 zh/010 zi/001 zi/002 zi/003 zi/004 zi/005 zi/006 zi/007 zi/008 zi/009 zi/010 zj/001 zj/002 zj/003 zj/004 zj/005 zj/006 zj/007 zj/008 zj/009 zj/010 zk/001 zk/002 zk/003 zk/004 zk/005 zk/006 zk/007 zk/008 zk/009 zk/010 zl/001 zl/002 zl/003 zl/004 zl/005 zl/006 zl/007 zl/008 zl/009 zl/010 zm/001 zm/002 zm/003 zm/004 zm/005 zm/006 zm/007 zm/008 zm/009 zm/010 zn/001 zn/002 zn/003 zn/004 zn/005 zn/006 zn/007 zn/008 zn/009 zn/010 zo/001 zo/002 zo/003 zo/004 zo/005 zo/006 zo/007 zo/008 zo/009 zo/010 zp/001 zp/002 zp/003 zp/004 zp/005 zp/006 zp/007 zp/008 zp/009 zp/010 zq/001 zq/002 zq/003 zq/004 zq/005 zq/006 zq/007 zq/008 zq/009 zq/010 zr/001 zr/002 zr/003 zr/004 zr/005 zr/006 zr/007 zr/008 zr/009 zr/010 zs/001 zs/002 zs/003 zs/004 zs/005 zs/006 zs/007 zs/008 zs/009 zs/010 zt/001 zt/002 zt/003 zt/004 zt/005 zt/006 zt/007 zt/008 zt/009 zt/010 zu/001 zu/002 zu/003 zu/004 zu/005 zu/006 zu/007 zu/008 zu/009 zu/010 zv/001 zv/002 zv/003 zv/004 zv/005 zv/006 zv/007 zv/008 zv/009 zv/010 zw/001 zw/002 zw/003 zw/004 zw/005 zw/006 zw/007 zw/008 zw/009 zw/010 zx/001 zx/002 zx/003 zx/004 zx/005 zx/006 zx/007 zx/008 zx/009 zx/010 zy/001 zy/002 zy/003 zy/004 zy/005 zy/006 zy/007 zy/008 zy/009 zy/010 zz/001 zz/002 zz/003 zz/004 zz/005 zz/006 zz/007 zz/008 zz/009 zz/010 zza/001 zza/002 zza/003 zza/004 zza/005 zza/006 zza/007 zza/008 zza/009 zza/010 zzb/001 zzb/002 zzb/003 zzb/004 zzb/005 zzb/006 zzb/007 zzb/008 zzb/009 zzb/010 zzc/001 zzc/002 zzc/003 zzc/004 zzc/005 zzc/006 zzc/007 zzc/008 zzc/009 zzc/010 zzd/001 zzd/002 zzd/003 zzd/004 zzd/005 zzd/006 zzd/007 zzd/008 zzd/009 zzd/010 zze/001 zze/002 zze/003 zze/004 zze/005 zze/006 zze/007 zze/008 zze/009 zze/010 zzf/001 zzf/002 zzf/003 zzf/004 zzf/005 zzf/006 zzf/007 zzf/008 zzf/009 zzf/010 zzg/001 zzg/002 zzg/003 zzg/004 zzg/005 zzg/006 zzg/007 zzg/008 zzg/009 zzg/010 zzh/001 zzh/002 zzh/003 zzh/004 zzh/005 zzh/006 zzh/007 zzh/008 zzh/009 zzh/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 b/011 b/012 b/013 b/014 b/015 b/016 b/017 b/018 b/019 b/020 c/011 c/012 c/013 c/014 c/015 c/016 c/017 c/018 c/019 c/020 d/011 d/012 d/013 d/014 d/015 d/016 d/017 d/018 d/019 d/020 e/011 e/012 e/013 e/014 e/015 e/016 e/017 e/018 e/019 e/020 f/011 f/012 f/013 f/014 f/015 f/016 f/017 f/018 f/019 f/020 g/011 g/012 g/013 g/014 g/015 g/016 g/017 g/018 g/019 g/020 h/011 h/012 h/013 h/014 h/015 h/016 h/017 h/018 h/019 h/020 i/011 i/012 i/013 i/014 i/015 i/016 i/017 i/018 i/019 i/020 j/011 j/012 j/013 j/014 j/015 j/016 j/017 j/018 j/019 j/020 k/011 k/012 k/013 k/014 k/015 k/016 k/017 k/018 k/019 k/020 l/011 l/012 l/013 l/014 l/015 l/016 l/017 l/018 l/019 l/020 m/011 m/012 m/013 m/014 m/015 m/016 m/017 m/018 m/019 m/020 n/011 n/012 n/013 n/014 n/015 n/016 n/017 n/018 n/019 n/020 o/011 o/012 o/013 o/014 o/015 o/016 o/017 o/018 o/019 o/020 p/011 p/012 p/013 p/014 p/015 p/016 p/017 p/018 p/019 p/020 q/011 q/012 q/013 q/014 q/015 q/016 q/017 q/018 q/019 q/020 r/011 r/012 r/013 r/014 r/015 r/016 r/017 r/018 r/019 r/020 s/011 s/012 s/013 s/014 s/015 s/016 s/017 s/018 s/019 s/020 t/011 t/012 t/013 t/014 t/015 t/016 t/017 t/018 t/019 t/020 u/011 u/012 u/013 u/014 u/015 u/016 u/017 u/018 u/019 u/020 v/011 v/012 v/013 v/014 v/015 v/016 v/017 v/018 v/019 v/020 w/011 w/012 w/013 w/014 w/015 w/016 w/017 w/018 w/019 w/020 x/011 x/012 x/013 x/014 x/015 x/016 x/017 x/018 x/019 x/020 y/011 y/012 y/013 y/014 y/015 y/016 y/017 y/018 y/019 y/020 z/011 z/012 z/013 z/014 z/015 z/016 z/017 z/018 z/019 z/020 za/011 za/012 za/013 za/014 za/015 za/016 za/017 za/018 za/019 za/020 zb/011 zb/012 zb/013 zb/014 zb/015 zb/016 zb/017 zb/018 zb/019 zb/020 zc/011 zc/012 zc/013 zc/014 zc/015 zc/016 zc/017 zc/018 zc/019 zc/020 zd/011 zd/012 zd/013 zd/014 zd/015 zd/016 zd/017 zd/018 zd/019 zd/020 ze/011 ze/012 ze/013 ze/014 ze/015 ze/016 ze/017 ze/018 ze/019 ze/020 zf/011 zf/012 zf/013 zf/014 zf/015 zf/016 zf/017 zf/018 zf/019 zf/020 zg/011 zg/012 zg/013 zg/014 zg/015 zg/016 zg/017 zg/018 zg/019 zg/020 zh/011 zh/012 zh/013 zh/014 zh/015 zh/016 zh/017 zh/018 zh/019 zh/020 zi/011 zi/012 zi/013 zi/014 zi/015 zi/016 zi/017 zi/018 zi/019 zi/020 zj/011 zj/012 zj/013 zj/014 zj/015 zj/016 zj/017 zj/018 zj/019 zj/020 zk/011 zk/012 zk/013 zk/014 zk/015 zk/016 zk/017 zk/018 zk/019 zk/020 zl/011 zl/012 zl/013 zl/014 zl/015 zl/016 zl/017 zl/018 zl/019 zl/020 zm/011 zm/012 zm/013 zm/014 zm/015 zm/016 zm/017 zm/018 zm/019 zm/020 zn/011 zn/012 zn/013 zn/014 zn/015 zn/016 zn/017 zn/018 zn/019 zn/020 zo/011 zo/012 zo/013 zo/014 zo/015 zo/016 zo/017 zo/018 zo/019 zo/020 zp/011 zp/012 zp/013 zp/014 zp/015 zp/016 zp/017 zp/018 zp/019 zp/020 zq/011 zq/012 zq/013 zq/014 zq/015 zq/016 zq/017 zq/018 zq/019 zq/020 zr/011 zr/012 zr/013 zr/014 zr/015 zr/016 zr/017 zr/018 zr/019 zr/020 zs/011 zs/012 zs/013 zs/014 zs/015 zs/016 zs/017 zs/018 zs/019 zt/011 zt/012 zt/013 zt/014 zt/015 zt/016 zt/017 zt/018 zt/019 zu/011 zu/012 zu/013 zu/014 zu/015 zu/016 zu/017 zu/018 zu/019 zv/011 zv/012 zv/013 zv/014 zv/015 zv/016 zv/017 zv/018 zv/019 zw/011 zw/012 zw/013 zw/014 zw/015 zw/016 zw/017 zw/018 zw/019 zx/011 zx/012 zx/013 zx/014 zx/015 zx/016 zx/017 zx/018 zx/019 zy/011 zy/012 zy/013 zy/014 zy/015 zy/016 zy/017 zy/018 zy/019 zz/011 zz/012 zz/013 zz/014 zz/015 zz/016 zz/017 zz/018 zz/019 zza/011 zza/012 zza/013 zza/014 zza/015 zza/016 zza/017 zza/018 zza/019 zzb/011 zzb/012 zzb/013 zzb/014 zzb/015 zzb/016 zzb/017 zzb/018 zzb/019 zzc/011 zzc/012 zzc/013 zzc/014 zzc/015 zzc/016 zzc/017 zzc/018 zzc/019 zzd/011 zzd/012 zzd/013 zzd/014 zzd/015 zzd/016 zzd/017 zzd/018 zzd/019 zze/011 zze/012 zze/013 zze/014 zze/015 zze/016 zze/017 zze/018 zze/019 zzf/011 zzf/012 zzf/013 zzf/014 zzf/015 zzf/016 zzf/017 zzf/018 zzf/019 zzg/011 zzg/012 zzg/013 zzg/014 zzg/015 zzg/016 zzg/017 zzg/018 zzg/019 zzh/011 zzh/012 zzh/013 zzh/014 zzh/015 zzh/016 zzh/017 zzh/018 zzh/019 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 b/021 b/022 b/023 b/024 b/025 b/026 b/027 b/028 b/029 b/030 c/021 c/022 c/023 c/024 c/025 c/026 c/027 c/028 c/029 c/030 d/021 d/022 d/023 d/024 d/025 d/026 d/027 d/028 d/029 d/030 e/021 e/022 e/023 e/024 e/025 e/026 e/027 e/028 e/029 e/030 f/021 f/022 f/023 f/024 f/025 f/026 f/027 f/028 f/029 f/030 g/021 g/022 g/023 g/024 g/025 g/026 g/027 g/028 g/029 g/030 h/021 h/022 h/023 h/024 h/025 h/026 h/027 h/028 h/029 h/030 i/021 i/022 i/023 i/024 i/025 i/026 i/027 i/028 i/029 i/030 j/021 j/022 j/023 j/024 j/025 j/026 j/027 j/028 j/029 j/030 k/021 k/022 k/023 k/024 k/025 k/026 k/027 k/028 k/029 k/030 l/021 l/022 l/023 l/024 l/025 l/026 l/027 l/028 l/029 l/030 m/021 m/022 m/023 m/024 m/025 m/026 m/027 m/028 m/029 m/030 n/021 n/022 n/023 n/024 n/025 n/026 n/027 n/028 n/029 n/030 o/021 o/022 o/023 o/024 o/025 o/026 o/027 o/028 o/029 o/030 p/021 p/022 p/023 p/024 p/025 p/026 p/027 p/028 p/029 p/030 q/021 q/022 q/023 q/024 q/025 q/026 q/027 q/028 q/029 q/030 r/021 r/022 r/023 r/024 r/025 r/026 r/027 r/028 r/029 r/030 s/021 s/022 s/023 s/024 s/025 s/026 s/027 s/028 s/029 s/030 t/021 t/022 t/023 t/024 t/025 t/026 t/027 t/028 t/029 t/030 u/021 u/022 u/023 u/024 u/025 u/026 u/027 u/028 u/029 u/030 v/021 v/022 v/023 v/024 v/025 v/026 v/027 v/028 v/029 v/030 w/021 w/022 w/023 w/024 w/025 w/026 w/027 w/028 w/029 w/030 x/021 x/022 x/023 x/024 x/025 x/026 x/027 x/028 x/029 x/030 y/021 y/022 y/023 y/024 y/025 y/026 y/027 y/028 y/029 y/030 z/021 z/022 z/023 z/024 z/025 z/026 z/027 z/028 z/029 z/030 za/021 za/022 za/023 za/024 za/025 za/026 za/027 za/028 za/029 za/030 zb/021 zb/022 zb/023 zb/024 zb/025 zb/026 zb/027 zb/028 zb/029 zb/030 zc/021 zc/022 zc/023 zc/024 zc/025 zc/026 zc/027 zc/028 zc/029 zc/030 zd/021 zd/022 zd/023 zd/024 zd/025 zd/026 zd/027 zd/028 zd/029 zd/030 ze/021 ze/022 ze/023 ze/024 ze/025 ze/026 ze/027 ze/028 ze/029 ze/030 zf/021 zf/022 zf/023 zf/024 zf/025 zf/026 zf/027 zf/028 zf/029 zf/030 zg/021 zg/022 zg/023 zg/024 zg/025 zg/026 zg/027 zg/028 zg/029 zg/030 zh/021 zh/022 zh/023 zh/024 zh/025 zh/026 zh/027 zh/028 zh/029 zh/030 zi/021 zi/022 zi/023 zi/024 zi/025 zi/026 zi/027 zi/028 zi/029 zi/030 zj/021 zj/022 zj/023 zj/024 zj/025 zj/026 zj/027 zj/028 zj/029 zj/030 zk/021 zk/022 zk/023 zk/024 zk/025 zk/026 zk/027 zk/028 zk/029 zk/030 zl/021 zl/022 zl/023 zl/024 zl/025 zl/026 zl/027 zl/028 zl/029 zl/030 zm/021 zm/022 zm/023 zm/024 zm/025 zm/026 zm/027 zm/028 zm/029 zm/030 zn/021 zn/022 zn/023 zn/024 zn/025 zn/026 zn/027 zn/028 zn/029 zn/030 zo/021 zo/022 zo/023 zo/024 zo/025 zo/026 zo/027 zo/028 zo/029 zo/030 zp/021 zp/022 zp/023 zp/024 zp/025 zp/026 zp/027 zp/028 zp/029 zp/030 zq/021 zq/022 zq/023 zq/024 zq/025 zq/026 zq/027 zq/028 zq/029 zq/030 zr/021 zr/022 zr/023 zr/024 zr/025 zr/026 zr/027 zr/028 zr/029 zr/030 zs/020 zs/021 zs/022 zs/023 zs/024 zs/025 zs/026 zs/027 zs/028 zs/029 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 b/031 b/032 b/033 b/034 b/035 b/036 b/037 b/038 b/039 b/040 c/031 c/032 c/033 c/034 c/035 c/036 c/037 c/038 c/039 c/040 d/031 d/032 d/033 d/034 d/035 d/036 d/037 d/038 d/039 d/040 e/031 e/032 e/033 e/034 e/035 e/036 e/037 e/038 e/039 e/040 f/031 f/032 f/033 f/034 f/035 f/036 f/037 f/038 f/039 f/040 g/031 g/032 g/033 g/034 g/035 g/036 g/037 g/038 g/039 g/040 h/031 h/032 h/033 h/034 h/035 h/036 h/037 h/038 h/039 h/040 i/031 i/032 i/033 i/034 i/035 i/036 i/037 i/038 i/039 i/040 j/031 j/032 j/033 j/034 j/035 j/036 j/037 j/038 j/039 j/040 k/031 k/032 k/033 k/034 k/035 k/036 k/037 k/038 k/039 k/040 l/031 l/032 l/033 l/034 l/035 l/036 l/037 l/038 l/039 l/040 m/031 m/032 m/033 m/034 m/035 m/036 m/037 m/038 m/039 m/040 n/031 n/032 n/033 n/034 n/035 n/036 n/037 n/038 n/039 n/040 o/031 o/032 o/033 o/034 o/035 o/036 o/037 o/038 o/039 o/040 p/031 p/032 p/033 p/034 p/035 p/036 p/037 p/038 p/039 p/040 q/031 q/032 q/033 q/034 q/035 q/036 q/037 q/038 q/039 q/040 r/031 r/032 r/033 r/034 r/035 r/036 r/037 r/038 r/039 r/040 s/031 s/032 s/033 s/034 s/035 s/036 s/037 s/038 s/039 s/040 t/031 t/032 t/033 t/034 t/035 t/036 t/037 t/038 t/039 t/040 u/031 u/032 u/033 u/034 u/035 u/036 u/037 u/038 u/039 u/040 v/031 v/032 v/033 v/034 v/035 v/036 v/037 v/038 v/039 v/040 w/031 w/032 w/033 w/034 w/035 w/036 w/037 w/038 w/039 w/040 x/031 x/032 x/033 x/034 x/035 x/036 x/037 x/038 x/039 x/040 y/031 y/032 y/033 y/034 y/035 y/036 y/037 y/038 y/039 y/040 z/031 z/032 z/033 z/034 z/035 z/036 z/037 z/038 z/039 z/040 za/031 za/032 za/033 za/034 za/035 za/036 za/037 za/038 za/039 za/040 zb/031 zb/032 zb/033 zb/034 zb/035 zb/036 zb/037 zb/038 zb/039 zb/040 zc/031 zc/032 zc/033 zc/034 zc/035 zc/036 zc/037 zc/038 zc/039 zc/040 zd/031 zd/032 zd/033 zd/034 zd/035 zd/036 zd/037 zd/038 zd/039 zd/040 ze/031 ze/032 ze/033 ze/034 ze/035 ze/036 ze/037 ze/038 ze/039 ze/040 zf/031 zf/032 zf/033 zf/034 zf/035 zf/036 zf/037 zf/038 zf/039 zf/040 zg/031 zg/032 zg/033 zg/034 zg/035 zg/036 zg/037 zg/038 zg/039 zg/040 zh/031 zh/032 zh/033 zh/034 zh/035 zh/036 zh/037 zh/038 zh/039 zh/040 zi/031 zi/032 zi/033 zi/034 zi/035 zi/036 zi/037 zi/038 zi/039 zi/040 zj/031 zj/032 zj/033 zj/034 zj/035 zj/036 zj/037 zj/038 zj/039 zj/040 zk/031 zk/032 zk/033 zk/034 zk/035 zk/036 zk/037 zk/038 zk/039 zk/040 zl/031 zl/032 zl/033 zl/034 zl/035 zl/036 zl/037 zl/038 zl/039 zl/040 zm/031 zm/032 zm/033 zm/034 zm/035 zm/036 zm/037 zm/038 zm/039 zm/040 zn/031 zn/032 zn/033 zn/034 zn/035 zn/036 zn/037 zn/038 zn/039 zn/040 zo/031 zo/032 zo/033 zo/034 zo/035 zo/036 zo/037 zo/038 zo/039 zo/040 zp/031 zp/032 zp/033 zp/034 zp/035 zp/036 zp/037 zp/038 zp/039 zp/040 zq/031 zq/032 zq/033 zq/034 zq/035 zq/036 zq/037 zq/038 zq/039 zq/040 zr/031 zr/032 zr/033 zr/034 zr/035 zr/036 zr/037 zr/038 zr/039 zr/040 zs/030 zs/031 zs/032 zs/033 zs/034 zs/035 zs/036 zs/037 zs/038 zs/039 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 b/041 b/042 b/043 b/044 b/045 b/046 b/047 b/048 b/049 b/050 c/041 c/042 c/043 c/044 c/045 c/046 c/047 c/048 c/049 c/050 d/041 d/042 d/043 d/044 d/045 d/046 d/047 d/048 d/049 d/050 e/041 e/042 e/043 e/044 e/045 e/046 e/047 e/048 e/049 e/050 f/041 f/042 f/043 f/044 f/045 f/046 f/047 f/048 f/049 f/050 g/041 g/042 g/043 g/044 g/045 g/046 g/047 g/048 g/049 g/050 h/041 h/042 h/043 h/044 h/045 h/046 h/047 h/048 h/049 h/050 i/041 i/042 i/043 i/044 i/045 i/046 i/047 i/048 i/049 i/050 j/041 j/042 j/043 j/044 j/045 j/046 j/047 j/048 j/049 j/050 k/041 k/042 k/043 k/044 k/045 k/046 k/047 k/048 k/049 k/050 l/041 l/042 l/043 l/044 l/045 l/046 l/047 l/048 l/049 l/050 m/041 m/042 m/043 m/044 m/045 m/046 m/047 m/048 m/049 m/050 n/041 n/042 n/043 n/044 n/045 n/046 n/047 n/048 n/049 n/050 o/041 o/042 o/043 o/044 o/045 o/046 o/047 o/048 o/049 o/050 p/041 p/042 p/043 p/044 p/045 p/046 p/047 p/048 p/049 p/050 q/041 q/042 q/043 q/044 q/045 q/046 q/047 q/048 q/049 q/050 r/041 r/042 r/043 r/044 r/045 r/046 r/047 r/048 r/049 r/050 s/041 s/042 s/043 s/044 s/045 s/046 s/047 s/048 s/049 s/050 t/041 t/042 t/043 t/044 t/045 t/046 t/047 t/048 t/049 t/050 u/041 u/042 u/043 u/044 u/045 u/046 u/047 u/048 u/049 u/050 v/041 v/042 v/043 v/044 v/045 v/046 v/047 v/048 v/049 v/050 w/041 w/042 w/043 w/044 w/045 w/046 w/047 w/048 w/049 w/050 x/041 x/042 x/043 x/044 x/045 x/046 x/047 x/048 x/049 x/050 y/041 y/042 y/043 y/044 y/045 y/046 y/047 y/048 y/049 y/050 z/041 z/042 z/043 z/044 z/045 z/046 z/047 z/048 z/049 z/050 za/041 za/042 za/043 za/044 za/045 za/046 za/047 za/048 za/049 za/050 zb/041 zb/042 zb/043 zb/044 zb/045 zb/046 zb/047 zb/048 zb/049 zb/050 zc/041 zc/042 zc/043 zc/044 zc/045 zc/046 zc/047 zc/048 zc/049 zc/050 zd/041 zd/042 zd/043 zd/044 zd/045 zd/046 zd/047 zd/048 zd/049 zd/050 ze/041 ze/042 ze/043 ze/044 ze/045 ze/046 ze/047 ze/048 ze/049 ze/050 zf/041 zf/042 zf/043 zf/044 zf/045 zf/046 zf/047 zf/048 zf/049 zf/050 zg/041 zg/042 zg/043 zg/044 zg/045 zg/046 zg/047 zg/048 zg/049 zg/050 zh/041 zh/042 zh/043 zh/044 zh/045 zh/046 zh/047 zh/048 zh/049 zh/050 zi/041 zi/042 zi/043 zi/044 zi/045 zi/046 zi/047 zi/048 zi/049 zi/050 zj/041 zj/042 zj/043 zj/044 zj/045 zj/046 zj/047 zj/048 zj/049 zj/050 zk/041 zk/042 zk/043 zk/044 zk/045 zk/046 zk/047 zk/048 zk/049 zk/050 zl/041 zl/042 zl/043 zl/044 zl/045 zl/046 zl/047 zl/048 zl/049 zl/050 zm/041 zm/042 zm/043 zm/044 zm/045 zm/046 zm/047 zm/048 zm/049 zm/050 zn/041 zn/042 zn/043 zn/044 zn/045 zn/046 zn/047 zn/048 zn/049 zn/050 zo/041 zo/042 zo/043 zo/044 zo/045 zo/046 zo/047 zo/048 zo/049 zo/050 zp/041 zp/042 zp/043 zp/044 zp/045 zp/046 zp/047 zp/048 zp/049 zp/050 zq/041 zq/042 zq/043 zq/044 zq/045 zq/046 zq/047 zq/048 zq/049 zq/050 zr/041 zr/042 zr/043 zr/044 zr/045 zr/046 zr/047 zr/048 zr/049 zr/050 zs/040 zs/041 zs/042 zs/043 zs/044 zs/045 zs/046 zs/047 zs/048 zs/049 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 b/051 b/052 b/053 b/054 b/055 b/056 b/057 b/058 b/059 b/060 c/051 c/052 c/053 c/054 c/055 c/056 c/057 c/058 c/059 c/060 d/051 d/052 d/053 d/054 d/055 d/056 d/057 d/058 d/059 d/060 e/051 e/052 e/053 e/054 e/055 e/056 e/057 e/058 e/059 e/060 f/051 f/052 f/053 f/054 f/055 f/056 f/057 f/058 f/059 f/060 g/051 g/052 g/053 g/054 g/055 g/056 g/057 g/058 g/059 g/060 h/051 h/052 h/053 h/054 h/055 h/056 h/057 h/058 h/059 h/060 i/051 i/052 i/053 i/054 i/055 i/056 i/057 i/058 i/059 i/060 j/051 j/052 j/053 j/054 j/055 j/056 j/057 j/058 j/059 j/060 k/051 k/052 k/053 k/054 k/055 k/056 k/057 k/058 k/059 k/060 l/051 l/052 l/053 l/054 l/055 l/056 l/057 l/058 l/059 l/060 m/051 m/052 m/053 m/054 m/055 m/056 m/057 m/058 m/059 m/060 n/051 n/052 n/053 n/054 n/055 n/056 n/057 n/058 n/059 n/060 o/051 o/052 o/053 o/054 o/055 o/056 o/057 o/058 o/059 o/060 p/051 p/052 p/053 p/054 p/055 p/056 p/057 p/058 p/059 p/060 q/051 q/052 q/053 q/054 q/055 q/056 q/057 q/058 q/059 q/060 r/051 r/052 r/053 r/054 r/055 r/056 r/057 r/058 r/059 r/060 s/051 s/052 s/053 s/054 s/055 s/056 s/057 s/058 s/059 s/060 t/051 t/052 t/053 t/054 t/055 t/056 t/057 t/058 t/059 t/060 u/051 u/052 u/053 u/054 u/055 u/056 u/057 u/058 u/059 u/060 v/051 v/052 v/053 v/054 v/055 v/056 v/057 v/058 v/059 v/060 w/051 w/052 w/053 w/054 w/055 w/056 w/057 w/058 w/059 w/060 x/051 x/052 x/053 x/054 x/055 x/056 x/057 x/058 x/059 x/060 y/051 y/052 y/053 y/054 y/055 y/056 y/057 y/058 y/059 y/060 z/051 z/052 z/053 z/054 z/055 z/056 z/057 z/058 z/059 z/060 za/051 za/052 za/053 za/054 za/055 za/056 za/057 za/058 za/059 za/060 zb/051 zb/052 zb/053 zb/054 zb/055 zb/056 zb/057 zb/058 zb/059 zb/060 zc/051 zc/052 zc/053 zc/054 zc/055 zc/056 zc/057 zc/058 zc/059 zc/060 zd/051 zd/052 zd/053 zd/054 zd/055 zd/056 zd/057 zd/058 zd/059 zd/060 ze/051 ze/052 ze/053 ze/054 ze/055 ze/056 ze/057 ze/058 ze/059 ze/060 zf/051 zf/052 zf/053 zf/054 zf/055 zf/056 zf/057 zf/058 zf/059 zf/060 zg/051 zg/052 zg/053 zg/054 zg/055 zg/056 zg/057 zg/058 zg/059 zg/060 zh/051 zh/052 zh/053 zh/054 zh/055 zh/056 zh/057 zh/058 zh/059 zh/060 zi/051 zi/052 zi/053 zi/054 zi/055 zi/056 zi/057 zi/058 zi/059 zi/060 zj/051 zj/052 zj/053 zj/054 zj/055 zj/056 zj/057 zj/058 zj/059 zj/060 zk/051 zk/052 zk/053 zk/054 zk/055 zk/056 zk/057 zk/058 zk/059 zk/060 zl/051 zl/052 zl/053 zl/054 zl/055 zl/056 zl/057 zl/058 zl/059 zl/060 zm/051 zm/052 zm/053 zm/054 zm/055 zm/056 zm/057 zm/058 zm/059 zm/060 zn/051 zn/052 zn/053 zn/054 zn/055 zn/056 zn/057 zn/058 zn/059 zn/060 zo/051 zo/052 zo/053 zo/054 zo/055 zo/056 zo/057 zo/058 zo/059 zo/060 zp/051 zp/052 zp/053 zp/054 zp/055 zp/056 zp/057 zp/058 zp/059 zp/060 zq/051 zq/052 zq/053 zq/054 zq/055 zq/056 zq/057 zq/058 zq/059 zq/060 zr/051 zr/052 zr/053 zr/054 zr/055 zr/056 zr/057 zr/058 zr/059 zr/060 zs/050 zs/051 zs/052 zs/053 zs/054 zs/055 zs/056 zs/057 zs/058 zs/059 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 b/061 b/062 b/063 b/064 b/065 b/066 b/067 b/068 b/069 b/070 c/061 c/062 c/063 c/064 c/065 c/066 c/067 c/068 c/069 c/070 d/061 d/062 d/063 d/064 d/065 d/066 d/067 d/068 d/069 d/070 e/061 e/062 e/063 e/064 e/065 e/066 e/067 e/068 e/069 e/070 f/061 f/062 f/063 f/064 f/065 f/066 f/067 f/068 f/069 f/070 g/061 g/062 g/063 g/064 g/065 g/066 g/067 g/068 g/069 g/070 h/061 h/062 h/063 h/064 h/065 h/066 h/067 h/068 h/069 h/070 i/061 i/062 i/063 i/064 i/065 i/066 i/067 i/068 i/069 i/070 j/061 j/062 j/063 j/064 j/065 j/066 j/067 j/068 j/069 j/070 k/061 k/062 k/063 k/064 k/065 k/066 k/067 k/068 k/069 k/070 l/061 l/062 l/063 l/064 l/065 l/066 l/067 l/068 l/069 l/070 m/061 m/062 m/063 m/064 m/065 m/066 m/067 m/068 m/069 m/070 n/061 n/062 n/063 n/064 n/065 n/066 n/067 n/068 n/069 n/070 o/061 o/062 o/063 o/064 o/065 o/066 o/067 o/068 o/069 o/070 p/061 p/062 p/063 p/064 p/065 p/066 p/067 p/068 p/069 p/070 q/061 q/062 q/063 q/064 q/065 q/066 q/067 q/068 q/069 q/070 r/061 r/062 r/063 r/064 r/065 r/066 r/067 r/068 r/069 r/070 s/061 s/062 s/063 s/064 s/065 s/066 s/067 s/068 s/069 s/070 t/061 t/062 t/063 t/064 t/065 t/066 t/067 t/068 t/069 t/070 u/061 u/062 u/063 u/064 u/065 u/066 u/067 u/068 u/069 u/070 v/061 v/062 v/063 v/064 v/065 v/066 v/067 v/068 v/069 v/070 w/061 w/062 w/063 w/064 w/065 w/066 w/067 w/068 w/069 w/070 x/061 x/062 x/063 x/064 x/065 x/066 x/067 x/068 x/069 x/070 y/061 y/062 y/063 y/064 y/065 y/066 y/067 y/068 y/069 y/070 z/061 z/062 z/063 z/064 z/065 z/066 z/067 z/068 z/069 z/070 za/061 za/062 za/063 za/064 za/065 za/066 za/067 za/068 za/069 za/070 zb/061 zb/062 zb/063 zb/064 zb/065 zb/066 zb/067 zb/068 zb/069 zb/070 zc/061 zc/062 zc/063 zc/064 zc/065 zc/066 zc/067 zc/068 zc/069 zc/070 zd/061 zd/062 zd/063 zd/064 zd/065 zd/066 zd/067 zd/068 zd/069 zd/070 ze/061 ze/062 ze/063 ze/064 ze/065 ze/066 ze/067 ze/068 ze/069 ze/070 zf/061 zf/062 zf/063 zf/064 zf/065 zf/066 zf/067 zf/068 zf/069 zf/070 zg/061 zg/062 zg/063 zg/064 zg/065 zg/066 zg/067 zg/068 zg/069 zg/070 zh/061 zh/062 zh/063 zh/064 zh/065 zh/066 zh/067 zh/068 zh/069 zh/070 zi/061 zi/062 zi/063 zi/064 zi/065 zi/066 zi/067 zi/068 zi/069 zi/070 zj/061 zj/062 zj/063 zj/064 zj/065 zj/066 zj/067 zj/068 zj/069 zj/070 zk/061 zk/062 zk/063 zk/064 zk/065 zk/066 zk/067 zk/068 zk/069 zk/070 zl/061 zl/062 zl/063 zl/064 zl/065 zl/066 zl/067 zl/068 zl/069 zl/070 zm/061 zm/062 zm/063 zm/064 zm/065 zm/066 zm/067 zm/068 zm/069 zm/070 zn/061 zn/062 zn/063 zn/064 zn/065 zn/066 zn/067 zn/068 zn/069 zn/070 zo/061 zo/062 zo/063 zo/064 zo/065 zo/066 zo/067 zo/068 zo/069 zo/070 zp/061 zp/062 zp/063 zp/064 zp/065 zp/066 zp/067 zp/068 zp/069 zp/070 zq/061 zq/062 zq/063 zq/064 zq/065 zq/066 zq/067 zq/068 zq/069 zq/070 zr/061 zr/062 zr/063 zr/064 zr/065 zr/066 zr/067 zr/068 zr/069 zr/070 zs/060 zs/061 zs/062 zs/063 zs/064 zs/065 zs/066 zs/067 zs/068 zs/069 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 b/071 b/072 b/073 b/074 b/075 b/076 b/077 b/078 b/079 b/080 c/071 c/072 c/073 c/074 c/075 c/076 c/077 c/078 c/079 c/080 d/071 d/072 d/073 d/074 d/075 d/076 d/077 d/078 d/079 d/080 e/071 e/072 e/073 e/074 e/075 e/076 e/077 e/078 e/079 e/080 f/071 f/072 f/073 f/074 f/075 f/076 f/077 f/078 f/079 f/080 g/071 g/072 g/073 g/074 g/075 g/076 g/077 g/078 g/079 g/080 h/071 h/072 h/073 h/074 h/075 h/076 h/077 h/078 h/079 h/080 i/071 i/072 i/073 i/074 i/075 i/076 i/077 i/078 i/079 i/080 j/071 j/072 j/073 j/074 j/075 j/076 j/077 j/078 j/079 j/080 k/071 k/072 k/073 k/074 k/075 k/076 k/077 k/078 k/079 k/080 l/071 l/072 l/073 l/074 l/075 l/076 l/077 l/078 l/079 l/080 m/071 m/072 m/073 m/074 m/075 m/076 m/077 m/078 m/079 m/080 n/071 n/072 n/073 n/074 n/075 n/076 n/077 n/078 n/079 n/080 o/071 o/072 o/073 o/074 o/075 o/076 o/077 o/078 o/079 o/080 p/071 p/072 p/073 p/074 p/075 p/076 p/077 p/078 p/079 p/080 q/071 q/072 q/073 q/074 q/075 q/076 q/077 q/078 q/079 q/080 r/071 r/072 r/073 r/074 r/075 r/076 r/077 r/078 r/079 r/080 s/071 s/072 s/073 s/074 s/075 s/076 s/077 s/078 s/079 s/080 t/071 t/072 t/073 t/074 t/075 t/076 t/077 t/078 t/079 t/080 u/071 u/072 u/073 u/074 u/075 u/076 u/077 u/078 u/079 u/080 v/071 v/072 v/073 v/074 v/075 v/076 v/077 v/078 v/079 v/080 w/071 w/072 w/073 w/074 w/075 w/076 w/077 w/078 w/079 w/080 x/071 x/072 x/073 x/074 x/075 x/076 x/077 x/078 x/079 x/080 y/071 y/072 y/073 y/074 y/075 y/076 y/077 y/078 y/079 y/080 z/071 z/072 z/073 z/074 z/075 z/076 z/077 z/078 z/079 z/080 za/071 za/072 za/073 za/074 za/075 za/076 za/077 za/078 za/079 za/080 zb/071 zb/072 zb/073 zb/074 zb/075 zb/076 zb/077 zb/078 zb/079 zb/080 zc/071 zc/072 zc/073 zc/074 zc/075 zc/076 zc/077 zc/078 zc/079 zc/080 zd/071 zd/072 zd/073 zd/074 zd/075 zd/076 zd/077 zd/078 zd/079 zd/080 ze/071 ze/072 ze/073 ze/074 ze/075 ze/076 ze/077 ze/078 ze/079 ze/080 zf/071 zf/072 zf/073 zf/074 zf/075 zf/076 zf/077 zf/078 zf/079 zf/080 zg/071 zg/072 zg/073 zg/074 zg/075 zg/076 zg/077 zg/078 zg/079 zg/080 zh/071 zh/072 zh/073 zh/074 zh/075 zh/076 zh/077 zh/078 zh/079 zh/080 zi/071 zi/072 zi/073 zi/074 zi/075 zi/076 zi/077 zi/078 zi/079 zi/080 zj/071 zj/072 zj/073 zj/074 zj/075 zj/076 zj/077 zj/078 zj/079 zj/080 zk/071 zk/072 zk/073 zk/074 zk/075 zk/076 zk/077 zk/078 zk/079 zk/080 zl/071 zl/072 zl/073 zl/074 zl/075 zl/076 zl/077 zl/078 zl/079 zl/080 zm/071 zm/072 zm/073 zm/074 zm/075 zm/076 zm/077 zm/078 zm/079 zm/080 zn/071 zn/072 zn/073 zn/074 zn/075 zn/076 zn/077 zn/078 zn/079 zn/080 zo/071 zo/072 zo/073 zo/074 zo/075 zo/076 zo/077 zo/078 zo/079 zo/080 zp/071 zp/072 zp/073 zp/074 zp/075 zp/076 zp/077 zp/078 zp/079 zp/080 zq/071 zq/072 zq/073 zq/074 zq/075 zq/076 zq/077 zq/078 zq/079 zq/080 zr/071 zr/072 zr/073 zr/074 zr/075 zr/076 zr/077 zr/078 zr/079 zr/080 zs/070 zs/071 zs/072 zs/073 zs/074 zs/075 zs/076 zs/077 zs/078 zs/079 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 b/081 b/082 b/083 b/084 b/085 b/086 b/087 b/088 b/089 b/090 c/081 c/082 c/083 c/084 c/085 c/086 c/087 c/088 c/089 c/090 d/081 d/082 d/083 d/084 d/085 d/086 d/087 d/088 d/089 d/090 e/081 e/082 e/083 e/084 e/085 e/086 e/087 e/088 e/089 e/090 f/081 f/082 f/083 f/084 f/085 f/086 f/087 f/088 f/089 f/090 g/081 g/082 g/083 g/084 g/085 g/086 g/087 g/088 g/089 g/090 h/081 h/082 h/083 h/084 h/085 h/086 h/087 h/088 h/089 h/090 i/081 i/082 i/083 i/084 i/085 i/086 i/087 i/088 i/089 i/090 j/081 j/082 j/083 j/084 j/085 j/086 j/087 j/088 j/089 j/090 k/081 k/082 k/083 k/084 k/085 k/086 k/087 k/088 k/089 k/090 l/081 l/082 l/083 l/084 l/085 l/086 l/087 l/088 l/089 l/090 m/081 m/082 m/083 m/084 m/085 m/086 m/087 m/088 m/089 m/090 n/081 n/082 n/083 n/084 n/085 n/086 n/087 n/088 n/089 n/090 o/081 o/082 o/083 o/084 o/085 o/086 o/087 o/088 o/089 o/090 p/081 p/082 p/083 p/084 p/085 p/086 p/087 p/088 p/089 p/090 q/081 q/082 q/083 q/084 q/085 q/086 q/087 q/088 q/089 q/090 r/081 r/082 r/083 r/084 r/085 r/086 r/087 r/088 r/089 r/090 s/081 s/082 s/083 s/084 s/085 s/086 s/087 s/088 s/089 s/090 t/081 t/082 t/083 t/084 t/085 t/086 t/087 t/088 t/089 t/090 u/081 u/082 u/083 u/084 u/085 u/086 u/087 u/088 u/089 u/090 v/081 v/082 v/083 v/084 v/085 v/086 v/087 v/088 v/089 v/090 w/081 w/082 w/083 w/084 w/085 w/086 w/087 w/088 w/089 w/090 x/081 x/082 x/083 x/084 x/085 x/086 x/087 x/088 x/089 x/090 y/081 y/082 y/083 y/084 y/085 y/086 y/087 y/088 y/089 y/090 z/081 z/082 z/083 z/084 z/085 z/086 z/087 z/088 z/089 z/090 za/081 za/082 za/083 za/084 za/085 za/086 za/087 za/088 za/089 za/090 zb/081 zb/082 zb/083 zb/084 zb/085 zb/086 zb/087 zb/088 zb/089 zb/090 zc/081 zc/082 zc/083 zc/084 zc/085 zc/086 zc/087 zc/088 zc/089 zc/090 zd/081 zd/082 zd/083 zd/084 zd/085 zd/086 zd/087 zd/088 zd/089 zd/090 ze/081 ze/082 ze/083 ze/084 ze/085 ze/086 ze/087 ze/088 ze/089 ze/090 zf/081 zf/082 zf/083 zf/084 zf/085 zf/086 zf/087 zf/088 zf/089 zf/090 zg/081 zg/082 zg/083 zg/084 zg/085 zg/086 zg/087 zg/088 zg/089 zg/090 zh/081 zh/082 zh/083 zh/084 zh/085 zh/086 zh/087 zh/088 zh/089 zh/090 zi/081 zi/082 zi/083 zi/084 zi/085 zi/086 zi/087 zi/088 zi/089 zi/090 zj/081 zj/082 zj/083 zj/084 zj/085 zj/086 zj/087 zj/088 zj/089 zj/090 zk/081 zk/082 zk/083 zk/084 zk/085 zk/086 zk/087 zk/088 zk/089 zk/090 zl/081 zl/082 zl/083 zl/084 zl/085 zl/086 zl/087 zl/088 zl/089 zl/090 zm/081 zm/082 zm/083 zm/084 zm/085 zm/086 zm/087 zm/088 zm/089 zm/090 zn/081 zn/082 zn/083 zn/084 zn/085 zn/086 zn/087 zn/088 zn/089 zn/090 zo/081 zo/082 zo/083 zo/084 zo/085 zo/086 zo/087 zo/088 zo/089 zo/090 zp/081 zp/082 zp/083 zp/084 zp/085 zp/086 zp/087 zp/088 zp/089 zp/090 zq/081 zq/082 zq/083 zq/084 zq/085 zq/086 zq/087 zq/088 zq/089 zq/090 zr/081 zr/082 zr/083 zr/084 zr/085 zr/086 zr/087 zr/088 zr/089 zr/090 zs/080 zs/081 zs/082 zs/083 zs/084 zs/085 zs/086 zs/087 zs/088 zs/089 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099 b/091 b/092 b/093 b/094 b/095 b/096 b/097 b/098 b/099 c/091 c/092 c/093 c/094 c/095 c/096 c/097 c/098 c/099 d/091 d/092 d/093 d/094 d/095 d/096 d/097 d/098 d/099 e/091 e/092 e/093 e/094 e/095 e/096 e/097 e/098 e/099 f/091 f/092 f/093 f/094 f/095 f/096 f/097 f/098 f/099 g/091 g/092 g/093 g/094 g/095 g/096 g/097 g/098 g/099 h/091 h/092 h/093 h/094 h/095 h/096 h/097 h/098 h/099 i/091 i/092 i/093 i/094 i/095 i/096 i/097 i/098 i/099 j/091 j/092 j/093 j/094 j/095 j/096 j/097 j/098 j/099 k/091 k/092 k/093 k/094 k/095 k/096 k/097 k/098 k/099 l/091 l/092 l/093 l/094 l/095 l/096 l/097 l/098 l/099 m/091 m/092 m/093 m/094 m/095 m/096 m/097 m/098 m/099 n/091 n/092 n/093 n/094 n/095 n/096 n/097 n/098 n/099 o/091 o/092 o/093 o/094 o/095 o/096 o/097 o/098 o/099 p/091 p/092 p/093 p/094 p/095 p/096 p/097 p/098 p/099 q/091 q/092 q/093 q/094 q/095 q/096 q/097 q/098 q/099 r/091 r/092 r/093 r/094 r/095 r/096 r/097 r/098 r/099 s/091 s/092 s/093 s/094 s/095 s/096 s/097 s/098 s/099 t/091 t/092 t/093 t/094 t/095 t/096 t/097 t/098 t/099 u/091 u/092 u/093 u/094 u/095 u/096 u/097 u/098 u/099 v/091 v/092 v/093 v/094 v/095 v/096 v/097 v/098 v/099 w/091 w/092 w/093 w/094 w/095 w/096 w/097 w/098 w/099 x/091 x/092 x/093 x/094 x/095 x/096 x/097 x/098 x/099 y/091 y/092 y/093 y/094 y/095 y/096 y/097 y/098 y/099 z/091 z/092 z/093 z/094 z/095 z/096 z/097 z/098 z/099 za/091 za/092 za/093 za/094 za/095 za/096 za/097 za/098 za/099 zb/091 zb/092 zb/093 zb/094 zb/095 zb/096 zb/097 zb/098 zb/099 zc/091 zc/092 zc/093 zc/094 zc/095 zc/096 zc/097 zc/098 zc/099 zd/091 zd/092 zd/093 zd/094 zd/095 zd/096 zd/097 zd/098 zd/099 ze/091 ze/092 ze/093 ze/094 ze/095 ze/096 ze/097 ze/098 ze/099 zf/091 zf/092 zf/093 zf/094 zf/095 zf/096 zf/097 zf/098 zf/099 zg/091 zg/092 zg/093 zg/094 zg/095 zg/096 zg/097 zg/098 zg/099 zh/091 zh/092 zh/093 zh/094 zh/095 zh/096 zh/097 zh/098 zh/099 zi/091 zi/092 zi/093 zi/094 zi/095 zi/096 zi/097 zi/098 zi/099 zj/091 zj/092 zj/093 zj/094 zj/095 zj/096 zj/097 zj/098 zj/099 zk/091 zk/092 zk/093 zk/094 zk/095 zk/096 zk/097 zk/098 zk/099 zl/091 zl/092 zl/093 zl/094 zl/095 zl/096 zl/097 zl/098 zl/099 zm/091 zm/092 zm/093 zm/094 zm/095 zm/096 zm/097 zm/098 zm/099 zn/091 zn/092 zn/093 zn/094 zn/095 zn/096 zn/097 zn/098 zn/099 zo/091 zo/092 zo/093 zo/094 zo/095 zo/096 zo/097 zo/098 zo/099 zp/091 zp/092 zp/093 zp/094 zp/095 zp/096 zp/097 zp/098 zp/099 zq/091 zq/092 zq/093 zq/094 zq/095 zq/096 zq/097 zq/098 zq/099 zr/091 zr/092 zr/093 zr/094 zr/095 zr/096 zr/097 zr/098 zr/099 zs/090 zs/091 zs/092 zs/093 zs/094 zs/095 zs/096 zs/097 zs/098 zs/099 zt/020 zt/021 zt/022 zt/023 zt/024 zt/025 zt/026 zt/027 zt/028 zt/029 zu/020 zu/021 zu/022 zu/023 zu/024 zu/025 zu/026 zu/027 zu/028 zu/029 zv/020 zv/021 zv/022 zv/023 zv/024 zv/025 zv/026 zv/027 zv/028 zv/029 zw/020 zw/021 zw/022 zw/023 zw/024 zw/025 zw/026 zw/027 zw/028 zw/029 zx/020 zx/021 zx/022 zx/023 zx/024 zx/025 zx/026 zx/027 zx/028 zx/029 zy/020 zy/021 zy/022 zy/023 zy/024 zy/025 zy/026 zy/027 zy/028 zy/029 zz/020 zz/021 zz/022 zz/023 zz/024 zz/025 zz/026 zz/027 zz/028 zz/029 zza/020 zza/021 zza/022 zza/023 zza/024 zza/025 zza/026 zza/027 zza/028 zza/029 zzb/020 zzb/021 zzb/022 zzb/023 zzb/024 zzb/025 zzb/026 zzb/027 zzb/028 zzb/029 zzc/020 zzc/021 zzc/022 zzc/023 zzc/024 zzc/025 zzc/026 zzc/027 zzc/028 zzc/029 zzd/020 zzd/021 zzd/022 zzd/023 zzd/024 zzd/025 zzd/026 zzd/027 zzd/028 zzd/029 zze/020 zze/021 zze/022 zze/023 zze/024 zze/025 zze/026 zze/027 zze/028 zze/029 zzf/020 zzf/021 zzf/022 zzf/023 zzf/024 zzf/025 zzf/026 zzf/027 zzf/028 zzf/029 zzg/020 zzg/021 zzg/022 zzg/023 zzg/024 zzg/025 zzg/026 zzg/027 zzg/028 zzg/029 zzh/020 zzh/021 zzh/022 zzh/023 zzh/024 zzh/025 zzh/026 zzh/027 zzh/028 zzh/029 zt/030 zt/031 zt/032 zt/033 zt/034 zt/035 zt/036 zt/037 zt/038 zt/039 zu/030 zu/031 zu/032 zu/033 zu/034 zu/035 zu/036 zu/037 zu/038 zu/039 zv/030 zv/031 zv/032 zv/033 zv/034 zv/035 zv/036 zv/037 zv/038 zv/039 zw/030 zw/031 zw/032 zw/033 zw/034 zw/035 zw/036 zw/037 zw/038 zw/039 zx/030 zx/031 zx/032 zx/033 zx/034 zx/035 zx/036 zx/037 zx/038 zx/039 zy/030 zy/031 zy/032 zy/033 zy/034 zy/035 zy/036 zy/037 zy/038 zy/039 zz/030 zz/031 zz/032 zz/033 zz/034 zz/035 zz/036 zz/037 zz/038 zz/039 zza/030 zza/031 zza/032 zza/033 zza/034 zza/035 zza/036 zza/037 zza/038 zza/039 zzb/030 zzb/031 zzb/032 zzb/033 zzb/034 zzb/035 zzb/036 zzb/037 zzb/038 zzb/039 zzc/030 zzc/031 zzc/032 zzc/033 zzc/034 zzc/035 zzc/036 zzc/037 zzc/038 zzc/039 zzd/030 zzd/031 zzd/032 zzd/033 zzd/034 zzd/035 zzd/036 zzd/037 zzd/038 zzd/039 zze/030 zze/031 zze/032 zze/033 zze/034 zze/035 zze/036 zze/037 zze/038 zze/039 zzf/030 zzf/031 zzf/032 zzf/033 zzf/034 zzf/035 zzf/036 zzf/037 zzf/038 zzf/039 zzg/030 zzg/031 zzg/032 zzg/033 zzg/034 zzg/035 zzg/036 zzg/037 zzg/038 zzg/039 zzh/030 zzh/031 zzh/032 zzh/033 zzh/034 zzh/035 zzh/036 zzh/037 zzh/038 zzh/039 zt/040 zt/041 zt/042 zt/043 zt/044 zt/045 zt/046 zt/047 zt/048 zt/049 zu/040 zu/041 zu/042 zu/043 zu/044 zu/045 zu/046 zu/047 zu/048 zu/049 zv/040 zv/041 zv/042 zv/043 zv/044 zv/045 zv/046 zv/047 zv/048 zv/049 zw/040 zw/041 zw/042 zw/043 zw/044 zw/045 zw/046 zw/047 zw/048 zw/049 zx/040 zx/041 zx/042 zx/043 zx/044 zx/045 zx/046 zx/047 zx/048 zx/049 zy/040 zy/041 zy/042 zy/043 zy/044 zy/045 zy/046 zy/047 zy/048 zy/049 zz/040 zz/041 zz/042 zz/043 zz/044 zz/045 zz/046 zz/047 zz/048 zz/049 zza/040 zza/041 zza/042 zza/043 zza/044 zza/045 zza/046 zza/047 zza/048 zza/049 zzb/040 zzb/041 zzb/042 zzb/043 zzb/044 zzb/045 zzb/046 zzb/047 zzb/048 zzb/049 zzc/040 zzc/041 zzc/042 zzc/043 zzc/044 zzc/045 zzc/046 zzc/047 zzc/048 zzc/049 zzd/040 zzd/041 zzd/042 zzd/043 zzd/044 zzd/045 zzd/046 zzd/047 zzd/048 zzd/049 zze/040 zze/041 zze/042 zze/043 zze/044 zze/045 zze/046 zze/047 zze/048 zze/049 zzf/040 zzf/041 zzf/042 zzf/043 zzf/044 zzf/045 zzf/046 zzf/047 zzf/048 zzf/049 zzg/040 zzg/041 zzg/042 zzg/043 zzg/044 zzg/045 zzg/046 zzg/047 zzg/048 zzg/049 zzh/040 zzh/041 zzh/042 zzh/043 zzh/044 zzh/045 zzh/046 zzh/047 zzh/048 zzh/049 zt/050 zt/051 zt/052 zt/053 zt/054 zt/055 zt/056 zt/057 zt/058 zt/059 zu/050 zu/051 zu/052 zu/053 zu/054 zu/055 zu/056 zu/057 zu/058 zu/059 zv/050 zv/051 zv/052 zv/053 zv/054 zv/055 zv/056 zv/057 zv/058 zv/059 zw/050 zw/051 zw/052 zw/053 zw/054 zw/055 zw/056 zw/057 zw/058 zw/059 zx/050 zx/051 zx/052 zx/053 zx/054 zx/055 zx/056 zx/057 zx/058 zx/059 zy/050 zy/051 zy/052 zy/053 zy/054 zy/055 zy/056 zy/057 zy/058 zy/059 zz/050 zz/051 zz/052 zz/053 zz/054 zz/055 zz/056 zz/057 zz/058 zz/059 zza/050 zza/051 zza/052 zza/053 zza/054 zza/055 zza/056 zza/057 zza/058 zza/059 zzb/050 zzb/051 zzb/052 zzb/053 zzb/054 zzb/055 zzb/056 zzb/057 zzb/058 zzb/059 zzc/050 zzc/051 zzc/052 zzc/053 zzc/054 zzc/055 zzc/056 zzc/057 zzc/058 zzc/059 zzd/050 zzd/051 zzd/052 zzd/053 zzd/054 zzd/055 zzd/056 zzd/057 zzd/058 zzd/059 zze/050 zze/051 zze/052 zze/053 zze/054 zze/055 zze/056 zze/057 zze/058 zze/059 zzf/050 zzf/051 zzf/052 zzf/053 zzf/054 zzf/055 zzf/056 zzf/057 zzf/058 zzf/059 zzg/050 zzg/051 zzg/052 zzg/053 zzg/054 zzg/055 zzg/056 zzg/057 zzg/058 zzg/059 zzh/050 zzh/051 zzh/052 zzh/053 zzh/054 zzh/055 zzh/056 zzh/057 zzh/058 zzh/059 zt/060 zt/061 zt/062 zt/063 zt/064 zt/065 zt/066 zt/067 zt/068 zt/069 zu/060 zu/061 zu/062 zu/063 zu/064 zu/065 zu/066 zu/067 zu/068 zu/069 zv/060 zv/061 zv/062 zv/063 zv/064 zv/065 zv/066 zv/067 zv/068 zv/069 zw/060 zw/061 zw/062 zw/063 zw/064 zw/065 zw/066 zw/067 zw/068 zw/069 zx/060 zx/061 zx/062 zx/063 zx/064 zx/065 zx/066 zx/067 zx/068 zx/069 zy/060 zy/061 zy/062 zy/063 zy/064 zy/065 zy/066 zy/067 zy/068 zy/069 zz/060 zz/061 zz/062 zz/063 zz/064 zz/065 zz/066 zz/067 zz/068 zz/069 zza/060 zza/061 zza/062 zza/063 zza/064 zza/065 zza/066 zza/067 zza/068 zza/069 zzb/060 zzb/061 zzb/062 zzb/063 zzb/064 zzb/065 zzb/066 zzb/067 zzb/068 zzb/069 zzc/060 zzc/061 zzc/062 zzc/063 zzc/064 zzc/065 zzc/066 zzc/067 zzc/068 zzc/069 zzd/060 zzd/061 zzd/062 zzd/063 zzd/064 zzd/065 zzd/066 zzd/067 zzd/068 zzd/069 zze/060 zze/061 zze/062 zze/063 zze/064 zze/065 zze/066 zze/067 zze/068 zze/069 zzf/060 zzf/061 zzf/062 zzf/063 zzf/064 zzf/065 zzf/066 zzf/067 zzf/068 zzf/069 zzg/060 zzg/061 zzg/062 zzg/063 zzg/064 zzg/065 zzg/066 zzg/067 zzg/068 zzg/069 zzh/060 zzh/061 zzh/062 zzh/063 zzh/064 zzh/065 zzh/066 zzh/067 zzh/068 zzh/069 zt/070 zt/071 zt/072 zt/073 zt/074 zt/075 zt/076 zt/077 zt/078 zt/079 zu/070 zu/071 zu/072 zu/073 zu/074 zu/075 zu/076 zu/077 zu/078 zu/079 zv/070 zv/071 zv/072 zv/073 zv/074 zv/075 zv/076 zv/077 zv/078 zv/079 zw/070 zw/071 zw/072 zw/073 zw/074 zw/075 zw/076 zw/077 zw/078 zw/079 zx/070 zx/071 zx/072 zx/073 zx/074 zx/075 zx/076 zx/077 zx/078 zx/079 zy/070 zy/071 zy/072 zy/073 zy/074 zy/075 zy/076 zy/077 zy/078 zy/079 zz/070 zz/071 zz/072 zz/073 zz/074 zz/075 zz/076 zz/077 zz/078 zz/079 zza/070 zza/071 zza/072 zza/073 zza/074 zza/075 zza/076 zza/077 zza/078 zza/079 zzb/070 zzb/071 zzb/072 zzb/073 zzb/074 zzb/075 zzb/076 zzb/077 zzb/078 zzb/079 zzc/070 zzc/071 zzc/072 zzc/073 zzc/074 zzc/075 zzc/076 zzc/077 zzc/078 zzc/079 zzd/070 zzd/071 zzd/072 zzd/073 zzd/074 zzd/075 zzd/076 zzd/077 zzd/078 zzd/079 zze/070 zze/071 zze/072 zze/073 zze/074 zze/075 zze/076 zze/077 zze/078 zze/079 zzf/070 zzf/071 zzf/072 zzf/073 zzf/074 zzf/075 zzf/076 zzf/077 zzf/078 zzf/079 zzg/070 zzg/071 zzg/072 zzg/073 zzg/074 zzg/075 zzg/076 zzg/077 zzg/078 zzg/079 zzh/070 zzh/071 zzh/072 zzh/073 zzh/074 zzh/075 zzh/076 zzh/077 zzh/078 zzh/079 zt/080 zt/081 zt/082 zt/083 zt/084 zt/085 zt/086 zt/087 zt/088 zt/089 zu/080 zu/081 zu/082 zu/083 zu/084 zu/085 zu/086 zu/087 zu/088 zu/089 zv/080 zv/081 zv/082 zv/083 zv/084 zv/085 zv/086 zv/087 zv/088 zv/089 zw/080 zw/081 zw/082 zw/083 zw/084 zw/085 zw/086 zw/087 zw/088 zw/089 zx/080 zx/081 zx/082 zx/083 zx/084 zx/085 zx/086 zx/087 zx/088 zx/089 zy/080 zy/081 zy/082 zy/083 zy/084 zy/085 zy/086 zy/087 zy/088 zy/089 zz/080 zz/081 zz/082 zz/083 zz/084 zz/085 zz/086 zz/087 zz/088 zz/089 zza/080 zza/081 zza/082 zza/083 zza/084 zza/085 zza/086 zza/087 zza/088 zza/089 zzb/080 zzb/081 zzb/082 zzb/083 zzb/084 zzb/085 zzb/086 zzb/087 zzb/088 zzb/089 zzc/080 zzc/081 zzc/082 zzc/083 zzc/084 zzc/085 zzc/086 zzc/087 zzc/088 zzc/089 zzd/080 zzd/081 zzd/082 zzd/083 zzd/084 zzd/085 zzd/086 zzd/087 zzd/088 zzd/089 zze/080 zze/081 zze/082 zze/083 zze/084 zze/085 zze/086 zze/087 zze/088 zze/089 zzf/080 zzf/081 zzf/082 zzf/083 zzf/084 zzf/085 zzf/086 zzf/087 zzf/088 zzf/089 zzg/080 zzg/081 zzg/082 zzg/083 zzg/084 zzg/085 zzg/086 zzg/087 zzg/088 zzg/089 zzh/080 zzh/081 zzh/082 zzh/083 zzh/084 zzh/085 zzh/086 zzh/087 zzh/088 zzh/089 zt/090 zt/091 zt/092 zt/093 zt/094 zt/095 zt/096 zt/097 zt/098 zt/099 zu/090 zu/091 zu/092 zu/093 zu/094 zu/095 zu/096 zu/097 zu/098 zu/099 zv/090 zv/091 zv/092 zv/093 zv/094 zv/095 zv/096 zv/097 zv/098 zv/099 zw/090 zw/091 zw/092 zw/093 zw/094 zw/095 zw/096 zw/097 zw/098 zw/099 zx/090 zx/091 zx/092 zx/093 zx/094 zx/095 zx/096 zx/097 zx/098 zx/099 zy/090 zy/091 zy/092 zy/093 zy/094 zy/095 zy/096 zy/097 zy/098 zy/099 zz/090 zz/091 zz/092 zz/093 zz/094 zz/095 zz/096 zz/097 zz/098 zz/099 zza/090 zza/091 zza/092 zza/093 zza/094 zza/095 zza/096 zza/097 zza/098 zza/099 zzb/090 zzb/091 zzb/092 zzb/093 zzb/094 zzb/095 zzb/096 zzb/097 zzb/098 zzb/099 zzc/090 zzc/091 zzc/092 zzc/093 zzc/094 zzc/095 zzc/096 zzc/097 zzc/098 zzc/099 zzd/090 zzd/091 zzd/092 zzd/093 zzd/094 zzd/095 zzd/096 zzd/097 zzd/098 zzd/099 zze/090 zze/091 zze/092 zze/093 zze/094 zze/095 zze/096 zze/097 zze/098 zze/099 zzf/090 zzf/091 zzf/092 zzf/093 zzf/094 zzf/095 zzf/096 zzf/097 zzf/098 zzf/099 zzg/090 zzg/091 zzg/092 zzg/093 zzg/094 zzg/095 zzg/096 zzg/097 zzg/098 zzg/099 zzh/090 zzh/091 zzh/092 zzh/093 zzh/094 zzh/095 zzh/096 zzh/097 zzh/098 zzh/099
  bookmarks:
    - row_index: 0
      token: BlxmqDbZGgU2DlX-J0V-fvs8f7_2SVGfVitm6GS5J0fxUorJ75aslXnpTwMRm2zn_xBNEOZv-IGIZpET29vtvGUsBoyOxRP6LTkElou0MI-PvWMUSblAEsZC0kYBMYmF34vz6LQ57kD8DbhqXCh3Ck5OqgUjB_Xt2htVOyt9Rc6QfpTJ3VAOYnstEVin63funKdvyL0jZd_6zCLw3zm5idEDZaOO6mingklSriszeuxXn0RAqXPmDKUQFQh0ihaT-B7xn4PYMhkYLdgUr0XBaLPNfYAgxFLRzULb8ErvlwJrbNVCSqN6aM4Cm8D8l_eqjDS-hSb2RaW1p-cmuwa1j1yE9jLav0kTyOTX_vefyVZ3jHwBOEkE-urrtBBnIbKe6zRsi3u5ksyOjJa65nEjH7FF6S5qSHWCqZjYgJ7tEkcwyl1uLzUzKiPr6HiKuAVvVH3xmGtatbXuNWbDI60lnFnTEMYFju4m8b_APacQ4pYEMaRfETR2E-i3IDiv2PeDDKyCIjHGti7SdgEswPDwXSaVGuDS43AXM4pC-EqyV-m5SkuQxnHu8huciDPBdTyWr0NIXxsiLH65NlianLTtgMu8NJcN9s11pfY9GWAsUGHlPfNJiOYmlbkekJvLvTESGnZoi2op1tTptS5V5caDVJRTMXsY32nQnrtjpiUAtKwM5ZvBGPT8oZDZAfD-9jHiZHCfEHangih54zzq9NAsCAoboJ1dS-FcQ5EXOldtQ78FlL8hzEIaqH030ruF5aotZ5A1VeAnb_0Zo8RW__r2oJxuATj3UxEDPhJGTcwevr8Gm5bDNIMiCic976R8T9OZ8_jVkGGV2Yy2f7i5C8_DUTl5TBBfqRkhQrMXyD6yslkVtWEbzkGsQP2mYhK_cEQrkJB90D7f3jUqjJtH0eQ7UPGbEprWAauIcJWn39vnpJGiO3nust4iQeU68y6QtpoSoLXtexLJVOAVj7WcTuH_NJMoq14kA7GvBBDuGEBGEODHgDqXi0jWeJlJH6KVvmSEElrF6YnGR-lRj88gNjojgxS1qp5pZiY5czxBdAwAX_FEeBPfmrEV1b1sb1wpqkZA_AQBaG5woWf2d9iTK2eYQgUFh1CbRJGOXLXdQ-VxrtPqZ--_4GAEFxCvoOewUHJX9DVbOWN-cKTRm9h1jzu-_cDtuog-XbLQzg_Oom0WFzhxNZN3Jr7VoOjHC_aJhp_0ExtJYUU8NGzlGQnXoC3k9rhhWLGFJ35dJtgOT8OvqDlHNAUh6ROQoDLFDsEuExWXqw
    - row_index: 200
      token: Blxm2WJZNdOd_vjts1rl3CYZKksq2RDd-F_WMEGQEEQ5Wr36FBK0luEqPpi5kAuJlxMlJ073_doHHJ_BEyRWv--Fhi0kp2UEofWDtETRVuG4O3Cma9hmyHAf7j64K445OMt1HEgiFqrUD5tG4wiNYWmKMTb59BOKO3ocr5Q-GGOqgkGFyEqeByaVc3JMwMi5opD2YnaAt_COsBMdhqPUbdngQL52jYBAMhSJN-g75e73wf1FdIRmPw6IIG3gdB3BMlVIU4jp7ajYjGgTNE7KoilT1GljzCSU1YwWucU5mQFWDnyOoGWIBePJthPOABJ0S9_jqroUs4NZGzhXCjLzSs976Pbwfe2eKpddbX4Vq0XkTu_RlLrSP_MXcTDEJj8cL80GG9VCoo6Kncx0RzL29uCvCvtwVGOHXMnrQRNz7iEANeqkL7D2OaxH2C_T9GfWBhmd9FBfGnASvDzDx2PTJJ00hw0ia4MNHxNu8ExkruILyHlQc_gzindWlIFNc2QhR3woyVM99BitbUcWQsIQzD-_ayHjUjmpVd2YdHO2q72MS1GVIuXJkMp_X2Q0QcncAhZbYVnDvhP0CxK14Fpm6BX5IYwxzpMwE8sUzdb1Dqb_On3SsKJgzLQQsf-PJBzQ9-kzXqR5iM_PAmFTKPiSMUqj8g81DY9Ii2mg-se6tWeYK_LosNNSPypw5CnCc2_cb6_VXC1Mj7pY19HhLuyX1gJeGPbgdqSyqr0Ha6ts9MWsbn3Mi7AW6h0q9m0ZiRY6wK87iRy4ogFNtofn4WBnHK9jmah9uVVHvroV9K6QQgVHAnuHyuRx48PeTa_3HEKTKGm3p1R8zFmxmS1o3D3eim_jSlPHDIew3-egmykWz6Lod-K0BTMCD2uUlR0dvDF0Q9Ifk-5jKpbwtyIYmqhO44VV9LACzefZYiqMJHN9shHe7q8IfMx80uuiRIv44S5Y2p6FNvR25Udn0gMr4t84zBPoqCgT_OyQDJR21D709uds_UyM9jtRGA6Byhqn5PBYJPQ3CUEi2BYwE6CLrligKeV4JYIjcZnwnVlnWIOhTussoNdZwSg0lINLe6ivxkvYdg5o0qnmWN_8u23ZN2SA69ct4ATIK6tRbBnedIPiWyC2XdkJrg9N6VijLGK0hJrY9MrypPZaLdg5d8EIfNBfDpBlo1aYxs05z38ylq1y171A0pxBw4svbBkWZsOq5yzYg21YP34RWeR8pldyw0gqrtsgbEYeb2DMLrXk7D9KqvGqOsXgtVmgNk17dEqVo_UMf_ICYaEoswsOW91yi2V8JYkj-dzonliSMe9WEJ8JHSGw4dY0AOsQVqaXVRSeS1qqB6uXnYXy4WT9q7cb6FBbUYLz0hluvmLAHOVxOmAlDDtjZFau341pKcbrZVhUSrmiynhlqLmf5dZjp6RhgxNDo2L9suUJIXoecew0h7yeaaWcProTZEEXBMUJXD0DGflMDOrVinjr3HWXrkoM8rELo9NRiQVQZEwiqfCBYhadcUAjUiwHvbTQAC6c-8onkMJCG2d5LbYmgIZTG1GsJGVMZ1j3NiGKng
    - row_index: 2000
      token: Blxm3oUTTQLZ1Y-HTYl3MiIrNBY07VuEMy33ZpODuhmUT1x77ci3Pwogfjf2yV9Kb-RpwWHPszJ3SwTxkT5o-z1MQKMvxVc5RAoq290uCAK3hTbjfphn8caGPrw81_KM-Rb2abwyCNDBYE0IAppz1NPmv5o-EFcKFaTpdZqbimRfVQapmypEBYTgXf51egYzkEx1uXPYc2f4wNLBCwcHmxnA4sLb3Bpz_Y21HTi16KygRQ7nVWKD513qorMLnkeEP3h5sgFG3yqOLYUQuq5XxyxFB994tyHIo5mOEe95YgRg61hiCyfkyXZEAquWd9Owszw-P-DNSkdJHuln1ISGXK55ZLIEY7IMcb0ou4n_RdINd2EtkgYdEpX0wogrZn_6P3KUlSYh1K-htPJpnoQzb3FSmZvHsA9UTdOouK-H7cpkqvuB19lhlg_yheLHr02zoumsK6uw3zCTJFUNZo3_FKG1FepDywoNIVIagtdxrlQolx2vWT1l7MDsvXxpnW6EtPGDCif7t6hCrTzCFjAFZvtwg-2SY5vq9l0Iae9Y94LlT2NBx_6e7x_vmdX9kmwj02MIwOtHBavjP746brYqx1mLXYZPaT0VCh2GvguG5nE6c9pwUMaAGSZrZix8oXUd0tNBrIF0OHP21CBslweD4jfRkGlb2j5jnrWGUlooZrQD7W_sn97nkpUH6Sf2Dw9d2qxlrzesTvmGx0CtkEHD_x_kWZDo0f7tLLRxK4UVJB66EWf1K2hUQ4peXyLov53aAq9e0y_Z--jhKAzOaD78ViT85_PJOBHVS4goeh5_AoLDwvQ-_Sm5s1S9ayIuCn2yUa6rbJgVmrLqblFDCktZxOaD6qeHDgD0i6RJS1OL8CL2BFIUOD_aOnZpwxNm9t9M1c2ncjNM4_822EgDLN2QNGxlFvRQ5G95cTFdz2MCwlJL5O44OC5ngoR3ROo58lXbUi4u-EyA3Ooc1SgllVbrit7nL1O7usggY_jTXOkim6beHxjIVZzPyb_PAOaJBtE-T-T4Whk8Rf9g0Cu4C8qanZYHI3GYB6ISg2Y9DFqzZAhiT_bGbeSuNZ28voxRSQZsNUurCv7h2KgJod2XZVnnCJy47dZ5p-yix4thAASPuaPENDkH1AQTDkUjeUK4Tu1fdPdGkrEBRjUZ7Ddpjjd_zps3YbU_3h1GI1PvxKa7G1GVPnhE7wYly1p-UpcE58_KhyOW2N-3lLCbWgLP2ByDNjU-_2IztDP4Z12Xw2cM2IDXmtHlVhxwjI0OYL26Kq7hyW2Gn1GWE7Ab8hZukKx_En4PeXKk2Tdto34ndXfsGhE84SVtVBhxdk62kMiYYR3FhJps1qT5Sx118O39CpCb8hkMznggunZ69Wfiu-ZodddaucafXlbzdmjKSr0Z4AfcV9Sbyb1DN8uRs71yp6usafVepM0MESrL-1tP9ueWoYPfWAWqLDyLFSfN-mOCvrZq2JvL8cNobZ-kIl21ZIb6g0rkTFYqi_-dzBhqCiiXMuXYmb4-bClcW6V1QA_3DK1bsXg3dmc5PshePwNs43CtOJSdahSYn0uLCRqsq2Rhyelou8pIc0ls_CwcqoJxc7DVZynsk115svddM5rt5po
  resumed_page_size: 1000
- name: seed 1630
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '14,0,13,true 22,0,21,false 15,1,14,true 24,1,23,false 33,1,32,true 44,1,43,false 7,2,6,false 8,2,7,true 18,2,17,true 31,2,30,true 45,2,44,false 23,4,22,true 38,4,37,true 54,4,53,true 6,5,5,true 21,5,20,false 19,6,18,true 25,6,24,true 48,6,47,false 10,7,9,true 12,7,11,true 40,7,39,false 46,7,45,true 52,7,51,false 2,8,1,false 27,8,26,true 29,8,28,false 35,8,34,true 20,9,19,true 42,9,41,false 11,10,10,true 49,10,48,true 50,10,49,true 51,10,50,false 47,11,46,true 26,12,25,true 57,12,56,true 9,13,8,true 17,13,16,true 36,13,35,false 59,13,58,true 39,14,38,true 43,14,42,false 4,15,3,true 16,15,15,true 30,15,29,true 32,15,31,true 34,15,33,false 55,15,54,false 5,16,4,true 41,16,40,true 1,17,0,true 28,17,27,false 37,17,36,true 3,18,2,true 58,18,57,true 13,19,12,false 53,19,52,true 56,19,55,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:35933 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 50, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '12,0,26,true 28,1,8,true 39,1,11,true 15,1,17,true 26,1,33,true 25,1,37,true 24,2,34,true 6,2,38,true 41,3,1,true 33,3,7,true 11,3,31,true 17,3,40,true 8,4,5,true 16,4,24,true 18,4,41,true 21,5,0,true 7,5,9,true 10,5,39,true 32,6,18,true 34,6,22,true 30,6,29,true 36,6,35,true 4,7,2,true 20,7,6,true 38,7,13,true 23,7,14,true 3,7,25,true 27,8,3,true 1,8,12,true 42,9,4,true 2,9,28,true 19,10,19,true 37,10,23,true 5,10,27,true 14,10,36,true 29,11,10,true 31,11,30,true 35,11,32,true 13,12,16,true 40,12,21,true 22,14,15,true 9,14,20,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '60,0,59,false 80,1,79,false 17,2,16,false 21,3,20,false 63,4,62,false 6,5,5,false 9,6,8,false 35,7,34,false 37,8,36,false 25,9,24,false 79,10,78,false 45,11,44,false 36,12,35,false 67,13,66,false 15,14,14,false 19,15,18,false 42,16,41,false 4,17,3,false 72,18,71,false 48,19,47,false 3,20,2,false 58,21,57,true 62,22,61,false 38,23,37,false 50,24,49,false 7,25,6,false 56,26,55,false 66,27,65,true 41,28,40,false 77,29,76,false 69,30,68,false 14,31,13,false 61,32,60,true 24,33,23,false 49,34,48,true 27,35,26,false 22,36,21,false 57,37,56,true 26,38,25,false 70,39,69,false 47,40,46,false 40,41,39,false 43,42,42,true 13,43,12,false 64,44,63,true 20,45,19,false 55,46,54,false 73,47,72,false 12,48,11,false 1,49,0,false 75,50,74,true 59,51,58,false 34,52,33,false 28,53,27,false 68,54,67,false 54,55,53,false 44,56,43,false 32,57,31,false 46,58,45,true 11,59,10,false 33,60,32,true 53,61,52,false 16,62,15,false 71,63,70,false 81,64,80,false 23,65,22,false 52,66,51,false 30,67,29,true 31,68,30,false 39,69,38,false 51,70,50,false 8,71,7,false 18,72,17,false 78,73,77,false 29,74,28,false 74,75,73,false 76,76,75,false 5,77,4,true 10,78,9,false 65,79,64,true 2,80,1,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/14 b/12 c/58 a/15 a/33 a/8 a/18 a/31 b/28 c/66 c/61 c/49 c/57 c/43 c/64 a/23 a/38 a/54 a/6 a/19 a/25 a/10 a/12 a/46 a/27 a/35 a/20 b/39 c/75 c/46 c/33 c/30 c/5 c/65 a/11 a/49 a/50 a/47 a/26 a/57 a/9 a/17 a/59 a/39 a/4 a/16 a/30 b/15 a/32 a/5 a/41 a/1 a/37 a/3 a/58 a/53 a/56 b/26 b/25 b/24 b/6 b/41 b/33 b/11 b/17 b/8 b/16 b/18 b/21 b/7 b/10 b/32 b/34 b/30 b/36 b/4 b/20 b/38 b/23 b/3 b/27 b/1 b/42 b/2 b/19 b/37 b/5 b/14 b/29 b/31 b/35 b/13 b/40 b/22 b/9
  bookmarks:
    - row_index: 0
      token: BlxmAuS20BXdO1E5HjNoQvjHTPDVosYIfu4vvdtrPQ7x1KK_n7BeZgbO6CRpMP4d5dZDnw9_6uHBKfg12VaIoqReqim4IFVNdV_9xG3SYMGYavTH75i1V8LPbiLLNtd84UQ1rjw9BjnLwVQwu0RUxTx9PN-ikyJgU_OVKy-yz8uJllWnszjthKSPDInM48ZaVVaHdGX_D9QB6ke6FfhgHyo5SSAhdMSYUFrq5Y-KtZ0Yj_TtoaJqOOE3LqErC5ln0MjatKhL0tQtcGVuyj17f3p81quLiljKl3JrgRYeUYz1ttzOTU1NDdtW0dM38mE9Y9x4ID-S0UgtmvzxQxWU8fsNLQffwg5oWkUh0TP86d1rGUCgiUIerog_hS9y6XDY0Qa0o7o6-BBu0sORRJhMNLZh9N5RGKk
    - row_index: 40
      token: BlxmnnDik23KO96xCLSmdVVSa2zdhzsTDYr8HiPfhUQmDfuyD-z274EJJwJkjycjzECXDVP5Vl3dIIULwqD_bxfXIBtGjxjmbmCkjLFrXlu9vEifVSSDNxWuqKYmzraPoYnOPax1v6ehLXWf8KNA-VIdqQ_WI5xYbXuh5d5_qbjE7In9GMJGV1__wkPaOIpZ6v0IBbhPIU3x1Hhwrj7juM_ufPyGnNHiEtu-7mlzMGPZOv6VhRJEd-b8BkqJrDcdXhgJwTfZJIOk2dFE0XogKxR6Q4we6iyZLizqJUyfESQu-wi0-_6KX7J2iTGTWSYsmttTfmh8_XS9p677OXyARJXRPFgrzQKkaBGY_RZGYd_hdY2fm6vav5ORhnIAaHAX9zP0heedh8U5hXkSdkicWPQ-mlP7eVzlh5dmT20QgnVtQnZoC7OrH_ai35mBHzXw1roJv9F8ldZkdndxKyUYpA
    - row_index: 20
      token: BlxmVebB5bpq39HSFYRKnbZawEPNDtR4Gj2zQSV7xSZPhRY_XsYxvoawWF0-wq2XVkBcpvQKOUz8EGSWO23TVWZ30fZ-EHcfPOBtfBklv62dQzRHxfy2ft5W8fNXn5O-nTSgX43TnVGnzDMIxlmT4-RDKmp1k7sV-6TgeMd7MGxdJt-P_5BsNsXJ_OYKwe2VpfRQ8XR2ym3J71XOkn-K2HqbrkIGJtGmiM-AiX4eJSIEH4SA0OW4Q_Mi7aPY4fRW1iAGvvr-e8Q26y0d2uYa45-sxDfpXkUXkxR-ciCOWkxukZAXac72Bu4vdf1i70BbxkvsG9OECK1ud6Vz7lZF6TRvXfo8cGOpn4lnRcmq1KP5MI-7wZhsufhD9lTEldqZ74adFVo_MLh_VYw7-k7UgjsFJJci1jioTNkuqFSBg6TkS7ieKLca88-XYaDtR4jZkR4N1QCK5lraPIcCtCJjmleprf__sLNDTjzl3msg99TpUbQQjXAJ
    - row_index: 80
      token: BlxmhHkXtgLS5vNVH4_oWwuiKLAwmn0HbiY7zyq9osZNZfOaDRe2RdZmwuAQnCXQZlUWPfTbgt1fa8Y6uEszcGo-ZlS1md_siWqNhAYFhuC3mzEiLcpUOyBaYX651WfJc49NubsYiANBSGrtrj1C_1kKJkxn5ESpClT50zUtuW90zm1hvOM68Ms7yeFJZZux7xAouKRJfgP_HrwGRmrdt1_gLE6HM5JO63ifw5_JlQQ_rrxMKLg31coIGzMvFV5L8fqb4JTuSBwtvsXW2SKd7zRh5LwhXfWib6fVGGCtz1BkConU4-SPHAOwjB6MK12JmMsJL6B8X-CkssOiucGrtoJVM87v8gahnYBJ8i-HYvprZSHs9Me0YwSQUG-t8NvvpLcGVQ
    - row_index: 60
      token: BlxmJ9rgOgGkki6zjLLB8rsOW2CrYL6D5FmOC7bkHYmxcO0_BKjc9vTJhHcjZiDgQ_OcpdhhQmOhi217At2f6bwRoxkm5E3pNlcWuliCGqZbht681YZOP31fv0BCDnt6TemLG5onE83jdky9Y15bULX1byJu6LjlVDa5oxBIB8Vno_U42QF0CuulOp8wXmj39y6tbpyBVcgHs5TYdBsHPVehhjZ-UZ4lvMpw5A51CeUWvclB_1NJv-Y7ow2o7rf2lpnQNVDQxcpeaUSm6vkjL4n15OCU6ZWQDKwIwmu2e15AWFqi0z8Chf68P72Uy110hGXGTSawfEVXHg3coBhPVjSZkztzrcGOpzxQaiL3Z9TXVQ55zqFKr_LpfeoYHlvxzTuCjTiru3XkqjwAilcDSsBj97_3
  resumed_page_size: 40
- name: seed 1
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '33,0,32,true 39,1,38,true 4,2,3,true 44,3,43,true 23,4,22,true 20,5,19,false 24,6,23,false 30,7,29,true 16,8,15,true 2,9,1,true 36,10,35,true 15,11,14,false 43,12,42,true 26,13,25,true 1,14,0,false 12,15,11,true 3,16,2,true 27,17,26,false 46,18,45,true 28,19,27,true 17,20,16,false 9,21,8,true 19,22,18,false 10,23,9,false 31,24,30,true 18,25,17,true 32,26,31,true 5,27,4,true 41,28,40,true 37,29,36,false 25,30,24,true 22,31,21,true 14,32,13,true 29,33,28,true 13,34,12,true 45,35,44,true 7,36,6,true 42,37,41,false 38,38,37,true 6,39,5,false 35,40,34,true 21,41,20,true 34,42,33,false 11,43,10,false 40,44,39,true 8,45,7,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/33 a/39 a/4 a/44 a/23 a/30 a/16 a/2 a/36 a/43 a/26 a/12 a/3 a/46 a/28 a/9 a/31 a/18 a/32 a/5 a/41 a/25 a/22 a/14 a/29 a/13 a/45 a/7 a/38 a/35 a/21 a/40
  bookmarks:
    - row_index: 0
      token: BlxmKVWFvtdF89R57B9g5MIX1BP8JX96x5vA4wqAQrJYo1Rhkvu3zfJKhDdQxd8Tm-NFwfQIUCxqDW_r-5juGhe-SPA1jUfpTp1W40NoZoIyFtxbj7eYKW7rMXkx0r5cbpigg3YicNOZZYj3-Ja36_MLcLfsq2b5q2O-L8_xSHZm-lFdprDp45fKcvOca2ooPYypAowZiK5a903k94p-MlcoW9xpoOpGbDI27AT7-x5_OcpSsJ8Z8wDAEkMnRz_LIqwmxsVTS315T9oXAYVw1EDTRsjEuyzgCMy7hErshGonegZ_TGNEdOx8k4K_YA0rwT5r95zX6ILhzNj7JmYVcvRyO8LbnXkMbSjd39JferB9LE11D0SJVt3zXTloMz-I
    - row_index: 20
      token: BlxmLmj68AXH0srNXSH3406vLb0bbCMEvliWkii6xjpeuV9GBKrRdqb88Urx94tZjPMhoFYAKUB4cNYv2WxB1J5DmS1q06zwzSp8KCnQdKynFX4LCU4M1QGxhvS-mxU4yRvKLgawJH6h0DQJNyn2Kn69RfeOASdQNAjnX4RZ2Hko6UF7iE8XdwqfR6nH6YGzpE0vex9F0pAyjBRNOUes-MXAU2qQ4Bj2aMXDYyjLH3j7FNLXuKltPlT1QvOPGsQpKmR0ThPij_Js3QfhjPZ9k0gcFmZx687unYDuu1jjChhcV_MHUWZPwr9mB-EaNonnz0vsjuKDecIZKopzm-E
  resumed_page_size: 40
- name: seed 2
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '6,0,0,false 59,1,1,false 32,2,2,false 42,3,3,false 2,4,4,false 101,5,5,false 60,6,6,false 30,7,7,false 49,8,8,false 33,9,9,true 16,10,10,false 13,11,11,false 46,12,12,false 73,13,13,false 3,14,14,false 65,15,15,false 34,16,16,false 76,17,17,false 15,18,18,false 70,19,19,false 62,20,20,false 80,21,21,false 29,22,22,false 71,23,23,true 69,24,24,false 96,25,25,true 35,26,26,true 67,27,27,true 43,28,28,false 12,29,29,false 87,30,30,false 58,31,31,false 23,32,32,false 61,33,33,false 86,34,34,false 99,35,35,false 37,36,36,true 8,37,37,false 94,38,38,true 7,39,39,false 45,40,40,true 53,41,41,false 14,42,42,false 24,43,43,false 68,44,44,true 52,45,45,true 91,46,46,true 38,47,47,true 54,48,48,false 109,49,49,false 51,50,50,false 48,51,51,false 103,52,52,false 106,53,53,false 5,54,54,false 1,55,55,false 100,56,56,false 40,57,57,true 55,58,58,false 90,59,59,false 81,60,60,false 75,61,61,false 31,62,62,false 108,63,63,false 93,64,64,false 85,65,65,true 11,66,66,false 22,67,67,false 63,68,68,false 97,69,69,false 27,70,70,false 17,71,71,false 10,72,72,false 92,73,73,false 26,74,74,false 9,75,75,false 88,76,76,true 66,77,77,false 41,78,78,false 64,79,79,true 21,80,80,true 78,81,81,false 28,82,82,false 89,83,83,false 104,84,84,false 107,85,85,false 44,86,86,false 105,87,87,false 74,88,88,false 20,89,89,false 39,90,90,true 84,91,91,false 19,92,92,false 79,93,93,false 72,94,94,false 77,95,95,false 47,96,96,false 98,97,97,false 36,98,98,true 57,99,99,false 18,100,100,false 82,101,101,false 111,102,102,false 50,103,103,false 56,104,104,false 4,105,105,false 95,106,106,true 102,107,107,true 110,108,108,false 83,109,109,false 25,110,110,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '81,0,80,true 57,1,56,true 95,2,94,true 38,3,37,true 4,4,3,false 63,5,62,false 11,6,10,false 65,7,64,true 111,8,110,true 83,9,82,true 19,10,18,true 41,11,40,false 106,12,105,true 33,13,32,false 79,14,78,false 12,15,11,true 60,16,59,false 5,17,4,false 47,18,46,false 108,19,107,false 104,20,103,true 48,21,47,false 59,22,58,false 9,23,8,true 64,24,63,false 74,25,73,true 113,26,112,true 24,27,23,true 39,28,38,true 99,29,98,false 8,30,7,false 78,31,77,false 88,32,87,true 91,33,90,true 116,34,115,true 105,35,104,true 6,36,5,false 20,37,19,true 119,38,118,false 110,39,109,true 97,40,96,true 34,41,33,false 71,42,70,true 107,43,106,false 51,44,50,true 103,45,102,true 75,46,74,true 67,47,66,false 90,48,89,false 14,49,13,false 28,50,27,true 36,51,35,true 69,52,68,true 25,53,24,true 10,54,9,true 45,55,44,true 23,56,22,true 35,57,34,true 32,58,31,false 120,59,119,true 21,60,20,true 13,61,12,true 100,62,99,false 30,63,29,true 3,64,2,false 93,65,92,false 87,66,86,false 16,67,15,false 80,68,79,false 1,69,0,true 101,70,100,false 62,71,61,true 85,72,84,false 73,73,72,true 114,74,113,false 15,75,14,true 40,76,39,true 58,77,57,true 17,78,16,true 98,79,97,false 18,80,17,true 27,81,26,true 96,82,95,true 115,83,114,false 109,84,108,false 54,85,53,true 112,86,111,true 31,87,30,false 68,88,67,false 89,89,88,false 86,90,85,true 92,91,91,false 37,92,36,true 102,93,101,true 118,94,117,false 61,95,60,true 44,96,43,true 52,97,51,false 50,98,49,true 72,99,71,true 82,100,81,true 94,101,93,false 29,102,28,true 7,103,6,true 77,104,76,true 43,105,42,true 42,106,41,false 84,107,83,false 22,108,21,true 56,109,55,true 46,110,45,true 53,111,52,true 66,112,65,true 55,113,54,false 76,114,75,false 2,115,1,true 117,116,116,true 26,117,25,true 70,118,69,true 49,119,48,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '82,0,18,false 87,0,22,true 107,0,24,false 69,0,44,false 49,0,54,false 35,0,60,false 103,0,64,false 68,0,81,true 12,0,89,false 88,0,104,false 116,1,5,false 104,1,76,false 48,1,84,false 27,1,85,false 112,1,110,false 23,2,19,false 51,2,31,false 2,2,39,false 93,2,41,false 15,2,53,false 5,2,55,false 25,2,56,false 37,2,67,false 42,2,70,false 90,2,79,false 81,2,111,false 45,2,113,false 61,3,2,false 54,3,10,false 10,3,13,false 31,3,25,false 3,3,32,false 20,3,59,false 62,3,65,true 41,3,66,false 9,3,77,false 91,3,88,false 111,3,97,false 40,3,108,false 99,3,109,false 17,3,116,false 43,4,40,true 47,4,49,false 92,4,51,false 30,4,69,false 71,4,93,false 18,5,1,false 106,5,8,false 86,5,9,true 44,5,16,true 84,5,26,false 22,5,27,true 7,5,34,false 13,5,46,false 53,5,52,false 72,5,74,false 75,5,75,false 108,5,80,false 34,5,95,false 76,5,96,true 113,5,102,false 115,5,103,false 89,5,107,false 52,6,0,false 21,6,4,false 64,6,17,false 50,6,28,false 94,6,30,false 98,6,42,false 14,6,43,false 109,6,50,false 70,6,78,true 101,6,82,false 66,6,86,false 96,6,87,false 16,6,94,true 11,6,106,false 39,6,112,false 117,6,114,false 4,6,115,false 32,7,3,false 63,7,6,false 110,7,7,false 46,7,11,false 80,7,12,false 19,7,14,true 102,7,20,false 24,7,21,false 60,7,36,false 56,7,37,false 95,7,38,false 74,7,47,false 58,7,61,true 97,7,63,false 105,7,73,true 78,7,90,true 59,7,99,false 114,7,100,false 1,8,15,true 67,8,29,false 83,8,48,false 33,8,57,false 57,8,62,false 38,8,68,false 100,8,71,false 29,8,72,true 77,8,83,true 8,8,98,false 79,8,101,false 73,9,23,false 85,9,33,false 28,9,35,false 6,9,45,false 55,9,58,false 36,9,91,true 26,9,92,false 65,9,105,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:34337 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: offset, max_page_size: 50, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/6 b/81 c/82 c/87 c/107 c/69 c/49 c/35 c/103 c/68 c/12 c/88 a/59 b/57 c/116 c/104 c/48 c/27 c/112 a/32 b/95 c/23 c/51 c/2 c/93 c/15 c/5 c/25 c/37 c/42 c/90 c/81 c/45 a/42 b/38 c/61 c/54 c/10 c/31 c/3 c/20 c/62 c/41 c/9 c/91 c/111 c/40 c/99 c/17 a/2 b/4 c/43 c/47 c/92 c/30 c/71 a/101 b/63 c/18 c/106 c/86 c/44 c/84 c/22 c/7 c/13 c/53 c/72 c/75 c/108 c/34 c/76 c/113 c/115 c/89 a/60 b/11 c/52 c/21 c/64 c/50 c/94 c/98 c/14 c/109 c/70 c/101 c/66 c/96 c/16 c/11 c/39 c/117 c/4 a/30 b/65 c/32 c/63 c/110 c/46 c/80 c/19 c/102 c/24 c/60 c/56 c/95 c/74 c/58 c/97 c/105 c/78 c/59 c/114 a/49 b/111 c/1 c/67 c/83 c/33 c/57 c/38 c/100 c/29 c/77 c/8 c/79 a/33 b/83 c/73 c/85 c/28 c/6 c/55 c/36 c/26 c/65 a/16 b/19 a/13 b/41 a/46 b/106 a/73 b/33 a/3 b/79 a/65 b/12 a/34 b/60 a/76 b/5 a/15 b/47 a/70 b/108 a/62 b/104 a/80 b/48 a/29 b/59 a/71 b/9 a/69 b/64 a/96 b/74 a/35 b/113 a/67 b/24 a/43 b/39 a/12 b/99 a/87 b/8 a/58 b/78 a/23 b/88 a/61 b/91 a/86 b/116 a/99 b/105 a/37 b/6 a/8 b/20 a/94 b/119 a/7 b/110 a/45 b/97 a/53 b/34 a/14 b/71 a/24 b/107 a/68 b/51 a/52 b/103 a/91 b/75 a/38 b/67 a/54 b/90 a/109 b/14 a/51 b/28 a/48 b/36 a/103 b/69 a/106 b/25 a/5 b/10 a/1 b/45 a/100 b/23 a/40 b/35 a/55 b/32 a/90 b/120 a/81 b/21 a/75 b/13 a/31 b/100 a/108 b/30 a/93 b/3 a/85 b/93 a/11 b/87 a/22 b/16 a/63 b/80 a/97 b/1 a/27 b/101 a/17 b/62 a/10 b/85 a/92 b/73 a/26 b/114 a/9 b/15 a/88 b/40 a/66 b/58 a/41 b/17 a/64 b/98 a/21 b/18 a/78 b/27 a/28 b/96 a/89 b/115 a/104 b/109 a/107 b/54 a/44 b/112 a/105 b/31 a/74 b/68 a/20 b/89 a/39 b/86 a/84 b/92 a/19 b/37 a/79 b/102 a/72 b/118 a/77 b/61 a/47 b/44 a/98 b/52 a/36 b/50 a/57 b/72 a/18 b/82 a/82 b/94 a/111 b/29 a/50 b/7 a/56 b/77 a/4 b/43 a/95 b/42 a/102 b/84 a/110 b/22 a/83 b/56 a/25 b/46 b/53 b/66 b/55 b/76 b/2 b/117 b/26 b/70 b/49
  bookmarks:
    - row_index: 345
      token: Blxm15WBF_eTPG6USgeOAsHnfS8n-G4AhhRvKt1aI6xrtdp8gD7cbXluitAi7JiC9xlPCBgnRnJrtWmhwmT06mfzLbOBY4wfd1hdUnS9l4aDhBwuMhsT1B0hzKxqSOtNaqYKbR8yJLjQ6wYG37S3MEchGRkWJzmkRIibXzsDLRdxu9dony_Y6SHAgbpfjg996OoioAe5GcNhMcCWUHPO3ULhyQq1Yc7JMBuo1XiV3cfmlbRrbp2Tmx1rowsrgqnuitPTfN_CfP78iQ
    - row_index: 213
      token: Blxm_pOBojP_lzvJyAbbdk1Ya0EUb7tVN2tR5igZ0HQ-AwPkIc1-IVUHMljutCprtJUH_2fjJ9RuyBCGox-VaSQ3Fva4WiXPpK6tkOnW-h2hWNtw6Dk5wy2fCDWKJ_Bu-W30XY2O2NHRe3nWIy-fLsfLloKlRkUWv7YzHRp8BoYdccXFhCHUInjnxAnkVaN9xkzmwZMWZ71cmG9Nb0SVudJbcy2EOC67RKwg8qnwzE1bA79Fyvo-ySEAPR0EPWPISjbwUAnm1gxFvdJQqaUIb7Hsh4CskJZzCyG-etWxa6vRX3J4UuQ-sGM_E7M-D6Fkcg
    - row_index: 9
      token: Blxm_uX1vMYyX3ZILoOwYN2LKjQkDW89zpsBs_WEUMeB9AEkA0yGfpq-OoV-suw25Ce-_OuLrzakwaOp-Gy4Mgs22aykPQgWxCp69DSsDixaISh5JVSJBZXydUkiEvjoBvUV01k3xtn4_mbsRNcI21rRZzHhXTtSwZOC4NYITCpmCdBATPgj1HVzBHdLERojoQg1f4Itdw-w4VXl8T31_7kFZL7zzcliFu-XGk0MQoMP_WkGlz5C-ftKjpBbyQH-mIZUn1NYkzd5ycZrWjS5NVXVQoFkNdXQyUSWDD0ZPwGLZ423uK40A6ez-2apdQKJEPzsVw
    - row_index: 135
      token: Blxm3ekZVCRmr5gMS-UVpsApVS1B8jLuPNWk5ES-Uxmk5NNtTXO-94lefsaS7ws1l0uLeASfUdDZQWp1J28ZCrr-5AR01EZMNNVZzhLliGqw3NruySbH5_RnxFGeBirSVBivBU592MxL6rpwCGsmQXVtriLRLTibwTAP9q1TJMfuMOGW3vg7u67j6l3WRp-6fZ436XGuiTZwGx1iccxwWMxIvu8zLkJOQn3AE0mvcAJ5OyZdFDP69MkIsjFLKlgNWljdafO-PQ8Mt9Etnu4hF8WoGwPMBoD6FswU0ch04ySNR5ukAKokp4dIn-7jCmLVSdEFvhaT9oeKBDZ-u91p1Il8PerHouxoOwzUvnOQonQ
    - row_index: 198
      token: BlxmqMV-u8AX3w0hFTVD-NuOSpRX1YnVlN1z5z03DQ3XK9d80vGr1TvYVfd_V_wFyNDqzipQCTDEoxoskX36H4itsXklMJBnoqWCnerBeCeoK7AEc3ivaayU9O3_Lz190YSTPTvDUOK1tmTeU9Y3cR9hF1JpegI_Lb-aY3Jt5YcgYXK7FDceX_RIL8BEWP6sQd9R9aKi0c2QQ3qZi4PFZFgsBdDLWo66I2e4AHaUzo672TR8QcDzjDrIfnN8KhVnbpGkZ3Zwjbn_xDCnm9m-W18rUYf1QivOKiii2tVp3b8s-Z-mYWrKxKYbJIp5nMU-pj7L
    - row_index: 66
      token: BlxmbJHSDEfMx6HxIU2mvHRyryqsUCwrOXtSrKwtzx8WbtNAZ7p4D3aRaIcisB5Pp7bNbsopyshbOP9aagZ2wYSPyeIzKQnJwwLkkcGWV4BJ2YGe70cPH-LS3Ysz9QxiBVpLBMtgqxaZvkHqAAgri-p_UJ9BQfWBjeS2L_zfhjOcuTzGfcBDgaAVzNHkw1g6ciy3mFzEmFgqzIBzSyimBlin-Fh_fOcCPqB4MM69Ic9OXNRUpNWJ3hxrkheevTuMsyXIH7rfCrWKyASH93Iqgdd_A_FidwVrpPQEuLDmOmUmuDmSSSyxM6vQk0kfyA
  resumed_page_size: 40
- name: seed 3
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '75,0,74,false 107,1,106,true 65,2,64,true 114,3,113,false 81,4,80,false 38,5,37,false 84,6,83,false 69,7,68,false 71,8,70,true 6,9,5,false 34,10,33,false 76,11,75,false 61,12,60,false 99,13,98,false 77,14,76,false 19,15,18,true 9,16,8,false 105,17,104,true 123,18,122,false 60,19,59,false 97,20,96,false 29,21,28,false 15,22,14,false 5,23,4,false 39,24,38,true 121,25,120,false 64,26,63,false 110,27,109,false 95,28,94,false 14,29,13,false 124,30,123,false 116,31,115,false 92,32,91,true 3,33,2,false 4,34,3,false 18,35,17,true 58,36,57,true 26,37,25,false 20,38,19,false 82,39,81,false 74,40,73,false 91,41,90,false 106,42,105,false 21,43,20,false 52,44,51,false 108,45,107,false 115,46,114,false 100,47,99,false 68,48,67,false 33,49,32,true 2,50,1,false 47,51,46,false 66,52,65,false 8,53,7,false 94,54,93,true 70,55,69,false 63,56,62,false 1,57,0,false 87,58,86,false 83,59,82,false 50,60,49,false 17,61,16,false 46,62,45,false 43,63,42,false 44,64,43,false 55,65,54,false 11,66,10,false 42,67,41,false 53,68,52,false 51,69,50,false 78,70,77,false 48,71,47,false 62,72,61,false 37,73,36,false 85,74,84,false 22,75,21,false 49,76,48,false 31,77,30,false 103,78,102,true 101,79,100,false 79,80,78,false 109,81,108,false 118,82,117,false 54,83,53,true 96,84,95,false 16,85,15,false 89,86,88,false 59,87,58,false 23,88,22,false 113,89,112,false 40,90,39,false 90,91,89,false 36,92,35,false 57,93,56,true 88,94,87,false 73,95,72,false 117,96,116,true 112,97,111,false 45,98,44,false 30,99,29,true 86,100,85,false 10,101,9,false 35,102,34,false 93,103,92,true 7,104,6,false 28,105,27,false 120,106,119,false 98,107,97,false 41,108,40,true 12,109,11,true 24,110,23,false 104,111,103,true 25,112,24,false 72,113,71,true 125,114,124,false 56,115,55,false 32,116,31,false 119,117,118,false 102,118,101,false 67,119,66,false 13,120,12,false 122,121,121,false 27,122,26,false 111,123,110,false 80,124,79,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:42457 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: offset, max_page_size: 5, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '41,0,40,true 20,1,19,true 24,2,23,true 37,3,36,true 6,4,5,true 14,5,13,true 8,6,7,true 15,7,14,true 4,8,3,true 33,9,32,true 35,10,34,true 3,11,2,true 39,12,38,true 7,13,6,true 9,14,8,true 16,15,15,true 32,16,31,true 23,17,22,true 36,18,35,true 34,19,33,true 1,20,0,true 22,21,21,true 17,22,16,true 27,23,26,true 38,24,37,true 12,25,11,true 30,26,29,true 13,27,12,true 26,28,25,true 21,29,20,true 28,30,27,true 40,31,39,true 29,32,28,true 5,33,4,true 11,34,10,true 18,35,17,true 31,36,30,true 10,37,9,true 2,38,1,true 19,39,18,true 25,40,24,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:34507 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 5, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '11,0,10,true 32,0,31,true 4,1,3,true 20,1,19,true 42,1,41,true 9,2,8,true 14,2,13,true 12,3,11,true 38,3,37,true 17,4,16,true 23,5,22,true 33,5,32,true 40,5,39,true 13,6,12,true 18,6,17,true 21,6,20,true 24,7,23,true 25,7,24,true 30,7,29,true 39,7,38,true 3,9,2,true 5,9,4,true 43,9,42,true 1,10,0,true 15,10,14,true 26,10,25,true 29,10,28,true 7,11,6,true 31,11,30,true 34,11,33,true 2,12,1,true 10,12,9,true 28,12,27,true 36,12,35,true 44,12,43,true 6,13,5,true 8,13,7,true 16,13,15,true 37,13,36,true 41,13,40,true 19,14,18,true 22,14,21,true 27,14,26,true 35,14,34,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:34139 (scope 858decb4)
            paging: {cursor_type: page_number, max_page_size: 5, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=1e6f377f'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
  rows: a/75 b/41 c/11 a/107 a/65 a/114 a/81 b/20 b/24 b/37 b/6 c/32 c/4 c/20 c/42 a/38 a/84 a/69 a/71 b/14 b/8 b/15 b/4 c/9 c/14 c/12 c/38 c/17 a/6 a/34 a/76 a/61 b/33 b/35 b/3 b/39 c/23 c/33 c/40 c/13 c/18 a/99 a/77 a/19 a/9 b/7 b/9 b/16 b/32 c/21 c/24 c/25 c/30 c/39 a/105 a/123 a/60 a/97 b/23 b/36 b/34 b/1 c/3 c/5 c/43 c/1 c/15 a/29 a/15 a/5 a/39 b/22 b/17 b/27 b/38 c/26 c/29 c/7 c/31 c/34 a/121 a/64 a/110 a/95 b/12 b/30 b/13 b/26 c/2 c/10 c/28 c/36 c/44 a/14 a/124 a/116 a/92 b/21 b/28 b/40 b/29 c/6 c/8 c/16 c/37 c/41 a/3 a/4 a/18 a/58 b/5 b/11 b/18 b/31 c/19 c/22 c/27 c/35 a/26 a/20 a/82 a/74 b/10 b/2 b/19 b/25 a/91 a/106 a/21 a/52 a/108 a/115 a/100 a/68 a/33 a/2 a/47 a/66 a/8 a/94 a/70 a/63 a/1 a/87 a/83 a/50 a/17 a/46 a/43 a/44 a/55 a/11 a/42 a/53 a/51 a/78 a/48 a/62 a/37 a/85 a/22 a/49 a/31 a/103 a/101 a/79 a/109 a/118 a/54 a/96 a/16 a/89 a/59 a/23 a/113 a/40 a/90 a/36 a/57 a/88 a/73 a/117 a/112 a/45 a/30 a/86 a/10 a/35 a/93 a/7 a/28 a/120 a/98 a/41 a/12 a/24 a/104 a/25 a/72 a/125 a/56 a/32 a/119 a/102 a/67 a/13 a/122 a/27 a/111 a/80
  bookmarks:
    - row_index: 14
      token: BlxmjnwLpm3CDG-QCqSI5uIYI2RWZFZ6vCiyQ58ygd108F5SVVOWc6Nuekgpft_3WJQ0PjkJTSqDmgYJmL401jKR7NihzSX5Y_Ni-ggAGQTBNxBJltxuvV-HhCbeb9b5YGA9g5LCS6pQgufZTTIeOQNRdODkopKgQlLeYSWJ_zkdsda-s7_vtK70cSs1yTk1BAloUBeUW6Q9ngXXIROOxlKXvX_ujuXoprHIUmVehryUq4eOYH89yRGiSQGVPIPZ5urpLKd88JO-2zoDdJSmNXJR32RKvePBt37Mc4nG6oEsMp2RejTRFgKyJ7-d
    - row_index: 42
      token: BlxmC1ZdsTepGS0w1v8dH9-HSOVzHrdGjM2hGP1IcU4buEC8n2e3wqw3vEs3mLufd37z6oIfeMPID_383UP3nCZ4lwH8Wr4P_qxoW6ILekOE6EGbxEK84x3HbuU0JjSjlfmnPUBg2epAYRitFWQfTj8cR62J0NKreLsA1Zo7B7nJUEv-sDzfbp6kBP8TbM0ONRE1ys9cotKaohqsgjpSpMD9Y9uw1hBh1UKj6Hs1gkAIlpwJf6CBfxkj3Bru6HrtobkTmlh6j8inABbQh2qed5vr_tJBwwU8NHKct0dUOOiBBvw
    - row_index: 140
      token: BlxmIan91ML-K7CTAOian8Mg6GoHu2URPO1Ssm3vJS56ZuQkOHZhDbQfrSsBwZO_XyC_urAgoYo6QuGrFvMV9-jmjcIrW4TaIpeshoYRQA-yB54nPbF4_Wm0ZCJ9B5ylG3isaVZ2_xmB5JKVP8-sfmMAGoLcI6v0vBBsERn_8qQikLIp3XJlZKAIwL6HDb-JA9pfUIDhyquGLZChynqkRTLcOUjdxg3IdtltJNFAYnOq-xVjg47Hm44L
    - row_index: 119
      token: BlxmpDYAl-EUzMmA__PtTEOrrkfNnsdZ1Wv5YyIQoNoYhHQWfICgEDmfu-WkGzpOdNeGjN_kJmYIz0lKneI2YH5pk1hZILYK7myVa4kS66d3t78hgMsBkhUOP_vJHjSXSS7Ufx3jy7xYKgDqGTNYHgeh0gmYjoB95Wasu9031hH-X0a2lm8s4HBYvKDWJgmtESy0Yl3Nup1_KNLqx5eloZ9HW8xY5QSZv2EN42ogC4PdDIAFndBs78Ss1w82C-5zmUuNrYHV876_VN64
    - row_index: 56
      token: BlxmeZ628lidsEAam-ZCOvH7er3whLQFGTiOBOqrLYJwd7rPxVyfIllpeU8_86FQm9DyH1N-_a2-trKWk6ndaBKFNj9n_Ha0cl1FyV0ixfxF0iQ7tUAlV553y7rFydCKfhjZf9G5SovLn46ZW7QQ2EirTCJDqYKd04rigzTFgOwIpnO58zuRPfG6W_NzKbw_RUkWiQ6gN8BPO0zORsr9acneXsdKWBwu_1AvP4nYIBVaI8o9F0vg3xaLX_liSmg3p13IBLwfqvggPy86KW4i30b3ElXq9zlANXz-sR3u6uoib7CF6yPs717l7_Z2
    - row_index: 161
      token: BlxmDxjDkRHlhb606ECc8_kwsu02qCszZZvuxZu7YH243ahmFXnwCH9hcoL6GV_zdLCTrBW-1fOCs6UcZUkM0NG-KOUY3JR2nRnDog2B5QpuUzUdpSpyQ7e3-fX-1CnnFMyrPJzOWmkAWVE7DKZ_nBUarkeX0_rFJJ7tPETOAEOXFP7yQWSuSNRouLk_6LpR8EuVwx9fXosNJDcq5fZMUOr3w7gkw46LO1-QW63TvpgTS5dgp-DNRzibmA
  resumed_page_size: 40
- name: seed 4
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: false, rows: '76,0,0,true 69,1,1,true 6,2,2,true 42,3,3,true 52,4,4,true 39,5,5,true 19,6,6,true 77,7,7,true 27,8,8,true 31,9,9,true 54,10,10,true 37,11,11,true 51,12,12,true 72,13,13,true 70,14,14,true 45,15,15,true 33,16,16,true 53,17,17,true 73,18,18,true 24,19,19,true 9,20,20,true 17,21,21,true 16,22,22,true 63,23,23,true 3,24,24,true 26,25,25,true 32,26,26,true 56,27,27,true 14,28,28,true 30,29,29,true 38,30,30,true 58,31,31,true 60,32,32,true 65,33,33,true 67,34,34,true 74,35,35,true 80,36,36,true 68,37,37,true 55,38,38,true 7,39,39,true 35,40,40,true 23,41,41,true 66,42,42,true 57,43,43,true 49,44,44,true 47,45,45,true 20,46,46,true 21,47,47,true 13,48,48,true 40,49,49,true 12,50,50,true 10,51,51,true 28,52,52,true 79,53,53,true 2,54,54,true 4,55,55,true 48,56,56,true 50,57,57,true 46,58,58,true 43,59,59,true 75,60,60,true 11,61,61,true 25,62,62,true 36,63,63,true 1,64,64,true 8,65,65,true 44,66,66,true 34,67,67,true 29,68,68,true 59,69,69,true 5,70,70,true 64,71,71,true 71,72,72,true 61,73,73,true 62,74,74,true 78,75,75,true 41,76,76,true 18,77,77,true 15,78,78,true 22,79,79,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '24,0,23,true 15,1,14,true 1,2,0,true 48,3,47,true 38,4,37,true 31,5,30,true 49,6,48,true 19,7,18,true 37,8,36,true 35,9,34,true 42,10,41,true 3,11,2,true 10,12,9,true 17,13,16,true 50,14,49,true 4,15,3,true 2,16,1,true 20,17,19,true 46,18,45,true 47,19,46,true 28,20,27,true 36,21,35,true 44,22,43,true 33,23,32,true 34,24,33,true 39,25,38,true 58,26,57,true 32,27,31,true 21,28,20,true 12,29,11,true 43,30,42,true 57,31,56,true 51,32,50,true 13,33,12,true 56,34,55,true 14,35,13,true 41,36,40,true 54,37,53,true 11,38,10,true 40,39,39,true 60,40,59,true 7,41,6,true 55,42,54,true 5,43,4,true 8,44,7,true 9,45,8,true 22,46,21,true 53,47,52,true 30,48,29,true 45,49,44,true 25,50,24,true 6,51,5,true 16,52,15,true 59,53,58,true 26,54,25,true 52,55,51,true 23,56,22,true 27,57,26,true 18,58,17,true 29,59,28,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:33115 (scope 858decb4)
            paging: {cursor_type: opaque, max_page_size: 50, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '26,0,25,true 68,1,67,true 85,2,84,true 49,3,48,true 21,4,20,true 33,5,32,true 57,6,56,true 9,7,8,true 15,8,14,true 50,9,49,true 65,10,64,true 67,11,66,true 42,12,41,true 77,13,76,true 18,14,17,true 55,15,54,true 12,16,11,true 60,17,59,true 46,18,45,true 73,19,72,true 14,20,13,true 48,21,47,true 64,22,63,true 86,23,85,true 66,24,65,true 24,25,23,true 81,26,80,true 25,27,24,true 83,28,82,true 53,29,52,true 34,30,33,true 5,31,4,true 11,32,10,true 35,33,34,true 75,34,74,true 43,35,42,true 59,36,58,true 30,37,29,true 28,38,27,true 45,39,44,true 39,40,38,true 41,41,40,true 71,42,70,true 70,43,69,true 74,44,73,true 40,45,39,true 58,46,57,true 36,47,35,true 56,48,55,true 32,49,31,true 4,50,3,true 61,51,60,true 63,52,62,true 7,53,6,true 51,54,50,true 3,55,2,true 37,56,36,true 52,57,51,true 20,58,19,true 44,59,43,true 17,60,16,true 31,61,30,true 69,62,68,true 16,63,15,true 23,64,22,true 80,65,79,true 82,66,81,true 2,67,1,true 87,68,86,true 19,69,18,true 79,70,78,true 47,71,46,true 1,72,0,true 27,73,26,true 38,74,37,true 84,75,83,true 29,76,28,true 72,77,71,true 78,78,77,true 10,79,9,true 13,80,12,true 76,81,75,true 22,82,21,true 62,83,61,true 6,84,5,true 8,85,7,true 54,86,53,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/76 b/24 c/26 a/69 a/6 a/42 b/15 b/1 b/48 b/38 b/31 b/49 b/19 b/37 b/35 b/42 c/68 c/85 c/49 a/52 a/39 a/19 a/77 b/3 b/10 b/17 b/50 b/4 b/2 b/20 b/46 b/47 b/28 c/21 c/33 c/57 c/9 a/27 a/31 a/54 a/37 b/36 b/44 b/33 b/34 b/39 b/58 b/32 b/21 b/12 b/43 c/15 c/50 c/65 c/67 a/51 a/72 a/70 a/45 b/57 b/51 b/13 b/56 b/14 b/41 b/54 b/11 b/40 b/60 c/42 c/77 c/18 c/55 a/33 a/53 a/73 a/24 b/7 b/55 b/5 b/8 b/9 b/22 b/53 b/30 b/45 c/12 c/60 c/46 c/73 a/9 a/17 a/16 a/63 b/25 b/6 b/16 b/59 b/26 b/52 b/23 b/27 b/18 b/29 c/14 c/48 c/64 c/86 a/3 a/26 a/32 a/56 c/66 c/24 c/81 c/25 a/14 a/30 a/38 a/58 c/83 c/53 c/34 c/5 a/60 a/65 a/67 a/74 c/11 c/35 c/75 c/43 a/80 a/68 a/55 a/7 c/59 c/30 c/28 c/45 a/35 a/23 a/66 a/57 c/39 c/41 c/71 c/70 a/49 a/47 a/20 a/21 c/74 c/40 c/58 c/36 a/13 a/40 a/12 a/10 c/56 c/32 c/4 c/61 a/28 a/79 a/2 a/4 c/63 c/7 c/51 c/3 a/48 a/50 a/46 a/43 c/37 c/52 c/20 c/44 a/75 a/11 a/25 a/36 c/17 c/31 c/69 c/16 a/1 a/8 a/44 a/34 c/23 c/80 c/82 c/2 a/29 a/59 a/5 a/64 c/87 c/19 c/79 c/47 a/71 a/61 a/62 a/78 c/1 c/27 c/38 c/84 a/41 a/18 a/15 a/22 c/29 c/72 c/78 c/10 c/13 c/76 c/22 c/62 c/6 c/8 c/54
  bookmarks:
    - row_index: 33
      token: BlxmpijFSW_mtkMWssNWvsF9s-wQdP8xoA8Ys20Ug2pgFolDEzKMTnhEVglBaCD03vgKIMfgV5sef-DUBM-pCdOpuf0aNebSHBWnzZM7aM6b64gNGWpaFsyi9rLowILrVIz7Fv7m97d2y0wLYA1khbu4qmZeORAABOLT_iY7MpTo0m5weHxlA9-OSCJ8R469k0mEMOzec8FD4mK91JEHXwwaZaWBkUmjUARD3zx-ARiKO_rcTRdZNM_zvd6I9l_vdCvQBqms3zpk3GtzfaIuCZx40Q
    - row_index: 168
      token: Blxm8phgpv619l2zT5vAJDLl1G_b3LCBwzOwGIeDDVNxPEcUNSb4w54aCC_xniG79mk3s69c-7fOw_KxEsRX8HxjgEN5dHlMtJJoDngB3z76Rx0ygjMIHXbFxGdpkqxn3Xa34TDjPA1e3Xmmfi1feyiA2Rgh_6jzrDCvY6F_n2ncscthVQ8IOUu-ZmC3fP6c59pFJmXqmG825liJ1TnstuAeoggxC-yOJunvnM_tzRFyOR_Sb8x9dIvcuBo03US2M4Q
    - row_index: 183
      token: Blxmna_hqqmlb-oO2I34zznfaOPDSCOqM98sov-hOlRVBlOMRRzvmjKRrvMBmRrp2BPQ_B60UxsDSfnC9LJUyRVKnK2TchmEfBSWyIaN60a1M91gwQ19tb8KNPRWu1-XO837gIg7HY3dwwavs4T0_QBYIUOt25_wVeZGqQVuc3TZmemECKt66bUh_05cmXnbT_Ip0Aduhiqxm9pMXg3f00YYe0OZqbP8bCa2uucV6mHl5_Gp6mKiXTH8LyQLjFh4RAboDqZeB120slH_q_Rr
    - row_index: 126
      token: BlxmppIhRBaoaL3y92DDp_FqN1_5m1nVGI-eaKBPQnrGqjhotYuQ7kkDAmHiXTBYpP3NDk5At7W7qDaU5zKH4yvJuidNEacxYhP4aPV4bp5PIAas6DQ7WZKLAr9hPZ2X0QsyiAWwxbnVRNm6crCiusEVH7PIO7haOWJqc5BHhtZHRcRKT7WD7SHYXZn42Wcbm_6ADD0f1FfHyuiT21KtF54Tt4DhD1GuM1TgK77XbFOnFRwp_P3ikG_nd_bzcDGH83vfgB-N0Qqt
    - row_index: 6
      token: BlxmJVASLZXoSMA8R8RoLbZ-e7T7O10FTOausIaqrj6HGn49p_FVxg6X_akuiRLp7T2aIaWc_OMXGmtmZIVJDNhClRfR-ejGwMbYmPg4gIGNUjWr9au35ZXKq8og3emeeN-EAQEtBkfV6WODZl49jFmqYxTUza5sLAWxJCXyjtcyAsOrHuvAvr4hCRno3uzGrSa5t21hjIDflhX5X7nOMsA9_ruVhBbu2iJOn4aaICqOU1broAu3innhlSJBaPbTp2tocwY4TgUGgXvV8Q
    - row_index: 117
      token: Blxmn_MJrIATmwXCt9VEGhxQ-YAdba4Xn9iLeX2GWtqNYq2eclklSyIVyeBQPBJzatkp4tXbwAoEjuvUh6s_0An1L6MNxnI-B3fQjB6qRvatAmxoxWqkvxLg-YnrLWfAhXZqFUZy98aLF5NfWjR6N5DXS1P-sFf4u1YgjmrEpir95oWINdsW_FOCBse63RMsKuPAcZM6BKav7LS9ibllrEzrn1K_oxbwb5KA02dLVdUWsLkmn4hTr0IOACJAZkXJG6M
  resumed_page_size: 40
- name: seed 5
  sources:
    - model: {paging: offset, hides_offset: false, sends_short_replies: true, rows: '41,0,40,false 52,0,51,false 73,0,72,false 11,1,10,false 33,1,32,false 37,1,36,false 16,3,15,false 88,4,87,false 3,5,2,false 29,5,28,false 46,5,45,false 27,6,26,false 99,6,98,false 6,7,5,false 39,7,38,false 62,7,61,false 112,7,111,true 122,7,121,false 106,8,105,true 72,10,71,false 30,11,29,false 55,11,54,false 57,11,56,true 86,11,85,false 4,12,3,false 1,13,0,false 47,13,46,false 76,13,75,false 108,13,107,false 67,14,66,true 45,15,44,false 78,15,77,false 2,16,1,false 104,16,103,false 123,16,122,false 23,17,22,false 5,18,4,false 102,18,101,false 118,18,117,false 119,18,118,false 120,18,119,false 50,19,49,false 77,19,76,true 40,20,39,false 48,20,47,false 65,20,64,false 87,20,86,false 95,20,94,false 85,21,84,false 92,21,91,false 100,21,99,false 60,22,59,false 64,22,63,false 90,22,89,false 103,22,102,false 105,22,104,false 35,23,34,false 70,23,69,false 101,23,100,false 114,23,113,false 61,24,60,false 63,24,62,false 66,24,65,false 89,24,88,false 107,24,106,false 110,24,109,false 13,25,12,true 44,25,43,true 83,25,82,true 19,26,18,false 43,26,42,false 58,26,57,false 68,26,67,false 80,26,79,false 9,27,8,false 115,28,114,false 14,29,13,false 51,29,50,false 59,29,58,false 74,29,73,false 91,29,90,true 25,30,24,false 34,30,33,false 42,30,41,false 96,30,95,false 97,30,96,true 18,31,17,false 20,31,19,false 28,31,27,true 116,31,115,false 7,32,6,false 12,32,11,false 31,32,30,true 98,32,97,false 15,33,14,false 54,33,53,false 82,33,81,false 113,33,112,true 17,34,16,false 94,34,93,false 26,35,25,true 56,35,55,false 79,35,78,false 111,35,110,false 121,35,120,false 21,36,20,false 53,36,52,true 81,37,80,false 8,38,7,false 49,38,48,false 69,38,68,true 22,39,21,false 71,39,70,false 109,39,108,false 10,40,9,false 75,40,74,false 84,40,83,false 117,40,116,false 24,41,23,false 32,41,31,false 36,41,35,false 38,41,37,false 93,41,92,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:33315 (scope 858decb4)
            paging: {cursor_type: offset, max_page_size: 20, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
    - model: {paging: offset, hides_offset: true, sends_short_replies: true, rows: '10,0,9,true 18,0,17,true 19,0,18,true 30,0,29,true 35,0,34,true 46,0,45,true 50,0,49,true 53,0,52,true 58,0,57,true 3,1,2,true 9,1,8,true 24,1,23,true 40,1,39,true 45,1,44,true 54,1,53,true 57,1,56,true 62,1,61,true 67,1,66,true 69,1,68,true 2,2,1,true 5,2,4,true 6,2,5,true 8,2,7,true 12,2,11,true 15,2,14,true 20,2,19,true 23,2,22,true 25,2,24,true 26,2,25,true 27,2,26,true 31,2,30,true 44,2,43,true 75,2,74,true 1,3,0,true 11,3,10,true 14,3,13,true 17,3,16,true 38,3,37,true 48,3,47,true 51,3,50,true 55,3,54,true 64,3,63,true 65,3,64,true 68,3,67,true 16,4,15,true 29,4,28,true 32,4,31,true 34,4,33,true 37,4,36,true 42,4,41,true 49,4,48,true 52,4,51,true 56,4,55,true 61,4,60,true 73,4,72,true 76,4,75,true 7,5,6,true 33,5,32,true 41,5,40,true 47,5,46,true 59,5,58,true 63,5,62,true 66,5,65,true 70,5,69,true 72,5,71,true 4,6,3,true 13,6,12,true 21,6,20,true 22,6,21,true 28,6,27,true 36,6,35,true 39,6,38,true 43,6,42,true 60,6,59,true 71,6,70,true 74,6,73,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:43189 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: offset, max_page_size: 50, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/93 a/38 a/36 a/32 a/24 a/117 a/84 a/75 a/10 a/109 a/71 a/22 a/69 a/49 a/8 a/81 a/53 a/21 a/121 a/111 a/79 a/56 a/26 a/94 a/17 a/113 a/82 a/54 a/15 a/98 a/31 a/12 a/7 a/116 a/28 a/20 a/18 a/97 a/96 a/42 a/34 a/25 a/91 a/74 a/59 a/51 a/14 a/115 a/9 a/80 a/68 a/58 a/43 a/19 a/83 a/44 a/13 a/110 a/107 a/89 a/66 a/63 a/61 a/114 a/101 a/70 a/35 a/105 a/103 a/90 a/64 a/60 a/100 a/92 a/85 a/95 a/87 a/65 a/48 a/40 a/77 a/50 a/120 a/119 a/118 a/102 a/5 a/23 a/123 a/104 a/2 a/78 a/45 a/67 a/108 a/76 a/47 a/1 a/4 a/86 a/57 a/55 a/30 a/72 a/106 a/122 a/112 a/62 a/39 a/6 b/74 b/71 b/60 b/43 b/39 b/36 b/28 b/22 b/21 b/13 b/4 a/99 a/27 b/72 b/70 b/66 b/63 b/59 b/47 b/41 b/33 b/7 a/46 a/29 a/3 b/76 b/73 b/61 b/56 b/52 b/49 b/42 b/37 b/34 b/32 b/29 b/16 a/88 b/68 b/65 b/64 b/55 b/51 b/48 b/38 b/17 b/14 b/11 b/1 a/16 b/75 b/44 b/31 b/27 b/26 b/25 b/23 b/20 b/15 b/12 b/8 b/6 b/5 b/2 b/69 b/67 b/62 b/57 b/54 b/45 b/40 b/24 b/9 b/3 a/37 a/33 a/11 b/58 b/53 b/50 b/46 b/35 b/30 b/19 b/18 b/10 a/73 a/52 a/41
  bookmarks:
    - row_index: 120
      token: BlxmNOXIYFwovZ-UIaoXGQyZo3YAIIfl-L4Afpv9IWxsICI5jgAySRtkiKtXKP6V-dpUGiN0phyCR5y_XZkKv1aAfDsJzH7WDBH4B7p4-Sil2QULZtfQAvlQSVkGLT28cuESJAA0T5vWQIfIax2i2z6ofVbQE0MVVP6qzgzbX1TDuiSRXKgVintgqmScqfwzvEY5qvwIiEtTUXbXRISejqgI69-8carpht329MZ8Ph9dLRqedRTciBOmkKWnGu0GzbobF82HCRR53s7tUEa86yms9eRIVuLNaE-5orm04TeR3lqsK2R1Gv7OsBMGog1WAbVqdyXhGK5qAVZpznV6ZltXExx_0uBToabyw9L-hLV7c5weQzLwFZFVPRTHD_DQPpuItYc7r39BzUVu6mdmv5D3-PmROAaj2WROq0Ba1ZAe
    - row_index: 40
      token: Blxm3ebmMZeSBhNTJoWFxqIr4QO10Ms7FeY6NU12cc2v-6VKyKpvU87_eMDv5VIXikwKTk3r_7hZ3wx2Gnppj7JeoV7YdrF95Ir0j_qbPNx_0UZVlKMVFpp1XVHYphVHR_v2-itZuosdxeKs9lJD5iqSQI6LaKpj3-wZYrWEunoByB-2_UPKY7lPlElx07Be3s8BEQmvCj8FOZuvOW4PP1PobixKs--Tuwth_bRgoSPUPWPKZuXDo1GpDl-8nMckGFy53QN7sLgdY2aee6trPXgxkjy8VXi4eF5xLxy5BepySR5Lx3dANsPaROFb8UAO4lTah09FlViSvYTEq3ftYnr3LXN0WB72YWXKNGRbjw6wnvrnkSWwrvjDfn0
    - row_index: 0
      token: BlxmY4mBX3aP-yhU-5wnRGFr15NORuomL6KSt2z120zKVYVoa21HI8Sc_nEbDxXuA5NbB06uF8iHqnb0yLKbVXxrlMca1EZMdxB0Ogrtv6p8DRa9P2CYxADRv-pryOGgAxaz9mDJl0ZCHMoPLXxtPyZpa-hS97Cxpjo5shs_GZZyVWuhmOb5n8FcUZUBkwB-N4JFr69ybXUMX2wgyQR2Pv9WNkFcD7zSGcA9miDjFSrBlZCPyzrrhDwiOhZsWgxls8yR59s98vF68PBNPRFw-MKddJiFHTpGvdDTB0JROzl4k28lSRLF42rWE33Cn9gctmv7WpiD0IIlCqrKbbb38D8h4vJIMJd5StRSYqsCDQcMWD5DjErVMJA8
    - row_index: 160
      token: Blxmpg0KzznfDdnHJDlYZlYxDugMcmaG8DIbeBWtr8d2L1I5O4mXcdFtJRs57fdo_qNhJIN9h2wlPxG6M_qYChZ5rtF6MoeiKQcw7klS5vRmTOVA-_hx-rvltIXmVO8Yn4vlerhvM-y0p3yhStwl54yPk0vzRAFodyjDEVGwwEd2mbnl8AXqlLwVOfEZnU4RAKPZHordsMLPQLeg66EMLvLyIWRUHPhief79DnlYaZjXJxA9a9njSO1wSoHw__MOHGKBydy5QcnPCQp4QNKKaGG0l4SOxx5rC-ZHcU1Om9SLqcez0e_sHdtt7zsLwKH6YzCEtsrZaWdqzbg9WB5oQtriUqRb-LlaLcOhQDkxoLEaC97h_ZTLhbmFBlT1HoTqWhV7fPtbIuQqYQnTbsYraOIS2vwsFQW8p7DAG_c9cm_Wzp1c
    - row_index: 140
      token: BlxmzK81ivzJhK7EA5qxDsKi2ed_9dYZrhMd0XFftkZwG7DabD4V4aHhtDu6TIvLRZc3wg0VAP8gCYoQTtE0LZN7rSwbeB_m3KnoNpmn53g03SeWPI6q8DRB8lExyHnYS9dvsDcuHN9MKYqhZsouiymbznlKdk0BkMGtmv_tOV4HC1rnzoMYwl71NpydI0qAKLeoM9DSZB-myzuiRmyC9xQRqFpwwRv1X0Gkgen5O-B6evmd9gDpnBV8NebACJPvyGsAOshL0XhPGvUXXFTwBXANSz1ijgdb_bPdvOhtdyjVYjBavUwCZe_T8rsHwUYkh6BHgyvYHY-lqD9MQ0za8DMi606r6_QMOV0VyojgILtleBQURQvbQ5c1YGoJSr6NJDN1idYTFK_EQoHJeWQZ1NcYHwd3WhD0PjTne5V05e5GHlpiNzb1nVvEDYhXORFPCuMZaA
    - row_index: 100
      token: BlxmbYCQJQpvz9DHSF90xCIZGoPzr7eflA6lXkfXsfTb7BA62ZExP1f98-rwAxOMoDEnI-L3IM8Oln5B4U6D0074Yl3DvQGW0UYBXnB8XBA9KT3OxQPQRvJIIVKQFYQR7xOjFsqo0BVaUaJla5Wtx-GRRq8vRCGfs7XSiPTWKoUfiuYJ2VufF_xxTi5AUO1RILQ48C4riUKge3sxcbZh8INJnwUVBj9LsK_AdoCUfFX8UG9m3S4j9qiWS9MaKERkM4uhtcnplZy3tI2amg7DcYH2KuS3jpQuA8QJ7EnP_qDLrKb7u4RtJcHyyi45Aaqv-4RBiMr4v2APVZMdgFsFuUsk-b-Xf9GyLdUWqo3FOXRMlSJA4EukiGH5yPt2j1sXdGae_GylzAa_vNV3Ec1V_Bq8m4p9w3bdJMlBVA
  resumed_page_size: 40
- name: seed 6
  sources:
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '57,1,7,false 7,1,24,true 18,1,28,false 50,2,5,false 23,2,48,true 15,2,52,false 11,3,1,false 31,3,8,false 39,3,23,false 8,4,10,false 34,4,58,false 46,4,62,false 43,5,9,true 40,5,16,false 4,5,59,false 53,6,26,false 45,6,31,false 9,6,60,false 32,7,3,false 12,7,54,false 28,8,18,false 13,8,32,false 54,8,38,false 52,8,49,false 24,9,12,false 63,9,42,false 61,9,44,false 51,10,21,false 55,10,39,false 14,11,29,false 42,12,2,true 59,12,4,false 1,12,53,false 22,12,61,false 48,13,17,false 29,13,19,false 25,13,22,false 37,13,55,false 21,14,6,false 5,14,35,false 35,14,43,false 3,14,45,true 56,15,0,false 41,15,27,false 62,15,34,false 26,15,36,false 16,16,11,false 30,16,46,false 10,16,56,false 20,17,20,true 44,17,41,false 27,18,15,false 49,18,25,false 2,18,30,false 17,18,40,false 60,18,50,false 38,19,57,false 6,20,13,false 33,20,14,false 19,20,33,false 47,20,37,false 58,20,47,false 36,20,51,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:40253 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: page_number, max_page_size: 2, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=1e6f377f'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/57 a/7 a/18 a/50 a/23 a/15 a/11 a/31 a/39 a/8 a/34 a/46 a/43 a/40 a/4 a/53 a/45 a/9 a/32 a/12 a/28 a/13 a/54 a/52 a/24 a/63 a/61 a/51 a/55 a/14 a/42 a/59 a/1 a/22 a/48 a/29 a/25 a/37 a/21 a/5 a/35 a/3 a/56 a/41 a/62 a/26 a/16 a/30 a/10 a/20 a/44 a/27 a/49 a/2 a/17 a/60 a/38 a/6 a/33 a/19 a/47 a/58 a/36
  bookmarks:
    - row_index: 40
      token: Blxm6amei1uLjmTHUPXv5cjokgYEYV68ydoSYMTR-zIvb2rmipccknPa0t6IO0_roUkAX_I9m8HZxuztsg-bfjYgO2hfdAV3Pu-_APDS-1ZmYF00TW4nAIZam3hqYVKwzcAhuacni9-7C6rIHS6qMYd6rl-G65aAayf2zFTsd2kVHtrCAgLTYCO3Rr2zWZZKRhLhTb2lXA_vicwFY2hILeHXuX3mf9fl4wzOQmisEx1B8hjPLvaM369ODHHPmpSamG9e2pGJaJhVmroNjWh1LvHDeofJFzj5X9mOL8aZn6wdkX_enb2NO_L9jxFE4jvqQ86oRwEOfh_BmQxG2w
    - row_index: 20
      token: Blxma81gNiSiG4iUVPSkJl8fxQbIkfe3vHs8lDkGMa8vYFx7HGfw8GRqbgvaZ5dXFWqt2oBmTvI6GqiPkWPYYo6i3LURxvg6TlVAjcpSOHHfk4js-bhWqU-2dd0S_xVW4dY0RVpdvvrma7Bln5xi4Jjxz6BJmCCtrMJ6dK6iWG3Lu5JmANKgQaSiMbMfaUA9fjsAU4-O8PYkDawHXJ2wiMCEZYnDrJgTwTnjbgITZE_2ZEKdUzfRzdWozP63F0_Qn8Au5o4coCtnxtZ8RyKmS5nJe7FphA512k3Qw0OwOH2cSpu3avF_SaegFHzTmuKf3B1Sj4eGKgGAXkw9BA
    - row_index: 0
      token: Blxm2eZoLLWw6Q6DY5CThRgtDIPR6uqy1FzBvQnVrE1ZBC9YK0UeUIVxC1mLRpH14sHo0NbFhSVDa-uykEIWriUwGPsZ8LwkXnyIKQ_E8StLwpQXrO22oXXqZplvqKTqt8rh1dnewi-guai6e_mJ3vTo38rWHqwVZJzM54jGP_p2ZgiV8RgkbF7aF9UStBq6JMijxz5jXV3Rj54wfdfGN8Ls_iw6er539M7lwQMjAgkNiKy-1j9tIGFzIA0iKt8SgUybMt2pwEx7mKh9c-vtJnv4fsYg3qKsDLyTuW54jUrZGVqf
    - row_index: 60
      token: Blxm8d8qmjipps1YKoxPFzVitPLs0befitfkvUE8c0_laec6RQo9qsV6EwhLvuq7ptu6grg2PzDwB0j7tGQydjkVZypNycw1EsncN4QfBbm0UL6FmOIatvRkrA7zYE43iln-ZGw7RQjCGFP41T59DoqaK9NhkPuzaFd7UukDB6Lw3ksC3j5qr78uuoID18I9lAll3spT2IHXtpQ
  resumed_page_size: 2
- name: seed 7
  sources:
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '20,0,19,false 38,0,37,false 47,0,46,true 17,1,16,false 31,1,30,false 76,1,75,false 9,2,8,false 34,2,33,false 50,2,49,true 55,3,54,false 57,3,56,false 1,4,0,false 3,4,2,false 70,4,69,false 23,5,22,false 28,5,27,false 72,5,71,false 73,5,72,false 66,6,65,false 19,7,18,false 68,7,67,false 16,8,15,false 29,8,28,false 35,8,34,false 48,8,47,false 5,9,4,false 13,9,12,false 18,9,17,false 22,9,21,false 44,9,43,false 12,10,11,false 40,10,39,false 51,10,50,false 62,10,61,false 56,11,55,false 8,12,7,true 39,12,38,false 67,12,66,false 6,13,5,false 52,13,51,false 46,14,45,false 64,14,63,true 77,14,76,false 30,16,29,true 63,16,62,true 80,16,79,false 11,17,10,false 37,17,36,false 49,17,48,false 61,17,60,false 59,18,58,false 71,18,70,false 2,19,1,false 21,19,20,false 27,20,26,false 60,20,59,false 74,20,73,false 75,20,74,false 4,21,3,false 82,21,81,false 7,22,6,false 54,22,53,false 81,22,80,false 25,23,24,false 26,23,25,true 33,23,32,true 65,23,64,false 83,23,82,false 32,24,31,true 36,24,35,false 15,25,14,false 41,25,40,false 79,25,78,false 14,26,13,false 42,26,41,true 53,26,52,false 69,26,68,false 10,27,9,false 24,27,23,false 43,27,42,false 45,27,44,false 58,27,57,false 78,27,77,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/47 a/50 a/8 a/64 a/30 a/63 a/26 a/33 a/32 a/42
  bookmarks:
    - row_index: 6
      token: Blxm74RA0W-SMxfx1KRmz7kAgdnK2FkZRujtGe2jQikjEaBl9VXbEji6am_lDnu6ROBobl29WdDrcm0uKyQO8aCMhQT-X0mRL63pNnOf7qz_nYMVN3BwVHhVf-lQ2mqovBnAwNJqxgpAIRpa_vSvn6cFsO14asFvBUiBigZX8JAjEg6Ka7joSYpsbbxDskgFFbf_jfzZTVd0OpSA9WZ8f7juQyAen9QrtiOwQgpCAlzyJHxST8iw5PFI
    - row_index: 9
      token: BlxmYeAIUdLqogIvLf9F_pfci2xcn1yRVNaz3x1xEjqfkJgRz_y9-8FExiZOo94LcayW2IND5xU0pr_0dc1blrh1hhcn-yriT9mXA2g8aeifxnlBc9ZVgOvhVB2OhImRgd0vSWlABtU7FkqJ_B_JwrHGOtBkN8mR2KFOiLXk7HxaJrbtDEAzNApGkLLL17tp5Jbi48GnlYVbknuP4oY5ix7WcCrF2j5FnIl3k1JaB5hNRZzO-Q
    - row_index: 3
      token: BlxmaayU7i4pl4BqVCF_eDkGK2ymuLS_UeGevM-v-3FeHTwHpqA7jG_uGHcw5gJMCAO6Fqj7PoTP99hqv6-ckK1mZIm1Sh2cev6iW1TKOxgyLOrvq5dFq7QyC7CdUh479ElV4UMbQ1OotWtS54iJ0mxVUSPwxqQpxkSLqTHJrFsCu66Unma3IgdV1c0Lyy6pqzgJ1aA1JN5PRROJL6mvlqlpzUILI8w_myQW5HWNDMPL6yQcQOb9
    - row_index: 0
      token: Blxm2rqj9ic5gsW5NXAS-62NVBEDX2Z6WHjiBqiEXi2-u8mS_bQuu-wc02WOJgK8rkieYWpr-QBeIFfEBqEyD_GEFE27RfxZkP6V3yBQgNsuX31ZKuSYY9kcZyCiNaalFPW8IlNWAmR5rEeCJFE2dFFrAl8fLhhMsA4ccs1fyUfAyAM-Vt2h1GgpAgzFqPqnWRkgNz2UdFJJbhN-LdhAB7xGV_6LQHagueO7
  resumed_page_size: 2
- name: seed 8
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '1,0,0,true 2,0,1,true 3,0,2,true 8,0,7,false 9,0,8,true 10,0,9,true 12,0,11,true 4,1,3,true 5,1,4,false 6,1,5,true 7,1,6,true 11,1,10,false 13,1,12,false 14,1,13,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '18,0,22,false 68,0,23,false 54,0,24,false 73,0,27,false 79,0,28,false 111,0,30,false 116,0,52,false 22,0,60,false 78,0,77,false 60,0,100,false 34,0,107,false 41,0,123,false 109,1,1,false 23,1,20,false 107,1,21,false 87,1,26,true 36,1,33,false 31,1,36,false 20,1,39,false 19,1,41,false 25,1,53,false 28,1,57,true 77,1,67,false 103,1,94,false 75,1,96,false 74,1,124,false 125,2,15,false 117,2,25,false 95,2,35,false 27,2,51,false 14,2,56,false 88,2,58,false 1,2,64,false 12,2,68,false 5,2,80,false 105,2,92,false 46,2,101,false 39,2,104,false 52,2,110,false 80,3,31,false 92,3,32,false 42,3,44,false 115,3,49,false 94,3,55,false 2,3,61,false 43,3,112,true 61,3,122,false 122,4,3,false 65,4,16,false 45,4,38,false 6,4,50,false 124,4,59,false 56,4,65,false 13,4,75,false 97,4,81,true 86,4,85,true 29,4,91,false 82,4,111,false 32,4,114,false 35,4,117,false 110,5,0,true 81,5,2,false 53,5,13,false 98,5,18,false 66,5,42,false 71,5,48,false 7,5,62,false 21,5,63,false 106,5,69,false 57,5,72,false 67,5,73,true 93,5,74,false 3,5,78,false 123,5,88,false 48,5,99,false 37,5,109,true 99,5,116,false 62,6,5,false 16,6,6,false 113,6,11,false 120,6,45,true 8,6,83,false 84,6,93,true 17,6,95,false 44,6,118,false 30,7,7,false 102,7,10,false 38,7,12,false 50,7,46,false 4,7,66,false 59,7,70,true 96,7,71,false 90,7,76,false 91,7,86,true 58,7,87,false 114,7,102,false 33,7,103,false 24,7,121,true 104,8,4,false 118,8,8,false 76,8,29,true 40,8,82,false 119,8,89,false 26,8,115,false 49,9,9,false 72,9,19,false 64,9,40,false 108,9,79,false 83,9,84,false 63,9,90,false 51,9,97,true 11,9,105,false 15,9,106,false 55,9,108,false 9,9,113,false 47,9,119,false 85,9,120,false 100,10,14,false 69,10,17,false 101,10,34,false 10,10,37,false 70,10,43,false 112,10,47,false 89,10,54,false 121,10,98,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:43047 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 20, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/1 b/87 a/2 a/3 b/28 b/43 a/9 b/97 b/86 b/110 b/67 a/10 b/37 b/120 b/84 a/12 b/59 b/91 b/24 b/76 a/4 b/51 b/121 a/6 a/7
  bookmarks:
    - row_index: 0
      token: BlxmgUyNWIkYeQGKj_d1ETASxUGulqCwUwKlsGWP72skX8fgcAm539a6f_HbCL3tgbmJ9jV_QNRGurz1weVd3D9C9iZMYh3A1FLwyE9X3VFD2wh0LUNl5xq_AdY8iNTUdQ8Rv50fHrCFCiLDdUSXU-pKUBSUibUDe6QwrTWo0XxAyzQtCLZnNeo4PIq8EK5Pqz7iL6ke8zJD1koiVXpYHUIja69Co3A-vu6KjT_Zg8e_GwRdLM1OV8_NTW8kv5TdDc62waQNIvj2hTVOiSMfSiPtUdqgVyos3IqL-CNvGs8bP4g8lSf7o8KrUVOzryD-O6sBTmkonAQ2EcYvpvOJWAFcB19qMzdpoV_7_G8kgbqb_-eZ0S86hYDWzIM9OK46uP_y4EsdTTQC1kCfdQJs
    - row_index: 20
      token: BlxmKbyASZplxuuaNPJDAjrymq3O-7g7kcfYr-t02tVgdbXekn5MxLUX1uItfYWmuM4NdbCV4iZuxu4pepVcFTvQ5B3kT9yF0xS78eJ4K6XVA_5lrxDVpSFHUowa4hZazhUNSROCTkoRedF_vXeeMNSHDV7cgNsj42jgkwTTZI8JgL9P44GHvTQUG8a5RBooaoMJaOPoRAQEXd2dUSgjMinmvdSBSeX0_6aye_jgv3SKrtJEVZJLU5AsIAbQAQhChsQRkYrTBd-u_UkHFdyXhWqnVX_zwOkMeSOhJG236LW_39_ZzeCGI5A5PusArnqcne7fJGq3UQRqEXncn50bLnE43wWBwDU9A7ms
  resumed_page_size: 2
- name: seed 9
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '60,0,16,false 37,0,61,false 34,0,67,false 30,1,84,true 3,2,29,false 18,2,60,false 31,2,78,false 35,2,85,false 24,3,53,false 2,3,57,false 23,4,66,false 49,4,70,false 39,5,9,false 74,7,17,false 61,7,26,false 44,7,37,false 50,7,49,true 89,8,27,false 14,8,36,false 71,8,50,false 80,9,31,true 41,9,33,false 68,10,15,false 43,10,87,true 16,11,42,false 51,11,76,false 28,12,3,false 46,12,47,false 55,12,59,true 36,13,23,false 4,13,62,false 65,13,81,false 48,14,4,false 7,14,19,false 13,14,82,true 5,15,0,false 56,15,10,false 75,15,69,false 27,15,73,false 87,15,88,false 11,16,6,true 25,16,46,false 53,16,83,false 58,17,48,false 90,18,24,true 77,18,41,false 12,19,65,false 83,19,72,true 72,20,30,false 20,20,34,false 32,20,38,false 1,20,40,false 17,20,45,false 78,21,2,false 21,22,5,false 85,22,22,true 19,22,44,false 82,22,56,false 63,22,74,false 8,22,80,false 70,22,86,false 62,23,8,false 15,23,13,true 73,23,51,false 26,23,79,false 40,23,89,false 57,24,1,false 76,24,21,true 81,24,28,false 47,24,35,false 66,24,54,false 22,24,55,false 9,24,58,false 88,25,39,false 42,26,7,false 86,26,43,false 52,27,11,false 6,27,12,true 67,27,18,false 29,27,20,false 59,27,25,false 64,27,68,false 79,27,77,false 69,28,32,false 10,28,52,false 54,28,63,false 84,28,75,false 45,29,71,true 33,30,14,false 38,30,64,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:45555 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 5, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '25,0,24,false 83,1,82,true 20,2,19,true 109,3,108,true 103,4,102,true 15,5,14,false 63,6,62,false 49,7,48,true 77,8,76,true 35,9,34,true 102,10,101,true 6,11,5,true 115,12,114,true 101,13,100,true 90,14,89,false 26,15,25,true 53,16,52,false 55,17,54,true 3,18,2,true 88,19,87,true 110,20,109,true 44,21,43,false 51,22,50,false 32,23,31,true 30,24,29,false 99,25,98,false 89,26,88,true 4,27,3,true 24,28,23,true 82,29,81,true 43,30,42,false 75,31,74,false 36,32,35,true 7,33,6,false 1,34,0,false 98,35,97,true 59,36,58,true 96,37,95,false 66,38,65,true 12,39,11,true 27,40,26,false 111,41,110,false 78,42,77,true 38,43,37,true 29,44,28,false 67,45,66,false 18,46,17,false 112,47,111,false 8,48,7,false 13,49,12,true 33,50,32,false 40,51,39,true 42,52,41,true 94,53,93,true 60,54,59,true 72,55,71,false 97,56,96,true 104,57,103,false 11,58,10,false 69,59,68,false 22,60,21,false 14,61,13,false 70,62,69,true 64,63,63,true 34,64,33,true 79,65,78,true 81,66,80,true 84,67,83,true 61,68,60,true 9,69,8,false 87,70,86,true 62,71,61,true 41,72,40,true 45,73,44,false 93,74,92,true 116,75,115,false 92,76,91,false 23,77,22,false 85,78,84,true 106,79,105,true 17,80,16,false 19,81,18,false 107,82,106,true 65,83,64,true 31,84,30,true 86,85,85,true 76,86,75,true 105,87,104,false 58,88,57,false 21,89,20,false 71,90,70,false 28,91,27,true 100,92,99,false 52,93,51,true 80,94,79,true 39,95,38,true 5,96,4,false 57,97,56,false 50,98,49,true 108,99,107,true 113,100,112,true 48,101,47,false 37,102,36,false 73,103,72,false 54,104,53,false 2,105,1,true 56,106,55,true 10,107,9,true 16,108,15,false 117,109,116,false 68,110,67,false 46,111,45,true 74,112,73,true 95,113,94,true 47,114,46,false 114,115,113,true 91,116,90,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/60 b/25 a/37 a/34 a/30 a/3 b/83 a/18 a/31 a/35 a/24 b/20 a/2 a/23 a/49 a/39 b/109 a/74 a/61 a/44 a/50 b/103 a/89 a/14 a/71 a/80 b/15 a/41 a/68 a/43 a/16 b/63 a/51 a/28 a/46 a/55 b/49 a/36 a/4 a/65 a/48 b/77 a/7 a/13 a/5 a/56 b/35 a/75 a/27 a/87 a/11 b/102 a/25 a/53 a/58 a/90 b/6 a/77 a/12 a/83 a/72 b/115 a/20 a/32 a/1 a/17 b/101 a/78 a/21 a/85 a/19 b/90 a/82 a/63 a/8 a/70 b/26 a/62 a/15 a/73 a/26 b/53 a/40 a/57 a/76 a/81 b/55 a/47 a/66 a/22 a/9 b/3 a/88 a/42 a/86 a/52 b/88 a/6 a/67 a/29 a/59 b/110 a/64 a/79 a/69 a/10 b/44 a/54 a/84 a/45 a/33 b/51 a/38 b/32 b/30 b/99 b/89 b/4 b/24 b/82 b/43 b/75 b/36 b/7 b/1 b/98 b/59 b/96 b/66 b/12 b/27 b/111 b/78 b/38 b/29 b/67 b/18 b/112 b/8 b/13 b/33 b/40 b/42 b/94 b/60 b/72 b/97 b/104 b/11 b/69 b/22 b/14 b/70 b/64 b/34 b/79 b/81 b/84 b/61 b/9 b/87 b/62 b/41 b/45 b/93 b/116 b/92 b/23 b/85 b/106 b/17 b/19 b/107 b/65 b/31 b/86 b/76 b/105 b/58 b/21 b/71 b/28 b/100 b/52 b/80 b/39 b/5 b/57 b/50 b/108 b/113 b/48 b/37 b/73 b/54 b/2 b/56 b/10 b/16 b/117 b/68 b/46 b/74 b/95 b/47 b/114 b/91
  bookmarks:
    - row_index: 120
      token: Blxmd97CkQHJfAHxLtmZMeWn8zj_UsJGblR3wfPQsjxTwNmvS8SZ5MNOrAIgxIvFMef67bREIzKWYNEu3_UZd5AmEdR6DABvcmWMg2TlYBicvGtnN4e9Q2gkr02qIlslEGTGpnP0wzVhPdfUsb08ErfLkAFvSlGluWD-GHZQOJX0SDn_BCeANGv1uCTyyZV3-9wEt2AtLK_07rZZgBy9BFYtFkKlN2wl-O9p2c5PDuqc7P0hqZcASjeVgLaIb0rMBfSBzW3ULtjWVOAuTNLisJho13aebKtRSP8pG1Bg1xlrFNIP9W-Kw7G5brSPyDyMOme2HCE2InJvAObiMDqWbn9OHQv_ZdVH8vs
    - row_index: 100
      token: BlxmrtCIPQEBdDfBcbGOkWvCsOEqhacV_u5QsCvLraYAlIqEs8yZVPhZeT9eHXRCGdB8Eu4ULhx2uz3hgbyrtwtjydoHEivcS5MNNXh4KNktukNBw1Whj42AXnjlsM6LqgBMCdrrkvWYyhdi67l2aw5SIzRJUn2AlPZ9J1aTNVSLwDSL4azMoYCnH0242pN5FagcqpEOdwAUspmPA6xOPIFxKIks0lq88rpkFLE5FT6hxykvSeszBitO6kwj0OE1-hXz_eOaCzLDrlHwyvmkNO0TQo_so_7Rwm4EgpKB26J_xwPKJfHnmW4W8lJPA1_axj-U1IwrWdbFUO82A6pBDRn7AaT1ZPdgoiAEAgGdTrnTgvraMbfmrZjr_FtFlBw80UPwNCfm2NvFpO_x0MGVvqSZs7KZrIdWBnh00AtHUw_FNrdEs1eUjOaRS5e5gQmfaQcMsIx6pA
    - row_index: 180
      token: Blxm-mG4afNIF_cbXepGQP2iJzv2T2KqxBcQwQKUdj4iovjvG9XSGKB-OnDjqBnQ2yCUm2W6Qgn_cSsJtt3HYdQLH92KvvXxxmwcLMC4FqgHfs54csAEkeeHyxm5OL1X_TPLVzgPPooi85sbZXEdUWwEyq24uS-_LlXn7E9JbD_aRSRgIknnqy-drDjyy2z7n74gZyiouecfIWoz9rZEcfN35V0H7JLTuxTYxxp7pcYeiZTl9iD0RGdcb6wqHOqucw1pJtaVK8918FhmRbLMG5Gpdq6hRyOyzi6Te8MUlPc3bDrvI-iBbPJ6tPbXyg0mVTbKXNPXjW75ImrdhcgL15atiobVm-gJ
    - row_index: 40
      token: BlxmN_38yx7UcEaZ0Y_2ak2J1JN-oK_aytuK5eEgKz0ggd-3j2rMtY1sCz5jxQlEHh-1-hed2sS9_kKA0xKEY_ql11rduRvGHgrohtdUpnzuDPFkwCq0dL-4k1NYn7ZS1hFSLwuEYl7CCg_cgEtkG746aedJsBVgDfuWA-SphrGqvNdYJLsnyvIB7JkyJdt7tlqWXxswn2OOsbA-Q2SFVIy8tvgP3Ji8IZXo_qWrf6a-jpSE3nz76jTSDW3AT2JumfdbDfaC8gakwiNSZqc1M01euxuhUGfrNP4PWe-yHLDnjuhMo48Erd2voKMTnuWj70aJPdJTk76dUfwBVYxlAQFlHShg30UoGfd9c55HeLCqHlLHux9o92IVcy8OxhCee8F9zReS-GpwyBT491pL
    - row_index: 0
      token: BlxmycChyy3ymb1j70pYaZ0R_-UaZuPT0crbuiDW_f-9Xcopfb2JD1-6XLqRlWEQn23tGfg4Sjo7PpKJ4jTrbmM2OESADW-0jVzMjyHZ9VokOLZBNsNcCiiS133PMJh9cKmrBLYB9heucuiCEUilHAAlpkf1WoR6Yfs9Bn3Ov-zcU6ob3JiiKZf8-VuOTMkEwj_vw6mcdg9u6_tEjIgsOMQ80Zi1WEmOhe2BJJiehoiMvhtDOZjlKrrVg82khIJUTiep5X80LINoOQu3wkLPvY4igB9UG3vY0WwZO5Q7oYNRmWpSmphRBA65ONZSO4kALdDxyCujafyqMCKJ3UeyV7oBPAQD-lM
    - row_index: 160
      token: Blxmj96IGC_A4m9QhU7X6oSn-vEEA9tMKzEXjc7hNoTXhGfB1xYaYzlkQ6CLX8ZYyl2pFI6MYzoihodFfxAhr2GZN0R4oBqT8xKwIcNCwlESpXkC7hF3zKLMdwJnAJQGI-layWFqFkMC49E5JGIqnKRWNGsySvD2Jjfn3kbvRvPYMeEQ2doMoYiKthpatYBqpoa6-qXS5ZhmHUKxNRWbA1jnzkQSQC2wDhX1Qy1j5aPPVbqRIyfytHNnZO6wY8i9-NDCIIZ-xiP-Jtjy0whut56LorAN4uSl07s1kunLxtEXONvxasgw784UzfsNkznxrLC8khxWznR3Be1O8KuWTGR2rNxgBPw
  resumed_page_size: 2
- name: seed 10
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '1,0,0,false 2,0,1,false 3,0,2,false 4,0,3,false 5,0,4,false 6,0,5,false 7,0,6,true 8,0,7,true 9,0,8,false 10,0,9,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '2,0,0,true 36,1,1,true 8,2,2,false 15,3,3,false 11,4,4,false 17,5,5,false 28,6,6,true 41,7,7,true 31,8,8,false 9,9,9,false 4,10,10,true 18,11,11,true 22,12,12,false 44,13,13,true 21,14,14,true 1,15,15,true 5,16,16,true 25,17,17,false 27,18,18,true 13,19,19,true 20,20,20,true 26,21,21,true 29,22,22,true 7,23,23,true 30,24,24,false 10,25,25,false 33,26,26,false 6,27,27,false 39,28,28,false 19,29,29,true 37,30,30,true 43,31,31,true 35,32,32,false 23,33,33,true 38,34,34,false 24,35,35,true 32,36,36,true 14,37,37,true 3,38,38,true 12,39,39,true 34,40,40,false 16,41,41,false 42,42,42,true 40,43,43,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        scope_id: sample
  rows: a/7 a/8 b/2 b/36 b/28 b/41 b/4 b/18 b/44 b/21 b/1 b/5 b/27 b/13 b/20 b/26 b/29 b/7 b/19 b/37 b/43 b/23 b/24 b/32 b/14 b/3 b/12 b/42 b/40
  bookmarks:
    - row_index: 9
      token: BlxmzhCZnBvpMINmrCbx8GFsaTRsAiSe6eZrsof63F6Qd8TuCqtihqIAhARxhFDBnwj7r2LEmOeITuCMcyfn7qNmocoYzYoJylxzie1rlnzBzIC9BAUw9F7KCSofwV7VqRWL1pH3kN2ycTjH23GPHxMm1TMX3TxJHlZgLv7eQFRHqS1waNYjSrsPzNczrQwifgdsE1shZ8fuk7CpKAGYdsqcXDZrFNd5Rp5qSbIAebWGoGf-2FCTb7FHLkwY0uIl6UTHSiF2Pt02vazeQmiRtwnxtm7-atn5ezC52UTfGw
    - row_index: 24
      token: BlxmLDgZAkj9ER_MLk6HLJTOVQB-4b4AC7FGBPsilsypnpwahyKTerXtTTEoGei8_SwqrMnwom1pEPjfwjjxZ9E7ut7oAE21yWrfz0FzzUUHKn8gXn2xyBpazBBy2sGE4P0iDfH6ce8PJetxGEQCJOz0qnCvuYTUUNljq6trGro8bcC4fJeeBcffm0mJk7i3TJexsBo3gQ8S7XYGJLqmplFAQf_658sFEOAFX5WWSSTpiiFqkhg1V2Xgx_Y2KMbEXSY4Qnsex2OauZ_rXmSf1qpRXVC9ZQ
    - row_index: 15
      token: BlxmSijrOFrGzKx5klCaUr0L8CKfitG9oyRzzwcWpjmUeYlbA0pE2TeZzfmU8S86yZTpIrYZ-HqA4GXJJgWH8dRSIY0wL-JMldl4_MbfKZn1bP5eB7oLfck3e4XSEntjuQ1sYDfHaIQ77TYsrgFmvKR7WbVga9e9t_OHrMx79mKhgDQfyYICsSPwC4YHMtXwPJpAJAWBvBpgZHXwkxDGd9yosroYb5jci-0AccGDif43amqyhv8TvqgDpTvCjzlRN5b2ze6T1A-VhvPPPJYf4Yrpb_krtPEjRv0wzr4
    - row_index: 27
      token: Blxmq8xeln6Xf3Ps-kwYf4bGD6eL6Xijm-GehR8rBAS2Q3daVk9VaJ1zVUH_lq1wpUHVsEwuYr7-KUvN_Od7BF_mYBmtp700lp5zpCmwVXjoMeQbV0IEkxtD9dNx6Zvswe-esSgM0MbotxLNo1r--FZPDBBxEEZPQtA9gPpZ5ka0AnTzuSX1FLrRpt9hPofu9jUswj5Y9T0tKlcENnbznRCQOWt1rSI19OoFhbjROfkKdUgESRU7QvrgmbfAIrepxYj6lWffA0-i8uyQ
    - row_index: 18
      token: BlxmoAztiyjXojclk_7wARFCWi5Bl9I4KB00W1hxsXijDe9l9aZ1QhlrujcsLEaunSiclHDxVtpthphh7j6QObhSXlcWmpTm97EVR60ZHnnQK59Hdnb6dNS3JKgoEzKxx_kqvBsEFrghB-5ubdqOb_SbvfBECVaBZBAUOKvzTlRN86IKeW6Wh1szT88n8_4UJspobDmPcXF96eP9F-xSaF2GQsAvJ5VO3dmdL1KYB95N9T7jyaDXKLtnhptkv4Nh2OabobHLeBqUIRWwfmxk3_pVzg5VWcYfTZd2pqm2cAtr
    - row_index: 21
      token: BlxmwaGQY7eXfejVgHc7bGGYYe3To3mCc-59KJ_Dc5FmMC4rYhu5Dr9zEA4W5HOjVZTgM03Xrr0W1XXy5a567Dlk_o6EReV_pTdpnIvmRvreFYpMLEmDY0zizZOLTE0HNboc7M5p6vadm9YyqqJMpDlnvJDCrmBzRHg6ipFDF0eLOtw26SV6YFS3N9nGvjSmhuHrn-Uwtlq8sUvKzf5UwwJ84tDniPDMbgABHZAe61Gk4fkl5uiwAEVPQOTNQwFdmT5QrArSbapvL0J0ZIfEkLPwxk0-0JIPgYVbggQsxKdfKuQHtFw
  resumed_page_size: 2
- name: seed 11
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: true, rows: '38,0,37,true 7,1,6,true 101,2,100,true 81,3,80,true 5,4,4,true 71,5,70,true 3,6,2,true 22,7,21,true 15,8,14,true 11,9,10,true 78,10,77,true 40,11,39,true 83,12,82,true 85,13,84,true 41,14,40,true 55,15,54,true 42,16,41,true 57,17,56,true 90,18,89,true 10,19,9,true 36,20,35,true 95,21,94,true 84,22,83,true 53,23,52,true 2,24,1,true 1,25,0,true 51,26,50,true 62,27,61,true 82,28,81,true 46,29,45,true 27,30,26,true 23,31,22,true 102,32,101,true 87,33,86,true 21,34,20,true 72,35,71,true 77,36,76,true 34,37,33,true 49,38,48,true 66,39,65,true 48,40,47,true 69,41,68,true 29,42,28,true 6,43,5,true 18,44,17,true 39,45,38,true 16,46,15,true 37,47,36,true 47,48,46,true 70,49,69,true 86,50,85,true 19,51,18,true 52,52,51,true 43,53,42,true 44,54,43,true 98,55,97,true 50,56,49,true 30,57,29,true 91,58,90,true 8,59,7,true 24,60,23,true 58,61,57,true 60,62,59,true 9,63,8,true 89,64,88,true 14,65,13,true 35,66,34,true 17,67,16,true 74,68,73,true 79,69,78,true 56,70,55,true 45,71,44,true 100,72,99,true 92,73,91,true 31,74,30,true 63,75,62,true 73,76,72,true 96,77,95,true 26,78,25,true 25,79,24,true 99,80,98,true 20,81,19,true 94,82,93,true 88,83,87,true 54,84,53,true 33,85,32,true 12,86,11,true 65,87,64,true 4,88,3,true 59,89,58,true 13,90,12,true 28,91,27,true 64,92,63,true 32,93,31,true 80,94,79,true 76,95,75,true 68,96,67,true 97,97,96,true 67,98,66,true 61,99,60,true 93,100,92,true 75,101,74,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '33,0,32,true 6,1,5,true 26,2,25,true 29,3,28,true 34,4,33,true 23,5,22,true 35,6,34,true 14,7,13,true 7,8,6,true 10,9,9,true 40,10,39,true 11,11,10,true 21,12,20,true 41,13,40,true 9,14,8,true 22,15,21,true 4,16,3,true 42,17,41,true 18,18,17,true 32,19,31,true 16,20,15,true 24,21,23,true 3,22,2,true 31,23,30,true 5,24,4,true 12,25,11,true 20,26,19,true 2,27,1,true 19,28,18,true 38,29,37,true 39,30,38,true 25,31,24,true 36,32,35,true 30,33,29,true 8,34,7,true 15,35,14,true 1,36,0,true 27,37,26,true 13,38,12,true 17,39,16,true 37,40,36,true 28,41,27,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:43953 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: offset, max_page_size: 50, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '10,0,9,true 30,0,29,true 34,0,33,true 37,0,36,true 45,0,44,true 55,0,54,true 75,0,74,true 79,0,78,true 1,1,0,true 6,1,5,true 9,1,8,true 13,1,12,true 16,1,15,true 24,1,23,true 28,1,27,true 31,1,30,true 42,1,41,true 51,1,50,true 52,1,51,true 53,1,52,true 61,1,60,true 63,1,62,true 64,1,63,true 65,1,64,true 83,1,82,true 92,1,91,true 5,2,4,true 7,2,6,true 27,2,26,true 29,2,28,true 39,2,38,true 46,2,45,true 73,2,72,true 80,2,79,true 81,2,80,true 89,2,88,true 18,3,17,true 21,3,20,true 23,3,22,true 40,3,39,true 43,3,42,true 47,3,46,true 56,3,55,true 66,3,65,true 69,3,68,true 70,3,69,true 78,3,77,true 82,3,81,true 84,3,83,true 87,3,86,true 91,3,90,true 4,4,3,true 11,4,10,true 15,4,14,true 19,4,18,true 20,4,19,true 22,4,21,true 26,4,25,true 50,4,49,true 71,4,70,true 77,4,76,true 90,4,89,true 2,5,1,true 14,5,13,true 48,5,47,true 54,5,53,true 57,5,56,true 58,5,57,true 72,5,71,true 86,5,85,true 17,6,16,true 38,6,37,true 41,6,40,true 44,6,43,true 49,6,48,true 59,6,58,true 60,6,59,true 62,6,61,true 67,6,66,true 68,6,67,true 76,6,75,true 85,6,84,true 88,6,87,true 3,7,2,true 8,7,7,true 12,7,11,true 25,7,24,true 32,7,31,true 33,7,32,true 35,7,34,true 36,7,35,true 74,7,73,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/38 b/33 c/10 a/7 a/101 a/81 a/5 a/71 a/3 a/22 a/15 a/11 a/78 b/6 b/26 b/29 b/34 b/23 b/35 b/14 b/7 b/10 b/40 c/30 c/34 c/37 c/45 a/40 a/83 a/85 a/41 a/55 a/42 a/57 a/90 a/10 a/36 b/11 b/21 b/41 b/9 b/22 b/4 b/42 b/18 b/32 b/16 c/55 c/75 c/79 c/1 a/95 a/84 a/53 a/2 a/1 a/51 a/62 a/82 a/46 a/27 b/24 b/3 b/31 b/5 b/12 b/20 b/2 b/19 b/38 b/39 c/6 c/9 c/13 c/16 a/23 a/102 a/87 a/21 a/72 a/77 a/34 a/49 a/66 a/48 b/25 b/36 b/30 b/8 b/15 b/1 b/27 b/13 b/17 b/37 c/24 c/28 c/31 c/42 a/69 a/29 a/6 a/18 a/39 a/16 a/37 a/47 a/70 a/86 b/28 c/51 c/52 c/53 c/61 a/19 a/52 a/43 a/44 a/98 a/50 a/30 a/91 a/8 a/24 c/63 c/64 c/65 c/83 a/58 a/60 a/9 a/89 a/14 a/35 a/17 a/74 a/79 a/56 c/92 c/5 c/7 c/27 a/45 a/100 a/92 a/31 a/63 a/73 a/96 a/26 a/25 a/99 c/29 c/39 c/46 c/73 a/20 a/94 a/88 a/54 a/33 a/12 a/65 a/4 a/59 a/13 c/80 c/81 c/89 c/18 a/28 a/64 a/32 a/80 a/76 a/68 a/97 a/67 a/61 a/93 c/21 c/23 c/40 c/43 a/75 c/47 c/56 c/66 c/69 c/70 c/78 c/82 c/84 c/87 c/91 c/4 c/11 c/15 c/19 c/20 c/22 c/26 c/50 c/71 c/77 c/90 c/2 c/14 c/48 c/54 c/57 c/58 c/72 c/86 c/17 c/38 c/41 c/44 c/49 c/59 c/60 c/62 c/67 c/68 c/76 c/85 c/88 c/3 c/8 c/12 c/25 c/32 c/33 c/35 c/36 c/74
  bookmarks:
    - row_index: 135
      token: BlxmUnCjRoLacnP8KDNiOnUipuiI4ukvFYOsou_vq6d0ZyU9fOfiVmLltQZun_DRpfd38zLl_UhOQszswENsP5_7lQsIjfvXKFti4kR2_4nVW2mBGv6VkHX7Ze0WoS3rL9Df22cDDVKVMvng-DKFoY8u2CeTEv0kr6uhYtN6Fgk-Q9QiMHgMKAlwIgYMAV9FPrOPOYOw5HsdRd_1iQEWdhnLfCtZKnDf2o5weIZiksHq94wBRXtNL8w7_pV9LA
    - row_index: 153
      token: BlxmcUBYX6zf2CbS48kEyme9vAG19ZxZjOHk3GTYs5o5QtBAkkL3i9PZEOQ-_OPDAJJPI7ggwJIPG7m6cC13QVqnccyZnWz5jGcYewlsCcej2-QW1wsFpsTE48O640f9IOrGADKZ4Qv1eUKYdf82oSdVA0gPABiDb2tg7XewgBNuy4bi6bfBaNmTP_y1g4C_y-JOubkzD5QEbkOiZcyc1wpden3J6wDXI1_6DhmOkfinNB_sje3pnFr9uLxZkBNx4HIUae5gwjAQqucHqL5c
    - row_index: 204
      token: BlxmCZ1FQXQRPx1v6tKubgs_rKu23moAC6QtznnXkCWCMn-Bx_CF_0889KaZCmpmmbsksnkgOk4GohobvHqr3RheZpPzMAzh3mf-lCzy4Ke90szNw_OG3Sb7T07yp_MT1QoWAFj-RYME6WFaw89rEF2LrZxdw7cNr8Z65E03DsHdDIcMb_ZStzvRnum5jJUcyUzkangeFM40HlXwcbHKVZ1p1VIwNcnuy5xWvNHRlLSjlVsNSJW-pIOhy3c-IZk0EynZj5u_WHx8Ylo
    - row_index: 114
      token: Blxm5XbSGH3YGKi7ulaYUjEwkHe-LSterHbl009wgKRIRRnNplv-LGUzv3d2IpfA_Sg_wUzqYXGTpzu2vHE8x0uab-TabNmYIGCmtfBhlO8ld68TH_3sRkB-_qPl9ZZBUENF47Kg2ZM_6d8MSYvR7d44J98IA5rMAIUOIx5YrYjK2JAWw8iGBxmNTnrxF3ViAzGsl_3660r0nXCPcFed4aLi4hyu2KPHomQx_euYtCFkHbF6khn0rANoGw
    - row_index: 168
      token: BlxmK8kZ11q7zqHfJIBdZhnttk7I71q__vYMZYAd9Bw_Jkhw3usPQYBb_v-j75sQ5S9WjGD1BguIUT8xoUiIt9khZXm1Rhd30wD_Up4RzTC_bxK9pKVDggwcIr02Ov8QtkpWrTY6OjvdwBEMKp-oaCuE4VUkSd1jmGp60sK-f-ZEbUBBGbmA_-GjDTf1uNp8-cW9Puvo97pnW2y_aZ0zYHcnRtXNFUtBPtpwJ4odTJoyaJ9v5Igmtl7z-iFpiryUdF4uSXDQDghy5xroJbm6MySucdIHtPWx-bBMEAfTdKc
    - row_index: 171
      token: Blxm8FIvc4lisipxuo5YxcfrZ5rx1vLT8ETvO6PY95zgcoXadpd9i_pnXIxDgFLZt5mD4mJpJ1zyjOLyregsevNYyORd6qR6cr-E0We37tQ0RC-RXpjIqVBy-4YFHZn1sv1cOjDkE00cUpJtJqp8ClKcxJZbmd3-KhZQnZ1JHcM4P-0OaLYvTXm3kxfIK08PBH_ehxZFH9r6SwowWq9PdRFiSFdhOs_H8dER_GXE5r4eSBOu2ZPh6PAdDJ3xdoQFredxAfEf1AYCA173
  resumed_page_size: 2
- name: seed 12
  sources:
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '9,0,8,false 12,1,11,false 2,2,1,false 11,3,10,true 15,4,14,false 19,5,18,true 8,6,7,true 25,7,24,true 27,8,26,true 16,9,15,true 24,10,23,false 7,11,6,false 21,12,20,true 4,13,3,false 17,14,16,false 23,15,22,false 14,16,13,true 20,17,19,true 10,18,9,true 13,19,12,true 28,20,27,true 5,21,4,true 6,22,5,true 18,23,17,true 29,24,28,false 22,25,21,true 1,26,0,false 3,27,2,true 26,28,25,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
    - model: {paging: cursor, hides_offset: false, sends_short_replies: false, rows: '80,0,0,false 1,1,1,false 25,2,2,false 64,3,3,false 48,4,4,false 61,5,5,false 62,6,6,false 37,7,7,false 39,8,8,false 24,9,9,false 16,10,10,true 14,11,11,false 47,12,12,false 82,13,13,false 3,14,14,false 51,15,15,false 32,16,16,false 77,17,17,true 11,18,18,false 18,19,19,false 8,20,20,true 34,21,21,true 65,22,22,false 70,23,23,false 5,24,24,false 10,25,25,false 42,26,26,false 17,27,27,false 27,28,28,false 22,29,29,false 41,30,30,false 46,31,31,false 36,32,32,false 6,33,33,false 75,34,34,false 50,35,35,false 12,36,36,false 43,37,37,false 28,38,38,false 33,39,39,false 30,40,40,false 56,41,41,false 71,42,42,false 2,43,43,true 29,44,44,false 21,45,45,false 79,46,46,true 63,47,47,false 57,48,48,false 67,49,49,false 74,50,50,false 20,51,51,false 76,52,52,false 59,53,53,false 23,54,54,false 53,55,55,false 69,56,56,false 55,57,57,false 15,58,58,false 83,59,59,true 35,60,60,true 84,61,61,false 52,62,62,false 31,63,63,false 9,64,64,false 85,65,65,false 60,66,66,false 58,67,67,true 38,68,68,false 19,69,69,true 45,70,70,false 78,71,71,false 4,72,72,false 13,73,73,false 7,74,74,false 81,75,75,false 26,76,76,false 66,77,77,false 54,78,78,false 40,79,79,true 44,80,80,false 73,81,81,false 72,82,82,true 49,83,83,false 68,84,84,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:42623 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 50, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '52,0,9,false 61,0,54,false 46,0,77,false 76,1,30,false 29,1,53,true 55,1,64,false 69,2,2,false 66,3,16,false 45,3,74,false 30,4,17,false 43,4,51,false 15,4,79,false 78,5,58,true 19,5,72,false 35,6,3,false 38,6,37,false 50,6,46,false 67,6,71,false 10,7,35,false 26,7,67,false 40,8,6,false 23,8,12,false 20,8,31,false 13,8,48,false 49,9,0,false 59,9,5,false 25,9,18,false 79,9,40,false 9,9,42,true 32,9,60,false 53,10,29,false 4,10,56,false 39,11,21,false 21,11,47,false 64,11,76,false 11,12,10,false 16,12,11,false 37,12,45,false 57,12,52,true 31,12,73,false 36,13,4,false 58,13,26,false 44,13,41,false 3,14,24,true 75,14,38,false 41,14,43,false 56,14,66,false 5,15,19,false 42,15,28,false 17,15,33,false 71,15,44,false 80,15,75,false 51,15,78,false 18,16,7,false 65,16,36,false 60,17,34,false 14,17,49,false 74,19,14,true 54,19,27,false 33,19,32,false 62,19,59,false 70,19,63,false 34,19,69,false 1,19,70,false 72,20,22,false 73,20,62,false 8,21,50,false 63,21,55,true 27,22,1,false 47,23,15,false 24,23,57,false 48,24,13,false 22,24,61,false 7,24,68,false 12,25,8,false 28,25,23,false 68,25,25,false 2,25,39,false 77,25,65,false 6,26,20,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        scope_id: sample
  rows: b/72 b/40 b/19 b/58 b/35 b/83 b/79 b/2 a/26 a/3 a/22 a/18 a/6 c/63 b/34 a/5 b/8 a/28 c/74 a/13 a/10 b/77 a/20 a/14 c/3 c/57 a/21 b/16 c/9 a/16 a/27 a/25 a/8 c/78 a/19 a/11 c/29
  bookmarks:
    - row_index: 6
      token: BlxmQF7EyGI7AWYHTzi4ggQeF4Kc2ZWJgOuKFIWnKAO1W_SlIo0LZIuK-KPmbsmT083s-EyeohGcmBGPrLUjYYWfMeo_LskSn2BgukbS355B5OiNs6O2sZfJyRwxWmsJ672Mla6FKtK30VupRJ0D9OxeUdik4l4mT_MAzMAo1g36aeJ7ZnH81nHG0Uw_mi0X9jsFsUmPqIoreTbuRYRxXOIEwGdlNLA_07fnVTg5LJzew9ZJjvc_wWOFIeWhIl5byjtKBkWgS_rIPYp9BRVg5oN8DHeR69FAHiV2_3eBAUR1bRcOwNv7n7mcLA0W7Xvc4lq-oL8PDeF8EUKsC364BSHGbegSOh_yVq93smEWZhV7rh8Qh1c
    - row_index: 12
      token: BlxmEqLsbTmOpe5CrVFUgghJR2bVTsZ5vZPWo0YEMiLdVGsLmvPtR8JIaJ3Vzxn9cdAcwLHcIGoE9qtWxY5QB62Gih1-xlJD1cNgXNelAXyFA1VzAhNRRV0fa1uqcyerCrGuLekeu3LAW8N-_qaLmK_Jd4usPmf21cyEl1T9ijes_FOGhOdLYwu2fn6rFlgFIZTrseT5I50A-GFXCANxwN9VFp0xQCGJbcVUuPL_z8Iq41TlZO3plpENNB48Hlqu0IVcUGwZyJjn9826t_DeCldNhcnvBwzYj97dN3XLGkY_r5fgm9H1PSGA2LykSDSDVuIlaCHfdCDIWXLgRydHRJNPJxVUVZY5ClB5SToClT9wIoTaAiyviKQNF7tHdSg
    - row_index: 21
      token: Blxmh9FOR9wCNCZgfHPnztFcjspmG8k1wPXRVAs3g7ZTLPL_4IcozPc3gceIh1AC6HFdaAfhBak-tcUgoZVRFUJdmdsas05rFXiPC3Xoxn4dUdJSaamahFO8fYNYRlDX-MNq_TTjmw9GLt70FxoXgTeHS8Y0hS1h4-hvXAx5B2e5u2rRfSGbWevggZTa4jdxmDlLgGjB2zNWjK9Y_HnnMSXLIDelPdF75YuJ4WxWGwQDhdM2DFxmA2xO8ynwQ7HLtXhtMd69j2v2r1iSioQy2Aq1OaVxiuQuQiw_tZWsUMJNvLgNrk80riTCFjpzJYmYGbe5H_fPpj70LChH3H9HilSDVo7vIe_X4esioMvXg_VRUog
    - row_index: 36
      token: Blxmv72XvaIVARyipR0JWSRdjRDmnYB4Zb1xqQLKx8EMrQ8SLc875iufhhNqhNgnaeejbF2b19FG-Xm4o4rlz2p-fq-LhN2EL9XAq35VtVaOs5FpVkh1ijzmv089VzxgXozx08U-_CQwsvri6z8OthxAkiqqdq5EL7RprrRrBuYep7THxnTmpUAZq8i26kq057O_WHb0NvTJB5Io3j0Eh8u51rVZQP9XgyzkVvgc1h5k0CqK7QfrPXsFRL8RmYL9sE9jdbGJxZkFaNYwEOVB8DWdL5_ei9TMeSKYLCLeEZ8s1av1GFpno1HjS0Y
    - row_index: 15
      token: Blxm67Dr4ZvvRb7ghZs8chOOyK0jmylsuJYfF6-RaGn06GPE6vU5lgnxW9SMFL45TMa8ZfZmpz8f9ewD2ym0YRpaRRA2z-ecMzq2oJ-9xu75t0qnzEFhqUTM95KMbbJon4c-kK4dX0nvkGi2BqBFIGoz1AW-lO3T6GIj8971FYwHALsYNqcco9VeKXGi94IhPyi7Qcov6G5MhBJyw3DMXxFLi9WOuFEy1UWjewJOt0G4M9PVc6jClzHqJQNYFqcdg-2LNrw6gKL5J3Wd-erYlsjwi_WWelmMD1IDumqpdHDz01IJaKj_tTcjQcLxcCZIIf857pVyfQfn4HrLbzfMfPx1yJFcfWF-WYG-J1cJeWPtmbyzEyki4vKqMOE
    - row_index: 18
      token: BlxmzkK_ARltxumFtvQacSBeMTOgIGKvrFBGljcDH9B-5GcrJPFYm13MZDALz8NsK791rwjfHOhda3i8dp6YxFXp4YePGDmUS5hRYoPmbR69lFxPRxtnKj3WBiuYPCsMsG6JU--WTZg_f4bWjBV0QUiZGXCjlXrLQaOHgapKtXMQHqi-ychXR2jq769KBBTj4T-rRYb9o4OccljfsIlv1uqB4R5tQtJ4M1EEDFKBpH_36LUNfhDDoOrBPyxvfzokMDoaCxtT4FN1m-wsWQ4NGQcCpHPPyJ9N5KJgzvjHZ0VdhgdwaWWPOWb1eunFq3nMi4dF_lg8UmqrVRBcMcPoBIOGrBrZZo9aWP6qWdzKzBFrkg
  resumed_page_size: 2
- name: seed 13
  sources:
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '14,0,13,true 58,0,36,true 5,0,45,true 45,0,49,true 59,1,2,true 20,1,3,true 28,1,4,true 63,1,15,true 54,1,17,true 41,1,20,true 27,1,23,true 65,1,33,true 18,1,40,true 24,1,41,true 49,1,51,true 13,1,53,true 21,1,64,true 32,1,67,true 7,2,11,true 15,2,24,true 33,2,29,true 55,2,32,true 57,2,38,true 56,2,43,true 19,2,44,true 22,2,46,true 64,2,47,true 46,2,50,true 60,2,56,true 44,2,61,true 3,2,62,true 37,2,65,true 40,2,66,true 53,3,0,true 51,3,5,true 68,3,9,true 42,3,10,true 30,3,14,true 61,3,19,true 10,3,30,true 36,3,34,true 1,3,37,true 11,3,55,true 31,3,58,true 12,3,59,true 39,4,12,true 26,4,16,true 25,4,18,true 43,4,21,true 2,4,22,true 16,4,26,true 48,4,35,true 66,4,42,true 35,4,48,true 67,4,52,true 47,4,57,true 23,4,60,true 4,4,63,true 52,5,1,true 50,5,6,true 17,5,7,true 6,5,8,true 29,5,25,true 8,5,27,true 38,5,28,true 62,5,31,true 9,5,39,true 34,5,54,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:43949 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: page_number, max_page_size: 2, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=1e6f377f'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/14 a/58 a/5 a/45 a/59 a/20 a/28 a/63 a/54 a/41 a/27 a/65 a/18 a/24 a/49 a/13 a/21 a/32 a/7 a/15 a/33 a/55 a/57 a/56 a/19 a/22 a/64 a/46 a/60 a/44 a/3 a/37 a/40 a/53 a/51 a/68 a/42 a/30 a/61 a/10 a/36 a/1 a/11 a/31 a/12 a/39 a/26 a/25 a/43 a/2 a/16 a/48 a/66 a/35 a/67 a/47 a/23 a/4 a/52 a/50 a/17 a/6 a/29 a/8 a/38 a/62 a/9 a/34
  bookmarks:
    - row_index: 30
      token: BlxmHY7t1W6bSBZ_QoUlEjKgo0QOViAGIjiIcj3MA31pZ39jrYxCaDZeaG-VAfVKwv__Ko86VZBSTvRFjV-FoTOQUVI8maFlG1FyaHmjjqV2qElUZAzhc1qcHnhUS81wpdr1JpS4d30ucGD6k_xBPEvCiFhxGrvvTMJschBpAoquIwXgUubp49O8FOUtM0jM0OSkFI9NbQRP0w7p
    - row_index: 39
      token: BlxmUTZovaJe1ZHrZuVcgVpvcAAPduzCYz8a9XJPJKeWroxnWAGE6WzVSL7royao5BFIcSR4cPyKCOJ04c04vzxIGnqOORrw5H8ipjwUCZOwmyOsp2ADM-ao9-ioVb39FYRgI48CFxQwHo1mtef06w7-yhgmWgm32l9fqRjOsfdIVNEBzlXSyTo_3YJVqW1b4m4VRzfB5U94SSCR
    - row_index: 24
      token: Blxmm3vSJeoJpl34863vcDv2akJEdqaHBWRshjJOt7z0PA7jo5OYg5JOO-0ajenZREjpLP5kbBJ-1QeLLh2aFXoxNcDrmeqNOblXd_pn4FzvIxue7hLqMqhj6m-q66JXVH2nOGGZZjf2jQek-SOWq_MHcySPZdLiKhNA6EFn1_oT9cDVhq81_8LbG2p1H5mOIrC3ZWdDSYlnMQ
    - row_index: 21
      token: BlxmluXzKVJ4w_vZwPkOgY8BH9naOYBP9SMDrAPSH6TUqVz8TYK3jifKhLLM9-ud1-7AzZPNaaLSyiRYG4PuFP-zFpBbXNe-beYiwPcLZG1YNPqwNE6do8CD-NYNCpVrMND3f4Jrm9vGp5CcYn6z_k1giW0EjXEbZpyBB_ZXKv_VtRZA8plkTkk49Br51fy_uJq9yHwiWYKa
    - row_index: 18
      token: Blxmv2GX7gsR6tiZOHOSBYr2XqBE7mBlSYFIjwrVcDiapZK1QWUETsH1kHTBSNpmNb5nkGfCVzCGtzevOlLv_2eXegcRvh7sge0_WTh7X9hLCBUmPcoxhZtY8M9eby7sf80-FSPizd7xbs42-f5Q_JyN7jz0Zutb5XN9qquZKFjaXJnx9A7ClvYc7cSwFppBsCXS0gJkN2m_wfk
    - row_index: 45
      token: Blxm_t9R0Wd6_6wHtDZnWmnLHTHXFiK_paOKB_OkfswH5MSzfPIL1oM6Yd3T4ZI-gjFzy1TXjmEsM72Buo4Qcl28Jlut3xTjhVgKu0V9-qRG1pLtKZh85zsZdluHWh9wWCot45dQvrvlOAIfSFFSgcoV5jBS09nRcr0lPOWJr8qlAX9TdByuXbdQvrW5vpWgxO9NGfQRs_fDl6vP3eg
  resumed_page_size: 40
- name: seed 14
  sources:
    - model: {paging: offset, hides_offset: false, sends_short_replies: false, rows: '83,0,0,true 65,1,1,true 52,2,2,false 50,3,3,false 32,4,4,false 8,5,5,true 72,6,6,false 35,7,7,false 36,8,8,false 49,9,9,true 74,10,10,false 53,11,11,true 42,12,12,true 38,13,13,false 55,14,14,true 64,15,15,true 41,16,16,true 11,17,17,true 75,18,18,true 34,19,19,true 2,20,20,true 69,21,21,true 57,22,22,false 18,23,23,true 9,24,24,true 17,25,25,true 5,26,26,false 7,27,27,true 78,28,28,false 82,29,29,false 45,30,30,true 51,31,31,false 23,32,32,false 10,33,33,true 37,34,34,false 76,35,35,true 25,36,36,true 79,37,37,true 6,38,38,true 24,39,39,true 73,40,40,true 60,41,41,false 27,42,42,false 71,43,43,false 13,44,44,true 68,45,45,true 15,46,46,true 39,47,47,true 59,48,48,true 16,49,49,false 1,50,50,true 12,51,51,false 40,52,52,false 21,53,53,false 84,54,54,false 56,55,55,true 46,56,56,true 62,57,57,true 54,58,58,false 58,59,59,true 63,60,60,true 77,61,61,true 19,62,62,false 48,63,63,false 14,64,64,false 67,65,65,true 61,66,66,true 28,67,67,false 30,68,68,false 26,69,69,false 44,70,70,true 33,71,71,false 22,72,72,true 66,73,73,true 29,74,74,true 70,75,75,true 3,76,76,true 4,77,77,true 80,78,78,true 20,79,79,false 47,80,80,true 81,81,81,true 31,82,82,false 43,83,83,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:35715 (scope 858decb4)
            paging: {cursor_type: offset, max_page_size: 2, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
  rows: a/83 a/65 a/52 a/50 a/32 a/8 a/72 a/35 a/36 a/49 a/74 a/53 a/42 a/38 a/55 a/64 a/41 a/11 a/75 a/34 a/2 a/69 a/57 a/18 a/9 a/17 a/5 a/7 a/78 a/82 a/45 a/51 a/23 a/10 a/37 a/76 a/25 a/79 a/6 a/24 a/73 a/60 a/27 a/71 a/13 a/68 a/15 a/39 a/59 a/16 a/1 a/12 a/40 a/21 a/84 a/56 a/46 a/62 a/54 a/58 a/63 a/77 a/19 a/48 a/14 a/67 a/61 a/28 a/30 a/26 a/44 a/33 a/22 a/66 a/29 a/70 a/3 a/4 a/80 a/20 a/47 a/81 a/31 a/43
  bookmarks:
    - row_index: 60
      token: Blxmc034HBCP4jEnnvu6XNmsCzMJy2gP3m8zKMKbLl-3w3hNPtb_cA3I-7EEFhpZ63Ni6jh-fpNZtA-odijhbAkx89HeKkJ_EMOuIgt9hyrKF7DwBZC7mTYW6-puFoosHPwKAGNLHOQtbSUcI6cO6OZoaERvyKHSB4GaO0jUq97FWbHfRArG-S2wfiS6XavL4DhKg9g9Y_tli_BTsHNtAVNTR9yGy0CW1WsoezERSMDi8AWM9_40moqxQJ6m4eD76YGwvp8DNuazdNuc7XMHD4TurM2JX7qfWwuZ6azPaqkdHLHw88c_gayV98QPXKuwnMOTZX8raLqFlVOmkQ
    - row_index: 80
      token: Blxm8447o2eq7CIv0yEQJcP7jkPxsOHVubFxozQNCM5c_kjDy7opXyZYtzBDChUVx5rPE-EKif5rZMAOjnvFniXJhfu_90c-pKCgfkJ87RiZz-xihdNdovIjn4kmjEuwTS1KKp4R0-AttiIzTa01FdxZHbrUyTBAqmjjvGBxVYlZSqQ-37BVdaMWMPUSEjua7k0j-dotDqhuDcNIQZcIp0_eKix7
    - row_index: 0
      token: Blxm_1nn-XlsDpDS9ttj94jGSjDXV8yBgyHvRQF4xVuQ9zAvboaBw6RCCy3b5YKjBMl1Awine_WXIyFSauutv78LPn-2gvDYmrm30ATQuVUN-oBjFAijXO_6B_4ICEdbzonxZEZ1DvZdTFJUHHv0Ia08pj4reLYU24chZ8A-jDfFpJFPt6lQRfmv4WyCADFnQga2L6YwejDOcLZJm2j_JaoA27S1gz-qCjVypKeLz_Vf_LJIQOST2KvdkxQUuwLSAilCxJK3N1e5lLOQH0LS_6rSEq-p2oiEMkyyJWjOxH3tu27tNJuOjXZIhFsVufpAr1_2f9AXdD3HFBI
    - row_index: 40
      token: Blxmn9o5iMczrk8JamqbPowquW7geVhwLIaerzrIeLN1E_dIRwbViyJgo3UZshgLzlxWa91SNdMsjNv4M3AThEkHhVmvBYn27_k8dzAIBuEFIMIAQs15SEtXR9xanRYXvSEjva8Nw-W2LpokG10esKg7vUw3i6iaFkt7KXeNKOQUu9dS1SOPYNzU6pvjY8Tfy3VROx2siiRhaR0fVH2cIDJYuDC1ZXGVromkqGnVJMq7DkGaxJ3Z5VSqq6jIuPLv18IQrb8_JtMDVWjt-vonJEjDgQmK7MgKc1llfXAl7ItzQoI-EVKPk39bwu9Tv2BarDJ3kyYrmYPhFeQ
    - row_index: 20
      token: BlxmUs1oLis6yrZ1W-8CUnGAyvAIx3pzFyAsMnkWWQeE_ZrsRToMAYMTXpVVv6xki2Vy9ylQoBhY7q3YtPrM3WS0n5gP7Zvz30JITKvBAcKTHz8IwUrzNPxDCSUOgZpQ0XecJx_pry3XUNsMQy_dQtPWB9Oy73qIQuNKSmkSfhs2gWuZkMNS1D_voCBqXtDpniyQeLzqgj7TerH7bxmenQKM2QnFFPoNArMSTpzRXjiCIqCV6pRIWiO51KL0nmbdBwgqyXE0DMthT0I1DPP5dNvDuGhU-C1-_MrWHH_BjALbTCXVWM2ilbbvYylMqnM5-_YoYf16VD4CbLOp
  resumed_page_size: 40
- name: seed 15
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '11,0,10,false 2,1,1,false 70,2,69,true 24,3,23,false 52,4,51,false 39,5,38,false 61,6,60,false 41,7,40,false 30,8,29,true 57,9,56,false 10,10,9,false 18,11,17,false 68,12,67,false 58,13,57,false 55,14,54,false 54,15,53,false 59,16,58,false 28,17,27,false 66,18,65,false 26,19,25,false 53,20,52,false 62,21,61,false 64,22,63,false 3,23,2,false 38,24,37,false 5,25,4,false 4,26,3,true 36,27,35,false 29,28,28,false 21,29,20,false 13,30,12,false 9,31,8,false 56,32,55,false 20,33,19,false 73,34,72,true 35,35,34,true 76,36,75,false 6,37,5,false 14,38,13,true 42,39,41,false 33,40,32,false 19,41,18,false 31,42,30,false 47,43,46,false 44,44,43,true 45,45,44,false 51,46,50,false 49,47,48,false 69,48,68,false 40,49,39,false 75,50,74,false 72,51,71,false 27,52,26,false 16,53,15,false 23,54,22,false 34,55,33,true 32,56,31,false 8,57,7,true 65,58,64,false 46,59,45,false 7,60,6,false 22,61,21,false 15,62,14,false 12,63,11,false 67,64,66,false 48,65,47,false 25,66,24,false 43,67,42,false 17,68,16,false 1,69,0,false 50,70,49,false 60,71,59,true 63,72,62,false 37,73,36,false 71,74,70,false 74,75,73,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:33143 (scope 858decb4)
            paging: {cursor_type: offset, max_page_size: 50, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: undeclared
            unverified: true
        warm_connections: 0
  rows: a/70 a/30 a/4 a/73 a/35 a/14 a/44 a/34 a/8 a/60
  bookmarks:
    - row_index: 6
      token: BlxmVC_jgasUh-0MZZBllRUmzHR9Yb7rmP-_rMVZ9hHDRgAnq3_3hDVzoZvNX5mBxbpdP7s0FvivSZfei3EEHulxIt1Vf76ZcOtE_-4IuBQmAAv57TRwa3-fvVvzsqEtMB8sUzq8lt7xdlfaf7rS_PxnL1ETcn6EVOb19jZzwtNj7_r2v520lpEmKskNVovh5Y3hO29tJsOyTT_eqmar6ED6Fk225w6mHLd-9w
    - row_index: 3
      token: BlxmE-gup7pLTJq33ShoMq_mwRTxyU0kA4hjqKIjQyGIBmz99s5umLlVjhbEBcJYLCoWJv9WJCQrWSyJ6BQOO6rc6_Vu7yt9rJYfL7ht5ztCGtruFxkpVF_ex2zJFCUG1EVOlLDk3qs8OZcGz85AsZkzDbZIIWJXaytpOad3YsByh4XY1dzQAVzHZQCUGaSIIdlfS6mcShUyVhwh1G2S9QFkeqrg6VA9
    - row_index: 0
      token: BlxmsdTdSVNmMdg68e55Lp9AjPnkDraSLpShVrMZcbbwuG6D2L3nLAC_taUFTbFxpo5Xr5hXi9UpHImbaf-cDSCRmtbMRmsULhdcbep3f31x4CvjVtovbt0kuVECUGPKbQTDorAkgkMsvUNR6YA3TVknCmK_y02i18-YItD1K86jJuY1nAvl1bUgEc9_iNeNoDQbHV3NMID_uz7jQPsKfBruko10Xz15xA
    - row_index: 9
      token: BlxmX8NNDGAxXN0S4tzHRPIjTkTeyN6Mk54isuAUgcPt0CbzYQUKcUW7d7x27TD1qUmpRb8CbdYvMz44UaiN9o7rSJrGaj5paJE0e4kUtxJ3StrirenqfI9kCiTKIQrPAO4r0-a5vXiexwifzZ4FJwC-2tuFDKrMsL6SkEhQir2GtrXfgiPL9xk04lpcPIjz-8lPgviIBmVpY95yJQL7qyn6Jw
  resumed_page_size: 40
- name: seed 16
  sources:
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '2,0,1,false 3,0,2,false 4,0,3,false 5,0,4,false 8,0,7,false 9,0,8,false 10,0,9,false 15,0,14,false 16,0,15,false 1,1,0,false 6,1,5,false 7,1,6,false 11,1,10,false 12,1,11,false 13,1,12,false 14,1,13,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:38433 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: page_number, max_page_size: 5, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=1e6f377f'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/2 a/3 a/4 a/5 a/8 a/9 a/10 a/15 a/16 a/1 a/6 a/7 a/11 a/12 a/13 a/14
  bookmarks:
    - row_index: 0
      token: Blxm_z0TxRoVLdmHXbCuj44Q1vMih60b04IjJ_20GDKxfWwE2NaYg8bBweVwaLYCQm-0ep2Z2MeqgoI25JFmteNK5R97DDpUkdLLrtRbu-Dk_WDGI97tXhmgEmA9sKSTZ_CnFlfl8KeBVxbgvY61i5XPpPJxGh_94GlZ7z3fIDVVg46ge9UTv4HXtzleA7R-wFuuIfTtFazBDPlAA_p0BWupwkE4W7GhV8Puww3QLzMLfTguDRz9alKea54mw6mLneaQlrcOmR1RcV9yC0DeQtyF9LApY4M3K3Mp3eFFxMajgFEbA6riU_KZv4Adn8g9uw
  resumed_page_size: 40
- name: seed 17
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: true, rows: '2,0,1,true 6,0,5,false 11,0,10,true 17,0,16,true 19,0,18,true 20,0,19,true 26,0,25,true 39,0,38,true 7,1,6,false 13,1,12,true 14,1,13,true 16,1,15,true 22,1,21,false 28,1,27,false 35,1,34,true 37,1,36,false 38,1,37,true 8,2,7,true 12,2,11,false 24,2,23,false 25,2,24,true 27,2,26,false 30,2,29,true 31,2,30,false 34,2,33,true 36,2,35,false 40,2,39,true 1,3,0,false 3,3,2,true 4,3,3,false 5,3,4,true 9,3,8,false 10,3,9,false 15,3,14,true 18,3,17,false 21,3,20,true 23,3,22,true 29,3,28,false 32,3,31,false 33,3,32,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:43989 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: opaque, max_page_size: 5, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=32e2cadf'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/2 a/6 a/11 a/17 a/19 a/20 a/26 a/39 a/7 a/13 a/14 a/16 a/22 a/28 a/35 a/37 a/38 a/8 a/12 a/24 a/25 a/27 a/30 a/31 a/34 a/36 a/40 a/1 a/3 a/4 a/5 a/9 a/10 a/15 a/18 a/21 a/23 a/29 a/32 a/33
  bookmarks:
    - row_index: 0
      token: BlxmOaQ5iL754GeVgFilZl1ocOcuFAglsnv3eKc4tfCCMDNCwxpnX7xgoAWOpZH6QRZplQ3Qmz-PbIwvx-vwtqSKvOwLIoAzIz-vyWztY7HaRoVVoERwg6YNXc7YgwLwpOGFbiFGdsR4d9jQLury_zXbfF6eq8jOyH9u9IYh86UXATn3t7vJCg
    - row_index: 3
      token: BlxmCKOWQVDCKkSo2LDUlXW7-rjADZquO2wshHXoXoYknD6YrFRnPS1fcAm-GTYmpBu802wzWEubf89PEOGRKSCyOwJrmrplIBHOU1k1QdeUJg_3vEvtY29mEVaXGpn6GFpQ_8YPRX6cMKX7byKIFfp17rMPBLk6HS1zieQv2MusFyCYmBhFTfLWRxErSsbdwZNuQdYRalMd19N56gc
    - row_index: 15
      token: BlxmwaD5vnf9xO4R4DS4l8b9AU6YVpP7CXzJfd_a3DKqrtP7MAnbuiChUXMws3q9Pj0x9fdkZcdzFDEsAipo2YvkvZo8bBwYq7A5pwickWY9bngu4EczebFGIkeRlitEYLEAqXdwfeRNWUVCk29JEjr8mDeISGRaGsqyPiyfQcLBejpjnC-KgGI5fVwxHjcch587TAjys6_lz6TvVy8bpElkYEyJob2kVwCAB4g
    - row_index: 18
      token: BlxmyvD5hpfOe20AkZZJwF0eoVRHA03LdmwWOAw444qaQ7pRypzgk8oFBwl1j6F6O4Ogo1tJC9BRNgnOFX8GdvxlZRgGUnBrIY9cTL3uMAlmkcp9CdDDygkPuaO9mojdcUnW2NqQR_uc2O9OJRimunN1PWGkvhc4v7JlJzzWaJiVa1UNyijP10t1YeUejFXs_5erLvy_7dZIsuBBD5Lmgla75dB1QQ
    - row_index: 21
      token: Blxmi6Fa15aZMNiZASVAyIkq8Xdz5BMOQMeuWMtgjFT4xGk0orWGUwwqXvyrFVQnFHI6P8tn5BnNkb5T8i5TfJ-oZmp6zTTm2eYW87_C3WfPXVuL2r9exfOWhPWSNSgXY60bhjnCobjWlUaXULz4tyXUbNDLMNbnkm8mph_gHribol-Id8fjPKtx-eu36s2Bdt2_0Sot7V5jlDv1n_dO
    - row_index: 6
      token: BlxmnJnJ9tCqp3IiUpiwB1-uk83e1zz0r7uc4yqwE3YDGI3VKA3uoc6RIRgGIyicDWYLsMqQdMPvN02fxOTRHJ9DO2g5FJTYAvaTs2o7WOmgS9vHRdStx8PK4K_DcCxnhK2_f6MMj3I_TcLoWdvUBmsmoicXRo8tuw6-TSphPqEm4yxZ8Mtpjqcpkgjx_iw0lKqOit0ELEPA
  resumed_page_size: 2
- name: seed 18
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: true, rows: '23,0,22,true 33,0,32,true 37,0,36,false 38,0,37,true 43,0,42,false 59,0,58,true 74,0,73,true 83,0,82,false 92,0,91,true 5,1,4,true 21,1,20,true 27,1,26,false 30,1,29,true 36,1,35,false 48,1,47,true 55,1,54,true 57,1,56,true 64,1,63,false 66,1,65,true 70,1,69,true 73,1,72,false 87,1,86,false 19,2,18,true 20,2,19,true 39,2,38,false 56,2,55,true 63,2,62,false 77,2,76,true 88,2,87,true 90,2,89,true 1,3,0,true 2,3,1,true 6,3,5,false 14,3,13,false 18,3,17,true 41,3,40,false 60,3,59,true 67,3,66,false 69,3,68,false 72,3,71,true 84,3,83,false 10,4,9,true 53,4,52,true 91,4,90,false 96,4,95,true 4,5,3,false 11,5,10,true 22,5,21,false 28,5,27,true 29,5,28,false 31,5,30,true 46,5,45,true 49,5,48,false 50,5,49,true 52,5,51,false 58,5,57,true 81,5,80,false 85,5,84,true 3,6,2,false 7,6,6,true 8,6,7,true 13,6,12,true 16,6,15,false 32,6,31,false 35,6,34,false 40,6,39,true 47,6,46,false 54,6,53,true 71,6,70,true 86,6,85,true 15,7,14,false 26,7,25,false 42,7,41,true 44,7,43,true 45,7,44,true 61,7,60,false 62,7,61,true 65,7,64,true 68,7,67,false 78,7,77,false 79,7,78,true 80,7,79,true 93,7,92,true 94,7,93,true 97,7,96,false 9,8,8,true 12,8,11,true 17,8,16,true 24,8,23,false 25,8,24,false 34,8,33,false 51,8,50,false 75,8,74,true 76,8,75,true 82,8,81,true 89,8,88,false 95,8,94,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '18,0,0,true 19,1,1,false 1,2,2,true 2,3,3,true 7,4,4,true 16,5,5,true 4,6,6,true 17,7,7,false 21,8,8,true 20,9,9,true 22,10,10,true 15,11,11,false 6,12,12,true 5,13,13,false 3,14,14,false 11,15,15,true 9,16,16,true 10,17,17,false 13,18,18,true 8,19,19,true 12,20,20,true 14,21,21,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: false
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:37721 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: page_number, max_page_size: 20, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=1e6f377f'
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '1,0,0,true 6,0,5,true 9,0,8,false 19,0,18,true 28,0,27,true 37,0,36,false 71,0,70,false 105,0,104,true 106,0,105,true 21,1,20,true 25,1,24,false 34,1,33,true 35,1,34,true 43,1,42,false 48,1,47,false 70,1,69,true 79,1,78,false 93,1,92,false 97,1,96,false 107,1,106,false 3,2,2,false 14,2,13,false 46,2,45,true 63,2,62,false 67,2,66,false 75,2,74,true 78,2,77,false 90,2,89,true 99,2,98,true 104,2,103,true 108,2,107,false 8,3,7,false 10,3,9,false 13,3,12,false 29,3,28,false 36,3,35,true 62,3,61,true 65,3,64,true 69,3,68,true 76,3,75,true 81,3,80,true 87,3,86,false 102,3,101,false 12,4,11,false 27,4,26,true 33,4,32,false 45,4,44,true 56,4,55,false 72,4,71,true 77,4,76,false 103,4,102,false 2,5,1,false 15,5,14,false 18,5,17,false 20,5,19,true 32,5,31,true 41,5,40,true 53,5,52,true 55,5,54,true 57,5,56,true 59,5,58,true 60,5,59,true 61,5,60,true 82,5,81,false 89,5,88,true 94,5,93,true 101,5,100,true 110,5,109,true 115,5,114,true 16,6,15,true 17,6,16,false 23,6,22,false 39,6,38,false 42,6,41,true 52,6,51,true 64,6,63,true 66,6,65,false 68,6,67,true 74,6,73,true 85,6,84,false 111,6,110,true 112,6,111,true 113,6,112,false 4,7,3,true 11,7,10,true 24,7,23,false 38,7,37,true 40,7,39,false 44,7,43,true 47,7,46,true 88,7,87,true 92,7,91,true 98,7,97,false 109,7,108,false 5,8,4,false 7,8,6,false 30,8,29,false 51,8,50,true 58,8,57,true 83,8,82,true 84,8,83,true 91,8,90,true 100,8,99,false 22,9,21,false 26,9,25,true 31,9,30,true 49,9,48,true 50,9,49,true 54,9,53,false 73,9,72,true 80,9,79,false 86,9,85,true 95,9,94,true 96,9,95,true 114,9,113,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:41823 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: page_number, max_page_size: 20, fixed_page_size: true, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=1e6f377f'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/23 a/33 a/37 a/38 a/43 a/59 a/74 a/83 a/92 b/18 c/1 c/6 c/9 c/19 c/28 c/37 c/71 c/105 c/106 a/5 a/21 a/27 a/30 a/36 a/48 a/55 a/57 a/64 a/66 a/70 a/73 a/87 b/19 c/21 c/25 c/34 c/35 c/43 c/48 c/70 c/79 c/93 c/97 c/107 a/19 a/20 a/39 a/56 a/63 a/77 a/88 a/90 b/1 c/3 c/14 c/46 c/63 c/67 c/75 c/78 c/90 c/99 c/104 c/108 a/1 a/2 a/6 a/14 a/18 a/41 a/60 a/67 a/69 a/72 a/84 b/2 c/8 c/10 c/13 c/29 c/36 c/62 c/65 c/69 c/76 c/81 c/87 c/102 a/10 a/53 a/91 a/96 b/7 c/12 c/27 c/33 c/45 c/56 c/72 c/77 c/103 a/4 a/11 a/22 a/28 a/29 a/31 a/46 a/49 a/50 a/52 a/58 a/81 a/85 b/16 c/2 c/15 c/18 c/20 c/32 c/41 c/53 c/55 c/57 c/59 c/60 c/61 c/82 c/89 c/94 c/101 c/110 c/115 a/3 a/7 a/8 a/13 a/16 a/32 a/35 a/40 a/47 a/54 a/71 a/86 b/4 c/16 c/17 c/23 c/39 c/42 c/52 c/64 c/66 c/68 c/74 c/85 c/111 c/112 c/113 a/15 a/26 a/42 a/44 a/45 a/61 a/62 a/65 a/68 a/78 a/79 a/80 a/93 a/94 a/97 b/17 c/4 c/11 c/24 c/38 c/40 c/44 c/47 c/88 c/92 c/98 c/109 a/9 a/12 a/17 a/24 a/25 a/34 a/51 a/75 a/76 a/82 a/89 a/95 b/21 c/5 c/7 c/30 c/51 c/58 c/83 c/84 c/91 c/100 b/20 c/22 c/26 c/31 c/49 c/50 c/54 c/73 c/80 c/86 c/95 c/96 c/114 b/22 b/15 b/6 b/5 b/3 b/11 b/9 b/10 b/13 b/8 b/12 b/14
  bookmarks:
    - row_index: 40
      token: Blxm-vjB9II1JHwUiyl7DK3-ljSTyBxnSxWZgPUyFaOm_7HhhTIAhCFT7p0YH3qnv7ualmTl2DfOiJwTIT0o_LtpmvFm8lbreNKOcSeoc9g-CHIQ1e6zoAjRtGsQbHaQwxZm7vW-T2jCkOKQzjOdGTSmz_joL0oxkNfPxIWuDDxRZ9VELMypYD1mK7iBoWujbQ0_yNPG6slefrNCBQwdAN-Woei3qPNvjNMEavrJaTsGA5zsjDYQSE-q66gNn-Q06w1GbrVsmlEoxsWQqB23ml6tLL2B9w1WCAvCxC6J_XvSFIxjjFZ1mRaOlgLBoHsF6QuXnE0JeBQv2ZNuTqHc5H-wIQVFvP7rLh7g_B1xeUvQzLza1tIq93UMSOX2HOIYAoZTKHECUEyr1mBEpmYb1QGV2k4sgfO7JXFpmvLSMJKfgVDZqffRxp-IWDb6ksmqN8ap4mqIGM6LBVkM43FkRSkfeqsJ2PjVKLdVqnZl7-yk1_OIKxWeQrEtZrjI9qWr-muC_lG7H4ZtaVV0xjrT6h4NGCzWRc8hSIYO7acFUkiRZjHzAbr7iJJYdzTu0HRZ-AFQ6Cc-euAjBpb99Rjn-fS-KjE
    - row_index: 200
      token: BlxmSZvC0ytJd8iqTP3iP-v14MWhta5HeW4QqirXcS4t572Q_leoC6Sa9lzGDFDA5xChYJ-6gsfOqBQ2s0BHJ9YyV0F3iuytKGgH5fWsGLtViDj5pI7nVBaTTZOa2GZNbc4CoYQKzmQm9XkAX04UDWlOGpC0Y2JnMUiM2MgWSwbN0_HVSvevesN2lAduXej43TwxoVtuSsxzZWfN8W5qkfsJ4ZK0VGZwBWP9n21IJYqeJ7K9wLgHlm6DHusc7uznfcogk50K7ksbynrxLy87cSvX8YAO0kmuMRnEEnZI0eyUBUGOlbRdJJ7993LGG6lMZXcdTDxzprsboZ7sSw4uJdZDJsAyCnxsriE0lw0CA_xjycHUVaIDdjw_bKKLcboY1TAYgNZGn8JtfyJK_DoIOzSY8YdQRmky3Oa9VUH3qh1pHBf_aHWoiLfWsi6eVeA
    - row_index: 100
      token: Blxm4KqtCkv6oagKBtaeYXioAfJW2Fdz-sH-GrINcW7GwdfcuVbkeaQbQqkmeeDXf8DGw_XnB8jQaZwp0gDlMJxyRXONYpyfRr_sIFxsAMi2Cr8jraTosEZGn7D1frJRvkyNQ3sZxXWniMvkzKjXsQ_zA7K0DbpGJSWvf-o4YdS3UivuK_UAXfw40jCustPolAA4od8_ARP0MhlojrS1nxJVFlIlrdBus79oDAO1UqlyiZ2XNeGxXPLqMDt67ZKXPTq1lNY9sGlguXAd4WtlRSVnHzr--ICSHWaMd6TI6XsUL2E0H5xEC8eFlZE3IIfVQ9H0A7iViE8L3yCEOmHXiFZY9kxwGXFKAl-BYOEM2ViX8Jp5WNsGdBmXmu1V2fWyPnrbPZXeXQJE7Sv35_u1SHiiegg0BwAdT_FksTw9noPP5PukHEeKFFXsKJYiWlG0dYi5fPijHcRBQDJzoBpFCHiT81mDDnwRwZ-l5exgiFTgMeZFL_xxEwkz54pw9wnAvKbjvgIjP5y93UWtpqTSRZ_kqysSUA7fBlwuOe6kw5m_4wLwswOt40yA7Rjx1jurEq6RECOaqfUk8_FR4LWHpL6Fz3lEhnLul27fVpPnt-Mr30UtUM_Ox2GbzPshDCSMpkTib1RM
    - row_index: 80
      token: Blxm6l1NuLeNO0_MLScJDh0AKMFtft5LQStMx8mBxidi6VSRksSsTWpS19tbZZstuCDKYRmNimxD50Fx9eNOu710Dwr2hzKXc6hz5Ui8tR2oePKU5QSfFSYbLgO79L0R3xV7Rc2QW4Wz4DK9kA_scs355Qvwbz_CHxU_yANIJ0AimVR-alfnWltKvCpkL0-SzAWaQuJRoS1oWj_bvy-BS0T3yvIxKWVbD8f-Zm27PcFB63WV4FhaJD3J7SGO2tN6pkQouZ-ZUnDv-l472hNS5Wt_k2lIPuFwKXw70x0DVjeXS3xfzejuzY_wucPlCcLds2XLL6FK4gaICkTRCpBUPbl2aXyUJXajojr56APalIXobdUCior5boDfL6JJ3bfA1LGOffqVJZId7t13Cb6gBdvqFQ-JyyTFWoPh4UwZVUoVNY6bMudkEKQbeoEnjJsDFkZGE4fDOFz6sqgtMnINTWQdruVvSWtWzEergsXTmy7GPlK7Ky7hRXqUzImRyv4k_By0JFoEabNsMoKjyvWiR3nPdW9PqxsKB0HALbMfQh_lZb5Xp29bfnOLXBQ7gao
    - row_index: 160
      token: Blxms5zITNU1JaBNuHliOI_y_lX4qVnA14JSHMS6A85bP-K95vuWNwg9RIlBeZ0fj5ysng09B2r4q66c5YYPkAoyx8uqF9ewfVFgE8ruTyunEpsQ3gj-h8_yQvMnDY5q3V_VozRnRmrdpHUrkXWvdCrCIzAD1jOzpTmMbYACjA-32TJw862sKMGaz5EM6N_xTfDGUSFKUJvZPzcsmg7pUkaorpupRrppJWv9h3dTLGpxoezXwoDiV-Ev-1T-cv7Ui3c0aKfgn5HADpRYXGyp49b2rZUGkIFIw31dRAkGb--RzbnjAz7ImB9WHhKnR5vX5fIHRdTRTXqythI2qs4FHKhCkdUEfb-w4ssPRjH5GbsCn70R3AzJ66REQb00wqzy7t5n2UozK47gKuHH8xeYu9Jzsor9faqbgg3qWLK2uW4gJ4m4pGSHNdIuxrpMM2hqgufVBERB9b_PS_2euBgmtCoWJlWnprCqKL0aMsEfVaNvcTkSeIbzlM5zkXWB2jPRhVRUvNXzGHl7J3exxKbjVnpr8_13y4TPgBXGQ1VBdf4gZ1cNj5kIahNQxDsdSo7xwrhzOK5VFzsudGB3z1dmmuYfKdxFzO0DBdHlrFsNTzs4wnLjXyy2jVJgj_EERBO70hf-bDcrteVvU0BK
    - row_index: 20
      token: Blxm6T71qRMVYum9w40TqBzS9_LId8h3AEtHMWC26AUwamhOqasDie7XaQvlENfTIlRV-x8dwgYDlusxjQaHX8yWhkKulKDZBfETMzKEeu5UqfhV3t3raMicSBGp5ebAzZMaLjq63gzStCR6KmOSxRw7PiH-5zO_-JZYMJu7JpT3GXZqjC9nbSjhWmEiBMAcrPYIYflG0YB5HFSm39V7k-_MLiDXRgykrAkCyPcA9Kd6qLdHlXZW4-R7eh5Q6lrwuFRXNuxvPM2Uy4BDC7TV3YG8Bn5MX0Gw8FkjH4tfx9VIORgA8SxPgxPp0MdEeltyg7_M_jHUDmjCEFvWS8Hgol17R35H6znbDbhP88Em1GbkLI0ABhyhpXoN-F6muxWTaVWQef0foWxp17fwToAvEPMl-l-aa67JMDvVEAcERtsifAQEEP0ori2BBUzKDnO26rk_SvVqxbeDjoUlUt3cg1H3BtUOQQOEh1Pp6J0DMrnQfF3cW3Y1SUvNqjqMZRX0lQCzdIcI82j2jVkP6O9Vgp6wHfYar7F41mg6EWKCwR9_0pUNiXoje-FE41FyZRwgaQoOgNM2DvFTaxheLyZ6dGF4UaIywWLSLMBtr4L0yKunL6s
  resumed_page_size: 40
- name: seed 19
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '28,0,27,true 5,1,4,true 44,2,43,true 42,3,41,true 72,4,71,true 76,5,75,true 74,6,73,true 19,7,18,true 40,8,39,true 56,9,55,true 47,10,46,true 23,11,22,true 75,12,74,true 8,13,7,true 65,14,64,true 3,15,2,true 38,16,37,true 21,17,20,true 6,18,5,true 62,19,61,true 35,20,34,true 39,21,38,true 63,22,62,true 37,23,36,true 60,24,59,true 57,25,56,true 70,26,69,true 15,27,14,true 69,28,68,true 31,29,30,true 33,30,32,true 66,31,65,true 22,32,21,true 4,33,3,true 30,34,29,true 50,35,49,true 32,36,31,true 25,37,24,true 73,38,72,true 54,39,53,true 12,40,11,true 34,41,33,true 48,42,47,true 71,43,70,true 26,44,25,true 46,45,45,true 51,46,50,true 11,47,10,true 14,48,13,true 29,49,28,true 55,50,54,true 77,51,76,true 53,52,52,true 18,53,17,true 27,54,26,true 9,55,8,true 7,56,6,true 10,57,9,true 13,58,12,true 41,59,40,true 2,60,1,true 17,61,16,true 20,62,19,true 67,63,66,true 43,64,42,true 1,65,0,true 58,66,57,true 45,67,44,true 61,68,60,true 52,69,51,true 68,70,67,true 24,71,23,true 64,72,63,true 36,73,35,true 16,74,15,true 59,75,58,true 49,76,48,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:42035 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: offset, max_page_size: 2, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '94,0,93,true 50,1,49,true 88,2,87,true 70,3,69,true 69,4,68,true 39,5,38,true 33,6,32,true 89,7,88,true 64,8,63,true 13,9,12,true 41,10,40,true 1,11,0,true 11,12,10,true 40,13,39,true 26,14,25,true 25,15,24,true 12,16,11,true 46,17,45,true 21,18,20,true 49,19,48,true 61,20,60,true 51,21,50,true 54,22,53,true 73,23,72,true 87,24,86,true 31,25,30,true 4,26,3,true 5,27,4,true 62,28,61,true 97,29,96,true 68,30,67,true 59,31,58,true 74,32,73,true 77,33,76,true 15,34,14,true 47,35,46,true 53,36,52,true 24,37,23,true 22,38,21,true 65,39,64,true 91,40,90,true 76,41,75,true 55,42,54,true 78,43,77,true 56,44,55,true 27,45,26,true 66,46,65,true 60,47,59,true 58,48,57,true 48,49,47,true 37,50,36,true 72,51,71,true 71,52,70,true 3,53,2,true 30,54,29,true 16,55,15,true 7,56,6,true 63,57,62,true 52,58,51,true 90,59,89,true 36,60,35,true 79,61,78,true 14,62,13,true 6,63,5,true 67,64,66,true 80,65,79,true 20,66,19,true 35,67,34,true 75,68,74,true 18,69,17,true 57,70,56,true 92,71,91,true 28,72,27,true 96,73,95,true 81,74,80,true 29,75,28,true 44,76,43,true 93,77,92,true 84,78,83,true 82,79,81,true 17,80,16,true 83,81,82,true 86,82,85,true 98,83,97,true 2,84,1,true 45,85,44,true 95,86,94,true 43,87,42,true 38,88,37,true 9,89,8,true 10,90,9,true 32,91,31,true 23,92,22,true 34,93,33,true 8,94,7,true 42,95,41,true 19,96,18,true 85,97,84,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
        ordered_by: time
        scope_id: sample
    - model: {paging: offset, hides_offset: false, sends_short_replies: false, rows: '23,0,22,false 37,0,36,true 14,1,13,false 21,1,20,true 6,2,5,false 16,3,15,false 38,3,37,false 12,4,11,false 15,4,14,false 32,4,31,false 4,5,3,false 27,5,26,true 28,5,27,false 30,5,29,false 36,5,35,false 8,6,7,true 33,6,32,false 35,6,34,false 2,7,1,false 7,7,6,false 18,7,17,true 26,7,25,false 19,8,18,false 20,8,19,false 22,9,21,true 25,9,24,false 29,9,28,false 31,9,30,false 1,10,0,false 5,10,4,false 9,10,8,false 17,10,16,false 24,10,23,false 3,11,2,false 34,11,33,false 10,12,9,false 11,12,10,false 13,12,12,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 3
            scope: the rows of the API on 127.0.0.1:42065 (scope 858decb4)
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            paging: {cursor_type: offset, max_page_size: 20, cursor_bytes: 24, time_cursor_bytes: 24, id_bytes: 8}
            settings: '%2A=ba08b8d3'
            ordered_by: time
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            null_keys: none
            unverified: true
        warm_connections: 0
  rows: a/28 b/94 c/23 a/5 b/50 b/88 b/70 b/69 b/39 b/33 b/89 b/64 b/13 b/41 c/37 c/14 c/21 c/6 c/16 c/38 c/12 c/15 c/32 c/4 a/44 b/1 b/11 b/40 b/26 b/25 b/12 b/46 b/21 b/49 b/61 c/27 c/28 c/30 c/36 c/8 c/33 c/35 c/2 c/7 c/18 a/42 b/51 b/54 b/73 b/87 b/31 b/4 b/5 b/62 b/97 b/68 c/26 c/19 c/20 c/22 c/25 c/29 c/31 c/1 c/5 c/9 a/72 b/59 b/74 b/77 b/15 b/47 b/53 b/24 b/22 b/65 b/91 c/17 c/24 c/3 c/34 c/10 c/11 c/13 a/76 b/76 b/55 b/78 b/56 b/27 b/66 b/60 b/58 b/48 b/37 a/74 b/72 b/71 b/3 b/30 b/16 b/7 b/63 b/52 b/90 b/36 a/19 b/79 b/14 b/6 b/67 b/80 b/20 b/35 b/75 b/18 b/57 a/40 b/92 b/28 b/96 b/81 b/29 b/44 b/93 b/84 b/82 b/17 a/56 b/83 b/86 b/98 b/2 b/45 b/95 b/43 b/38 b/9 b/10 a/47 b/32 b/23 b/34 b/8 b/42 b/19 b/85 a/23 a/75 a/8 a/65 a/3 a/38 a/21 a/6 a/62 a/35 a/39 a/63 a/37 a/60 a/57 a/70 a/15 a/69 a/31 a/33 a/66 a/22 a/4 a/30 a/50 a/32 a/25 a/73 a/54 a/12 a/34 a/48 a/71 a/26 a/46 a/51 a/11 a/14 a/29 a/55 a/77 a/53 a/18 a/27 a/9 a/7 a/10 a/13 a/41 a/2 a/17 a/20 a/67 a/43 a/1 a/58 a/45 a/61 a/52 a/68 a/24 a/64 a/36 a/16 a/59 a/49
  bookmarks:
    - row_index: 140
      token: BlxmO-OVCNKa9c0kNDcEBsP5jCkHnMPYfJC_OZkrcl7kBVCRskKjgSmawUzXMZmfDx-WLgSuZWP-Z6I0kKMizqqzDZmh0hzttaR0p9QRpjHI3fbzaH9_f653ES9ElCm_oh0UFCwV9ib9Z6dd_9yWkhi0svTJNI4v-GkVnn4Mqcril6JTTrpi47duLCpWjEi9WyrmAk1oPbDx5vi51eAE7YHJdY8farccCMG0wIKvciSvLXtCpJerQmyVUwuw1WZvAdVPbTCHiPLnmYsIzkklGYJ4vFVcB9g0jj-O8OdmB3nQzwkyI17XWsg01NbUL9FmgCp8HpMQHys4xWqvxWRUdQVT3f7iA4V6LhIYkxhGLEE14Lgsxrno9v7pXnApnb3q9i6-qLSsVNYiwfCP6LkiBYo_WGw-biCGxK5mlTHjrTBp6NOg9UE
    - row_index: 100
      token: BlxmR8zKm1oHwtzoR2P_uUMl8KfL75w-SU6zs9yo3Lyi_681fkz3kTax7STuYEaR_Wn4c0hbalADsT2uihv4xQXy2XIkmJpOTeH5mzOZrg8plRU4x2Hu4arhXud8OFdSjDiiBKmSBOVcq0sEU5MV9XrKc5iNoE0qtPP6Fplo5RQdZFdil6awlw6I0fKSNlolAA4w_G87CBuOrdSzdPszLRD_ivNVkqnN8uRD_pUlxUcdt6hddyDxSjTyak2fauXnmtmmyIxaAYuxsAAoEv8dOI28QHbb5Ix74SIgpAapW6BysmmpfRJlufxeHuXP97xBKXrQNIV8-1W4A9alKge7RmLqd4GAd1UKE1P3oCoE1WHX54h_DPiAbMycNERpA9m1z5Go9AfFDlhT-ztNyN41ncUHnRU-EZxrp2-GmqY
    - row_index: 120
      token: Blxmv8jMKwxYdHNFE3wVeNYMF051HPUKWedjKjKINtrb5Ho5gEtbU7OXS9IZ66H4z6D4vbrZA98ZiZsXkm6XK6TwOb_8X5tQ-iKgseYFea7UyQnKV_8QjeMvgfHbGDlHATl-yGJYR6gH0MgB1lyVZFgsgTaH0Bp8f_A6sbaqFOaEusO59s2U-p_Yc7I7ucqYDwy60hXz2REnRM3dIl4EvVoOI82XRK0VrD8MVSHmr3WXBylLFPoUioNcm5h9olkz98k3JE5bnCdmZxVLJVpBul8BWk_pdvmKS2ijbjYa9RSmQKbc3aN9bcLMULlAqrHXaCbTjxQ5TfQpqhPQ0kCbt8wrPNlNm9v6UvzRvlWa7mdZK5I-VtZVV8W9HktmocUp_tit15AdwbRi34KrJ3M4EErwx86CvzbJ
    - row_index: 40
      token: BlxmSwNB3rqvFpBEsXpPl5rA3mFKUEIus4HAODMLTF8ipqDe-vgJImXEiBS5QKhPr3vFUJ2odYVFZghXaleYfMYYvHoa6ZL18u19DKPAAkRbeNWO5jlSPFh8JFymnivss-AptReM1Dcc7l4zS68p0jpqdFKiCuGCw7G5E1b-S1yiT-7xZbH_lSxSOkpq6M1lNabQv6FcV_WQhjOE3lgn3whYLUEfAuaLUT40SN73_dpPzhhd4S8F_r7Y6ZPY6LEND94cxGmhHVqZbV0J1ZV4BKtorgcqw3FBPbn5WiPTbnaxdrgTlb5jd4MHVoQ_a8jZyVYZlSqjLIDZNTvUxAcBbj5o5DgkG4Q229ypk55K82sMW4-T5PZHe56qS2nH42Eu3dmVxKCQQk4snhH5y23RAJELAS6HcIFsNF-4F8HZ7AxGcHSiQuSw4SkE2PtBW2YM2A
    - row_index: 160
      token: BlxmJ5Vo9Yaiox3r60134Jq8zTcGusuCEk4rtzm2jMr8k_lUm6MmPYO7_vImtrm-MBsSzXcvViKQDiGfS1n16RstgPMXK0H8c1qYjgDuAkEBxeQyMqVAc-sbsyKHoQZ1l5AXItRfGg4eRfGn5a4ZutPORaE2mrTy31oI9QE34U8XyMNng0jkhA5Us25dbbAc_Yl6dYqYJpuWBF2PvQyRB96PpZvjjNel7CIK2mlHi6vYf2xVxxTvaCntPuuWr1uYLWgM7J6tKbhRTruAZ9E-EsLXGLf47fvCOzFTCZXYqaAVLxIuXV6jPBf6wTN-otYYCLFkeqJnyAfz82RsyGTbVyS_3aUnPbeefGje0ztRasFw94XfRb6iC8jIRBGTdUc
    - row_index: 0
      token: BlxmWvi3Yf5zml52uC4nP11LNUQ9PIIT4BtN5EdwBYxG3cbvnlnCVSGIvA_rC610pUWHhY9TzgYOaZQpAQjC4nqZksoNUBnXD7i1z_YwURHFTU0ZSMwEwDL0ziv24BLI2vZ_mmHHbaFpxHWLY-Swz45rIiGPCl7nXNKLjweB4smovu97_fJ1855aNYf9T_4Pkk1lPpW7eYrCmGYg-IkiBB8oE2YBfp8IItiz5xDN8CilaU_m-ZiHv3tAne4VjsNE7H5XH95Y_w81FUNh5CuzjyeI4zUyRZv0TLmCnVi2HaghT9ATCHMTZK9y80qdqshtGfWTfAEog646sociK4mkcntCLZXrKF7sykn32SUWF7txPOYP569_LJQqxprGvurC3ZK18d3W5gQiEWc
  resumed_page_size: 2
- name: seed 20
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '4,0,3,false 75,1,74,false 61,2,60,false 33,3,32,false 46,4,45,false 55,5,54,false 53,6,52,false 5,7,4,false 71,8,70,true 64,9,63,false 78,10,77,false 8,11,7,false 76,12,75,true 28,13,27,false 48,14,47,true 73,15,72,true 18,16,17,false 80,17,79,false 42,18,41,true 74,19,73,false 24,20,23,false 1,21,0,false 52,22,51,false 35,23,34,false 45,24,44,false 2,25,1,false 6,26,5,true 50,27,49,false 21,28,20,false 19,29,18,true 44,30,43,false 65,31,64,false 63,32,62,false 77,33,76,true 60,34,59,false 72,35,71,false 10,36,9,false 17,37,16,false 49,38,48,false 66,39,65,false 68,40,67,true 26,41,25,false 20,42,19,true 7,43,6,false 67,44,66,false 23,45,22,true 30,46,29,false 57,47,56,false 31,48,30,false 14,49,13,false 81,50,80,false 9,51,8,false 34,52,33,false 58,53,57,false 15,54,14,false 36,55,35,false 32,56,31,true 11,57,10,false 47,58,46,false 25,59,24,false 82,60,81,false 12,61,11,true 69,62,68,false 22,63,21,false 83,64,82,false 41,65,40,false 54,66,53,false 70,67,69,true 59,68,58,false 27,69,26,false 79,70,78,false 29,71,28,false 38,72,37,true 43,73,42,false 3,74,2,false 56,75,55,false 16,76,15,false 40,77,39,false 39,78,38,false 37,79,36,true 51,80,50,false 62,81,61,false 13,82,12,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '12,0,11,false 7,1,6,false 23,2,22,false 30,3,29,true 6,4,5,false 16,5,15,false 27,6,26,false 18,7,17,false 1,8,0,true 10,9,9,false 21,10,20,false 35,11,34,false 28,12,27,false 25,13,24,false 20,14,19,false 2,15,1,false 26,16,25,false 13,17,12,false 22,18,21,true 11,19,10,false 14,20,13,false 33,21,32,false 19,22,18,true 4,23,3,false 17,24,16,true 5,25,4,false 32,26,31,false 9,27,8,false 3,28,2,false 24,29,23,false 8,30,7,false 15,31,14,false 34,32,33,false 31,33,30,false 29,34,28,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '1,0,0,true 17,1,16,true 36,2,35,true 18,3,17,true 20,4,19,false 21,5,20,true 10,6,9,true 25,7,24,true 32,8,31,false 29,9,28,true 26,10,25,false 24,11,23,true 2,12,1,false 4,13,3,true 34,14,33,true 14,15,13,true 5,16,4,true 6,17,5,false 33,18,32,true 9,19,8,true 27,20,26,true 22,21,21,true 35,22,34,true 13,23,12,true 30,24,29,true 28,25,27,true 8,26,7,true 23,27,22,false 7,28,6,false 15,29,14,true 12,30,11,false 11,31,10,false 16,32,15,true 19,33,18,false 3,34,2,false 31,35,30,true 37,36,36,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders_ties_by_id: true
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
        ordered_by: time
        null_keys: none
        scope_id: sample
  rows: a/4 b/12 c/1 a/75 a/61 a/33 a/46 a/55 a/53 a/5 a/71 a/64 a/78 b/7 b/23 b/30 b/6 c/17 c/36 c/18 c/20 c/21 c/10 c/25 c/32 c/29 c/26 a/8 a/76 a/28 a/48 a/73 a/18 a/80 a/42 a/74 a/24 b/16 b/27 b/18 b/1 c/24 c/2 c/4 c/34 c/14 c/5 c/6 c/33 c/9 c/27 a/1 a/52 a/35 a/45 a/2 a/6 a/50 a/21 a/19 a/44 b/10 b/21 b/35 b/28 c/22 c/35 c/13 c/30 c/28 c/8 c/23 c/7 c/15 c/12 a/65 a/63 a/77 a/60 a/72 a/10 a/17 a/49 a/66 a/68 b/25 b/20 b/2 b/26 c/11 c/16 c/19 c/3 c/31 c/37 a/26 a/20 a/7 a/67 a/23 a/30 a/57 a/31 a/14 a/81 b/13 b/22 b/11 b/14 a/9 a/34 a/58 a/15 a/36 a/32 a/11 a/47 a/25 a/82 b/33 b/19 b/4 b/17 a/12 a/69 a/22 a/83 a/41 a/54 a/70 a/59 a/27 a/79 b/5 b/32 b/9 b/3 a/29 a/38 a/43 a/3 a/56 a/16 a/40 a/39 a/37 a/51 b/24 b/8 b/15 b/34 a/62 a/13 b/31 b/29
  bookmarks:
    - row_index: 80
      token: BlxmluNvJH6hbmpvW5NhRHvfUbpf6nK0mlVottRBv5xnC0K2XUWfUnRuRnjWof3XOPxWzCjqt4OZUPsRtENDZX0J_-QnswnOcMgAGpg2pBwQR7TjaZaF-I-5O7APJWhBBcJUatS5AUy3_0JznMtTwXUEkyJYmK5pTi3uVApJoUJTbBipV9TmNWkBOQ0oiChA5nopeWxgcWNdgblHuNdasqYfOjv0gxn72hy2MYUm6BskLV7um7ublCUhejkxRGZCDGq7uKRxp9PajYZd24rR7cuxjVCxjbenlKgr5qtl36i595qPIitkaiwdNHq69iucvjT7EedpL454xlU1jZtWnIydfT9kyEp7X7cMtmST1oHISn7VDHFuXSzJb1Jf-44ePeFfI5Udux9i9okv_HaUaHA61VH_6Np9YXBC8r2rN4BRBePh0HrO
    - row_index: 40
      token: Blxm0-zSLLodoUUZEdOrOvHEMpMkhDNNqRVFeYt80Qta8SOTLRbeSAYSD68H8AAlnc6XDsZZGOb4TpLniFmtzCHLr00WNuGZv90aEL2dQSOxbBbYv1Zaf5hEJ2mpRGCPHc2WgnRPGjfJphGy4D0LYt8l2Oo4Fq8_n4kW400wd3KROeAGQghOG0E0wFUGup4Km4ql445r_TjrUrOLMWFh5hhkCLfmbhyzR2-ZL00LLiJ3qGtNCiUZA05Q1xH7Oy-pGQehSacuLEkoQk8wL6EKHDehtj1RjA0waYlFXdTw0_5l9cLEV8s9mKAgGYNR2gbrISNtIV4k1keJ540qwKjaes9lYAKGb-XfZeekacoYE1F7rnwR1GrU1GoYLzPX9lblxc-nHizTYHy97rjXS2TteIo8lG5CRh9KKgc
    - row_index: 100
      token: Blxm0vOjKoY9Gr-0nshQ0-DKdcSPeGIhbKcVUmxxqc_HjwD5W5kEIT-uhMvkPDG8KgKq4sZ64JOxNtedg4qaOEmcfQjakijjuIUzGGeHYx-sRMNeGeJu1I441h_Mq97hC6a5rCGaU1El7Go4wAJutrDLqPL_z4AsAs0utp1vw1QOezQztG2S82ClXpZysGrCQR_c_rc4ODURBi3wMYJ9oEFhFiINFDK6TCX7ACd1J9OF75QFP_h9AYIhcKTY5vH7TROPcQFf3ht54sbye0d7ZiAGRWHG7Y7YfoiL9oGEEr3mAocNcGKNleuP6OsIcWfLdWRQkaZboyYXyyBlAHMWuR17HekcJc4pB7m2wivIkmaS9DlB5suzsp326EMbJd7SedsCORcDpSrDnQ
    - row_index: 20
      token: Blxm8RjLUvLS9f9wmASyV-Re3S7lKE8HhhFgg0VQ_qtrAyeDzKxgCH17ec_SqZrUoY3-FmpgzDYEtfa2Kzf-SFsoZgZFSPCbkF9Vz7hbm9ImhC559NTlZIEP3smaesMhuswAtU7mIufTPiQkEz_9CPbFdIfQhI-Sy9kP4dskqUT4ko4dcCllJyTc6_uS0RcUDmkulePgY2mMShlj2CjJANGvayKl8yKi0k7P901z4f3HmpXhDPRYPkS2qOZw4M273JfDLE7aQJCp5HxGMK3B82cJswcMfnjCauFwtKLO3giITvvY0epfhC33D99XxLoki4BtlO8h0kNP5PC4gKucLkPZT8j1Dni98ZIjHB2ZKwYhMlvVFKMwfr-EZ7QDlb3lrnb37JNyJYBgRzjIJ1QH-YhCi6UD
    - row_index: 60
      token: BlxmaO-mItS6-0wPmStOgXGdkIVI_72DEDYZe74Fqqz83dxC7yMpimA5TOvr-RaT5zE2EiPMxkD1CxHGWww9WjLSaLF0jmuAK3yMNvVsYtHpWp1O5r_lV1bfqPyWKDkYpWwW-j1pGmG2zugL2KbUHaxdsNhBFBSHUY3f-R7WzF3k2Xf_tS9Me-AFxBeA0lHpwVH236z6hVYt7MsWvlrLw6zcKxWY1QzxH_775I2hAp1YyetciwM8Vb4oyEf9Z6XH_qYvZ4az4Y5PqwOgBqN3BGvrJGxVyU3fg249qnCWMLz5Kiaa74nIAPwa0iOyUqrlL6wnV6qsiw0ivUmQ-dUAAuUJn9Iw_HFsI-FiNWobyL8xliWhWfXi7Zbk97HuEbm_cUNLjR1pEvry6Jp4cGxI0J4kYixlDRgWWJxNmw
    - row_index: 140
      token: BlxmLTwT5Cpv8ZMDKVgLRSqIXJXxdA-mpyghpb_o0Tcks9WdxI4IIpr6vCMJm_Sl7GtykTRbgt1Wyvn7w04uMNmFWif-I0HGmgo18WPhCceZsttijUcqocOt_GdbojX6ObcYPPq0o48VhR6hA_GcaZcnpwJxvjujZ8srr52wasKS1Gi92veMXgPuvyGHBv1GgbLc8tUXUx70FSlIinH_kecvduN00R7pluReSqrYvB1qMXlKYBIgK1FlgBoTvItw8sBUxoXOIjiuYEZoKFvJCj6iGX3wkwlSYWHiq6462mxfqeE5y1p4oDzk4am-JoICEiQ3eNu2JubUPgeNOEWgbVJOcAVAW-3QNWE7eqjtSnzl9V7aARZdPxUtjsyD
  resumed_page_size: 2
