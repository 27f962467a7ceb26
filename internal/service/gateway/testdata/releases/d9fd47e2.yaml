- name: full opaque
  sources:
    - entry: |-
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 2097174
        sortable: true
        keyed: true
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:37437
            traits: {custodian: 2}
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
      copy_count: 60
  rows: a/050 b/050 c/050 d/050 e/050 f/050 g/050 h/050 i/050 j/050 k/050 l/050 m/050 n/050 o/050 p/050 q/050 r/050 s/050 t/050 u/050 v/050 w/050 x/050 y/050 z/050 za/050 zb/050 zc/050 zd/050 ze/050 zf/050 zg/050 zh/050 zi/050 zj/050 zk/050 zl/050 zm/050 zn/050 zo/050 zp/050 zq/050 zr/050 zs/050 zt/050 zu/050 zv/050 zw/050 zx/050 zy/050 zz/050 zza/050 zzb/050 zzc/050 zzd/050 zze/050 zzf/050 zzg/050 zzh/050 a/023 a/096 a/069 a/042 a/015 a/088 a/061 a/034 a/007 a/080 a/053 a/026 a/099 a/072 a/045 b/023 b/096 b/069 b/042 b/015 b/088 b/061 b/034 b/007 b/080 b/053 b/026 b/099 b/072 b/045 c/023 c/096 c/069 c/042 c/015 c/088 c/061 c/034 c/007 c/080 c/053 c/026 c/099 c/072 c/045 d/023 d/096 d/069 d/042 d/015 d/088 d/061 d/034 d/007 d/080 d/053 d/026 d/099 d/072 d/045 e/023 e/096 e/069 e/042 e/015 e/088 e/061 e/034 e/007 e/080 e/053 e/026 e/099 e/072 e/045 f/023 f/096 f/069 f/042 f/015 f/088 f/061 f/034 f/007 f/080 f/053 f/026 f/099 f/072 f/045 g/023 g/096 g/069 g/042 g/015 g/088 g/061 g/034 g/007 g/080 g/053 g/026 g/099 g/072 g/045 h/023 h/096 h/069 h/042 h/015 h/088 h/061 h/034 h/007 h/080 h/053 h/026 h/099 h/072 h/045 i/023 i/096 i/069 i/042 i/015 i/088 i/061 i/034 i/007 i/080 i/053 i/026 i/099 i/072 i/045 j/023 j/096 j/069 j/042 j/015 j/088 j/061 j/034 j/007 j/080 j/053 j/026 j/099 j/072 j/045 k/023 k/096 k/069 k/042 k/015 k/088 k/061 k/034 k/007 k/080 k/053 k/026 k/099 k/072 k/045 l/023 l/096 l/069 l/042 l/015 l/088 l/061 l/034 l/007 l/080 l/053 l/026 l/099 l/072 l/045 m/023 m/096 m/069 m/042 m/015 m/088 m/061 m/034 m/007 m/080 m/053 m/026 m/099 m/072 m/045 n/023 n/096 n/069 n/042 n/015 n/088 n/061 n/034 n/007 n/080 n/053 n/026 n/099 n/072 n/045 o/023 o/096 o/069 o/042 o/015 o/088 o/061 o/034 o/007 o/080 o/053 o/026 o/099 o/072 o/045 p/023 p/096 p/069 p/042 p/015 p/088 p/061 p/034 p/007 p/080 p/053 p/026 p/099 p/072 p/045 q/023 q/096 q/069 q/042 q/015 q/088 q/061 q/034 q/007 q/080 q/053 q/026 q/099 q/072 q/045 r/023 r/096 r/069 r/042 r/015 r/088 r/061 r/034 r/007 r/080 r/053 r/026 r/099 r/072 r/045 s/023 s/096 s/069 s/042 s/015 s/088 s/061 s/034 s/007 s/080 s/053 s/026 s/099 s/072 s/045 t/023 t/096 t/069 t/042 t/015 t/088 t/061 t/034 t/007 t/080 t/053 t/026 t/099 t/072 t/045 u/023 u/096 u/069 u/042 u/015 u/088 u/061 u/034 u/007 u/080 u/053 u/026 u/099 u/072 u/045 v/023 v/096 v/069 v/042 v/015 v/088 v/061 v/034 v/007 v/080 v/053 v/026 v/099 v/072 v/045 w/023 w/096 w/069 w/042 w/015 w/088 w/061 w/034 w/007 w/080 w/053 w/026 w/099 w/072 w/045 x/023 x/096 x/069 x/042 x/015 x/088 x/061 x/034 x/007 x/080 x/053 x/026 x/099 x/072 x/045 y/023 y/096 y/069 y/042 y/015 y/088 y/061 y/034 y/007 y/080 y/053 y/026 y/099 y/072 y/045 z/023 z/096 z/069 z/042 z/015 z/088 z/061 z/034 z/007 z/080 z/053 z/026 z/099 z/072 z/045 za/023 za/096 za/069 za/042 za/015 za/088 za/061 za/034 za/007 za/080 za/053 za/026 za/099 za/072 za/045 zb/023 zb/096 zb/069 zb/042 zb/015 zb/088 zb/061 zb/034 zb/007 zb/080 zb/053 zb/026 zb/099 zb/072 zb/045 zc/023 zc/096 zc/069 zc/042 zc/015 zc/088 zc/061 zc/034 zc/007 zc/080 zc/053 zc/026 zc/099 zc/072 zc/045 zd/023 zd/096 zd/069 zd/042 zd/015 zd/088 zd/061 zd/034 zd/007 zd/080 zd/053 zd/026 zd/099 zd/072 zd/045 ze/023 ze/096 ze/069 ze/042 ze/015 ze/088 ze/061 ze/034 ze/007 ze/080 ze/053 ze/026 ze/099 ze/072 ze/045 zf/023 zf/096 zf/069 zf/042 zf/015 zf/088 zf/061 zf/034 zf/007 zf/080 zf/053 zf/026 zf/099 zf/072 zf/045 zg/023 zg/096 zg/069 zg/042 zg/015 zg/088 zg/061 zg/034 zg/007 zg/080 zg/053 zg/026 zg/099 zg/072 zg/045 zh/023 zh/096 zh/069 zh/042 zh/015 zh/088 zh/061 zh/034 zh/007 zh/080 zh/053 zh/026 zh/099 zh/072 zh/045 zi/023 zi/096 zi/069 zi/042 zi/015 zi/088 zi/061 zi/034 zi/007 zi/080 zi/053 zi/026 zi/099 zi/072 zi/045 zj/023 zj/096 zj/069 zj/042 zj/015 zj/088 zj/061 zj/034 zj/007 zj/080 zj/053 zj/026 zj/099 zj/072 zj/045 zk/023 zk/096 zk/069 zk/042 zk/015 zk/088 zk/061 zk/034 zk/007 zk/080 zk/053 zk/026 zk/099 zk/072 zk/045 zl/023 zl/096 zl/069 zl/042 zl/015 zl/088 zl/061 zl/034 zl/007 zl/080 zl/053 zl/026 zl/099 zl/072 zl/045 zm/023 zm/096 zm/069 zm/042 zm/015 zm/088 zm/061 zm/034 zm/007 zm/080 zm/053 zm/026 zm/099 zm/072 zm/045 zn/023 zn/096 zn/069 zn/042 zn/015 zn/088 zn/061 zn/034 zn/007 zn/080 zn/053 zn/026 zn/099 zn/072 zn/045 zo/023 zo/096 zo/069 zo/042 zo/015 zo/088 zo/061 zo/034 zo/007 zo/080 zo/053 zo/026 zo/099 zo/072 zo/045 zp/023 zp/096 zp/069 zp/042 zp/015 zp/088 zp/061 zp/034 zp/007 zp/080 zp/053 zp/026 zp/099 zp/072 zp/045 zq/023 zq/096 zq/069 zq/042 zq/015 zq/088 zq/061 zq/034 zq/007 zq/080 zq/053 zq/026 zq/099 zq/072 zq/045 zr/023 zr/096 zr/069 zr/042 zr/015 zr/088 zr/061 zr/034 zr/007 zr/080 zr/053 zr/026 zr/099 zr/072 zr/045 zs/023 zs/096 zs/069 zs/042 zs/015 zs/088 zs/061 zs/034 zs/007 zs/080 zs/053 zs/026 zs/099 zs/072 zs/045 zt/023 zt/096 zt/069 zt/042 zt/015 zt/088 zt/061 zt/034 zt/007 zt/080 zt/053 zt/026 zt/099 zt/072 zt/045 zu/023 zu/096 zu/069 zu/042 zu/015 zu/088 zu/061 zu/034 zu/007 zu/080 zu/053 zu/026 zu/099 zu/072 zu/045 zv/023 zv/096 zv/069 zv/042 zv/015 zv/088 zv/061 zv/034 zv/007 zv/080 zv/053 zv/026 zv/099 zv/072 zv/045 zw/023 zw/096 zw/069 zw/042 zw/015 zw/088 zw/061 zw/034 zw/007 zw/080 zw/053 zw/026 zw/099 zw/072 zw/045 zx/023 zx/096 zx/069 zx/042 zx/015 zx/088 zx/061 zx/034 zx/007 zx/080 zx/053 zx/026 zx/099 zx/072 zx/045 zy/023 zy/096 zy/069 zy/042 zy/015 zy/088 zy/061 zy/034 zy/007 zy/080 zy/053 zy/026 zy/099 zy/072 zy/045 zz/023 zz/096 zz/069 zz/042 zz/015 zz/088 zz/061 zz/034 zz/007 zz/080 zz/053 zz/026 zz/099 zz/072 zz/045 zza/023 zza/096 zza/069 zza/042 zza/015 zza/088 zza/061 zza/034 zza/007 zza/080 zza/053 zza/026 zza/099 zza/072 zza/045 zzb/023 zzb/096 zzb/069 zzb/042 zzb/015 zzb/088 zzb/061 zzb/034 zzb/007 zzb/080 zzb/053 zzb/026 zzb/099 zzb/072 zzb/045 zzc/023 zzc/096 zzc/069 zzc/042 zzc/015 zzc/088 zzc/061 zzc/034 zzc/007 zzc/080 zzc/053 zzc/026 zzc/099 zzc/072 zzc/045 zzd/023 zzd/096 zzd/069 zzd/042 zzd/015 zzd/088 zzd/061 zzd/034 zzd/007 zzd/080 zzd/053 zzd/026 zzd/099 zzd/072 zzd/045 zze/023 zze/096 zze/069 zze/042 zze/015 zze/088 zze/061 zze/034 zze/007 zze/080 zze/053 zze/026 zze/099 zze/072 zze/045 zzf/023 zzf/096 zzf/069 zzf/042 zzf/015 zzf/088 zzf/061 zzf/034 zzf/007 zzf/080 zzf/053 zzf/026 zzf/099 zzf/072 zzf/045 zzg/023 zzg/096 zzg/069 zzg/042 zzg/015 zzg/088 zzg/061 zzg/034 zzg/007 zzg/080 zzg/053 zzg/026 zzg/099 zzg/072 zzg/045 zzh/023 zzh/096 zzh/069 zzh/042 zzh/015 zzh/088 zzh/061 zzh/034 zzh/007 zzh/080 zzh/053 zzh/026 zzh/099 zzh/072 zzh/045 a/018 a/091 a/064 a/037 a/010 a/083 a/056 a/029 a/002 a/075 b/018 b/091 b/064 b/037 b/010 b/083 b/056 b/029 b/002 b/075 c/018 c/091 c/064 c/037 c/010 c/083 c/056 c/029 c/002 c/075 d/018 d/091 d/064 d/037 d/010 d/083 d/056 d/029 d/002 d/075 e/018 e/091 e/064 e/037 e/010 e/083 e/056 e/029 e/002 e/075 f/018 f/091 f/064 f/037 f/010 f/083 f/056 f/029 f/002 f/075 g/018 g/091 g/064 g/037 g/010 g/083 g/056 g/029 g/002 g/075 h/018 h/091 h/064 h/037 h/010 h/083 h/056 h/029 h/002 h/075 i/018 i/091 i/064 i/037 i/010 i/083 i/056 i/029 i/002 i/075 j/018 j/091 j/064 j/037 j/010 j/083 j/056 j/029 j/002 j/075 k/018 k/091 k/064 k/037 k/010 k/083 k/056 k/029 k/002 k/075 l/018 l/091 l/064 l/037 l/010 l/083 l/056 l/029 l/002 l/075 m/018 m/091 m/064 m/037 m/010 m/083 m/056 m/029 m/002 m/075 n/018 n/091 n/064 n/037 n/010 n/083 n/056 n/029 n/002 n/075 o/018 o/091 o/064 o/037 o/010 o/083 o/056 o/029 o/002 o/075 p/018 p/091 p/064 p/037 p/010 p/083 p/056 p/029 p/002 p/075 q/018 q/091 q/064 q/037 q/010 q/083 q/056 q/029 q/002 q/075 r/018 r/091 r/064 r/037 r/010 r/083 r/056 r/029 r/002 r/075 s/018 s/091 s/064 s/037 s/010 s/083 s/056 s/029 s/002 s/075 t/018 t/091 t/064 t/037 t/010 t/083 t/056 t/029 t/002 t/075 u/018 u/091 u/064 u/037 u/010 u/083 u/056 u/029 u/002 u/075 v/018 v/091 v/064 v/037 v/010 v/083 v/056 v/029 v/002 v/075 w/018 w/091 w/064 w/037 w/010 w/083 w/056 w/029 w/002 w/075 x/018 x/091 x/064 x/037 x/010 x/083 x/056 x/029 x/002 x/075 y/018 y/091 y/064 y/037 y/010 y/083 y/056 y/029 y/002 y/075 z/018 z/091 z/064 z/037 z/010 z/083 z/056 z/029 z/002 z/075 za/018 za/091 za/064 za/037 za/010 za/083 za/056 za/029 za/002 za/075 zb/018 zb/091 zb/064 zb/037 zb/010 zb/083 zb/056 zb/029 zb/002 zb/075 zc/018 zc/091 zc/064 zc/037 zc/010 zc/083 zc/056 zc/029 zc/002 zc/075 zd/018 zd/091 zd/064 zd/037 zd/010 zd/083 zd/056 zd/029 zd/002 zd/075 ze/018 ze/091 ze/064 ze/037 ze/010 ze/083 ze/056 ze/029 ze/002 ze/075 zf/018 zf/091 zf/064 zf/037 zf/010 zf/083 zf/056 zf/029 zf/002 zf/075 zg/018 zg/091 zg/064 zg/037 zg/010 zg/083 zg/056 zg/029 zg/002 zg/075 zh/018 zh/091 zh/064 zh/037 zh/010 zh/083 zh/056 zh/029 zh/002 zh/075 zi/018 zi/091 zi/064 zi/037 zi/010 zi/083 zi/056 zi/029 zi/002 zi/075 zj/018 zj/091 zj/064 zj/037 zj/010 zj/083 zj/056 zj/029 zj/002 zj/075 zk/018 zk/091 zk/064 zk/037 zk/010 zk/083 zk/056 zk/029 zk/002 zk/075 zl/018 zl/091 zl/064 zl/037 zl/010 zl/083 zl/056 zl/029 zl/002 zl/075 zm/018 zm/091 zm/064 zm/037 zm/010 zm/083 zm/056 zm/029 zm/002 zm/075 zn/018 zn/091 zn/064 zn/037 zn/010 zn/083 zn/056 zn/029 zn/002 zn/075 zo/018 zo/091 zo/064 zo/037 zo/010 zo/083 zo/056 zo/029 zo/002 zo/075 zp/018 zp/091 zp/064 zp/037 zp/010 zp/083 zp/056 zp/029 zp/002 zp/075 zq/018 zq/091 zq/064 zq/037 zq/010 zq/083 zq/056 zq/029 zq/002 zq/075 zr/018 zr/091 zr/064 zr/037 zr/010 zr/083 zr/056 zr/029 zr/002 zr/075 zs/018 zs/091 zs/064 zs/037 zs/010 zs/083 zs/056 zs/029 zs/002 zs/075 zt/018 zt/091 zt/064 zt/037 zt/010 zt/083 zt/056 zt/029 zt/002 zt/075 zu/018 zu/091 zu/064 zu/037 zu/010 zu/083 zu/056 zu/029 zu/002 zu/075 zv/018 zv/091 zv/064 zv/037 zv/010 zv/083 zv/056 zv/029 zv/002 zv/075 zw/018 zw/091 zw/064 zw/037 zw/010 zw/083 zw/056 zw/029 zw/002 zw/075 zx/018 zx/091 zx/064 zx/037 zx/010 zx/083 zx/056 zx/029 zx/002 zx/075 zy/018 zy/091 zy/064 zy/037 zy/010 zy/083 zy/056 zy/029 zy/002 zy/075 zz/018 zz/091 zz/064 zz/037 zz/010 zz/083 zz/056 zz/029 zz/002 zz/075 zza/018 zza/091 zza/064 zza/037 zza/010 zza/083 zza/056 zza/029 zza/002 zza/075 zzb/018 zzb/091 zzb/064 zzb/037 zzb/010 zzb/083 zzb/056 zzb/029 zzb/002 zzb/075 zzc/018 zzc/091 zzc/064 zzc/037 zzc/010 zzc/083 zzc/056 zzc/029 zzc/002 zzc/075 zzd/018 zzd/091 zzd/064 zzd/037 zzd/010 zzd/083 zzd/056 zzd/029 zzd/002 zzd/075 zze/018 zze/091 zze/064 zze/037 zze/010 zze/083 zze/056 zze/029 zze/002 zze/075 zzf/018 zzf/091 zzf/064 zzf/037 zzf/010 zzf/083 zzf/056 zzf/029 zzf/002 zzf/075 zzg/018 zzg/091 zzg/064 zzg/037 zzg/010 zzg/083 zzg/056 zzg/029 zzg/002 zzg/075 zzh/018 zzh/091 zzh/064 zzh/037 zzh/010 zzh/083 zzh/056 zzh/029 zzh/002 zzh/075 a/048 a/021 a/094 a/067 a/040 a/013 b/048 b/021 b/094 b/067 b/040 b/013 c/048 c/021 c/094 c/067 c/040 c/013 d/048 d/021 d/094 d/067 d/040 d/013 e/048 e/021 e/094 e/067 e/040 e/013 f/048 f/021 f/094 f/067 f/040 f/013 g/048 g/021 g/094 g/067 g/040 g/013 h/048 h/021 h/094 h/067 h/040 h/013 i/048 i/021 i/094 i/067 i/040 i/013 j/048 j/021 j/094 j/067 j/040 j/013 k/048 k/021 k/094 k/067 k/040 k/013 l/048 l/021 l/094 l/067 l/040 l/013 m/048 m/021 m/094 m/067 m/040 m/013 n/048 n/021 n/094 n/067 n/040 n/013 o/048 o/021 o/094 o/067 o/040 o/013 p/048 p/021 p/094 p/067 p/040 p/013 q/048 q/021 q/094 q/067 q/040 q/013 r/048 r/021 r/094 r/067 r/040 r/013 s/048 s/021 s/094 s/067 s/040 s/013 t/048 t/021 t/094 t/067 t/040 t/013 u/048 u/021 u/094 u/067 u/040 u/013 v/048 v/021 v/094 v/067 v/040 v/013 w/048 w/021 w/094 w/067 w/040 w/013 x/048 x/021 x/094 x/067 x/040 x/013 y/048 y/021 y/094 y/067 y/040 y/013 z/048 z/021 z/094 z/067 z/040 z/013 za/048 za/021 za/094 za/067 za/040 za/013 zb/048 zb/021 zb/094 zb/067 zb/040 zb/013 zc/048 zc/021 zc/094 zc/067 zc/040 zc/013 zd/048 zd/021 zd/094 zd/067 zd/040 zd/013 ze/048 ze/021 ze/094 ze/067 ze/040 ze/013 zf/048 zf/021 zf/094 zf/067 zf/040 zf/013 zg/048 zg/021 zg/094 zg/067 zg/040 zg/013 zh/048 zh/021 zh/094 zh/067 zh/040 zh/013 zi/048 zi/021 zi/094 zi/067 zi/040 zi/013 zj/048 zj/021 zj/094 zj/067 zj/040 zj/013 zk/048 zk/021 zk/094 zk/067 zk/040 zk/013 zl/048 zl/021 zl/094 zl/067 zl/040 zl/013 zm/048 zm/021 zm/094 zm/067 zm/040 zm/013 zn/048 zn/021 zn/094 zn/067 zn/040 zn/013 zo/048 zo/021 zo/094 zo/067 zo/040 zo/013 zp/048 zp/021 zp/094 zp/067 zp/040 zp/013 zq/048 zq/021 zq/094 zq/067 zq/040 zq/013 zr/048 zr/021 zr/094 zr/067 zr/040 zr/013 zs/048 zs/021 zs/094 zs/067 zs/040 zs/013 zt/048 zt/021 zt/094 zt/067 zt/040 zt/013 zu/048 zu/021 zu/094 zu/067 zu/040 zu/013 zv/048 zv/021 zv/094 zv/067 zv/040 zv/013 zw/048 zw/021 zw/094 zw/067 zw/040 zw/013 zx/048 zx/021 zx/094 zx/067 zx/040 zx/013 zy/048 zy/021 zy/094 zy/067 zy/040 zy/013 zz/048 zz/021 zz/094 zz/067 zz/040 zz/013 zza/048 zza/021 zza/094 zza/067 zza/040 zza/013 zzb/048 zzb/021 zzb/094 zzb/067 zzb/040 zzb/013 zzc/048 zzc/021 zzc/094 zzc/067 zzc/040 zzc/013 zzd/048 zzd/021 zzd/094 zzd/067 zzd/040 zzd/013 zze/048 zze/021 zze/094 zze/067 zze/040 zze/013 zzf/048 zzf/021 zzf/094 zzf/067 zzf/040 zzf/013 zzg/048 zzg/021 zzg/094 zzg/067 zzg/040 zzg/013 zzh/048 zzh/021 zzh/094 zzh/067 zzh/040 zzh/013 a/086 a/059 a/032 a/005 a/078 a/051 a/024 a/097 a/070 a/043 b/086 b/059 b/032 b/005 b/078 b/051 b/024 b/097 b/070 b/043 c/086 c/059 c/032 c/005 c/078 c/051 c/024 c/097 c/070 c/043 d/086 d/059 d/032 d/005 d/078 d/051 d/024 d/097 d/070 d/043 e/086 e/059 e/032 e/005 e/078 e/051 e/024 e/097 e/070 e/043 f/086 f/059 f/032 f/005 f/078 f/051 f/024 f/097 f/070 f/043 g/086 g/059 g/032 g/005 g/078 g/051 g/024 g/097 g/070 g/043 h/086 h/059 h/032 h/005 h/078 h/051 h/024 h/097 h/070 h/043 i/086 i/059 i/032 i/005 i/078 i/051 i/024 i/097 i/070 i/043 j/086 j/059 j/032 j/005 j/078 j/051 j/024 j/097 j/070 j/043 k/086 k/059 k/032 k/005 k/078 k/051 k/024 k/097 k/070 k/043 l/086 l/059 l/032 l/005 l/078 l/051 l/024 l/097 l/070 l/043 m/086 m/059 m/032 m/005 m/078 m/051 m/024 m/097 m/070 m/043 n/086 n/059 n/032 n/005 n/078 n/051 n/024 n/097 n/070 n/043 o/086 o/059 o/032 o/005 o/078 o/051 o/024 o/097 o/070 o/043 p/086 p/059 p/032 p/005 p/078 p/051 p/024 p/097 p/070 p/043 q/086 q/059 q/032 q/005 q/078 q/051 q/024 q/097 q/070 q/043 r/086 r/059 r/032 r/005 r/078 r/051 r/024 r/097 r/070 r/043 s/086 s/059 s/032 s/005 s/078 s/051 s/024 s/097 s/070 s/043 t/086 t/059 t/032 t/005 t/078 t/051 t/024 t/097 t/070 t/043 u/086 u/059 u/032 u/005 u/078 u/051 u/024 u/097 u/070 u/043 v/086 v/059 v/032 v/005 v/078 v/051 v/024 v/097 v/070 v/043 w/086 w/059 w/032 w/005 w/078 w/051 w/024 w/097 w/070 w/043 x/086 x/059 x/032 x/005 x/078 x/051 x/024 x/097 x/070 x/043 y/086 y/059 y/032 y/005 y/078 y/051 y/024 y/097 y/070 y/043 z/086 z/059 z/032 z/005 z/078 z/051 z/024 z/097 z/070 z/043 za/086 za/059 za/032 za/005 za/078 za/051 za/024 za/097 za/070 za/043 zb/086 zb/059 zb/032 zb/005 zb/078 zb/051 zb/024 zb/097 zb/070 zb/043 zc/086 zc/059 zc/032 zc/005 zc/078 zc/051 zc/024 zc/097 zc/070 zc/043 zd/086 zd/059 zd/032 zd/005 zd/078 zd/051 zd/024 zd/097 zd/070 zd/043 ze/086 ze/059 ze/032 ze/005 ze/078 ze/051 ze/024 ze/097 ze/070 ze/043 zf/086 zf/059 zf/032 zf/005 zf/078 zf/051 zf/024 zf/097 zf/070 zf/043 zg/086 zg/059 zg/032 zg/005 zg/078 zg/051 zg/024 zg/097 zg/070 zg/043 zh/086 zh/059 zh/032 zh/005 zh/078 zh/051 zh/024 zh/097 zh/070 zh/043 zi/086 zi/059 zi/032 zi/005 zi/078 zi/051 zi/024 zi/097 zi/070 zi/043 zj/086 zj/059 zj/032 zj/005 zj/078 zj/051 zj/024 zj/097 zj/070 zj/043 zk/086 zk/059 zk/032 zk/005 zk/078 zk/051 zk/024 zk/097 zk/070 zk/043 zl/086 zl/059 zl/032 zl/005 zl/078 zl/051 zl/024 zl/097 zl/070 zl/043 zm/086 zm/059 zm/032 zm/005 zm/078 zm/051 zm/024 zm/097 zm/070 zm/043 zn/086 zn/059 zn/032 zn/005 zn/078 zn/051 zn/024 zn/097 zn/070 zn/043 zo/086 zo/059 zo/032 zo/005 zo/078 zo/051 zo/024 zo/097 zo/070 zo/043 zp/086 zp/059 zp/032 zp/005 zp/078 zp/051 zp/024 zp/097 zp/070 zp/043 zq/086 zq/059 zq/032 zq/005 zq/078 zq/051 zq/024 zq/097 zq/070 zq/043 zr/086 zr/059 zr/032 zr/005 zr/078 zr/051 zr/024 zr/097 zr/070 zr/043 zs/086 zs/059 zs/032 zs/005 zs/078 zs/051 zs/024 zs/097 zs/070 zs/043 zt/086 zt/059 zt/032 zt/005 zt/078 zt/051 zt/024 zt/097 zt/070 zt/043 zu/086 zu/059 zu/032 zu/005 zu/078 zu/051 zu/024 zu/097 zu/070 zu/043 zv/086 zv/059 zv/032 zv/005 zv/078 zv/051 zv/024 zv/097 zv/070 zv/043 zw/086 zw/059 zw/032 zw/005 zw/078 zw/051 zw/024 zw/097 zw/070 zw/043 zx/086 zx/059 zx/032 zx/005 zx/078 zx/051 zx/024 zx/097 zx/070 zx/043 zy/086 zy/059 zy/032 zy/005 zy/078 zy/051 zy/024 zy/097 zy/070 zy/043 zz/086 zz/059 zz/032 zz/005 zz/078 zz/051 zz/024 zz/097 zz/070 zz/043 zza/086 zza/059 zza/032 zza/005 zza/078 zza/051 zza/024 zza/097 zza/070 zza/043 zzb/086 zzb/059 zzb/032 zzb/005 zzb/078 zzb/051 zzb/024 zzb/097 zzb/070 zzb/043 zzc/086 zzc/059 zzc/032 zzc/005 zzc/078 zzc/051 zzc/024 zzc/097 zzc/070 zzc/043 zzd/086 zzd/059 zzd/032 zzd/005 zzd/078 zzd/051 zzd/024 zzd/097 zzd/070 zzd/043 zze/086 zze/059 zze/032 zze/005 zze/078 zze/051 zze/024 zze/097 zze/070 zze/043 zzf/086 zzf/059 zzf/032 zzf/005 zzf/078 zzf/051 zzf/024 zzf/097 zzf/070 zzf/043 zzg/086 zzg/059 zzg/032 zzg/005 zzg/078 zzg/051 zzg/024 zzg/097 zzg/070 zzg/043 zzh/086 zzh/059 zzh/032 zzh/005 zzh/078 zzh/051 zzh/024 zzh/097 zzh/070 zzh/043 a/016 a/089 a/062 a/035 a/008 a/081 b/016 b/089 b/062 b/035 b/008 b/081 c/016 c/089 c/062 c/035 c/008 c/081 d/016 d/089 d/062 d/035 d/008 d/081 e/016 e/089 e/062 e/035 e/008 e/081 f/016 f/089 f/062 f/035 f/008 f/081 g/016 g/089 g/062 g/035 g/008 g/081 h/016 h/089 h/062 h/035 h/008 h/081 i/016 i/089 i/062 i/035 i/008 i/081 j/016 j/089 j/062 j/035 j/008 j/081 k/016 k/089 k/062 k/035 k/008 k/081 l/016 l/089 l/062 l/035 l/008 l/081 m/016 m/089 m/062 m/035 m/008 m/081 n/016 n/089 n/062 n/035 n/008 n/081 o/016 o/089 o/062 o/035 o/008 o/081 p/016 p/089 p/062 p/035 p/008 p/081 q/016 q/089 q/062 q/035 q/008 q/081 r/016 r/089 r/062 r/035 r/008 r/081 s/016 s/089 s/062 s/035 s/008 s/081 t/016 t/089 t/062 t/035 t/008 t/081 u/016 u/089 u/062 u/035 u/008 u/081 v/016 v/089 v/062 v/035 v/008 v/081 w/016 w/089 w/062 w/035 w/008 w/081 x/016 x/089 x/062 x/035 x/008 x/081 y/016 y/089 y/062 y/035 y/008 y/081 z/016 z/089 z/062 z/035 z/008 z/081 za/016 za/089 za/062 za/035 za/008 za/081 zb/016 zb/089 zb/062 zb/035 zb/008 zb/081 zc/016 zc/089 zc/062 zc/035 zc/008 zc/081 zd/016 zd/089 zd/062 zd/035 zd/008 zd/081 ze/016 ze/089 ze/062 ze/035 ze/008 ze/081 zf/016 zf/089 zf/062 zf/035 zf/008 zf/081 zg/016 zg/089 zg/062 zg/035 zg/008 zg/081 zh/016 zh/089 zh/062 zh/035 zh/008 zh/081 zi/016 zi/089 zi/062 zi/035 zi/008 zi/081 zj/016 zj/089 zj/062 zj/035 zj/008 zj/081 zk/016 zk/089 zk/062 zk/035 zk/008 zk/081 zl/016 zl/089 zl/062 zl/035 zl/008 zl/081 zm/016 zm/089 zm/062 zm/035 zm/008 zm/081 zn/016 zn/089 zn/062 zn/035 zn/008 zn/081 zo/016 zo/089 zo/062 zo/035 zo/008 zo/081 zp/016 zp/089 zp/062 zp/035 zp/008 zp/081 zq/016 zq/089 zq/062 zq/035 zq/008 zq/081 zr/016 zr/089 zr/062 zr/035 zr/008 zr/081 zs/016 zs/089 zs/062 zs/035 zs/008 zs/081 zt/016 zt/089 zt/062 zt/035 zt/008 zt/081 zu/016 zu/089 zu/062 zu/035 zu/008 zu/081 zv/016 zv/089 zv/062 zv/035 zv/008 zv/081 zw/016 zw/089 zw/062 zw/035 zw/008 zw/081 zx/016 zx/089 zx/062 zx/035 zx/008 zx/081 zy/016 zy/089 zy/062 zy/035 zy/008 zy/081 zz/016 zz/089 zz/062 zz/035 zz/008 zz/081 zza/016 zza/089 zza/062 zza/035 zza/008 zza/081 zzb/016 zzb/089 zzb/062 zzb/035 zzb/008 zzb/081 zzc/016 zzc/089 zzc/062 zzc/035 zzc/008 zzc/081 zzd/016 zzd/089 zzd/062 zzd/035 zzd/008 zzd/081 zze/016 zze/089 zze/062 zze/035 zze/008 zze/081 zzf/016 zzf/089 zzf/062 zzf/035 zzf/008 zzf/081 zzg/016 zzg/089 zzg/062 zzg/035 zzg/008 zzg/081 zzh/016 zzh/089 zzh/062 zzh/035 zzh/008 zzh/081 a/054 a/027 a/000 a/073 a/046 a/019 a/092 a/065 a/038 a/011 b/054 b/027 b/000 b/073 b/046 b/019 b/092 b/065 b/038 b/011 c/054 c/027 c/000 c/073 c/046 c/019 c/092 c/065 c/038 c/011 d/054 d/027 d/000 d/073 d/046 d/019 d/092 d/065 d/038 d/011 e/054 e/027 e/000 e/073 e/046 e/019 e/092 e/065 e/038 e/011 f/054 f/027 f/000 f/073 f/046 f/019 f/092 f/065 f/038 f/011 g/054 g/027 g/000 g/073 g/046 g/019 g/092 g/065 g/038 g/011 h/054 h/027 h/000 h/073 h/046 h/019 h/092 h/065 h/038 h/011 i/054 i/027 i/000 i/073 i/046 i/019 i/092 i/065 i/038 i/011 j/054 j/027 j/000 j/073 j/046 j/019 j/092 j/065 j/038 j/011 k/054 k/027 k/000 k/073 k/046 k/019 k/092 k/065 k/038 k/011 l/054 l/027 l/000 l/073 l/046 l/019 l/092 l/065 l/038 l/011 m/054 m/027 m/000 m/073 m/046 m/019 m/092 m/065 m/038 m/011 n/054 n/027 n/000 n/073 n/046 n/019 n/092 n/065 n/038 n/011 o/054 o/027 o/000 o/073 o/046 o/019 o/092 o/065 o/038 o/011 p/054 p/027 p/000 p/073 p/046 p/019 p/092 p/065 p/038 p/011 q/054 q/027 q/000 q/073 q/046 q/019 q/092 q/065 q/038 q/011 r/054 r/027 r/000 r/073 r/046 r/019 r/092 r/065 r/038 r/011 s/054 s/027 s/000 s/073 s/046 s/019 s/092 s/065 s/038 s/011 t/054 t/027 t/000 t/073 t/046 t/019 t/092 t/065 t/038 t/011 u/054 u/027 u/000 u/073 u/046 u/019 u/092 u/065 u/038 u/011 v/054 v/027 v/000 v/073 v/046 v/019 v/092 v/065 v/038 v/011 w/054 w/027 w/000 w/073 w/046 w/019 w/092 w/065 w/038 w/011 x/054 x/027 x/000 x/073 x/046 x/019 x/092 x/065 x/038 x/011 y/054 y/027 y/000 y/073 y/046 y/019 y/092 y/065 y/038 y/011 z/054 z/027 z/000 z/073 z/046 z/019 z/092 z/065 z/038 z/011 za/054 za/027 za/000 za/073 za/046 za/019 za/092 za/065 za/038 za/011 zb/054 zb/027 zb/000 zb/073 zb/046 zb/019 zb/092 zb/065 zb/038 zb/011 zc/054 zc/027 zc/000 zc/073 zc/046 zc/019 zc/092 zc/065 zc/038 zc/011 zd/054 zd/027 zd/000 zd/073 zd/046 zd/019 zd/092 zd/065 zd/038 zd/011 ze/054 ze/027 ze/000 ze/073 ze/046 ze/019 ze/092 ze/065 ze/038 ze/011 zf/054 zf/027 zf/000 zf/073 zf/046 zf/019 zf/092 zf/065 zf/038 zf/011 zg/054 zg/027 zg/000 zg/073 zg/046 zg/019 zg/092 zg/065 zg/038 zg/011 zh/054 zh/027 zh/000 zh/073 zh/046 zh/019 zh/092 zh/065 zh/038 zh/011 zi/054 zi/027 zi/000 zi/073 zi/046 zi/019 zi/092 zi/065 zi/038 zi/011 zj/054 zj/027 zj/000 zj/073 zj/046 zj/019 zj/092 zj/065 zj/038 zj/011 zk/054 zk/027 zk/000 zk/073 zk/046 zk/019 zk/092 zk/065 zk/038 zk/011 zl/054 zl/027 zl/000 zl/073 zl/046 zl/019 zl/092 zl/065 zl/038 zl/011 zm/054 zm/027 zm/000 zm/073 zm/046 zm/019 zm/092 zm/065 zm/038 zm/011 zn/054 zn/027 zn/000 zn/073 zn/046 zn/019 zn/092 zn/065 zn/038 zn/011 zo/054 zo/027 zo/000 zo/073 zo/046 zo/019 zo/092 zo/065 zo/038 zo/011 zp/054 zp/027 zp/000 zp/073 zp/046 zp/019 zp/092 zp/065 zp/038 zp/011 zq/054 zq/027 zq/000 zq/073 zq/046 zq/019 zq/092 zq/065 zq/038 zq/011 zr/054 zr/027 zr/000 zr/073 zr/046 zr/019 zr/092 zr/065 zr/038 zr/011 zs/054 zs/027 zs/000 zs/073 zs/046 zs/019 zs/092 zs/065 zs/038 zs/011 zt/054 zt/027 zt/000 zt/073 zt/046 zt/019 zt/092 zt/065 zt/038 zt/011 zu/054 zu/027 zu/000 zu/073 zu/046 zu/019 zu/092 zu/065 zu/038 zu/011 zv/054 zv/027 zv/000 zv/073 zv/046 zv/019 zv/092 zv/065 zv/038 zv/011 zw/054 zw/027 zw/000 zw/073 zw/046 zw/019 zw/092 zw/065 zw/038 zw/011 zx/054 zx/027 zx/000 zx/073 zx/046 zx/019 zx/092 zx/065 zx/038 zx/011 zy/054 zy/027 zy/000 zy/073 zy/046 zy/019 zy/092 zy/065 zy/038 zy/011 zz/054 zz/027 zz/000 zz/073 zz/046 zz/019 zz/092 zz/065 zz/038 zz/011 zza/054 zza/027 zza/000 zza/073 zza/046 zza/019 zza/092 zza/065 zza/038 zza/011 zzb/054 zzb/027 zzb/000 zzb/073 zzb/046 zzb/019 zzb/092 zzb/065 zzb/038 zzb/011 zzc/054 zzc/027 zzc/000 zzc/073 zzc/046 zzc/019 zzc/092 zzc/065 zzc/038 zzc/011 zzd/054 zzd/027 zzd/000 zzd/073 zzd/046 zzd/019 zzd/092 zzd/065 zzd/038 zzd/011 zze/054 zze/027 zze/000 zze/073 zze/046 zze/019 zze/092 zze/065 zze/038 zze/011 zzf/054 zzf/027 zzf/000 zzf/073 zzf/046 zzf/019 zzf/092 zzf/065 zzf/038 zzf/011 zzg/054 zzg/027 zzg/000 zzg/073 zzg/046 zzg/019 zzg/092 zzg/065 zzg/038 zzg/011 zzh/054 zzh/027 zzh/000 zzh/073 zzh/046 zzh/019 zzh/092 zzh/065 zzh/038 zzh/011 a/084 a/057 a/030 a/003 a/076 a/049 b/084 b/057 b/030 b/003 b/076 b/049 c/084 c/057 c/030 c/003 c/076 c/049 d/084 d/057 d/030 d/003 d/076 d/049 e/084 e/057 e/030 e/003 e/076 e/049 f/084 f/057 f/030 f/003 f/076 f/049 g/084 g/057 g/030 g/003 g/076 g/049 h/084 h/057 h/030 h/003 h/076 h/049 i/084 i/057 i/030 i/003 i/076 i/049 j/084 j/057 j/030 j/003 j/076 j/049 k/084 k/057 k/030 k/003 k/076 k/049 l/084 l/057 l/030 l/003 l/076 l/049 m/084 m/057 m/030 m/003 m/076 m/049 n/084 n/057 n/030 n/003 n/076 n/049 o/084 o/057 o/030 o/003 o/076 o/049 p/084 p/057 p/030 p/003 p/076 p/049 q/084 q/057 q/030 q/003 q/076 q/049 r/084 r/057 r/030 r/003 r/076 r/049 s/084 s/057 s/030 s/003 s/076 s/049 t/084 t/057 t/030 t/003 t/076 t/049 u/084 u/057 u/030 u/003 u/076 u/049 v/084 v/057 v/030 v/003 v/076 v/049 w/084 w/057 w/030 w/003 w/076 w/049 x/084 x/057 x/030 x/003 x/076 x/049 y/084 y/057 y/030 y/003 y/076 y/049 z/084 z/057 z/030 z/003 z/076 z/049 za/084 za/057 za/030 za/003 za/076 za/049 zb/084 zb/057 zb/030 zb/003 zb/076 zb/049 zc/084 zc/057 zc/030 zc/003 zc/076 zc/049 zd/084 zd/057 zd/030 zd/003 zd/076 zd/049 ze/084 ze/057 ze/030 ze/003 ze/076 ze/049 zf/084 zf/057 zf/030 zf/003 zf/076 zf/049 zg/084 zg/057 zg/030 zg/003 zg/076 zg/049 zh/084 zh/057 zh/030 zh/003 zh/076 zh/049 zi/084 zi/057 zi/030 zi/003 zi/076 zi/049 zj/084 zj/057 zj/030 zj/003 zj/076 zj/049 zk/084 zk/057 zk/030 zk/003 zk/076 zk/049 zl/084 zl/057 zl/030 zl/003 zl/076 zl/049 zm/084 zm/057 zm/030 zm/003 zm/076 zm/049 zn/084 zn/057 zn/030 zn/003 zn/076 zn/049 zo/084 zo/057 zo/030 zo/003 zo/076 zo/049 zp/084 zp/057 zp/030 zp/003 zp/076 zp/049 zq/084 zq/057 zq/030 zq/003 zq/076 zq/049 zr/084 zr/057 zr/030 zr/003 zr/076 zr/049 zs/084 zs/057 zs/030 zs/003 zs/076 zs/049 zt/084 zt/057 zt/030 zt/003 zt/076 zt/049 zu/084 zu/057 zu/030 zu/003 zu/076 zu/049 zv/084 zv/057 zv/030 zv/003 zv/076 zv/049 zw/084 zw/057 zw/030 zw/003 zw/076 zw/049 zx/084 zx/057 zx/030 zx/003 zx/076 zx/049 zy/084 zy/057 zy/030 zy/003 zy/076 zy/049 zz/084 zz/057 zz/030 zz/003 zz/076 zz/049 zza/084 zza/057 zza/030 zza/003 zza/076 zza/049 zzb/084 zzb/057 zzb/030 zzb/003 zzb/076 zzb/049 zzc/084 zzc/057 zzc/030 zzc/003 zzc/076 zzc/049 zzd/084 zzd/057 zzd/030 zzd/003 zzd/076 zzd/049 zze/084 zze/057 zze/030 zze/003 zze/076 zze/049 zzf/084 zzf/057 zzf/030 zzf/003 zzf/076 zzf/049 zzg/084 zzg/057 zzg/030 zzg/003 zzg/076 zzg/049 zzh/084 zzh/057 zzh/030 zzh/003 zzh/076 zzh/049 a/022 a/095 a/068 a/041 a/014 a/087 a/060 a/033 a/006 a/079 b/022 b/095 b/068 b/041 b/014 b/087 b/060 b/033 b/006 b/079 c/022 c/095 c/068 c/041 c/014 c/087 c/060 c/033 c/006 c/079 d/022 d/095 d/068 d/041 d/014 d/087 d/060 d/033 d/006 d/079 e/022 e/095 e/068 e/041 e/014 e/087 e/060 e/033 e/006 e/079 f/022 f/095 f/068 f/041 f/014 f/087 f/060 f/033 f/006 f/079 g/022 g/095 g/068 g/041 g/014 g/087 g/060 g/033 g/006 g/079 h/022 h/095 h/068 h/041 h/014 h/087 h/060 h/033 h/006 h/079 i/022 i/095 i/068 i/041 i/014 i/087 i/060 i/033 i/006 i/079 j/022 j/095 j/068 j/041 j/014 j/087 j/060 j/033 j/006 j/079 k/022 k/095 k/068 k/041 k/014 k/087 k/060 k/033 k/006 k/079 l/022 l/095 l/068 l/041 l/014 l/087 l/060 l/033 l/006 l/079 m/022 m/095 m/068 m/041 m/014 m/087 m/060 m/033 m/006 m/079 n/022 n/095 n/068 n/041 n/014 n/087 n/060 n/033 n/006 n/079 o/022 o/095 o/068 o/041 o/014 o/087 o/060 o/033 o/006 o/079 p/022 p/095 p/068 p/041 p/014 p/087 p/060 p/033 p/006 p/079 q/022 q/095 q/068 q/041 q/014 q/087 q/060 q/033 q/006 q/079 r/022 r/095 r/068 r/041 r/014 r/087 r/060 r/033 r/006 r/079 s/022 s/095 s/068 s/041 s/014 s/087 s/060 s/033 s/006 s/079 t/022 t/095 t/068 t/041 t/014 t/087 t/060 t/033 t/006 t/079 u/022 u/095 u/068 u/041 u/014 u/087 u/060 u/033 u/006 u/079 v/022 v/095 v/068 v/041 v/014 v/087 v/060 v/033 v/006 v/079 w/022 w/095 w/068 w/041 w/014 w/087 w/060 w/033 w/006 w/079 x/022 x/095 x/068 x/041 x/014 x/087 x/060 x/033 x/006 x/079 y/022 y/095 y/068 y/041 y/014 y/087 y/060 y/033 y/006 y/079 z/022 z/095 z/068 z/041 z/014 z/087 z/060 z/033 z/006 z/079 za/022 za/095 za/068 za/041 za/014 za/087 za/060 za/033 za/006 za/079 zb/022 zb/095 zb/068 zb/041 zb/014 zb/087 zb/060 zb/033 zb/006 zb/079 zc/022 zc/095 zc/068 zc/041 zc/014 zc/087 zc/060 zc/033 zc/006 zc/079 zd/022 zd/095 zd/068 zd/041 zd/014 zd/087 zd/060 zd/033 zd/006 zd/079 ze/022 ze/095 ze/068 ze/041 ze/014 ze/087 ze/060 ze/033 ze/006 ze/079 zf/022 zf/095 zf/068 zf/041 zf/014 zf/087 zf/060 zf/033 zf/006 zf/079 zg/022 zg/095 zg/068 zg/041 zg/014 zg/087 zg/060 zg/033 zg/006 zg/079 zh/022 zh/095 zh/068 zh/041 zh/014 zh/087 zh/060 zh/033 zh/006 zh/079 zi/022 zi/095 zi/068 zi/041 zi/014 zi/087 zi/060 zi/033 zi/006 zi/079 zj/022 zj/095 zj/068 zj/041 zj/014 zj/087 zj/060 zj/033 zj/006 zj/079 zk/022 zk/095 zk/068 zk/041 zk/014 zk/087 zk/060 zk/033 zk/006 zk/079 zl/022 zl/095 zl/068 zl/041 zl/014 zl/087 zl/060 zl/033 zl/006 zl/079 zm/022 zm/095 zm/068 zm/041 zm/014 zm/087 zm/060 zm/033 zm/006 zm/079 zn/022 zn/095 zn/068 zn/041 zn/014 zn/087 zn/060 zn/033 zn/006 zn/079 zo/022 zo/095 zo/068 zo/041 zo/014 zo/087 zo/060 zo/033 zo/006 zo/079 zp/022 zp/095 zp/068 zp/041 zp/014 zp/087 zp/060 zp/033 zp/006 zp/079 zq/022 zq/095 zq/068 zq/041 zq/014 zq/087 zq/060 zq/033 zq/006 zq/079 zr/022 zr/095 zr/068 zr/041 zr/014 zr/087 zr/060 zr/033 zr/006 zr/079 zs/022 zs/095 zs/068 zs/041 zs/014 zs/087 zs/060 zs/033 zs/006 zs/079 zt/022 zt/095 zt/068 zt/041 zt/014 zt/087 zt/060 zt/033 zt/006 zt/079 zu/022 zu/095 zu/068 zu/041 zu/014 zu/087 zu/060 zu/033 zu/006 zu/079 zv/022 zv/095 zv/068 zv/041 zv/014 zv/087 zv/060 zv/033 zv/006 zv/079 zw/022 zw/095 zw/068 zw/041 zw/014 zw/087 zw/060 zw/033 zw/006 zw/079 zx/022 zx/095 zx/068 zx/041 zx/014 zx/087 zx/060 zx/033 zx/006 zx/079 zy/022 zy/095 zy/068 zy/041 zy/014 zy/087 zy/060 zy/033 zy/006 zy/079 zz/022 zz/095 zz/068 zz/041 zz/014 zz/087 zz/060 zz/033 zz/006 zz/079 zza/022 zza/095 zza/068 zza/041 zza/014 zza/087 zza/060 zza/033 zza/006 zza/079 zzb/022 zzb/095 zzb/068 zzb/041 zzb/014 zzb/087 zzb/060 zzb/033 zzb/006 zzb/079 zzc/022 zzc/095 zzc/068 zzc/041 zzc/014 zzc/087 zzc/060 zzc/033 zzc/006 zzc/079 zzd/022 zzd/095 zzd/068 zzd/041 zzd/014 zzd/087 zzd/060 zzd/033 zzd/006 zzd/079 zze/022 zze/095 zze/068 zze/041 zze/014 zze/087 zze/060 zze/033 zze/006 zze/079 zzf/022 zzf/095 zzf/068 zzf/041 zzf/014 zzf/087 zzf/060 zzf/033 zzf/006 zzf/079 zzg/022 zzg/095 zzg/068 zzg/041 zzg/014 zzg/087 zzg/060 zzg/033 zzg/006 zzg/079 zzh/022 zzh/095 zzh/068 zzh/041 zzh/014 zzh/087 zzh/060 zzh/033 zzh/006 zzh/079 a/052 a/025 a/098 a/071 a/044 a/017 b/052 b/025 b/098 b/071 b/044 b/017 c/052 c/025 c/098 c/071 c/044 c/017 d/052 d/025 d/098 d/071 d/044 d/017 e/052 e/025 e/098 e/071 e/044 e/017 f/052 f/025 f/098 f/071 f/044 f/017 g/052 g/025 g/098 g/071 g/044 g/017 h/052 h/025 h/098 h/071 h/044 h/017 i/052 i/025 i/098 i/071 i/044 i/017 j/052 j/025 j/098 j/071 j/044 j/017 k/052 k/025 k/098 k/071 k/044 k/017 l/052 l/025 l/098 l/071 l/044 l/017 m/052 m/025 m/098 m/071 m/044 m/017 n/052 n/025 n/098 n/071 n/044 n/017 o/052 o/025 o/098 o/071 o/044 o/017 p/052 p/025 p/098 p/071 p/044 p/017 q/052 q/025 q/098 q/071 q/044 q/017 r/052 r/025 r/098 r/071 r/044 r/017 s/052 s/025 s/098 s/071 s/044 s/017 t/052 t/025 t/098 t/071 t/044 t/017 u/052 u/025 u/098 u/071 u/044 u/017 v/052 v/025 v/098 v/071 v/044 v/017 w/052 w/025 w/098 w/071 w/044 w/017 x/052 x/025 x/098 x/071 x/044 x/017 y/052 y/025 y/098 y/071 y/044 y/017 z/052 z/025 z/098 z/071 z/044 z/017 za/052 za/025 za/098 za/071 za/044 za/017 zb/052 zb/025 zb/098 zb/071 zb/044 zb/017 zc/052 zc/025 zc/098 zc/071 zc/044 zc/017 zd/052 zd/025 zd/098 zd/071 zd/044 zd/017 ze/052 ze/025 ze/098 ze/071 ze/044 ze/017 zf/052 zf/025 zf/098 zf/071 zf/044 zf/017 zg/052 zg/025 zg/098 zg/071 zg/044 zg/017 zh/052 zh/025 zh/098 zh/071 zh/044 zh/017 zi/052 zi/025 zi/098 zi/071 zi/044 zi/017 zj/052 zj/025 zj/098 zj/071 zj/044 zj/017 zk/052 zk/025 zk/098 zk/071 zk/044 zk/017 zl/052 zl/025 zl/098 zl/071 zl/044 zl/017 zm/052 zm/025 zm/098 zm/071 zm/044 zm/017 zn/052 zn/025 zn/098 zn/071 zn/044 zn/017 zo/052 zo/025 zo/098 zo/071 zo/044 zo/017 zp/052 zp/025 zp/098 zp/071 zp/044 zp/017 zq/052 zq/025 zq/098 zq/071 zq/044 zq/017 zr/052 zr/025 zr/098 zr/071 zr/044 zr/017 zs/052 zs/025 zs/098 zs/071 zs/044 zs/017 zt/052 zt/025 zt/098 zt/071 zt/044 zt/017 zu/052 zu/025 zu/098 zu/071 zu/044 zu/017 zv/052 zv/025 zv/098 zv/071 zv/044 zv/017 zw/052 zw/025 zw/098 zw/071 zw/044 zw/017 zx/052 zx/025 zx/098 zx/071 zx/044 zx/017 zy/052 zy/025 zy/098 zy/071 zy/044 zy/017 zz/052 zz/025 zz/098 zz/071 zz/044 zz/017 zza/052 zza/025 zza/098 zza/071 zza/044 zza/017 zzb/052 zzb/025 zzb/098 zzb/071 zzb/044 zzb/017 zzc/052 zzc/025 zzc/098 zzc/071 zzc/044 zzc/017 zzd/052 zzd/025 zzd/098 zzd/071 zzd/044 zzd/017 zze/052 zze/025 zze/098 zze/071 zze/044 zze/017 zzf/052 zzf/025 zzf/098 zzf/071 zzf/044 zzf/017 zzg/052 zzg/025 zzg/098 zzg/071 zzg/044 zzg/017 zzh/052 zzh/025 zzh/098 zzh/071 zzh/044 zzh/017 a/090 a/063 a/036 a/009 a/082 a/055 a/028 a/001 a/074 a/047 b/090 b/063 b/036 b/009 b/082 b/055 b/028 b/001 b/074 b/047 c/090 c/063 c/036 c/009 c/082 c/055 c/028 c/001 c/074 c/047 d/090 d/063 d/036 d/009 d/082 d/055 d/028 d/001 d/074 d/047 e/090 e/063 e/036 e/009 e/082 e/055 e/028 e/001 e/074 e/047 f/090 f/063 f/036 f/009 f/082 f/055 f/028 f/001 f/074 f/047 g/090 g/063 g/036 g/009 g/082 g/055 g/028 g/001 g/074 g/047 h/090 h/063 h/036 h/009 h/082 h/055 h/028 h/001 h/074 h/047 i/090 i/063 i/036 i/009 i/082 i/055 i/028 i/001 i/074 i/047 j/090 j/063 j/036 j/009 j/082 j/055 j/028 j/001 j/074 j/047 k/090 k/063 k/036 k/009 k/082 k/055 k/028 k/001 k/074 k/047 l/090 l/063 l/036 l/009 l/082 l/055 l/028 l/001 l/074 l/047 m/090 m/063 m/036 m/009 m/082 m/055 m/028 m/001 m/074 m/047 n/090 n/063 n/036 n/009 n/082 n/055 n/028 n/001 n/074 n/047 o/090 o/063 o/036 o/009 o/082 o/055 o/028 o/001 o/074 o/047 p/090 p/063 p/036 p/009 p/082 p/055 p/028 p/001 p/074 p/047 q/090 q/063 q/036 q/009 q/082 q/055 q/028 q/001 q/074 q/047 r/090 r/063 r/036 r/009 r/082 r/055 r/028 r/001 r/074 r/047 s/090 s/063 s/036 s/009 s/082 s/055 s/028 s/001 s/074 s/047 t/090 t/063 t/036 t/009 t/082 t/055 t/028 t/001 t/074 t/047 u/090 u/063 u/036 u/009 u/082 u/055 u/028 u/001 u/074 u/047 v/090 v/063 v/036 v/009 v/082 v/055 v/028 v/001 v/074 v/047 w/090 w/063 w/036 w/009 w/082 w/055 w/028 w/001 w/074 w/047 x/090 x/063 x/036 x/009 x/082 x/055 x/028 x/001 x/074 x/047 y/090 y/063 y/036 y/009 y/082 y/055 y/028 y/001 y/074 y/047 z/090 z/063 z/036 z/009 z/082 z/055 z/028 z/001 z/074 z/047 za/090 za/063 za/036 za/009 za/082 za/055 za/028 za/001 za/074 za/047 zb/090 zb/063 zb/036 zb/009 zb/082 zb/055 zb/028 zb/001 zb/074 zb/047 zc/090 zc/063 zc/036 zc/009 zc/082 zc/055 zc/028 zc/001 zc/074 zc/047 zd/090 zd/063 zd/036 zd/009 zd/082 zd/055 zd/028 zd/001 zd/074 zd/047 ze/090 ze/063 ze/036 ze/009 ze/082 ze/055 ze/028 ze/001 ze/074 ze/047 zf/090 zf/063 zf/036 zf/009 zf/082 zf/055 zf/028 zf/001 zf/074 zf/047 zg/090 zg/063 zg/036 zg/009 zg/082 zg/055 zg/028 zg/001 zg/074 zg/047 zh/090 zh/063 zh/036 zh/009 zh/082 zh/055 zh/028 zh/001 zh/074 zh/047 zi/090 zi/063 zi/036 zi/009 zi/082 zi/055 zi/028 zi/001 zi/074 zi/047 zj/090 zj/063 zj/036 zj/009 zj/082 zj/055 zj/028 zj/001 zj/074 zj/047 zk/090 zk/063 zk/036 zk/009 zk/082 zk/055 zk/028 zk/001 zk/074 zk/047 zl/090 zl/063 zl/036 zl/009 zl/082 zl/055 zl/028 zl/001 zl/074 zl/047 zm/090 zm/063 zm/036 zm/009 zm/082 zm/055 zm/028 zm/001 zm/074 zm/047 zn/090 zn/063 zn/036 zn/009 zn/082 zn/055 zn/028 zn/001 zn/074 zn/047 zo/090 zo/063 zo/036 zo/009 zo/082 zo/055 zo/028 zo/001 zo/074 zo/047 zp/090 zp/063 zp/036 zp/009 zp/082 zp/055 zp/028 zp/001 zp/074 zp/047 zq/090 zq/063 zq/036 zq/009 zq/082 zq/055 zq/028 zq/001 zq/074 zq/047 zr/090 zr/063 zr/036 zr/009 zr/082 zr/055 zr/028 zr/001 zr/074 zr/047 zs/090 zs/063 zs/036 zs/009 zs/082 zs/055 zs/028 zs/001 zs/074 zs/047 zt/090 zt/063 zt/036 zt/009 zt/082 zt/055 zt/028 zt/001 zt/074 zt/047 zu/090 zu/063 zu/036 zu/009 zu/082 zu/055 zu/028 zu/001 zu/074 zu/047 zv/090 zv/063 zv/036 zv/009 zv/082 zv/055 zv/028 zv/001 zv/074 zv/047 zw/090 zw/063 zw/036 zw/009 zw/082 zw/055 zw/028 zw/001 zw/074 zw/047 zx/090 zx/063 zx/036 zx/009 zx/082 zx/055 zx/028 zx/001 zx/074 zx/047 zy/090 zy/063 zy/036 zy/009 zy/082 zy/055 zy/028 zy/001 zy/074 zy/047 zz/090 zz/063 zz/036 zz/009 zz/082 zz/055 zz/028 zz/001 zz/074 zz/047 zza/090 zza/063 zza/036 zza/009 zza/082 zza/055 zza/028 zza/001 zza/074 zza/047 zzb/090 zzb/063 zzb/036 zzb/009 zzb/082 zzb/055 zzb/028 zzb/001 zzb/074 zzb/047 zzc/090 zzc/063 zzc/036 zzc/009 zzc/082 zzc/055 zzc/028 zzc/001 zzc/074 zzc/047 zzd/090 zzd/063 zzd/036 zzd/009 zzd/082 zzd/055 zzd/028 zzd/001 zzd/074 zzd/047 zze/090 zze/063 zze/036 zze/009 zze/082 zze/055 zze/028 zze/001 zze/074 zze/047 zzf/090 zzf/063 zzf/036 zzf/009 zzf/082 zzf/055 zzf/028 zzf/001 zzf/074 zzf/047 zzg/090 zzg/063 zzg/036 zzg/009 zzg/082 zzg/055 zzg/028 zzg/001 zzg/074 zzg/047 zzh/090 zzh/063 zzh/036 zzh/009 zzh/082 zzh/055 zzh/028 zzh/001 zzh/074 zzh/047 a/020 a/093 a/066 a/039 a/012 a/085 b/020 b/093 b/066 b/039 b/012 b/085 c/020 c/093 c/066 c/039 c/012 c/085 d/020 d/093 d/066 d/039 d/012 d/085 e/020 e/093 e/066 e/039 e/012 e/085 f/020 f/093 f/066 f/039 f/012 f/085 g/020 g/093 g/066 g/039 g/012 g/085 h/020 h/093 h/066 h/039 h/012 h/085 i/020 i/093 i/066 i/039 i/012 i/085 j/020 j/093 j/066 j/039 j/012 j/085 k/020 k/093 k/066 k/039 k/012 k/085 l/020 l/093 l/066 l/039 l/012 l/085 m/020 m/093 m/066 m/039 m/012 m/085 n/020 n/093 n/066 n/039 n/012 n/085 o/020 o/093 o/066 o/039 o/012 o/085 p/020 p/093 p/066 p/039 p/012 p/085 q/020 q/093 q/066 q/039 q/012 q/085 r/020 r/093 r/066 r/039 r/012 r/085 s/020 s/093 s/066 s/039 s/012 s/085 t/020 t/093 t/066 t/039 t/012 t/085 u/020 u/093 u/066 u/039 u/012 u/085 v/020 v/093 v/066 v/039 v/012 v/085 w/020 w/093 w/066 w/039 w/012 w/085 x/020 x/093 x/066 x/039 x/012 x/085 y/020 y/093 y/066 y/039 y/012 y/085 z/020 z/093 z/066 z/039 z/012 z/085 za/020 za/093 za/066 za/039 za/012 za/085 zb/020 zb/093 zb/066 zb/039 zb/012 zb/085 zc/020 zc/093 zc/066 zc/039 zc/012 zc/085 zd/020 zd/093 zd/066 zd/039 zd/012 zd/085 ze/020 ze/093 ze/066 ze/039 ze/012 ze/085 zf/020 zf/093 zf/066 zf/039 zf/012 zf/085 zg/020 zg/093 zg/066 zg/039 zg/012 zg/085 zh/020 zh/093 zh/066 zh/039 zh/012 zh/085 zi/020 zi/093 zi/066 zi/039 zi/012 zi/085 zj/020 zj/093 zj/066 zj/039 zj/012 zj/085 zk/020 zk/093 zk/066 zk/039 zk/012 zk/085 zl/020 zl/093 zl/066 zl/039 zl/012 zl/085 zm/020 zm/093 zm/066 zm/039 zm/012 zm/085 zn/020 zn/093 zn/066 zn/039 zn/012 zn/085 zo/020 zo/093 zo/066 zo/039 zo/012 zo/085 zp/020 zp/093 zp/066 zp/039 zp/012 zp/085 zq/020 zq/093 zq/066 zq/039 zq/012 zq/085 zr/020 zr/093 zr/066 zr/039 zr/012 zr/085 zs/020 zs/093 zs/066 zs/039 zs/012 zs/085 zt/020 zt/093 zt/066 zt/039 zt/012 zt/085 zu/020 zu/093 zu/066 zu/039 zu/012 zu/085 zv/020 zv/093 zv/066 zv/039 zv/012 zv/085 zw/020 zw/093 zw/066 zw/039 zw/012 zw/085 zx/020 zx/093 zx/066 zx/039 zx/012 zx/085 zy/020 zy/093 zy/066 zy/039 zy/012 zy/085 zz/020 zz/093 zz/066 zz/039 zz/012 zz/085 zza/020 zza/093 zza/066 zza/039 zza/012 zza/085 zzb/020 zzb/093 zzb/066 zzb/039 zzb/012 zzb/085 zzc/020 zzc/093 zzc/066 zzc/039 zzc/012 zzc/085 zzd/020 zzd/093 zzd/066 zzd/039 zzd/012 zzd/085 zze/020 zze/093 zze/066 zze/039 zze/012 zze/085 zzf/020 zzf/093 zzf/066 zzf/039 zzf/012 zzf/085 zzg/020 zzg/093 zzg/066 zzg/039 zzg/012 zzg/085 zzh/020 zzh/093 zzh/066 zzh/039 zzh/012 zzh/085 a/058 a/031 a/004 a/077 b/058 b/031 b/004 b/077 c/058 c/031 c/004 c/077 d/058 d/031 d/004 d/077 e/058 e/031 e/004 e/077 f/058 f/031 f/004 f/077 g/058 g/031 g/004 g/077 h/058 h/031 h/004 h/077 i/058 i/031 i/004 i/077 j/058 j/031 j/004 j/077 k/058 k/031 k/004 k/077 l/058 l/031 l/004 l/077 m/058 m/031 m/004 m/077 n/058 n/031 n/004 n/077 o/058 o/031 o/004 o/077 p/058 p/031 p/004 p/077 q/058 q/031 q/004 q/077 r/058 r/031 r/004 r/077 s/058 s/031 s/004 s/077 t/058 t/031 t/004 t/077 u/058 u/031 u/004 u/077 v/058 v/031 v/004 v/077 w/058 w/031 w/004 w/077 x/058 x/031 x/004 x/077 y/058 y/031 y/004 y/077 z/058 z/031 z/004 z/077 za/058 za/031 za/004 za/077 zb/058 zb/031 zb/004 zb/077 zc/058 zc/031 zc/004 zc/077 zd/058 zd/031 zd/004 zd/077 ze/058 ze/031 ze/004 ze/077 zf/058 zf/031 zf/004 zf/077 zg/058 zg/031 zg/004 zg/077 zh/058 zh/031 zh/004 zh/077 zi/058 zi/031 zi/004 zi/077 zj/058 zj/031 zj/004 zj/077 zk/058 zk/031 zk/004 zk/077 zl/058 zl/031 zl/004 zl/077 zm/058 zm/031 zm/004 zm/077 zn/058 zn/031 zn/004 zn/077 zo/058 zo/031 zo/004 zo/077 zp/058 zp/031 zp/004 zp/077 zq/058 zq/031 zq/004 zq/077 zr/058 zr/031 zr/004 zr/077 zs/058 zs/031 zs/004 zs/077 zt/058 zt/031 zt/004 zt/077 zu/058 zu/031 zu/004 zu/077 zv/058 zv/031 zv/004 zv/077 zw/058 zw/031 zw/004 zw/077 zx/058 zx/031 zx/004 zx/077 zy/058 zy/031 zy/004 zy/077 zz/058 zz/031 zz/004 zz/077 zza/058 zza/031 zza/004 zza/077 zzb/058 zzb/031 zzb/004 zzb/077 zzc/058 zzc/031 zzc/004 zzc/077 zzd/058 zzd/031 zzd/004 zzd/077 zze/058 zze/031 zze/004 zze/077 zzf/058 zzf/031 zzf/004 zzf/077 zzg/058 zzg/031 zzg/004 zzg/077 zzh/058 zzh/031 zzh/004 zzh/077
  bookmarks:
    - row_index: 0
      token: BFxmB5cPPg3sffJnZHr1jO-8wowHIji9AGC44SWKmNALOt5Wf0u9aTNxN1Z9_q_YARcQil_d27Qe6kDabpxyWTFxgu-h9G3HLjW1lEAj86jyKbA1yAFJ1HkezX8wYcOiIViWDwd9x2uaWmALSvDVG01rUoQcVjTn4Yctf5ESKzONQ5ZPrPreMRuhM40pextGGNfCD5DeHEkS2BJ-UAGZ_V5DtEOXEVNtqc5sf5KA1wVVB2BIdeWAEanSRytaVW_JZ_eOCuvUQgWZ4ba_Vv1dXKnRrsK3j-EDXYrbwCtQvnPn_8gPXFeQnVK-RLVjI2YapLi48d8o_XF4O7dNC4jTt5PN4rR7OjVPualJJTSqBgQmYx3BPZ1LHHDY5t6iP1iIDo-Kp7aJfBRCQyJBuaX5Gk6JOS_--Nc7Wi4GAK_MNWohhB51gQ5LBbCcAibKXg_393XqKCKudoyMlBcFxGK1fmnZ3XGt96IF5SU2-qNbkFXA0ND8z_TJEiOah9i0Zrjzvx2ICPoKBB_KgPpX3zkdHMCmfABAqdoPCplQgx3jskXXbuqroLsVNIYfHSeKbGExUMzvRY0hFyuvwNc1d4hF2V2pNxDPV8tOd_am-cVQWEDHea5BqxH2coP5ZOy2SuGphqQO6kf9NdeBVyNlopUXcjwyk2Yjjsz3Dpner66VLwHtmA583BiFGX7uWdeDKeNavFBQ9igTXi9n8DR3_VB21nQ1lbzsmPPpRrDxhOoY43pibebNAVFlDF2G2tZQPo21tKyOzytuv_EYzboQ1bq-4KC26s4D2S47p52KQdzLQY0nRhN_7uhF20Jk1llo23-F4bGqJWzY9u6PfROLyvJORpfDEb3lH2rqVNE_xw3-wjR_2vdrOvfSq0g4frv_Hfl4X0z0f7ZWnAPcRZaXpfAulW3DCP4mAimU3HVdkT770DF3vl_VlL9r83WvNlRCCAOjmlDp2TdVUwWFSPHYDm9Wf_unN0trbWUKHwOPKazqUF8IP3vYSbQ9UmEV5ogefCyG5eyBnln6xOmpAyH-PVHb1xeyeuMnn2ee7lOsYC8x_Dx8lrwULVoYLRWwogIn2q8krMZ0M-q-NZclEJhwE4CosINQCwcdWiOk1p9HtG-lraj99Ei7Z8JFrBd754G7eOWC5tWMy8e6lGVr6mKlk0KpKUL-DcjWDr93nopuYb5sASTcKUZzPOuwaS12hRdbJ_KYz7j-pQBVO1apcmS0qUvZCW33xdb3ypCQFd4j1bpkfcK5bKpuZk6Jls5hRgTLedNDabLE4dXbXyrpAmOTJUSIliw7QDgITt6s_6RkMGBY0cF2wHYaxJRHxGvb3nEkbP1QSfKAr309liMwha0ynHm2OxMXQKDnXW2RZrSPpq5e8I1Wt3i_swDsWT9XUwcZqaqL9f0d68I4ZuHY2U705VCu2AoFf2xtsq_ij2M_xYAuRNTIohsEBYngLo3MZcVJ-OUL6SWf_pKg39-QsrB8DP1qqCb6wjFNhJS_OnQ1e5dabT4yxfw0U8BhRYqJFwc-bpxi6pyDYe1pg3dfrfElpHV2w9tvTUqUilIvw3vggP-i6BWrKzG-XqxKy8eT3CC7EPsab5pThOI3avSSUn5vTewwqKsIwFVoI89zN_cvOM7jHZw0KJADssMKmiY0-XsN9HXDgYD2LX9YtPCaD5OshiNo5O9nohaj7lYB2BEFYsGYJBpC1FMTwio
    - row_index: 200
      token: BFxmDSs1GN1IDggy1jPFD8mQq-dOKGIFsl4FP3Yo-MbGZXd3JekBvVoOLu01kl8Iydi5GiYXy5UOShXPd2M6C5p4yIWgV7sBom0yP7EdVbKt2WvdgwOsFyQ8SxJoP-852B4AHOhhwvrcvd8ByqKbqYCEo9MZr1djQAQfNu23Kwo68Hs1VZrAUz1FKy5Olc2fhnJpzaSJqGxE-Ze3gE9UXgs3XPFU2npbM9s5EKdu3C5jR9E4YmLbAl51HZfdXbwQAvN3fHavCo2k45FCAvi4zfIrLbcKdnR50f-AXXLK9w_nmdv298nrcfu7er3ZGm4x3XQ8BbYdepuq52YWB5pwQw5k4JY_aeeyThJctMkQaMDEjCfEJNXiw8q92_Fwkq2cjDDRfEHRLwAC1YCHMQ-r_ZNiYrUmdhbBsodDPvFc5rj9_ImjHxBsxQSw0gkcbxsuEXJFIvfxJR6QgxF94lPZ0RY_aOl56rt2lh9KkO-dC1ENbI4AFnIrLNRO7IPJqY7KHV7msFm1G8j_MoiHEtczFSNWFrweez-6kLSyDzE62hWBc8XuP_WWOefx-HQyIvIFhnsS46sNw5ilxLpF6gc6cn2mZAx6RQAUDYDWNmXBU11ECsLSbqEgw7mhj3Nlb-Rm3TDuakD1e1bjbnCydQYolp8S4zgyAis-eeQFG7arX8pjjP5Gp93L9kPPzxnhkZ2fS6XkIdfK48Ir-1SQfoOmTFtw5i2iHyLTnnJtUHzYjvbAdbzLpNmzoeFPqZTiEUmhWqx5QQbE9uMQtbUoYHaiS5-bJibM0YMc4_wdJ5crg7RG9H4KyyRbWEhkSCxA_O8fXTjpVfdTbY2gDO66BjAo11dy1pHmxCJtxqzVGCLngN2BxYIZHXUVX9xsTJ0_yjL4i9Cjaf4PiMuzYQaTf-1w1ZKazcILE0X5Y8n7T50eANma68x1HcVxS8N4EJnD4-NZ4Gx3ZLTcxY0-l2f3K-ZUy25OSuPy_Ww60DMpgwkJQ_FLewQERXtjW5ZAQp0FmFOEnyhppavqsI3GvMso0DCMrYeem9ew1kch3Hp-IEAy4dewnAEaVbLDVBJy6eCJ9DYC7Wz4uX2XlCXHQ_U9feRtrPd71xsHWf4zDZSZO0_EsDtsuVUaNX1Rh6iUmTwZsZemIa3z0wLg0pHYnYtlNi6YKRB79jaLbU9Gk5FpRv4Ss_oyINDXf7jir1AjupP_mbCkUIWOKVtvYms37hYOq8wqjuY0TG4wo1dbo_E5sx-1wuu1FsbSpmaxYyjPUgCj5cjNSinXEWSmCmWm3v-JlzqqSxI67ibxKOX9wA7CZLt_ZUZgovwFp375QvtWF_y2dERTxlKDdKdCDKMQCZrfWRH_eie2EYhuWnuBycRaP_Se4RwosjqpufjNCtVEDPfCkJrneW9PtSsq58WMjBldmUnf3j5H9KYNTelRsz4hReyPuW1PdDegBv1bS0ycS3tAMOJ12ursQ1GiP-wE0vgpNdfBnlvKoOlGEP8fFqBrZrium_b559f1gbq0KRakoB5X_66TMVMtf0lz-eMqQ9-LqreYd_yPo8ZiaW0EWJZmuRuPqNroBaFM4SSbzHXgFdpCm-Av4nK6
    - row_index: 2000
      token: BFxm6e2tyEcBhE4GmgFRfuC8n2RGjPgwqvSZPTN3yJ-asnTYcrdXctrNnm1Hnp_0ApXEeQN0Q9hF5qxZ46-m5zDQWwWeReQt7TPwsw-bddl1PEpte016ykYko_t5X9zmOREMouBMixN12B7vYJ1Eb6ZfBDZweruIhiaQOSfPc45h_5l4VEq-tLXfaG8P_4R3cq8_qwkbd8_w16D4xxayq8g_6a0mYoOqlq53eAO6sQKFDn3n8olY-cZsjq2Mhrft36oXg8lOH3Lmj5fKrIdfT8P_VM16ive7iaJFCxghTp-0LTNeBUahD_dKp9axFFpxSZZ_CDaNeBOuNff2_i8nAet0OSSSJdQpgeW6Zs-dJtW1A-qcLsw_oilMNB5SP9HHIhxlmxKqIOgxpwsJsc4fekMFpuHMEO0LtYBJuryrugyI3FWQ7sJpkybMe7FG3VtGGMWQ4eOAmTnmLvFetnGxhQPfinmWWPpYkOwjUUG6PrwodeF7GxAl-YKwiuyFuKN679Z5SxkVl7IMHVcxN53PAk4amM_cQYxKtMHukMoo2UmBWKOpROjb11HfZDNFgYBqFwsmKRU0Ll1lQvFMHKbFstmkoyW0hnFliozVeZEsCsl6QoFDfcyHTWz5333WHvtbSe-q0_WIDzeO5_2g9Dx149uXF2uFMf2RH5NLXbfKSLHPbcdLt-LF1ePVH3Ey-vsC6DMxBFa7O7WcG9hjAPJiNpiKjrEsqJrVGMe0IEruzosAXAwTMe9OszQgHHRc28Cf1ufJi4rabIsIoHzJztI_BlvgsNfHV6LbnDtgsbYB9pE3WtN8o5JVBV0E6bU13WrlM0Q9T284uqBawhZU3UMaiEoJwgPldVza3rxB-lBWKjl337Us7na9TsYopXy0r_UphxyB6h6FB0O_HUD576ME-PTTL-yvBzIv1L-aL9j_PPbXTX_9zBv4C5KQ3ZhVJXLDG98L7Odktl3Kt9wi48eVTzS4pi5NoK6HsWBGmJjAdE9qp-0efAc162kznA47igXcRS_d344apSqW5mFLgekzE_gthrhZUUHi1GRYzh33URRjcmSiGXu22vyvG5SwtlYb1XcCH4RBeKYH0czc5G2fhhfaQC91ERkoYjFqbZIDaJRA9jihGgilBaUiMYoIZRchD_KTobnOL-UqtMxiTRNKKimDFyQRTUUsUDYSKyMYNJiCxuvg6C4YY2a8CCKsOu5zmONPuPefTCRh0q6Gi-au1exd7pYfGTuroOymOPLG65LHcs0-qyfvKzknPSGZDMMTT3dCOnoe0MOlPabJCkWzNkVmBtFRB1YrTK7uSgmzxKEVnKcIEulWlQ0RlGcwhtn1tQTRQNWHKAX4DZy6GY0Y-6M9vdcbNA2dITcQQy5_6WQQ9Pkf7jS3KopM7qbcUz5MVWUMb9tqymI8bknbHaUqf2vK01DV4jdBp0CPp0UTZ3_OGlWyTVpg38rgNph2_gKGVFTqOyrePWwLYFRLUuQc4qC6urq-CuRz1YbyYVWT4N9nH35GkRNlD6zLFrpNZ5PAMliPrLMq_MTk3kisTLiaz_V6YSxfa83dff1o7keNPqntJ6JiOxlsg2qG2Cc
  resumed_page_size: 1000
- name: full keyset
  sources:
    - entry: |-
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 50
        max_row_bytes: 2097174
        sortable: false
        keyed: true
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:37437
            traits: {custodian: 2}
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
      copy_count: 60
  rows: a/000 b/000 c/000 d/000 e/000 f/000 g/000 h/000 i/000 j/000 k/000 l/000 m/000 n/000 o/000 p/000 q/000 r/000 s/000 t/000 u/000 v/000 w/000 x/000 y/000 z/000 za/000 zb/000 zc/000 zd/000 ze/000 zf/000 zg/000 zh/000 zi/000 zj/000 zk/000 zl/000 zm/000 zn/000 zo/000 zp/000 zq/000 zr/000 zs/000 zt/000 zu/000 zv/000 zw/000 zx/000 zy/000 zz/000 zza/000 zzb/000 zzc/000 zzd/000 zze/000 zzf/000 zzg/000 zzh/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 b/001 b/002 b/003 b/004 b/005 b/006 b/007 b/008 b/009 b/010 b/011 b/012 b/013 b/014 b/015 c/001 c/002 c/003 c/004 c/005 c/006 c/007 c/008 c/009 c/010 c/011 c/012 c/013 c/014 c/015 d/001 d/002 d/003 d/004 d/005 d/006 d/007 d/008 d/009 d/010 d/011 d/012 d/013 d/014 d/015 e/001 e/002 e/003 e/004 e/005 e/006 e/007 e/008 e/009 e/010 e/011 e/012 e/013 e/014 e/015 f/001 f/002 f/003 f/004 f/005 f/006 f/007 f/008 f/009 f/010 f/011 f/012 f/013 f/014 f/015 g/001 g/002 g/003 g/004 g/005 g/006 g/007 g/008 g/009 g/010 g/011 g/012 g/013 g/014 g/015 h/001 h/002 h/003 h/004 h/005 h/006 h/007 h/008 h/009 h/010 h/011 h/012 h/013 h/014 h/015 i/001 i/002 i/003 i/004 i/005 i/006 i/007 i/008 i/009 i/010 i/011 i/012 i/013 i/014 i/015 j/001 j/002 j/003 j/004 j/005 j/006 j/007 j/008 j/009 j/010 j/011 j/012 j/013 j/014 j/015 k/001 k/002 k/003 k/004 k/005 k/006 k/007 k/008 k/009 k/010 k/011 k/012 k/013 k/014 k/015 l/001 l/002 l/003 l/004 l/005 l/006 l/007 l/008 l/009 l/010 l/011 l/012 l/013 l/014 l/015 m/001 m/002 m/003 m/004 m/005 m/006 m/007 m/008 m/009 m/010 m/011 m/012 m/013 m/014 m/015 n/001 n/002 n/003 n/004 n/005 n/006 n/007 n/008 n/009 n/010 n/011 n/012 n/013 n/014 n/015 o/001 o/002 o/003 o/004 o/005 o/006 o/007 o/008 o/009 o/010 o/011 o/012 o/013 o/014 o/015 p/001 p/002 p/003 p/004 p/005 p/006 p/007 p/008 p/009 p/010 p/011 p/012 p/013 p/014 p/015 q/001 q/002 q/003 q/004 q/005 q/006 q/007 q/008 q/009 q/010 q/011 q/012 q/013 q/014 q/015 r/001 r/002 r/003 r/004 r/005 r/006 r/007 r/008 r/009 r/010 r/011 r/012 r/013 r/014 r/015 s/001 s/002 s/003 s/004 s/005 s/006 s/007 s/008 s/009 s/010 s/011 s/012 s/013 s/014 s/015 t/001 t/002 t/003 t/004 t/005 t/006 t/007 t/008 t/009 t/010 t/011 t/012 t/013 t/014 t/015 u/001 u/002 u/003 u/004 u/005 u/006 u/007 u/008 u/009 u/010 u/011 u/012 u/013 u/014 u/015 v/001 v/002 v/003 v/004 v/005 v/006 v/007 v/008 v/009 v/010 v/011 v/012 v/013 v/014 v/015 w/001 w/002 w/003 w/004 w/005 w/006 w/007 w/008 w/009 w/010 w/011 w/012 w/013 w/014 w/015 x/001 x/002 x/003 x/004 x/005 x/006 x/007 x/008 x/009 x/010 x/011 x/012 x/013 x/014 x/015 y/001 y/002 y/003 y/004 y/005 y/006 y/007 y/008 y/009 y/010 y/011 y/012 y/013 y/014 y/015 z/001 z/002 z/003 z/004 z/005 z/006 z/007 z/008 z/009 z/010 z/011 z/012 z/013 z/014 z/015 za/001 za/002 za/003 za/004 za/005 za/006 za/007 za/008 za/009 za/010 za/011 za/012 za/013 za/014 za/015 zb/001 zb/002 zb/003 zb/004 zb/005 zb/006 zb/007 zb/008 zb/009 zb/010 zb/011 zb/012 zb/013 zb/014 zb/015 zc/001 zc/002 zc/003 zc/004 zc/005 zc/006 zc/007 zc/008 zc/009 zc/010 zc/011 zc/012 zc/013 zc/014 zc/015 zd/001 zd/002 zd/003 zd/004 zd/005 zd/006 zd/007 zd/008 zd/009 zd/010 zd/011 zd/012 zd/013 zd/014 zd/015 ze/001 ze/002 ze/003 ze/004 ze/005 ze/006 ze/007 ze/008 ze/009 ze/010 ze/011 ze/012 ze/013 ze/014 ze/015 zf/001 zf/002 zf/003 zf/004 zf/005 zf/006 zf/007 zf/008 zf/009 zf/010 zf/011 zf/012 zf/013 zf/014 zf/015 zg/001 zg/002 zg/003 zg/004 zg/005 zg/006 zg/007 zg/008 zg/009 zg/010 zg/011 zg/012 zg/013 zg/014 zg/015 zh/001 zh/002 zh/003 zh/004 zh/005 zh/006 zh/007 zh/008 zh/009 zh/010 zh/011 zh/012 zh/013 zh/014 zh/015 zi/001 zi/002 zi/003 zi/004 zi/005 zi/006 zi/007 zi/008 zi/009 zi/010 zi/011 zi/012 zi/013 zi/014 zi/015 zj/001 zj/002 zj/003 zj/004 zj/005 zj/006 zj/007 zj/008 zj/009 zj/010 zj/011 zj/012 zj/013 zj/014 zj/015 zk/001 zk/002 zk/003 zk/004 zk/005 zk/006 zk/007 zk/008 zk/009 zk/010 zk/011 zk/012 zk/013 zk/014 zk/015 zl/001 zl/002 zl/003 zl/004 zl/005 zl/006 zl/007 zl/008 zl/009 zl/010 zl/011 zl/012 zl/013 zl/014 zl/015 zm/001 zm/002 zm/003 zm/004 zm/005 zm/006 zm/007 zm/008 zm/009 zm/010 zm/011 zm/012 zm/013 zm/014 zm/015 zn/001 zn/002 zn/003 zn/004 zn/005 zn/006 zn/007 zn/008 zn/009 zn/010 zn/011 zn/012 zn/013 zn/014 zn/015 zo/001 zo/002 zo/003 zo/004 zo/005 zo/006 zo/007 zo/008 zo/009 zo/010 zo/011 zo/012 zo/013 zo/014 zo/015 zp/001 zp/002 zp/003 zp/004 zp/005 zp/006 zp/007 zp/008 zp/009 zp/010 zp/011 zp/012 zp/013 zp/014 zp/015 zq/001 zq/002 zq/003 zq/004 zq/005 zq/006 zq/007 zq/008 zq/009 zq/010 zq/011 zq/012 zq/013 zq/014 zq/015 zr/001 zr/002 zr/003 zr/004 zr/005 zr/006 zr/007 zr/008 zr/009 zr/010 zr/011 zr/012 zr/013 zr/014 zr/015 zs/001 zs/002 zs/003 zs/004 zs/005 zs/006 zs/007 zs/008 zs/009 zs/010 zs/011 zs/012 zs/013 zs/014 zs/015 zt/001 zt/002 zt/003 zt/004 zt/005 zt/006 zt/007 zt/008 zt/009 zt/010 zt/011 zt/012 zt/013 zt/014 zt/015 zu/001 zu/002 zu/003 zu/004 zu/005 zu/006 zu/007 zu/008 zu/009 zu/010 zu/011 zu/012 zu/013 zu/014 zu/015 zv/001 zv/002 zv/003 zv/004 zv/005 zv/006 zv/007 zv/008 zv/009 zv/010 zv/011 zv/012 zv/013 zv/014 zv/015 zw/001 zw/002 zw/003 zw/004 zw/005 zw/006 zw/007 zw/008 zw/009 zw/010 zw/011 zw/012 zw/013 zw/014 zw/015 zx/001 zx/002 zx/003 zx/004 zx/005 zx/006 zx/007 zx/008 zx/009 zx/010 zx/011 zx/012 zx/013 zx/014 zx/015 zy/001 zy/002 zy/003 zy/004 zy/005 zy/006 zy/007 zy/008 zy/009 zy/010 zy/011 zy/012 zy/013 zy/014 zy/015 zz/001 zz/002 zz/003 zz/004 zz/005 zz/006 zz/007 zz/008 zz/009 zz/010 zz/011 zz/012 zz/013 zz/014 zz/015 zza/001 zza/002 zza/003 zza/004 zza/005 zza/006 zza/007 zza/008 zza/009 zza/010 zza/011 zza/012 zza/013 zza/014 zza/015 zzb/001 zzb/002 zzb/003 zzb/004 zzb/005 zzb/006 zzb/007 zzb/008 zzb/009 zzb/010 zzb/011 zzb/012 zzb/013 zzb/014 zzb/015 zzc/001 zzc/002 zzc/003 zzc/004 zzc/005 zzc/006 zzc/007 zzc/008 zzc/009 zzc/010 zzc/011 zzc/012 zzc/013 zzc/014 zzc/015 zzd/001 zzd/002 zzd/003 zzd/004 zzd/005 zzd/006 zzd/007 zzd/008 zzd/009 zzd/010 zzd/011 zzd/012 zzd/013 zzd/014 zzd/015 zze/001 zze/002 zze/003 zze/004 zze/005 zze/006 zze/007 zze/008 zze/009 zze/010 zze/011 zze/012 zze/013 zze/014 zze/015 zzf/001 zzf/002 zzf/003 zzf/004 zzf/005 zzf/006 zzf/007 zzf/008 zzf/009 zzf/010 zzf/011 zzf/012 zzf/013 zzf/014 zzf/015 zzg/001 zzg/002 zzg/003 zzg/004 zzg/005 zzg/006 zzg/007 zzg/008 zzg/009 zzg/010 zzg/011 zzg/012 zzg/013 zzg/014 zzg/015 zzh/001 zzh/002 zzh/003 zzh/004 zzh/005 zzh/006 zzh/007 zzh/008 zzh/009 zzh/010 zzh/011 zzh/012 zzh/013 zzh/014 zzh/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 b/016 b/017 b/018 b/019 b/020 b/021 b/022 b/023 b/024 b/025 c/016 c/017 c/018 c/019 c/020 c/021 c/022 c/023 c/024 c/025 d/016 d/017 d/018 d/019 d/020 d/021 d/022 d/023 d/024 d/025 e/016 e/017 e/018 e/019 e/020 e/021 e/022 e/023 e/024 e/025 f/016 f/017 f/018 f/019 f/020 f/021 f/022 f/023 f/024 f/025 g/016 g/017 g/018 g/019 g/020 g/021 g/022 g/023 g/024 g/025 h/016 h/017 h/018 h/019 h/020 h/021 h/022 h/023 h/024 h/025 i/016 i/017 i/018 i/019 i/020 i/021 i/022 i/023 i/024 i/025 j/016 j/017 j/018 j/019 j/020 j/021 j/022 j/023 j/024 j/025 k/016 k/017 k/018 k/019 k/020 k/021 k/022 k/023 k/024 k/025 l/016 l/017 l/018 l/019 l/020 l/021 l/022 l/023 l/024 l/025 m/016 m/017 m/018 m/019 m/020 m/021 m/022 m/023 m/024 m/025 n/016 n/017 n/018 n/019 n/020 n/021 n/022 n/023 n/024 n/025 o/016 o/017 o/018 o/019 o/020 o/021 o/022 o/023 o/024 o/025 p/016 p/017 p/018 p/019 p/020 p/021 p/022 p/023 p/024 p/025 q/016 q/017 q/018 q/019 q/020 q/021 q/022 q/023 q/024 q/025 r/016 r/017 r/018 r/019 r/020 r/021 r/022 r/023 r/024 r/025 s/016 s/017 s/018 s/019 s/020 s/021 s/022 s/023 s/024 s/025 t/016 t/017 t/018 t/019 t/020 t/021 t/022 t/023 t/024 t/025 u/016 u/017 u/018 u/019 u/020 u/021 u/022 u/023 u/024 u/025 v/016 v/017 v/018 v/019 v/020 v/021 v/022 v/023 v/024 v/025 w/016 w/017 w/018 w/019 w/020 w/021 w/022 w/023 w/024 w/025 x/016 x/017 x/018 x/019 x/020 x/021 x/022 x/023 x/024 x/025 y/016 y/017 y/018 y/019 y/020 y/021 y/022 y/023 y/024 y/025 z/016 z/017 z/018 z/019 z/020 z/021 z/022 z/023 z/024 z/025 za/016 za/017 za/018 za/019 za/020 za/021 za/022 za/023 za/024 za/025 zb/016 zb/017 zb/018 zb/019 zb/020 zb/021 zb/022 zb/023 zb/024 zb/025 zc/016 zc/017 zc/018 zc/019 zc/020 zc/021 zc/022 zc/023 zc/024 zc/025 zd/016 zd/017 zd/018 zd/019 zd/020 zd/021 zd/022 zd/023 zd/024 zd/025 ze/016 ze/017 ze/018 ze/019 ze/020 ze/021 ze/022 ze/023 ze/024 ze/025 zf/016 zf/017 zf/018 zf/019 zf/020 zf/021 zf/022 zf/023 zf/024 zf/025 zg/016 zg/017 zg/018 zg/019 zg/020 zg/021 zg/022 zg/023 zg/024 zg/025 zh/016 zh/017 zh/018 zh/019 zh/020 zh/021 zh/022 zh/023 zh/024 zh/025 zi/016 zi/017 zi/018 zi/019 zi/020 zi/021 zi/022 zi/023 zi/024 zi/025 zj/016 zj/017 zj/018 zj/019 zj/020 zj/021 zj/022 zj/023 zj/024 zj/025 zk/016 zk/017 zk/018 zk/019 zk/020 zk/021 zk/022 zk/023 zk/024 zk/025 zl/016 zl/017 zl/018 zl/019 zl/020 zl/021 zl/022 zl/023 zl/024 zl/025 a/026 a/027 a/028 a/029 a/030 a/031 b/026 b/027 b/028 b/029 b/030 b/031 c/026 c/027 c/028 c/029 c/030 c/031 d/026 d/027 d/028 d/029 d/030 d/031 e/026 e/027 e/028 e/029 e/030 e/031 f/026 f/027 f/028 f/029 f/030 f/031 g/026 g/027 g/028 g/029 g/030 g/031 h/026 h/027 h/028 h/029 h/030 h/031 i/026 i/027 i/028 i/029 i/030 i/031 j/026 j/027 j/028 j/029 j/030 j/031 k/026 k/027 k/028 k/029 k/030 k/031 l/026 l/027 l/028 l/029 l/030 l/031 m/026 m/027 m/028 m/029 m/030 m/031 n/026 n/027 n/028 n/029 n/030 n/031 o/026 o/027 o/028 o/029 o/030 o/031 p/026 p/027 p/028 p/029 p/030 p/031 q/026 q/027 q/028 q/029 q/030 q/031 r/026 r/027 r/028 r/029 r/030 r/031 s/026 s/027 s/028 s/029 s/030 s/031 t/026 t/027 t/028 t/029 t/030 t/031 u/026 u/027 u/028 u/029 u/030 u/031 v/026 v/027 v/028 v/029 v/030 v/031 w/026 w/027 w/028 w/029 w/030 w/031 x/026 x/027 x/028 x/029 x/030 x/031 y/026 y/027 y/028 y/029 y/030 y/031 z/026 z/027 z/028 z/029 z/030 z/031 za/026 za/027 za/028 za/029 za/030 za/031 zb/026 zb/027 zb/028 zb/029 zb/030 zb/031 zc/026 zc/027 zc/028 zc/029 zc/030 zc/031 zd/026 zd/027 zd/028 zd/029 zd/030 zd/031 ze/026 ze/027 ze/028 ze/029 ze/030 ze/031 zf/026 zf/027 zf/028 zf/029 zf/030 zf/031 zg/026 zg/027 zg/028 zg/029 zg/030 zg/031 zh/026 zh/027 zh/028 zh/029 zh/030 zh/031 zi/026 zi/027 zi/028 zi/029 zi/030 zi/031 zj/026 zj/027 zj/028 zj/029 zj/030 zj/031 zk/026 zk/027 zk/028 zk/029 zk/030 zk/031 zl/026 zl/027 zl/028 zl/029 zl/030 zl/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 b/032 b/033 b/034 b/035 b/036 b/037 b/038 b/039 b/040 b/041 c/032 c/033 c/034 c/035 c/036 c/037 c/038 c/039 c/040 c/041 d/032 d/033 d/034 d/035 d/036 d/037 d/038 d/039 d/040 d/041 e/032 e/033 e/034 e/035 e/036 e/037 e/038 e/039 e/040 e/041 f/032 f/033 f/034 f/035 f/036 f/037 f/038 f/039 f/040 f/041 g/032 g/033 g/034 g/035 g/036 g/037 g/038 g/039 g/040 g/041 h/032 h/033 h/034 h/035 h/036 h/037 h/038 h/039 h/040 h/041 i/032 i/033 i/034 i/035 i/036 i/037 i/038 i/039 i/040 i/041 j/032 j/033 j/034 j/035 j/036 j/037 j/038 j/039 j/040 j/041 k/032 k/033 k/034 k/035 k/036 k/037 k/038 k/039 k/040 k/041 l/032 l/033 l/034 l/035 l/036 l/037 l/038 l/039 l/040 l/041 m/032 m/033 m/034 m/035 m/036 m/037 m/038 m/039 m/040 m/041 n/032 n/033 n/034 n/035 n/036 n/037 n/038 n/039 n/040 n/041 o/032 o/033 o/034 o/035 o/036 o/037 o/038 o/039 o/040 o/041 p/032 p/033 p/034 p/035 p/036 p/037 p/038 p/039 p/040 p/041 q/032 q/033 q/034 q/035 q/036 q/037 q/038 q/039 q/040 q/041 r/032 r/033 r/034 r/035 r/036 r/037 r/038 r/039 r/040 r/041 s/032 s/033 s/034 s/035 s/036 s/037 s/038 s/039 s/040 s/041 t/032 t/033 t/034 t/035 t/036 t/037 t/038 t/039 t/040 t/041 u/032 u/033 u/034 u/035 u/036 u/037 u/038 u/039 u/040 u/041 v/032 v/033 v/034 v/035 v/036 v/037 v/038 v/039 v/040 v/041 w/032 w/033 w/034 w/035 w/036 w/037 w/038 w/039 w/040 w/041 x/032 x/033 x/034 x/035 x/036 x/037 x/038 x/039 x/040 x/041 y/032 y/033 y/034 y/035 y/036 y/037 y/038 y/039 y/040 y/041 z/032 z/033 z/034 z/035 z/036 z/037 z/038 z/039 z/040 z/041 za/032 za/033 za/034 za/035 za/036 za/037 za/038 za/039 za/040 za/041 zb/032 zb/033 zb/034 zb/035 zb/036 zb/037 zb/038 zb/039 zb/040 zb/041 zc/032 zc/033 zc/034 zc/035 zc/036 zc/037 zc/038 zc/039 zc/040 zc/041 zd/032 zd/033 zd/034 zd/035 zd/036 zd/037 zd/038 zd/039 zd/040 zd/041 ze/032 ze/033 ze/034 ze/035 ze/036 ze/037 ze/038 ze/039 ze/040 ze/041 zf/032 zf/033 zf/034 zf/035 zf/036 zf/037 zf/038 zf/039 zf/040 zf/041 zg/032 zg/033 zg/034 zg/035 zg/036 zg/037 zg/038 zg/039 zg/040 zg/041 zh/032 zh/033 zh/034 zh/035 zh/036 zh/037 zh/038 zh/039 zh/040 zh/041 zi/032 zi/033 zi/034 zi/035 zi/036 zi/037 zi/038 zi/039 zi/040 zi/041 zj/032 zj/033 zj/034 zj/035 zj/036 zj/037 zj/038 zj/039 zj/040 zj/041 zk/032 zk/033 zk/034 zk/035 zk/036 zk/037 zk/038 zk/039 zk/040 zk/041 zl/032 zl/033 zl/034 zl/035 zl/036 zl/037 zl/038 zl/039 zl/040 zl/041 a/042 a/043 a/044 a/045 a/046 a/047 b/042 b/043 b/044 b/045 b/046 b/047 c/042 c/043 c/044 c/045 c/046 c/047 d/042 d/043 d/044 d/045 d/046 d/047 e/042 e/043 e/044 e/045 e/046 e/047 f/042 f/043 f/044 f/045 f/046 f/047 g/042 g/043 g/044 g/045 g/046 g/047 h/042 h/043 h/044 h/045 h/046 h/047 i/042 i/043 i/044 i/045 i/046 i/047 j/042 j/043 j/044 j/045 j/046 j/047 k/042 k/043 k/044 k/045 k/046 k/047 l/042 l/043 l/044 l/045 l/046 l/047 m/042 m/043 m/044 m/045 m/046 m/047 n/042 n/043 n/044 n/045 n/046 n/047 o/042 o/043 o/044 o/045 o/046 o/047 p/042 p/043 p/044 p/045 p/046 p/047 q/042 q/043 q/044 q/045 q/046 q/047 r/042 r/043 r/044 r/045 r/046 r/047 s/042 s/043 s/044 s/045 s/046 s/047 t/042 t/043 t/044 t/045 t/046 t/047 u/042 u/043 u/044 u/045 u/046 u/047 v/042 v/043 v/044 v/045 v/046 v/047 w/042 w/043 w/044 w/045 w/046 w/047 x/042 x/043 x/044 x/045 x/046 x/047 y/042 y/043 y/044 y/045 y/046 y/047 z/042 z/043 z/044 z/045 z/046 z/047 za/042 za/043 za/044 za/045 za/046 za/047 zb/042 zb/043 zb/044 zb/045 zb/046 zb/047 zc/042 zc/043 zc/044 zc/045 zc/046 zc/047 zd/042 zd/043 zd/044 zd/045 zd/046 zd/047 ze/042 ze/043 ze/044 ze/045 ze/046 ze/047 zf/042 zf/043 zf/044 zf/045 zf/046 zf/047 zg/042 zg/043 zg/044 zg/045 zg/046 zg/047 zh/042 zh/043 zh/044 zh/045 zh/046 zh/047 zi/042 zi/043 zi/044 zi/045 zi/046 zi/047 zj/042 zj/043 zj/044 zj/045 zj/046 zj/047 zk/042 zk/043 zk/044 zk/045 zk/046 zk/047 zl/042 zl/043 zl/044 zl/045 zl/046 zl/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 b/048 b/049 b/050 b/051 b/052 b/053 b/054 b/055 b/056 b/057 c/048 c/049 c/050 c/051 c/052 c/053 c/054 c/055 c/056 c/057 d/048 d/049 d/050 d/051 d/052 d/053 d/054 d/055 d/056 d/057 e/048 e/049 e/050 e/051 e/052 e/053 e/054 e/055 e/056 e/057 f/048 f/049 f/050 f/051 f/052 f/053 f/054 f/055 f/056 f/057 g/048 g/049 g/050 g/051 g/052 g/053 g/054 g/055 g/056 g/057 h/048 h/049 h/050 h/051 h/052 h/053 h/054 h/055 h/056 h/057 i/048 i/049 i/050 i/051 i/052 i/053 i/054 i/055 i/056 i/057 j/048 j/049 j/050 j/051 j/052 j/053 j/054 j/055 j/056 j/057 k/048 k/049 k/050 k/051 k/052 k/053 k/054 k/055 k/056 k/057 l/048 l/049 l/050 l/051 l/052 l/053 l/054 l/055 l/056 l/057 m/048 m/049 m/050 m/051 m/052 m/053 m/054 m/055 m/056 m/057 n/048 n/049 n/050 n/051 n/052 n/053 n/054 n/055 n/056 n/057 o/048 o/049 o/050 o/051 o/052 o/053 o/054 o/055 o/056 o/057 p/048 p/049 p/050 p/051 p/052 p/053 p/054 p/055 p/056 p/057 q/048 q/049 q/050 q/051 q/052 q/053 q/054 q/055 q/056 q/057 r/048 r/049 r/050 r/051 r/052 r/053 r/054 r/055 r/056 r/057 s/048 s/049 s/050 s/051 s/052 s/053 s/054 s/055 s/056 s/057 t/048 t/049 t/050 t/051 t/052 t/053 t/054 t/055 t/056 t/057 u/048 u/049 u/050 u/051 u/052 u/053 u/054 u/055 u/056 u/057 v/048 v/049 v/050 v/051 v/052 v/053 v/054 v/055 v/056 v/057 w/048 w/049 w/050 w/051 w/052 w/053 w/054 w/055 w/056 w/057 x/048 x/049 x/050 x/051 x/052 x/053 x/054 x/055 x/056 x/057 y/048 y/049 y/050 y/051 y/052 y/053 y/054 y/055 y/056 y/057 z/048 z/049 z/050 z/051 z/052 z/053 z/054 z/055 z/056 z/057 za/048 za/049 za/050 za/051 za/052 za/053 za/054 za/055 za/056 za/057 zb/048 zb/049 zb/050 zb/051 zb/052 zb/053 zb/054 zb/055 zb/056 zb/057 zc/048 zc/049 zc/050 zc/051 zc/052 zc/053 zc/054 zc/055 zc/056 zc/057 zd/048 zd/049 zd/050 zd/051 zd/052 zd/053 zd/054 zd/055 zd/056 zd/057 ze/048 ze/049 ze/050 ze/051 ze/052 ze/053 ze/054 ze/055 ze/056 ze/057 zf/048 zf/049 zf/050 zf/051 zf/052 zf/053 zf/054 zf/055 zf/056 zf/057 zg/048 zg/049 zg/050 zg/051 zg/052 zg/053 zg/054 zg/055 zg/056 zg/057 zh/048 zh/049 zh/050 zh/051 zh/052 zh/053 zh/054 zh/055 zh/056 zh/057 zi/048 zi/049 zi/050 zi/051 zi/052 zi/053 zi/054 zi/055 zi/056 zi/057 zj/048 zj/049 zj/050 zj/051 zj/052 zj/053 zj/054 zj/055 zj/056 zj/057 zk/048 zk/049 zk/050 zk/051 zk/052 zk/053 zk/054 zk/055 zk/056 zk/057 zl/048 zl/049 zl/050 zl/051 zl/052 zl/053 zl/054 zl/055 zl/056 zl/057 a/058 a/059 a/060 a/061 a/062 a/063 b/058 b/059 b/060 b/061 b/062 b/063 c/058 c/059 c/060 c/061 c/062 c/063 d/058 d/059 d/060 d/061 d/062 d/063 e/058 e/059 e/060 e/061 e/062 e/063 f/058 f/059 f/060 f/061 f/062 f/063 g/058 g/059 g/060 g/061 g/062 g/063 h/058 h/059 h/060 h/061 h/062 h/063 i/058 i/059 i/060 i/061 i/062 i/063 j/058 j/059 j/060 j/061 j/062 j/063 k/058 k/059 k/060 k/061 k/062 k/063 l/058 l/059 l/060 l/061 l/062 l/063 m/058 m/059 m/060 m/061 m/062 m/063 n/058 n/059 n/060 n/061 n/062 n/063 o/058 o/059 o/060 o/061 o/062 o/063 p/058 p/059 p/060 p/061 p/062 p/063 q/058 q/059 q/060 q/061 q/062 q/063 r/058 r/059 r/060 r/061 r/062 r/063 s/058 s/059 s/060 s/061 s/062 s/063 t/058 t/059 t/060 t/061 t/062 t/063 u/058 u/059 u/060 u/061 u/062 u/063 v/058 v/059 v/060 v/061 v/062 v/063 w/058 w/059 w/060 w/061 w/062 w/063 x/058 x/059 x/060 x/061 x/062 x/063 y/058 y/059 y/060 y/061 y/062 y/063 z/058 z/059 z/060 z/061 z/062 z/063 za/058 za/059 za/060 za/061 za/062 za/063 zb/058 zb/059 zb/060 zb/061 zb/062 zb/063 zc/058 zc/059 zc/060 zc/061 zc/062 zc/063 zd/058 zd/059 zd/060 zd/061 zd/062 zd/063 ze/058 ze/059 ze/060 ze/061 ze/062 ze/063 zf/058 zf/059 zf/060 zf/061 zf/062 zf/063 zg/058 zg/059 zg/060 zg/061 zg/062 zg/063 zh/058 zh/059 zh/060 zh/061 zh/062 zh/063 zi/058 zi/059 zi/060 zi/061 zi/062 zi/063 zj/058 zj/059 zj/060 zj/061 zj/062 zj/063 zk/058 zk/059 zk/060 zk/061 zk/062 zk/063 zl/058 zl/059 zl/060 zl/061 zl/062 zl/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 b/064 b/065 b/066 b/067 b/068 b/069 b/070 b/071 b/072 b/073 c/064 c/065 c/066 c/067 c/068 c/069 c/070 c/071 c/072 c/073 d/064 d/065 d/066 d/067 d/068 d/069 d/070 d/071 d/072 d/073 e/064 e/065 e/066 e/067 e/068 e/069 e/070 e/071 e/072 e/073 f/064 f/065 f/066 f/067 f/068 f/069 f/070 f/071 f/072 f/073 g/064 g/065 g/066 g/067 g/068 g/069 g/070 g/071 g/072 g/073 h/064 h/065 h/066 h/067 h/068 h/069 h/070 h/071 h/072 h/073 i/064 i/065 i/066 i/067 i/068 i/069 i/070 i/071 i/072 i/073 j/064 j/065 j/066 j/067 j/068 j/069 j/070 j/071 j/072 j/073 k/064 k/065 k/066 k/067 k/068 k/069 k/070 k/071 k/072 k/073 l/064 l/065 l/066 l/067 l/068 l/069 l/070 l/071 l/072 l/073 m/064 m/065 m/066 m/067 m/068 m/069 m/070 m/071 m/072 m/073 n/064 n/065 n/066 n/067 n/068 n/069 n/070 n/071 n/072 n/073 o/064 o/065 o/066 o/067 o/068 o/069 o/070 o/071 o/072 o/073 p/064 p/065 p/066 p/067 p/068 p/069 p/070 p/071 p/072 p/073 q/064 q/065 q/066 q/067 q/068 q/069 q/070 q/071 q/072 q/073 r/064 r/065 r/066 r/067 r/068 r/069 r/070 r/071 r/072 r/073 s/064 s/065 s/066 s/067 s/068 s/069 s/070 s/071 s/072 s/073 t/064 t/065 t/066 t/067 t/068 t/069 t/070 t/071 t/072 t/073 u/064 u/065 u/066 u/067 u/068 u/069 u/070 u/071 u/072 u/073 v/064 v/065 v/066 v/067 v/068 v/069 v/070 v/071 v/072 v/073 w/064 w/065 w/066 w/067 w/068 w/069 w/070 w/071 w/072 w/073 x/064 x/065 x/066 x/067 x/068 x/069 x/070 x/071 x/072 x/073 y/064 y/065 y/066 y/067 y/068 y/069 y/070 y/071 y/072 y/073 z/064 z/065 z/066 z/067 z/068 z/069 z/070 z/071 z/072 z/073 za/064 za/065 za/066 za/067 za/068 za/069 za/070 za/071 za/072 za/073 zb/064 zb/065 zb/066 zb/067 zb/068 zb/069 zb/070 zb/071 zb/072 zb/073 zc/064 zc/065 zc/066 zc/067 zc/068 zc/069 zc/070 zc/071 zc/072 zc/073 zd/064 zd/065 zd/066 zd/067 zd/068 zd/069 zd/070 zd/071 zd/072 zd/073 ze/064 ze/065 ze/066 ze/067 ze/068 ze/069 ze/070 ze/071 ze/072 ze/073 zf/064 zf/065 zf/066 zf/067 zf/068 zf/069 zf/070 zf/071 zf/072 zf/073 zg/064 zg/065 zg/066 zg/067 zg/068 zg/069 zg/070 zg/071 zg/072 zg/073 zh/064 zh/065 zh/066 zh/067 zh/068 zh/069 zh/070 zh/071 zh/072 zh/073 zi/064 zi/065 zi/066 zi/067 zi/068 zi/069 zi/070 zi/071 zi/072 zi/073 zj/064 zj/065 zj/066 zj/067 zj/068 zj/069 zj/070 zj/071 zj/072 zj/073 zk/064 zk/065 zk/066 zk/067 zk/068 zk/069 zk/070 zk/071 zk/072 zk/073 zl/064 zl/065 zl/066 zl/067 zl/068 zl/069 zl/070 zl/071 zl/072 zl/073 a/074 a/075 a/076 a/077 a/078 a/079 b/074 b/075 b/076 b/077 b/078 b/079 c/074 c/075 c/076 c/077 c/078 c/079 d/074 d/075 d/076 d/077 d/078 d/079 e/074 e/075 e/076 e/077 e/078 e/079 f/074 f/075 f/076 f/077 f/078 f/079 g/074 g/075 g/076 g/077 g/078 g/079 h/074 h/075 h/076 h/077 h/078 h/079 i/074 i/075 i/076 i/077 i/078 i/079 j/074 j/075 j/076 j/077 j/078 j/079 k/074 k/075 k/076 k/077 k/078 k/079 l/074 l/075 l/076 l/077 l/078 l/079 m/074 m/075 m/076 m/077 m/078 m/079 n/074 n/075 n/076 n/077 n/078 n/079 o/074 o/075 o/076 o/077 o/078 o/079 p/074 p/075 p/076 p/077 p/078 p/079 q/074 q/075 q/076 q/077 q/078 q/079 r/074 r/075 r/076 r/077 r/078 r/079 s/074 s/075 s/076 s/077 s/078 s/079 t/074 t/075 t/076 t/077 t/078 t/079 u/074 u/075 u/076 u/077 u/078 u/079 v/074 v/075 v/076 v/077 v/078 v/079 w/074 w/075 w/076 w/077 w/078 w/079 x/074 x/075 x/076 x/077 x/078 x/079 y/074 y/075 y/076 y/077 y/078 y/079 z/074 z/075 z/076 z/077 z/078 z/079 za/074 za/075 za/076 za/077 za/078 za/079 zb/074 zb/075 zb/076 zb/077 zb/078 zb/079 zc/074 zc/075 zc/076 zc/077 zc/078 zc/079 zd/074 zd/075 zd/076 zd/077 zd/078 zd/079 ze/074 ze/075 ze/076 ze/077 ze/078 ze/079 zf/074 zf/075 zf/076 zf/077 zf/078 zf/079 zg/074 zg/075 zg/076 zg/077 zg/078 zg/079 zh/074 zh/075 zh/076 zh/077 zh/078 zh/079 zi/074 zi/075 zi/076 zi/077 zi/078 zi/079 zj/074 zj/075 zj/076 zj/077 zj/078 zj/079 zk/074 zk/075 zk/076 zk/077 zk/078 zk/079 zl/074 zl/075 zl/076 zl/077 zl/078 zl/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 b/080 b/081 b/082 b/083 b/084 b/085 b/086 b/087 b/088 b/089 c/080 c/081 c/082 c/083 c/084 c/085 c/086 c/087 c/088 c/089 d/080 d/081 d/082 d/083 d/084 d/085 d/086 d/087 d/088 d/089 e/080 e/081 e/082 e/083 e/084 e/085 e/086 e/087 e/088 e/089 f/080 f/081 f/082 f/083 f/084 f/085 f/086 f/087 f/088 f/089 g/080 g/081 g/082 g/083 g/084 g/085 g/086 g/087 g/088 g/089 h/080 h/081 h/082 h/083 h/084 h/085 h/086 h/087 h/088 h/089 i/080 i/081 i/082 i/083 i/084 i/085 i/086 i/087 i/088 i/089 j/080 j/081 j/082 j/083 j/084 j/085 j/086 j/087 j/088 j/089 k/080 k/081 k/082 k/083 k/084 k/085 k/086 k/087 k/088 k/089 l/080 l/081 l/082 l/083 l/084 l/085 l/086 l/087 l/088 l/089 m/080 m/081 m/082 m/083 m/084 m/085 m/086 m/087 m/088 m/089 n/080 n/081 n/082 n/083 n/084 n/085 n/086 n/087 n/088 n/089 o/080 o/081 o/082 o/083 o/084 o/085 o/086 o/087 o/088 o/089 p/080 p/081 p/082 p/083 p/084 p/085 p/086 p/087 p/088 p/089 q/080 q/081 q/082 q/083 q/084 q/085 q/086 q/087 q/088 q/089 r/080 r/081 r/082 r/083 r/084 r/085 r/086 r/087 r/088 r/089 s/080 s/081 s/082 s/083 s/084 s/085 s/086 s/087 s/088 s/089 t/080 t/081 t/082 t/083 t/084 t/085 t/086 t/087 t/088 t/089 u/080 u/081 u/082 u/083 u/084 u/085 u/086 u/087 u/088 u/089 v/080 v/081 v/082 v/083 v/084 v/085 v/086 v/087 v/088 v/089 w/080 w/081 w/082 w/083 w/084 w/085 w/086 w/087 w/088 w/089 x/080 x/081 x/082 x/083 x/084 x/085 x/086 x/087 x/088 x/089 y/080 y/081 y/082 y/083 y/084 y/085 y/086 y/087 y/088 y/089 z/080 z/081 z/082 z/083 z/084 z/085 z/086 z/087 z/088 z/089 za/080 za/081 za/082 za/083 za/084 za/085 za/086 za/087 za/088 za/089 zb/080 zb/081 zb/082 zb/083 zb/084 zb/085 zb/086 zb/087 zb/088 zb/089 zc/080 zc/081 zc/082 zc/083 zc/084 zc/085 zc/086 zc/087 zc/088 zc/089 zd/080 zd/081 zd/082 zd/083 zd/084 zd/085 zd/086 zd/087 zd/088 zd/089 ze/080 ze/081 ze/082 ze/083 ze/084 ze/085 ze/086 ze/087 ze/088 ze/089 zf/080 zf/081 zf/082 zf/083 zf/084 zf/085 zf/086 zf/087 zf/088 zf/089 zg/080 zg/081 zg/082 zg/083 zg/084 zg/085 zg/086 zg/087 zg/088 zg/089 zh/080 zh/081 zh/082 zh/083 zh/084 zh/085 zh/086 zh/087 zh/088 zh/089 zi/080 zi/081 zi/082 zi/083 zi/084 zi/085 zi/086 zi/087 zi/088 zi/089 zj/080 zj/081 zj/082 zj/083 zj/084 zj/085 zj/086 zj/087 zj/088 zj/089 zk/080 zk/081 zk/082 zk/083 zk/084 zk/085 zk/086 zk/087 zk/088 zk/089 zl/080 zl/081 zl/082 zl/083 zl/084 zl/085 zl/086 zl/087 zl/088 zl/089 a/090 a/091 a/092 a/093 a/094 a/095 b/090 b/091 b/092 b/093 b/094 b/095 c/090 c/091 c/092 c/093 c/094 c/095 d/090 d/091 d/092 d/093 d/094 d/095 e/090 e/091 e/092 e/093 e/094 e/095 f/090 f/091 f/092 f/093 f/094 f/095 g/090 g/091 g/092 g/093 g/094 g/095 h/090 h/091 h/092 h/093 h/094 h/095 i/090 i/091 i/092 i/093 i/094 i/095 j/090 j/091 j/092 j/093 j/094 j/095 k/090 k/091 k/092 k/093 k/094 k/095 l/090 l/091 l/092 l/093 l/094 l/095 m/090 m/091 m/092 m/093 m/094 m/095 n/090 n/091 n/092 n/093 n/094 n/095 o/090 o/091 o/092 o/093 o/094 o/095 p/090 p/091 p/092 p/093 p/094 p/095 q/090 q/091 q/092 q/093 q/094 q/095 r/090 r/091 r/092 r/093 r/094 r/095 s/090 s/091 s/092 s/093 s/094 s/095 t/090 t/091 t/092 t/093 t/094 t/095 u/090 u/091 u/092 u/093 u/094 u/095 v/090 v/091 v/092 v/093 v/094 v/095 w/090 w/091 w/092 w/093 w/094 w/095 x/090 x/091 x/092 x/093 x/094 x/095 y/090 y/091 y/092 y/093 y/094 y/095 z/090 z/091 z/092 z/093 z/094 z/095 za/090 za/091 za/092 za/093 za/094 za/095 zb/090 zb/091 zb/092 zb/093 zb/094 zb/095 zc/090 zc/091 zc/092 zc/093 zc/094 zc/095 zd/090 zd/091 zd/092 zd/093 zd/094 zd/095 ze/090 ze/091 ze/092 ze/093 ze/094 ze/095 zf/090 zf/091 zf/092 zf/093 zf/094 zf/095 zg/090 zg/091 zg/092 zg/093 zg/094 zg/095 zh/090 zh/091 zh/092 zh/093 zh/094 zh/095 zi/090 zi/091 zi/092 zi/093 zi/094 zi/095 zj/090 zj/091 zj/092 zj/093 zj/094 zj/095 zk/090 zk/091 zk/092 zk/093 zk/094 zk/095 zl/090 zl/091 zl/092 zl/093 zl/094 zl/095 a/096 a/097 a/098 a/099 b/096 b/097 b/098 b/099 c/096 c/097 c/098 c/099 d/096 d/097 d/098 d/099 e/096 e/097 e/098 e/099 f/096 f/097 f/098 f/099 g/096 g/097 g/098 g/099 h/096 h/097 h/098 h/099 i/096 i/097 i/098 i/099 j/096 j/097 j/098 j/099 k/096 k/097 k/098 k/099 l/096 l/097 l/098 l/099 m/096 m/097 m/098 m/099 n/096 n/097 n/098 n/099 o/096 o/097 o/098 o/099 p/096 p/097 p/098 p/099 q/096 q/097 q/098 q/099 r/096 r/097 r/098 r/099 s/096 s/097 s/098 s/099 t/096 t/097 t/098 t/099 u/096 u/097 u/098 u/099 v/096 v/097 v/098 v/099 w/096 w/097 w/098 w/099 x/096 x/097 x/098 x/099 y/096 y/097 y/098 y/099 z/096 z/097 z/098 z/099 za/096 za/097 za/098 za/099 zb/096 zb/097 zb/098 zb/099 zc/096 zc/097 zc/098 zc/099 zd/096 zd/097 zd/098 zd/099 ze/096 ze/097 ze/098 ze/099 zf/096 zf/097 zf/098 zf/099 zg/096 zg/097 zg/098 zg/099 zh/096 zh/097 zh/098 zh/099 zi/096 zi/097 zi/098 zi/099 zj/096 zj/097 zj/098 zj/099 zk/096 zk/097 zk/098 zk/099 zl/096 zl/097 zl/098 zl/099 zm/016 zm/017 zm/018 zm/019 zm/020 zm/021 zm/022 zm/023 zm/024 zm/025 zn/016 zn/017 zn/018 zn/019 zn/020 zn/021 zn/022 zn/023 zn/024 zn/025 zo/016 zo/017 zo/018 zo/019 zo/020 zo/021 zo/022 zo/023 zo/024 zo/025 zp/016 zp/017 zp/018 zp/019 zp/020 zp/021 zp/022 zp/023 zp/024 zp/025 zq/016 zq/017 zq/018 zq/019 zq/020 zq/021 zq/022 zq/023 zq/024 zq/025 zr/016 zr/017 zr/018 zr/019 zr/020 zr/021 zr/022 zr/023 zr/024 zr/025 zs/016 zs/017 zs/018 zs/019 zs/020 zs/021 zs/022 zs/023 zs/024 zs/025 zt/016 zt/017 zt/018 zt/019 zt/020 zt/021 zt/022 zt/023 zt/024 zt/025 zu/016 zu/017 zu/018 zu/019 zu/020 zu/021 zu/022 zu/023 zu/024 zu/025 zv/016 zv/017 zv/018 zv/019 zv/020 zv/021 zv/022 zv/023 zv/024 zv/025 zw/016 zw/017 zw/018 zw/019 zw/020 zw/021 zw/022 zw/023 zw/024 zw/025 zx/016 zx/017 zx/018 zx/019 zx/020 zx/021 zx/022 zx/023 zx/024 zx/025 zy/016 zy/017 zy/018 zy/019 zy/020 zy/021 zy/022 zy/023 zy/024 zy/025 zz/016 zz/017 zz/018 zz/019 zz/020 zz/021 zz/022 zz/023 zz/024 zz/025 zza/016 zza/017 zza/018 zza/019 zza/020 zza/021 zza/022 zza/023 zza/024 zza/025 zzb/016 zzb/017 zzb/018 zzb/019 zzb/020 zzb/021 zzb/022 zzb/023 zzb/024 zzb/025 zzc/016 zzc/017 zzc/018 zzc/019 zzc/020 zzc/021 zzc/022 zzc/023 zzc/024 zzc/025 zzd/016 zzd/017 zzd/018 zzd/019 zzd/020 zzd/021 zzd/022 zzd/023 zzd/024 zzd/025 zze/016 zze/017 zze/018 zze/019 zze/020 zze/021 zze/022 zze/023 zze/024 zze/025 zzf/016 zzf/017 zzf/018 zzf/019 zzf/020 zzf/021 zzf/022 zzf/023 zzf/024 zzf/025 zzg/016 zzg/017 zzg/018 zzg/019 zzg/020 zzg/021 zzg/022 zzg/023 zzg/024 zzg/025 zzh/016 zzh/017 zzh/018 zzh/019 zzh/020 zzh/021 zzh/022 zzh/023 zzh/024 zzh/025 zm/026 zm/027 zm/028 zm/029 zm/030 zm/031 zn/026 zn/027 zn/028 zn/029 zn/030 zn/031 zo/026 zo/027 zo/028 zo/029 zo/030 zo/031 zp/026 zp/027 zp/028 zp/029 zp/030 zp/031 zq/026 zq/027 zq/028 zq/029 zq/030 zq/031 zr/026 zr/027 zr/028 zr/029 zr/030 zr/031 zs/026 zs/027 zs/028 zs/029 zs/030 zs/031 zt/026 zt/027 zt/028 zt/029 zt/030 zt/031 zu/026 zu/027 zu/028 zu/029 zu/030 zu/031 zv/026 zv/027 zv/028 zv/029 zv/030 zv/031 zw/026 zw/027 zw/028 zw/029 zw/030 zw/031 zx/026 zx/027 zx/028 zx/029 zx/030 zx/031 zy/026 zy/027 zy/028 zy/029 zy/030 zy/031 zz/026 zz/027 zz/028 zz/029 zz/030 zz/031 zza/026 zza/027 zza/028 zza/029 zza/030 zza/031 zzb/026 zzb/027 zzb/028 zzb/029 zzb/030 zzb/031 zzc/026 zzc/027 zzc/028 zzc/029 zzc/030 zzc/031 zzd/026 zzd/027 zzd/028 zzd/029 zzd/030 zzd/031 zze/026 zze/027 zze/028 zze/029 zze/030 zze/031 zzf/026 zzf/027 zzf/028 zzf/029 zzf/030 zzf/031 zzg/026 zzg/027 zzg/028 zzg/029 zzg/030 zzg/031 zzh/026 zzh/027 zzh/028 zzh/029 zzh/030 zzh/031 zm/032 zm/033 zm/034 zm/035 zm/036 zm/037 zm/038 zm/039 zm/040 zm/041 zn/032 zn/033 zn/034 zn/035 zn/036 zn/037 zn/038 zn/039 zn/040 zn/041 zo/032 zo/033 zo/034 zo/035 zo/036 zo/037 zo/038 zo/039 zo/040 zo/041 zp/032 zp/033 zp/034 zp/035 zp/036 zp/037 zp/038 zp/039 zp/040 zp/041 zq/032 zq/033 zq/034 zq/035 zq/036 zq/037 zq/038 zq/039 zq/040 zq/041 zr/032 zr/033 zr/034 zr/035 zr/036 zr/037 zr/038 zr/039 zr/040 zr/041 zs/032 zs/033 zs/034 zs/035 zs/036 zs/037 zs/038 zs/039 zs/040 zs/041 zt/032 zt/033 zt/034 zt/035 zt/036 zt/037 zt/038 zt/039 zt/040 zt/041 zu/032 zu/033 zu/034 zu/035 zu/036 zu/037 zu/038 zu/039 zu/040 zu/041 zv/032 zv/033 zv/034 zv/035 zv/036 zv/037 zv/038 zv/039 zv/040 zv/041 zw/032 zw/033 zw/034 zw/035 zw/036 zw/037 zw/038 zw/039 zw/040 zw/041 zx/032 zx/033 zx/034 zx/035 zx/036 zx/037 zx/038 zx/039 zx/040 zx/041 zy/032 zy/033 zy/034 zy/035 zy/036 zy/037 zy/038 zy/039 zy/040 zy/041 zz/032 zz/033 zz/034 zz/035 zz/036 zz/037 zz/038 zz/039 zz/040 zz/041 zza/032 zza/033 zza/034 zza/035 zza/036 zza/037 zza/038 zza/039 zza/040 zza/041 zzb/032 zzb/033 zzb/034 zzb/035 zzb/036 zzb/037 zzb/038 zzb/039 zzb/040 zzb/041 zzc/032 zzc/033 zzc/034 zzc/035 zzc/036 zzc/037 zzc/038 zzc/039 zzc/040 zzc/041 zzd/032 zzd/033 zzd/034 zzd/035 zzd/036 zzd/037 zzd/038 zzd/039 zzd/040 zzd/041 zze/032 zze/033 zze/034 zze/035 zze/036 zze/037 zze/038 zze/039 zze/040 zze/041 zzf/032 zzf/033 zzf/034 zzf/035 zzf/036 zzf/037 zzf/038 zzf/039 zzf/040 zzf/041 zzg/032 zzg/033 zzg/034 zzg/035 zzg/036 zzg/037 zzg/038 zzg/039 zzg/040 zzg/041 zzh/032 zzh/033 zzh/034 zzh/035 zzh/036 zzh/037 zzh/038 zzh/039 zzh/040 zzh/041 zm/042 zm/043 zm/044 zm/045 zm/046 zm/047 zn/042 zn/043 zn/044 zn/045 zn/046 zn/047 zo/042 zo/043 zo/044 zo/045 zo/046 zo/047 zp/042 zp/043 zp/044 zp/045 zp/046 zp/047 zq/042 zq/043 zq/044 zq/045 zq/046 zq/047 zr/042 zr/043 zr/044 zr/045 zr/046 zr/047 zs/042 zs/043 zs/044 zs/045 zs/046 zs/047 zt/042 zt/043 zt/044 zt/045 zt/046 zt/047 zu/042 zu/043 zu/044 zu/045 zu/046 zu/047 zv/042 zv/043 zv/044 zv/045 zv/046 zv/047 zw/042 zw/043 zw/044 zw/045 zw/046 zw/047 zx/042 zx/043 zx/044 zx/045 zx/046 zx/047 zy/042 zy/043 zy/044 zy/045 zy/046 zy/047 zz/042 zz/043 zz/044 zz/045 zz/046 zz/047 zza/042 zza/043 zza/044 zza/045 zza/046 zza/047 zzb/042 zzb/043 zzb/044 zzb/045 zzb/046 zzb/047 zzc/042 zzc/043 zzc/044 zzc/045 zzc/046 zzc/047 zzd/042 zzd/043 zzd/044 zzd/045 zzd/046 zzd/047 zze/042 zze/043 zze/044 zze/045 zze/046 zze/047 zzf/042 zzf/043 zzf/044 zzf/045 zzf/046 zzf/047 zzg/042 zzg/043 zzg/044 zzg/045 zzg/046 zzg/047 zzh/042 zzh/043 zzh/044 zzh/045 zzh/046 zzh/047 zm/048 zm/049 zm/050 zm/051 zm/052 zm/053 zm/054 zm/055 zm/056 zm/057 zn/048 zn/049 zn/050 zn/051 zn/052 zn/053 zn/054 zn/055 zn/056 zn/057 zo/048 zo/049 zo/050 zo/051 zo/052 zo/053 zo/054 zo/055 zo/056 zo/057 zp/048 zp/049 zp/050 zp/051 zp/052 zp/053 zp/054 zp/055 zp/056 zp/057 zq/048 zq/049 zq/050 zq/051 zq/052 zq/053 zq/054 zq/055 zq/056 zq/057 zr/048 zr/049 zr/050 zr/051 zr/052 zr/053 zr/054 zr/055 zr/056 zr/057 zs/048 zs/049 zs/050 zs/051 zs/052 zs/053 zs/054 zs/055 zs/056 zs/057 zt/048 zt/049 zt/050 zt/051 zt/052 zt/053 zt/054 zt/055 zt/056 zt/057 zu/048 zu/049 zu/050 zu/051 zu/052 zu/053 zu/054 zu/055 zu/056 zu/057 zv/048 zv/049 zv/050 zv/051 zv/052 zv/053 zv/054 zv/055 zv/056 zv/057 zw/048 zw/049 zw/050 zw/051 zw/052 zw/053 zw/054 zw/055 zw/056 zw/057 zx/048 zx/049 zx/050 zx/051 zx/052 zx/053 zx/054 zx/055 zx/056 zx/057 zy/048 zy/049 zy/050 zy/051 zy/052 zy/053 zy/054 zy/055 zy/056 zy/057 zz/048 zz/049 zz/050 zz/051 zz/052 zz/053 zz/054 zz/055 zz/056 zz/057 zza/048 zza/049 zza/050 zza/051 zza/052 zza/053 zza/054 zza/055 zza/056 zza/057 zzb/048 zzb/049 zzb/050 zzb/051 zzb/052 zzb/053 zzb/054 zzb/055 zzb/056 zzb/057 zzc/048 zzc/049 zzc/050 zzc/051 zzc/052 zzc/053 zzc/054 zzc/055 zzc/056 zzc/057 zzd/048 zzd/049 zzd/050 zzd/051 zzd/052 zzd/053 zzd/054 zzd/055 zzd/056 zzd/057 zze/048 zze/049 zze/050 zze/051 zze/052 zze/053 zze/054 zze/055 zze/056 zze/057 zzf/048 zzf/049 zzf/050 zzf/051 zzf/052 zzf/053 zzf/054 zzf/055 zzf/056 zzf/057 zzg/048 zzg/049 zzg/050 zzg/051 zzg/052 zzg/053 zzg/054 zzg/055 zzg/056 zzg/057 zzh/048 zzh/049 zzh/050 zzh/051 zzh/052 zzh/053 zzh/054 zzh/055 zzh/056 zzh/057 zm/058 zm/059 zm/060 zm/061 zm/062 zm/063 zn/058 zn/059 zn/060 zn/061 zn/062 zn/063 zo/058 zo/059 zo/060 zo/061 zo/062 zo/063 zp/058 zp/059 zp/060 zp/061 zp/062 zp/063 zq/058 zq/059 zq/060 zq/061 zq/062 zq/063 zr/058 zr/059 zr/060 zr/061 zr/062 zr/063 zs/058 zs/059 zs/060 zs/061 zs/062 zs/063 zt/058 zt/059 zt/060 zt/061 zt/062 zt/063 zu/058 zu/059 zu/060 zu/061 zu/062 zu/063 zv/058 zv/059 zv/060 zv/061 zv/062 zv/063 zw/058 zw/059 zw/060 zw/061 zw/062 zw/063 zx/058 zx/059 zx/060 zx/061 zx/062 zx/063 zy/058 zy/059 zy/060 zy/061 zy/062 zy/063 zz/058 zz/059 zz/060 zz/061 zz/062 zz/063 zza/058 zza/059 zza/060 zza/061 zza/062 zza/063 zzb/058 zzb/059 zzb/060 zzb/061 zzb/062 zzb/063 zzc/058 zzc/059 zzc/060 zzc/061 zzc/062 zzc/063 zzd/058 zzd/059 zzd/060 zzd/061 zzd/062 zzd/063 zze/058 zze/059 zze/060 zze/061 zze/062 zze/063 zzf/058 zzf/059 zzf/060 zzf/061 zzf/062 zzf/063 zzg/058 zzg/059 zzg/060 zzg/061 zzg/062 zzg/063 zzh/058 zzh/059 zzh/060 zzh/061 zzh/062 zzh/063 zm/064 zm/065 zm/066 zm/067 zm/068 zm/069 zm/070 zm/071 zm/072 zm/073 zn/064 zn/065 zn/066 zn/067 zn/068 zn/069 zn/070 zn/071 zn/072 zn/073 zo/064 zo/065 zo/066 zo/067 zo/068 zo/069 zo/070 zo/071 zo/072 zo/073 zp/064 zp/065 zp/066 zp/067 zp/068 zp/069 zp/070 zp/071 zp/072 zp/073 zq/064 zq/065 zq/066 zq/067 zq/068 zq/069 zq/070 zq/071 zq/072 zq/073 zr/064 zr/065 zr/066 zr/067 zr/068 zr/069 zr/070 zr/071 zr/072 zr/073 zs/064 zs/065 zs/066 zs/067 zs/068 zs/069 zs/070 zs/071 zs/072 zs/073 zt/064 zt/065 zt/066 zt/067 zt/068 zt/069 zt/070 zt/071 zt/072 zt/073 zu/064 zu/065 zu/066 zu/067 zu/068 zu/069 zu/070 zu/071 zu/072 zu/073 zv/064 zv/065 zv/066 zv/067 zv/068 zv/069 zv/070 zv/071 zv/072 zv/073 zw/064 zw/065 zw/066 zw/067 zw/068 zw/069 zw/070 zw/071 zw/072 zw/073 zx/064 zx/065 zx/066 zx/067 zx/068 zx/069 zx/070 zx/071 zx/072 zx/073 zy/064 zy/065 zy/066 zy/067 zy/068 zy/069 zy/070 zy/071 zy/072 zy/073 zz/064 zz/065 zz/066 zz/067 zz/068 zz/069 zz/070 zz/071 zz/072 zz/073 zza/064 zza/065 zza/066 zza/067 zza/068 zza/069 zza/070 zza/071 zza/072 zza/073 zzb/064 zzb/065 zzb/066 zzb/067 zzb/068 zzb/069 zzb/070 zzb/071 zzb/072 zzb/073 zzc/064 zzc/065 zzc/066 zzc/067 zzc/068 zzc/069 zzc/070 zzc/071 zzc/072 zzc/073 zzd/064 zzd/065 zzd/066 zzd/067 zzd/068 zzd/069 zzd/070 zzd/071 zzd/072 zzd/073 zze/064 zze/065 zze/066 zze/067 zze/068 zze/069 zze/070 zze/071 zze/072 zze/073 zzf/064 zzf/065 zzf/066 zzf/067 zzf/068 zzf/069 zzf/070 zzf/071 zzf/072 zzf/073 zzg/064 zzg/065 zzg/066 zzg/067 zzg/068 zzg/069 zzg/070 zzg/071 zzg/072 zzg/073 zzh/064 zzh/065 zzh/066 zzh/067 zzh/068 zzh/069 zzh/070 zzh/071 zzh/072 zzh/073 zm/074 zm/075 zm/076 zm/077 zm/078 zm/079 zn/074 zn/075 zn/076 zn/077 zn/078 zn/079 zo/074 zo/075 zo/076 zo/077 zo/078 zo/079 zp/074 zp/075 zp/076 zp/077 zp/078 zp/079 zq/074 zq/075 zq/076 zq/077 zq/078 zq/079 zr/074 zr/075 zr/076 zr/077 zr/078 zr/079 zs/074 zs/075 zs/076 zs/077 zs/078 zs/079 zt/074 zt/075 zt/076 zt/077 zt/078 zt/079 zu/074 zu/075 zu/076 zu/077 zu/078 zu/079 zv/074 zv/075 zv/076 zv/077 zv/078 zv/079 zw/074 zw/075 zw/076 zw/077 zw/078 zw/079 zx/074 zx/075 zx/076 zx/077 zx/078 zx/079 zy/074 zy/075 zy/076 zy/077 zy/078 zy/079 zz/074 zz/075 zz/076 zz/077 zz/078 zz/079 zza/074 zza/075 zza/076 zza/077 zza/078 zza/079 zzb/074 zzb/075 zzb/076 zzb/077 zzb/078 zzb/079 zzc/074 zzc/075 zzc/076 zzc/077 zzc/078 zzc/079 zzd/074 zzd/075 zzd/076 zzd/077 zzd/078 zzd/079 zze/074 zze/075 zze/076 zze/077 zze/078 zze/079 zzf/074 zzf/075 zzf/076 zzf/077 zzf/078 zzf/079 zzg/074 zzg/075 zzg/076 zzg/077 zzg/078 zzg/079 zzh/074 zzh/075 zzh/076 zzh/077 zzh/078 zzh/079 zm/080 zm/081 zm/082 zm/083 zm/084 zm/085 zm/086 zm/087 zm/088 zm/089 zn/080 zn/081 zn/082 zn/083 zn/084 zn/085 zn/086 zn/087 zn/088 zn/089 zo/080 zo/081 zo/082 zo/083 zo/084 zo/085 zo/086 zo/087 zo/088 zo/089 zp/080 zp/081 zp/082 zp/083 zp/084 zp/085 zp/086 zp/087 zp/088 zp/089 zq/080 zq/081 zq/082 zq/083 zq/084 zq/085 zq/086 zq/087 zq/088 zq/089 zr/080 zr/081 zr/082 zr/083 zr/084 zr/085 zr/086 zr/087 zr/088 zr/089 zs/080 zs/081 zs/082 zs/083 zs/084 zs/085 zs/086 zs/087 zs/088 zs/089 zt/080 zt/081 zt/082 zt/083 zt/084 zt/085 zt/086 zt/087 zt/088 zt/089 zu/080 zu/081 zu/082 zu/083 zu/084 zu/085 zu/086 zu/087 zu/088 zu/089 zv/080 zv/081 zv/082 zv/083 zv/084 zv/085 zv/086 zv/087 zv/088 zv/089 zw/080 zw/081 zw/082 zw/083 zw/084 zw/085 zw/086 zw/087 zw/088 zw/089 zx/080 zx/081 zx/082 zx/083 zx/084 zx/085 zx/086 zx/087 zx/088 zx/089 zy/080 zy/081 zy/082 zy/083 zy/084 zy/085 zy/086 zy/087 zy/088 zy/089 zz/080 zz/081 zz/082 zz/083 zz/084 zz/085 zz/086 zz/087 zz/088 zz/089 zza/080 zza/081 zza/082 zza/083 zza/084 zza/085 zza/086 zza/087 zza/088 zza/089 zzb/080 zzb/081 zzb/082 zzb/083 zzb/084 zzb/085 zzb/086 zzb/087 zzb/088 zzb/089 zzc/080 zzc/081 zzc/082 zzc/083 zzc/084 zzc/085 zzc/086 zzc/087 zzc/088 zzc/089 zzd/080 zzd/081 zzd/082 zzd/083 zzd/084 zzd/085 zzd/086 zzd/087 zzd/088 zzd/089 zze/080 zze/081 zze/082 zze/083 zze/084 zze/085 zze/086 zze/087 zze/088 zze/089 zzf/080 zzf/081 zzf/082 zzf/083 zzf/084 zzf/085 zzf/086 zzf/087 zzf/088 zzf/089 zzg/080 zzg/081 zzg/082 zzg/083 zzg/084 zzg/085 zzg/086 zzg/087 zzg/088 zzg/089 zzh/080 zzh/081 zzh/082 zzh/083 zzh/084 zzh/085 zzh/086 zzh/087 zzh/088 zzh/089 zm/090 zm/091 zm/092 zm/093 zm/094 zm/095 zn/090 zn/091 zn/092 zn/093 zn/094 zn/095 zo/090 zo/091 zo/092 zo/093 zo/094 zo/095 zp/090 zp/091 zp/092 zp/093 zp/094 zp/095 zq/090 zq/091 zq/092 zq/093 zq/094 zq/095 zr/090 zr/091 zr/092 zr/093 zr/094 zr/095 zs/090 zs/091 zs/092 zs/093 zs/094 zs/095 zt/090 zt/091 zt/092 zt/093 zt/094 zt/095 zu/090 zu/091 zu/092 zu/093 zu/094 zu/095 zv/090 zv/091 zv/092 zv/093 zv/094 zv/095 zw/090 zw/091 zw/092 zw/093 zw/094 zw/095 zx/090 zx/091 zx/092 zx/093 zx/094 zx/095 zy/090 zy/091 zy/092 zy/093 zy/094 zy/095 zz/090 zz/091 zz/092 zz/093 zz/094 zz/095 zza/090 zza/091 zza/092 zza/093 zza/094 zza/095 zzb/090 zzb/091 zzb/092 zzb/093 zzb/094 zzb/095 zzc/090 zzc/091 zzc/092 zzc/093 zzc/094 zzc/095 zzd/090 zzd/091 zzd/092 zzd/093 zzd/094 zzd/095 zze/090 zze/091 zze/092 zze/093 zze/094 zze/095 zzf/090 zzf/091 zzf/092 zzf/093 zzf/094 zzf/095 zzg/090 zzg/091 zzg/092 zzg/093 zzg/094 zzg/095 zzh/090 zzh/091 zzh/092 zzh/093 zzh/094 zzh/095 zm/096 zm/097 zm/098 zm/099 zn/096 zn/097 zn/098 zn/099 zo/096 zo/097 zo/098 zo/099 zp/096 zp/097 zp/098 zp/099 zq/096 zq/097 zq/098 zq/099 zr/096 zr/097 zr/098 zr/099 zs/096 zs/097 zs/098 zs/099 zt/096 zt/097 zt/098 zt/099 zu/096 zu/097 zu/098 zu/099 zv/096 zv/097 zv/098 zv/099 zw/096 zw/097 zw/098 zw/099 zx/096 zx/097 zx/098 zx/099 zy/096 zy/097 zy/098 zy/099 zz/096 zz/097 zz/098 zz/099 zza/096 zza/097 zza/098 zza/099 zzb/096 zzb/097 zzb/098 zzb/099 zzc/096 zzc/097 zzc/098 zzc/099 zzd/096 zzd/097 zzd/098 zzd/099 zze/096 zze/097 zze/098 zze/099 zzf/096 zzf/097 zzf/098 zzf/099 zzg/096 zzg/097 zzg/098 zzg/099 zzh/096 zzh/097 zzh/098 zzh/099
  bookmarks:
    - row_index: 0
      token: BFxmDs3ax6EXjCfrcwNoopRWAs4Z1wJDpQ4AuyM5Q4ttRLcV_9k4V7XSOIqvzxXE9ptVJGhoX_MhX0F711K6GzfOxWX13j5my6MBU_gySTQYsWXvOPOGBe5VJyFk7aNrGPaafUv6z9Rl51rHpFtfnn71f7EwTKuidgseMcVgzMaf-iW9NJStQQA6G8ttMX0XXePz3jb39pxTwzzvNvWX7d9QFrIfnTpdU1-sNWSh6X0dXsDmIycJ8vMBgX6Tu81cy3po2XvXyMnxWM5u-ijU2JDOt_XA8jRuidHWbnX2_DosrESEwi4Lz4MkDHUx_fKFQXzzGwDMfSGD5HKicbSuPkZ3-x_LTjVqq50q_5z7G3gELi6iVsj4VVhWfIHuSFLxhQDAy_1but7QpONTUzy8bc7YBlDWu_GUQGAIggvGyxSNofSmosumR_sP-AssiGai2uE2Ao9FcjelRff1IE3aFWqc70puh1neHR1MmQXlfdSNLKQvz6FceJkDt6F_Wn1PqyHCHyJa0BhigE2BPed8J7CGMryZQtXVI-7WKANlKoCvM8znAYdrTN1VWpoEUM35oeqDz3gf-hDg87fNeNXf6I0LkZbRvjLb-0dNMDeEg-_NpHOgPLXew6-Jz87YO4UOu0ynZScwAqZMJaPx9wCPnQVk_WHJ1W9VGyJEvuwg2hxh5pj1xLXmMlvvNKWYBcZrRClFbZYKq8KDPwhfB9P2gjm22aPH0Qy80LOt2_ospsjv-n_E8hT54Y9D8s3Jm3NE0dyMDLlnCrcUJDg95PL8EydHdaNtYoJfhIDr47b8oocKyHLLlm3xkPgj_gbEhSJs7IMeKpm4AQD7gWGMeXzJYBshVYM-WS0GELfCF0scKjBw853YPktHdGRweU3JUuKREoB3JLNsfO9jmkcTwj_u2j4tMN6sjy0va74eeRaZ5s5Q5m0gjymVsW70zdNUqHsO3lhxxyDgu7MFah8cITBvNSqQGd8yqC2kKOKwGwPmK56CkwfEzEDy_SO7yXZQ1OwyBLGaSZPFkIkE8uty5rlLjPGv8XRrzNbxAm15heMmcthu5wrkmLgb5pnbfR3akECrlvlKghnqzrhMteGfAJdLhHVsC4d02c8nkJyxElZc1GU9_aQOsaxFeCFELBNa7zXP3dd5ijnumFhdOWaRIyXVO8s3dcRDi67N7A0CdCxAV38kYEadRIhq-2al3G93mNxM-9hG8xgaI8yWXxxzmCn0kN_P3uOlbTIE6N3nrBR2LSJnifwALjBOn4Qenk3R6PtOT7IXcgFuIe3blddw6acauRp1AWcX7yXj029B_iNF3qE1HNNb51Iq2xHQTX1ossi5sKj1SqvIDILJlwM382ML-Mz8w7lldnYebP_MiuWf3xMR1k-cwJ7ANqjJ6bPVwswhqEetj454L4c0wGY0LmvJezhkumEnvk6VXjUlVhhts2dd72irTwRvwLE8gjTMm_UzIFo9dVrr2ROR-__WF7hzicDzItZziBMVClr3t1H__sSd-XeZY_uEaYULLVNiJL1iy9toz6P6aRr6rpnrX7irJraZJoFUsdjd5oSThmls3xMHM2cB-hQdVpVpS45qxVQd8LUE6RmbtNjQwsFQ21OOr-VJjjQvGd4_oK8nIcV94gLXsLsDO2zIO_Jg__j7hz9NHp2VV26FAFg3_lUqh-Yjdyk7VQK3IJX-g7NYagsv2FTesvN2t47RX_02PQv350sCruI
    - row_index: 200
      token: BFxmiJ5Zdz26Twm-Z2wjliLgwkLexLT90b_6u52fvE5WK2UpaGYExiz5BMGJXaPjexuJnDuLA2p6_701Yqrq9RAczaVoYSHGEcyKMOHHuhxGwk5nC7OC1hdLDqv-sLXsHV4N9JhCSGsStooahBzIYdOits2RjWSzAg-ATZotbFttHVs0LGySmrt9r5YY-As5jvJP8vYqhpace2G5kYEOv9Svb6NjMx5N333fFHmgCyBmUYpuhsaHl84prOqUF9t56xk79czGyQDJvTkY4-vsPlbQmT3pFntB_bJx08bJRYEH2ZubAZClRNtjzlaSMQCL8Mk4yxurOK-EIulxdGepW1jWEXOpBtR8JgIY2FtyhESKZVnnhWSGs0O1UfVdUcCHD5Frm6aLdJsmq7C_wrv-UVofOpH3g1wfLGnuG08S1obAsElSYI9y2klXro5Nb46PSBJsSoJai5UzB-DF7SIKrPpIuph6r7gq9yYuXTazWYSS-I5BsDxoF2fBkoYPDINrkbAFmoyvScC0A31UT-mPWy4e6iH-I5MWjVaZ_PRHeUneq9eB5tII-aee_5LVbMkxbARmS0JfLhi3nXiPLNkI_gNHCYCbQBG_YyvOUfh_Ckt6jEJZUJcIEA8aCjfmaSWYup0o9si65YFdZnUghcKXVUU9Psbzet9tZ6qz96C5TFbTO2-8YZROyFgOSETK5n5SkIOybv7kJ1AF82pr8IEH1e9NduHt4ZAoyZvF92srPImPpe1bVVDA1m52c6IOZZncjPZNP8WtNyjQrUWrtwiPpF3_Pt4XpJXPOMwScpxEHqVW1LQ1J8d_PuqeXLv2WVuAfzM09H7u0s8oPkEzOFguqvIFzQ7THM2VYMTGMKhKpAA8BocjOhycUklL3_PcC8lurZZ_jx2a1WJ42tt7JiR4GHBt12ieXd7fdVPH8sLsbG6GED4HYp01P_Q6JTHj-QpNaE-4MZDHmH1ZHopFPO6JdFLzGshA5t69AEz7Q5o2RuYMA74S8QKTyEpd1PzEcOUxpG6SWfuogOcUr4JoFGdH-dKY7DLK9qRjcLFi1xoaFWK6euWfpoh8TpejWpoWmdMzyMalKf-bd6GGbLV2AmPQWSU_2BjJmUwOwm75ggxDiuu28LOWsuuj3ZcBQiWpw7O8tsKwR9J94SXdPXaH7SkfWXRsfN8hCEez9cVBnqukD_q9AzfRayNNBg0Im7AW1A5QC1xjEu2q4dGAAbTL0I7-sb4qortB4CoVtmilqMb3Jldfw7dys5uCtd6qWFBwkzJn2CzEvfzvEyoUa2ZJT0BkKqPKFK2CoADCfc1Ut1Buzj4sbVZmZYrKmatH9Hyv6OfB6T_QZkPS6JdIimo96IPBSRpYbqYvzR3TwlrXkTjTDAN0rueoiGowFT071pcq1HmMxYZ0fB4NAhMzk8i1gm_FHGyGCymC-irc2xcc7HjhmB7h63CyPOxgFlvkETzmgJX8Tyx8chyhqn2V2ZHJw121sX2cbmqs5ZawIeT6Us1TNDbu-JfPXsl-PNFsxFedHapDx2oU0FbCQyoPuXUwnjkdGJ4LAwNiPK-XLsZlOHF9qhotbnQKEYxy3QPe2E2lJx7CUVcjlv5khk92d96OZ8bimobi5MusZuTyrL5Bqt4TCeQuxPpKyqnrmAAqBUBNXOPIE1ytkD6vanSK68lt9kk--Ka0W4QhIJW51rXuvsWbMOS7KBVR8QYSMUti1yXHC60uvdtqMbxbnZA0u3FiHajvHzC68ExKteQE71I3hMY7wA9xYPyzlyMmRYHhKIMZpNhMtOh8QEhrQmYqdwPf_8_6vhtdaoLHA0rcOWAZn7pckYBrXhCa5FRfbvDSlwAexG8-JhdCWmsU71J2zo31eQOxTPxIH-nhx62irCtFTAn_oDxRbKnpsaO5HEe--Zk-mLgv-9R4IlA0uzMjUFZvCQe9R8sipLKsmKbk9zc
    - row_index: 2000
      token: BFxm0lTTElhxJu6f7zhPBjuB8QgYD8ezoHyHCewbPw3rZ122K6lwR59xSwrFBWMwXdqiEYswIfV2kXsy0Dy8MAX02aWqVyDJmMfSJykNguVVKtgP07hzH0kN4fIRBoNHEk5u4Hecaz39s568-MnP5WEQY_X5EGqqZaVn3I1UE7SIXdPXhMiNf9jgZ6Ef3bGppyUL32c40JzLg8HuzSq-GAz8iHl5adxEk9xl2ygO2nFyG5yuTppJJ0vdonAsyeUZUMqmzKCarN5hc9w0ajqyQNX-iF1DYwCwH1HTuDwven-oHsJlnI4NZRdhOowg3li4XKp9IMPHQ7zJlj2N_2zBjKp7TLfbNnQd2JUDnwyIiFM1QTVYZPM2qxcJNVCsKjnRhJrS3MFrpkXrJIehqFVtTG-ZoF5gE_NcWKl5fTQhAZZDLAq__DwjwRhkRAuDsbDFtMd1sLM-PPdWYfUKTqkdrjUeTshmbF1flIvcltBrpb5RhIEsE-q-9ZhIgLKg7inOM7W4y2Z6tPfflXqaKsb4vN-B0BFZXsOECyKNcz-oBGpqu4seNC9sFS-RZZLsFeLYKYyyu6fTdOeqz8t4LBGLdMoYaZ3gVO8a7k_SLcV7E6LFjtzvxaY1cT0JQElraza5jm0j_LJIY3Sxp0HqssHgOSJozqKdnTK53bCPTyhFybQgvSSxjm4SmQ2Dq9QkVbrlCuhhz1x6NxFeBZlK50-s8nOyMS2sOZG2D-WqS-WToyWyFWp8MyAXwkCWlN6_3Om4_e1qVv5pv0ANk_LZlP0pVKZofCb1brdGiPGbmNVahfkk8AZroS7FFICEUG5Gve3__f_k_JyLLfppfBAYM48M5brzh1GykniEdp18sEJk2L0EqLb_YEDMx33dLykfODk7Hza4nTMJlabnd1O6ag0qkSVX-of0fGFwy8bqy3bYVQqe3PHYOQau6O5YNIP-ftKX1bvO-bkf9yDtvSsvpzUXuDg2nBKdVu7JrYhwt4T2lEOumYitWcD8wJWrc01k5NWd8-VnB1iara7x4lSHaP2-yBjAYdoK3u_ZF-tfx6HsT5k2uynvHFnHDQTfLOPKXOc3MCV_BCMfPNLzGSo2vlZX_vhTVHv93yM2ArlRtBHLcSFBtj_NG-PNrhD7yFN6FmGyvxUkSRUTMrtckI3ZNgEJDWEbuCo_EEaVdHPXsXFJ9RY2hO530O3_ROrb1KR7MkO1kxopWzYw_v_rJ08dgRyoaVTbwLnIgwU4OKR7ju3KKi0nomJPPG2fds9x5IKo6w1bajNC-iOLbU0337tsxSaZXG0EA7hivk4jEeEsMsU6mi2ruCNeZYLfOb6lryE97-AEPZTzzsl6sjIx_ftm7iQBUTl4LBU4yG4jjmM0Bao1qL7IH82HTU_wBJieMHlqFAcVnpwO2umqrMOzCqjfaMbfvuNWtpd2lt78GaSe_Z7PuB1ZikaIihOIcnOu6QfOVDwjcRqb_QWe1-ODIqdYB7nlUXUHAx2tZtQqE75T2B_Hz_Gd_SAB1k6IHP3nx_k8H2Wsne25_cd1Ni-N7RJO2uSOIaHaBjmg33qmDU528pJ0JAXuHwWzv4sCmivu6LI--7eddtoIgAeLYsk7POqbT_qoJpE65OaooZB9cRyYWSKnTtDpdd6jZw3fb57ViOpa-Ug8sjg1AUws6pBboyUXQA8GWgaWUC2f8YdpntLn38tu_TyEryA0R8SF3vIMHmKYRi_hCLyb1k99xPl1FmviE5I_uHhHXyH2TDPjiOu5iBcQGmROPCXuEjdsiG52Lmgkr21Smnrx3JGMt1OvvAV9zNAyZhU7GJZxJb1hfkeOZ5tE_PShHk67u3OCXkIcG70udAx44N7BQV99hA9X_XZc8ybI2Toojho0iaeYn0o32V6DTW0ZF6M-zUOQnRbdrG2vqAs8p7OsBeRsZnnWw5mgJLOK75BL6i5lNtssgcsKqrZ2wVuRmf5lU6fTpQ9QpLXCSfAcnDQqByZMtUJvlci01rgaeQsQfbaTLzVpiTNm2I4cXvHsg9aJyQU7Scpks2P1o5WeLRxxn1NVmvxKN3_O0SBw5qfaeXf3BJx_52PP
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:44569
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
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
  rows: a/14 b/12 c/58 a/15 a/33 a/8 a/18 a/31 a/23 a/38 a/54 a/6 a/19 a/25 a/10 a/12 a/46 a/27 b/28 c/66 c/61 c/49 c/57 c/43 c/64 a/35 a/20 a/11 a/49 a/50 a/47 a/26 a/57 a/9 a/17 b/39 c/75 c/46 c/33 c/30 c/5 c/65 a/59 a/39 a/4 a/16 a/30 a/32 b/15 a/5 a/41 a/1 a/37 a/3 a/58 a/53 a/56 b/26 b/25 b/24 b/6 b/41 b/33 b/11 b/17 b/8 b/16 b/18 b/21 b/7 b/10 b/32 b/34 b/30 b/36 b/4 b/20 b/38 b/23 b/3 b/27 b/1 b/42 b/2 b/19 b/37 b/5 b/14 b/29 b/31 b/35 b/13 b/40 b/22 b/9
  bookmarks:
    - row_index: 0
      token: BFxmVVjxNBxpu1bF2Fm_eWtTniqKO9coYz0pQE2jpheRRbn2-kL2_gO43aNoQTQSsd-7QydCnhqIHXpnOJJaHFMEwUkTIr06yWY6ZJvaYkZuMbtcZQnHerhvEJqggnC9fOA0Ut-1A3x_QG0QEBLoEyD6aPj5aoqV5TePevbIoxQ2ejDJMVkszFFV38IqC6IwJTr7-UXqN8E8T4L7E15TbV8THeFDRKBrXKjoDBi6J3b-DGy3g37oD_b9T0tN098iaWoG_5Y1-8wPJxOLO-ILnF5hc5V36OdUa9MucoxJfNIiSwOSOjLOWkDII3CjKd4a9tCLZmV-E28kAcr9vBeUb7cwblsVYHB1dGHSKEzkJbAQwX3p8IGbc5cThGNgwFfEN10_uAk8Vp-b89CGNzUwUGZroEomGsN0mCdI2HYQww
    - row_index: 40
      token: BFxmnxkQe8RM2RoZh0zP1P-cE1jbsBSXkVBFisQu0jd1k7LoS2CHBV4W6inZYTf88m0kgzgAMkho0Jt8R8RbX8P89L_dn7XDi28M4ech3sBb9DhCxMna7SOhQ8wNV8K0U2_bkuv7TpPQtVu2t3XzVDxHv465AUTTv4BH4aZwt0OmBCFDZ8tMI9fT3MRlnJRK4j0CgBs0pY_WiOg8pTinsKDQTsjQNKH6bBU1MbzcXd0upTbrMYsa74C-N1g_mfkxD4b1LylewT90CzC6QPwDw6s0vSVRb9XPQVn1nHpVzFpPb-yZJEoYpxLfFm16WVRlMznxdaloaqtNGvDtke3UiN2CgPqcFYrCGfPcm-eqgAS7XkywIg9TXedsMUnZifHxGXvwWy_oEw-rHjZfYth-K483pluGnV7YPv99Hxc372ccLpbZzZl5Su2x5nEsCIRgyjbEra-FYfP9lEBMoPqSltvhkUEuGraJnfcjEMJ4PQ
    - row_index: 20
      token: BFxmO1aen8sAvlmT8F0tX4bU-jzHtb6FDZzs3hVBtYvExnvUZEO5hkBSN_M75oI8fzko_VNV_UJz6G2EO_7TpKCqTlEdX3NIfiSXC9Jf6cB55bYjuZeGj_BADX7Z0rHPNoBdc0k6puk0q6JEbN8yiu2rvQKKQqNqgCz878jtA5-UG6r61tiGsGqtQhcR6HiQT-GPywjI5cShMij75GlK9uvFOxc5pmXxz57rZmh1amQRIMhCW7p1j0NulO-MlpSawPRhFXiH3mqRoCdEiwPnlyZvrljdW1stNvCsWsT-0wvTekcjfOnXj16S76ZMNJnE1hKKzn8SxBi3t5KCJ0rxARf0u4Bdw8nE6qG0ydc90HJIMkgyhJpqcijApsqnxXuI_w9ZUK4pl9vNLZ8vkb-YxZeSpdCev26Uhvhjq-0IScHhJiq-59HealqpPvTQZIHeDVgUoojQ-Oqd7lJNV44_
    - row_index: 80
      token: BFxmtxxH1unC9aEOjy97PcvujpYs3Ei5hlJFmiFASM5posgRQXvv_0Nw_yKpcvyoM-kNVEug6F6kX7Zxr24UJ213tEkYLrg7znP_LTEqakhrfU_FCvg7jaFVkTNbeTNA5gxjrVJ1vEDEYbARQ5i1DbuJV-iI8Uiv8NH92nlxTV-I9QlFT77DyxoriDqAKwmKO5El7x50esqb4FHJs9bq5GI_ALELl9ORecIY0Gvj6vniUSDeR3L9jpHOkRgmP5Z2n2v-311IcLGWWKFQm6FSM0Bcxywvbe3rZ6XMoUOO-8Syv7iocyokMEiyrHh1qZCY7hWaxeLy2LqkSm43Gtp-y5RZM1haa2EJar-zbspw9qeWL2RW
    - row_index: 60
      token: BFxmFaAgQoapLmIB7T1B_6JbHFpzqrKNtOOGy60GwXco23nu6GjUFq6sQpz3yNQ_hprGCju2b3F1KMgYrcn7k74JYz7Xh27VqMQ6wJxthO1wZlOiTaNqkfOXzuyiu9_a54iHyOVC7Fiq3bUe075onl_a2SYR5h3GfzsPR5vnDE0Ek59BFPjT8zb7cTIQPBt3aPBBRns17XqmLf7rq6jFX7JPBLo8Bntulo2RpazdwD3W1EhRQdVJqiMo4UKCzT31fhFiH4jmNWNsk4gfVbmoT4bzUs-rAuCpJyDDfpxNZ6VEgWBQbEowTa8LnjT3P-vMwOOQSk-lMQay0WoJiFUyMFZZg7Xv4qaEPNJuqXaNsJ7bFcflYQ2ry0FKX2yKSeA08B4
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
  rows: a/33 a/39 a/4 a/44 a/23 a/30 a/16 a/2 a/36 a/43 a/26 a/12 a/3 a/46 a/28 a/9 a/31 a/18 a/32 a/5 a/41 a/25 a/22 a/14 a/29 a/13 a/45 a/7 a/38 a/35 a/21 a/40
  bookmarks:
    - row_index: 32
      token: BFxm-iL-jH3fsDdl9NzMFh1_9EZA15_o4haQJw7J8j8PGGQ-JwpLTsSnxz70eTLFwDlEmCzFYM-yQLgDzkhkHhfvUTXvSHlbahYxpW1i4KcZBo5YQIM0uZM2EeT14WN_dqN3Hdq6viNjCbWM2od639wR
    - row_index: 32
      token: BFxmpKVaM8ygw9u9eeSuUFVuPs4iInCFJgGNQ6E9O1wONsRB2G2Z8PoIBUQefz1RleFOxEk6Jb_6KC8PvtMOZf-fg7fA-21IgOVuKQmCncmV2Cl-zkTrWB00na2iT7pl33HAX12M19iUVlAK8SST3g
    - row_index: 0
      token: BFxmNu7QNG8lNi1RWUd4IpCIvQ_enjy6kpKcqqEInBL9v_S74YP7opjrGEktprU0YoFvTM438jzcMWCc4ObtSucWmyyDoCmbOW-E4JakdE8dWkMhetGQgs9x5L6TSSwQMRpno9k6al0i_hEILG2leGscs8ljRDft0F4Fhh3EpzpauJKhtiFvc-TCaYJ9JTRXNDx8ktuh7XY3aAeA3Jw4dLD1ujU0-sazNy__08iCDa3IYbKEeD6jFRLTETYJlND4DtgD7V4WFK9uRHVdaL9dODuaQrjXp_IUhqveiLGryKjDtplfj6_8y0n06MKv8v67LXTx0vr0H0rPoK1cmBJStJsPpw5DktPFBe84I_SbYN38wv8SFdB0IYBDI_8
    - row_index: 20
      token: BFxm7j6gHTiuMKRAWV6NDzW2TeeUIL4H1Won63MX78CGm15NvViP1STuQnnSq2yzvDs-aZFJwZkzIAlWi3Y3rMDE0k2Wh-dOGk1uYzMM_nkYIzGjbefV631IXm2SUVX8PmVyC4eMuHWz6neEi9TtZFiFVd5JB-Th5HD2Z2szpffZzcgfZLlowmZhVfmqWiXqdBYXeSE6wBr4wmahtbVyFlBiJH1PJocR5NwOwgkMWwnOtKpVplG7aj6nhrYtuXgAcsFgffAycdAUOjv4eFjdeG30G6ijQLtvhmJoLHAnfleP6eDQbt3AXPXTJs_uRErC6KrvCcUAhbrgLRGehVRz
    - row_index: 32
      token: BFxmN8521VM-35J4oc_DUrbAQqD12bP6Mb9AyGCh28nSgvJ78r66Y4NlQv0Cdhmznp1fN2oPzAK4Pl_-k7ZkPEr5jVJg2dN52DKSqkzq1p1zyJaDHmUC7utRo9foENvl2gFE5jKFQrBMPkJ8uUDlrlFsMaG3kHM6LwPjKirtevoDhVSrGrlIbFhplWpbH1WCiNxsR_xRucaBUmM5G1Oo8Ac3PA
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:45073
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
        warm_connections: 0
  rows: a/6 b/81 c/82 c/87 c/107 c/69 c/49 c/35 c/103 c/68 c/12 c/88 a/59 b/57 c/116 c/104 c/48 c/27 c/112 a/32 b/95 c/23 c/51 c/2 c/93 c/15 c/5 c/25 c/37 c/42 c/90 c/81 c/45 a/42 b/38 c/61 c/54 c/10 c/31 c/3 c/20 c/62 c/41 c/9 c/91 c/111 c/40 c/99 c/17 a/2 b/4 c/43 c/47 c/92 c/30 c/71 a/101 b/63 c/18 c/106 c/86 c/44 c/84 c/22 c/7 c/13 c/53 c/72 c/75 c/108 c/34 c/76 c/113 c/115 c/89 a/60 b/11 c/52 c/21 c/64 c/50 c/94 c/98 c/14 c/109 c/70 c/101 c/66 c/96 c/16 c/11 c/39 c/117 c/4 a/30 b/65 c/32 c/63 c/110 c/46 c/80 c/19 c/102 c/24 c/60 c/56 c/95 c/74 c/58 c/97 c/105 c/78 c/59 c/114 a/49 b/111 c/1 c/67 c/83 c/33 c/57 c/38 c/100 c/29 c/77 c/8 c/79 a/33 b/83 c/73 c/85 c/28 c/6 c/55 c/36 c/26 c/65 a/16 b/19 a/13 b/41 a/46 b/106 a/73 b/33 a/3 b/79 a/65 b/12 a/34 b/60 a/76 b/5 a/15 b/47 a/70 b/108 a/62 b/104 a/80 b/48 a/29 b/59 a/71 b/9 a/69 b/64 a/96 b/74 a/35 b/113 a/67 b/24 a/43 b/39 a/12 b/99 a/87 b/8 a/58 b/78 a/23 b/88 a/61 b/91 a/86 b/116 a/99 b/105 a/37 b/6 a/8 b/20 a/94 b/119 a/7 b/110 a/45 b/97 a/53 b/34 a/14 b/71 a/24 b/107 a/68 b/51 a/52 b/103 a/91 b/75 a/38 b/67 a/54 b/90 a/109 b/14 a/51 b/28 a/48 b/36 a/103 b/69 a/106 b/25 a/5 b/10 a/1 b/45 a/100 b/23 a/40 b/35 a/55 b/32 a/90 b/120 a/81 b/21 a/75 b/13 a/31 b/100 a/108 b/30 a/93 b/3 a/85 b/93 a/11 b/87 a/22 b/16 a/63 b/80 a/97 b/1 a/27 b/101 a/17 b/62 a/10 b/85 a/92 b/73 a/26 b/114 a/9 b/15 a/88 b/40 a/66 b/58 a/41 b/17 a/64 b/98 a/21 b/18 a/78 b/27 a/28 b/96 a/89 b/115 a/104 b/109 a/107 b/54 a/44 b/112 a/105 b/31 a/74 b/68 a/20 b/89 a/39 b/86 a/84 b/92 a/19 b/37 a/79 b/102 a/72 b/118 a/77 b/61 a/47 b/44 a/98 b/52 a/36 b/50 a/57 b/72 a/18 b/82 a/82 b/94 a/111 b/29 a/50 b/7 a/56 b/77 a/4 b/43 a/95 b/42 a/102 b/84 a/110 b/22 a/83 b/56 a/25 b/46 b/53 b/66 b/55 b/76 b/2 b/117 b/26 b/70 b/49
  bookmarks:
    - row_index: 36
      token: BFxmOy6V-kiv45IyPpOu3RwskEeYpGi2H4QrcR8ns1CmGMa7LPBFwp4UzHXWr-cTLr11nZGQa6ZEHvp_MbRdbeyIi30CBrGiqMmJ4BbjeDwW8lvRpMD4WuWTgBz7646fVLKU-1oa6W6yGQwfCM62znuyjXpO14jHIAQIB2KXruyh_COv91hXcjVzHgpQy6A5doLx0XCI6nN8xVHIhPZfG7ulDAL6xgJGNofZhosm8YpRdET4qGJBTU4QA0jQh-IsS6TBY6OmUTid-cAUJkm9MqqCqk_Z68NXVnWv
    - row_index: 198
      token: BFxmnTh6i6RViiJ8_7zeZ2ZzcznyGvJZzfIaHU6dRlseNdN8jtoy_mjqgLnkTuwWYSoT-A7Zc1LvlVGel7N7FIfw-di_lcdyz2MNB64FPGkZMPDAPuuMGqfMA5sDRPQk1OjQ2dEY9ar_ehVP9ciI_oeeHWs5vvLpi5R6enMhov2A7HlkqMhfg-1ln7I45GUETFHgksgztS3BTp7_NeO9LmkGLM7rSLBe-sHRmx_2lL90-W4pw1ycvnfp99P9ASktro9cL0LJXN9OacInZVPP1V7w
    - row_index: 12
      token: BFxm98QRAdQV3vLNTeHmcOU4IIlJuf2eRSB8yY-kuoo5VTvpTZjidLrPJ4xEOb8bcXrArjW2GKKuX3E8Rusu6jYMTASJ6dpGZw-AToAkOMufZSH8ok_5PmX3Q8PVvc8hHKZSTGvtmOlz0dosx39SMaM00EFaNo_-aZIp-3t9wP8OPwjn62DIOyw88JLNoxpGsSro_DeSvKbs9TEOu9Dxm7HDpiz1ep2D6RCkYAVVPYDltpLaqpL2cMRGqANXyW_rACeQHwNWzwZdGBd-x-0KuvoHaT4XH4F4BZYcCrID7QDUQhTZ3oKy26kwZloMNB8kgzDw
    - row_index: 261
      token: BFxmZSpORshZM7dI4kh2llMvsrUYbp-LtVo_2HG2c6p1FxEP6WklvTBvVcv1HkwgLczEWqiX-jxfuV6wUUpCdzg6aegKr3too3AYDfwmsPh0kYcGXssJbe7A2b9_pvHUhSU9nb_cqeeYB_7SjTg6kq1_ZoFOLPUpDVp7atW9n8lNzn2yG8FFiDawfb-Kiys96wCPn4X_BpTBAyzCrqR54zyqdlKKmhjcjh_l17aZOmEDrGBBMUjsXCn8rWt3vnVvnpuVB8eClhYerwXeHn2fkg4ArdNkP-08HA
    - row_index: 273
      token: BFxmBoYsYeL8IyoxyWvHNqLtdPgiTTIwb56u5wPcmnxx3c5hb_ht6xzyhI0MjCvhIKGmsyeSD2C1GR6kqvZ60b8FXeMaE0FDi5-3y3k1-HvCpS_3etrpbxJzB3ojfBMDN8kWm0RVyzulJhFxVZqiTvFo-5J0ollmje5dq7QPKtp8uRteeSkha8ry0P8PWmveLYn9CPYuRk5ZlyIFmG5xDAoj9FsjiK9Hg0u2FpAql129nXoM7pSUFDx_obfO2MGUbFcjTfYwbZ-7NB8A4hQ-btB7xGobsLqD
    - row_index: 341
      token: BFxmuI48qEdggA5C1Mw4rR9T_wJf7n8tSziR9TBHaKOP-1eqdlZjg6gD1UZAhsRG_mxNEb4W6thWXLPAI0mcAyV48aRx5gRdH0d2KjCi0DhYlPEEzwVHqUosphobjJLy2ZkR3yo74m23EcR1lOIBqHKDzit4lESyFaeO3zWHE5Q_NVVu7uL4qSnluXr82FiWF2pa5FGk0OIK2axuRfT-jPfXJEb5zpv8vezrZr2MZDJn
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:46393
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 5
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:33437
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 5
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 40
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:33671
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 5
        warm_connections: 0
  rows: a/75 b/41 c/11 a/107 a/65 a/114 a/81 a/38 a/84 a/69 a/71 a/6 a/34 a/76 a/61 a/99 a/77 a/19 b/20 b/24 b/37 b/6 b/14 b/8 b/15 b/4 b/33 b/35 b/3 b/39 b/7 b/9 b/16 c/32 c/4 c/20 c/42 c/9 c/14 c/12 c/38 c/17 c/23 c/33 c/40 c/13 c/18 c/21 a/9 a/105 a/123 a/60 a/97 a/29 a/15 a/5 a/39 a/121 b/32 b/23 b/36 b/34 b/1 b/22 b/17 b/27 b/38 b/12 c/24 c/25 c/30 c/39 c/3 c/5 c/43 c/1 c/15 c/26 a/64 a/110 a/95 a/14 a/124 a/116 b/30 b/13 b/26 b/21 b/28 b/40 c/29 c/7 c/31 c/34 c/2 c/10 a/92 a/3 a/4 a/18 a/58 a/26 a/20 a/82 a/74 a/91 b/29 b/5 b/11 b/18 b/31 b/10 b/2 b/19 b/25 c/28 c/36 c/44 c/6 c/8 c/16 c/37 c/41 c/19 c/22 a/106 a/21 a/52 a/108 a/115 a/100 c/27 c/35 a/68 a/33 a/2 a/47 a/66 a/8 a/94 a/70 a/63 a/1 a/87 a/83 a/50 a/17 a/46 a/43 a/44 a/55 a/11 a/42 a/53 a/51 a/78 a/48 a/62 a/37 a/85 a/22 a/49 a/31 a/103 a/101 a/79 a/109 a/118 a/54 a/96 a/16 a/89 a/59 a/23 a/113 a/40 a/90 a/36 a/57 a/88 a/73 a/117 a/112 a/45 a/30 a/86 a/10 a/35 a/93 a/7 a/28 a/120 a/98 a/41 a/12 a/24 a/104 a/25 a/72 a/125 a/56 a/32 a/119 a/102 a/67 a/13 a/122 a/27 a/111 a/80
  bookmarks:
    - row_index: 14
      token: BFxmza0OKPWKB9ogSRaJwTcaiNA5XqW7HrzYqW7-Z1dC3oWc-eZw2TIZjBYru8M2t0vFJ6OGKR7s3Ir7ftQ3f-mJSnNpFhhgGSarB05iwLgYUbAxUo094mzXVJXAG5XpCzipfHBY5mPEkb1VvNdfA6alUJoCXQ6-Z7hwEgo9jMg_mOZMt1rcx-z3e9z_7DgX5GJco8O-RPlys6KEWKnb3WEL7YtUkO7hTS7wbInnT_APRB4gZrpxHs-JmseJklqBmgPtCGRTGiaDCUDWE4QvWoMd6YRwo9GHJDXdsVEIbtHx5fTS9I_zTHFr_nE
    - row_index: 42
      token: BFxm0gQG94SKNu6k4MfwPbC8K_gzqx_xRv_gGUZCcrD-up3KuNUvKzyCFjwgzLKfe5-j0a9d6vwPRgSWXeVJjEAo1XUhkM1P-w9-BM725cwKvRfNkULsoN0znXEsBpKdI0m1a7Fb0u9YlLTvUKhHaKvjEy9dbFJv0wnDDHFQfbucfRHDERhu_5K16YKUTC9lWmIFEt9pN7eN4ffNE0BXatpuyYjz033mB2R3SMIcQtqDbtXEFp9J4WoevoJhRHkwcElhtdhCP-4qsvtg3tK4mlhOZ2Jkx0Rw8K3UDFJ3DQfZwCJ--trlKfLcNms9laUL7MRg405zBicpiyGCi2Z6
    - row_index: 140
      token: BFxmjG1TszArZ019CEtyGZCmHw8xoPxzpzMiNzy1BVGRErUEU0EVq9lW43lnjpSUgph3jmlqbH6Lp7bAYmGBXfWi5jhyCfDt1mo1mmyoLdyvtakhNWvty8xinOYRUF_Wg012I98alkY3HovoiaZRL3t-Aj2Peca3Jb2ERaJuKIjr6L-gNrw8GU33ASHM0qwfkqMvxReY3wjAHMTa5dqGHM9slhSjbgtFfUxGEUqNgWD_yONu3qN9AmkC
    - row_index: 119
      token: BFxmKeKml9IQrMXn-Cw7c4QRzDl3cL5uKBHV0UxEkl4KmEYPod2TwAupAzyNHQOm-FUfcKc48Dzhc6LlhSPj8ZEZIgHeAKdPcivxrrfBzR0fzSyJoUj_MtmbaF7aPzCOKnrOweB3LLm84Wu0istYtb2WUj5LfJWO2wGeiSIZl78v2IwP1dlgC2plo78K0EN2ogoVvpaUW0UgzR2ybmX3-7iIBfh6vJ3H-VI4nyqzeimDN-_1Pq1T9_WSJDHgsDE8io3f-2W5ZKBvXSUWz1TAOLPobNPcFBDuiJq-Ae2_ClK8IME15YeC0ijKRlM
    - row_index: 56
      token: BFxmKLoRW0pEjWDkRH9AAZlLXcyuqxzmiJ5QB_tDytnKMFs9MfeLt0TCndxUnIVT5PvwQ1JITyS-pGJCAa0GjJ5MqrFzHthAewsga6W3GNUMs_rEPDDSDTArefWIPm0Gd9ZtzlX9nWCDE6rEm3q-Ngdp65qRzBQUVrxr3AMjed95nhgh_IUCmmcPaGwsF84CKHB-ORM06SfvY5GPGG3yPAFi2fl5SX0jkU9RwKX3Sba2hihipM-YY2c7B4dsEUgvDmJBDmyOrA2hVSDDJrqNAy2Zz8IcYXR49nE1udpsKDB2pH8dYtNO7BLI1hkas7sTapYcPA
    - row_index: 161
      token: BFxmC6AonV3nQ-CeKfTkB_R6oxW3MJC-MgejnjPKgxarF-xy-WsQGlD1MRPakqPZdLU9U0Li1BcwPcKS88gJqa4Yz5XKIqJvCEdvPGjHwN-BEAuB8Z8fvg-eDRHt3ukGw4JrSBAhFc188ghlvY793FtIX-1LabTezTl70tYpaiLynKnbE7LWKMfA9yr7OC14rnsZZKoxbNe5QDI70_EKRrFTJciWQfhrD8GWRuyu7UyzvNhkECk7L35Fog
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 71
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:40043
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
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
  rows: a/76 b/24 c/26 a/69 a/6 a/42 b/15 b/1 b/48 b/38 b/31 b/49 b/19 b/37 b/35 b/42 b/3 b/10 b/17 b/50 b/4 c/68 c/85 c/49 a/52 a/39 a/19 a/77 b/2 b/20 b/46 b/47 b/28 b/36 b/44 b/33 b/34 b/39 c/21 c/33 c/57 c/9 a/27 a/31 a/54 a/37 b/58 b/32 b/21 b/12 b/43 b/57 c/15 c/50 c/65 c/67 a/51 a/72 a/70 a/45 b/51 b/13 b/56 b/14 b/41 b/54 b/11 b/40 b/60 b/7 c/42 c/77 c/18 c/55 a/33 a/53 a/73 a/24 b/55 b/5 b/8 b/9 b/22 b/53 c/12 c/60 c/46 c/73 a/9 a/17 a/16 a/63 b/30 b/45 b/25 b/6 b/16 b/59 b/26 b/52 b/23 b/27 c/14 c/48 c/64 c/86 a/3 a/26 a/32 a/56 b/18 b/29 c/66 c/24 c/81 c/25 a/14 a/30 a/38 a/58 c/83 c/53 c/34 c/5 a/60 a/65 a/67 a/74 c/11 c/35 c/75 c/43 a/80 a/68 a/55 a/7 c/59 c/30 c/28 c/45 a/35 a/23 a/66 a/57 c/39 c/41 c/71 c/70 a/49 a/47 a/20 a/21 c/74 c/40 c/58 c/36 a/13 a/40 a/12 a/10 c/56 c/32 c/4 c/61 a/28 a/79 a/2 a/4 c/63 c/7 c/51 c/3 a/48 a/50 a/46 a/43 c/37 c/52 c/20 c/44 a/75 a/11 a/25 a/36 c/17 c/31 c/69 c/16 a/1 a/8 a/44 a/34 c/23 c/80 c/82 c/2 a/29 a/59 a/5 a/64 c/87 c/19 c/79 c/47 a/71 a/61 a/62 a/78 c/1 c/27 c/38 c/84 a/41 a/18 a/15 a/22 c/29 c/72 c/78 c/10 c/13 c/76 c/22 c/62 c/6 c/8 c/54
  bookmarks:
    - row_index: 135
      token: BFxmOUqnzsZsEwEkOnPifNlIjLH6el-B2ErTtvPyAJGRWuJj9S3emykrkNrJzmN8WxsVRH2gBFr9hulVwQeFW2s_oXizFwITITVUS7sEacbVfYylmZZ6pb5y_3iB5OXC_8bFArmm2Adml_t5NrIA9nXfofrtOCISrd6HksORRcrvuW4V6f1NY_5EjsqqAoAUKHlqUvQ79mRUCNz0w-ICDC9foKLQnpLoxULzP5mP0KFq5ge8j7s6G9QawdHE868QdzwYalMVBVOZwg
    - row_index: 57
      token: BFxmAEZtcjuMlGcGZ7_monpQHrEttsiPqh7PTvhykP4W5V_rW3V7iBICe8igJ_cympuIPiPeKMJ8nm-4XFAxfXZsx1GpaVyfwfTBzEO10qEcGLK75sBcAQmZu42_-96Cf7G_6s7CWEyLFwM5axbcll45gZ-yx4NAF5AJnKr2uUnSbGXS2J_M2-HjMJo9eYcO2gQ1PhV7oiBGOqBwPGXIa3ZNM2wki6Csb7ItbZ_xEef25y2SEOBTINevmyT_I6eGwv24kRPH_gjes5-0y_37cT8njYPD9x0YTBHTQM59nWIdCoc
    - row_index: 60
      token: BFxmHzKwib91bccM-4vXUnuTAp5zp2AUsKcf2BloasWRh1kaVvzdjnTf4tLEDOkXcBjBJs-oz86vyDbEuZQ7doWNWjiE-z_Mxvw5dpfQ7FU6JMXIYVjKYfbzD6FoyTjHVTRbPNNLgOdDejiErxlyfA95VArSHGE67Po3T-s5ayFaWqbvncnl5jH_pk5_y6DqELTtJtcO5kKEffU2Pe5nfW9ZhPuWVZ8-u73XyJmkwb--1kqLQrPWPMKvrgIxery7apPlEgKg_kCDEBzucHlB4xXByEFDsGWf_K6qZfWlc4ftm7ncIw
    - row_index: 138
      token: BFxmex2wnVVARoMeTJ_VTbqQWsiED0au2aWGp9kZXI17_9jhVR-IVaR9n7GaghFiJrRoRwcsJFNkNXYyJ_Lm6hArVJ8qloztn3RcCtKP7mmQTxy6feIVzPDIQt7tRuINQTeIe8y1XhnjIi_aorY8aaoe5wvCOlh-tTLO8ORjMAmijexQV_yYT9xxwzG6h9PYMVhl3TDuBA9Lo5NdAf4UKfMHYyONdiAqIjfBAPVh6KobY1MCsW4U3ydWXjBLuAldNKaLaGjoZUu2HDMK
    - row_index: 24
      token: BFxmBrJtbz5Hu4hm_0dWMW7Nn7no9nTxMkDAiw_dAGTpw4YAPIQhSp115ZNgd3zlQO1jGN0RidbNV0wdzf0Huls7-YdHzvfp13AkllvJTgUoBm1Q8dZfVI1Xrq9Hx8K_BuMtEMwC-bPxpp6f6Q3Bx5drg_RIwjFyDGRRIl_vPupAikpW9GlGmHQv16zMAqAr-l5ycnmukUUDKEHgTn_2y8nLBVPmAKnn5c-nXlt045bCo7A_82FXPRKoRecq6DbqMot-LSS4jFTulMHBNUh2yN-T7-f3M2QFXprS86FioQEkBA
    - row_index: 6
      token: BFxmqhsrO9vGi7fS-oMHUH41oVe75HBhLmyhu8SWsVL1w-whdXvrMKtyTu7BAdO732_rov9VIkIhYvJUgTr51vegtOFtYMFr_nf6L8r4IChN4Tt0h5xXxlIfZ7LypcMzwlE1OHJaYfiY6NiknQrLCFsic0-8__CGDCCCl6wkZS0wYaQkVeNgkMnNUigh5a__cC-BvetDyfhrpMICy4xuLqW-PqZ4CmTyrhpgMZRbW3qnuMUn6mVeOJEoq6tjgGXbZRQ3XsyhqgS3dgnzOGjMXvhra_6O1D36Vxh2as3aOP7R0N2n8Q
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 40
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:35149
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:33843
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
        warm_connections: 0
  rows: a/93 a/38 a/36 a/32 a/24 a/117 a/84 a/75 a/10 a/109 a/71 a/22 a/69 a/49 a/8 a/81 a/53 a/21 a/121 a/111 a/79 a/56 a/26 a/94 a/17 a/113 a/82 a/54 a/15 a/98 a/31 a/12 a/7 a/116 a/28 a/20 a/18 a/97 a/96 a/42 a/34 a/25 a/91 a/74 a/59 a/51 a/14 a/115 a/9 a/80 a/68 a/58 a/43 a/19 a/83 a/44 a/13 a/110 a/107 a/89 a/66 a/63 a/61 a/114 a/101 a/70 a/35 a/105 a/103 a/90 a/64 a/60 a/100 a/92 a/85 a/95 a/87 a/65 a/48 a/40 a/77 a/50 a/120 a/119 a/118 a/102 a/5 a/23 a/123 a/104 a/2 a/78 a/45 a/67 a/108 a/76 a/47 a/1 a/4 a/86 a/57 a/55 a/30 a/72 a/106 a/122 a/112 a/62 a/39 a/6 b/74 b/71 b/60 b/43 b/39 b/36 b/28 b/22 b/21 b/13 b/4 a/99 a/27 b/72 b/70 b/66 b/63 b/59 b/47 b/41 b/33 b/7 a/46 a/29 a/3 b/76 b/73 b/61 b/56 b/52 b/49 b/42 b/37 b/34 b/32 b/29 b/16 a/88 b/68 b/65 b/64 b/55 b/51 b/48 b/38 b/17 b/14 b/11 b/1 a/16 b/75 b/44 b/31 b/27 b/26 b/25 b/23 b/20 b/15 b/12 b/8 b/6 b/5 b/2 b/69 b/67 b/62 b/57 b/54 b/45 b/40 b/24 b/9 b/3 a/37 a/33 a/11 b/58 b/53 b/50 b/46 b/35 b/30 b/19 b/18 b/10 a/73 a/52 a/41
  bookmarks:
    - row_index: 120
      token: BFxmSpqluhddazSoRX3fK-56hwxUkyDdbfx0BYUrvZmbjC_TQ5xz40Kdb_IFmznFaInHYHlvG5t7UXOd5u0qboGnCIaaMI4lZLO9G6uOUa4lDybOptjaXHlGWXDAEOw15LIzSE86_j02Z3FZt76E-QLmgEdIKCcNVH3kxrxGlpLzQXi_WPfnn2iobCI0xz1SGd65VAWPsnHsnfQcWN5WN47zFbFhKcLE2zzvHDIKWHsc5PaeeQbSujQoOx66LLkpn4XWy0rKnlvdhZ5TOo4uGH1fC79Bu4CvbGOaU6whZ4WRtROMwwH5C1d1AuNMxXlT9KCudju_T1WQcbrxUu2AShPLpdma0P6AeznMRl4o7hmy-lyOTRyjwVMnSZ4HowT-czJQItnalxEztKgCnPKxT4oi8y4qrBOTvycA3Rmz5En7kph7FA2lqO_cr4WO__LhGrIcvQ9c8jo0csY
    - row_index: 40
      token: BFxmRnARR5pz6_Q2FRM-9I19rBB2nkSaJNXy9ygOSjPt43PImqXl4Y_hNUYXKbVblZyKRIPsO7TS3GPKbLOdtvehJHtpqpd8S3_qWQKwd_Ia7jtbt1NyhS70NqdsABGtWm825TQyoTLB5R2JrSiKivXZwtxA7wKl5KWhtDa3gE8mF9Khtx53x2pFUyD8eBY7yV0-u9xtFXfBcSKGaSBurjQxsQU3qv9xHTn4CZU9AQjbZ_sCts_Newkv8nJVI1lKrjGfYAis0UBCkNi-qWNRVhWViK6LW1iCQyzGHnI1wSS_v9b1TTdkisRfdE31BbHcxlznGNl75YAQMJENUyBkO3-OZ96OrnaThE4WdoUdCNGIwX4Zd8FQPtxQ1dN40vY6Jq4T2UZV4lJMzHkTJQcKk2htTBJfedc0rGUAkJYL
    - row_index: 0
      token: BFxmt4R5w3aryC6Xz8B8ycnulbp0yKvDU-BCjIrcLQgDrtyuhwWFggTE930xJuldN6eKvEWM4rCNm_qPFeM0GZ1o2TM3sYsCUATSg-wnsmy52TZlvsG3VyBJ21EWgZUnl2CDQvjfZMGAfsLIrEJZEemcaACeXQp646HU6K_VHdFcIXwGyE-QmiCDgIt3R1vQ9-lzWRf-BCj-8M_eu8drzDhukDwnXwMNbFaytXQ48BDcUtJ2m0l3ac183AKm7I2WhKjzyYiNYvkwaumqf6tXROvz1f41l6UiVfeYGTwXf5QrEi7HS-CJbrctbb1imuLF-JYWCKVqqK1fnX2-aa-rha4lbrOfEZ2YrWc1sWu1JQ_VDmCu-QBxEaS0utGHNHQpxjiJvz3S2gW6qCh0s02C-yh1fSEHU6mWg4k
    - row_index: 160
      token: BFxmxUCjUyxw3LYWWeFlI1Xb8M_17f7jjCCpTXfGDxAxYpt0EcIiy3wph4Zya6LU1vFEfC60kAe9Asztq_o695SthnlShfpnhbSVLSKixNDV89ShjAdNKszSIEqFmWf_mJk6ia0t-lCgO2GPNwyyiLJtnoKpi13u60MVpMtF08JO3GCDoggBW3I-0GvmbmW5Y-u4vtWpP4H--lrTdi9IUA0I5wBU0f-4lA9wg5GQI6mjo4faD8kfgG61ZfMcPOiKrsss3rBIiO0nE7PEZglcIxR5zFZ62JaiRNmMrZ_oCRUSwbff4uYNMqMvgLMbKPu3MudYiHjVcnQx6I8I6i4XSniobJ67VkqTvAUhQA19FgMv2mPhrpK0K7SVaVE8wLEnoQbue4FMo3WDAJrhUmqzvW4WtHYO2A0nof68wa4FX0AhYxTECglxyiYsrguGrdoC_SmyV9PBHf-Ek5u5TlN4Lroyw4jLI4v9LUbtJw
    - row_index: 140
      token: BFxm2nVFhJs8nqD7TeVV22KqvJsUxY9EMh0Er4VVQyPBluLrDb7LI6vLpijnoH2IGcFhAkwWjw8QB78mym4zU2zpZCv3xYwvxJuWWYke57jTq3LQyQCwzpGB662JdqEq3t0GwYVtLcOhi3-HqiM1TeO2qkk85pr3Yq1Ni4IxlFkQfh50WYu9jG5isrVQD5Bv7fXjmHAWImUTTFOh3Z8GiWBBcF1ukYJBWVIY15lWm6Hix3zXCHpJge1pDO2CxT0YOUg6pEc_Gk13zuJuVF7dhEECJPTwXUjckysAeOCP6X8qZCZjt1tPlxvJ-BnhKLmFpfa3bK1iViseGwMAqBeUlvQL48kv3pqJ5FR8ZoUFlMjCro9BcyTE3Eg5-HCetTdsYeg6dDm-h-QGYjfw7AWxG0quaqL9y6LMzZYKESYNB1d_Jl26Cbz2Rfq-oowYatvdzNUVfoThfIaQa_t6YbztVsUOFo6JuFKy92Bw77XhBj9Le7xlhj80EbDez2M
    - row_index: 100
      token: BFxmUJxCQlid1Amy90vsaiC1wC1p0Ax7FKrK2xOhnsT_k4OhwZN0nnKMaLkzuNaWU5yXjysY7s5WHTus6Gy4sRIV0t8Q9SuvcuODCRyeD3XRxSNWHd6jxyxRlmi7_yw8zOEM7bQtotx5cYVLBpEh_vtwzB9b8FGDd_4YmZRGb0MBl885te-OA6obfp92PocitDDy2zuAeP8hHCSWULS0WcPrRl3-0KWnoPOvj-wp-HiTAkhhfKK4Zxg95Z1Nupdum802Qk4ZUT3_3f4O40lk2r2axt1SftXoNjmjrqBXlZWxcY8J6x5O2FVURN7Q5PfBdSGE2YCIPwt6OnzXs9s7Zi45c3yyFdyr5r8kOu74d3hpDaGyaZw6uRa0saG_zfK9mIINj4yO9h_fi_FOdg261qi_gLujZpGjRO6-JOy9jSl4U22lP75sLnW3xD0B7VvOZhs2bHzDQwpwCcp3_krQ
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:39721
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 2
        warm_connections: 0
  rows: a/57 a/7 a/18 a/50 a/23 a/15 a/11 a/31 a/39 a/8 a/34 a/46 a/43 a/40 a/4 a/53 a/45 a/9 a/32 a/12 a/28 a/13 a/54 a/52 a/24 a/63 a/61 a/51 a/55 a/14 a/42 a/59 a/1 a/22 a/48 a/29 a/25 a/37 a/21 a/5 a/35 a/3 a/56 a/41 a/62 a/26 a/16 a/30 a/10 a/20 a/44 a/27 a/49 a/2 a/17 a/60 a/38 a/6 a/33 a/19 a/47 a/58 a/36
  bookmarks:
    - row_index: 40
      token: BFxmhhWqY6BtDodhdUVN6soQkv8UF586aZSJO1xhTZvhmc2zO4OD1_04Nrq0j6AHc8Rcqj1TaLC6rcMcbK5tv4XdDlGJnCsE7lkcodPTqx4MFexb9418HEY1sUOlCl13MJ6gsoB2qDFraeBX-iqrW7CJ0JZ5CJREC9nQIjwpncSR_AjYrdACf3cUjt6XwUWO9sbs2TcK8crUrsSIRs5ALgq3ZwFWigxzWKUe0YQabhEwaBt7JlptLuArg5Mqg9F7_jmKeNVCqRKGFmwK2TQCD8bNP_AHZaTtSQi0BuVZKPYwh1kVAuh4zzxx9XIW
    - row_index: 20
      token: BFxmB8NzekmMrCl7E-z879sfBzIXFPGudyYHhW6hXS0qtBzxMV6c5sNGsOqFnkEFg83L0u2-NyHL4tWxlK30fXLTDH8i34UU7aAAGJIx8qLi05mj6nrriq9n22PXNHQNFFWktIrnXpVJiWAXfMj_M1gXB7ALRYmOd-mVF3zjPw_dhzDhnJtmq-skbsYUWc-sP6tG9-DK83-U1abnkh-hIA5hGJCBxOUMsHwY3aXlGC-GXzYdOO9pr4n9v3yzyJ8C_84whZJM10Dgh3diPUdbIxUPR7-sf_jmDWrEUZpPve0DNE5flswpy6JhrHhY
    - row_index: 0
      token: BFxmYtThETvs55rzkrB4D-UgjqVVMtHmA2k_GeEiU3N5zENhMOPQrG1Vdq3Ay6qt1lCLRIrwlTzRjhBD6g-Mwt9Oo7109rRggFG32X7F4pRmGRnHpIPpuwB46ESyrCnKUVd874Dt1hgcmiKPatwWUXz4nccx_Isg7XqRIOGXbUyD0McHq9WH5EveR2t2SlRZmbzYooyxIjPsfYbPEc-qVWOFtayqjGNj8lgc93SUC-jznKPWXvg3pxUIatNw40Kx2mn7G6qP16UbanSMo990GVTF4byu5EuFqJVAi3BjeRXf0uw
    - row_index: 60
      token: BFxmRwThPBwpceTo55sfApw9pe-TvfSQYTyHLnnJME_CqouNPtE7052bzwo9x0vfX2ye9WOAZfkcqdUKvdZuy74UAzXAN8YY3NkcbXCmymU9TbbQk7PPz1eZv8wo_zqXXYhQSPlTU2ILO04PvYKQW6L1HgDhv0utjKmtXeQlIDylhrpHlBEHwLobUv31CAhlzsIa1uXPx79I5e75TJuivPICmErWgg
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
  rows: a/47 a/50 a/8 a/64 a/30 a/63 a/26 a/33 a/32 a/42
  bookmarks:
    - row_index: 6
      token: BFxmxek8QhVOmT3xpVmBZtwrd6vXBUIFIp5uY0gbDJVCNjYgFBcJVfdgCSXySN49gxzLUTi6idjbqEEj-qA-4hafvISOSyMcF0BTFoScPTDInqzUdTSgv5nDPGxTqDEBQwECvO2WuKL1uQ-1rBEa8ylhv2Btgi3e22YQt9AE5d9tZWKZ8Hu7_h-NigS7ZZsYGOrEVZeZRAjaZ1aBtx2mEkANgUe9aWZt1j-uff2r752ccYFw
    - row_index: 9
      token: BFxmfuYdjrf09zQhuaxSKa-ky9E1kb-u6t9FsL096nep5KYjkIvEuyMX6VGTFoTfe7HwjRuGNA3SfoxwE1oJxkqmFAk04FphaDc5HtBHWNFGwYZfXRzfhaH27wse9bJqrFB3T8p9KnNXllYrgNNbg88JajbAvNYMZxJt8NDK9dLF4nSMNuFEHQv8YN8DsZLAaO0EAH-IpNVSkLy0zCYoeZx8xm0BBexSULGqr-Kw
    - row_index: 3
      token: BFxm3Z8b-bbmOneYzoo3hzFZ22b2_EisOa_2-IXur0AWGZpCHWtbKaPQld2ixOyFJNqWvg8SNIzlakqVUBjBUDSdVeh6qwbbt9csg1tFttlQzv9ALO5trv18fIvMZUoK1htrg1dMcl7E1aLdUar57eZZvUgAWmo3Ae9RlFBw4NnClHX7eiskBJs13Wh5T3Q6WW-3gOGschYwsr9tgYA9TQR02WqfwzlC-s5j47w6jm8
    - row_index: 0
      token: BFxm8Wlg7y3B5X8HFNDG6eMRX_IvGlpt_HZ4sXG13IeyHrnlFwQgOv7MqS2TrQM-1RtnDzOwYgqnGEgYycJT1_rX5zmsXpYCTBAC3EuOdIgjzzAJ2j2Yw5iVV3JE3A8zXNB_mM1l637hC_NMyF86dLRLILWWOkhEYT4XYlV7BQhts6Wbck15-4hL8q9_OyHIgQIhTNVP2dPlcoi-nKwnMGB-hBwDilsMyZji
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:40005
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
  rows: a/1 b/87 a/2 b/28 b/43 b/97 b/86 b/110 b/67 b/37 b/120 b/84 b/59 b/91 b/24 a/3 b/76 b/51 b/121 a/9 a/10 a/12 a/4 a/6 a/7
  bookmarks:
    - row_index: 0
      token: BFxm8yE39zTEpszwjax8FUjF0jXFbm0-241Zj-fyd0Xk70BHXTyfwpibIOAS4kurr2j0MIZcTtkHt8EGenC3HyXf8SUR2mRUuE6-AmCBNC-YyWdVoFi-Vs5Kqmyfsqq_744tvZNxjTz3N_XtLF93nHldjhZetWSHMfHA_WWESHSCr9vomUadeSpDK-OB9VBpNxZAz64BKAVbpaqwYj268YxflgmrvntZf_gX7B8MbjsMYFxULihRV6KoSW0clMdH_HzpIPspHRyLnpix-yCngARd1skil6k1TBNAd711NkkxEGLzuhXZAXDDxsiDqKDG9UfTxV4BeRxAMEez0vV_mmE1WzeC7_nKs4XfdZJOONuiz5ExGaAPZS_Bw325BDt28wATXUu87toaVlotDa0QNmBR6qeHuHY
    - row_index: 20
      token: BFxmuEXkCJ9acen0FzTCLdjiDyLIlFbhm7Go1Frl_7vX-MwS9swIf9_0uGYtqApcPIMFdjKNkM0AXtprrVdv18_y2ck4degGRrVYT0OU44hE8ifBNK3j3i9vJPeVE1uXJBn-wpOWiZlk1y-DKFLoTsyamrB8n8GCf2KhUNVp9J9KWASh4zCKR9HQf3LyjU-oePTlI7ePUGjBEWkwrZOzor9lzYGh1WeRz4bKp6IME7VJmmn8KbkskmqMZm5zp5drw6pK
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:37397
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 5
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
  rows: a/60 b/25 a/37 a/34 a/30 a/3 a/18 a/31 a/35 a/24 a/2 a/23 a/49 a/39 a/74 a/61 a/44 b/83 a/50 a/89 a/14 a/71 a/80 a/41 a/68 a/43 a/16 a/51 b/20 a/28 a/46 a/55 a/36 a/4 a/65 b/109 a/48 a/7 a/13 a/5 a/56 a/75 a/27 a/87 a/11 a/25 b/103 a/53 a/58 a/90 a/77 a/12 a/83 b/15 a/72 a/20 a/32 a/1 a/17 a/78 a/21 a/85 a/19 a/82 b/63 a/63 a/8 a/70 a/62 a/15 a/73 b/49 a/26 a/40 a/57 a/76 a/81 a/47 a/66 a/22 a/9 a/88 b/77 a/42 a/86 a/52 a/6 a/67 a/29 b/35 a/59 a/64 a/79 a/69 a/10 a/54 a/84 a/45 a/33 a/38 b/102 b/6 b/115 b/101 b/90 b/26 b/53 b/55 b/3 b/88 b/110 b/44 b/51 b/32 b/30 b/99 b/89 b/4 b/24 b/82 b/43 b/75 b/36 b/7 b/1 b/98 b/59 b/96 b/66 b/12 b/27 b/111 b/78 b/38 b/29 b/67 b/18 b/112 b/8 b/13 b/33 b/40 b/42 b/94 b/60 b/72 b/97 b/104 b/11 b/69 b/22 b/14 b/70 b/64 b/34 b/79 b/81 b/84 b/61 b/9 b/87 b/62 b/41 b/45 b/93 b/116 b/92 b/23 b/85 b/106 b/17 b/19 b/107 b/65 b/31 b/86 b/76 b/105 b/58 b/21 b/71 b/28 b/100 b/52 b/80 b/39 b/5 b/57 b/50 b/108 b/113 b/48 b/37 b/73 b/54 b/2 b/56 b/10 b/16 b/117 b/68 b/46 b/74 b/95 b/47 b/114 b/91
  bookmarks:
    - row_index: 207
      token: BFxmNmtzM0rgPMK4A_NFOQX9fv_i827klwHit4avVmiBFBEvlgM9c6NzDlJVm-P_x8gUTOOa7Xz3T39AKmOl9Z_soqD0d__SCGurt1NXevIuV5i7Ml5GuZA3cif41vU_29ZjJFkXqsv6XM3RNIFdX91BYslm8zTxPwpY7X2gT7ZG6kZXfC4KvT7HdutGCNUogk80wQ
    - row_index: 207
      token: BFxmc6R-2OLUYP44IZiy0e7NUy_b6IPBDDSPbYF6t_ylOvhvGCS6HB0FaNs_7AMOvMy5HjPI-CO9mIt_f5HjsAFUEMb4hvcYbMxH_dasM-bNWpvkYJpYtBj32m7FUrNqRh4vMyKNqEABRl_genI
    - row_index: 140
      token: BFxmvGFvScb1g9DD51ZIg5523WC1vhavgKlfe8gtRzuWwI5E-AXrczzCXBcHwc01GQSgqADCNCrUkljKeqLVtAYREbk9sJ0NToHkbptWdvYcfn_64RXS1AmREz-fAVhERc3LKlwu8uzkn3waN5WlQSlW2wnAcIGQPEWJR7OMOtm7AlsbZAYXqQfSBaj8zRC8HxmjYkqXdZPqkpZ60_957w1jketTdvVF6fSBwVhQTQ0eek_YTud0CuQutbDguXmCyv2tjhVEFSr59j6f6cuoaq_BwP33t8ffKCDDC7NB0jpEglCkoHfoz3CRTKub3YA8xos9VwpV2lEXg0cFawA-pA
    - row_index: 180
      token: BFxmSwfZxGKBSS2t70BVKCepqNIDTB1vdM68EODzaYrf01FHLD5RqT5k5ObE-iklHVU-b5zdu2eJdxf4s89V9ih2JrGndfzDU51Hao4omnvFmSmVeMrneFxIJnnkyclKjTyRDWHq7VMC0pHP1wYJRTGk1iAU3BcBv3JVXQiyzvcgy5rWnI9qEpcLZCq7O-VwTM39Mm3Bpzyj3YZJaQppxPMkxvAbKAiRq6ig2mqDfr2NSPABu50aj5JT6Hlk4RyK9CNEVoMCHGfPFOwuu_1jkN3fs6ANLNvHAX6w_4kt7e0zsTGNlRGspvg91h4uKU7cH9R1q96d2IV9u8hYN3Z2i2k
    - row_index: 80
      token: BFxmKYOzaczNqy8LY2-kMK5XTG9GRYs8YK97F7wD_q6ZBrJhnRDVvr5Nu5F36ebYiPYsHSruG1pBwoX4dvMpl1m2Y29BbOMtPxvbC0FPoVwpXc7B40OtozTFjcPHTph06wnUJmwBb0FQFN9TPZLDM-HOj3aiBITfWTfAvQywuSNg1lzEA-RC1FWHFDD8UQiez3_cPP5tvErGf3U48-BA5WTPJYyr74RYx7kztsfxWQ9t_b90SZKHSzl3G011QUBK-UE4wAFlUqr2o2Ao5F27IjEx8U8er8blS6Cw3xMgdpZ3zseLxSME__LgL4J23nFVIZYXxbWDXeNO0yLU2AWQk1GYWb0QTrPvF_p7zidUJ3VeNI_BkGHGtD51uoLq
    - row_index: 207
      token: BFxmNjitu-u0y9_3Jiw5xDkiDwjV6-uGpGzPTnYL3hl1kAkQ0wR10kmrUAOHNQlMLxw1uNFDVaKRmbc4f1kJFNJzXBVGu0NVgjxeP2MAfuy2Xoh7x7spCO0YD-O_tVQkThF15kH7xzrrzkyz-w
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
  rows: a/7 a/8 b/2 b/36 b/28 b/41 b/4 b/18 b/44 b/21 b/1 b/5 b/27 b/13 b/20 b/26 b/29 b/7 b/19 b/37 b/43 b/23 b/24 b/32 b/14 b/3 b/12 b/42 b/40
  bookmarks:
    - row_index: 9
      token: BFxmA1lqoOnylZ5FWo5-7rriUySZipvxps37U6jET0gun5-e3fN6L2aYNt9pJl4smQ0HKf7_7XGjQ7idGEHR5Vznebg9R5cfkB2pjuPWZluucqVR_EmqoInsVpwM6h--c9QwhSpOCVK68_ds-lf8Iyg-qlCI5R_Gc0gdshZvQk9GyE0Dn8gshQZWe-9OnFL7JZ4bVsU7o1WmHtdPulrWqL8k1-nWfolmDXTpkCS8yhLGfaNp-cEWm89wUzBcrSoteNFndbPQVI0aNjcuBBHNPSh53CqZ
    - row_index: 24
      token: BFxmY6LNns2mvfg6rh1xJdevRxCmMnp7QRmeY7fD-goyo47pKTW78A04E_LhBlDmwpr8xa2ZtZCTu9d9FBBq59_TZK9m00-wGlsWyrshU5c_ZVSnSyMEI3-BcELQf5dRwzclOKIgjoi6SOEuDgfzljoZHTm6H7wUFYMZEQkYmjZT-4GS53dzXROwObO3qCydR_mwKvrjIlbm_p0G1qi5pUvTuzC8fgbmQkIBgciyw-j2OudZtmp-QCmZ6mdb_lBFmfIUKmLcQGgzpOeq
    - row_index: 15
      token: BFxmMBH3IiVHt3QksG5g6sNQlzY1ToB59GJQAcJ5pLHfRksaObUSG8PzrKQDNLAhehvhzUMPT4zdMSC96qG7Dxrh6PILgnZi4-QVpjj8hupvtVJksMgY-Kf_d0f45HNk5Yb9HLIR_kswrAxxKfDQzv_4oPmyad4MSOKh_9Lq15hsGMsdo1mBbeKPn25b-Kyna9gJFe_qbM6c8vsUIZc3DZsbswSW107vPaKwQ2alM7jbi8pje5jflN2Fc7fxK4ybGS_Mti3ucbOSoxyL8DARHR8Uhw
    - row_index: 27
      token: BFxmATZ-ulW5r3BGNYYB6dlPwSFNvK8f0IlYkKOdB0qELzf5fsIg8gTqZJfEd-Bkn67HxXNARUkr_yJoQUU5XK3gFIaIm7mW0GrecuLoUSHWgORVgshJPIebMzSZyPR6nF4zBd6h8Nah7XCA8svUJ_-QqzsIpbbQqD1cXM6SMRRd4vPQzxIKdwQJafUjW4v7llJqmuuu-dMmDiOGwJPJEuyi-BuRu4GIJn3pRwF5a9ysdMRjDxSFa6n3qFAw03lc_DA
    - row_index: 18
      token: BFxmNolVKqzOVXAsXfYhtVl04w9jFp6bIH8c2RxfvywUwglHTW8TZTLGsCto-Rqq9wqzPbQD0rd1G9XKMUNsd5U6vYN5uROqUtsB-K7M-2EA-bGHU73pIT9UM7BVsnyvwhpk4eoahJCUnRy-im4eScgt4dnpfjjewmRIrRzhBl3kGNMJqAx7NbCAtJH2Nkz6uXINp1rsJda44EoYmcY-tZGAnciOaNfOBTXRFgMJSpbT0mZP4p47iW6hTBji5gp0yh2UB_R8n08fLxsDuUZyLVrH6m68zCvMWg
    - row_index: 21
      token: BFxmSaJsuDq89mNT4swijdmqbDWmLddRvhoVTMKKGdY4YB-lEvEzEXnOUAg4xpnnso-rK-rq8gmB3aVvYPN-3ke0LZROriQdweVNCzHkPJ1_Ej2aJ4oPRHJuT2RASeHVX8aVHFapHFR9sFj5rOjlzPkXrXpx37WBWxVr15pRIaiA8eCxTlGE7Qbd3g7qdIRJ5F8nI2BCTQrhCz8NfXCjEqyUeh_CPFANRadbemB1AFpvPxoCuJViPwuoczX4U2P0m8oc_mnwm48BlZ08BazmlvtOGhNsY4SAFO6r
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:33343
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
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
  rows: a/38 b/33 c/10 a/7 a/101 a/81 a/5 a/71 a/3 a/22 a/15 a/11 a/78 b/6 b/26 b/29 b/34 b/23 b/35 b/14 b/7 b/10 b/40 b/11 b/21 b/41 b/9 b/22 c/30 c/34 c/37 c/45 a/40 a/83 a/85 a/41 a/55 a/42 a/57 a/90 a/10 a/36 b/4 b/42 b/18 b/32 b/16 b/24 b/3 b/31 b/5 b/12 c/55 c/75 c/79 c/1 a/95 a/84 a/53 a/2 a/1 a/51 a/62 a/82 a/46 a/27 b/20 b/2 b/19 b/38 b/39 b/25 c/6 c/9 c/13 c/16 a/23 a/102 a/87 a/21 a/72 a/77 a/34 a/49 a/66 a/48 b/36 b/30 b/8 b/15 b/1 b/27 b/13 b/17 b/37 b/28 c/24 c/28 c/31 c/42 a/69 a/29 a/6 a/18 a/39 a/16 a/37 a/47 a/70 a/86 c/51 c/52 c/53 c/61 a/19 a/52 a/43 a/44 a/98 a/50 a/30 a/91 a/8 a/24 c/63 c/64 c/65 c/83 a/58 a/60 a/9 a/89 a/14 a/35 a/17 a/74 a/79 a/56 c/92 c/5 c/7 c/27 a/45 a/100 a/92 a/31 a/63 a/73 a/96 a/26 a/25 a/99 c/29 c/39 c/46 c/73 a/20 a/94 a/88 a/54 a/33 a/12 a/65 a/4 a/59 a/13 c/80 c/81 c/89 c/18 a/28 a/64 a/32 a/80 a/76 a/68 a/97 a/67 a/61 a/93 c/21 c/23 c/40 c/43 a/75 c/47 c/56 c/66 c/69 c/70 c/78 c/82 c/84 c/87 c/91 c/4 c/11 c/15 c/19 c/20 c/22 c/26 c/50 c/71 c/77 c/90 c/2 c/14 c/48 c/54 c/57 c/58 c/72 c/86 c/17 c/38 c/41 c/44 c/49 c/59 c/60 c/62 c/67 c/68 c/76 c/85 c/88 c/3 c/8 c/12 c/25 c/32 c/33 c/35 c/36 c/74
  bookmarks:
    - row_index: 135
      token: BFxm16pUOmNOQdHw3ehJs5IEmUFNd_S0dBM3sMygVFZKCDH07Pmn_HH34ZRmrZ3ATr-utEI_X0RLeRLLLT0accPpUr_V_WoZmT-um9HOMz-_Yxg1RlIDyTXX9BoU3eaF-SUppAvoghaH27RjdxBd9MArY_LS0EnwkaQNiJqyocpBy-w_AqpDpJX-GQ0GXVKZr9UyPDaIZR-FhyBB1DapRI14nQS5vi49H1rnUB4ydBADUWNsKtUMb27v7Q
    - row_index: 153
      token: BFxm8kWrXbJzniorrfvvuOXa2IzH-nXHZM0YzmYoD5M_lpr_tahR6q8dohvOE0XQlllDOCu2LABGgxQNsYcQsy7IJXXWNtf6DlSO0uPFB0cNyBiAHN2bhcTBbGg2B7S2ImDNXEDOm7jMT0BSN4oH4oia2rQiF6DJvHF-yRLDgaekx37Nyv7y3aKlGaOwkULpinTLsqtxM615EBucwef52Tr64FnxKVKSiw01Pya7tlfLS1OkxeWeCehc1w
    - row_index: 204
      token: BFxmA4z_xMog1_WW-8HEIyo-Sq0azHnjyFa9RtTsX8tF0JNq9Wgm9Tn4IR1DUv2UZSfc_AyYHb9OChBX0-XfwGRLJO1--7vi3eMauXy7TEVtSt1hyCoXTk16MrGoweaDd_9Gb7b0c5Z2QCMjkN6IR1fFO6RdUUaXoMc-N7jL7Dk-hQmYLobOxEH4URKLU_2HoxrptXUTqGDw030eqKek2KtDpt_NkdH6V7mxqCUEE3s
    - row_index: 114
      token: BFxmkHeXdTOMtLWXiZQX_ErcW0v626wlMPXcWSGsthobqBCbBmzbJioFyMX6dZ7gc6Foh19K_XWJAVhukNHSi5O6ua2vOwwkkrWh4ay_PeqSroxTOE5nOhtmQdcxzxRpdEPC19n4oIgmLe9llAu5GbV4K5ja4lhJ0jYCiofeW6pfpTHNGr44bC0tJNcJDYKoaP4LVlVd_TrEYbxTAeYCB6Vw6YFVde9wxIcgHnmMjaPuM1YY6ywC7V8
    - row_index: 168
      token: BFxm4Dp9ElymOB9sj02p0sMkcS-ShiQ07kjwYIJWG0-ERpO6C0a5AneJEnKVP43gdW-ZR5_ZB-d-7Y3_9cDwcCqd9BiuP4jS-Rspm3kdy-h8PuUjrn3aVPBmX7Xi6NbXIEyF4PtH76mc7XON5gvblBwBHRT090riSs2BQJlxs-3YlQ8Tsek7-VXF-xLlWmWnSlf3U7NkWAkDIU92OLhGUaOTBpwz7mxrmcoYCStYn6HnHw6A3lzrBMjnl15QRx-1V4k
    - row_index: 171
      token: BFxmETAfv_5ZC47AoTbkwTvCe4HH978kBuP5uOztG3VIry2faIMwn2LeMT-FKLvDthRjqlyaY1o8H65VJpHaItRBIdPkqWJ9jcz4H3vV6YuzWcY56GoYYi7vjez1Qaa8oISv78aPfLrOlC7bcQnv4AYIrJTqxQP4NnenQdx96tnY1wY5S7eExaeqPV4wkbi9a_az6WIGEH9-jML2DsnrRiKwFs_u9A3NTbh6BaVjWGyXQA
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:35145
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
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
  rows: b/72 b/40 b/19 b/58 b/35 b/83 b/79 b/2 a/26 a/3 a/22 a/18 a/6 c/63 b/34 a/5 b/8 a/28 c/74 a/13 a/10 b/77 a/20 a/14 c/3 c/57 a/21 b/16 c/9 a/16 a/27 a/25 a/8 c/78 a/19 a/11 c/29
  bookmarks:
    - row_index: 6
      token: BFxm71RPMNJaCTwUN_xi--dPJw-AyK2ZZloxg-tw7Sy1MHg2Ody8jmHA2q7zPU-4Oo7It-lACG7JBegv6IBde0vtDWlxFknUP5hEyCO_muomz2d63GNV0nkau-DbvwfpTGo9LecNO1AfGiBONDkmeeSMkbv9leIfAn3Vj4RtZHrfgFeE8gyIEbtsJB_zEjLLM49zaEUlPG__D_StbwwVqZTSFzltVq5aMREgjJy1d0bQZ90FUfY7JIsWQ1H6RfVKfqyDAyNcT1LKwiVCA4xM9tsUXFjJqRKohEu1SRwdWc6rWIX8-qocFGt_u114koACmCVE8pDtSEseJG_4ue2piJ6W5So
    - row_index: 12
      token: BFxm4UU0R6rWuJtrZz8HPs-pjDujwMLHL-4z1kDpQMohXUpHfBkhkwy0jVbCja60ZiwQZJy3W-v2fu6t6u3MRp9uUilE5UrG0LW0QyYjbfeXlCJRcSuKn_1ddpgVDvQiUEmJW0Op8j-gelVETQqeQjueNoIM6-WSJB7odIipyPTR-ZHBeXGgi4YWCfvohLQYFjUe3qjPqrEHnoJN8YAtoEv9OTT1kaJ2_oTLdF0BvhWijHp2oA23Nif4N8k8AIxrEesDA8B8XrEioYuIWfcZ2QLaZB4zJSpC_1e3hqTcVtWajC5VXXu6VkiR_INuJZnLj_bvCAUEyMNBCXnmM-kyMrZqe8Gl0VSB6xDClmI
    - row_index: 21
      token: BFxmZv7Ao88I7xIcvAX5YfnTgA0b0RD4c_tzbDW8UqbZKqjuCrUbs2v8xoKEmnN7Tv2qsv6oUR1aqUDUszsN0SB5rrZTrvPN4wo1ubZearRZZldJxnRMteKABC7wjXOxY8ePrbUrAngAnakDok5JES3YLuOonI0zeKjdbJ1S9LIWyCmYHgYpnb8J4BcE8MREmC5TJ-oMYGf8DQ9HIw6gni44mkVjdepmPesCnM-aflRMnLttY11izadevoZPkvq8BN8UfLrceDkKJJ5FTLzUJd71CL8tKvrev5aSSX-8vlw9oDbyzidgD2BQX1vxGRnplHRackuKGl1EqgP7LdgyupV6L_Q
    - row_index: 36
      token: BFxmSig1qyp9u15G9WAA9bmDT6_B0sEXlF8g9-BnTJ8a2oIFxbDuqF2kQT2lfuIBGU5glwcQvySI9FZcYm9zJ0VjlGYkgGIL-wfMVtgagYc1nZ7S0f_lcADeBoe_rskirOGgBpVnskR1OfQUZcxS0NRtvdHYSVgaVFnIvgt9TMQxmHrrj0ip9qJHr4x6BR7aj-Dfu5kcW0BeeDgAXEJcpYDLN4rrj3cWYcthuwcWuUF2Cs2Ry75T8Macgn8q5thtg4D9YSnQtrZmw2KfAG0a0F-CcLb-CidBOqns7g
    - row_index: 15
      token: BFxmdZVDS7Pjg_Py0otzpm7LE5IUGf0SpmKjKzTzCy6CD4z4IGFIvRXCGfSbAx4ruuso-qT6SY8xufkS7pFwmiatkS8-ivn4NoF3B2qNF0ggyK0uqS8fDAPme_DC_roXzeG5irRNSPJTE-y8sn3d4sPW5rc25arzL29pfe5yUn40xlRu73moM0I__2qftFvptBonqD1a1UytE6Y_dEFExTdrhi0nLkF-tAcJi3pc2c_OnQQjAe4kOpW2PDcbeSX_F_w8vllpMEO7MalNxskVsvsjlPPkWgFoqspfWZdbffTltGL2DM5kx0HSVTat9rgwW4GpYEaYC8thGXsNoAG85MyNeiTDKpvVzvg
    - row_index: 18
      token: BFxmg0keMAkPirRkFosBPkdhc8RU3hB0JkXioD9kRS5LHwbHfyu1UiK9Of93xFSUQnxQsh6ZnyNO_Y2bCJcsBylxlN3vw4StElysazlVj5llLbftoxdBa4tiC44eUcITuI0EIZPj4xZ4ZEgMCFyIGe8i2r6CWNEOWDYdioR2Oq8zB6PGgrHlF4cznFeypFRdw04DKLCwkORd6VquJO_mobwvP86yQXiwZAO530JAosWue65ZhZYwcJjZYchys4AwmaoA3K8FeVp61FZDLza3yPUYK2p6Fq4o31LKZ5cXJFSuCBqkwwjapLwlPzI9Cng1QLvPVt1fuiKI751FihrWXgo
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:35633
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 2
        warm_connections: 0
  rows: a/14 a/58 a/5 a/45 a/59 a/20 a/28 a/63 a/54 a/41 a/27 a/65 a/18 a/24 a/49 a/13 a/21 a/32 a/7 a/15 a/33 a/55 a/57 a/56 a/19 a/22 a/64 a/46 a/60 a/44 a/3 a/37 a/40 a/53 a/51 a/68 a/42 a/30 a/61 a/10 a/36 a/1 a/11 a/31 a/12 a/39 a/26 a/25 a/43 a/2 a/16 a/48 a/66 a/35 a/67 a/47 a/23 a/4 a/52 a/50 a/17 a/6 a/29 a/8 a/38 a/62 a/9 a/34
  bookmarks:
    - row_index: 30
      token: BFxmrNutjfb7quLi2dfS6KOFn2o_sJZx9a7JFVbX5FdAe1xVLnU9KQwFEEdJoRfOUxJ12kQ23SiWuYhevMAE3Io6QFJ7ncjGlr1MxCAwRP9KULUFN85PE_lDVflF958unZdBgqfaiNbllRLMMKit_EzYQvIxf9i9SU9u7OewWP_lRKRpkCsFbXgmv45H040ujt7UmHc
    - row_index: 39
      token: BFxm3_e-UE5J80FrWfVH-zpPYTrKLf4KhlhJ2eO3jt2fIrn5kyWcGMNnKlROg4TFavYr1xaBfkRPr5qI6xy5HWd4bK3_G5h8771DYA7P3T2COpb-injXPYox_taOVrfca9q9jEXwUOgwOXiVBVjgKgfZW-SNL4iuGBFGbL83tDbts8h0HRFZHs_8K4y1sZNZYip9B2Ro
    - row_index: 24
      token: BFxmPEFB8QjTAmodp82QqHFR0mFNuGdLYjWHtdcnBkWhNfE_U9YsoQYv_4nYyl3wamK3SRjXh0xkgaZ4UZA6tQjcPhJ6NMMo3Bz_J-D_8ZLYL8qyvRuZgQdyjC4qYLFs-G9VKZzWKvGFVVNUstWmMJniLyW1GkRurgXV3QXH9SwErG7LahcVKJdzhc4yuDVdD2DQcg-a
    - row_index: 21
      token: BFxmAuPF2zBKesuzuS9tUfobeIQ-5cZcIVWCgFGQnKyYyCbqoanBMhTWK8gEASekVOKyiZaGHZv9L2FsDu4AONGNUIpLluUsg05qb3-QRPjxk359cwk9QFHq1BpDXJCfRDvLrXDtcyuPvuR7SpPS-6vvS3k2DcxBmylClsq0-0GCHErFgEBF_xPXOn3wRw2kPtsJRoLyfhE
    - row_index: 18
      token: BFxmv-EsqgY_GQLFTMhROVqDcpJk_qqcvAR1qUeUtwUwJWNnwB1d4zxQfiBidTb_FlwLM4FJEMpe72oaE_4_MW5o-hKEsGQkcxTbyt1XJLAGk1c2z1hCXwD7aTy1MuXb-9Gq8unM3t6uROpthThPlZ-wupTBvi9BvltKXJ6bek6hGWMArOxL7WVewDU13JspQWaQ5F2f
    - row_index: 45
      token: BFxm3aCtqfMyzSJjasxQJFmg7v4HZHc68qC0L9c_VI9qdLHKFBWFIRhAopSChqzWDJ4KjUG_KF4IoClAX7zsScSrsZyxJnUCnZsitxFkvyljF7sWCp326auo-IiqYZ_tFlA3mIBvY0n9qGvkWfCSJDLO-x4EuTFORVwfsJMqxoQCi0d3kLTFVjo1fxlagvIGVONrp1uGxg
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 40
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:42789
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 2
        warm_connections: 0
  rows: a/83 a/65 a/52 a/50 a/32 a/8 a/72 a/35 a/36 a/49 a/74 a/53 a/42 a/38 a/55 a/64 a/41 a/11 a/75 a/34 a/2 a/69 a/57 a/18 a/9 a/17 a/5 a/7 a/78 a/82 a/45 a/51 a/23 a/10 a/37 a/76 a/25 a/79 a/6 a/24 a/73 a/60 a/27 a/71 a/13 a/68 a/15 a/39 a/59 a/16 a/1 a/12 a/40 a/21 a/84 a/56 a/46 a/62 a/54 a/58 a/63 a/77 a/19 a/48 a/14 a/67 a/61 a/28 a/30 a/26 a/44 a/33 a/22 a/66 a/29 a/70 a/3 a/4 a/80 a/20 a/47 a/81 a/31 a/43
  bookmarks:
    - row_index: 60
      token: BFxmvYMpsE7YY94hsl46x8YtVByi3HMxlMWVJbOZW91g4RlTruAAQjRvPrqF-3HDNmKHcX7K6qHg3JqrYxO574O9xfzbPZfRVokNVqJ_QPH6rGlxKxK6vUfi0Htk5NPwPx_JAqwa3Bx4x7SYNmpSIVQLjbXcjsJAvMVPCijjjvJ4iZOIHkUVq1wovJbpDAxKaCgjm0p24ugVH4NRd3dkNLiz64ysB5-_ZJPmN_Gb_IPRyRRJFcncEpBm4fBj0aGAx-ArPWxWq4T4g712R2eUVf5VBkMajhyH1VieYIokH-m7xerZZL1rC8CIKdyzKKzc8AvcnVKMqO1JelOaK6PHyHuqu-Ufj_5A2-pugdDOaa4EY4U
    - row_index: 80
      token: BFxmmtHZNNHnkPigyFtTvUCHpTLwrBJsL6Z_NJGbedon-bLoWAoykaeGp4nLULqpaRrqqmT6vJwGwtaWHdDtWn9Vz9hwdapwbamZD5ttnBladUy5B8sYWCvOEY42PNpeX3YuUfmRXHRUfqPcAoGOLvmxH8urfhbrRW2e2Xt5i61BBI4cOPSgXcrIisbvfronTKtRcqEFWkL_dmtgx_kAySUxlyMqDvoR1EW4qL3sb_bapA
    - row_index: 0
      token: BFxmIj--nMqJpIcIUiTQaFiZ8oQWgjpaNm7ydGUGKSfi9ffBLmPuwo3oGH8Rvsqd9O9AhlJ9BXVxBSwAVqCQ81UuGFtNE-kbKJFyJdl2Kp8NZbFZ1HXlkooGM8Hvo6q62PDTTpmeuTOjho1i7XjEhJNo9FcZqfZnO-IBJtazWZFy8KUWYunYbOqn1jidvEHNJP0JHzZ9ebRRVEokrxt5scNuB6vtheXMTSKRNE2ECKAqgmpSRAmXQt7qFXnnJwfJSOaEGi3jUdGeJE9ybvoycpxIrdc8SxUjMG0QXyp0OWVsDYZXf2tZ2Be75UFyePwGGrjVgVxvaWMJsUvMbF6vsac_tuU0Qdf-LIrAb_ZV4LG07w
    - row_index: 40
      token: BFxmOy6P4guvJsU-uz395T4GxkbnEGToeiqQthguCOxwac3Z-4DP5JcBA8UUeLSbYlvslq6tjvsRd8eh_lZ_0yP2rc7L4iutsQ5MoTL61YN7oo9AhZo2WutBsxhXTWGedPHbIQ0W05wM6H9fEzaqDW8fGHmZF2Y2efuDvjqkP-pTBJy0lzyzjDxiaQEpdVnVdyZWSzD7QGWqFI_LELIhWhAuwAU-lET9eBXFYTWElCVi1in3MxWziVuG-vyiEMz5B64cvt9H_dI3v9iN9uSkUqiGB0MVgrZDCg8d8h-ucDgX8KUbbHmsxvhbva_IP5GmoKfrvNKfvSQ7pQDmp_fs84UvLIO2_MoDcM1IdAfb
    - row_index: 20
      token: BFxmEUU6Ld8zUAsFKjvjtvmZb2J2w1WqU0cIiW3iCcL1N78rT7fsPoWPqNZmF36rpJzlLoACJGJig1UAGIXoCsS4F8jfRYJDsmnnmMsfBFEApFmsDbRfpi1DWrEt3ID1OuGp4SLa3cplVwFc64jXHqnUH-K44aonRiQFEOvbCQaXIE0HkqzibEHNMwmgfByJWoRojysCS7UL4vtIDsoiWQBvWcLZeimuY4belXAm4gINzyxplfyoQO4l-QoxpemuSgQJsal9fy8Til4mk2sk7odv-3aqxvVEcDE14Gr2iRTCfzaH8nY7ZAihtE5F30fKprG0ztLiMJRcipUB1AAFJSRNCslterYUSRbRJSxfnQLgOA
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 40
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:35911
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 50
        warm_connections: 0
  rows: a/70 a/30 a/4 a/73 a/35 a/14 a/44 a/34 a/8 a/60
  bookmarks:
    - row_index: 6
      token: BFxm-2zEUJyAM2x3-PnoKEAg5PHYffuGFTG-sicXvBu2pGxsF8mAlrtEfCwT02yrDzHVFtvTyHWVc6Dj7Ouur5yYnDCh43iSc3KLXylUWpZczPIu_SgdmfKRfHzekCbPHgvXh_SFShxrcRlTkmqP-bGbv88D4z45Qcv3j6jo0ylWIDJVnDH0xzvyVQHkSnrFx-PSVDP4A4UaRo1OlAfF1sEpdLtpMPLjYGaO7PKZ4WDPDtCT9LLhwvmodBadSTjdsA
    - row_index: 3
      token: BFxmZHND9y5UWAvPjufIGBiY7fNysCZfue1LKila2m6gs-pMixVPxmGT6dN-OqPdv9ujnHrgQRascYVhNCld4s-W_XVkNHwjtK3cOPDyi3fQL0EjpVe9t0h0ceFlIsU1xroIia-uoneES2WrQKkYRh4whc4d3KigohZqosm6r62PpT1-Ryu_zyNldAqVx2l1vMkkZFD3j51AHQNodPfAprAxbx97yJrWm5qExiVZfDQWF5RHcYf1cnlJDeLvwpk_zw
    - row_index: 0
      token: BFxmuZBRsOlE-lGG6BtMa6yabd3FdNVC1YCC4kkSjdW5WfW9qVaD1LVyVVMwoateT-9AHazsOb69t6RJ1jPv_vqQjy6UyUbUbDIvb2IUaODMj1zk1Om3GgujRLzHdpBZKZ0fcnhI7wTlHlULU2LhSjq2fsi1fGUzidngfw91Xc2-EXZCn5HkV5SOC31Iih4-lYz_k4NgKcn8d-AU5_7BbWSKn5T4l4o4lZVg1yoCEN-doZ5412PEtg
    - row_index: 9
      token: BFxm-wUcbBC0U4IeYlGtbuF7D-0QJrpCyxfNIE_n9_YcO2lEqCPGcHKQMTayElsE-ZHK0mEfSFdIa6T6Dmjuiqe241gwSQGa3GOfizxRSiVQIzUZHgCsc5mwagYZu884Io_snnC38Ib9_YmB93qLmR-uswY1hTGMnAgwomlo-_utLYSE32WYmgQVdkOPlFkJjo-bttGVR2OS1q5sDyAnDeOVqvmx1PN40CP0vLXCcAh3IgID2_g6vJlkTw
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:41651
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 5
        warm_connections: 0
  rows: a/2 a/3 a/4 a/5 a/8 a/9 a/10 a/15 a/16 a/1 a/6 a/7 a/11 a/12 a/13 a/14
  bookmarks:
    - row_index: 0
      token: BFxmX3ahOqvLoq_Emtc2JWiXTS9HGNDxwgt-S5AzjJVb2Bc9MzSSGwHy8eIFNExWZCshmIlfI6nN3L7PVU903vopqtTliAI6q58i0J8tJbgYBY7SptYw8jifSJjJE3TJhwiTe7nuNUWHE-Dojdcyp0Cs9pcGQadpVK0ikly7Vrf58Xyn19TWQDlRnBCc2UCCLOjbmv1knpx-1Npljj0wywdIN4yHDXkVYI2IMGiA_V4-FxeEHgkyRrJl0GPyxiV5AR3gqs8vy3GrOKHcgj8_JSWlrhjwIkMKlXwgh7SRJJPWRRt7OmRmLq4lkO46KQ7l1KTDWDqdRA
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 103
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:35907
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 5
        warm_connections: 0
  rows: a/2 a/6 a/11 a/17 a/19 a/20 a/26 a/39 a/7 a/13 a/14 a/16 a/22 a/28 a/35 a/37 a/38 a/8 a/12 a/24 a/25 a/27 a/30 a/31 a/34 a/36 a/40 a/1 a/3 a/4 a/5 a/9 a/10 a/15 a/18 a/21 a/23 a/29 a/32 a/33
  bookmarks:
    - row_index: 0
      token: BFxmcY1OIciuxlep105GN6715YcZQMXugP0kMfkUFV2d9i3qw9QTPFTeCktJxc2Mu8mXthfcgNwGPlssMmIzOflvg7WCbz1Ci5AD1AZQ8FYUJmOjVyb4N03Ek2Mp3P6MyZuEi3zkifFxFEy1iKtNWbSidb7xghZOTs9lID7h2Weh-eg
    - row_index: 3
      token: BFxmHpTP6gQskb6-Y5EhWoibSYQopROCqYoSxXcXVVFp_i5eazAglEKNCgdpg10g-ksaBwEHzhPVPpfiPxgai_te2KmFaW2Bd0t9-m95sHPElY1L_QbmqbVqaD7n4AF3LoHQldFgrnZD2umPM044CLNzmum-vyl7tnL_iYroAQd4t7w3Vo3kHUA
    - row_index: 15
      token: BFxm1XJWh-SEXSNa3CLVP4w51WFe1k8uAaMHfGD4naw0cJgq3v5Zay7L8PWdxK1ji0W5jC_Y5o1mP-YU8akPbfE8r2pMBzQ8QjpyAe_05cwV7SkcVqXF1c03fnZrMKVHtzdE2tOADxJwkDC_KNfIQawqWE4w_1aLkV784QYos8YW2QhZ4FQeeRw
    - row_index: 18
      token: BFxmp28WvezCoUnGwRugvs4_QiSB3sCosStEI47OurfmmpHRYJ9paOwAXnaBICHxdY47ZoyvuRNb-ZFI_1v6bqIGZ941RiJg5uFBvIYTp127xtgiMfX_NBW8NPFQOhCiwzXvumEf4EDJRimYTxPKYHY2PZRgLSyvHKRAEeScdqq-q6NOJKP2qw
    - row_index: 21
      token: BFxmkjjI7KUg2HH64ehILKyxdiF98qExTo57hnJABAo47nNvcREUbCFdSJFztxOYk1SLxl5N0eLm_yDZ6fds7OR5ac5X3bFpQXdlb5CLROX29EQ2CqMllpli5oQnUZDT9VP3q91BMnJ6PSLm_qlos0YmTCMsW7XoZqKazYCJBequySmvhTfhcXX4
    - row_index: 6
      token: BFxmLOc9ugEhI90wRVeAx_p-b5D3A9XUZ6iRf3lsUyARPnjZH-QdomnO_Tb0JzVcGFC5zl9Xig09Omk2Ou24agJjI-BehX6aFKpophbsy9IO5UT_XgE4Njx_vD_8KSTpiwI3bEu0pO_ThzSlduLITUCPan_XuQQN-Uv2lTLwkSF0gp6bJQYTIQ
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:38799
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            prefers_ranges: true
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:46481
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
  rows: a/23 a/33 a/37 a/38 a/43 a/59 a/74 a/83 a/92 b/18 c/1 c/6 c/9 c/19 c/28 c/37 c/71 c/105 c/106 a/5 a/21 a/27 a/30 a/36 a/48 a/55 a/57 a/64 a/66 a/70 a/73 a/87 b/19 c/21 c/25 c/34 c/35 c/43 c/48 c/70 c/79 c/93 c/97 c/107 a/19 a/20 a/39 a/56 a/63 a/77 a/88 a/90 b/1 c/3 c/14 c/46 c/63 c/67 c/75 c/78 c/90 c/99 c/104 c/108 a/1 a/2 a/6 a/14 a/18 a/41 a/60 a/67 a/69 a/72 a/84 b/2 c/8 c/10 c/13 c/29 c/36 c/62 c/65 c/69 c/76 c/81 c/87 c/102 a/10 a/53 a/91 a/96 b/7 c/12 c/27 c/33 c/45 c/56 c/72 c/77 c/103 a/4 a/11 a/22 a/28 a/29 a/31 a/46 a/49 a/50 a/52 a/58 a/81 a/85 b/16 c/2 c/15 c/18 c/20 c/32 c/41 c/53 c/55 c/57 c/59 c/60 c/61 c/82 c/89 c/94 c/101 c/110 c/115 a/3 a/7 a/8 a/13 a/16 a/32 a/35 a/40 a/47 a/54 a/71 a/86 b/4 c/16 c/17 c/23 c/39 c/42 c/52 c/64 c/66 c/68 c/74 c/85 c/111 c/112 c/113 a/15 a/26 a/42 a/44 a/45 a/61 a/62 a/65 a/68 a/78 a/79 a/80 a/93 a/94 a/97 b/17 c/4 c/11 c/24 c/38 c/40 c/44 c/47 c/88 c/92 c/98 c/109 a/9 a/12 a/17 a/24 a/25 a/34 a/51 a/75 a/76 a/82 a/89 a/95 b/21 c/5 c/7 c/30 c/51 c/58 c/83 c/84 c/91 c/100 b/20 c/22 c/26 c/31 c/49 c/50 c/54 c/73 c/80 c/86 c/95 c/96 c/114 b/22 b/15 b/6 b/5 b/3 b/11 b/9 b/10 b/13 b/8 b/12 b/14
  bookmarks:
    - row_index: 40
      token: BFxmhIeLpPbUE6hExosKcHnHrbAR3SrCnAS5NhdSomrkUjDSDPtXYyG0_aQUfbz7JELfiOW0LsSFkhK44XpwEsvZVijRALa5mnUOGgN8XRIiu9rAqK2o46v2rVPZ2lIFhdMIqPZBzcgFUdF3gwUiLMzMLOP2EcFbwyURsdr7Lwpev0q7OPj9IYcF2-GLE7Yr_Hb7ewFbNo-dVTrLYMg39z7PyMwFM5LqzRvFdvgEwLC66v8wifdq2Xd6v3Kx3x5Zma8rrksFMsb_v7e2ma5MJ2YVpWGZmlVaePbsoRVdcC4OF9kZuU0F5o83HgeAHC7aWz2mq28XI0msPfKHJYChU3fdf_YAWhfLSNufjUsR-j5flwVpKp67NdDQcd2FtCGStUSBbodRD_uh9EGh6uPgVJDAl5hKub0F-0jEPtcvEEJbg4wZh0ePRC79Jr8nX75mhp4e_GRUMkbJV603lWfiUVE5KNnQ_RDElB3ScrCeFMMXxHaxuhxtYPybBcj56_5pDfDXCjnwdw
    - row_index: 200
      token: BFxmGA5Llcqu7RQ9QqUVlCLTMbqjO3dHvUgwBaI0PZaAPdNsGrm00yVlm5QV5LkW4EONpDp3hIzYW374eq3MjhS-JuGE65h00-QPjP14ZLKMd-pXF9LN-LHL4vKCeWUftVYOfN5OCH3KuauIPLGkngE2yq9sPwR6x91ZaQIMvd8rMCHg9YbOxzchfjCAcUxPK3F7Vzs2AUJ0lFZtedG57BNrLHVQ-BRck7VmTWeb8E3L3dW-3sZNvdhbE86RqMn78Y2j9BQcKY_nay2rdr7DiSUMGlBWFRpRiIXS_ORGH7jHgBe1BCYESr3to2Fg5t0zV5PasfCXJpGdJKyF8RyHXSEuenae5vv4zlQOdI56In5MR57MTF7Acjw0kxMVq67cNgXf7dnRfF-8sb4OMXmhKZBKAGJgAB28bcC_
    - row_index: 100
      token: BFxmboeO9ff0GUAu3uBc-lVuKkbZ8H_eG04ZUpJXMI-19Y9mldd8v7wmChpygtVqD_PQM57j5aGyWQvinEVY7xbYP37C3PiEc8vxwDtH2gMlzwWRzx7_hBcin4FcflOoXX_l4RylBgbkPJXAbYP3iFAwgA4rvuVstr-xXhbBLVlP04csdaWHqzG7U2xGSZ2iWlpKgBeUSSAv41hRxVfL0_EsDahQFVY7cusXx6y-6W2qOEPd8cXNfpmH6ATnmbYuF-w-pmzhgazdVBczSS20qF45VXecMVqibQm3LH4oz45tcf1-ECXgbujb0_r9chbTsb31fCK5yUwGpzxJZgXqm38ncUignviN_JXv7s8Xx8Y1BGkindRPcAgS5YZ27erUE_68BqlzaAuJWcPgOuMVj0ScRDfndzCfILO5GUPhQeGUlimnItktLAF4hDBNsp0I4vnU-VyPyc0LEW8rUH2EtCWxj4oqUd-2EsXEOSxJlXEw0ZYE5uo4qccHH24vJMDaPIyoBS7K9-CiOzgyO52G4yrp0b4hb0j14gGK2Pcvetu6OxoIwRtkwg
    - row_index: 80
      token: BFxm4sy5-94y-lE2H-DgegQW3jEBjrldZibWPeSifwBP4a45nRHEOmIBZHH4LjbYx0SV4t_AhVNiPpSWgvKneEQVcWk11Mi_9oc-NS2pm6BQbxtHmEI1-GN5926c0kGcy6GFw4CvLTKKuHF5KaAVTff71hJmA5T8951ELKJY5aue3qyEiiFuntBfx-Uo0FyjBzybPOG_pIkfL0YhYbmkURF2ipFCvFoHiBB5UMKXjMsrgaGs9wusVgir5nrdZG4taBfYYrYG2mxzqQXZTbpX-Ynq4zF3LRgqBzj-cGKKsvtbTLo6_PQ7rvClBKw7kKu4nRPaciq4ROoAL-FrFLbEEc2TYMBvsx2JxNSxB6MmHgs9KnLA2IZtDhC2zyeWLDd-YRnasf3pf3xgOApeBTOEzC_mnLkpo2OByWllHm0Gp0yTCwOq4ZLIjItOfnxchYjAYDf71bMFJAlqKUL1uA7kTkAuMDwSmZLYZrhpct1yYngBlCKjGg
    - row_index: 160
      token: BFxmJjvPQJzZm7rOnHoazpbyQVNUqnSPmbfj6UNeclWHloxt6K410zhAdmUurjR8bJdTp0Oru2xnnqzsH3r8NJYN8ohPzTDHFWJLA7KzIVNCpWkkuGVbH9z9DDKjAXqpWTCeamHbPuaSmLnMFWWXEjCGh7p7WJq4myZ9qkSolccpguyVIVe3GyqDe0UIPMTv5mDR6yJrlUAwFkeYJSnHvXEoG49xOUECyWtz4-8KGgU1W4YdyQaGCobDENxsVZoygPGV9aczomxYYJ-bJGDphbcJXUf5LAPl1lftsywlN493cjRRbcWL-k5z8byLtCWxtCZ_O_HuYbGT6Z-2rfDKsH0JQzwG2rDFJ5Ph126SeybO-5davclmZwoOa87bXsbu687ZnjYwJsbJRdKL1rd0jbit6Otah1vp-fZohsq8bTQSp-4G3SEL3zixdG_sH7YgnVdXCIDFpzW9G8KavV6MYfJPRNVjQ37L-neu4eNND4FBkqRjreTEUETLDoxQeE3qW9CVlb4_3dqoMfIHYF46T_XuuLjZkAwOEUCwbmzKy4xd3yEaNa3PeHVRCVhHJnEuUubhzMId
    - row_index: 20
      token: BFxmGs4-M9mpfs4uG-kR4zm93gngpk8zPDr5yH-ShObVACO1uSojw7w5TsiAKYw_Ro3Fl_ZNNxCnIiCdc-oudd82-YfWvWjZHk4pmD4ovOBgx3A69sXvdkJVbm0mIilb-pob-A5CHnxsvdBGyjrZpZTMBPJ8NyyL8-big3W74DdsTMjvI8LRr4PhbbPgj1o1yA3IK9qEJQylAKVr4Gzv1goVNXI3VQNrs0e3zagxQehL7vuXfuRwl9pE1Ux8xbn4FLTrRN-zsRkxPvT_X9S0kTUQQBA6_B7llYCF28LhUVNmya8JzYp7COXwbEMeJmRz7j6yCBOK1yTxU4CHLL-Qjanp6fB8IA5Dq8E-MAplhg3aelvkgSgpSXWJUeJjPoqbbmhtDYjxAlRs0lMwGty_xej1pXILYDVQWgLn-_W09WhABQhM7E0Vyx6QLu4zJd3_-lhH85iaunW7zLHW0AxxjX2nGT-beGg6aOcBS1HL6_orMkzfFO7bFNDdZSoLWAKJ1zpYQ2vKSVXJHWEk8wnqC86cTYiYq9b3h299vVhPV7QM9a2IBg8r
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:33673
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 2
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
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 72
        max_row_bytes: 1048576
        sortable: true
        keyed: true
        fields:
            tag: {type: keyword, pushdown: none}
            time: {type: time, pushdown: inexact}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:34637
            ranges: {-time: {start: inexact, end: true}, time: {start: inexact, end: true}}
            ordered_by: time
            prefers_ranges: true
            conjunctions_only: true
            orders_ties_by_id: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
  rows: a/28 b/94 c/23 a/5 a/44 a/42 a/72 a/76 a/74 a/19 a/40 a/56 a/47 a/23 a/75 a/8 a/65 a/3 b/50 b/88 b/70 b/69 b/39 b/33 b/89 b/64 b/13 b/41 c/37 c/14 c/21 c/6 c/16 c/38 c/12 c/15 c/32 c/4 c/27 c/28 c/30 c/36 c/8 a/38 a/21 a/6 a/62 a/35 a/39 a/63 a/37 a/60 a/57 b/1 b/11 b/40 b/26 b/25 b/12 b/46 b/21 b/49 b/61 c/33 c/35 c/2 c/7 c/18 c/26 c/19 c/20 c/22 c/25 a/70 a/15 a/69 a/31 a/33 a/66 b/51 b/54 b/73 b/87 b/31 b/4 b/5 b/62 b/97 b/68 c/29 c/31 c/1 c/5 c/9 c/17 a/22 a/4 a/30 a/50 a/32 a/25 a/73 a/54 a/12 a/34 b/59 b/74 b/77 b/15 b/47 b/53 b/24 b/22 b/65 b/91 c/24 c/3 c/34 c/10 c/11 c/13 a/48 a/71 a/26 a/46 a/51 a/11 b/76 b/55 b/78 b/56 b/27 b/66 b/60 b/58 b/48 b/37 a/14 a/29 a/55 a/77 a/53 a/18 a/27 a/9 a/7 a/10 b/72 b/71 b/3 b/30 b/16 b/7 b/63 b/52 b/90 b/36 a/13 a/41 a/2 a/17 a/20 a/67 b/79 b/14 b/6 b/67 b/80 b/20 b/35 b/75 b/18 b/57 a/43 a/1 a/58 a/45 a/61 a/52 a/68 a/24 a/64 a/36 b/92 b/28 b/96 b/81 b/29 b/44 b/93 b/84 b/82 b/17 a/16 a/59 a/49 b/83 b/86 b/98 b/2 b/45 b/95 b/43 b/38 b/9 b/10 b/32 b/23 b/34 b/8 b/42 b/19 b/85
  bookmarks:
    - row_index: 140
      token: BFxmL6lkBLkeRQTKfJEQgIw1lJPkJq9mBHATgA5y0buIn5_4dCMsnN7EdDmucgIaqDmMIlkb1TH38QXPmkxv_PDvXt1WU1fcj94AOH3K142SBdKOpFM3sihEeSQWOJgug1ov0LNk9LMoQi4GozxRw9Au8NZ1xOS_t2zrCD36gSOsmHagb8HB1_O-LOIx_CbyYj1Xx5Gzie7Vt0kI18bg94mgF5qlIvKMl-shz9tL9DPW8TYMABeXKNRwXUr1WIJ51-DghzUvUmwO3AXPhdmyVxLjeuBlc798YGRL5AnEEe6gYJYo4sB6t7ZZYRhTgwhNYhZ4KnNAA1x0L0ITTJi7J80M2_e6xF26F8y2Wh63boE1SaxO30lIHf3bSklMss1o3ytwLIziMbh1Pav-zmbALJQRyMkQsQ
    - row_index: 100
      token: BFxmIjZKrQpp_7Yjw6ik_XM2N7BH5e09yAdudCSUzHRgkycRKdjTFohmoi9fYxlcpWz-x-BYUU0j-1BNo_qdAZY72m6g1Pa5kSpGzUdaqd7qrmZTLj8OxKOsc1s0q4aW5Ueyi1wjtoPtiZ_YFY85HDnGZ1zO0PAEUHMgExbCEMFrO4SdEzaTMVLu45Tzzo5Y3UBTj873164omiOH7ePmmOOnycDYb6VdQ6kmqnlsd4TzWIVLn-dpKpKeTto17kLp2cIoU-21dG7IEGIrSEESGDUH8t6fmJt3FzmNzfQEo4UDhh2oVHUBoL8UIqv0d0_ksJuOa85p54AU9aaGzt0rMw8Vk2LfNQ1a63hCG8K3PrUDVyKjN1hvlmKxhlGhRZNOhpREmG_9J0F68rGTfwfhd92WgDh4hhtNsElqcUQgvRPsm3XK7t9R5QCL4BVRBetF_wi0
    - row_index: 120
      token: BFxmooPnfwG21aEr7o-5Amb1EkBzn22m469bBY9sJG72OAES-ZeNkYQI31WFSKb4Zkmqfg_Y06TYjeMi_d3v5fxaylpputYhRVPSOkt3VKNqmDhDsSg9YmJNPqqy-UPpKp4-p2fZ7ABWDW9jZ5mVTEYHlqpLnKsvqFcywqqtW_w-Ae0PrjHOaBI7T7Qs4-ISTyRTqnkn6T57Od5kJohRAjiGMoDW5K6mNQAO7oYJeogvANZsCHzubXgdhqMjGJ9gNEsxPOssx0BMl_c_rLTTzCkQTV8Mor64pZJfeSijzz0ydKmn6FGwmyFUbwqUxGq3iLXmhFx4610C7qF2H-4y-F0FHNTKhouNvOPFTOHaVi3BrqECis3TEOiYAcwzUYyxf-6KxQL_Brjn5y7GhM53iRSHH4XbUBLVDAocGY_SX_w6KihUI3oFglJWWn8gH6gTlh5VP4omzPCgiasX8WJ2w9VV
    - row_index: 40
      token: BFxmPMFTWkNGJklTHkvz6gvam5bUWyeILDZVAXVj3MOGaAGHM_WjOFa6YW3GMhTOzFeFezRNRZFYA2_qRtE4jSdOsTI9IKjRnPqIRfJkBydAkjkD9pZS2eNpAOq0rLr076bErVnq_kQfuJzbzfp9qlF4P-FINa89Op0fvoj80GHr4vchL-9hGy9cTbyoDs5SKH8REYf2t_Zi1bZvOmbLOYVb-9x93olIDrnCEGcYMtTas9X16c0bUM6LkmoLrFV5jCTQ__We1BdTHz37DYLXqkv9_5uyRYHiMxtJYEW5ji39KcYJYDWKlk2MdfK45J1TxK2eEX7bxJE7djFO0FlX9mevyd1WTOvPzv6uQNjEQTzYv1DBH0ilV-dBZrn-N-NOp7yT2ELCNwJCiZD3RcX1l9THpGSOs1IanXdimfJq1uekdpHGIMrSTQBdwR6vPcoqw8MQ
    - row_index: 160
      token: BFxmjdAWMVjGOVTjSCW0bWZdRrWsHJBPEBL5NTpfg03DxEI2YAnHJ-Aj7gpovrauHPhCTJKx_Y8Eop49W4GVeuAw8CfPzKaiIFpCWffS9SeQVXPCBkhnUDdW_oBhare9JwxgT9rvJouBHUVs8zuJoZjUrtdSdXn3Vz5oS2MP0c_7K-yGtyKq2ogemYABRgovwJY507a9y0wLBAI7PC3B6LZe67Qv3PftOL1z38oxS7h0hCjOT_ouB6l-cbuq6NNP3Q1yyhqYTQ0jtCXWo0dQ4YouUl6FcAuTKqA8ahNZUppyO64MsX4ClQjrLPJwlZ2z2igfZP6sWKu6pyI-NW741I-9rI_F6O2lTUFGKuENAmZompaqr6De27kjdyPuRZAztEFfOPJ-OczzPjd4oVkqB6ZzJd5yEWW6QA
    - row_index: 0
      token: BFxmTs_wCzKALh3o4W0lboN9cFE-jHAirkXBDZ4xXPr8W7XBq6zKgMVJH3tJTD6DpRFs82b3d8WA7c7gFr7zQTnpVMNhTnIk-TjXwZ19YT1SaF-RGScjYt5v3UGNK-F9b1Dd2hKTn90aThK9uR5ubekruA0zywv2C8l4ou9vfL_ihJGYMkMmQSJ4mmasWskh2HxbkBiJfe3YPgXgf-spNywH3R-aSQt3RTLWey7Kg5gxSXJF3bCzkxidxqKYAD3h2vYFtSFMO4S2U8Huo7BAYxx2bxfgtV5Gz728pzS8w-DB1z9ogrVbx_x8L33KvUjbNTU7z4Gs4d8pPQHOrOcsjka8VjE3GNV6gpWOjgI8ZqbmEHbCdYfup5jz8Acm6MhqyJbgAm1al2AeJmBSPySl_mYjaEo2StY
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
  rows: a/4 b/12 c/1 a/75 a/61 a/33 a/46 a/55 a/53 a/5 a/71 a/64 a/78 b/7 b/23 b/30 b/6 c/17 c/36 c/18 c/20 c/21 c/10 c/25 c/32 c/29 c/26 a/8 a/76 a/28 a/48 a/73 a/18 a/80 a/42 a/74 a/24 b/16 b/27 b/18 b/1 c/24 c/2 c/4 c/34 c/14 c/5 c/6 c/33 c/9 c/27 a/1 a/52 a/35 a/45 a/2 a/6 a/50 a/21 a/19 a/44 b/10 b/21 b/35 b/28 c/22 c/35 c/13 c/30 c/28 c/8 c/23 c/7 c/15 c/12 a/65 a/63 a/77 a/60 a/72 a/10 a/17 a/49 a/66 a/68 b/25 b/20 b/2 b/26 c/11 c/16 c/19 c/3 c/31 c/37 a/26 a/20 a/7 a/67 a/23 a/30 a/57 a/31 a/14 a/81 b/13 b/22 b/11 b/14 a/9 a/34 a/58 a/15 a/36 a/32 a/11 a/47 a/25 a/82 b/33 b/19 b/4 b/17 a/12 a/69 a/22 a/83 a/41 a/54 a/70 a/59 a/27 a/79 b/5 b/32 b/9 b/3 a/29 a/38 a/43 a/3 a/56 a/16 a/40 a/39 a/37 a/51 b/24 b/8 b/15 b/34 a/62 a/13 b/31 b/29
  bookmarks:
    - row_index: 80
      token: BFxmWygpepzC5Yb70LmOiCd6hv3V262psQoutXiihXg1O1BPgULsqi78DpzwTEG8Mr8iwNv7cY0yopV3RpUeoT7QUypLf-Zhz8Eh7GvCvEzBG_qqwt-mDiBehYTic2BeCWt1czmtWCaIEEt9aRcB4vMHWa6aElcqHDh5h83DCqOR1XqVPWLRL9_EzVpr2s2h_6s-83wkxtcUbgFSdNE65SOY4I39iWfIsJl2xVOb__KNcPqe9rFQmROeGp2naaReZFC9Ve_-MNSWCLgJyPc9OAPS0a2SM1j_fIps9DeXne4HJONfd6z8Ivyw0VIpn1RAH4rEN0SQCPHM14dH3WonyKke-pS3Hm2U4dXbmvj5Vh6LLIUSHgX1Qhah0XE3sSyHqqkUHrEc4f3gJFXSROPCNl3idJl4I8hUdm-oMQwMymZfzJZ_jiLa
    - row_index: 40
      token: BFxmAwG26lgbQ7vY0BsE58pYfQdFjxqMhRfc9oK3svDkw2XaMoeYX2gWtt1R5c5EX7bUpGv_1ynwG4-zCScOmr-c0Wo3a9uYRW3Gy4vXfTzSQQFym4xHbVxRgHwi9yjZjMXWYOCocDqBo9E2Btzha3Vn0-kUE6JQF18myydDeZeKrvtG9L1zgzKQh594-qFs9iacG2D9KLXw7yJLdq7fziK3eEw2Frxwe20AiNbsayPG76vcI1Zlzhx9o6Po7K8VPr7mH8WBdmK2bwk8WUvnlaPOQWVA3clWt6bULHqbjPZ5wjcsKKTgx17F5-srR_Ill7LI0_d6U3l99bX5lDzLZWTFmqMdKJMRAeFR-S7-9oem3wNhY8tauPrb736zeLGI9TZOtW3TrdK_L5DEgE9E9x4vFbtyQ6uk
    - row_index: 100
      token: BFxmHF083x1VieyzoRnDhEpyNLsIy0oWrmz54dGpdsmoun5TrHAMrbVsgkg8LjV0BasN19AgV32Pus3LlgTqeSjmpFKPXKaibRf1bQy839tJODdcJgHYBidnKv8wsY3mrNxyeMyxo3u73mR-CPT86CJv52WoB8p8CerI0HDW1rX97JTnLJA7TDSXFzu5-QaGZPGbtJgrej8M5BayF99BS4AK8m6kyf_CS-qtCw-AWGdy6U87ADarkMM6GJkoykoPFvfm_z47QHqf2XGgqEtoN2mkjCst3O2GCNjnEyPfV8VBnBvJcIsmvkTvjKTWtdqNgcO58C1iBGmAWP6y5C1roqSiuk1edd7_H6eUeEqGCuch5GnsYeDiC_8feEjbXibrW6CeYS1VRoqgGw
    - row_index: 20
      token: BFxmcMw8W5eJDkF5yLbSlhr6Ln6FbgffTzSkKALuRU38jDBdwfIH3a5QmipLzcks9mhLeyKel_WoAbEboeEIxi6Qu4YsveN_WLIa07aNBNQZ9Q6QfZtRQQPIzyBe-tCxFLp42VS_fwOpJ93Iihj3T3f6UxurG4NNg3jIWQL-LFhZh3nVdz_wX3YBGMw8ptZPwDY4W4CfFueD6eHY57JUh2kepKvB8rCoWLWZ2oBGxPNSioMkxLUjNcczvc8VLJi9YOxNssHcT94KpJ4D5k3ZIxzE5ylHyTUQmT2Di2jvhs9MGKQySPhzGA5HZeAVCU0z6HUjziw-pLaZ4gKYP293HFAwsN2O3tSsKC3eSL4nmZ_ETbXZ3HbyxRqLugR6C09yHMGb16rreIcSFIL3GLSRfr56uETB
    - row_index: 60
      token: BFxmks2TdDHZJzcmuwvDlb6frES1DMo0JTHEE2TwxDbBtoGmLxxfcXQvokFqZEy0m9bKp-iu9jMs9_wlX3mSxILmaFMBpbhuKevYBPLMuyN8UPP2G_MHWXENGLOEjY0eBqhs0focsmNyZW6QtxOCf3xojlfuV_j9SASx0923I0BDRgH-0Xu0GsPxEUUYPvzOAtybWCAC_x2paH_f7pZcy0WhiWLJS8WuUcWO3H7FrOFbADZYUAipVYv7ff4_BBRXrd5_3XVmdaS7UwAUABdKMwmGEyo4-EWXKYti8o-LqpxGgEcevc6a6mLI631g3A-IJ-sOmnxhCH2hUQKPX7-AVKN2yvEn7mBp583tYQHW7b3l4BZRJIx7lTMi5Jba_mYu8zH70IBhd_4W5FK3unX3FLWpL7-DSYY-X4Td
    - row_index: 140
      token: BFxmShw2k2kNM0LhF7-P2rDTK_AT41lUyes2svpj5fYDnktn2xMrUuwPGKfehri9nghEpQ1yDzVtd96wDDfGVUWvybGGsxllUCvh6HVmJiuPQVsFKg23J9fGy6d0sSVrCdId8NJzEeKyrV8CJo1I0EqsLaQ_gLDqdZRPnoYr4097BzRihkFJGtKqM3IZgNWj_I8Gu4rwy1lpEISXMeAeABF3wToCNUgmdhf3UvB6_BGTCMlipx9DMaugH7bXWS4i2MVLDg-orlvtzkTVd3RFPY8rga7WQoXfZAVTZ67sT7HszWp5ScfAwGEzbjPC9sBqcHFz6cLiApM65aPlZlzu99nQeDAXRqidFdqvFAJ5Nz_3gQgAf0SDRs2ViSuWPHVTsQyknjY
  resumed_page_size: 2
