- name: full opaque
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid
        max_page_size: 20
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", from: "{time.from}", to: "{time.to}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        fields: {time: {type: time, pushdown: inexact}, owner: {type: keyword}, author: {type: keyword}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            author: {type: keyword}
            owner: {type: keyword}
            time: {type: time}
        warm_connections: 0
      copy_count: 60
  rows: a/000 b/000 c/000 d/000 e/000 f/000 g/000 h/000 i/000 j/000 k/000 l/000 m/000 n/000 o/000 p/000 q/000 r/000 s/000 t/000 u/000 v/000 w/000 x/000 y/000 z/000 za/000 zb/000 zc/000 zd/000 ze/000 zf/000 zg/000 zh/000 zi/000 zj/000 zk/000 zl/000 zm/000 zn/000 zo/000 zp/000 zq/000 zr/000 zs/000 zt/000 zu/000 zv/000 zw/000 zx/000 zy/000 zz/000 zza/000 zzb/000 zzc/000 zzd/000 zze/000 zzf/000 zzg/000 zzh/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 b/001 b/002 b/003 b/004 b/005 b/006 b/007 b/008 b/009 b/010 b/011 b/012 b/013 b/014 b/015 c/001 c/002 c/003 c/004 c/005 c/006 c/007 c/008 c/009 c/010 c/011 c/012 c/013 c/014 c/015 d/001 d/002 d/003 d/004 d/005 d/006 d/007 d/008 d/009 d/010 d/011 d/012 d/013 d/014 d/015 e/001 e/002 e/003 e/004 e/005 e/006 e/007 e/008 e/009 e/010 e/011 e/012 e/013 e/014 e/015 f/001 f/002 f/003 f/004 f/005 f/006 f/007 f/008 f/009 f/010 f/011 f/012 f/013 f/014 f/015 g/001 g/002 g/003 g/004 g/005 g/006 g/007 g/008 g/009 g/010 g/011 g/012 g/013 g/014 g/015 h/001 h/002 h/003 h/004 h/005 h/006 h/007 h/008 h/009 h/010 h/011 h/012 h/013 h/014 h/015 i/001 i/002 i/003 i/004 i/005 i/006 i/007 i/008 i/009 i/010 i/011 i/012 i/013 i/014 i/015 j/001 j/002 j/003 j/004 j/005 j/006 j/007 j/008 j/009 j/010 j/011 j/012 j/013 j/014 j/015 k/001 k/002 k/003 k/004 k/005 k/006 k/007 k/008 k/009 k/010 k/011 k/012 k/013 k/014 k/015 l/001 l/002 l/003 l/004 l/005 l/006 l/007 l/008 l/009 l/010 l/011 l/012 l/013 l/014 l/015 m/001 m/002 m/003 m/004 m/005 m/006 m/007 m/008 m/009 m/010 m/011 m/012 m/013 m/014 m/015 n/001 n/002 n/003 n/004 n/005 n/006 n/007 n/008 n/009 n/010 n/011 n/012 n/013 n/014 n/015 o/001 o/002 o/003 o/004 o/005 o/006 o/007 o/008 o/009 o/010 o/011 o/012 o/013 o/014 o/015 p/001 p/002 p/003 p/004 p/005 p/006 p/007 p/008 p/009 p/010 p/011 p/012 p/013 p/014 p/015 q/001 q/002 q/003 q/004 q/005 q/006 q/007 q/008 q/009 q/010 q/011 q/012 q/013 q/014 q/015 r/001 r/002 r/003 r/004 r/005 r/006 r/007 r/008 r/009 r/010 r/011 r/012 r/013 r/014 r/015 s/001 s/002 s/003 s/004 s/005 s/006 s/007 s/008 s/009 s/010 s/011 s/012 s/013 s/014 s/015 t/001 t/002 t/003 t/004 t/005 t/006 t/007 t/008 t/009 t/010 t/011 t/012 t/013 t/014 t/015 u/001 u/002 u/003 u/004 u/005 u/006 u/007 u/008 u/009 u/010 u/011 u/012 u/013 u/014 u/015 v/001 v/002 v/003 v/004 v/005 v/006 v/007 v/008 v/009 v/010 v/011 v/012 v/013 v/014 v/015 w/001 w/002 w/003 w/004 w/005 w/006 w/007 w/008 w/009 w/010 w/011 w/012 w/013 w/014 w/015 x/001 x/002 x/003 x/004 x/005 x/006 x/007 x/008 x/009 x/010 x/011 x/012 x/013 x/014 x/015 y/001 y/002 y/003 y/004 y/005 y/006 y/007 y/008 y/009 y/010 y/011 y/012 y/013 y/014 y/015 z/001 z/002 z/003 z/004 z/005 z/006 z/007 z/008 z/009 z/010 z/011 z/012 z/013 z/014 z/015 za/001 za/002 za/003 za/004 za/005 za/006 za/007 za/008 za/009 za/010 za/011 za/012 za/013 za/014 za/015 zb/001 zb/002 zb/003 zb/004 zb/005 zb/006 zb/007 zb/008 zb/009 zb/010 zb/011 zb/012 zb/013 zb/014 zb/015 zc/001 zc/002 zc/003 zc/004 zc/005 zc/006 zc/007 zc/008 zc/009 zc/010 zc/011 zc/012 zc/013 zc/014 zc/015 zd/001 zd/002 zd/003 zd/004 zd/005 zd/006 zd/007 zd/008 zd/009 zd/010 zd/011 zd/012 zd/013 zd/014 zd/015 ze/001 ze/002 ze/003 ze/004 ze/005 ze/006 ze/007 ze/008 ze/009 ze/010 ze/011 ze/012 ze/013 ze/014 ze/015 zf/001 zf/002 zf/003 zf/004 zf/005 zf/006 zf/007 zf/008 zf/009 zf/010 zf/011 zf/012 zf/013 zf/014 zf/015 zg/001 zg/002 zg/003 zg/004 zg/005 zg/006 zg/007 zg/008 zg/009 zg/010 zg/011 zg/012 zg/013 zg/014 zg/015 zh/001 zh/002 zh/003 zh/004 zh/005 zh/006 zh/007 zh/008 zh/009 zh/010 zh/011 zh/012 zh/013 zh/014 zh/015 zi/001 zi/002 zi/003 zi/004 zi/005 zi/006 zi/007 zi/008 zi/009 zi/010 zi/011 zi/012 zi/013 zi/014 zi/015 zj/001 zj/002 zj/003 zj/004 zj/005 zj/006 zj/007 zj/008 zj/009 zj/010 zj/011 zj/012 zj/013 zj/014 zj/015 zk/001 zk/002 zk/003 zk/004 zk/005 zk/006 zk/007 zk/008 zk/009 zk/010 zk/011 zk/012 zk/013 zk/014 zk/015 zl/001 zl/002 zl/003 zl/004 zl/005 zl/006 zl/007 zl/008 zl/009 zl/010 zl/011 zl/012 zl/013 zl/014 zl/015 zm/001 zm/002 zm/003 zm/004 zm/005 zm/006 zm/007 zm/008 zm/009 zm/010 zm/011 zm/012 zm/013 zm/014 zm/015 zn/001 zn/002 zn/003 zn/004 zn/005 zn/006 zn/007 zn/008 zn/009 zn/010 zn/011 zn/012 zn/013 zn/014 zn/015 zo/001 zo/002 zo/003 zo/004 zo/005 zo/006 zo/007 zo/008 zo/009 zo/010 zo/011 zo/012 zo/013 zo/014 zo/015 zp/001 zp/002 zp/003 zp/004 zp/005 zp/006 zp/007 zp/008 zp/009 zp/010 zp/011 zp/012 zp/013 zp/014 zp/015 zq/001 zq/002 zq/003 zq/004 zq/005 zq/006 zq/007 zq/008 zq/009 zq/010 zq/011 zq/012 zq/013 zq/014 zq/015 zr/001 zr/002 zr/003 zr/004 zr/005 zr/006 zr/007 zr/008 zr/009 zr/010 zr/011 zr/012 zr/013 zr/014 zr/015 zs/001 zs/002 zs/003 zs/004 zs/005 zs/006 zs/007 zs/008 zs/009 zs/010 zs/011 zs/012 zs/013 zs/014 zs/015 zt/001 zt/002 zt/003 zt/004 zt/005 zt/006 zt/007 zt/008 zt/009 zt/010 zt/011 zt/012 zt/013 zt/014 zt/015 zu/001 zu/002 zu/003 zu/004 zu/005 zu/006 zu/007 zu/008 zu/009 zu/010 zu/011 zu/012 zu/013 zu/014 zu/015 zv/001 zv/002 zv/003 zv/004 zv/005 zv/006 zv/007 zv/008 zv/009 zv/010 zv/011 zv/012 zv/013 zv/014 zv/015 zw/001 zw/002 zw/003 zw/004 zw/005 zw/006 zw/007 zw/008 zw/009 zw/010 zw/011 zw/012 zw/013 zw/014 zw/015 zx/001 zx/002 zx/003 zx/004 zx/005 zx/006 zx/007 zx/008 zx/009 zx/010 zx/011 zx/012 zx/013 zx/014 zx/015 zy/001 zy/002 zy/003 zy/004 zy/005 zy/006 zy/007 zy/008 zy/009 zy/010 zy/011 zy/012 zy/013 zy/014 zy/015 zz/001 zz/002 zz/003 zz/004 zz/005 zz/006 zz/007 zz/008 zz/009 zz/010 zz/011 zz/012 zz/013 zz/014 zz/015 zza/001 zza/002 zza/003 zza/004 zza/005 zza/006 zza/007 zza/008 zza/009 zza/010 zza/011 zza/012 zza/013 zza/014 zza/015 zzb/001 zzb/002 zzb/003 zzb/004 zzb/005 zzb/006 zzb/007 zzb/008 zzb/009 zzb/010 zzb/011 zzb/012 zzb/013 zzb/014 zzb/015 zzc/001 zzc/002 zzc/003 zzc/004 zzc/005 zzc/006 zzc/007 zzc/008 zzc/009 zzc/010 zzc/011 zzc/012 zzc/013 zzc/014 zzc/015 zzd/001 zzd/002 zzd/003 zzd/004 zzd/005 zzd/006 zzd/007 zzd/008 zzd/009 zzd/010 zzd/011 zzd/012 zzd/013 zzd/014 zzd/015 zze/001 zze/002 zze/003 zze/004 zze/005 zze/006 zze/007 zze/008 zze/009 zze/010 zze/011 zze/012 zze/013 zze/014 zze/015 zzf/001 zzf/002 zzf/003 zzf/004 zzf/005 zzf/006 zzf/007 zzf/008 zzf/009 zzf/010 zzf/011 zzf/012 zzf/013 zzf/014 zzf/015 zzg/001 zzg/002 zzg/003 zzg/004 zzg/005 zzg/006 zzg/007 zzg/008 zzg/009 zzg/010 zzg/011 zzg/012 zzg/013 zzg/014 zzg/015 zzh/001 zzh/002 zzh/003 zzh/004 zzh/005 zzh/006 zzh/007 zzh/008 zzh/009 zzh/010 zzh/011 zzh/012 zzh/013 zzh/014 zzh/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 b/016 b/017 b/018 b/019 b/020 b/021 b/022 b/023 b/024 b/025 c/016 c/017 c/018 c/019 c/020 c/021 c/022 c/023 c/024 c/025 d/016 d/017 d/018 d/019 d/020 d/021 d/022 d/023 d/024 d/025 e/016 e/017 e/018 e/019 e/020 e/021 e/022 e/023 e/024 e/025 f/016 f/017 f/018 f/019 f/020 f/021 f/022 f/023 f/024 f/025 g/016 g/017 g/018 g/019 g/020 g/021 g/022 g/023 g/024 g/025 h/016 h/017 h/018 h/019 h/020 h/021 h/022 h/023 h/024 h/025 i/016 i/017 i/018 i/019 i/020 i/021 i/022 i/023 i/024 i/025 j/016 j/017 j/018 j/019 j/020 j/021 j/022 j/023 j/024 j/025 k/016 k/017 k/018 k/019 k/020 k/021 k/022 k/023 k/024 k/025 l/016 l/017 l/018 l/019 l/020 l/021 l/022 l/023 l/024 l/025 m/016 m/017 m/018 m/019 m/020 m/021 m/022 m/023 m/024 m/025 n/016 n/017 n/018 n/019 n/020 n/021 n/022 n/023 n/024 n/025 o/016 o/017 o/018 o/019 o/020 o/021 o/022 o/023 o/024 o/025 p/016 p/017 p/018 p/019 p/020 p/021 p/022 p/023 p/024 p/025 q/016 q/017 q/018 q/019 q/020 q/021 q/022 q/023 q/024 q/025 r/016 r/017 r/018 r/019 r/020 r/021 r/022 r/023 r/024 r/025 s/016 s/017 s/018 s/019 s/020 s/021 s/022 s/023 s/024 s/025 t/016 t/017 t/018 t/019 t/020 t/021 t/022 t/023 t/024 t/025 u/016 u/017 u/018 u/019 u/020 u/021 u/022 u/023 u/024 u/025 v/016 v/017 v/018 v/019 v/020 v/021 v/022 v/023 v/024 v/025 w/016 w/017 w/018 w/019 w/020 w/021 w/022 w/023 w/024 w/025 x/016 x/017 x/018 x/019 x/020 x/021 x/022 x/023 x/024 x/025 y/016 y/017 y/018 y/019 y/020 y/021 y/022 y/023 y/024 y/025 z/016 z/017 z/018 z/019 z/020 z/021 z/022 z/023 z/024 z/025 za/016 za/017 za/018 za/019 za/020 za/021 za/022 za/023 za/024 za/025 zb/016 zb/017 zb/018 zb/019 zb/020 zb/021 zb/022 zb/023 zb/024 zb/025 zc/016 zc/017 zc/018 zc/019 zc/020 zc/021 zc/022 zc/023 zc/024 zc/025 zd/016 zd/017 zd/018 zd/019 zd/020 zd/021 zd/022 zd/023 zd/024 zd/025 a/026 a/027 a/028 a/029 a/030 a/031 b/026 b/027 b/028 b/029 b/030 b/031 c/026 c/027 c/028 c/029 c/030 c/031 d/026 d/027 d/028 d/029 d/030 d/031 e/026 e/027 e/028 e/029 e/030 e/031 f/026 f/027 f/028 f/029 f/030 f/031 g/026 g/027 g/028 g/029 g/030 g/031 h/026 h/027 h/028 h/029 h/030 h/031 i/026 i/027 i/028 i/029 i/030 i/031 j/026 j/027 j/028 j/029 j/030 j/031 k/026 k/027 k/028 k/029 k/030 k/031 l/026 l/027 l/028 l/029 l/030 l/031 m/026 m/027 m/028 m/029 m/030 m/031 n/026 n/027 n/028 n/029 n/030 n/031 o/026 o/027 o/028 o/029 o/030 o/031 p/026 p/027 p/028 p/029 p/030 p/031 q/026 q/027 q/028 q/029 q/030 q/031 r/026 r/027 r/028 r/029 r/030 r/031 s/026 s/027 s/028 s/029 s/030 s/031 t/026 t/027 t/028 t/029 t/030 t/031 u/026 u/027 u/028 u/029 u/030 u/031 v/026 v/027 v/028 v/029 v/030 v/031 w/026 w/027 w/028 w/029 w/030 w/031 x/026 x/027 x/028 x/029 x/030 x/031 y/026 y/027 y/028 y/029 y/030 y/031 z/026 z/027 z/028 z/029 z/030 z/031 za/026 za/027 za/028 za/029 za/030 za/031 zb/026 zb/027 zb/028 zb/029 zb/030 zb/031 zc/026 zc/027 zc/028 zc/029 zc/030 zc/031 zd/026 zd/027 zd/028 zd/029 zd/030 zd/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 b/032 b/033 b/034 b/035 b/036 b/037 b/038 b/039 b/040 b/041 c/032 c/033 c/034 c/035 c/036 c/037 c/038 c/039 c/040 c/041 d/032 d/033 d/034 d/035 d/036 d/037 d/038 d/039 d/040 d/041 e/032 e/033 e/034 e/035 e/036 e/037 e/038 e/039 e/040 e/041 f/032 f/033 f/034 f/035 f/036 f/037 f/038 f/039 f/040 f/041 g/032 g/033 g/034 g/035 g/036 g/037 g/038 g/039 g/040 g/041 h/032 h/033 h/034 h/035 h/036 h/037 h/038 h/039 h/040 h/041 i/032 i/033 i/034 i/035 i/036 i/037 i/038 i/039 i/040 i/041 j/032 j/033 j/034 j/035 j/036 j/037 j/038 j/039 j/040 j/041 k/032 k/033 k/034 k/035 k/036 k/037 k/038 k/039 k/040 k/041 l/032 l/033 l/034 l/035 l/036 l/037 l/038 l/039 l/040 l/041 m/032 m/033 m/034 m/035 m/036 m/037 m/038 m/039 m/040 m/041 n/032 n/033 n/034 n/035 n/036 n/037 n/038 n/039 n/040 n/041 o/032 o/033 o/034 o/035 o/036 o/037 o/038 o/039 o/040 o/041 p/032 p/033 p/034 p/035 p/036 p/037 p/038 p/039 p/040 p/041 q/032 q/033 q/034 q/035 q/036 q/037 q/038 q/039 q/040 q/041 r/032 r/033 r/034 r/035 r/036 r/037 r/038 r/039 r/040 r/041 s/032 s/033 s/034 s/035 s/036 s/037 s/038 s/039 s/040 s/041 t/032 t/033 t/034 t/035 t/036 t/037 t/038 t/039 t/040 t/041 u/032 u/033 u/034 u/035 u/036 u/037 u/038 u/039 u/040 u/041 v/032 v/033 v/034 v/035 v/036 v/037 v/038 v/039 v/040 v/041 w/032 w/033 w/034 w/035 w/036 w/037 w/038 w/039 w/040 w/041 x/032 x/033 x/034 x/035 x/036 x/037 x/038 x/039 x/040 x/041 y/032 y/033 y/034 y/035 y/036 y/037 y/038 y/039 y/040 y/041 z/032 z/033 z/034 z/035 z/036 z/037 z/038 z/039 z/040 z/041 za/032 za/033 za/034 za/035 za/036 za/037 za/038 za/039 za/040 za/041 zb/032 zb/033 zb/034 zb/035 zb/036 zb/037 zb/038 zb/039 zb/040 zb/041 zc/032 zc/033 zc/034 zc/035 zc/036 zc/037 zc/038 zc/039 zc/040 zc/041 zd/032 zd/033 zd/034 zd/035 zd/036 zd/037 zd/038 zd/039 zd/040 zd/041 a/042 a/043 a/044 a/045 a/046 a/047 b/042 b/043 b/044 b/045 b/046 b/047 c/042 c/043 c/044 c/045 c/046 c/047 d/042 d/043 d/044 d/045 d/046 d/047 e/042 e/043 e/044 e/045 e/046 e/047 f/042 f/043 f/044 f/045 f/046 f/047 g/042 g/043 g/044 g/045 g/046 g/047 h/042 h/043 h/044 h/045 h/046 h/047 i/042 i/043 i/044 i/045 i/046 i/047 j/042 j/043 j/044 j/045 j/046 j/047 k/042 k/043 k/044 k/045 k/046 k/047 l/042 l/043 l/044 l/045 l/046 l/047 m/042 m/043 m/044 m/045 m/046 m/047 n/042 n/043 n/044 n/045 n/046 n/047 o/042 o/043 o/044 o/045 o/046 o/047 p/042 p/043 p/044 p/045 p/046 p/047 q/042 q/043 q/044 q/045 q/046 q/047 r/042 r/043 r/044 r/045 r/046 r/047 s/042 s/043 s/044 s/045 s/046 s/047 t/042 t/043 t/044 t/045 t/046 t/047 u/042 u/043 u/044 u/045 u/046 u/047 v/042 v/043 v/044 v/045 v/046 v/047 w/042 w/043 w/044 w/045 w/046 w/047 x/042 x/043 x/044 x/045 x/046 x/047 y/042 y/043 y/044 y/045 y/046 y/047 z/042 z/043 z/044 z/045 z/046 z/047 za/042 za/043 za/044 za/045 za/046 za/047 zb/042 zb/043 zb/044 zb/045 zb/046 zb/047 zc/042 zc/043 zc/044 zc/045 zc/046 zc/047 zd/042 zd/043 zd/044 zd/045 zd/046 zd/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 b/048 b/049 b/050 b/051 b/052 b/053 b/054 b/055 b/056 b/057 c/048 c/049 c/050 c/051 c/052 c/053 c/054 c/055 c/056 c/057 d/048 d/049 d/050 d/051 d/052 d/053 d/054 d/055 d/056 d/057 e/048 e/049 e/050 e/051 e/052 e/053 e/054 e/055 e/056 e/057 f/048 f/049 f/050 f/051 f/052 f/053 f/054 f/055 f/056 f/057 g/048 g/049 g/050 g/051 g/052 g/053 g/054 g/055 g/056 g/057 h/048 h/049 h/050 h/051 h/052 h/053 h/054 h/055 h/056 h/057 i/048 i/049 i/050 i/051 i/052 i/053 i/054 i/055 i/056 i/057 j/048 j/049 j/050 j/051 j/052 j/053 j/054 j/055 j/056 j/057 k/048 k/049 k/050 k/051 k/052 k/053 k/054 k/055 k/056 k/057 l/048 l/049 l/050 l/051 l/052 l/053 l/054 l/055 l/056 l/057 m/048 m/049 m/050 m/051 m/052 m/053 m/054 m/055 m/056 m/057 n/048 n/049 n/050 n/051 n/052 n/053 n/054 n/055 n/056 n/057 o/048 o/049 o/050 o/051 o/052 o/053 o/054 o/055 o/056 o/057 p/048 p/049 p/050 p/051 p/052 p/053 p/054 p/055 p/056 p/057 q/048 q/049 q/050 q/051 q/052 q/053 q/054 q/055 q/056 q/057 r/048 r/049 r/050 r/051 r/052 r/053 r/054 r/055 r/056 r/057 s/048 s/049 s/050 s/051 s/052 s/053 s/054 s/055 s/056 s/057 t/048 t/049 t/050 t/051 t/052 t/053 t/054 t/055 t/056 t/057 u/048 u/049 u/050 u/051 u/052 u/053 u/054 u/055 u/056 u/057 v/048 v/049 v/050 v/051 v/052 v/053 v/054 v/055 v/056 v/057 w/048 w/049 w/050 w/051 w/052 w/053 w/054 w/055 w/056 w/057 x/048 x/049 x/050 x/051 x/052 x/053 x/054 x/055 x/056 x/057 y/048 y/049 y/050 y/051 y/052 y/053 y/054 y/055 y/056 y/057 z/048 z/049 z/050 z/051 z/052 z/053 z/054 z/055 z/056 z/057 za/048 za/049 za/050 za/051 za/052 za/053 za/054 za/055 za/056 za/057 zb/048 zb/049 zb/050 zb/051 zb/052 zb/053 zb/054 zb/055 zb/056 zb/057 zc/048 zc/049 zc/050 zc/051 zc/052 zc/053 zc/054 zc/055 zc/056 zc/057 zd/048 zd/049 zd/050 zd/051 zd/052 zd/053 zd/054 zd/055 zd/056 zd/057 a/058 a/059 a/060 a/061 a/062 a/063 b/058 b/059 b/060 b/061 b/062 b/063 c/058 c/059 c/060 c/061 c/062 c/063 d/058 d/059 d/060 d/061 d/062 d/063 e/058 e/059 e/060 e/061 e/062 e/063 f/058 f/059 f/060 f/061 f/062 f/063 g/058 g/059 g/060 g/061 g/062 g/063 h/058 h/059 h/060 h/061 h/062 h/063 i/058 i/059 i/060 i/061 i/062 i/063 j/058 j/059 j/060 j/061 j/062 j/063 k/058 k/059 k/060 k/061 k/062 k/063 l/058 l/059 l/060 l/061 l/062 l/063 m/058 m/059 m/060 m/061 m/062 m/063 n/058 n/059 n/060 n/061 n/062 n/063 o/058 o/059 o/060 o/061 o/062 o/063 p/058 p/059 p/060 p/061 p/062 p/063 q/058 q/059 q/060 q/061 q/062 q/063 r/058 r/059 r/060 r/061 r/062 r/063 s/058 s/059 s/060 s/061 s/062 s/063 t/058 t/059 t/060 t/061 t/062 t/063 u/058 u/059 u/060 u/061 u/062 u/063 v/058 v/059 v/060 v/061 v/062 v/063 w/058 w/059 w/060 w/061 w/062 w/063 x/058 x/059 x/060 x/061 x/062 x/063 y/058 y/059 y/060 y/061 y/062 y/063 z/058 z/059 z/060 z/061 z/062 z/063 za/058 za/059 za/060 za/061 za/062 za/063 zb/058 zb/059 zb/060 zb/061 zb/062 zb/063 zc/058 zc/059 zc/060 zc/061 zc/062 zc/063 zd/058 zd/059 zd/060 zd/061 zd/062 zd/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 b/064 b/065 b/066 b/067 b/068 b/069 b/070 b/071 b/072 b/073 c/064 c/065 c/066 c/067 c/068 c/069 c/070 c/071 c/072 c/073 d/064 d/065 d/066 d/067 d/068 d/069 d/070 d/071 d/072 d/073 e/064 e/065 e/066 e/067 e/068 e/069 e/070 e/071 e/072 e/073 f/064 f/065 f/066 f/067 f/068 f/069 f/070 f/071 f/072 f/073 g/064 g/065 g/066 g/067 g/068 g/069 g/070 g/071 g/072 g/073 h/064 h/065 h/066 h/067 h/068 h/069 h/070 h/071 h/072 h/073 i/064 i/065 i/066 i/067 i/068 i/069 i/070 i/071 i/072 i/073 j/064 j/065 j/066 j/067 j/068 j/069 j/070 j/071 j/072 j/073 k/064 k/065 k/066 k/067 k/068 k/069 k/070 k/071 k/072 k/073 l/064 l/065 l/066 l/067 l/068 l/069 l/070 l/071 l/072 l/073 m/064 m/065 m/066 m/067 m/068 m/069 m/070 m/071 m/072 m/073 n/064 n/065 n/066 n/067 n/068 n/069 n/070 n/071 n/072 n/073 o/064 o/065 o/066 o/067 o/068 o/069 o/070 o/071 o/072 o/073 p/064 p/065 p/066 p/067 p/068 p/069 p/070 p/071 p/072 p/073 q/064 q/065 q/066 q/067 q/068 q/069 q/070 q/071 q/072 q/073 r/064 r/065 r/066 r/067 r/068 r/069 r/070 r/071 r/072 r/073 s/064 s/065 s/066 s/067 s/068 s/069 s/070 s/071 s/072 s/073 t/064 t/065 t/066 t/067 t/068 t/069 t/070 t/071 t/072 t/073 u/064 u/065 u/066 u/067 u/068 u/069 u/070 u/071 u/072 u/073 v/064 v/065 v/066 v/067 v/068 v/069 v/070 v/071 v/072 v/073 w/064 w/065 w/066 w/067 w/068 w/069 w/070 w/071 w/072 w/073 x/064 x/065 x/066 x/067 x/068 x/069 x/070 x/071 x/072 x/073 y/064 y/065 y/066 y/067 y/068 y/069 y/070 y/071 y/072 y/073 z/064 z/065 z/066 z/067 z/068 z/069 z/070 z/071 z/072 z/073 za/064 za/065 za/066 za/067 za/068 za/069 za/070 za/071 za/072 za/073 zb/064 zb/065 zb/066 zb/067 zb/068 zb/069 zb/070 zb/071 zb/072 zb/073 zc/064 zc/065 zc/066 zc/067 zc/068 zc/069 zc/070 zc/071 zc/072 zc/073 zd/064 zd/065 zd/066 zd/067 zd/068 zd/069 zd/070 zd/071 zd/072 zd/073 a/074 a/075 a/076 a/077 a/078 a/079 b/074 b/075 b/076 b/077 b/078 b/079 c/074 c/075 c/076 c/077 c/078 c/079 d/074 d/075 d/076 d/077 d/078 d/079 e/074 e/075 e/076 e/077 e/078 e/079 f/074 f/075 f/076 f/077 f/078 f/079 g/074 g/075 g/076 g/077 g/078 g/079 h/074 h/075 h/076 h/077 h/078 h/079 i/074 i/075 i/076 i/077 i/078 i/079 j/074 j/075 j/076 j/077 j/078 j/079 k/074 k/075 k/076 k/077 k/078 k/079 l/074 l/075 l/076 l/077 l/078 l/079 m/074 m/075 m/076 m/077 m/078 m/079 n/074 n/075 n/076 n/077 n/078 n/079 o/074 o/075 o/076 o/077 o/078 o/079 p/074 p/075 p/076 p/077 p/078 p/079 q/074 q/075 q/076 q/077 q/078 q/079 r/074 r/075 r/076 r/077 r/078 r/079 s/074 s/075 s/076 s/077 s/078 s/079 t/074 t/075 t/076 t/077 t/078 t/079 u/074 u/075 u/076 u/077 u/078 u/079 v/074 v/075 v/076 v/077 v/078 v/079 w/074 w/075 w/076 w/077 w/078 w/079 x/074 x/075 x/076 x/077 x/078 x/079 y/074 y/075 y/076 y/077 y/078 y/079 z/074 z/075 z/076 z/077 z/078 z/079 za/074 za/075 za/076 za/077 za/078 za/079 zb/074 zb/075 zb/076 zb/077 zb/078 zb/079 zc/074 zc/075 zc/076 zc/077 zc/078 zc/079 zd/074 zd/075 zd/076 zd/077 zd/078 zd/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 b/080 b/081 b/082 b/083 b/084 b/085 b/086 b/087 b/088 b/089 c/080 c/081 c/082 c/083 c/084 c/085 c/086 c/087 c/088 c/089 d/080 d/081 d/082 d/083 d/084 d/085 d/086 d/087 d/088 d/089 e/080 e/081 e/082 e/083 e/084 e/085 e/086 e/087 e/088 e/089 f/080 f/081 f/082 f/083 f/084 f/085 f/086 f/087 f/088 f/089 g/080 g/081 g/082 g/083 g/084 g/085 g/086 g/087 g/088 g/089 h/080 h/081 h/082 h/083 h/084 h/085 h/086 h/087 h/088 h/089 i/080 i/081 i/082 i/083 i/084 i/085 i/086 i/087 i/088 i/089 j/080 j/081 j/082 j/083 j/084 j/085 j/086 j/087 j/088 j/089 k/080 k/081 k/082 k/083 k/084 k/085 k/086 k/087 k/088 k/089 l/080 l/081 l/082 l/083 l/084 l/085 l/086 l/087 l/088 l/089 m/080 m/081 m/082 m/083 m/084 m/085 m/086 m/087 m/088 m/089 n/080 n/081 n/082 n/083 n/084 n/085 n/086 n/087 n/088 n/089 o/080 o/081 o/082 o/083 o/084 o/085 o/086 o/087 o/088 o/089 p/080 p/081 p/082 p/083 p/084 p/085 p/086 p/087 p/088 p/089 q/080 q/081 q/082 q/083 q/084 q/085 q/086 q/087 q/088 q/089 r/080 r/081 r/082 r/083 r/084 r/085 r/086 r/087 r/088 r/089 s/080 s/081 s/082 s/083 s/084 s/085 s/086 s/087 s/088 s/089 t/080 t/081 t/082 t/083 t/084 t/085 t/086 t/087 t/088 t/089 u/080 u/081 u/082 u/083 u/084 u/085 u/086 u/087 u/088 u/089 v/080 v/081 v/082 v/083 v/084 v/085 v/086 v/087 v/088 v/089 w/080 w/081 w/082 w/083 w/084 w/085 w/086 w/087 w/088 w/089 x/080 x/081 x/082 x/083 x/084 x/085 x/086 x/087 x/088 x/089 y/080 y/081 y/082 y/083 y/084 y/085 y/086 y/087 y/088 y/089 z/080 z/081 z/082 z/083 z/084 z/085 z/086 z/087 z/088 z/089 za/080 za/081 za/082 za/083 za/084 za/085 za/086 za/087 za/088 za/089 zb/080 zb/081 zb/082 zb/083 zb/084 zb/085 zb/086 zb/087 zb/088 zb/089 zc/080 zc/081 zc/082 zc/083 zc/084 zc/085 zc/086 zc/087 zc/088 zc/089 zd/080 zd/081 zd/082 zd/083 zd/084 zd/085 zd/086 zd/087 zd/088 zd/089 a/090 a/091 a/092 a/093 a/094 a/095 b/090 b/091 b/092 b/093 b/094 b/095 c/090 c/091 c/092 c/093 c/094 c/095 d/090 d/091 d/092 d/093 d/094 d/095 e/090 e/091 e/092 e/093 e/094 e/095 f/090 f/091 f/092 f/093 f/094 f/095 g/090 g/091 g/092 g/093 g/094 g/095 h/090 h/091 h/092 h/093 h/094 h/095 i/090 i/091 i/092 i/093 i/094 i/095 j/090 j/091 j/092 j/093 j/094 j/095 k/090 k/091 k/092 k/093 k/094 k/095 l/090 l/091 l/092 l/093 l/094 l/095 m/090 m/091 m/092 m/093 m/094 m/095 n/090 n/091 n/092 n/093 n/094 n/095 o/090 o/091 o/092 o/093 o/094 o/095 p/090 p/091 p/092 p/093 p/094 p/095 q/090 q/091 q/092 q/093 q/094 q/095 r/090 r/091 r/092 r/093 r/094 r/095 s/090 s/091 s/092 s/093 s/094 s/095 t/090 t/091 t/092 t/093 t/094 t/095 u/090 u/091 u/092 u/093 u/094 u/095 v/090 v/091 v/092 v/093 v/094 v/095 w/090 w/091 w/092 w/093 w/094 w/095 x/090 x/091 x/092 x/093 x/094 x/095 y/090 y/091 y/092 y/093 y/094 y/095 z/090 z/091 z/092 z/093 z/094 z/095 za/090 za/091 za/092 za/093 za/094 za/095 zb/090 zb/091 zb/092 zb/093 zb/094 zb/095 zc/090 zc/091 zc/092 zc/093 zc/094 zc/095 zd/090 zd/091 zd/092 zd/093 zd/094 zd/095 a/096 a/097 a/098 a/099 b/096 b/097 b/098 b/099 c/096 c/097 c/098 c/099 d/096 d/097 d/098 d/099 e/096 e/097 e/098 e/099 f/096 f/097 f/098 f/099 g/096 g/097 g/098 g/099 h/096 h/097 h/098 h/099 i/096 i/097 i/098 i/099 j/096 j/097 j/098 j/099 k/096 k/097 k/098 k/099 l/096 l/097 l/098 l/099 m/096 m/097 m/098 m/099 n/096 n/097 n/098 n/099 o/096 o/097 o/098 o/099 p/096 p/097 p/098 p/099 q/096 q/097 q/098 q/099 r/096 r/097 r/098 r/099 s/096 s/097 s/098 s/099 t/096 t/097 t/098 t/099 u/096 u/097 u/098 u/099 v/096 v/097 v/098 v/099 w/096 w/097 w/098 w/099 x/096 x/097 x/098 x/099 y/096 y/097 y/098 y/099 z/096 z/097 z/098 z/099 za/096 za/097 za/098 za/099 zb/096 zb/097 zb/098 zb/099 zc/096 zc/097 zc/098 zc/099 zd/096 zd/097 zd/098 zd/099 ze/016 ze/017 ze/018 ze/019 ze/020 ze/021 ze/022 ze/023 ze/024 ze/025 zf/016 zf/017 zf/018 zf/019 zf/020 zf/021 zf/022 zf/023 zf/024 zf/025 zg/016 zg/017 zg/018 zg/019 zg/020 zg/021 zg/022 zg/023 zg/024 zg/025 zh/016 zh/017 zh/018 zh/019 zh/020 zh/021 zh/022 zh/023 zh/024 zh/025 zi/016 zi/017 zi/018 zi/019 zi/020 zi/021 zi/022 zi/023 zi/024 zi/025 zj/016 zj/017 zj/018 zj/019 zj/020 zj/021 zj/022 zj/023 zj/024 zj/025 zk/016 zk/017 zk/018 zk/019 zk/020 zk/021 zk/022 zk/023 zk/024 zk/025 zl/016 zl/017 zl/018 zl/019 zl/020 zl/021 zl/022 zl/023 zl/024 zl/025 zm/016 zm/017 zm/018 zm/019 zm/020 zm/021 zm/022 zm/023 zm/024 zm/025 zn/016 zn/017 zn/018 zn/019 zn/020 zn/021 zn/022 zn/023 zn/024 zn/025 zo/016 zo/017 zo/018 zo/019 zo/020 zo/021 zo/022 zo/023 zo/024 zo/025 zp/016 zp/017 zp/018 zp/019 zp/020 zp/021 zp/022 zp/023 zp/024 zp/025 zq/016 zq/017 zq/018 zq/019 zq/020 zq/021 zq/022 zq/023 zq/024 zq/025 zr/016 zr/017 zr/018 zr/019 zr/020 zr/021 zr/022 zr/023 zr/024 zr/025 zs/016 zs/017 zs/018 zs/019 zs/020 zs/021 zs/022 zs/023 zs/024 zs/025 zt/016 zt/017 zt/018 zt/019 zt/020 zt/021 zt/022 zt/023 zt/024 zt/025 zu/016 zu/017 zu/018 zu/019 zu/020 zu/021 zu/022 zu/023 zu/024 zu/025 zv/016 zv/017 zv/018 zv/019 zv/020 zv/021 zv/022 zv/023 zv/024 zv/025 zw/016 zw/017 zw/018 zw/019 zw/020 zw/021 zw/022 zw/023 zw/024 zw/025 zx/016 zx/017 zx/018 zx/019 zx/020 zx/021 zx/022 zx/023 zx/024 zx/025 zy/016 zy/017 zy/018 zy/019 zy/020 zy/021 zy/022 zy/023 zy/024 zy/025 zz/016 zz/017 zz/018 zz/019 zz/020 zz/021 zz/022 zz/023 zz/024 zz/025 zza/016 zza/017 zza/018 zza/019 zza/020 zza/021 zza/022 zza/023 zza/024 zza/025 zzb/016 zzb/017 zzb/018 zzb/019 zzb/020 zzb/021 zzb/022 zzb/023 zzb/024 zzb/025 zzc/016 zzc/017 zzc/018 zzc/019 zzc/020 zzc/021 zzc/022 zzc/023 zzc/024 zzc/025 zzd/016 zzd/017 zzd/018 zzd/019 zzd/020 zzd/021 zzd/022 zzd/023 zzd/024 zzd/025 zze/016 zze/017 zze/018 zze/019 zze/020 zze/021 zze/022 zze/023 zze/024 zze/025 zzf/016 zzf/017 zzf/018 zzf/019 zzf/020 zzf/021 zzf/022 zzf/023 zzf/024 zzf/025 zzg/016 zzg/017 zzg/018 zzg/019 zzg/020 zzg/021 zzg/022 zzg/023 zzg/024 zzg/025 zzh/016 zzh/017 zzh/018 zzh/019 zzh/020 zzh/021 zzh/022 zzh/023 zzh/024 zzh/025 ze/026 ze/027 ze/028 ze/029 ze/030 ze/031 zf/026 zf/027 zf/028 zf/029 zf/030 zf/031 zg/026 zg/027 zg/028 zg/029 zg/030 zg/031 zh/026 zh/027 zh/028 zh/029 zh/030 zh/031 zi/026 zi/027 zi/028 zi/029 zi/030 zi/031 zj/026 zj/027 zj/028 zj/029 zj/030 zj/031 zk/026 zk/027 zk/028 zk/029 zk/030 zk/031 zl/026 zl/027 zl/028 zl/029 zl/030 zl/031 zm/026 zm/027 zm/028 zm/029 zm/030 zm/031 zn/026 zn/027 zn/028 zn/029 zn/030 zn/031 zo/026 zo/027 zo/028 zo/029 zo/030 zo/031 zp/026 zp/027 zp/028 zp/029 zp/030 zp/031 zq/026 zq/027 zq/028 zq/029 zq/030 zq/031 zr/026 zr/027 zr/028 zr/029 zr/030 zr/031 zs/026 zs/027 zs/028 zs/029 zs/030 zs/031 zt/026 zt/027 zt/028 zt/029 zt/030 zt/031 zu/026 zu/027 zu/028 zu/029 zu/030 zu/031 zv/026 zv/027 zv/028 zv/029 zv/030 zv/031 zw/026 zw/027 zw/028 zw/029 zw/030 zw/031 zx/026 zx/027 zx/028 zx/029 zx/030 zx/031 zy/026 zy/027 zy/028 zy/029 zy/030 zy/031 zz/026 zz/027 zz/028 zz/029 zz/030 zz/031 zza/026 zza/027 zza/028 zza/029 zza/030 zza/031 zzb/026 zzb/027 zzb/028 zzb/029 zzb/030 zzb/031 zzc/026 zzc/027 zzc/028 zzc/029 zzc/030 zzc/031 zzd/026 zzd/027 zzd/028 zzd/029 zzd/030 zzd/031 zze/026 zze/027 zze/028 zze/029 zze/030 zze/031 zzf/026 zzf/027 zzf/028 zzf/029 zzf/030 zzf/031 zzg/026 zzg/027 zzg/028 zzg/029 zzg/030 zzg/031 zzh/026 zzh/027 zzh/028 zzh/029 zzh/030 zzh/031 ze/032 ze/033 ze/034 ze/035 ze/036 ze/037 ze/038 ze/039 ze/040 ze/041 zf/032 zf/033 zf/034 zf/035 zf/036 zf/037 zf/038 zf/039 zf/040 zf/041 zg/032 zg/033 zg/034 zg/035 zg/036 zg/037 zg/038 zg/039 zg/040 zg/041 zh/032 zh/033 zh/034 zh/035 zh/036 zh/037 zh/038 zh/039 zh/040 zh/041 zi/032 zi/033 zi/034 zi/035 zi/036 zi/037 zi/038 zi/039 zi/040 zi/041 zj/032 zj/033 zj/034 zj/035 zj/036 zj/037 zj/038 zj/039 zj/040 zj/041 zk/032 zk/033 zk/034 zk/035 zk/036 zk/037 zk/038 zk/039 zk/040 zk/041 zl/032 zl/033 zl/034 zl/035 zl/036 zl/037 zl/038 zl/039 zl/040 zl/041 zm/032 zm/033 zm/034 zm/035 zm/036 zm/037 zm/038 zm/039 zm/040 zm/041 zn/032 zn/033 zn/034 zn/035 zn/036 zn/037 zn/038 zn/039 zn/040 zn/041 zo/032 zo/033 zo/034 zo/035 zo/036 zo/037 zo/038 zo/039 zo/040 zo/041 zp/032 zp/033 zp/034 zp/035 zp/036 zp/037 zp/038 zp/039 zp/040 zp/041 zq/032 zq/033 zq/034 zq/035 zq/036 zq/037 zq/038 zq/039 zq/040 zq/041 zr/032 zr/033 zr/034 zr/035 zr/036 zr/037 zr/038 zr/039 zr/040 zr/041 zs/032 zs/033 zs/034 zs/035 zs/036 zs/037 zs/038 zs/039 zs/040 zs/041 zt/032 zt/033 zt/034 zt/035 zt/036 zt/037 zt/038 zt/039 zt/040 zt/041 zu/032 zu/033 zu/034 zu/035 zu/036 zu/037 zu/038 zu/039 zu/040 zu/041 zv/032 zv/033 zv/034 zv/035 zv/036 zv/037 zv/038 zv/039 zv/040 zv/041 zw/032 zw/033 zw/034 zw/035 zw/036 zw/037 zw/038 zw/039 zw/040 zw/041 zx/032 zx/033 zx/034 zx/035 zx/036 zx/037 zx/038 zx/039 zx/040 zx/041 zy/032 zy/033 zy/034 zy/035 zy/036 zy/037 zy/038 zy/039 zy/040 zy/041 zz/032 zz/033 zz/034 zz/035 zz/036 zz/037 zz/038 zz/039 zz/040 zz/041 zza/032 zza/033 zza/034 zza/035 zza/036 zza/037 zza/038 zza/039 zza/040 zza/041 zzb/032 zzb/033 zzb/034 zzb/035 zzb/036 zzb/037 zzb/038 zzb/039 zzb/040 zzb/041 zzc/032 zzc/033 zzc/034 zzc/035 zzc/036 zzc/037 zzc/038 zzc/039 zzc/040 zzc/041 zzd/032 zzd/033 zzd/034 zzd/035 zzd/036 zzd/037 zzd/038 zzd/039 zzd/040 zzd/041 zze/032 zze/033 zze/034 zze/035 zze/036 zze/037 zze/038 zze/039 zze/040 zze/041 zzf/032 zzf/033 zzf/034 zzf/035 zzf/036 zzf/037 zzf/038 zzf/039 zzf/040 zzf/041 zzg/032 zzg/033 zzg/034 zzg/035 zzg/036 zzg/037 zzg/038 zzg/039 zzg/040 zzg/041 zzh/032 zzh/033 zzh/034 zzh/035 zzh/036 zzh/037 zzh/038 zzh/039 zzh/040 zzh/041 ze/042 ze/043 ze/044 ze/045 ze/046 ze/047 zf/042 zf/043 zf/044 zf/045 zf/046 zf/047 zg/042 zg/043 zg/044 zg/045 zg/046 zg/047 zh/042 zh/043 zh/044 zh/045 zh/046 zh/047 zi/042 zi/043 zi/044 zi/045 zi/046 zi/047 zj/042 zj/043 zj/044 zj/045 zj/046 zj/047 zk/042 zk/043 zk/044 zk/045 zk/046 zk/047 zl/042 zl/043 zl/044 zl/045 zl/046 zl/047 zm/042 zm/043 zm/044 zm/045 zm/046 zm/047 zn/042 zn/043 zn/044 zn/045 zn/046 zn/047 zo/042 zo/043 zo/044 zo/045 zo/046 zo/047 zp/042 zp/043 zp/044 zp/045 zp/046 zp/047 zq/042 zq/043 zq/044 zq/045 zq/046 zq/047 zr/042 zr/043 zr/044 zr/045 zr/046 zr/047 zs/042 zs/043 zs/044 zs/045 zs/046 zs/047 zt/042 zt/043 zt/044 zt/045 zt/046 zt/047 zu/042 zu/043 zu/044 zu/045 zu/046 zu/047 zv/042 zv/043 zv/044 zv/045 zv/046 zv/047 zw/042 zw/043 zw/044 zw/045 zw/046 zw/047 zx/042 zx/043 zx/044 zx/045 zx/046 zx/047 zy/042 zy/043 zy/044 zy/045 zy/046 zy/047 zz/042 zz/043 zz/044 zz/045 zz/046 zz/047 zza/042 zza/043 zza/044 zza/045 zza/046 zza/047 zzb/042 zzb/043 zzb/044 zzb/045 zzb/046 zzb/047 zzc/042 zzc/043 zzc/044 zzc/045 zzc/046 zzc/047 zzd/042 zzd/043 zzd/044 zzd/045 zzd/046 zzd/047 zze/042 zze/043 zze/044 zze/045 zze/046 zze/047 zzf/042 zzf/043 zzf/044 zzf/045 zzf/046 zzf/047 zzg/042 zzg/043 zzg/044 zzg/045 zzg/046 zzg/047 zzh/042 zzh/043 zzh/044 zzh/045 zzh/046 zzh/047 ze/048 ze/049 ze/050 ze/051 ze/052 ze/053 ze/054 ze/055 ze/056 ze/057 zf/048 zf/049 zf/050 zf/051 zf/052 zf/053 zf/054 zf/055 zf/056 zf/057 zg/048 zg/049 zg/050 zg/051 zg/052 zg/053 zg/054 zg/055 zg/056 zg/057 zh/048 zh/049 zh/050 zh/051 zh/052 zh/053 zh/054 zh/055 zh/056 zh/057 zi/048 zi/049 zi/050 zi/051 zi/052 zi/053 zi/054 zi/055 zi/056 zi/057 zj/048 zj/049 zj/050 zj/051 zj/052 zj/053 zj/054 zj/055 zj/056 zj/057 zk/048 zk/049 zk/050 zk/051 zk/052 zk/053 zk/054 zk/055 zk/056 zk/057 zl/048 zl/049 zl/050 zl/051 zl/052 zl/053 zl/054 zl/055 zl/056 zl/057 zm/048 zm/049 zm/050 zm/051 zm/052 zm/053 zm/054 zm/055 zm/056 zm/057 zn/048 zn/049 zn/050 zn/051 zn/052 zn/053 zn/054 zn/055 zn/056 zn/057 zo/048 zo/049 zo/050 zo/051 zo/052 zo/053 zo/054 zo/055 zo/056 zo/057 zp/048 zp/049 zp/050 zp/051 zp/052 zp/053 zp/054 zp/055 zp/056 zp/057 zq/048 zq/049 zq/050 zq/051 zq/052 zq/053 zq/054 zq/055 zq/056 zq/057 zr/048 zr/049 zr/050 zr/051 zr/052 zr/053 zr/054 zr/055 zr/056 zr/057 zs/048 zs/049 zs/050 zs/051 zs/052 zs/053 zs/054 zs/055 zs/056 zs/057 zt/048 zt/049 zt/050 zt/051 zt/052 zt/053 zt/054 zt/055 zt/056 zt/057 zu/048 zu/049 zu/050 zu/051 zu/052 zu/053 zu/054 zu/055 zu/056 zu/057 zv/048 zv/049 zv/050 zv/051 zv/052 zv/053 zv/054 zv/055 zv/056 zv/057 zw/048 zw/049 zw/050 zw/051 zw/052 zw/053 zw/054 zw/055 zw/056 zw/057 zx/048 zx/049 zx/050 zx/051 zx/052 zx/053 zx/054 zx/055 zx/056 zx/057 zy/048 zy/049 zy/050 zy/051 zy/052 zy/053 zy/054 zy/055 zy/056 zy/057 zz/048 zz/049 zz/050 zz/051 zz/052 zz/053 zz/054 zz/055 zz/056 zz/057 zza/048 zza/049 zza/050 zza/051 zza/052 zza/053 zza/054 zza/055 zza/056 zza/057 zzb/048 zzb/049 zzb/050 zzb/051 zzb/052 zzb/053 zzb/054 zzb/055 zzb/056 zzb/057 zzc/048 zzc/049 zzc/050 zzc/051 zzc/052 zzc/053 zzc/054 zzc/055 zzc/056 zzc/057 zzd/048 zzd/049 zzd/050 zzd/051 zzd/052 zzd/053 zzd/054 zzd/055 zzd/056 zzd/057 zze/048 zze/049 zze/050 zze/051 zze/052 zze/053 zze/054 zze/055 zze/056 zze/057 zzf/048 zzf/049 zzf/050 zzf/051 zzf/052 zzf/053 zzf/054 zzf/055 zzf/056 zzf/057 zzg/048 zzg/049 zzg/050 zzg/051 zzg/052 zzg/053 zzg/054 zzg/055 zzg/056 zzg/057 zzh/048 zzh/049 zzh/050 zzh/051 zzh/052 zzh/053 zzh/054 zzh/055 zzh/056 zzh/057 ze/058 ze/059 ze/060 ze/061 ze/062 ze/063 zf/058 zf/059 zf/060 zf/061 zf/062 zf/063 zg/058 zg/059 zg/060 zg/061 zg/062 zg/063 zh/058 zh/059 zh/060 zh/061 zh/062 zh/063 zi/058 zi/059 zi/060 zi/061 zi/062 zi/063 zj/058 zj/059 zj/060 zj/061 zj/062 zj/063 zk/058 zk/059 zk/060 zk/061 zk/062 zk/063 zl/058 zl/059 zl/060 zl/061 zl/062 zl/063 zm/058 zm/059 zm/060 zm/061 zm/062 zm/063 zn/058 zn/059 zn/060 zn/061 zn/062 zn/063 zo/058 zo/059 zo/060 zo/061 zo/062 zo/063 zp/058 zp/059 zp/060 zp/061 zp/062 zp/063 zq/058 zq/059 zq/060 zq/061 zq/062 zq/063 zr/058 zr/059 zr/060 zr/061 zr/062 zr/063 zs/058 zs/059 zs/060 zs/061 zs/062 zs/063 zt/058 zt/059 zt/060 zt/061 zt/062 zt/063 zu/058 zu/059 zu/060 zu/061 zu/062 zu/063 zv/058 zv/059 zv/060 zv/061 zv/062 zv/063 zw/058 zw/059 zw/060 zw/061 zw/062 zw/063 zx/058 zx/059 zx/060 zx/061 zx/062 zx/063 zy/058 zy/059 zy/060 zy/061 zy/062 zy/063 zz/058 zz/059 zz/060 zz/061 zz/062 zz/063 zza/058 zza/059 zza/060 zza/061 zza/062 zza/063 zzb/058 zzb/059 zzb/060 zzb/061 zzb/062 zzb/063 zzc/058 zzc/059 zzc/060 zzc/061 zzc/062 zzc/063 zzd/058 zzd/059 zzd/060 zzd/061 zzd/062 zzd/063 zze/058 zze/059 zze/060 zze/061 zze/062 zze/063 zzf/058 zzf/059 zzf/060 zzf/061 zzf/062 zzf/063 zzg/058 zzg/059 zzg/060 zzg/061 zzg/062 zzg/063 zzh/058 zzh/059 zzh/060 zzh/061 zzh/062 zzh/063 ze/064 ze/065 ze/066 ze/067 ze/068 ze/069 ze/070 ze/071 ze/072 ze/073 zf/064 zf/065 zf/066 zf/067 zf/068 zf/069 zf/070 zf/071 zf/072 zf/073 zg/064 zg/065 zg/066 zg/067 zg/068 zg/069 zg/070 zg/071 zg/072 zg/073 zh/064 zh/065 zh/066 zh/067 zh/068 zh/069 zh/070 zh/071 zh/072 zh/073 zi/064 zi/065 zi/066 zi/067 zi/068 zi/069 zi/070 zi/071 zi/072 zi/073 zj/064 zj/065 zj/066 zj/067 zj/068 zj/069 zj/070 zj/071 zj/072 zj/073 zk/064 zk/065 zk/066 zk/067 zk/068 zk/069 zk/070 zk/071 zk/072 zk/073 zl/064 zl/065 zl/066 zl/067 zl/068 zl/069 zl/070 zl/071 zl/072 zl/073 zm/064 zm/065 zm/066 zm/067 zm/068 zm/069 zm/070 zm/071 zm/072 zm/073 zn/064 zn/065 zn/066 zn/067 zn/068 zn/069 zn/070 zn/071 zn/072 zn/073 zo/064 zo/065 zo/066 zo/067 zo/068 zo/069 zo/070 zo/071 zo/072 zo/073 zp/064 zp/065 zp/066 zp/067 zp/068 zp/069 zp/070 zp/071 zp/072 zp/073 zq/064 zq/065 zq/066 zq/067 zq/068 zq/069 zq/070 zq/071 zq/072 zq/073 zr/064 zr/065 zr/066 zr/067 zr/068 zr/069 zr/070 zr/071 zr/072 zr/073 zs/064 zs/065 zs/066 zs/067 zs/068 zs/069 zs/070 zs/071 zs/072 zs/073 zt/064 zt/065 zt/066 zt/067 zt/068 zt/069 zt/070 zt/071 zt/072 zt/073 zu/064 zu/065 zu/066 zu/067 zu/068 zu/069 zu/070 zu/071 zu/072 zu/073 zv/064 zv/065 zv/066 zv/067 zv/068 zv/069 zv/070 zv/071 zv/072 zv/073 zw/064 zw/065 zw/066 zw/067 zw/068 zw/069 zw/070 zw/071 zw/072 zw/073 zx/064 zx/065 zx/066 zx/067 zx/068 zx/069 zx/070 zx/071 zx/072 zx/073 zy/064 zy/065 zy/066 zy/067 zy/068 zy/069 zy/070 zy/071 zy/072 zy/073 zz/064 zz/065 zz/066 zz/067 zz/068 zz/069 zz/070 zz/071 zz/072 zz/073 zza/064 zza/065 zza/066 zza/067 zza/068 zza/069 zza/070 zza/071 zza/072 zza/073 zzb/064 zzb/065 zzb/066 zzb/067 zzb/068 zzb/069 zzb/070 zzb/071 zzb/072 zzb/073 zzc/064 zzc/065 zzc/066 zzc/067 zzc/068 zzc/069 zzc/070 zzc/071 zzc/072 zzc/073 zzd/064 zzd/065 zzd/066 zzd/067 zzd/068 zzd/069 zzd/070 zzd/071 zzd/072 zzd/073 zze/064 zze/065 zze/066 zze/067 zze/068 zze/069 zze/070 zze/071 zze/072 zze/073 zzf/064 zzf/065 zzf/066 zzf/067 zzf/068 zzf/069 zzf/070 zzf/071 zzf/072 zzf/073 zzg/064 zzg/065 zzg/066 zzg/067 zzg/068 zzg/069 zzg/070 zzg/071 zzg/072 zzg/073 zzh/064 zzh/065 zzh/066 zzh/067 zzh/068 zzh/069 zzh/070 zzh/071 zzh/072 zzh/073 ze/074 ze/075 ze/076 ze/077 ze/078 ze/079 zf/074 zf/075 zf/076 zf/077 zf/078 zf/079 zg/074 zg/075 zg/076 zg/077 zg/078 zg/079 zh/074 zh/075 zh/076 zh/077 zh/078 zh/079 zi/074 zi/075 zi/076 zi/077 zi/078 zi/079 zj/074 zj/075 zj/076 zj/077 zj/078 zj/079 zk/074 zk/075 zk/076 zk/077 zk/078 zk/079 zl/074 zl/075 zl/076 zl/077 zl/078 zl/079 zm/074 zm/075 zm/076 zm/077 zm/078 zm/079 zn/074 zn/075 zn/076 zn/077 zn/078 zn/079 zo/074 zo/075 zo/076 zo/077 zo/078 zo/079 zp/074 zp/075 zp/076 zp/077 zp/078 zp/079 zq/074 zq/075 zq/076 zq/077 zq/078 zq/079 zr/074 zr/075 zr/076 zr/077 zr/078 zr/079 zs/074 zs/075 zs/076 zs/077 zs/078 zs/079 zt/074 zt/075 zt/076 zt/077 zt/078 zt/079 zu/074 zu/075 zu/076 zu/077 zu/078 zu/079 zv/074 zv/075 zv/076 zv/077 zv/078 zv/079 zw/074 zw/075 zw/076 zw/077 zw/078 zw/079 zx/074 zx/075 zx/076 zx/077 zx/078 zx/079 zy/074 zy/075 zy/076 zy/077 zy/078 zy/079 zz/074 zz/075 zz/076 zz/077 zz/078 zz/079 zza/074 zza/075 zza/076 zza/077 zza/078 zza/079 zzb/074 zzb/075 zzb/076 zzb/077 zzb/078 zzb/079 zzc/074 zzc/075 zzc/076 zzc/077 zzc/078 zzc/079 zzd/074 zzd/075 zzd/076 zzd/077 zzd/078 zzd/079 zze/074 zze/075 zze/076 zze/077 zze/078 zze/079 zzf/074 zzf/075 zzf/076 zzf/077 zzf/078 zzf/079 zzg/074 zzg/075 zzg/076 zzg/077 zzg/078 zzg/079 zzh/074 zzh/075 zzh/076 zzh/077 zzh/078 zzh/079 ze/080 ze/081 ze/082 ze/083 ze/084 ze/085 ze/086 ze/087 ze/088 ze/089 zf/080 zf/081 zf/082 zf/083 zf/084 zf/085 zf/086 zf/087 zf/088 zf/089 zg/080 zg/081 zg/082 zg/083 zg/084 zg/085 zg/086 zg/087 zg/088 zg/089 zh/080 zh/081 zh/082 zh/083 zh/084 zh/085 zh/086 zh/087 zh/088 zh/089 zi/080 zi/081 zi/082 zi/083 zi/084 zi/085 zi/086 zi/087 zi/088 zi/089 zj/080 zj/081 zj/082 zj/083 zj/084 zj/085 zj/086 zj/087 zj/088 zj/089 zk/080 zk/081 zk/082 zk/083 zk/084 zk/085 zk/086 zk/087 zk/088 zk/089 zl/080 zl/081 zl/082 zl/083 zl/084 zl/085 zl/086 zl/087 zl/088 zl/089 zm/080 zm/081 zm/082 zm/083 zm/084 zm/085 zm/086 zm/087 zm/088 zm/089 zn/080 zn/081 zn/082 zn/083 zn/084 zn/085 zn/086 zn/087 zn/088 zn/089 zo/080 zo/081 zo/082 zo/083 zo/084 zo/085 zo/086 zo/087 zo/088 zo/089 zp/080 zp/081 zp/082 zp/083 zp/084 zp/085 zp/086 zp/087 zp/088 zp/089 zq/080 zq/081 zq/082 zq/083 zq/084 zq/085 zq/086 zq/087 zq/088 zq/089 zr/080 zr/081 zr/082 zr/083 zr/084 zr/085 zr/086 zr/087 zr/088 zr/089 zs/080 zs/081 zs/082 zs/083 zs/084 zs/085 zs/086 zs/087 zs/088 zs/089 zt/080 zt/081 zt/082 zt/083 zt/084 zt/085 zt/086 zt/087 zt/088 zt/089 zu/080 zu/081 zu/082 zu/083 zu/084 zu/085 zu/086 zu/087 zu/088 zu/089 zv/080 zv/081 zv/082 zv/083 zv/084 zv/085 zv/086 zv/087 zv/088 zv/089 zw/080 zw/081 zw/082 zw/083 zw/084 zw/085 zw/086 zw/087 zw/088 zw/089 zx/080 zx/081 zx/082 zx/083 zx/084 zx/085 zx/086 zx/087 zx/088 zx/089 zy/080 zy/081 zy/082 zy/083 zy/084 zy/085 zy/086 zy/087 zy/088 zy/089 zz/080 zz/081 zz/082 zz/083 zz/084 zz/085 zz/086 zz/087 zz/088 zz/089 zza/080 zza/081 zza/082 zza/083 zza/084 zza/085 zza/086 zza/087 zza/088 zza/089 zzb/080 zzb/081 zzb/082 zzb/083 zzb/084 zzb/085 zzb/086 zzb/087 zzb/088 zzb/089 zzc/080 zzc/081 zzc/082 zzc/083 zzc/084 zzc/085 zzc/086 zzc/087 zzc/088 zzc/089 zzd/080 zzd/081 zzd/082 zzd/083 zzd/084 zzd/085 zzd/086 zzd/087 zzd/088 zzd/089 zze/080 zze/081 zze/082 zze/083 zze/084 zze/085 zze/086 zze/087 zze/088 zze/089 zzf/080 zzf/081 zzf/082 zzf/083 zzf/084 zzf/085 zzf/086 zzf/087 zzf/088 zzf/089 zzg/080 zzg/081 zzg/082 zzg/083 zzg/084 zzg/085 zzg/086 zzg/087 zzg/088 zzg/089 zzh/080 zzh/081 zzh/082 zzh/083 zzh/084 zzh/085 zzh/086 zzh/087 zzh/088 zzh/089 ze/090 ze/091 ze/092 ze/093 ze/094 ze/095 zf/090 zf/091 zf/092 zf/093 zf/094 zf/095 zg/090 zg/091 zg/092 zg/093 zg/094 zg/095 zh/090 zh/091 zh/092 zh/093 zh/094 zh/095 zi/090 zi/091 zi/092 zi/093 zi/094 zi/095 zj/090 zj/091 zj/092 zj/093 zj/094 zj/095 zk/090 zk/091 zk/092 zk/093 zk/094 zk/095 zl/090 zl/091 zl/092 zl/093 zl/094 zl/095 zm/090 zm/091 zm/092 zm/093 zm/094 zm/095 zn/090 zn/091 zn/092 zn/093 zn/094 zn/095 zo/090 zo/091 zo/092 zo/093 zo/094 zo/095 zp/090 zp/091 zp/092 zp/093 zp/094 zp/095 zq/090 zq/091 zq/092 zq/093 zq/094 zq/095 zr/090 zr/091 zr/092 zr/093 zr/094 zr/095 zs/090 zs/091 zs/092 zs/093 zs/094 zs/095 zt/090 zt/091 zt/092 zt/093 zt/094 zt/095 zu/090 zu/091 zu/092 zu/093 zu/094 zu/095 zv/090 zv/091 zv/092 zv/093 zv/094 zv/095 zw/090 zw/091 zw/092 zw/093 zw/094 zw/095 zx/090 zx/091 zx/092 zx/093 zx/094 zx/095 zy/090 zy/091 zy/092 zy/093 zy/094 zy/095 zz/090 zz/091 zz/092 zz/093 zz/094 zz/095 zza/090 zza/091 zza/092 zza/093 zza/094 zza/095 zzb/090 zzb/091 zzb/092 zzb/093 zzb/094 zzb/095 zzc/090 zzc/091 zzc/092 zzc/093 zzc/094 zzc/095 zzd/090 zzd/091 zzd/092 zzd/093 zzd/094 zzd/095 zze/090 zze/091 zze/092 zze/093 zze/094 zze/095 zzf/090 zzf/091 zzf/092 zzf/093 zzf/094 zzf/095 zzg/090 zzg/091 zzg/092 zzg/093 zzg/094 zzg/095 zzh/090 zzh/091 zzh/092 zzh/093 zzh/094 zzh/095 ze/096 ze/097 ze/098 ze/099 zf/096 zf/097 zf/098 zf/099 zg/096 zg/097 zg/098 zg/099 zh/096 zh/097 zh/098 zh/099 zi/096 zi/097 zi/098 zi/099 zj/096 zj/097 zj/098 zj/099 zk/096 zk/097 zk/098 zk/099 zl/096 zl/097 zl/098 zl/099 zm/096 zm/097 zm/098 zm/099 zn/096 zn/097 zn/098 zn/099 zo/096 zo/097 zo/098 zo/099 zp/096 zp/097 zp/098 zp/099 zq/096 zq/097 zq/098 zq/099 zr/096 zr/097 zr/098 zr/099 zs/096 zs/097 zs/098 zs/099 zt/096 zt/097 zt/098 zt/099 zu/096 zu/097 zu/098 zu/099 zv/096 zv/097 zv/098 zv/099 zw/096 zw/097 zw/098 zw/099 zx/096 zx/097 zx/098 zx/099 zy/096 zy/097 zy/098 zy/099 zz/096 zz/097 zz/098 zz/099 zza/096 zza/097 zza/098 zza/099 zzb/096 zzb/097 zzb/098 zzb/099 zzc/096 zzc/097 zzc/098 zzc/099 zzd/096 zzd/097 zzd/098 zzd/099 zze/096 zze/097 zze/098 zze/099 zzf/096 zzf/097 zzf/098 zzf/099 zzg/096 zzg/097 zzg/098 zzg/099 zzh/096 zzh/097 zzh/098 zzh/099
  bookmarks:
    - row_index: 0
      token: AVxmEhjVwcAIxEwqM95efFDswaJkb8hsZwW8YIWDAJnLNo1b-CKG8_VdiJLh1-Lja7JAktgtJoSgng2FJvmQYECxWxI5ZFRlIV8Zl6MwuxVB6YPPA_u2jf6BqDEf8BdQBFOqwMm01hDfrWCZDSXgsHapHR7wMXJmJYIunK2iR7YDZUYeOv03nAV9-5ex0kslnbDRs8trFWsSDgBeEtohCtjScXt4Hdeb4yuhnEOFu4KccfPbGaXxKyJQzVxr8IWNWgH1iIPWg1oNRb12eRbF-BTUoYOUyYBlK_NUZGmvf1GXl3Dgd_CZ62hHEeAVjlc7FldHI6qlM1Q8mjUUf2bkUKPD2bFGeK1UXP-d
    - row_index: 200
      token: AVxm3kF3X-PuNq-_qAhlEpJ8G_1CV_7fF6372CiAfF1VkLsKfHm7Z0camV8JqdixKlrhxh38k7jiEMZ4fwdd60s_NYOTc24DUwcCWfRL_uLvRBDlN6qjhFvASVpc2K82ONLp9sEVKM_YCdRZp_sfI6rj7SIowFr5o-y--5KrQ0jiyvv0shNd8AGf0ZGMkcq8k6KYmGWbX_NURSfBIz8EeE9mU6eP7F0CELjiUvZscLaLgKvZQFreeWZxvAEJLTwCDwfJN5vyTvBmltqLTPQfdW9t3ADHsQpu-CV2OSpac8vmI1e0gdSR14k3EJ2do-hwLkYNDVtuc6BGek8Yxu2Qnf8GfxF9PhFBOJ1z_5zhG3fukk3odZn-9k7o-tlHCeCwwhs-odSuWRej96i0ltqqNqk-xvLIrIxD7pFwi9NVmPRrR-4JyWAv8dDUl8XTO-fNtDYK46j7z7ETOK3pgeAORw1H4JZMcTGr97NUWPObHifCGTxezc9ahsTtOlNJhaoEOfo5S4OTsFA9vp85x7skbXtfrtDk2Pb3xKw15FBGCqb2zLt_ljXWZGoITizDq7sgFViJZW2YToWqWsJoEvvn96n1855B-_N2EdwN-JyIJt4ACpWtNLFBhmfHEtGpRplthOee__I3kzhXInX5hVBMG6PP2CZureaMAunEApKPJwSS_4RwFzyTOKPokVnRpjT9NDCzvuDtJGyb1ZYV3ZxIqzjp3eTK0gWqJ5QK501a1xFwBafTYlkkyJPg6Tqf3X3Gnlyv2P5-JQMQ77q8_lCa5TFfJbtaWqAdyo5ug4gYloStk8vd29Kdx1hMrSUxOWA2joZsnvouz0Wp1lSITrZoqUqCvLLXnUPsRBm1ex-W8CxwN2OWbudbJDC6p41ijq0WHNpC2T1kUC0S3CjVVRqi0qgpppvKIlcKoNSE3tPXZm9f3dyZoQiOpPxoeGrKzFBMF0sOsLPNtCkr3Yx9DA2VCP0gTmGeJ4uxzNVFcQk_ggdC_4KbbIC-OTNCgBJzQgsDpp2tAUil-pATTkpg8Y16Q4lfY73tMATQUR-79MieQecXBZmlhFbqmEIvGrV89s1A7SzjtLOJcW_IYkuY6N-sOfJHwSCM3shRK7yaUsY4UBpBtksgrNQU_bCfA2mSATJWFO3wL76_oByoRa1WcPZyPOQ0BVSyMPb-E-jreCaFsF033-xSaBUpdmSvmy_FNByT0VIbCxe6UNpQZb4A_AR3qkCTkpMsc0JbzBLHUZrSSp9ydG7MAS6ZCI6gQOEH98AOFkjmG85E2VQfJ2pishvYv82dLJDRuhwX0ypH9xohPM_3Q6Vod83VCjDUvRBK9Nh91rSC0IhLbAnYFi-AskrNTeUejd99tuUe8WIOuGRvVQrB41ZCCfbN_eNPk3VtLZ1Gf_tNGnukUoxi4TYabLFqrJoZcDIwelX5puKwn-KQWeQv91an5TkPzx0qf-datRz9v-bHUkRxy68JkgtdnW5Yqb8Ca-SorFhQ62w0ckk_AvNmJEmHBVeuVvtmzk6FIcIVbXYw1gFfR7QjdX2GfTI7w3ceRhC9dlXO8YG5E-GhHMVY-28mVPcgO045uuwImNzwgz6_rdtJytxIgXjoiFkceLwlIhpCSQsf6wrc9gPRrEZZYRt3_z5SvjkBbysSWqSjIZuqmAAja2o8cLJ5eYCQtpxIa_3Mhuw73uibk_lc6MynO4R9hTRw5r9j9ZRLisVZ-uXtCkzR4o_kF2Ys3xOHeJ-05HfL5ymlhXTYPtiv3ZP9u5z-0hV1RPM2QiYbhF6ro2I21EQxChuW85ekJBcpJaV0IRoWokE2t0wzUj-vHzhkBm7qgaE_G4wVaM0kyzeZXUkRN9zuR8R_-oWOpWFBQ0pj5swzTcofp_GWLDQmLWX7oxCyAxRZPulFrM4gV_M__kv0y7UAppKEIykXZ6U_ygpYqSWuK23GmVa2fDgPqyFhDbTzbQw3Hkfog5v7zKj3hdZ7b43MyhT-5P36Vk7pU7wueoUiF9ADzGAHj0vvlrR1Oxg276AmPIFEOrYGXaB8sJduYFUSD8g4R9th1RGaBQHZWwpYquZi4mMC9CaK9E1WMPGz359oMXMyneHmaOp3EvL1fnT1xR_AjRRCY2yh9-DuKd9WxqYxWcSGGJPw1OENOELz2XPV6zBa8hoqH9usg8eRPZwYVUNaOK8LmBoXxBy6PU-vU1ZouVMY3TrC8pzJaUAGJQ56DYV0YtOnAKk0kkYm7M6v0gzXGu1BWlbsf_Y9GlOhaTAKCdBO2xiU1wXAs2PASmfY-dfmqSfOaXFYSGsa0TJBq_U6wx-dVZx6kQhW78jAMAwrsoFSgwTXdr0-n-1aYbDW-l6HveTzf1DBddg6_X54icjMqDQY8okfOCt0BnjU4pBMejrclqaQjKLT4xUwEc6YZJ1SMQembwH0zO6EH_yOgbBky0_ncGQy6rnEE6643nHhckRf1Um3KEdh7mDAVC70sPf4cke_l6cWuH_knbw8c1IvYQTQctaYwC1MX5i9LN4vT0Y68MpDqrHOWb8h5xz8GDODI1itTjfK5b-AMYLI4E0xKwMzyh1VAclq4v_wdfROgigwgPgIQZ3DxnUT7Uv-U39bTpVJ6djFv0diuNBKxpZe4CqPSayL2q3kUXSUccx_qteF047mxpj75MOlgahHhh2EHyGdUTr-Qj2nEaD5vcwW5t3b39VEmZklNp7X7WgdoeTkcOzmRmYvIrt8qSMmL4ggSarKxY8HPlHXdfaPRRxdHt9PFN3g9A8t2Ae93C8wc1dboDGw0GYGNPQaG41rryuRX1zdRi2DyCgUDgOUDrDC898mJgroA1788Qi29ZM1_O6fcy1JMCQl
    - row_index: 2000
      token: AVxmE_Nrf4y1cdxBqltfkHcQx2TKGpdKrdBi-EkFuoZPTfJAIOiH2HNNT1mImZ0GZSSnqCxieevpHYOunjxv1-L4tGdONHO-angLN0JRFnx3D5I7hTtegZvCyMihOZUhglsd__8L5CvT74MJAx5xM9KSqM8exORba07T2KxVwvrr9hl70Lbbivofh34mYVOUNd8BaWyJjuWsjyB0R97DooB3gzdUVqQQEOoXHJ_I7TQohEUBA61DxO-OTB2u_pkYENEvOS5KBz-0GP3CtdrAQYIijN4jQ68_jW6nKow4Pgo70fQ9A5HcbB9O_364Ohqc5otOakut4nzKPujXYzF6xlz32PZkhGdB58zBZnbUCE8-Z59Qkfg9EtXFnQqBEt_WdrdKOl4vj09bNaEoPkiSNnQpxqvYVWuoGHuL7ZcrZ0Wv58rMKsOxJMpyZklwviNKL3yLn5nLeXYvV56lCxuOiPxIjAi-dxk9rycaszQOQgHTYS233I9L0TLtc2k0jJ9VUKtJ4hXVbWhFWOP2__64iNULlf4Wgwgk5ZzlKPVLLh8bwfwf-cvWbXjbWknmmTzFFVrLgn2yI-VtnlzMGHCr4754SWe6uD8XzIDWVIbJNuV5nFZEczN63e6MGgETAkbGjqdVtuWhbrZ2Dw9QtpYW5w8ld7jvc-fn3XJcLSfov965SDKzxElhrLwIPwy45XHWC2YQVfrWB0HXPjtT2HREEzsg5Hyt0Jcqjha2fdG1vkKsLMy-HB6x3P4L1wRTtOzExo3ONtzq-yd7uvDcLEXVBd5mQ9IZf-23W1PLIQXUTjvp1Uy6-Yf3XD6Co0aGXWkde-gXK4kG4nHbvM5LxDu8uxgN05KGdZA5jaM4Cdm8GPoEI_fFy0pYMI4c2O1vZVOGD6v5SPH560JZhB3EWVs4NictX4__QPNvuEEtDrMKVl8ibReb7IqNq_mmQnluupflWTpahB5nvTkZJUGjWjRKWUC2Ye9rT24el7UPFSImviJ63fpd3acWS5ikx_HkRtrJgswbVhVxDNuAQJpAMTzVY839kqRgD9qBNfBdkhqDKIYl6ppZvUqC1a3efMwuwDVMAyJtJrHA9fOHGSrM2OkBKZBxgi9mpIjQnTepW7_SkCTlaH_GQhjLW6xBBLnLrhwD49eLQ4tMjWbIGoODMNrHPfQYINH2xec5vUaLaujKSvZpv5A6rWinAzwZ1mkoB_FmX_p34FATK8-Hj5l6BfPDywT572rG8hUU4l51CVyIycwhBgrpdiRnz6wLGqxR1oTwGQdxoqLW0iN1vHAge-v4sD1Aer-k0oP4RvSGp_26dh8W1OIw4PwJZzPJyVckkzLrtgDuDSdB6J8KciiM197Pb_47rpHvMOhzLuZfcDdC79jx6WkRFPYYN6xS-ChsdUC4BBhYpkwYNlke5y7Z732Tju9s4w2LeFoYIx3VEHe-zRA-OsDftfMfxFJXJYHXhKJndUqSfM_77t5j5GhAh9hmVJIaTVFuCULl1sjREf2KgIJdoWpZI1-miXMTMQ75FRr5VcClR8I_U-FMZuhTcSmebV0wjcKS1_rk6_giAwnInDz6Pjx6ibGzRP8pBRBHbzQ0YTr2_FBwUGaOQkPyJSKxXUV6K1BAoEUkoWagJiXyqUPZPDkf05Kn1oDJthTcBGtqB7sVB0L90Rk6nW6hNXASEPJeyrAbOiu5vFLX5nYHW2Ko-_EIULhxrCjar_eH35k1CZOY-KoDe0edtfM4AbYzI6VYxXxBTXX4gplUJ9orsiNnAwINMQVySdLP6hWMA6yJQ74fk-FagExOwzYlxZYG2WMPOrT34toC1l4YQ6WUgp-KFx1VErVQtY28j4e8JgVG22Xymd4SwaavXtBYfj6SKjPjwtlUO8WEdu0LxR582EAy9qqO13HO8VoKTmbzQ9fQpydzxsClqVG0x0w9suv_d9npTgBCj-pBCpScp0UAMesx6dwPdJCrp2y7cuBY3PkswfuFly0Ow2QuK1paLYrWB0JBeuT32f1OvhdchgroGEb2mCnruqFI-GqCPrN25bvsAF8Wbfp6EVbG43Vx22V48p-XKK9cp_VYlmn--0nFULeQJyioYNWahpIWoPBH4_OO3MRGZ2fU9trheGWzj81jQfpOveeMKQqn3busMXxCDDmBRjOVRM54-t1t0RU2-slDQeEP_6SzcfW9G8Um3FR1-SCia7cEdhaXjl1RSvOKhAso9ucC4KNLbDyLcLoHrFbQA3IeDZxqZPAerLhAfuCyez_4s6EcRod6SkZPuiPLfnBMYmuRAY2mYeNc3SPhETyjiCCLc95U-9rnzqdhLbSMuE1IMecCn2wHe2vSSAKi_2LJzG9_7jokUVvAgOk_SYDArLgEuKiQB1KgJdg6J7Vy0f5u_0nsmtmrCu92tGHuc24ZChwGpZVmc-yVhnDwhcxnnG9w2u9f1fKfh_o2fiQjdfVkxZiGpXtLOR0Vpq7D705mD4QZECPKIB3U3KbiQdJDQyEFEf6LVMO0uVlsDCa-Ebv50V0k44WqPN_0XqieZoxeIOaWJlFQ5U7m3nSiOhw4pE-oIht8adxKKhjLDZ0dLcCB94mjTKz5P4gI8DW7CoPJo6ViZnOX2rPEL6uCn4AMHkbbtOuctH46wrznfMsbvqxzgMR_7twsycqEx1PYbe1h772YdOI53e3qIuBrbtIcQhEV_Vos9QBZ5mG110kn39Rr25_djk2lXxkRpLM3iqDNFwl64-NXYB6a0-mU9ZAX0KGaBH9M3EahzdzBZnLpPH1ZS2HbhXQoELyrKFzB-pXBM9mwgU4qY0PtoeMRpTcBXQZRsGZolsOoSqOJKX1lYrfPs_7cWVKhuANNs7SwA_1titBQD1s3RMNNmk2m-6IAvPjT_ml60OBdDs8Khyg_v7QhBnKdxvTymTtMzNxqw3bjMCQaRQmpshe-uOAvGP0GSYi5NJof-A8DXZ2c271PsDZJS0jAfnxMzK_NIQhnFzYYwPqxT52vX2-Ri-WL9JJ2M0_LWYYw0Uzp-3cQ-Dy3xxGJsC7HAptncA_0vmw8r-6mmU-2Cx-Wy313v7zb-mb1vgZq2KXGdziPt3ZfLo8Ebsc4gUSO_dQjK_w3Db0vwnTf0vHND-SRh_GlpF79O-x0oUfg3nOO6BJOSWpbc8GqZO6Hb-oejVTzby_CmhK1J73sP3zuXm3XpJDVOhgFIFlnESQCAQCiNf2x06e4yi9b5xhF9fWXQ0YJM4WZU7vidTVu1g4rQx_PPZRuz8TGG-AwCOnEX8GwpxnQOa91vjDvaJnXunKNRkMoJLNkZwQeQEldKjx2tIEBuzevhtUoVRxebxPqMFpP2xQzV0Y3iRqIva1lzcRTyBz9oXtv2490tKhE-nKs-4l2dOXdVuuYbH6ZNYVum-c9NgbPluoQ1dQg5VomDE0cLGqWd33TNPLSOki98rfq6zDKPCcJbU8kP-Rcv36r2MzY2ErB-lIjsLRaPkZWC8fiIVUgGMgIRYxCsXUFDzKZqAtLmch8UcuHd9NRPETRjjbSGrGfh7Z_ZE__TJIl8yk5OT5wUkuTcpgn-3ifj6VbRPz34H7FMLAqjHoM1ZmmqALpoFnIswQKN4RPLgPEKHl4bA5ygGOldNACuL3paXRfrun1sBkDU_AYHcrZBUCxV0jy9w9cXm2tLiS5q0sPtpxtFZqBqnkymcYPq97PuKlvFnT2bL_rioqgZ3-jtcNe_HUt0nFPiRxFjFh1dRqD-ehFxjhxP1ZsTXmBhO0XLsr1ONo8YmRi7Bh556jYJHYlfHfQipEXXXKfKuxW4PHtHc2ZFeJ9QuYSt2svFnkCBzfErUdxYRxB7ZinsWNfi1oFwxLsxYwWxGhCX-5r_7MwNf4LXBjdP5vcp9Yl9uHe8Kc9zm9S71vJbJVn0kO7j8YQPj4kZr9M0DuBo0rLZvPnWGCBPMgjNCxTuDSdY78RDyasmu3465cNBOx1oIK5S6CuxAY5CgJ0hSDm6E7YAxvw
  resumed_page_size: 1000
- name: full keyset
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid
        max_page_size: 20
        paging: {type: keyset, key_type: string}
        max_cursor_bytes: 40
        request: {path: /rows, query: {sort: "{order}", after: "{key}", limit: "{limit}", from: "{time.from}", to: "{time.to}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id}
        fields: {time: {type: time, pushdown: inexact}, owner: {type: keyword}, author: {type: keyword}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 50
        max_row_bytes: 1048576
        sortable: false
        fields:
            author: {type: keyword}
            owner: {type: keyword}
            time: {type: time}
        warm_connections: 0
      copy_count: 60
  rows: a/000 b/000 c/000 d/000 e/000 f/000 g/000 h/000 i/000 j/000 k/000 l/000 m/000 n/000 o/000 p/000 q/000 r/000 s/000 t/000 u/000 v/000 w/000 x/000 y/000 z/000 za/000 zb/000 zc/000 zd/000 ze/000 zf/000 zg/000 zh/000 zi/000 zj/000 zk/000 zl/000 zm/000 zn/000 zo/000 zp/000 zq/000 zr/000 zs/000 zt/000 zu/000 zv/000 zw/000 zx/000 zy/000 zz/000 zza/000 zzb/000 zzc/000 zzd/000 zze/000 zzf/000 zzg/000 zzh/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 b/001 b/002 b/003 b/004 b/005 b/006 b/007 b/008 b/009 b/010 b/011 b/012 b/013 b/014 b/015 c/001 c/002 c/003 c/004 c/005 c/006 c/007 c/008 c/009 c/010 c/011 c/012 c/013 c/014 c/015 d/001 d/002 d/003 d/004 d/005 d/006 d/007 d/008 d/009 d/010 d/011 d/012 d/013 d/014 d/015 e/001 e/002 e/003 e/004 e/005 e/006 e/007 e/008 e/009 e/010 e/011 e/012 e/013 e/014 e/015 f/001 f/002 f/003 f/004 f/005 f/006 f/007 f/008 f/009 f/010 f/011 f/012 f/013 f/014 f/015 g/001 g/002 g/003 g/004 g/005 g/006 g/007 g/008 g/009 g/010 g/011 g/012 g/013 g/014 g/015 h/001 h/002 h/003 h/004 h/005 h/006 h/007 h/008 h/009 h/010 h/011 h/012 h/013 h/014 h/015 i/001 i/002 i/003 i/004 i/005 i/006 i/007 i/008 i/009 i/010 i/011 i/012 i/013 i/014 i/015 j/001 j/002 j/003 j/004 j/005 j/006 j/007 j/008 j/009 j/010 j/011 j/012 j/013 j/014 j/015 k/001 k/002 k/003 k/004 k/005 k/006 k/007 k/008 k/009 k/010 k/011 k/012 k/013 k/014 k/015 l/001 l/002 l/003 l/004 l/005 l/006 l/007 l/008 l/009 l/010 l/011 l/012 l/013 l/014 l/015 m/001 m/002 m/003 m/004 m/005 m/006 m/007 m/008 m/009 m/010 m/011 m/012 m/013 m/014 m/015 n/001 n/002 n/003 n/004 n/005 n/006 n/007 n/008 n/009 n/010 n/011 n/012 n/013 n/014 n/015 o/001 o/002 o/003 o/004 o/005 o/006 o/007 o/008 o/009 o/010 o/011 o/012 o/013 o/014 o/015 p/001 p/002 p/003 p/004 p/005 p/006 p/007 p/008 p/009 p/010 p/011 p/012 p/013 p/014 p/015 q/001 q/002 q/003 q/004 q/005 q/006 q/007 q/008 q/009 q/010 q/011 q/012 q/013 q/014 q/015 r/001 r/002 r/003 r/004 r/005 r/006 r/007 r/008 r/009 r/010 r/011 r/012 r/013 r/014 r/015 s/001 s/002 s/003 s/004 s/005 s/006 s/007 s/008 s/009 s/010 s/011 s/012 s/013 s/014 s/015 t/001 t/002 t/003 t/004 t/005 t/006 t/007 t/008 t/009 t/010 t/011 t/012 t/013 t/014 t/015 u/001 u/002 u/003 u/004 u/005 u/006 u/007 u/008 u/009 u/010 u/011 u/012 u/013 u/014 u/015 v/001 v/002 v/003 v/004 v/005 v/006 v/007 v/008 v/009 v/010 v/011 v/012 v/013 v/014 v/015 w/001 w/002 w/003 w/004 w/005 w/006 w/007 w/008 w/009 w/010 w/011 w/012 w/013 w/014 w/015 x/001 x/002 x/003 x/004 x/005 x/006 x/007 x/008 x/009 x/010 x/011 x/012 x/013 x/014 x/015 y/001 y/002 y/003 y/004 y/005 y/006 y/007 y/008 y/009 y/010 y/011 y/012 y/013 y/014 y/015 z/001 z/002 z/003 z/004 z/005 z/006 z/007 z/008 z/009 z/010 z/011 z/012 z/013 z/014 z/015 za/001 za/002 za/003 za/004 za/005 za/006 za/007 za/008 za/009 za/010 za/011 za/012 za/013 za/014 za/015 zb/001 zb/002 zb/003 zb/004 zb/005 zb/006 zb/007 zb/008 zb/009 zb/010 zb/011 zb/012 zb/013 zb/014 zb/015 zc/001 zc/002 zc/003 zc/004 zc/005 zc/006 zc/007 zc/008 zc/009 zc/010 zc/011 zc/012 zc/013 zc/014 zc/015 zd/001 zd/002 zd/003 zd/004 zd/005 zd/006 zd/007 zd/008 zd/009 zd/010 zd/011 zd/012 zd/013 zd/014 zd/015 ze/001 ze/002 ze/003 ze/004 ze/005 ze/006 ze/007 ze/008 ze/009 ze/010 ze/011 ze/012 ze/013 ze/014 ze/015 zf/001 zf/002 zf/003 zf/004 zf/005 zf/006 zf/007 zf/008 zf/009 zf/010 zf/011 zf/012 zf/013 zf/014 zf/015 zg/001 zg/002 zg/003 zg/004 zg/005 zg/006 zg/007 zg/008 zg/009 zg/010 zg/011 zg/012 zg/013 zg/014 zg/015 zh/001 zh/002 zh/003 zh/004 zh/005 zh/006 zh/007 zh/008 zh/009 zh/010 zh/011 zh/012 zh/013 zh/014 zh/015 zi/001 zi/002 zi/003 zi/004 zi/005 zi/006 zi/007 zi/008 zi/009 zi/010 zi/011 zi/012 zi/013 zi/014 zi/015 zj/001 zj/002 zj/003 zj/004 zj/005 zj/006 zj/007 zj/008 zj/009 zj/010 zj/011 zj/012 zj/013 zj/014 zj/015 zk/001 zk/002 zk/003 zk/004 zk/005 zk/006 zk/007 zk/008 zk/009 zk/010 zk/011 zk/012 zk/013 zk/014 zk/015 zl/001 zl/002 zl/003 zl/004 zl/005 zl/006 zl/007 zl/008 zl/009 zl/010 zl/011 zl/012 zl/013 zl/014 zl/015 zm/001 zm/002 zm/003 zm/004 zm/005 zm/006 zm/007 zm/008 zm/009 zm/010 zm/011 zm/012 zm/013 zm/014 zm/015 zn/001 zn/002 zn/003 zn/004 zn/005 zn/006 zn/007 zn/008 zn/009 zn/010 zn/011 zn/012 zn/013 zn/014 zn/015 zo/001 zo/002 zo/003 zo/004 zo/005 zo/006 zo/007 zo/008 zo/009 zo/010 zo/011 zo/012 zo/013 zo/014 zo/015 zp/001 zp/002 zp/003 zp/004 zp/005 zp/006 zp/007 zp/008 zp/009 zp/010 zp/011 zp/012 zp/013 zp/014 zp/015 zq/001 zq/002 zq/003 zq/004 zq/005 zq/006 zq/007 zq/008 zq/009 zq/010 zq/011 zq/012 zq/013 zq/014 zq/015 zr/001 zr/002 zr/003 zr/004 zr/005 zr/006 zr/007 zr/008 zr/009 zr/010 zr/011 zr/012 zr/013 zr/014 zr/015 zs/001 zs/002 zs/003 zs/004 zs/005 zs/006 zs/007 zs/008 zs/009 zs/010 zs/011 zs/012 zs/013 zs/014 zs/015 zt/001 zt/002 zt/003 zt/004 zt/005 zt/006 zt/007 zt/008 zt/009 zt/010 zt/011 zt/012 zt/013 zt/014 zt/015 zu/001 zu/002 zu/003 zu/004 zu/005 zu/006 zu/007 zu/008 zu/009 zu/010 zu/011 zu/012 zu/013 zu/014 zu/015 zv/001 zv/002 zv/003 zv/004 zv/005 zv/006 zv/007 zv/008 zv/009 zv/010 zv/011 zv/012 zv/013 zv/014 zv/015 zw/001 zw/002 zw/003 zw/004 zw/005 zw/006 zw/007 zw/008 zw/009 zw/010 zw/011 zw/012 zw/013 zw/014 zw/015 zx/001 zx/002 zx/003 zx/004 zx/005 zx/006 zx/007 zx/008 zx/009 zx/010 zx/011 zx/012 zx/013 zx/014 zx/015 zy/001 zy/002 zy/003 zy/004 zy/005 zy/006 zy/007 zy/008 zy/009 zy/010 zy/011 zy/012 zy/013 zy/014 zy/015 zz/001 zz/002 zz/003 zz/004 zz/005 zz/006 zz/007 zz/008 zz/009 zz/010 zz/011 zz/012 zz/013 zz/014 zz/015 zza/001 zza/002 zza/003 zza/004 zza/005 zza/006 zza/007 zza/008 zza/009 zza/010 zza/011 zza/012 zza/013 zza/014 zza/015 zzb/001 zzb/002 zzb/003 zzb/004 zzb/005 zzb/006 zzb/007 zzb/008 zzb/009 zzb/010 zzb/011 zzb/012 zzb/013 zzb/014 zzb/015 zzc/001 zzc/002 zzc/003 zzc/004 zzc/005 zzc/006 zzc/007 zzc/008 zzc/009 zzc/010 zzc/011 zzc/012 zzc/013 zzc/014 zzc/015 zzd/001 zzd/002 zzd/003 zzd/004 zzd/005 zzd/006 zzd/007 zzd/008 zzd/009 zzd/010 zzd/011 zzd/012 zzd/013 zzd/014 zzd/015 zze/001 zze/002 zze/003 zze/004 zze/005 zze/006 zze/007 zze/008 zze/009 zze/010 zze/011 zze/012 zze/013 zze/014 zze/015 zzf/001 zzf/002 zzf/003 zzf/004 zzf/005 zzf/006 zzf/007 zzf/008 zzf/009 zzf/010 zzf/011 zzf/012 zzf/013 zzf/014 zzf/015 zzg/001 zzg/002 zzg/003 zzg/004 zzg/005 zzg/006 zzg/007 zzg/008 zzg/009 zzg/010 zzg/011 zzg/012 zzg/013 zzg/014 zzg/015 zzh/001 zzh/002 zzh/003 zzh/004 zzh/005 zzh/006 zzh/007 zzh/008 zzh/009 zzh/010 zzh/011 zzh/012 zzh/013 zzh/014 zzh/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 b/016 b/017 b/018 b/019 b/020 b/021 b/022 b/023 b/024 b/025 c/016 c/017 c/018 c/019 c/020 c/021 c/022 c/023 c/024 c/025 d/016 d/017 d/018 d/019 d/020 d/021 d/022 d/023 d/024 d/025 e/016 e/017 e/018 e/019 e/020 e/021 e/022 e/023 e/024 e/025 f/016 f/017 f/018 f/019 f/020 f/021 f/022 f/023 f/024 f/025 g/016 g/017 g/018 g/019 g/020 g/021 g/022 g/023 g/024 g/025 h/016 h/017 h/018 h/019 h/020 h/021 h/022 h/023 h/024 h/025 i/016 i/017 i/018 i/019 i/020 i/021 i/022 i/023 i/024 i/025 j/016 j/017 j/018 j/019 j/020 j/021 j/022 j/023 j/024 j/025 k/016 k/017 k/018 k/019 k/020 k/021 k/022 k/023 k/024 k/025 l/016 l/017 l/018 l/019 l/020 l/021 l/022 l/023 l/024 l/025 m/016 m/017 m/018 m/019 m/020 m/021 m/022 m/023 m/024 m/025 n/016 n/017 n/018 n/019 n/020 n/021 n/022 n/023 n/024 n/025 o/016 o/017 o/018 o/019 o/020 o/021 o/022 o/023 o/024 o/025 p/016 p/017 p/018 p/019 p/020 p/021 p/022 p/023 p/024 p/025 q/016 q/017 q/018 q/019 q/020 q/021 q/022 q/023 q/024 q/025 r/016 r/017 r/018 r/019 r/020 r/021 r/022 r/023 r/024 r/025 s/016 s/017 s/018 s/019 s/020 s/021 s/022 s/023 s/024 s/025 t/016 t/017 t/018 t/019 t/020 t/021 t/022 t/023 t/024 t/025 u/016 u/017 u/018 u/019 u/020 u/021 u/022 u/023 u/024 u/025 v/016 v/017 v/018 v/019 v/020 v/021 v/022 v/023 v/024 v/025 w/016 w/017 w/018 w/019 w/020 w/021 w/022 w/023 w/024 w/025 x/016 x/017 x/018 x/019 x/020 x/021 x/022 x/023 x/024 x/025 y/016 y/017 y/018 y/019 y/020 y/021 y/022 y/023 y/024 y/025 z/016 z/017 z/018 z/019 z/020 z/021 z/022 z/023 z/024 z/025 za/016 za/017 za/018 za/019 za/020 za/021 za/022 za/023 za/024 za/025 zb/016 zb/017 zb/018 zb/019 zb/020 zb/021 zb/022 zb/023 zb/024 zb/025 zc/016 zc/017 zc/018 zc/019 zc/020 zc/021 zc/022 zc/023 zc/024 zc/025 zd/016 zd/017 zd/018 zd/019 zd/020 zd/021 zd/022 zd/023 zd/024 zd/025 ze/016 ze/017 ze/018 ze/019 ze/020 ze/021 ze/022 ze/023 ze/024 ze/025 zf/016 zf/017 zf/018 zf/019 zf/020 zf/021 zf/022 zf/023 zf/024 zf/025 a/026 a/027 a/028 a/029 a/030 a/031 b/026 b/027 b/028 b/029 b/030 b/031 c/026 c/027 c/028 c/029 c/030 c/031 d/026 d/027 d/028 d/029 d/030 d/031 e/026 e/027 e/028 e/029 e/030 e/031 f/026 f/027 f/028 f/029 f/030 f/031 g/026 g/027 g/028 g/029 g/030 g/031 h/026 h/027 h/028 h/029 h/030 h/031 i/026 i/027 i/028 i/029 i/030 i/031 j/026 j/027 j/028 j/029 j/030 j/031 k/026 k/027 k/028 k/029 k/030 k/031 l/026 l/027 l/028 l/029 l/030 l/031 m/026 m/027 m/028 m/029 m/030 m/031 n/026 n/027 n/028 n/029 n/030 n/031 o/026 o/027 o/028 o/029 o/030 o/031 p/026 p/027 p/028 p/029 p/030 p/031 q/026 q/027 q/028 q/029 q/030 q/031 r/026 r/027 r/028 r/029 r/030 r/031 s/026 s/027 s/028 s/029 s/030 s/031 t/026 t/027 t/028 t/029 t/030 t/031 u/026 u/027 u/028 u/029 u/030 u/031 v/026 v/027 v/028 v/029 v/030 v/031 w/026 w/027 w/028 w/029 w/030 w/031 x/026 x/027 x/028 x/029 x/030 x/031 y/026 y/027 y/028 y/029 y/030 y/031 z/026 z/027 z/028 z/029 z/030 z/031 za/026 za/027 za/028 za/029 za/030 za/031 zb/026 zb/027 zb/028 zb/029 zb/030 zb/031 zc/026 zc/027 zc/028 zc/029 zc/030 zc/031 zd/026 zd/027 zd/028 zd/029 zd/030 zd/031 ze/026 ze/027 ze/028 ze/029 ze/030 ze/031 zf/026 zf/027 zf/028 zf/029 zf/030 zf/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 b/032 b/033 b/034 b/035 b/036 b/037 b/038 b/039 b/040 b/041 c/032 c/033 c/034 c/035 c/036 c/037 c/038 c/039 c/040 c/041 d/032 d/033 d/034 d/035 d/036 d/037 d/038 d/039 d/040 d/041 e/032 e/033 e/034 e/035 e/036 e/037 e/038 e/039 e/040 e/041 f/032 f/033 f/034 f/035 f/036 f/037 f/038 f/039 f/040 f/041 g/032 g/033 g/034 g/035 g/036 g/037 g/038 g/039 g/040 g/041 h/032 h/033 h/034 h/035 h/036 h/037 h/038 h/039 h/040 h/041 i/032 i/033 i/034 i/035 i/036 i/037 i/038 i/039 i/040 i/041 j/032 j/033 j/034 j/035 j/036 j/037 j/038 j/039 j/040 j/041 k/032 k/033 k/034 k/035 k/036 k/037 k/038 k/039 k/040 k/041 l/032 l/033 l/034 l/035 l/036 l/037 l/038 l/039 l/040 l/041 m/032 m/033 m/034 m/035 m/036 m/037 m/038 m/039 m/040 m/041 n/032 n/033 n/034 n/035 n/036 n/037 n/038 n/039 n/040 n/041 o/032 o/033 o/034 o/035 o/036 o/037 o/038 o/039 o/040 o/041 p/032 p/033 p/034 p/035 p/036 p/037 p/038 p/039 p/040 p/041 q/032 q/033 q/034 q/035 q/036 q/037 q/038 q/039 q/040 q/041 r/032 r/033 r/034 r/035 r/036 r/037 r/038 r/039 r/040 r/041 s/032 s/033 s/034 s/035 s/036 s/037 s/038 s/039 s/040 s/041 t/032 t/033 t/034 t/035 t/036 t/037 t/038 t/039 t/040 t/041 u/032 u/033 u/034 u/035 u/036 u/037 u/038 u/039 u/040 u/041 v/032 v/033 v/034 v/035 v/036 v/037 v/038 v/039 v/040 v/041 w/032 w/033 w/034 w/035 w/036 w/037 w/038 w/039 w/040 w/041 x/032 x/033 x/034 x/035 x/036 x/037 x/038 x/039 x/040 x/041 y/032 y/033 y/034 y/035 y/036 y/037 y/038 y/039 y/040 y/041 z/032 z/033 z/034 z/035 z/036 z/037 z/038 z/039 z/040 z/041 za/032 za/033 za/034 za/035 za/036 za/037 za/038 za/039 za/040 za/041 zb/032 zb/033 zb/034 zb/035 zb/036 zb/037 zb/038 zb/039 zb/040 zb/041 zc/032 zc/033 zc/034 zc/035 zc/036 zc/037 zc/038 zc/039 zc/040 zc/041 zd/032 zd/033 zd/034 zd/035 zd/036 zd/037 zd/038 zd/039 zd/040 zd/041 ze/032 ze/033 ze/034 ze/035 ze/036 ze/037 ze/038 ze/039 ze/040 ze/041 zf/032 zf/033 zf/034 zf/035 zf/036 zf/037 zf/038 zf/039 zf/040 zf/041 a/042 a/043 a/044 a/045 a/046 a/047 b/042 b/043 b/044 b/045 b/046 b/047 c/042 c/043 c/044 c/045 c/046 c/047 d/042 d/043 d/044 d/045 d/046 d/047 e/042 e/043 e/044 e/045 e/046 e/047 f/042 f/043 f/044 f/045 f/046 f/047 g/042 g/043 g/044 g/045 g/046 g/047 h/042 h/043 h/044 h/045 h/046 h/047 i/042 i/043 i/044 i/045 i/046 i/047 j/042 j/043 j/044 j/045 j/046 j/047 k/042 k/043 k/044 k/045 k/046 k/047 l/042 l/043 l/044 l/045 l/046 l/047 m/042 m/043 m/044 m/045 m/046 m/047 n/042 n/043 n/044 n/045 n/046 n/047 o/042 o/043 o/044 o/045 o/046 o/047 p/042 p/043 p/044 p/045 p/046 p/047 q/042 q/043 q/044 q/045 q/046 q/047 r/042 r/043 r/044 r/045 r/046 r/047 s/042 s/043 s/044 s/045 s/046 s/047 t/042 t/043 t/044 t/045 t/046 t/047 u/042 u/043 u/044 u/045 u/046 u/047 v/042 v/043 v/044 v/045 v/046 v/047 w/042 w/043 w/044 w/045 w/046 w/047 x/042 x/043 x/044 x/045 x/046 x/047 y/042 y/043 y/044 y/045 y/046 y/047 z/042 z/043 z/044 z/045 z/046 z/047 za/042 za/043 za/044 za/045 za/046 za/047 zb/042 zb/043 zb/044 zb/045 zb/046 zb/047 zc/042 zc/043 zc/044 zc/045 zc/046 zc/047 zd/042 zd/043 zd/044 zd/045 zd/046 zd/047 ze/042 ze/043 ze/044 ze/045 ze/046 ze/047 zf/042 zf/043 zf/044 zf/045 zf/046 zf/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 b/048 b/049 b/050 b/051 b/052 b/053 b/054 b/055 b/056 b/057 c/048 c/049 c/050 c/051 c/052 c/053 c/054 c/055 c/056 c/057 d/048 d/049 d/050 d/051 d/052 d/053 d/054 d/055 d/056 d/057 e/048 e/049 e/050 e/051 e/052 e/053 e/054 e/055 e/056 e/057 f/048 f/049 f/050 f/051 f/052 f/053 f/054 f/055 f/056 f/057 g/048 g/049 g/050 g/051 g/052 g/053 g/054 g/055 g/056 g/057 h/048 h/049 h/050 h/051 h/052 h/053 h/054 h/055 h/056 h/057 i/048 i/049 i/050 i/051 i/052 i/053 i/054 i/055 i/056 i/057 j/048 j/049 j/050 j/051 j/052 j/053 j/054 j/055 j/056 j/057 k/048 k/049 k/050 k/051 k/052 k/053 k/054 k/055 k/056 k/057 l/048 l/049 l/050 l/051 l/052 l/053 l/054 l/055 l/056 l/057 m/048 m/049 m/050 m/051 m/052 m/053 m/054 m/055 m/056 m/057 n/048 n/049 n/050 n/051 n/052 n/053 n/054 n/055 n/056 n/057 o/048 o/049 o/050 o/051 o/052 o/053 o/054 o/055 o/056 o/057 p/048 p/049 p/050 p/051 p/052 p/053 p/054 p/055 p/056 p/057 q/048 q/049 q/050 q/051 q/052 q/053 q/054 q/055 q/056 q/057 r/048 r/049 r/050 r/051 r/052 r/053 r/054 r/055 r/056 r/057 s/048 s/049 s/050 s/051 s/052 s/053 s/054 s/055 s/056 s/057 t/048 t/049 t/050 t/051 t/052 t/053 t/054 t/055 t/056 t/057 u/048 u/049 u/050 u/051 u/052 u/053 u/054 u/055 u/056 u/057 v/048 v/049 v/050 v/051 v/052 v/053 v/054 v/055 v/056 v/057 w/048 w/049 w/050 w/051 w/052 w/053 w/054 w/055 w/056 w/057 x/048 x/049 x/050 x/051 x/052 x/053 x/054 x/055 x/056 x/057 y/048 y/049 y/050 y/051 y/052 y/053 y/054 y/055 y/056 y/057 z/048 z/049 z/050 z/051 z/052 z/053 z/054 z/055 z/056 z/057 za/048 za/049 za/050 za/051 za/052 za/053 za/054 za/055 za/056 za/057 zb/048 zb/049 zb/050 zb/051 zb/052 zb/053 zb/054 zb/055 zb/056 zb/057 zc/048 zc/049 zc/050 zc/051 zc/052 zc/053 zc/054 zc/055 zc/056 zc/057 zd/048 zd/049 zd/050 zd/051 zd/052 zd/053 zd/054 zd/055 zd/056 zd/057 ze/048 ze/049 ze/050 ze/051 ze/052 ze/053 ze/054 ze/055 ze/056 ze/057 zf/048 zf/049 zf/050 zf/051 zf/052 zf/053 zf/054 zf/055 zf/056 zf/057 a/058 a/059 a/060 a/061 a/062 a/063 b/058 b/059 b/060 b/061 b/062 b/063 c/058 c/059 c/060 c/061 c/062 c/063 d/058 d/059 d/060 d/061 d/062 d/063 e/058 e/059 e/060 e/061 e/062 e/063 f/058 f/059 f/060 f/061 f/062 f/063 g/058 g/059 g/060 g/061 g/062 g/063 h/058 h/059 h/060 h/061 h/062 h/063 i/058 i/059 i/060 i/061 i/062 i/063 j/058 j/059 j/060 j/061 j/062 j/063 k/058 k/059 k/060 k/061 k/062 k/063 l/058 l/059 l/060 l/061 l/062 l/063 m/058 m/059 m/060 m/061 m/062 m/063 n/058 n/059 n/060 n/061 n/062 n/063 o/058 o/059 o/060 o/061 o/062 o/063 p/058 p/059 p/060 p/061 p/062 p/063 q/058 q/059 q/060 q/061 q/062 q/063 r/058 r/059 r/060 r/061 r/062 r/063 s/058 s/059 s/060 s/061 s/062 s/063 t/058 t/059 t/060 t/061 t/062 t/063 u/058 u/059 u/060 u/061 u/062 u/063 v/058 v/059 v/060 v/061 v/062 v/063 w/058 w/059 w/060 w/061 w/062 w/063 x/058 x/059 x/060 x/061 x/062 x/063 y/058 y/059 y/060 y/061 y/062 y/063 z/058 z/059 z/060 z/061 z/062 z/063 za/058 za/059 za/060 za/061 za/062 za/063 zb/058 zb/059 zb/060 zb/061 zb/062 zb/063 zc/058 zc/059 zc/060 zc/061 zc/062 zc/063 zd/058 zd/059 zd/060 zd/061 zd/062 zd/063 ze/058 ze/059 ze/060 ze/061 ze/062 ze/063 zf/058 zf/059 zf/060 zf/061 zf/062 zf/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 b/064 b/065 b/066 b/067 b/068 b/069 b/070 b/071 b/072 b/073 c/064 c/065 c/066 c/067 c/068 c/069 c/070 c/071 c/072 c/073 d/064 d/065 d/066 d/067 d/068 d/069 d/070 d/071 d/072 d/073 e/064 e/065 e/066 e/067 e/068 e/069 e/070 e/071 e/072 e/073 f/064 f/065 f/066 f/067 f/068 f/069 f/070 f/071 f/072 f/073 g/064 g/065 g/066 g/067 g/068 g/069 g/070 g/071 g/072 g/073 h/064 h/065 h/066 h/067 h/068 h/069 h/070 h/071 h/072 h/073 i/064 i/065 i/066 i/067 i/068 i/069 i/070 i/071 i/072 i/073 j/064 j/065 j/066 j/067 j/068 j/069 j/070 j/071 j/072 j/073 k/064 k/065 k/066 k/067 k/068 k/069 k/070 k/071 k/072 k/073 l/064 l/065 l/066 l/067 l/068 l/069 l/070 l/071 l/072 l/073 m/064 m/065 m/066 m/067 m/068 m/069 m/070 m/071 m/072 m/073 n/064 n/065 n/066 n/067 n/068 n/069 n/070 n/071 n/072 n/073 o/064 o/065 o/066 o/067 o/068 o/069 o/070 o/071 o/072 o/073 p/064 p/065 p/066 p/067 p/068 p/069 p/070 p/071 p/072 p/073 q/064 q/065 q/066 q/067 q/068 q/069 q/070 q/071 q/072 q/073 r/064 r/065 r/066 r/067 r/068 r/069 r/070 r/071 r/072 r/073 s/064 s/065 s/066 s/067 s/068 s/069 s/070 s/071 s/072 s/073 t/064 t/065 t/066 t/067 t/068 t/069 t/070 t/071 t/072 t/073 u/064 u/065 u/066 u/067 u/068 u/069 u/070 u/071 u/072 u/073 v/064 v/065 v/066 v/067 v/068 v/069 v/070 v/071 v/072 v/073 w/064 w/065 w/066 w/067 w/068 w/069 w/070 w/071 w/072 w/073 x/064 x/065 x/066 x/067 x/068 x/069 x/070 x/071 x/072 x/073 y/064 y/065 y/066 y/067 y/068 y/069 y/070 y/071 y/072 y/073 z/064 z/065 z/066 z/067 z/068 z/069 z/070 z/071 z/072 z/073 za/064 za/065 za/066 za/067 za/068 za/069 za/070 za/071 za/072 za/073 zb/064 zb/065 zb/066 zb/067 zb/068 zb/069 zb/070 zb/071 zb/072 zb/073 zc/064 zc/065 zc/066 zc/067 zc/068 zc/069 zc/070 zc/071 zc/072 zc/073 zd/064 zd/065 zd/066 zd/067 zd/068 zd/069 zd/070 zd/071 zd/072 zd/073 ze/064 ze/065 ze/066 ze/067 ze/068 ze/069 ze/070 ze/071 ze/072 ze/073 zf/064 zf/065 zf/066 zf/067 zf/068 zf/069 zf/070 zf/071 zf/072 zf/073 a/074 a/075 a/076 a/077 a/078 a/079 b/074 b/075 b/076 b/077 b/078 b/079 c/074 c/075 c/076 c/077 c/078 c/079 d/074 d/075 d/076 d/077 d/078 d/079 e/074 e/075 e/076 e/077 e/078 e/079 f/074 f/075 f/076 f/077 f/078 f/079 g/074 g/075 g/076 g/077 g/078 g/079 h/074 h/075 h/076 h/077 h/078 h/079 i/074 i/075 i/076 i/077 i/078 i/079 j/074 j/075 j/076 j/077 j/078 j/079 k/074 k/075 k/076 k/077 k/078 k/079 l/074 l/075 l/076 l/077 l/078 l/079 m/074 m/075 m/076 m/077 m/078 m/079 n/074 n/075 n/076 n/077 n/078 n/079 o/074 o/075 o/076 o/077 o/078 o/079 p/074 p/075 p/076 p/077 p/078 p/079 q/074 q/075 q/076 q/077 q/078 q/079 r/074 r/075 r/076 r/077 r/078 r/079 s/074 s/075 s/076 s/077 s/078 s/079 t/074 t/075 t/076 t/077 t/078 t/079 u/074 u/075 u/076 u/077 u/078 u/079 v/074 v/075 v/076 v/077 v/078 v/079 w/074 w/075 w/076 w/077 w/078 w/079 x/074 x/075 x/076 x/077 x/078 x/079 y/074 y/075 y/076 y/077 y/078 y/079 z/074 z/075 z/076 z/077 z/078 z/079 za/074 za/075 za/076 za/077 za/078 za/079 zb/074 zb/075 zb/076 zb/077 zb/078 zb/079 zc/074 zc/075 zc/076 zc/077 zc/078 zc/079 zd/074 zd/075 zd/076 zd/077 zd/078 zd/079 ze/074 ze/075 ze/076 ze/077 ze/078 ze/079 zf/074 zf/075 zf/076 zf/077 zf/078 zf/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 b/080 b/081 b/082 b/083 b/084 b/085 b/086 b/087 b/088 b/089 c/080 c/081 c/082 c/083 c/084 c/085 c/086 c/087 c/088 c/089 d/080 d/081 d/082 d/083 d/084 d/085 d/086 d/087 d/088 d/089 e/080 e/081 e/082 e/083 e/084 e/085 e/086 e/087 e/088 e/089 f/080 f/081 f/082 f/083 f/084 f/085 f/086 f/087 f/088 f/089 g/080 g/081 g/082 g/083 g/084 g/085 g/086 g/087 g/088 g/089 h/080 h/081 h/082 h/083 h/084 h/085 h/086 h/087 h/088 h/089 i/080 i/081 i/082 i/083 i/084 i/085 i/086 i/087 i/088 i/089 j/080 j/081 j/082 j/083 j/084 j/085 j/086 j/087 j/088 j/089 k/080 k/081 k/082 k/083 k/084 k/085 k/086 k/087 k/088 k/089 l/080 l/081 l/082 l/083 l/084 l/085 l/086 l/087 l/088 l/089 m/080 m/081 m/082 m/083 m/084 m/085 m/086 m/087 m/088 m/089 n/080 n/081 n/082 n/083 n/084 n/085 n/086 n/087 n/088 n/089 o/080 o/081 o/082 o/083 o/084 o/085 o/086 o/087 o/088 o/089 p/080 p/081 p/082 p/083 p/084 p/085 p/086 p/087 p/088 p/089 q/080 q/081 q/082 q/083 q/084 q/085 q/086 q/087 q/088 q/089 r/080 r/081 r/082 r/083 r/084 r/085 r/086 r/087 r/088 r/089 s/080 s/081 s/082 s/083 s/084 s/085 s/086 s/087 s/088 s/089 t/080 t/081 t/082 t/083 t/084 t/085 t/086 t/087 t/088 t/089 u/080 u/081 u/082 u/083 u/084 u/085 u/086 u/087 u/088 u/089 v/080 v/081 v/082 v/083 v/084 v/085 v/086 v/087 v/088 v/089 w/080 w/081 w/082 w/083 w/084 w/085 w/086 w/087 w/088 w/089 x/080 x/081 x/082 x/083 x/084 x/085 x/086 x/087 x/088 x/089 y/080 y/081 y/082 y/083 y/084 y/085 y/086 y/087 y/088 y/089 z/080 z/081 z/082 z/083 z/084 z/085 z/086 z/087 z/088 z/089 za/080 za/081 za/082 za/083 za/084 za/085 za/086 za/087 za/088 za/089 zb/080 zb/081 zb/082 zb/083 zb/084 zb/085 zb/086 zb/087 zb/088 zb/089 zc/080 zc/081 zc/082 zc/083 zc/084 zc/085 zc/086 zc/087 zc/088 zc/089 zd/080 zd/081 zd/082 zd/083 zd/084 zd/085 zd/086 zd/087 zd/088 zd/089 ze/080 ze/081 ze/082 ze/083 ze/084 ze/085 ze/086 ze/087 ze/088 ze/089 zf/080 zf/081 zf/082 zf/083 zf/084 zf/085 zf/086 zf/087 zf/088 zf/089 a/090 a/091 a/092 a/093 a/094 a/095 b/090 b/091 b/092 b/093 b/094 b/095 c/090 c/091 c/092 c/093 c/094 c/095 d/090 d/091 d/092 d/093 d/094 d/095 e/090 e/091 e/092 e/093 e/094 e/095 f/090 f/091 f/092 f/093 f/094 f/095 g/090 g/091 g/092 g/093 g/094 g/095 h/090 h/091 h/092 h/093 h/094 h/095 i/090 i/091 i/092 i/093 i/094 i/095 j/090 j/091 j/092 j/093 j/094 j/095 k/090 k/091 k/092 k/093 k/094 k/095 l/090 l/091 l/092 l/093 l/094 l/095 m/090 m/091 m/092 m/093 m/094 m/095 n/090 n/091 n/092 n/093 n/094 n/095 o/090 o/091 o/092 o/093 o/094 o/095 p/090 p/091 p/092 p/093 p/094 p/095 q/090 q/091 q/092 q/093 q/094 q/095 r/090 r/091 r/092 r/093 r/094 r/095 s/090 s/091 s/092 s/093 s/094 s/095 t/090 t/091 t/092 t/093 t/094 t/095 u/090 u/091 u/092 u/093 u/094 u/095 v/090 v/091 v/092 v/093 v/094 v/095 w/090 w/091 w/092 w/093 w/094 w/095 x/090 x/091 x/092 x/093 x/094 x/095 y/090 y/091 y/092 y/093 y/094 y/095 z/090 z/091 z/092 z/093 z/094 z/095 za/090 za/091 za/092 za/093 za/094 za/095 zb/090 zb/091 zb/092 zb/093 zb/094 zb/095 zc/090 zc/091 zc/092 zc/093 zc/094 zc/095 zd/090 zd/091 zd/092 zd/093 zd/094 zd/095 ze/090 ze/091 ze/092 ze/093 ze/094 ze/095 zf/090 zf/091 zf/092 zf/093 zf/094 zf/095 a/096 a/097 a/098 a/099 b/096 b/097 b/098 b/099 c/096 c/097 c/098 c/099 d/096 d/097 d/098 d/099 e/096 e/097 e/098 e/099 f/096 f/097 f/098 f/099 g/096 g/097 g/098 g/099 h/096 h/097 h/098 h/099 i/096 i/097 i/098 i/099 j/096 j/097 j/098 j/099 k/096 k/097 k/098 k/099 l/096 l/097 l/098 l/099 m/096 m/097 m/098 m/099 n/096 n/097 n/098 n/099 o/096 o/097 o/098 o/099 p/096 p/097 p/098 p/099 q/096 q/097 q/098 q/099 r/096 r/097 r/098 r/099 s/096 s/097 s/098 s/099 t/096 t/097 t/098 t/099 u/096 u/097 u/098 u/099 v/096 v/097 v/098 v/099 w/096 w/097 w/098 w/099 x/096 x/097 x/098 x/099 y/096 y/097 y/098 y/099 z/096 z/097 z/098 z/099 za/096 za/097 za/098 za/099 zb/096 zb/097 zb/098 zb/099 zc/096 zc/097 zc/098 zc/099 zd/096 zd/097 zd/098 zd/099 ze/096 ze/097 ze/098 ze/099 zf/096 zf/097 zf/098 zf/099 zg/016 zg/017 zg/018 zg/019 zg/020 zg/021 zg/022 zg/023 zg/024 zg/025 zh/016 zh/017 zh/018 zh/019 zh/020 zh/021 zh/022 zh/023 zh/024 zh/025 zi/016 zi/017 zi/018 zi/019 zi/020 zi/021 zi/022 zi/023 zi/024 zi/025 zj/016 zj/017 zj/018 zj/019 zj/020 zj/021 zj/022 zj/023 zj/024 zj/025 zk/016 zk/017 zk/018 zk/019 zk/020 zk/021 zk/022 zk/023 zk/024 zk/025 zl/016 zl/017 zl/018 zl/019 zl/020 zl/021 zl/022 zl/023 zl/024 zl/025 zm/016 zm/017 zm/018 zm/019 zm/020 zm/021 zm/022 zm/023 zm/024 zm/025 zn/016 zn/017 zn/018 zn/019 zn/020 zn/021 zn/022 zn/023 zn/024 zn/025 zo/016 zo/017 zo/018 zo/019 zo/020 zo/021 zo/022 zo/023 zo/024 zo/025 zp/016 zp/017 zp/018 zp/019 zp/020 zp/021 zp/022 zp/023 zp/024 zp/025 zq/016 zq/017 zq/018 zq/019 zq/020 zq/021 zq/022 zq/023 zq/024 zq/025 zr/016 zr/017 zr/018 zr/019 zr/020 zr/021 zr/022 zr/023 zr/024 zr/025 zs/016 zs/017 zs/018 zs/019 zs/020 zs/021 zs/022 zs/023 zs/024 zs/025 zt/016 zt/017 zt/018 zt/019 zt/020 zt/021 zt/022 zt/023 zt/024 zt/025 zu/016 zu/017 zu/018 zu/019 zu/020 zu/021 zu/022 zu/023 zu/024 zu/025 zv/016 zv/017 zv/018 zv/019 zv/020 zv/021 zv/022 zv/023 zv/024 zv/025 zw/016 zw/017 zw/018 zw/019 zw/020 zw/021 zw/022 zw/023 zw/024 zw/025 zx/016 zx/017 zx/018 zx/019 zx/020 zx/021 zx/022 zx/023 zx/024 zx/025 zy/016 zy/017 zy/018 zy/019 zy/020 zy/021 zy/022 zy/023 zy/024 zy/025 zz/016 zz/017 zz/018 zz/019 zz/020 zz/021 zz/022 zz/023 zz/024 zz/025 zza/016 zza/017 zza/018 zza/019 zza/020 zza/021 zza/022 zza/023 zza/024 zza/025 zzb/016 zzb/017 zzb/018 zzb/019 zzb/020 zzb/021 zzb/022 zzb/023 zzb/024 zzb/025 zzc/016 zzc/017 zzc/018 zzc/019 zzc/020 zzc/021 zzc/022 zzc/023 zzc/024 zzc/025 zzd/016 zzd/017 zzd/018 zzd/019 zzd/020 zzd/021 zzd/022 zzd/023 zzd/024 zzd/025 zze/016 zze/017 zze/018 zze/019 zze/020 zze/021 zze/022 zze/023 zze/024 zze/025 zzf/016 zzf/017 zzf/018 zzf/019 zzf/020 zzf/021 zzf/022 zzf/023 zzf/024 zzf/025 zzg/016 zzg/017 zzg/018 zzg/019 zzg/020 zzg/021 zzg/022 zzg/023 zzg/024 zzg/025 zzh/016 zzh/017 zzh/018 zzh/019 zzh/020 zzh/021 zzh/022 zzh/023 zzh/024 zzh/025 zg/026 zg/027 zg/028 zg/029 zg/030 zg/031 zh/026 zh/027 zh/028 zh/029 zh/030 zh/031 zi/026 zi/027 zi/028 zi/029 zi/030 zi/031 zj/026 zj/027 zj/028 zj/029 zj/030 zj/031 zk/026 zk/027 zk/028 zk/029 zk/030 zk/031 zl/026 zl/027 zl/028 zl/029 zl/030 zl/031 zm/026 zm/027 zm/028 zm/029 zm/030 zm/031 zn/026 zn/027 zn/028 zn/029 zn/030 zn/031 zo/026 zo/027 zo/028 zo/029 zo/030 zo/031 zp/026 zp/027 zp/028 zp/029 zp/030 zp/031 zq/026 zq/027 zq/028 zq/029 zq/030 zq/031 zr/026 zr/027 zr/028 zr/029 zr/030 zr/031 zs/026 zs/027 zs/028 zs/029 zs/030 zs/031 zt/026 zt/027 zt/028 zt/029 zt/030 zt/031 zu/026 zu/027 zu/028 zu/029 zu/030 zu/031 zv/026 zv/027 zv/028 zv/029 zv/030 zv/031 zw/026 zw/027 zw/028 zw/029 zw/030 zw/031 zx/026 zx/027 zx/028 zx/029 zx/030 zx/031 zy/026 zy/027 zy/028 zy/029 zy/030 zy/031 zz/026 zz/027 zz/028 zz/029 zz/030 zz/031 zza/026 zza/027 zza/028 zza/029 zza/030 zza/031 zzb/026 zzb/027 zzb/028 zzb/029 zzb/030 zzb/031 zzc/026 zzc/027 zzc/028 zzc/029 zzc/030 zzc/031 zzd/026 zzd/027 zzd/028 zzd/029 zzd/030 zzd/031 zze/026 zze/027 zze/028 zze/029 zze/030 zze/031 zzf/026 zzf/027 zzf/028 zzf/029 zzf/030 zzf/031 zzg/026 zzg/027 zzg/028 zzg/029 zzg/030 zzg/031 zzh/026 zzh/027 zzh/028 zzh/029 zzh/030 zzh/031 zg/032 zg/033 zg/034 zg/035 zg/036 zg/037 zg/038 zg/039 zg/040 zg/041 zh/032 zh/033 zh/034 zh/035 zh/036 zh/037 zh/038 zh/039 zh/040 zh/041 zi/032 zi/033 zi/034 zi/035 zi/036 zi/037 zi/038 zi/039 zi/040 zi/041 zj/032 zj/033 zj/034 zj/035 zj/036 zj/037 zj/038 zj/039 zj/040 zj/041 zk/032 zk/033 zk/034 zk/035 zk/036 zk/037 zk/038 zk/039 zk/040 zk/041 zl/032 zl/033 zl/034 zl/035 zl/036 zl/037 zl/038 zl/039 zl/040 zl/041 zm/032 zm/033 zm/034 zm/035 zm/036 zm/037 zm/038 zm/039 zm/040 zm/041 zn/032 zn/033 zn/034 zn/035 zn/036 zn/037 zn/038 zn/039 zn/040 zn/041 zo/032 zo/033 zo/034 zo/035 zo/036 zo/037 zo/038 zo/039 zo/040 zo/041 zp/032 zp/033 zp/034 zp/035 zp/036 zp/037 zp/038 zp/039 zp/040 zp/041 zq/032 zq/033 zq/034 zq/035 zq/036 zq/037 zq/038 zq/039 zq/040 zq/041 zr/032 zr/033 zr/034 zr/035 zr/036 zr/037 zr/038 zr/039 zr/040 zr/041 zs/032 zs/033 zs/034 zs/035 zs/036 zs/037 zs/038 zs/039 zs/040 zs/041 zt/032 zt/033 zt/034 zt/035 zt/036 zt/037 zt/038 zt/039 zt/040 zt/041 zu/032 zu/033 zu/034 zu/035 zu/036 zu/037 zu/038 zu/039 zu/040 zu/041 zv/032 zv/033 zv/034 zv/035 zv/036 zv/037 zv/038 zv/039 zv/040 zv/041 zw/032 zw/033 zw/034 zw/035 zw/036 zw/037 zw/038 zw/039 zw/040 zw/041 zx/032 zx/033 zx/034 zx/035 zx/036 zx/037 zx/038 zx/039 zx/040 zx/041 zy/032 zy/033 zy/034 zy/035 zy/036 zy/037 zy/038 zy/039 zy/040 zy/041 zz/032 zz/033 zz/034 zz/035 zz/036 zz/037 zz/038 zz/039 zz/040 zz/041 zza/032 zza/033 zza/034 zza/035 zza/036 zza/037 zza/038 zza/039 zza/040 zza/041 zzb/032 zzb/033 zzb/034 zzb/035 zzb/036 zzb/037 zzb/038 zzb/039 zzb/040 zzb/041 zzc/032 zzc/033 zzc/034 zzc/035 zzc/036 zzc/037 zzc/038 zzc/039 zzc/040 zzc/041 zzd/032 zzd/033 zzd/034 zzd/035 zzd/036 zzd/037 zzd/038 zzd/039 zzd/040 zzd/041 zze/032 zze/033 zze/034 zze/035 zze/036 zze/037 zze/038 zze/039 zze/040 zze/041 zzf/032 zzf/033 zzf/034 zzf/035 zzf/036 zzf/037 zzf/038 zzf/039 zzf/040 zzf/041 zzg/032 zzg/033 zzg/034 zzg/035 zzg/036 zzg/037 zzg/038 zzg/039 zzg/040 zzg/041 zzh/032 zzh/033 zzh/034 zzh/035 zzh/036 zzh/037 zzh/038 zzh/039 zzh/040 zzh/041 zg/042 zg/043 zg/044 zg/045 zg/046 zg/047 zh/042 zh/043 zh/044 zh/045 zh/046 zh/047 zi/042 zi/043 zi/044 zi/045 zi/046 zi/047 zj/042 zj/043 zj/044 zj/045 zj/046 zj/047 zk/042 zk/043 zk/044 zk/045 zk/046 zk/047 zl/042 zl/043 zl/044 zl/045 zl/046 zl/047 zm/042 zm/043 zm/044 zm/045 zm/046 zm/047 zn/042 zn/043 zn/044 zn/045 zn/046 zn/047 zo/042 zo/043 zo/044 zo/045 zo/046 zo/047 zp/042 zp/043 zp/044 zp/045 zp/046 zp/047 zq/042 zq/043 zq/044 zq/045 zq/046 zq/047 zr/042 zr/043 zr/044 zr/045 zr/046 zr/047 zs/042 zs/043 zs/044 zs/045 zs/046 zs/047 zt/042 zt/043 zt/044 zt/045 zt/046 zt/047 zu/042 zu/043 zu/044 zu/045 zu/046 zu/047 zv/042 zv/043 zv/044 zv/045 zv/046 zv/047 zw/042 zw/043 zw/044 zw/045 zw/046 zw/047 zx/042 zx/043 zx/044 zx/045 zx/046 zx/047 zy/042 zy/043 zy/044 zy/045 zy/046 zy/047 zz/042 zz/043 zz/044 zz/045 zz/046 zz/047 zza/042 zza/043 zza/044 zza/045 zza/046 zza/047 zzb/042 zzb/043 zzb/044 zzb/045 zzb/046 zzb/047 zzc/042 zzc/043 zzc/044 zzc/045 zzc/046 zzc/047 zzd/042 zzd/043 zzd/044 zzd/045 zzd/046 zzd/047 zze/042 zze/043 zze/044 zze/045 zze/046 zze/047 zzf/042 zzf/043 zzf/044 zzf/045 zzf/046 zzf/047 zzg/042 zzg/043 zzg/044 zzg/045 zzg/046 zzg/047 zzh/042 zzh/043 zzh/044 zzh/045 zzh/046 zzh/047 zg/048 zg/049 zg/050 zg/051 zg/052 zg/053 zg/054 zg/055 zg/056 zg/057 zh/048 zh/049 zh/050 zh/051 zh/052 zh/053 zh/054 zh/055 zh/056 zh/057 zi/048 zi/049 zi/050 zi/051 zi/052 zi/053 zi/054 zi/055 zi/056 zi/057 zj/048 zj/049 zj/050 zj/051 zj/052 zj/053 zj/054 zj/055 zj/056 zj/057 zk/048 zk/049 zk/050 zk/051 zk/052 zk/053 zk/054 zk/055 zk/056 zk/057 zl/048 zl/049 zl/050 zl/051 zl/052 zl/053 zl/054 zl/055 zl/056 zl/057 zm/048 zm/049 zm/050 zm/051 zm/052 zm/053 zm/054 zm/055 zm/056 zm/057 zn/048 zn/049 zn/050 zn/051 zn/052 zn/053 zn/054 zn/055 zn/056 zn/057 zo/048 zo/049 zo/050 zo/051 zo/052 zo/053 zo/054 zo/055 zo/056 zo/057 zp/048 zp/049 zp/050 zp/051 zp/052 zp/053 zp/054 zp/055 zp/056 zp/057 zq/048 zq/049 zq/050 zq/051 zq/052 zq/053 zq/054 zq/055 zq/056 zq/057 zr/048 zr/049 zr/050 zr/051 zr/052 zr/053 zr/054 zr/055 zr/056 zr/057 zs/048 zs/049 zs/050 zs/051 zs/052 zs/053 zs/054 zs/055 zs/056 zs/057 zt/048 zt/049 zt/050 zt/051 zt/052 zt/053 zt/054 zt/055 zt/056 zt/057 zu/048 zu/049 zu/050 zu/051 zu/052 zu/053 zu/054 zu/055 zu/056 zu/057 zv/048 zv/049 zv/050 zv/051 zv/052 zv/053 zv/054 zv/055 zv/056 zv/057 zw/048 zw/049 zw/050 zw/051 zw/052 zw/053 zw/054 zw/055 zw/056 zw/057 zx/048 zx/049 zx/050 zx/051 zx/052 zx/053 zx/054 zx/055 zx/056 zx/057 zy/048 zy/049 zy/050 zy/051 zy/052 zy/053 zy/054 zy/055 zy/056 zy/057 zz/048 zz/049 zz/050 zz/051 zz/052 zz/053 zz/054 zz/055 zz/056 zz/057 zza/048 zza/049 zza/050 zza/051 zza/052 zza/053 zza/054 zza/055 zza/056 zza/057 zzb/048 zzb/049 zzb/050 zzb/051 zzb/052 zzb/053 zzb/054 zzb/055 zzb/056 zzb/057 zzc/048 zzc/049 zzc/050 zzc/051 zzc/052 zzc/053 zzc/054 zzc/055 zzc/056 zzc/057 zzd/048 zzd/049 zzd/050 zzd/051 zzd/052 zzd/053 zzd/054 zzd/055 zzd/056 zzd/057 zze/048 zze/049 zze/050 zze/051 zze/052 zze/053 zze/054 zze/055 zze/056 zze/057 zzf/048 zzf/049 zzf/050 zzf/051 zzf/052 zzf/053 zzf/054 zzf/055 zzf/056 zzf/057 zzg/048 zzg/049 zzg/050 zzg/051 zzg/052 zzg/053 zzg/054 zzg/055 zzg/056 zzg/057 zzh/048 zzh/049 zzh/050 zzh/051 zzh/052 zzh/053 zzh/054 zzh/055 zzh/056 zzh/057 zg/058 zg/059 zg/060 zg/061 zg/062 zg/063 zh/058 zh/059 zh/060 zh/061 zh/062 zh/063 zi/058 zi/059 zi/060 zi/061 zi/062 zi/063 zj/058 zj/059 zj/060 zj/061 zj/062 zj/063 zk/058 zk/059 zk/060 zk/061 zk/062 zk/063 zl/058 zl/059 zl/060 zl/061 zl/062 zl/063 zm/058 zm/059 zm/060 zm/061 zm/062 zm/063 zn/058 zn/059 zn/060 zn/061 zn/062 zn/063 zo/058 zo/059 zo/060 zo/061 zo/062 zo/063 zp/058 zp/059 zp/060 zp/061 zp/062 zp/063 zq/058 zq/059 zq/060 zq/061 zq/062 zq/063 zr/058 zr/059 zr/060 zr/061 zr/062 zr/063 zs/058 zs/059 zs/060 zs/061 zs/062 zs/063 zt/058 zt/059 zt/060 zt/061 zt/062 zt/063 zu/058 zu/059 zu/060 zu/061 zu/062 zu/063 zv/058 zv/059 zv/060 zv/061 zv/062 zv/063 zw/058 zw/059 zw/060 zw/061 zw/062 zw/063 zx/058 zx/059 zx/060 zx/061 zx/062 zx/063 zy/058 zy/059 zy/060 zy/061 zy/062 zy/063 zz/058 zz/059 zz/060 zz/061 zz/062 zz/063 zza/058 zza/059 zza/060 zza/061 zza/062 zza/063 zzb/058 zzb/059 zzb/060 zzb/061 zzb/062 zzb/063 zzc/058 zzc/059 zzc/060 zzc/061 zzc/062 zzc/063 zzd/058 zzd/059 zzd/060 zzd/061 zzd/062 zzd/063 zze/058 zze/059 zze/060 zze/061 zze/062 zze/063 zzf/058 zzf/059 zzf/060 zzf/061 zzf/062 zzf/063 zzg/058 zzg/059 zzg/060 zzg/061 zzg/062 zzg/063 zzh/058 zzh/059 zzh/060 zzh/061 zzh/062 zzh/063 zg/064 zg/065 zg/066 zg/067 zg/068 zg/069 zg/070 zg/071 zg/072 zg/073 zh/064 zh/065 zh/066 zh/067 zh/068 zh/069 zh/070 zh/071 zh/072 zh/073 zi/064 zi/065 zi/066 zi/067 zi/068 zi/069 zi/070 zi/071 zi/072 zi/073 zj/064 zj/065 zj/066 zj/067 zj/068 zj/069 zj/070 zj/071 zj/072 zj/073 zk/064 zk/065 zk/066 zk/067 zk/068 zk/069 zk/070 zk/071 zk/072 zk/073 zl/064 zl/065 zl/066 zl/067 zl/068 zl/069 zl/070 zl/071 zl/072 zl/073 zm/064 zm/065 zm/066 zm/067 zm/068 zm/069 zm/070 zm/071 zm/072 zm/073 zn/064 zn/065 zn/066 zn/067 zn/068 zn/069 zn/070 zn/071 zn/072 zn/073 zo/064 zo/065 zo/066 zo/067 zo/068 zo/069 zo/070 zo/071 zo/072 zo/073 zp/064 zp/065 zp/066 zp/067 zp/068 zp/069 zp/070 zp/071 zp/072 zp/073 zq/064 zq/065 zq/066 zq/067 zq/068 zq/069 zq/070 zq/071 zq/072 zq/073 zr/064 zr/065 zr/066 zr/067 zr/068 zr/069 zr/070 zr/071 zr/072 zr/073 zs/064 zs/065 zs/066 zs/067 zs/068 zs/069 zs/070 zs/071 zs/072 zs/073 zt/064 zt/065 zt/066 zt/067 zt/068 zt/069 zt/070 zt/071 zt/072 zt/073 zu/064 zu/065 zu/066 zu/067 zu/068 zu/069 zu/070 zu/071 zu/072 zu/073 zv/064 zv/065 zv/066 zv/067 zv/068 zv/069 zv/070 zv/071 zv/072 zv/073 zw/064 zw/065 zw/066 zw/067 zw/068 zw/069 zw/070 zw/071 zw/072 zw/073 zx/064 zx/065 zx/066 zx/067 zx/068 zx/069 zx/070 zx/071 zx/072 zx/073 zy/064 zy/065 zy/066 zy/067 zy/068 zy/069 zy/070 zy/071 zy/072 zy/073 zz/064 zz/065 zz/066 zz/067 zz/068 zz/069 zz/070 zz/071 zz/072 zz/073 zza/064 zza/065 zza/066 zza/067 zza/068 zza/069 zza/070 zza/071 zza/072 zza/073 zzb/064 zzb/065 zzb/066 zzb/067 zzb/068 zzb/069 zzb/070 zzb/071 zzb/072 zzb/073 zzc/064 zzc/065 zzc/066 zzc/067 zzc/068 zzc/069 zzc/070 zzc/071 zzc/072 zzc/073 zzd/064 zzd/065 zzd/066 zzd/067 zzd/068 zzd/069 zzd/070 zzd/071 zzd/072 zzd/073 zze/064 zze/065 zze/066 zze/067 zze/068 zze/069 zze/070 zze/071 zze/072 zze/073 zzf/064 zzf/065 zzf/066 zzf/067 zzf/068 zzf/069 zzf/070 zzf/071 zzf/072 zzf/073 zzg/064 zzg/065 zzg/066 zzg/067 zzg/068 zzg/069 zzg/070 zzg/071 zzg/072 zzg/073 zzh/064 zzh/065 zzh/066 zzh/067 zzh/068 zzh/069 zzh/070 zzh/071 zzh/072 zzh/073 zg/074 zg/075 zg/076 zg/077 zg/078 zg/079 zh/074 zh/075 zh/076 zh/077 zh/078 zh/079 zi/074 zi/075 zi/076 zi/077 zi/078 zi/079 zj/074 zj/075 zj/076 zj/077 zj/078 zj/079 zk/074 zk/075 zk/076 zk/077 zk/078 zk/079 zl/074 zl/075 zl/076 zl/077 zl/078 zl/079 zm/074 zm/075 zm/076 zm/077 zm/078 zm/079 zn/074 zn/075 zn/076 zn/077 zn/078 zn/079 zo/074 zo/075 zo/076 zo/077 zo/078 zo/079 zp/074 zp/075 zp/076 zp/077 zp/078 zp/079 zq/074 zq/075 zq/076 zq/077 zq/078 zq/079 zr/074 zr/075 zr/076 zr/077 zr/078 zr/079 zs/074 zs/075 zs/076 zs/077 zs/078 zs/079 zt/074 zt/075 zt/076 zt/077 zt/078 zt/079 zu/074 zu/075 zu/076 zu/077 zu/078 zu/079 zv/074 zv/075 zv/076 zv/077 zv/078 zv/079 zw/074 zw/075 zw/076 zw/077 zw/078 zw/079 zx/074 zx/075 zx/076 zx/077 zx/078 zx/079 zy/074 zy/075 zy/076 zy/077 zy/078 zy/079 zz/074 zz/075 zz/076 zz/077 zz/078 zz/079 zza/074 zza/075 zza/076 zza/077 zza/078 zza/079 zzb/074 zzb/075 zzb/076 zzb/077 zzb/078 zzb/079 zzc/074 zzc/075 zzc/076 zzc/077 zzc/078 zzc/079 zzd/074 zzd/075 zzd/076 zzd/077 zzd/078 zzd/079 zze/074 zze/075 zze/076 zze/077 zze/078 zze/079 zzf/074 zzf/075 zzf/076 zzf/077 zzf/078 zzf/079 zzg/074 zzg/075 zzg/076 zzg/077 zzg/078 zzg/079 zzh/074 zzh/075 zzh/076 zzh/077 zzh/078 zzh/079 zg/080 zg/081 zg/082 zg/083 zg/084 zg/085 zg/086 zg/087 zg/088 zg/089 zh/080 zh/081 zh/082 zh/083 zh/084 zh/085 zh/086 zh/087 zh/088 zh/089 zi/080 zi/081 zi/082 zi/083 zi/084 zi/085 zi/086 zi/087 zi/088 zi/089 zj/080 zj/081 zj/082 zj/083 zj/084 zj/085 zj/086 zj/087 zj/088 zj/089 zk/080 zk/081 zk/082 zk/083 zk/084 zk/085 zk/086 zk/087 zk/088 zk/089 zl/080 zl/081 zl/082 zl/083 zl/084 zl/085 zl/086 zl/087 zl/088 zl/089 zm/080 zm/081 zm/082 zm/083 zm/084 zm/085 zm/086 zm/087 zm/088 zm/089 zn/080 zn/081 zn/082 zn/083 zn/084 zn/085 zn/086 zn/087 zn/088 zn/089 zo/080 zo/081 zo/082 zo/083 zo/084 zo/085 zo/086 zo/087 zo/088 zo/089 zp/080 zp/081 zp/082 zp/083 zp/084 zp/085 zp/086 zp/087 zp/088 zp/089 zq/080 zq/081 zq/082 zq/083 zq/084 zq/085 zq/086 zq/087 zq/088 zq/089 zr/080 zr/081 zr/082 zr/083 zr/084 zr/085 zr/086 zr/087 zr/088 zr/089 zs/080 zs/081 zs/082 zs/083 zs/084 zs/085 zs/086 zs/087 zs/088 zs/089 zt/080 zt/081 zt/082 zt/083 zt/084 zt/085 zt/086 zt/087 zt/088 zt/089 zu/080 zu/081 zu/082 zu/083 zu/084 zu/085 zu/086 zu/087 zu/088 zu/089 zv/080 zv/081 zv/082 zv/083 zv/084 zv/085 zv/086 zv/087 zv/088 zv/089 zw/080 zw/081 zw/082 zw/083 zw/084 zw/085 zw/086 zw/087 zw/088 zw/089 zx/080 zx/081 zx/082 zx/083 zx/084 zx/085 zx/086 zx/087 zx/088 zx/089 zy/080 zy/081 zy/082 zy/083 zy/084 zy/085 zy/086 zy/087 zy/088 zy/089 zz/080 zz/081 zz/082 zz/083 zz/084 zz/085 zz/086 zz/087 zz/088 zz/089 zza/080 zza/081 zza/082 zza/083 zza/084 zza/085 zza/086 zza/087 zza/088 zza/089 zzb/080 zzb/081 zzb/082 zzb/083 zzb/084 zzb/085 zzb/086 zzb/087 zzb/088 zzb/089 zzc/080 zzc/081 zzc/082 zzc/083 zzc/084 zzc/085 zzc/086 zzc/087 zzc/088 zzc/089 zzd/080 zzd/081 zzd/082 zzd/083 zzd/084 zzd/085 zzd/086 zzd/087 zzd/088 zzd/089 zze/080 zze/081 zze/082 zze/083 zze/084 zze/085 zze/086 zze/087 zze/088 zze/089 zzf/080 zzf/081 zzf/082 zzf/083 zzf/084 zzf/085 zzf/086 zzf/087 zzf/088 zzf/089 zzg/080 zzg/081 zzg/082 zzg/083 zzg/084 zzg/085 zzg/086 zzg/087 zzg/088 zzg/089 zzh/080 zzh/081 zzh/082 zzh/083 zzh/084 zzh/085 zzh/086 zzh/087 zzh/088 zzh/089 zg/090 zg/091 zg/092 zg/093 zg/094 zg/095 zh/090 zh/091 zh/092 zh/093 zh/094 zh/095 zi/090 zi/091 zi/092 zi/093 zi/094 zi/095 zj/090 zj/091 zj/092 zj/093 zj/094 zj/095 zk/090 zk/091 zk/092 zk/093 zk/094 zk/095 zl/090 zl/091 zl/092 zl/093 zl/094 zl/095 zm/090 zm/091 zm/092 zm/093 zm/094 zm/095 zn/090 zn/091 zn/092 zn/093 zn/094 zn/095 zo/090 zo/091 zo/092 zo/093 zo/094 zo/095 zp/090 zp/091 zp/092 zp/093 zp/094 zp/095 zq/090 zq/091 zq/092 zq/093 zq/094 zq/095 zr/090 zr/091 zr/092 zr/093 zr/094 zr/095 zs/090 zs/091 zs/092 zs/093 zs/094 zs/095 zt/090 zt/091 zt/092 zt/093 zt/094 zt/095 zu/090 zu/091 zu/092 zu/093 zu/094 zu/095 zv/090 zv/091 zv/092 zv/093 zv/094 zv/095 zw/090 zw/091 zw/092 zw/093 zw/094 zw/095 zx/090 zx/091 zx/092 zx/093 zx/094 zx/095 zy/090 zy/091 zy/092 zy/093 zy/094 zy/095 zz/090 zz/091 zz/092 zz/093 zz/094 zz/095 zza/090 zza/091 zza/092 zza/093 zza/094 zza/095 zzb/090 zzb/091 zzb/092 zzb/093 zzb/094 zzb/095 zzc/090 zzc/091 zzc/092 zzc/093 zzc/094 zzc/095 zzd/090 zzd/091 zzd/092 zzd/093 zzd/094 zzd/095 zze/090 zze/091 zze/092 zze/093 zze/094 zze/095 zzf/090 zzf/091 zzf/092 zzf/093 zzf/094 zzf/095 zzg/090 zzg/091 zzg/092 zzg/093 zzg/094 zzg/095 zzh/090 zzh/091 zzh/092 zzh/093 zzh/094 zzh/095 zg/096 zg/097 zg/098 zg/099 zh/096 zh/097 zh/098 zh/099 zi/096 zi/097 zi/098 zi/099 zj/096 zj/097 zj/098 zj/099 zk/096 zk/097 zk/098 zk/099 zl/096 zl/097 zl/098 zl/099 zm/096 zm/097 zm/098 zm/099 zn/096 zn/097 zn/098 zn/099 zo/096 zo/097 zo/098 zo/099 zp/096 zp/097 zp/098 zp/099 zq/096 zq/097 zq/098 zq/099 zr/096 zr/097 zr/098 zr/099 zs/096 zs/097 zs/098 zs/099 zt/096 zt/097 zt/098 zt/099 zu/096 zu/097 zu/098 zu/099 zv/096 zv/097 zv/098 zv/099 zw/096 zw/097 zw/098 zw/099 zx/096 zx/097 zx/098 zx/099 zy/096 zy/097 zy/098 zy/099 zz/096 zz/097 zz/098 zz/099 zza/096 zza/097 zza/098 zza/099 zzb/096 zzb/097 zzb/098 zzb/099 zzc/096 zzc/097 zzc/098 zzc/099 zzd/096 zzd/097 zzd/098 zzd/099 zze/096 zze/097 zze/098 zze/099 zzf/096 zzf/097 zzf/098 zzf/099 zzg/096 zzg/097 zzg/098 zzg/099 zzh/096 zzh/097 zzh/098 zzh/099
  bookmarks:
    - row_index: 0
      token: AVxmd_lPXTu1JGndNeyjQx9_9nWFjp7mXLZCHPLK-bURMVL08lhbJ3rKMXCV_tpPRQFflKMocytYuCTIZBq6UM-zlWN48cIkHz94byrzs_B8QFchPjoDRLG9Hb5Gra02-D1qkG30iU1TS2ItM9wDMejsPmgC9sBjeM8deAPG_wcEAVeNIAjXNEZPtvxN5h-0xRUClcrhVrjvNDfM4k3doyrCxDyAD8mMNa9CpfTSxpZ8G0FtbNuM5VPQGVbKc_45HNE3xcdV9wGZFUVLO-Fjwenhr2dviVMSIqtgAga01BWwGw3FxLyKZNsilf9zHB4uPmgRs4IloJPTatbJT0VErpcrQzpN2a2vCBJ1
    - row_index: 200
      token: AVxmSRXEg30CDC26IQqXzkfACeuYs6cxGQz2_v342OurVtBwP5BMI7q9VWLeWpZfvDG-OrDSBHEUrOO77irWsiDn7VmSNGXHVQG0NxW17Dvc6TmQFvRiRG7i2dBjgQnPwkYVW5ldRIx5rqNOuZ4ihf2X8Pj1vbAFwprd9HCxG3HK1_nhGemrP0ErYFPuZX0f6GOqoNPVDQI9xcadJ5yL9uR1XEaffmwd0BB08W4WQVtQYwIJb2IAwfFZOhmOYzoEy-st6sUBzR5vahPEA7jmRAv0lrnrUmPonwAbLpInhQZYtLVJYNlzySN3oXmm1HkuCIWoWoSVyBG9ir3OD2u3D11FbcoUZznB359p_huP2-iSGHlmnFAUn7nJpTnKVOp7vqm1iXxyqHeax4iIK0GpZ5Nhvj46-cfbWvD4aX1aMKbop5KCxJJ9oX0aTQIeoqqP37ym6koX_oVBbBzYm9guVR0cmhqaf_HtcrYQujI8ZTNsHyqYJfCJ4Z6QD-N2L7n8x7nh6jbUpcCGfdW2OCY8ZwdQ-NrsQ5tFJQQJrhVDbMugCLg4avsuYZGhrKca-ffIVy5JTAsQStOnG4a1DtvUzfezjxakDhawMw5As2g478JwYjn5WMdsGVJy1T6k2soywyvZYpQkGxR38Csutxj2pg_gOPB35kQbZ9PAQdiq6CruEhz-zA4NN3BhmQ98EvQEEEdPU87ag5cJPKMVZno79QOSgwKIfuNxmxTixAiNSfs43isAo51EIczLEiDQpCjLYqPHe_Sen_T4zKdOxy8jkG27jrDfcrmQdl6gpsBKArRHbondzG6_rFDfw9-WuMfwETrif-Mcotl509fldsqfl6i2AOaRwNU1AKd5s77bjLTTw8AsFugu-AAnlbNQFM7j5GfV76kyzPakBfEh2e_dlnc81Qeoi6FetSLAax1LitpX9VAev2JaHrisGU2MyyVtOT9yiIe7iZq70Eyw263v2weP3fZVIErXM-aA7xsBmSIm9s203F8rHhC21kkEmVrMFuiu1va9DsPTs99mglfkNkrvk4Lz6Wp_vLHqh7FyAkaMSh7g3dc_X_mfEJLbEjcSZYC8rW-9uAWAqFvgar06B54F4aQpf5NfcjVOxJeZyjzngeEk1oMYMV0rqqj7FMLSqwr7VHkAQT-tDF9_lUq2FzVKXnHPQWA0DzCMfELPcSc5iSrBi2jqBTMo6oZwaX97TJ_NNvGaHvewjT8EL3QFsVHUvsUH5V9HtpJXfvzaVKsWQ1kj5uXsSl_vdzLiNbSXdybL_nObgCQlKetpnatbSk50IWuzCVoR51mHBhoHp6ZB2NqhUzTADghM83hfWzAfKwSzt1OtoOF9iRvJafWRTIDlvnDYo7LNAohYihIJvgTEfjVWzwMJoGmvyj2CqE_u41p9GNMwguIgfbLxdOpG9Pw7O-jV-Kxj0MAngIPp-5rWDfH8R7a76_C2l2R9N61pe6iIFqNplyLHa8-LsHOTasf9w_Fick88662fzd18r4aYd2psfe6D0WaCp_RZph75439-WCft4Sej-KPylmA8k-700fbza8tAjUtAM-z9X3Y-SrqcdqFsoX86OFMb0BpjRC7BZT-Tm5Pj6aRocVC-zoBzvnwdR-Ilsifg3DXiBE3Z1lSFg3J_x4SKOdU4wl0Cv7QZGqdbGfhXe3ixHqvK23FdGRc6Qt3Y9XkrFSg_x7QW59bU2XraMGIoKMhiKjOtEo3-LNgOg75SwGvSnw2sEnOhxNvN6MI7jnHw2iiRsS2K8rE5Ldsq0tudqmnrL86Ol-4CI3vR4vtOF_ld-7sCcG4uIQns8TogRXa6GzR4klAxslygqCJ_CUmMXgaxde-1mZUAqrLpTYCGr2u0OhS9qY2IXvNbjKwctJ8QRm8OYH3HdLflhZhlFiWwtTSM8UgfOS96-UAu2ZjrxeJESz_ypfYA9rJPRTKZS1Kgi13J2QosRzhmMUv4CLoOTWF6PzG0-NLVS_V56DhPRwgln1FuEs5H6kYe0FGtxc6Hehsu-W-4YaS9EcLQ4GbjWbqw4enwGhC-nO55pFwuW9jzHESCaXRQ8uBwDC0jlfqdfwQ
    - row_index: 2000
      token: AVxm_GOc-otuojuKIF8YC6uTlDpUy5pQWkG4KBcncQE6cqyyRawBJ9JtkEEQVs8Y1WelvIgDhe5aAj1oGQ3oMM14NRkfnDw0jX2mI0QNBJpMewsoPNcN9yuihvrJlHA_jFjNPUaNJf3kswbgbs0RAOvzuw4rFnK5EaVlV81VRuHUWdfUSlbTTRGS6qQ5tfLziBC8Q2b1kowcyfORjBWZY-xMjjCCWvS4kFq-5Mk2GmNPCeJEzHw1jDzMpXDAZ9eo2civ6eZE5iDUNUsVwWkyiaDmPTJbJU6BqP2tVJCN0fz01XEHoiSyXFYHVOqApY0IeGVpuyZy_DZN-6ULzUDDN9LFXJB-gE4n3OWCaCCafu5cwEw3FaFZu6C56Hp2nkTmZEaGR6apIyG60DKb_BuJT6PGVCCvuVySimy3Hp6Uzkwt53eyTPvwpfKtynA9qziwBou0sLHeT0SuapKdOU1Cgb_Ad2DZ_pQ1WI5fVILhqavB-y5bDltaa_fyqlhFaermdt0Oscs2yTkrhJIyFLanns3PIhIqaP8Y2_mflEIWtMqA9Jetjc3vcXXgmdNwvaHpsc5gniSDYZHK7gGrUz78wGN6mIXgAM67GmdsiOoZhWX1hJLAtqAeNXqquLFr2gEPSxPt31B_OZ-s13mDd4YLrV1D-SJXZ83prC2N4qko-njlB0ERrwdCMKUvnkXYHfmaRTaM1CowvSO0U6Vs5AzeJ4rOno5ZY2sqPZx2Ogg5vH3JaPUye0B_XLOSHBEBs7FtQJSjepUULEBhmkbljphkV6PVjMvgrR1LY97JKR90b0uLFCNcNV-uX93rcSF0Vr2UaF-9cyev_p0Rz5PqF0qrHFbLb-Tieor4Of12TbFWsUiIMAjrFmb3FIq-I8AXGtfb4OOXYM3lESfgimkui0gCNtLDIGnvtwlQvzEGsebhzr6UAzFYLvFkmhHFL6AjrsTvOIbTtoPMAbOyvrldkr9te9rHQfzYeIplBYqO_zFoNmPuj-i1ml5rWNXb5hzMw5pbxHSVe18LL5440-HKY28y4Nje10r8pBQKizDwYxx9-uAXSUFE1Vom_UGEy4VfO77Vw4eUkM3ZfhiCVeuW9-hgk2j-jTdOde9AZWfpBeKhHCVdXzxymnTZ6OtsGdFkWzzXuDo0MWwJE9dNDiSizAj3fAeldkTld6UCoHC3nGZLOtdTIXMAZpxMKWj8C5zrmqM3YnRgylZuC27YOgrT-pEA6B6hcomwjao-TujZzZgkYGLhM3RuRJEHzOnGyCJRg9Cde4b7gQ-Vh6tLdtWG9Z2t1NNlPSluWQinTvj10ouEUyrfHFtJbF-wS9_B8sYMvOq1W4GNc-7frkZVgdt1E0cBalHmb3gAtG0hdqZzBSlTS2o57NcVskVvtgYhbPWHU_wLVn2hJFKSO3Eox6YMZTLpm4Dl5rJ_SwM8TfUhxP5_sDy87lIqSYum7pd0rXdVsIQBAfeefhiZayN4fAQnlL-w3SguxLwHq-cHKV9yqvgyKI7K8r1fMtnReZZ-6UJWvqo1TPIXO-seI0AtPUu5arudUcP5Fb4cyEXPvAUsSBsGpgcqhnE-9k5ITnkRfyN1w668OIRFiwXtDv-EwhP7s_QPquqUVLwmrIKFsw0TkxgSQc_WW5oiBGnr2vHzZODTKQijzJinhqbvc6VutaQVb1h2YyBlpCJb9tofaPDwuDfmg16LztOclh7SBWPCaUrgggZpadaXLSt_h2dThEvvPTVUNN8O-8WtKua-OzLxKqRsY7srtBYZinF8WAE3QpDyKWr-vqG7IeT-nETCuFmZ4fBKXH0DRscmHune2ETpvw-iuFGk7TPaha6CZu_WxH9mzEkWTGsRAnavvjrOXxlkX7Yc3G2OioLMEtMqTNXVHo1jLM3p9g1a-dq8mZvpYU0rndPLTN5Assi3weNsiwF1vH2crmgPJPlVwD6GP_163o7ncnaVyhfrzcw2_dd1F1bDT4sTDqXu9Q6YmopZEbCcxqidrPX6b268H0mOQgQ0loRFjtynYIze5ZEv7oL0ovTqIkZgiIRrZA6lgxldMscuncw4qdlHEbqshagJSp-CgA0pwXfI38JUzDKfR3lD-ydg2p0DsZoC5dvE3vUlsaFLXSYft7if90ggwJSLrXslXdJzJFmhHi-jAUpGm0_gApYk1cEJ2iuwV4TVs28MZMAMpt38cfcUj52fBD8GlqSKvu7uriH1VNmfEZXeKlvKakC3dqWK16lilEdvtWPtKoIQzsCRdekR9OBchF7h9MmLwpzOQXtZXZBi0N0JpQtoDT5HqT-FUNNf_ha6YQeq3rFah1Lff0M75pSczb9XPLAG4LQA0kSDk_-QVpTdoiYZKr6j36V506nDkEHAK8Pjtl6riANO-_7PD_9nhazzOe4tqE8pfxuJlPDD9V5bmG-wAXgbmei_ryegPuj-IrbgZWboXvpyN5N-AgbzofkFEpSBW_3F9TS4znu6it0QbSW7VVjY2cj7AsnG8NcRD5YE5qLkjIP9Rm0gFx4cbV32M2dTuIKmeJn2TpXblHeZ8G3T7o1ZyzTHX1kS2aD5j2Ds7KHZ0Og7bANILt24dCkiU98s5TLZPpYXgn0fhWwU780S_gGKbhfAlfSjcX4Yz691K8QeGiD6fMC8jYT6gkp7ohprd7zVtqR2gzP1qK25_T4Zr-z-N4pQ-IGCHWrF_ynbtYr5KPP2UG1TwhgxhBSCo5aJE5_lyBCcS3aZA_HRNDgfcb4BY8Cucze79M7hAG55PNvjjYV9k7V6fpXnNajz6Z4zfnzHXUvPa3GM8o2qCDiqRW0tDSzsed93cLMMMFDQIFtsqGs-r7HJZfGcxUvNpHF3YfpQmXdBdNrsu7b29sPey3MV7uFD-XwTaVIUyucZk1zFRkT8FCPfzvIhgC67KVwR5qKmgtTnGeMetZDIFbdJqr1S8AnyST42lApbaXdQuBgXBEnOLqEOJBaUKsT9FF7YNBaOMmwbOpVQLEe3Zmxhz-OIkXF4puKHbj-ddzC6H9Pd_rbly07w-s4jDmNXq7hU6-VOP_P5s4PF-F_LG-TlYl_WSzv904-lNW11T5XQIbUtsMvibyX3W4PYFsJZzHHkgYGrUo93KjkUg8Dvik8jC5hMD5LxaY4CZN3OGsFXtgjJXMKZUsWoZedlpSGu-edWZpRlRLYRvEGtG2a3N8VTfefrKlg23alpo4qhrUbSvxNEaYg8i8bE-554zYuT4DMdRYMCILkFlUx5jQuWFA0ZFsDSAmDeqXn-7Y88dAUITSfErAzKtggbVnJnoGraRlTM15jgHCR7kDn0Doo7oZMb8YTakHJa2wR-S8tFsIXMqNNk8NstG_QbYXAnEidxhk60XGJoVEGzklJeO1ATmapcUluW
  resumed_page_size: 1000
- name: seed 1630
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '14,0,13,true 22,0,21,false 15,1,14,true 24,1,23,false 33,1,32,true 44,1,43,false 7,2,6,false 8,2,7,true 18,2,17,true 31,2,30,true 45,2,44,false 23,4,22,true 38,4,37,true 54,4,53,true 6,5,5,true 21,5,20,false 19,6,18,true 25,6,24,true 48,6,47,false 10,7,9,true 12,7,11,true 40,7,39,false 46,7,45,true 52,7,51,false 2,8,1,false 27,8,26,true 29,8,28,false 35,8,34,true 20,9,19,true 42,9,41,false 11,10,10,true 49,10,48,true 50,10,49,true 51,10,50,false 47,11,46,true 26,12,25,true 57,12,56,true 9,13,8,true 17,13,16,true 36,13,35,false 59,13,58,true 39,14,38,true 43,14,42,false 4,15,3,true 16,15,15,true 30,15,29,true 32,15,31,true 34,15,33,false 55,15,54,false 5,16,4,true 41,16,40,true 1,17,0,true 28,17,27,false 37,17,36,true 3,18,2,true 58,18,57,true 13,19,12,false 53,19,52,true 56,19,55,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '12,0,26,true 28,1,8,true 39,1,11,true 15,1,17,true 26,1,33,true 25,1,37,true 24,2,34,true 6,2,38,true 41,3,1,true 33,3,7,true 11,3,31,true 17,3,40,true 8,4,5,true 16,4,24,true 18,4,41,true 21,5,0,true 7,5,9,true 10,5,39,true 32,6,18,true 34,6,22,true 30,6,29,true 36,6,35,true 4,7,2,true 20,7,6,true 38,7,13,true 23,7,14,true 3,7,25,true 27,8,3,true 1,8,12,true 42,9,4,true 2,9,28,true 19,10,19,true 37,10,23,true 5,10,27,true 14,10,36,true 29,11,10,true 31,11,30,true 35,11,32,true 13,12,16,true 40,12,21,true 22,14,15,true 9,14,20,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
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
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/14 b/12 c/58 a/15 a/33 a/8 a/18 a/31 a/23 a/38 a/54 a/6 a/19 a/25 a/10 a/12 a/46 b/28 c/66 c/61 c/49 c/57 c/43 c/64 a/27 a/35 a/20 a/11 a/49 a/50 a/47 a/26 a/57 a/9 b/39 b/15 c/75 c/46 c/33 c/30 c/5 c/65 a/17 a/59 a/39 a/4 a/16 a/30 b/26 b/25 a/32 a/5 a/41 a/1 a/37 a/3 a/58 a/53 a/56 b/24 b/6 b/41 b/33 b/11 b/17 b/8 b/16 b/18 b/21 b/7 b/10 b/32 b/34 b/30 b/36 b/4 b/20 b/38 b/23 b/3 b/27 b/1 b/42 b/2 b/19 b/37 b/5 b/14 b/29 b/31 b/35 b/13 b/40 b/22 b/9
  bookmarks:
    - row_index: 0
      token: AVxmQqt_CjyIWrVJgSTF4LwfpX0I_zYIfS_VJEfFgmIbQdRQCMTaqoV3SjwdFuo_WPThS4JPyVyHijvwTf1G2HZbFuaV_wmCss9BoFRBDdyE2H4
    - row_index: 40
      token: AVxmp0XVpkAD1xAqRVtX-zHaExNZH1sYQ248O8xF616HTFit4I2zS5pEckUU6JMWewBbUwuyNfO63i7fygKjIm_Dxiq3-0neu9wzoSgp0MTal2Movi1p1GH6GNBxsReUmz78-e5-3dYmA1GdvzVh9toL_T8MnKdiWgRozV390kOqcvlaWZOwy_CAyLoPP96XHvv1PUSw9qMUi0pUN1zzd9zgdBCeDIrjvOeEyzkWnwBURePy-nTLGBPjknzXH1qgG4fqdnFlmFPjxqk997YbYycZ0TRVKkzh
    - row_index: 20
      token: AVxmMbKW0pYgydf9oZXW9DS9AJMLDgY0h5yaSS0ZKuP8w0Ul70iDqXUoRCnuQI3AASUmPeaWRODlk4His0wl_42ZNMO9gF9EuCP3nwer8YCPoobwKUShROxLIO5s8rSVyYjA4mc63IOBHYlufm-wcuaS4ZwWwd8SW2wwAEwkL3e-lOEacnITZoJ1MoZQ1iAatRG7n2MwCN1yqM3uNbylJu4Grqox8WuBPVOQSiJzynEfgVtPQaXikiBRyq6cj-eX3RRdeIMb07qynUo23Q
    - row_index: 80
      token: AVxmL6GYW6ZQ-PG5qNqZQk1-eAjbxbfEh0sVmBhSIrRPysrE3E0aAQV592bkTL8IeeK8qnT7fVCqiYSbvaQ9P3FRHyqIksCbIcFlE3F6itOeLGM0AvpS3vs9fdTxXqzvIRDavp-wgNb7lG7b27frsUI27f4J
    - row_index: 60
      token: AVxmqEQuRv7WGfO5-JyIg8RY_-rPWJk2gb0kJSMg-WWpCxwBYgnoILTH8U45-ZD4a1nY0gcvCt8wjgkATw-0eFO9_1uQ7RB46IThO-k6g9-FlOzHkvD7yNmKHLIdWGEhBJ4FNWfkWuVuEg_7GmY
  resumed_page_size: 40
- name: seed 1
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '33,0,32,true 39,1,38,true 4,2,3,true 44,3,43,true 23,4,22,true 20,5,19,false 24,6,23,false 30,7,29,true 16,8,15,true 2,9,1,true 36,10,35,true 15,11,14,false 43,12,42,true 26,13,25,true 1,14,0,false 12,15,11,true 3,16,2,true 27,17,26,false 46,18,45,true 28,19,27,true 17,20,16,false 9,21,8,true 19,22,18,false 10,23,9,false 31,24,30,true 18,25,17,true 32,26,31,true 5,27,4,true 41,28,40,true 37,29,36,false 25,30,24,true 22,31,21,true 14,32,13,true 29,33,28,true 13,34,12,true 45,35,44,true 7,36,6,true 42,37,41,false 38,38,37,true 6,39,5,false 35,40,34,true 21,41,20,true 34,42,33,false 11,43,10,false 40,44,39,true 8,45,7,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/33 a/39 a/4 a/44 a/23 a/30 a/16 a/2 a/36 a/43 a/26 a/12 a/3 a/46 a/28 a/9 a/31 a/18 a/32 a/5 a/41 a/25 a/22 a/14 a/29 a/13 a/45 a/7 a/38 a/35 a/21 a/40
  bookmarks:
    - row_index: 0
      token: AVxmGp1ZxBfbu_aSIYj5Y--sRVGXZFE8_zhU3EgNVuMsJ59pyFY4Q-U8I6ykRKsoZd0vGBg8rjMRanIrs6Zgw5wSgQwnKz8j36OJdRFtt_NN
    - row_index: 20
      token: AVxm8QOH-Rlyk3QkR4wRjIBhikxPC9IN8BD9hmVCH77NT_smrYWHGa7UsuZxSzIt579m-Ot-9dn8_mBXkg48HlN6L4j05TsoNmm-h0ESxf-RjZGs5RCW9xA8FGZUrXlwyTnitAeLENGE
  resumed_page_size: 40
- name: seed 2
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '6,0,0,false 59,1,1,false 32,2,2,false 42,3,3,false 2,4,4,false 101,5,5,false 60,6,6,false 30,7,7,false 49,8,8,false 33,9,9,true 16,10,10,false 13,11,11,false 46,12,12,false 73,13,13,false 3,14,14,false 65,15,15,false 34,16,16,false 76,17,17,false 15,18,18,false 70,19,19,false 62,20,20,false 80,21,21,false 29,22,22,false 71,23,23,true 69,24,24,false 96,25,25,true 35,26,26,true 67,27,27,true 43,28,28,false 12,29,29,false 87,30,30,false 58,31,31,false 23,32,32,false 61,33,33,false 86,34,34,false 99,35,35,false 37,36,36,true 8,37,37,false 94,38,38,true 7,39,39,false 45,40,40,true 53,41,41,false 14,42,42,false 24,43,43,false 68,44,44,true 52,45,45,true 91,46,46,true 38,47,47,true 54,48,48,false 109,49,49,false 51,50,50,false 48,51,51,false 103,52,52,false 106,53,53,false 5,54,54,false 1,55,55,false 100,56,56,false 40,57,57,true 55,58,58,false 90,59,59,false 81,60,60,false 75,61,61,false 31,62,62,false 108,63,63,false 93,64,64,false 85,65,65,true 11,66,66,false 22,67,67,false 63,68,68,false 97,69,69,false 27,70,70,false 17,71,71,false 10,72,72,false 92,73,73,false 26,74,74,false 9,75,75,false 88,76,76,true 66,77,77,false 41,78,78,false 64,79,79,true 21,80,80,true 78,81,81,false 28,82,82,false 89,83,83,false 104,84,84,false 107,85,85,false 44,86,86,false 105,87,87,false 74,88,88,false 20,89,89,false 39,90,90,true 84,91,91,false 19,92,92,false 79,93,93,false 72,94,94,false 77,95,95,false 47,96,96,false 98,97,97,false 36,98,98,true 57,99,99,false 18,100,100,false 82,101,101,false 111,102,102,false 50,103,103,false 56,104,104,false 4,105,105,false 95,106,106,true 102,107,107,true 110,108,108,false 83,109,109,false 25,110,110,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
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
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '82,0,18,false 87,0,22,true 107,0,24,false 69,0,44,false 49,0,54,false 35,0,60,false 103,0,64,false 68,0,81,true 12,0,89,false 88,0,104,false 116,1,5,false 104,1,76,false 48,1,84,false 27,1,85,false 112,1,110,false 23,2,19,false 51,2,31,false 2,2,39,false 93,2,41,false 15,2,53,false 5,2,55,false 25,2,56,false 37,2,67,false 42,2,70,false 90,2,79,false 81,2,111,false 45,2,113,false 61,3,2,false 54,3,10,false 10,3,13,false 31,3,25,false 3,3,32,false 20,3,59,false 62,3,65,true 41,3,66,false 9,3,77,false 91,3,88,false 111,3,97,false 40,3,108,false 99,3,109,false 17,3,116,false 43,4,40,true 47,4,49,false 92,4,51,false 30,4,69,false 71,4,93,false 18,5,1,false 106,5,8,false 86,5,9,true 44,5,16,true 84,5,26,false 22,5,27,true 7,5,34,false 13,5,46,false 53,5,52,false 72,5,74,false 75,5,75,false 108,5,80,false 34,5,95,false 76,5,96,true 113,5,102,false 115,5,103,false 89,5,107,false 52,6,0,false 21,6,4,false 64,6,17,false 50,6,28,false 94,6,30,false 98,6,42,false 14,6,43,false 109,6,50,false 70,6,78,true 101,6,82,false 66,6,86,false 96,6,87,false 16,6,94,true 11,6,106,false 39,6,112,false 117,6,114,false 4,6,115,false 32,7,3,false 63,7,6,false 110,7,7,false 46,7,11,false 80,7,12,false 19,7,14,true 102,7,20,false 24,7,21,false 60,7,36,false 56,7,37,false 95,7,38,false 74,7,47,false 58,7,61,true 97,7,63,false 105,7,73,true 78,7,90,true 59,7,99,false 114,7,100,false 1,8,15,true 67,8,29,false 83,8,48,false 33,8,57,false 57,8,62,false 38,8,68,false 100,8,71,false 29,8,72,true 77,8,83,true 8,8,98,false 79,8,101,false 73,9,23,false 85,9,33,false 28,9,35,false 6,9,45,false 55,9,58,false 36,9,91,true 26,9,92,false 65,9,105,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/6 b/81 c/82 c/87 c/107 c/69 c/49 c/35 c/103 c/68 c/12 c/88 a/59 b/57 c/116 c/104 c/48 c/27 c/112 a/32 b/95 c/23 c/51 c/2 c/93 c/15 c/5 c/25 c/37 c/42 c/90 c/81 c/45 a/42 b/38 c/61 c/54 c/10 c/31 c/3 c/20 c/62 c/41 c/9 c/91 c/111 c/40 c/99 c/17 a/2 b/4 c/43 c/47 c/92 c/30 c/71 a/101 b/63 c/18 c/106 c/86 c/44 c/84 c/22 c/7 c/13 c/53 c/72 c/75 c/108 c/34 c/76 c/113 c/115 c/89 a/60 b/11 c/52 c/21 c/64 c/50 c/94 c/98 c/14 c/109 c/70 c/101 c/66 c/96 c/16 c/11 c/39 c/117 c/4 a/30 b/65 c/32 c/63 c/110 c/46 c/80 c/19 c/102 c/24 c/60 c/56 c/95 c/74 c/58 c/97 c/105 c/78 c/59 c/114 a/49 b/111 c/1 c/67 c/83 c/33 c/57 c/38 c/100 c/29 c/77 c/8 c/79 a/33 b/83 c/73 c/85 c/28 c/6 c/55 c/36 c/26 c/65 a/16 b/19 a/13 b/41 a/46 b/106 a/73 b/33 a/3 b/79 a/65 b/12 a/34 b/60 a/76 b/5 a/15 b/47 a/70 b/108 a/62 b/104 a/80 b/48 a/29 b/59 a/71 b/9 a/69 b/64 a/96 b/74 a/35 b/113 a/67 b/24 a/43 b/39 a/12 b/99 a/87 b/8 a/58 b/78 a/23 b/88 a/61 b/91 a/86 b/116 a/99 b/105 a/37 b/6 a/8 b/20 a/94 b/119 a/7 b/110 a/45 b/97 a/53 b/34 a/14 b/71 a/24 b/107 a/68 b/51 a/52 b/103 a/91 b/75 a/38 b/67 a/54 b/90 a/109 b/14 a/51 b/28 a/48 b/36 a/103 b/69 a/106 b/25 a/5 b/10 a/1 b/45 a/100 b/23 a/40 b/35 a/55 b/32 a/90 b/120 a/81 b/21 a/75 b/13 a/31 b/100 a/108 b/30 a/93 b/3 a/85 b/93 a/11 b/87 a/22 b/16 a/63 b/80 a/97 b/1 a/27 b/101 a/17 b/62 a/10 b/85 a/92 b/73 a/26 b/114 a/9 b/15 a/88 b/40 a/66 b/58 a/41 b/17 a/64 b/98 a/21 b/18 a/78 b/27 a/28 b/96 a/89 b/115 a/104 b/109 a/107 b/54 a/44 b/112 a/105 b/31 a/74 b/68 a/20 b/89 a/39 b/86 a/84 b/92 a/19 b/37 a/79 b/102 a/72 b/118 a/77 b/61 a/47 b/44 a/98 b/52 a/36 b/50 a/57 b/72 a/18 b/82 a/82 b/94 a/111 b/29 a/50 b/7 a/56 b/77 a/4 b/43 a/95 b/42 a/102 b/84 a/110 b/22 a/83 b/56 a/25 b/46 b/53 b/66 b/55 b/76 b/2 b/117 b/26 b/70 b/49
  bookmarks:
    - row_index: 345
      token: AVxmHE06BhiNxBMiCMrPFoV9G9WvIUG3ok5qnKr6pvFIP5YW0syxk_ouXEMecgbeXTauvgvTX1SNGUswA-wmt1GTGqFbo1WkobvkvlVD9onwiMvrrkwh17bjgosTelUToljPIm_KrKZaEQY1h5kYv4uQx_RnCw
    - row_index: 213
      token: AVxmXMUB6XFw6-wOemmuRaGqonGiuGUK1KUP8ZO6xKJY832hv9m_C9L_rUmlzoSMHJJKhwz0Pdo0NHOrC5QT-MlS8A0txbB6dQapXY-eCcOiHnFTuuANK_4LTfDQTsviolndX5f8SW3eAnUSkHWj9wFSc-TK12aUzu4p7Kt7kiVBRF_GQRdQ2ofyxIGvx6z6hEM8bRQ9crkh
    - row_index: 9
      token: AVxmTNA-kT9MBRqNsA07tN4wSUM_QiK4hGU9UQD7KH3x0XjQnq_X0TZD1mGHZi02JmqgOAlvKDdYIcZgsH1V7dggqB0P28Z_d_K1uO7BQjuna44y3af2LJ6CYwBg4dfQL-3NsAB4Ne-Pr_zDvjbn1vAmtTOu7B3AnMWzv0qq5UuqHAjlRr0IfDl2Nyjq26jnYYI2DD7x6nwRI8aMQmGkT7k8nnmNKli3pYLHhqcEip7AAWkZp8cjqi4dJW4xy7R5hNI
    - row_index: 135
      token: AVxmCC7GjCMQLu1c2eFuTmYGcLmRIfRlK7xriq33rTqcicYE1vOPxpMD3RaWTo_R4CO9pSKBND5QYX4J_5v7rFOEvMaafUSoRx6W7N1SKAwMdyPK7At8PMEQeh2poc6x8anJ4Lw1NLhohATIt7yflbX_yxjvTMLAKqFj3VjRmZfYlJiK4bzet4WQ2XAaWyyZ4FN0eTBpG7RgGhscozk_XADzxAD-yJPe9fHAf7bQaajNiH6RZlBC7AZUKn4stse8-5qct6X2KS4nZdWEpE5UiRFw_0oj6WcPN4bxUzO1mIY5slAoE5bLouxih2zHS45g9FEb886k32PdMmmoY58Am0gN
    - row_index: 198
      token: AVxmWC5B9JrvekWicUHvU_27LCmPbtGjJuFGK1JQhvkXP3-LxLUuokMtqER0aUAEyfUAFyHqvXeLXpoJkM3YAQC3ofuqJ0YltzFMfxi1mKLR9T0X4fpXUvmO-rdp5cV4JLbKf-ehf4hTSUF4itHZcmaxtpGd_Mk1M1n6DtaQ8KxZa4fo2fQxYtj2Tw8LEjlFpoFRFGQxOgwe
    - row_index: 66
      token: AVxm9yQn7ZDIv36h-3E3hyW1iIPLrzekUD5zskj3DfVwm_gvMy3rtNFFy7kOYAQ4N_v70BRtvrahVMzX6e6OhumAyTZk2bMrobuYdcFXAEHSIebc6ZCannDJo48TJAErYqPSe5X9wO_HBCx3u90VflJbLhBz6pbHik-du4ddReLubVsvVE8Y4gwkr1HtPB5jUAYWwCkcpR-3fPmLpS5lWby61ZCX9SK8BT7smYfT_n_0Jced6XO6xEXWJZe0s02hI08f6hNX9U3FZdLZup7yJxydZrjFTESu1eKp1SS5yKgD
  resumed_page_size: 40
- name: seed 3
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '75,0,74,false 107,1,106,true 65,2,64,true 114,3,113,false 81,4,80,false 38,5,37,false 84,6,83,false 69,7,68,false 71,8,70,true 6,9,5,false 34,10,33,false 76,11,75,false 61,12,60,false 99,13,98,false 77,14,76,false 19,15,18,true 9,16,8,false 105,17,104,true 123,18,122,false 60,19,59,false 97,20,96,false 29,21,28,false 15,22,14,false 5,23,4,false 39,24,38,true 121,25,120,false 64,26,63,false 110,27,109,false 95,28,94,false 14,29,13,false 124,30,123,false 116,31,115,false 92,32,91,true 3,33,2,false 4,34,3,false 18,35,17,true 58,36,57,true 26,37,25,false 20,38,19,false 82,39,81,false 74,40,73,false 91,41,90,false 106,42,105,false 21,43,20,false 52,44,51,false 108,45,107,false 115,46,114,false 100,47,99,false 68,48,67,false 33,49,32,true 2,50,1,false 47,51,46,false 66,52,65,false 8,53,7,false 94,54,93,true 70,55,69,false 63,56,62,false 1,57,0,false 87,58,86,false 83,59,82,false 50,60,49,false 17,61,16,false 46,62,45,false 43,63,42,false 44,64,43,false 55,65,54,false 11,66,10,false 42,67,41,false 53,68,52,false 51,69,50,false 78,70,77,false 48,71,47,false 62,72,61,false 37,73,36,false 85,74,84,false 22,75,21,false 49,76,48,false 31,77,30,false 103,78,102,true 101,79,100,false 79,80,78,false 109,81,108,false 118,82,117,false 54,83,53,true 96,84,95,false 16,85,15,false 89,86,88,false 59,87,58,false 23,88,22,false 113,89,112,false 40,90,39,false 90,91,89,false 36,92,35,false 57,93,56,true 88,94,87,false 73,95,72,false 117,96,116,true 112,97,111,false 45,98,44,false 30,99,29,true 86,100,85,false 10,101,9,false 35,102,34,false 93,103,92,true 7,104,6,false 28,105,27,false 120,106,119,false 98,107,97,false 41,108,40,true 12,109,11,true 24,110,23,false 104,111,103,true 25,112,24,false 72,113,71,true 125,114,124,false 56,115,55,false 32,116,31,false 119,117,118,false 102,118,101,false 67,119,66,false 13,120,12,false 122,121,121,false 27,122,26,false 111,123,110,false 80,124,79,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '41,0,40,true 20,1,19,true 24,2,23,true 37,3,36,true 6,4,5,true 14,5,13,true 8,6,7,true 15,7,14,true 4,8,3,true 33,9,32,true 35,10,34,true 3,11,2,true 39,12,38,true 7,13,6,true 9,14,8,true 16,15,15,true 32,16,31,true 23,17,22,true 36,18,35,true 34,19,33,true 1,20,0,true 22,21,21,true 17,22,16,true 27,23,26,true 38,24,37,true 12,25,11,true 30,26,29,true 13,27,12,true 26,28,25,true 21,29,20,true 28,30,27,true 40,31,39,true 29,32,28,true 5,33,4,true 11,34,10,true 18,35,17,true 31,36,30,true 10,37,9,true 2,38,1,true 19,39,18,true 25,40,24,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '11,0,10,true 32,0,31,true 4,1,3,true 20,1,19,true 42,1,41,true 9,2,8,true 14,2,13,true 12,3,11,true 38,3,37,true 17,4,16,true 23,5,22,true 33,5,32,true 40,5,39,true 13,6,12,true 18,6,17,true 21,6,20,true 24,7,23,true 25,7,24,true 30,7,29,true 39,7,38,true 3,9,2,true 5,9,4,true 43,9,42,true 1,10,0,true 15,10,14,true 26,10,25,true 29,10,28,true 7,11,6,true 31,11,30,true 34,11,33,true 2,12,1,true 10,12,9,true 28,12,27,true 36,12,35,true 44,12,43,true 6,13,5,true 8,13,7,true 16,13,15,true 37,13,36,true 41,13,40,true 19,14,18,true 22,14,21,true 27,14,26,true 35,14,34,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/75 b/41 c/11 a/107 a/65 a/114 a/81 a/38 a/84 a/69 a/71 a/6 a/34 a/76 a/61 a/99 a/77 a/19 b/20 b/24 b/37 b/6 b/14 b/8 b/15 b/4 b/33 b/35 b/3 b/39 b/7 b/9 b/16 c/32 c/4 c/20 c/42 c/9 c/14 c/12 c/38 c/17 c/23 c/33 c/40 c/13 c/18 c/21 a/9 a/105 a/123 a/60 a/97 a/29 a/15 a/5 a/39 a/121 b/32 b/23 b/36 b/34 b/1 b/22 b/17 b/27 b/38 b/12 c/24 c/25 c/30 c/39 c/3 c/5 c/43 c/1 c/15 c/26 a/64 a/110 a/95 a/14 a/124 a/116 b/30 b/13 b/26 b/21 b/28 b/40 c/29 c/7 c/31 c/34 c/2 c/10 a/92 a/3 a/4 a/18 a/58 a/26 a/20 a/82 a/74 a/91 b/29 b/5 b/11 b/18 b/31 b/10 b/2 b/19 b/25 c/28 c/36 c/44 c/6 c/8 c/16 c/37 c/41 c/19 c/22 a/106 a/21 a/52 a/108 a/115 a/100 c/27 c/35 a/68 a/33 a/2 a/47 a/66 a/8 a/94 a/70 a/63 a/1 a/87 a/83 a/50 a/17 a/46 a/43 a/44 a/55 a/11 a/42 a/53 a/51 a/78 a/48 a/62 a/37 a/85 a/22 a/49 a/31 a/103 a/101 a/79 a/109 a/118 a/54 a/96 a/16 a/89 a/59 a/23 a/113 a/40 a/90 a/36 a/57 a/88 a/73 a/117 a/112 a/45 a/30 a/86 a/10 a/35 a/93 a/7 a/28 a/120 a/98 a/41 a/12 a/24 a/104 a/25 a/72 a/125 a/56 a/32 a/119 a/102 a/67 a/13 a/122 a/27 a/111 a/80
  bookmarks:
    - row_index: 147
      token: AVxmy1nit9Zo3UyVPAiYEDHLkXKrWgKMkPNxTyLCpyJLxo7gFl1CWYIQy44iyQl_B_kdWdOO5gOp_LsaWhwZjZayuzfTjGA8ru3MPYdV1UcVnGnodYpQdPEUOg65Y2PMEZXQjVAC6v3TFTJqBwkpZ4M5EAmg-dSn6XOPd3k7wIioXM_wigms0luDU0XDP4gFracHqj64hQ
    - row_index: 14
      token: AVxm0sylRLOr-5bqqeBRr-tVDabJlpoP1wBStFHaO_-67_BHlCy83Yd4fEmkgGNCR1q7wO0KeNNzaGyLfbZaOoHJAaGv_jZp-gooluQb3kKZCzACNFvgh9VM17QOLu42bkbUHt9zXsnk8jZyH8URg-VCHfHHU-ppR-zSRY8Y89ua8UEhbw7ZXDBL22sCDe91rK8zN-YMwmvW4g8w9CXILYGqdeHE9TGBgj_8jqNRR43VB3Dg6Q7ux78B6qPNE29cP96zkXkfawEJd_gKi2Rl6f_sNsJjKIT928xAN28UKHX7v3cd0L0
    - row_index: 112
      token: AVxma9WKXxpa8dXDeNr3lRbf2QZm7lA9PwwrYEJrBJrxAX6y9cdthgY4QaJppCr2prRc6s5K-g_hpsMkzSFGlrKBuWjSeS257Anla2mpJnM31GKYwwTI5cDkghYdriSU4c5BpaSFGclE8Wn3sBZgu3Z3LjgT4cidpebvoBrFd1E59pJMbOsyljnxaTA1S8Sm9oB14_Fj_d5fRSC8j4qDRrqzmHXlboxyRpt4rykXrcMPDPyHwVtRHrs8na23wTEgDh-FESixbktyFelnyOHg-14Km1SIXpOZ0Bw4jjhQvmhSKHrwtfMfvOhwLAg9xhfZFjPiiUOehgXArBnBRW9Da3Oiig9wJ3Jh8xxVe7B6TnkWPqiS4z5lgVJHpWVVSvBz
    - row_index: 56
      token: AVxm5kgExwnVovE3QiyqnvaHNhAz_35XT_jMAxGPbZpo5oK03ar_RyvWxi8ByOwByhUDYyan7zHkKtbgWeJlsxlGfxDnoLNAYedGa-T-m32vg5sF2by2XnLx-0H4Nvt2EEmAnEMs5J6o9eLLI6I3wfjUmmldkjfG_XMXO1swH9_KAJKYi6UqxBKDQzgcbvKVnmBWYMtdpXO7RYcGz6fzYl3r7XjyNNl_ipzufven3kB_F013sLdFIasXt6io7itRXKdX6X9HlwnAzxvzIAlhbf-K7xDj14xUGnqvf92LEnm__eI8GxHhalAjbBuXnJHQLEh9xNXAaqysJHnptLq0zZQUKA
    - row_index: 189
      token: AVxmJxMyvK6z4_z6CBkU1-UuOOHKIzfeOMkrqylGTp3pzkW862Z4uTr6Gx6eJarUcPubpGtuVCamu4rIu8XC8FYizoc-7SNaPWMrwrKCXm3Yaes3PefmO3rwqgSgoL6UJ1etv_fakfn8IOvQxQM4QTnea_Nh_PTCdE1dOlvVoOOebm8JQCJLDn4S_rwMEt4yLOQR236HD_V6bSHDN8Yu3yfBj3JEul7uT8vwQVU
    - row_index: 161
      token: AVxmU5XlLX3ZY9HFT_W9D58SirHX_tnBJWYrKhW5HNoCNADUk7MxWILOjLj7F_TfXi7AHJO61pN3aarL32jZHY4TAlO6WjhmGsfaNPGs39XozzsPO7eaH-R6HGccpe4Da4BggALtqU95GZUggDs4kZosaZHG-4haQHNP24Ml193vBmNJA6LrVLj-jS8aHD-trDTy3MtwsBke8mSkweg
  resumed_page_size: 40
- name: seed 4
  sources:
    - model: {paging: cursor, hides_offset: false, sends_short_replies: false, rows: '76,0,0,true 69,1,1,true 6,2,2,true 42,3,3,true 52,4,4,true 39,5,5,true 19,6,6,true 77,7,7,true 27,8,8,true 31,9,9,true 54,10,10,true 37,11,11,true 51,12,12,true 72,13,13,true 70,14,14,true 45,15,15,true 33,16,16,true 53,17,17,true 73,18,18,true 24,19,19,true 9,20,20,true 17,21,21,true 16,22,22,true 63,23,23,true 3,24,24,true 26,25,25,true 32,26,26,true 56,27,27,true 14,28,28,true 30,29,29,true 38,30,30,true 58,31,31,true 60,32,32,true 65,33,33,true 67,34,34,true 74,35,35,true 80,36,36,true 68,37,37,true 55,38,38,true 7,39,39,true 35,40,40,true 23,41,41,true 66,42,42,true 57,43,43,true 49,44,44,true 47,45,45,true 20,46,46,true 21,47,47,true 13,48,48,true 40,49,49,true 12,50,50,true 10,51,51,true 28,52,52,true 79,53,53,true 2,54,54,true 4,55,55,true 48,56,56,true 50,57,57,true 46,58,58,true 43,59,59,true 75,60,60,true 11,61,61,true 25,62,62,true 36,63,63,true 1,64,64,true 8,65,65,true 44,66,66,true 34,67,67,true 29,68,68,true 59,69,69,true 5,70,70,true 64,71,71,true 71,72,72,true 61,73,73,true 62,74,74,true 78,75,75,true 41,76,76,true 18,77,77,true 15,78,78,true 22,79,79,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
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
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '26,0,25,true 68,1,67,true 85,2,84,true 49,3,48,true 21,4,20,true 33,5,32,true 57,6,56,true 9,7,8,true 15,8,14,true 50,9,49,true 65,10,64,true 67,11,66,true 42,12,41,true 77,13,76,true 18,14,17,true 55,15,54,true 12,16,11,true 60,17,59,true 46,18,45,true 73,19,72,true 14,20,13,true 48,21,47,true 64,22,63,true 86,23,85,true 66,24,65,true 24,25,23,true 81,26,80,true 25,27,24,true 83,28,82,true 53,29,52,true 34,30,33,true 5,31,4,true 11,32,10,true 35,33,34,true 75,34,74,true 43,35,42,true 59,36,58,true 30,37,29,true 28,38,27,true 45,39,44,true 39,40,38,true 41,41,40,true 71,42,70,true 70,43,69,true 74,44,73,true 40,45,39,true 58,46,57,true 36,47,35,true 56,48,55,true 32,49,31,true 4,50,3,true 61,51,60,true 63,52,62,true 7,53,6,true 51,54,50,true 3,55,2,true 37,56,36,true 52,57,51,true 20,58,19,true 44,59,43,true 17,60,16,true 31,61,30,true 69,62,68,true 16,63,15,true 23,64,22,true 80,65,79,true 82,66,81,true 2,67,1,true 87,68,86,true 19,69,18,true 79,70,78,true 47,71,46,true 1,72,0,true 27,73,26,true 38,74,37,true 84,75,83,true 29,76,28,true 72,77,71,true 78,78,77,true 10,79,9,true 13,80,12,true 76,81,75,true 22,82,21,true 62,83,61,true 6,84,5,true 8,85,7,true 54,86,53,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/76 b/24 c/26 a/69 a/6 a/42 a/52 b/15 b/1 b/48 b/38 b/31 b/49 b/19 b/37 b/35 b/42 b/3 b/10 b/17 b/50 b/4 c/68 c/85 c/49 a/39 a/19 a/77 a/27 a/31 b/2 b/20 b/46 b/47 b/28 b/36 b/44 b/33 b/34 b/39 c/21 c/33 c/57 c/9 a/54 a/37 a/51 a/72 a/70 b/58 b/32 b/21 b/12 b/43 b/57 c/15 c/50 c/65 c/67 a/45 a/33 a/53 a/73 a/24 b/51 b/13 b/56 b/14 b/41 b/54 b/11 b/40 b/60 b/7 c/42 c/77 c/18 c/55 a/9 a/17 a/16 a/63 a/3 b/55 b/5 b/8 b/9 b/22 b/53 c/12 c/60 c/46 c/73 a/26 a/32 a/56 a/14 a/30 b/30 b/45 b/25 b/6 b/16 b/59 b/26 b/52 b/23 b/27 c/14 c/48 c/64 c/86 a/38 a/58 a/60 a/65 a/67 b/18 b/29 c/66 c/24 c/81 c/25 a/74 a/80 a/68 a/55 a/7 c/83 c/53 c/34 c/5 a/35 a/23 a/66 a/57 a/49 c/11 c/35 c/75 c/43 a/47 a/20 a/21 a/13 a/40 c/59 c/30 c/28 c/45 a/12 a/10 a/28 a/79 a/2 c/39 c/41 c/71 c/70 a/4 a/48 a/50 a/46 a/43 c/74 c/40 c/58 c/36 a/75 a/11 a/25 a/36 a/1 c/56 c/32 c/4 c/61 a/8 a/44 a/34 a/29 a/59 c/63 c/7 c/51 c/3 a/5 a/64 a/71 a/61 a/62 c/37 c/52 c/20 c/44 a/78 a/41 a/18 a/15 a/22 c/17 c/31 c/69 c/16 c/23 c/80 c/82 c/2 c/87 c/19 c/79 c/47 c/1 c/27 c/38 c/84 c/29 c/72 c/78 c/10 c/13 c/76 c/22 c/62 c/6 c/8 c/54
  bookmarks:
    - row_index: 33
      token: AVxmJSyomjBOgtZkfXj4ZUua6txWbz-rIvN6xnXTmw27m7v6YIwdzJT1x8uNsQBNeRZNpIemWagK95pzLzTY99H0iPbaAyeAq-r2IEak4zRa2TMpWkScFqWN9Aeiy4wzKTh7EHpezFxKUo2witbTCopknQ1B_ZyOkPfzHW3XSOl4lTtuaDL6Hfj256Z6OiQd9pJc6VFD-gOJqItgFtJfP_r2rvR5ch6cfsyYNGZYjOqD_3TuP9qNGrjb-q1iLY83mdHs8cChmx4v5ZuDtXfSPjE
    - row_index: 168
      token: AVxmqEQ5h0uL0DpfaD9rqVbtomYxBAvV6VCEKwGCpzSMltjetdUNK_kPtjuOq89rQ_Ks-ljR9YOEKirQjJwe4F_sqybBjawgn0bUqo0ktWMUlnofN6nnKoU5Yzn0Xc6vrgoVUh6htrf6ZQy36GvbvvejIUyan25qnHgnu0JGVFsxYqkTVsG0kGw7gQoRw6Nkd379MWKOQyKjLMnNccnyTncEqwomx1YvsvWSZf1UX7SHQ1c
    - row_index: 183
      token: AVxm_k7cHMtQ8RR0wVXvjTU0CMJVd3K3OYAbPf4Ukg2kYb0JKVcr0NVkOdBUlbbfwg-k05rNHcVI29UQAsWFdUqy2xdUI0IeQeq3OS2RBskYeC1ZFe1P6lhm6RZpzwF4iX9Hn0G3BiaPRm-LnPdV72SIKrVQ_RpXnyHjqQau6AjG_QnRQ1h-6drnRzuue7Gte37TsBEtx5ZrHZ0I-ja9HJaA4rfazvkBKRSlO2gGaBo8WSKPZ2MNos0
    - row_index: 126
      token: AVxmNNehPpr_en9_Xtcg-JINwMxEGzbC83GuWTviW0NN6StvdXxsSl2QkSHFu3N7NMnD3E9jKo4CMsDh7KfasoPgTw-4jd1T2l4IwF4aQTe7UM-QfE2GzqpFaImT6ALEFgKPWLQvxWpTehNW7gQJtqSxcAiWaiSFn7NwK-xxp583YKiJOStMFFiI8edEQh8PV0wtbQ-wDxEj8dcRSO5R1ZBHt-06h7YUxg
    - row_index: 6
      token: AVxmvffFqQ7jxA8ydJ1SptJ8D01IJ75l15jUO_HbIVV5ooxq1KfvH-OYxfs9RKBNuvbd2saFw8Sn_ezRAzOeSc9vjnEPw6yaxjPeknhRaIX1MQ1al6syRtbLB2iqG0DBGjDm8rOaWPUDPaoKnbgWvvgGsxrLm5uXcl2yH8ehL4nSxeKMFljXejheAWr7-2pqjFqRRaPXPVileuvM3hpBxQeMe_NcQq2WnUfGlG3u-a4TjTy4QqI6NjnsrX3m
    - row_index: 117
      token: AVxmnEVAtGQscnFw_HOuSIih07KE_1bPpH_dC0OB7laqgSA-EQ3alpaQQMEqLbjTn5c7opbQ6-5YHZbEOd54luhJjJRU1g082RuEPkKvD3aHx1pH9y59I9QhOB186j3wBnVR7m154o_IKvtgbf0y8b9H1Ot8s2_j-qTmLfAbvSiutavVEnsxkWeDf2I-RCL0y2pfuUybMVj-BSs4Y9ZzSmjXVFBY64AjFl9mEsAfAk7rWhNT2trjfccl8q_nFlIT_JY9fFcV1N6sZwBuz6vnRV4h0F4sevBGxlFyaXaFJulfyKhEM0EIe2xa54pus-GwYdae_G21NRbMv6UHNMeuJg
  resumed_page_size: 40
- name: seed 5
  sources:
    - model: {paging: offset, hides_offset: false, sends_short_replies: true, rows: '41,0,40,false 52,0,51,false 73,0,72,false 11,1,10,false 33,1,32,false 37,1,36,false 16,3,15,false 88,4,87,false 3,5,2,false 29,5,28,false 46,5,45,false 27,6,26,false 99,6,98,false 6,7,5,false 39,7,38,false 62,7,61,false 112,7,111,true 122,7,121,false 106,8,105,true 72,10,71,false 30,11,29,false 55,11,54,false 57,11,56,true 86,11,85,false 4,12,3,false 1,13,0,false 47,13,46,false 76,13,75,false 108,13,107,false 67,14,66,true 45,15,44,false 78,15,77,false 2,16,1,false 104,16,103,false 123,16,122,false 23,17,22,false 5,18,4,false 102,18,101,false 118,18,117,false 119,18,118,false 120,18,119,false 50,19,49,false 77,19,76,true 40,20,39,false 48,20,47,false 65,20,64,false 87,20,86,false 95,20,94,false 85,21,84,false 92,21,91,false 100,21,99,false 60,22,59,false 64,22,63,false 90,22,89,false 103,22,102,false 105,22,104,false 35,23,34,false 70,23,69,false 101,23,100,false 114,23,113,false 61,24,60,false 63,24,62,false 66,24,65,false 89,24,88,false 107,24,106,false 110,24,109,false 13,25,12,true 44,25,43,true 83,25,82,true 19,26,18,false 43,26,42,false 58,26,57,false 68,26,67,false 80,26,79,false 9,27,8,false 115,28,114,false 14,29,13,false 51,29,50,false 59,29,58,false 74,29,73,false 91,29,90,true 25,30,24,false 34,30,33,false 42,30,41,false 96,30,95,false 97,30,96,true 18,31,17,false 20,31,19,false 28,31,27,true 116,31,115,false 7,32,6,false 12,32,11,false 31,32,30,true 98,32,97,false 15,33,14,false 54,33,53,false 82,33,81,false 113,33,112,true 17,34,16,false 94,34,93,false 26,35,25,true 56,35,55,false 79,35,78,false 111,35,110,false 121,35,120,false 21,36,20,false 53,36,52,true 81,37,80,false 8,38,7,false 49,38,48,false 69,38,68,true 22,39,21,false 71,39,70,false 109,39,108,false 10,40,9,false 75,40,74,false 84,40,83,false 117,40,116,false 24,41,23,false 32,41,31,false 36,41,35,false 38,41,37,false 93,41,92,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: offset, hides_offset: true, sends_short_replies: true, rows: '10,0,9,true 18,0,17,true 19,0,18,true 30,0,29,true 35,0,34,true 46,0,45,true 50,0,49,true 53,0,52,true 58,0,57,true 3,1,2,true 9,1,8,true 24,1,23,true 40,1,39,true 45,1,44,true 54,1,53,true 57,1,56,true 62,1,61,true 67,1,66,true 69,1,68,true 2,2,1,true 5,2,4,true 6,2,5,true 8,2,7,true 12,2,11,true 15,2,14,true 20,2,19,true 23,2,22,true 25,2,24,true 26,2,25,true 27,2,26,true 31,2,30,true 44,2,43,true 75,2,74,true 1,3,0,true 11,3,10,true 14,3,13,true 17,3,16,true 38,3,37,true 48,3,47,true 51,3,50,true 55,3,54,true 64,3,63,true 65,3,64,true 68,3,67,true 16,4,15,true 29,4,28,true 32,4,31,true 34,4,33,true 37,4,36,true 42,4,41,true 49,4,48,true 52,4,51,true 56,4,55,true 61,4,60,true 73,4,72,true 76,4,75,true 7,5,6,true 33,5,32,true 41,5,40,true 47,5,46,true 59,5,58,true 63,5,62,true 66,5,65,true 70,5,69,true 72,5,71,true 4,6,3,true 13,6,12,true 21,6,20,true 22,6,21,true 28,6,27,true 36,6,35,true 39,6,38,true 43,6,42,true 60,6,59,true 71,6,70,true 74,6,73,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/93 a/38 a/36 a/32 a/24 a/117 a/84 a/75 a/10 a/109 a/71 a/22 a/69 a/49 a/8 a/81 a/53 a/21 a/121 a/111 a/79 a/56 a/26 a/94 a/17 a/113 a/82 a/54 a/15 a/98 a/31 a/12 a/7 a/116 a/28 a/20 a/18 a/97 a/96 a/42 a/34 a/25 a/91 a/74 a/59 a/51 a/14 a/115 a/9 a/80 a/68 a/58 a/43 a/19 a/83 a/44 a/13 a/110 a/107 a/89 a/66 a/63 a/61 a/114 a/101 a/70 a/35 a/105 a/103 a/90 a/64 a/60 a/100 a/92 a/85 a/95 a/87 a/65 a/48 a/40 a/77 a/50 a/120 a/119 a/118 a/102 a/5 a/23 a/123 a/104 a/2 a/78 a/45 a/67 a/108 a/76 a/47 a/1 a/4 a/86 a/57 a/55 a/30 a/72 a/106 a/122 a/112 a/62 a/39 a/6 b/74 b/71 b/60 b/43 b/39 b/36 b/28 b/22 b/21 b/13 b/4 a/99 a/27 b/72 b/70 b/66 b/63 b/59 b/47 b/41 b/33 b/7 a/46 a/29 a/3 b/76 b/73 b/61 b/56 b/52 b/49 b/42 b/37 b/34 b/32 b/29 b/16 a/88 b/68 b/65 b/64 b/55 b/51 b/48 b/38 b/17 b/14 b/11 b/1 a/16 b/75 b/44 b/31 b/27 b/26 b/25 b/23 b/20 b/15 b/12 b/8 b/6 b/5 b/2 b/69 b/67 b/62 b/57 b/54 b/45 b/40 b/24 b/9 b/3 a/37 a/33 a/11 b/58 b/53 b/50 b/46 b/35 b/30 b/19 b/18 b/10 a/73 a/52 a/41
  bookmarks:
    - row_index: 120
      token: AVxmkZkn3BW7kjIyNQSLejzWnQAQw6z5UvyX9wQOTQbeZktACuQuqL4MEFr7fqpDRDdDdSVojD7mQ_um61c4QP0N1F8smRpyUb0LmjRBlDh4L-Bt331TNTDaY0MFbRaUiSXdLTzddUNm65ZH7DkixqxLoiXBSlSf0oeurl9A609JhVm_1CCHai_zZn_mQB76DCcBvAVvrpVhbKUrVtidWDwrsn2NxE-GrzSOQhz8-tl9TrReHoCVJJFx5RL_rr_WelrE4ir7qsmRfR5w-L9fHP5xYbvb5rqRvDpKW-YnYXigu2V_tp0A0M8mexp8
    - row_index: 40
      token: AVxmeRdt4Bqpq1_ilfJUOGeuWcC7u5lnUfTtmIDPh9Gf6TFWxtg5ueodKmaktq6FNBi7emmCxGAcs23EqEJL0t3ueMJIWKwu5DJrij3UD_thDiDrspmcCoDYSIKr3hzr3IiA0Sz-bF9KVF406mS8rPB0H7y_lRhOGpnMjIjB3ZEUZeB_WDKl8QzlQJPxbiJp8ZeG6Q
    - row_index: 0
      token: AVxmTglp0PLBbRV9o_OCNu7hcZ_rFB42w4-KBk_oRFjytuNFZIwtE8SZT4hBTgWt3kWP-P55y0V5nNPTjBYdK-9DyAVfMjeCv1-0y-YaXlduxorZ
    - row_index: 160
      token: AVxmSspOg2w7xYHbk71fkiKt7-m4ot2qb2SfW0eGulaHzzxlkv_X12u7-GAcm75OD1FBiSXDhlzECOSltVi-tJhMhezLiG1zy6Plvn3UkdM9u28wG_LbwLIgSNaVDdFvG0p2HieJDszKB_eUXHfXhzMqdW5N3Tt8ALehqS9lj80GcaWF1zPTg_BI5kpWrLrKx_UV05MNVfZqa8MHdZvI4GuO05jrlAeHoLuplC2m0htqQzZoboFe4iBU0yjFE_Lt8dNxltQOXbEKrgORr5ki1EbvfMjNikc2uiLKqVAAlyKApAdzLskM2ItwH2MCRx7xelfz6ber-vt2DKS2SEx8BuPs
    - row_index: 140
      token: AVxm5oK4sDWUCvC4vsd2JRb_k0jRHA2HGBhCF8UBNpwBD_PUcwrRGbT6xGlC64YAaHoEakFQR9BayjTDCmbFVkA3xA_gwMgKg_ae8X7xEqD_sDerv7MiDt7ttZ3W-XeRY7CIRo43HsMF_b5LNsHoPVzbTOtPFhB4LfGrdjGDr69ba0CvGOqoxFTlD-i8q84WBny_c9JkwUkCEYJpiLaJNl3wZDx6mdQtfPRP-OPBqcYVKRzNfxy0nkXPmOit6wzt-MbKr-VFvAbhNvHiJX1hfXdr_qpq6AJtg2ZQRNcF5Uj4_0pTlRhcDk1KxOe7gSyCGDcsyJgGSQ
    - row_index: 100
      token: AVxmataVDvkRNBt7uy4yQSxptF1wxVtsipr4FJS84nrstSTpOKhI3G72gNkELPWQoyZ8fEmbw6fg8VMGbJ6yKWokg5bM6Ix2Fx9on7JNksykYa1sXf2CuQ7x4MPoJhj5OdoB200B_ma51iGswFMSmjA8Oz5MEEWYjHHPeK71L6Yb8UlhXcuJLxLqyVgBGNSEHCQOcf5-rFsL4z9dz1yCxeAYP6LXzp_wyNewBsKBOyEkEVE
  resumed_page_size: 40
- name: seed 6
  sources:
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '57,1,7,false 7,1,24,true 18,1,28,false 50,2,5,false 23,2,48,true 15,2,52,false 11,3,1,false 31,3,8,false 39,3,23,false 8,4,10,false 34,4,58,false 46,4,62,false 43,5,9,true 40,5,16,false 4,5,59,false 53,6,26,false 45,6,31,false 9,6,60,false 32,7,3,false 12,7,54,false 28,8,18,false 13,8,32,false 54,8,38,false 52,8,49,false 24,9,12,false 63,9,42,false 61,9,44,false 51,10,21,false 55,10,39,false 14,11,29,false 42,12,2,true 59,12,4,false 1,12,53,false 22,12,61,false 48,13,17,false 29,13,19,false 25,13,22,false 37,13,55,false 21,14,6,false 5,14,35,false 35,14,43,false 3,14,45,true 56,15,0,false 41,15,27,false 62,15,34,false 26,15,36,false 16,16,11,false 30,16,46,false 10,16,56,false 20,17,20,true 44,17,41,false 27,18,15,false 49,18,25,false 2,18,30,false 17,18,40,false 60,18,50,false 38,19,57,false 6,20,13,false 33,20,14,false 19,20,33,false 47,20,37,false 58,20,47,false 36,20,51,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/57 a/7 a/18 a/50 a/23 a/15 a/11 a/31 a/39 a/8 a/34 a/46 a/43 a/40 a/4 a/53 a/45 a/9 a/32 a/12 a/28 a/13 a/54 a/52 a/24 a/63 a/61 a/51 a/55 a/14 a/42 a/59 a/1 a/22 a/48 a/29 a/25 a/37 a/21 a/5 a/35 a/3 a/56 a/41 a/62 a/26 a/16 a/30 a/10 a/20 a/44 a/27 a/49 a/2 a/17 a/60 a/38 a/6 a/33 a/19 a/47 a/58 a/36
  bookmarks:
    - row_index: 40
      token: AVxmtRJbOo9uE2plBA833AU-r1t1pBrdifsEFdn9gF7jA1KBV5mHQth0fqi09buZzuYLNctM0AJrCdAfdxvV-AIaVYynCgdYdaU_Ic8w883JycELw2mbzwHq9Q1B-ZRe0JnLVKpmSr79WkSGW_tZi0H02_g1oH_3
    - row_index: 20
      token: AVxm_jTAMXvRR1hblO7IMX3vmRZRSM_xDddCJaJnrFpfjn1gbj9fklKifXh6vgWXDniSfYw83jHT0XJwBAnJRyOzmvFB7IvhbCUffzIO1_fVz1BiMV1epz_KAcbNQpQM5w2gR0Pb_GaShwEeeA
    - row_index: 0
      token: AVxm7HeyHo4cRdKx6ATC7ve_eFWPNWeSgrqUIlyN8bZG3wwxWxfFP6FjALQmtXy5
    - row_index: 60
      token: AVxmnNeLu4ex5vpionzw3EuwhuvAPd6oivIuS68ERn8SdJyIR3U0j3Y1scHtgnV7pHtDNC0ZOMYFBT0uTcFNn3grFxboiu_IxRijve0sMNRglNC21aKxGyW_dmUm3ZpXsClqJExCuyzd6x7_yOQXrGp_EVrfZR1T3VY7K78e8jLY
  resumed_page_size: 2
- name: seed 7
  sources:
    - model: {paging: page, hides_offset: false, sends_short_replies: false, rows: '20,0,19,false 38,0,37,false 47,0,46,true 17,1,16,false 31,1,30,false 76,1,75,false 9,2,8,false 34,2,33,false 50,2,49,true 55,3,54,false 57,3,56,false 1,4,0,false 3,4,2,false 70,4,69,false 23,5,22,false 28,5,27,false 72,5,71,false 73,5,72,false 66,6,65,false 19,7,18,false 68,7,67,false 16,8,15,false 29,8,28,false 35,8,34,false 48,8,47,false 5,9,4,false 13,9,12,false 18,9,17,false 22,9,21,false 44,9,43,false 12,10,11,false 40,10,39,false 51,10,50,false 62,10,61,false 56,11,55,false 8,12,7,true 39,12,38,false 67,12,66,false 6,13,5,false 52,13,51,false 46,14,45,false 64,14,63,true 77,14,76,false 30,16,29,true 63,16,62,true 80,16,79,false 11,17,10,false 37,17,36,false 49,17,48,false 61,17,60,false 59,18,58,false 71,18,70,false 2,19,1,false 21,19,20,false 27,20,26,false 60,20,59,false 74,20,73,false 75,20,74,false 4,21,3,false 82,21,81,false 7,22,6,false 54,22,53,false 81,22,80,false 25,23,24,false 26,23,25,true 33,23,32,true 65,23,64,false 83,23,82,false 32,24,31,true 36,24,35,false 15,25,14,false 41,25,40,false 79,25,78,false 14,26,13,false 42,26,41,true 53,26,52,false 69,26,68,false 10,27,9,false 24,27,23,false 43,27,42,false 45,27,44,false 58,27,57,false 78,27,77,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/47 a/50 a/8 a/64 a/30 a/63 a/26 a/33 a/32 a/42
  bookmarks:
    - row_index: 6
      token: AVxmJ925oXn7Rb_OPDBQhj0Ksv3CdJOZTHebFwrTiz7b5kMIyRTfRpud6z_RDWlazx5RD-GUEuz16Dmyh5HQQJhboSZB7mm1H5ZfO6GruU7XtdBgMIxJQ5UBEv7CpF5z6XMFpX-sxFJ7dsO8
    - row_index: 9
      token: AVxmP74_lQeHeIkcDQTIBB1wtWnj1APYB2e4j1_KprK5hRpkkv0vAtIwzrpN11l8mY05LJqBH7lKJowI7AOLz3eJ5MQL28keUIt3FCq1Vk33sktWSlnANANcAPj7lUElVjoM1Yod6DDDT05cpQ
    - row_index: 3
      token: AVxmNe6DPBnhg56tS_TRo16a8C_2aeTLutpdujo6ELZCi1O4NZA43b1GBLl-RYOEHWr8ansNshVQ_AUdMNvlOA22QsJCu_d6FROOrmr5-C1d_vT6K7enXtasqzARvLEFUEc3W0fUNehIUvs5
    - row_index: 0
      token: AVxmoTOZB3bQTPad8yYXkqhYdqJmFUuOYIXMk2waiZagbPAOQ9hDPeGD3UnKWy-l2T4GXKpPrguMKPEA12r3-HtXKs_xrjqK1MLR-PKO-4QRMw
  resumed_page_size: 2
- name: seed 8
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '1,0,0,true 2,0,1,true 3,0,2,true 8,0,7,false 9,0,8,true 10,0,9,true 12,0,11,true 4,1,3,true 5,1,4,false 6,1,5,true 7,1,6,true 11,1,10,false 13,1,12,false 14,1,13,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '18,0,22,false 68,0,23,false 54,0,24,false 73,0,27,false 79,0,28,false 111,0,30,false 116,0,52,false 22,0,60,false 78,0,77,false 60,0,100,false 34,0,107,false 41,0,123,false 109,1,1,false 23,1,20,false 107,1,21,false 87,1,26,true 36,1,33,false 31,1,36,false 20,1,39,false 19,1,41,false 25,1,53,false 28,1,57,true 77,1,67,false 103,1,94,false 75,1,96,false 74,1,124,false 125,2,15,false 117,2,25,false 95,2,35,false 27,2,51,false 14,2,56,false 88,2,58,false 1,2,64,false 12,2,68,false 5,2,80,false 105,2,92,false 46,2,101,false 39,2,104,false 52,2,110,false 80,3,31,false 92,3,32,false 42,3,44,false 115,3,49,false 94,3,55,false 2,3,61,false 43,3,112,true 61,3,122,false 122,4,3,false 65,4,16,false 45,4,38,false 6,4,50,false 124,4,59,false 56,4,65,false 13,4,75,false 97,4,81,true 86,4,85,true 29,4,91,false 82,4,111,false 32,4,114,false 35,4,117,false 110,5,0,true 81,5,2,false 53,5,13,false 98,5,18,false 66,5,42,false 71,5,48,false 7,5,62,false 21,5,63,false 106,5,69,false 57,5,72,false 67,5,73,true 93,5,74,false 3,5,78,false 123,5,88,false 48,5,99,false 37,5,109,true 99,5,116,false 62,6,5,false 16,6,6,false 113,6,11,false 120,6,45,true 8,6,83,false 84,6,93,true 17,6,95,false 44,6,118,false 30,7,7,false 102,7,10,false 38,7,12,false 50,7,46,false 4,7,66,false 59,7,70,true 96,7,71,false 90,7,76,false 91,7,86,true 58,7,87,false 114,7,102,false 33,7,103,false 24,7,121,true 104,8,4,false 118,8,8,false 76,8,29,true 40,8,82,false 119,8,89,false 26,8,115,false 49,9,9,false 72,9,19,false 64,9,40,false 108,9,79,false 83,9,84,false 63,9,90,false 51,9,97,true 11,9,105,false 15,9,106,false 55,9,108,false 9,9,113,false 47,9,119,false 85,9,120,false 100,10,14,false 69,10,17,false 101,10,34,false 10,10,37,false 70,10,43,false 112,10,47,false 89,10,54,false 121,10,98,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/1 b/87 a/2 b/28 b/43 b/97 b/86 b/110 b/67 b/37 b/120 b/84 b/59 b/91 b/24 a/3 b/76 b/51 b/121 a/9 a/10 a/12 a/4 a/6 a/7
  bookmarks:
    - row_index: 0
      token: AVxmF91GCEMKEpw1GksYjgsClyQ0zKeqMXZA6SiHmhspWGtbk5NAUhJh2XtBghb39dIJRhxau0k9GBPAJ9bUwt7dXw1KMZh9UQc
    - row_index: 20
      token: AVxmjCawb9Re7zbdkCMt470dD9MgaKeNFH4QJeRuTDtqw-CCIMvxYvjkNKWql-KdZmKOjO7buSaid6wqrFfYf8qFqbrl4Zd5jzFSKJkbpQ3NgvDdfXy6FlfHBoSLFMkO5_a3
  resumed_page_size: 2
- name: seed 9
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '60,0,16,false 37,0,61,false 34,0,67,false 30,1,84,true 3,2,29,false 18,2,60,false 31,2,78,false 35,2,85,false 24,3,53,false 2,3,57,false 23,4,66,false 49,4,70,false 39,5,9,false 74,7,17,false 61,7,26,false 44,7,37,false 50,7,49,true 89,8,27,false 14,8,36,false 71,8,50,false 80,9,31,true 41,9,33,false 68,10,15,false 43,10,87,true 16,11,42,false 51,11,76,false 28,12,3,false 46,12,47,false 55,12,59,true 36,13,23,false 4,13,62,false 65,13,81,false 48,14,4,false 7,14,19,false 13,14,82,true 5,15,0,false 56,15,10,false 75,15,69,false 27,15,73,false 87,15,88,false 11,16,6,true 25,16,46,false 53,16,83,false 58,17,48,false 90,18,24,true 77,18,41,false 12,19,65,false 83,19,72,true 72,20,30,false 20,20,34,false 32,20,38,false 1,20,40,false 17,20,45,false 78,21,2,false 21,22,5,false 85,22,22,true 19,22,44,false 82,22,56,false 63,22,74,false 8,22,80,false 70,22,86,false 62,23,8,false 15,23,13,true 73,23,51,false 26,23,79,false 40,23,89,false 57,24,1,false 76,24,21,true 81,24,28,false 47,24,35,false 66,24,54,false 22,24,55,false 9,24,58,false 88,25,39,false 42,26,7,false 86,26,43,false 52,27,11,false 6,27,12,true 67,27,18,false 29,27,20,false 59,27,25,false 64,27,68,false 79,27,77,false 69,28,32,false 10,28,52,false 54,28,63,false 84,28,75,false 45,29,71,true 33,30,14,false 38,30,64,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '25,0,24,false 83,1,82,true 20,2,19,true 109,3,108,true 103,4,102,true 15,5,14,false 63,6,62,false 49,7,48,true 77,8,76,true 35,9,34,true 102,10,101,true 6,11,5,true 115,12,114,true 101,13,100,true 90,14,89,false 26,15,25,true 53,16,52,false 55,17,54,true 3,18,2,true 88,19,87,true 110,20,109,true 44,21,43,false 51,22,50,false 32,23,31,true 30,24,29,false 99,25,98,false 89,26,88,true 4,27,3,true 24,28,23,true 82,29,81,true 43,30,42,false 75,31,74,false 36,32,35,true 7,33,6,false 1,34,0,false 98,35,97,true 59,36,58,true 96,37,95,false 66,38,65,true 12,39,11,true 27,40,26,false 111,41,110,false 78,42,77,true 38,43,37,true 29,44,28,false 67,45,66,false 18,46,17,false 112,47,111,false 8,48,7,false 13,49,12,true 33,50,32,false 40,51,39,true 42,52,41,true 94,53,93,true 60,54,59,true 72,55,71,false 97,56,96,true 104,57,103,false 11,58,10,false 69,59,68,false 22,60,21,false 14,61,13,false 70,62,69,true 64,63,63,true 34,64,33,true 79,65,78,true 81,66,80,true 84,67,83,true 61,68,60,true 9,69,8,false 87,70,86,true 62,71,61,true 41,72,40,true 45,73,44,false 93,74,92,true 116,75,115,false 92,76,91,false 23,77,22,false 85,78,84,true 106,79,105,true 17,80,16,false 19,81,18,false 107,82,106,true 65,83,64,true 31,84,30,true 86,85,85,true 76,86,75,true 105,87,104,false 58,88,57,false 21,89,20,false 71,90,70,false 28,91,27,true 100,92,99,false 52,93,51,true 80,94,79,true 39,95,38,true 5,96,4,false 57,97,56,false 50,98,49,true 108,99,107,true 113,100,112,true 48,101,47,false 37,102,36,false 73,103,72,false 54,104,53,false 2,105,1,true 56,106,55,true 10,107,9,true 16,108,15,false 117,109,116,false 68,110,67,false 46,111,45,true 74,112,73,true 95,113,94,true 47,114,46,false 114,115,113,true 91,116,90,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/60 b/25 a/37 a/34 a/30 a/3 a/18 a/31 a/35 a/24 a/2 a/23 a/49 a/39 a/74 a/61 a/44 b/83 a/50 a/89 a/14 a/71 a/80 a/41 a/68 a/43 a/16 a/51 b/20 b/109 a/28 a/46 a/55 a/36 a/4 a/65 b/103 b/15 a/48 a/7 a/13 a/5 a/56 a/75 a/27 a/87 a/11 a/25 b/63 b/49 a/53 a/58 a/90 a/77 a/12 a/83 b/77 b/35 a/72 a/20 a/32 a/1 a/17 a/78 a/21 a/85 a/19 a/82 b/102 b/6 a/63 a/8 a/70 a/62 a/15 a/73 b/115 b/101 a/26 a/40 a/57 a/76 a/81 a/47 a/66 a/22 a/9 a/88 b/90 b/26 a/42 a/86 a/52 a/6 a/67 a/29 b/53 b/55 a/59 a/64 a/79 a/69 a/10 a/54 a/84 a/45 a/33 a/38 b/3 b/88 b/110 b/44 b/51 b/32 b/30 b/99 b/89 b/4 b/24 b/82 b/43 b/75 b/36 b/7 b/1 b/98 b/59 b/96 b/66 b/12 b/27 b/111 b/78 b/38 b/29 b/67 b/18 b/112 b/8 b/13 b/33 b/40 b/42 b/94 b/60 b/72 b/97 b/104 b/11 b/69 b/22 b/14 b/70 b/64 b/34 b/79 b/81 b/84 b/61 b/9 b/87 b/62 b/41 b/45 b/93 b/116 b/92 b/23 b/85 b/106 b/17 b/19 b/107 b/65 b/31 b/86 b/76 b/105 b/58 b/21 b/71 b/28 b/100 b/52 b/80 b/39 b/5 b/57 b/50 b/108 b/113 b/48 b/37 b/73 b/54 b/2 b/56 b/10 b/16 b/117 b/68 b/46 b/74 b/95 b/47 b/114 b/91
  bookmarks:
    - row_index: 120
      token: AVxmhDCI_TjteJtOpLsJ7vL--FRV3RI1Lx27_1fH82YeZMaqxnN2r1lch-xYwy9PdIsxXQNWcz1Mi61O2rIRj4v6Yndh2u7F2rN4u9oB4T2nvLG2DAxvC9j-
    - row_index: 100
      token: AVxmGerTBydkTh3TUT1f_BDUS17XFf4fdO2yo__BvWDJWAXuSNsLVRwU1hwkIKcUbLWLYuzhLYPudh_t43FLjf02q_sbQKyjw7Hl54Jg7dg32crVWv2uI5-BisO_yoPClfcf-fxmAnOLoX_yZ2yW3oCykzRkT7Genxu2cyzi0KcM8KzcuF5oMV9Jqyky0LTsZvd2kcPewOzXeby1e9DU7fQFWugOy_r3F-Ubifmrutylb9TeSKTPsUbtFFGkE3-x_g
    - row_index: 180
      token: AVxmZG-o3adF5doFTZQPm9XDd-EX24Dk53MDQqc5Nh1hYTufGb2m4ll6icNY8UuiOAT9aRc7wdrr5lLmAacUEK23gH9cbN0LX2wrI59J9YcqT0_zzUzsU6_I
    - row_index: 40
      token: AVxminlqzS5pOJLASp69w08EhjGEL6IfsFlORPXkPlujZoYj3bsVsfOSwCsNzHmK2ylfQ-YY5FnOkxJl-krZGGKaOzOCHh5vY7UuIHxgAOd5UhVQKJsLkLo8PHUK6BII_Vz8NZjVvwfDhqqitpT_Aw16PfzFh2yOiKekqRINRkyLuzE6xmUkgEFQ6TaE_1eYV14liIPnYt97kbhj8r7PHzwlnSh6sV4
    - row_index: 0
      token: AVxmiqU1eARacRR5KOEfc7LUnh1LHaSp4Z9uU-Lq6GRzTq6KUPZBOdnsNsG6kwWy3huR_HTN0pbSRQ
    - row_index: 160
      token: AVxmuzsALg9kCZYPBCr1fQGtwWSVBinCXkE7cuXF2GRl-ku_aNPQyn849oRN0tcElPB4YdcK-Tp9NzUj8E2HfQpEnp8IN0BLxMHZlgL_w6QF0vJv5enXpL61
  resumed_page_size: 2
- name: seed 10
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '1,0,0,false 2,0,1,false 3,0,2,false 4,0,3,false 5,0,4,false 6,0,5,false 7,0,6,true 8,0,7,true 9,0,8,false 10,0,9,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
    - model: {paging: cursor, hides_offset: false, sends_short_replies: true, rows: '2,0,0,true 36,1,1,true 8,2,2,false 15,3,3,false 11,4,4,false 17,5,5,false 28,6,6,true 41,7,7,true 31,8,8,false 9,9,9,false 4,10,10,true 18,11,11,true 22,12,12,false 44,13,13,true 21,14,14,true 1,15,15,true 5,16,16,true 25,17,17,false 27,18,18,true 13,19,19,true 20,20,20,true 26,21,21,true 29,22,22,true 7,23,23,true 30,24,24,false 10,25,25,false 33,26,26,false 6,27,27,false 39,28,28,false 19,29,29,true 37,30,30,true 43,31,31,true 35,32,32,false 23,33,33,true 38,34,34,false 24,35,35,true 32,36,36,true 14,37,37,true 3,38,38,true 12,39,39,true 34,40,40,false 16,41,41,false 42,42,42,true 40,43,43,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
  rows: a/7 a/8 b/2 b/36 b/28 b/41 b/4 b/18 b/44 b/21 b/1 b/5 b/27 b/13 b/20 b/26 b/29 b/7 b/19 b/37 b/43 b/23 b/24 b/32 b/14 b/3 b/12 b/42 b/40
  bookmarks:
    - row_index: 9
      token: AVxm0anmIvpCJS-p_la-UCaf_WxwxwchMjsP3D3dicNu4TcaZpAbm7dmg5MNsWoKKt20wSCdtq7GD6wJ44TzcrRpldz-vTIrRATgk9qAMqW6T8uhV0_FbkxRjIa3eybTjSD5x5Gp00GryDLrllb-9YedKoBoaHfkNzs
    - row_index: 24
      token: AVxmaYP_0K3hhXcu9a5drXzV4mS7XmCyI2gogCkaL1oYAtGHLcneVZo-fW8keqghlO6uTsM-HoRCngQ8FUfdgMRg6uFZ-R3u4wlgyizQ3jhYDlIHCLxTq899JGU_ihbnuFKKYQO47Nis0IYLZtzt6xCnEnM2mX1zIbGRQFLOcgWb2U27NjI7
    - row_index: 15
      token: AVxmwirenWxH0Te-vtzEaOV9PVF17AsKwSh1WdcVLFsd8iHJ7wIzwDs73UEBQMMQ0Pe8UZJUDiyIzYkuW5J_oIWbUtLffuNHcAgNnmKhABSkLLFuQfYLsESQX__btATTWEGr1Xo1jhROflG_Pu6znoh1O4dQ30tL96vpsV8t
    - row_index: 27
      token: AVxmlfNKSut20QvE84PnIUqXYmaeWYB5uO-wSxgjZ4OpqbQQ796lRzSPCy3FcjxFCzSN_xHqk4cfevHhn8zFEjn0gYcbU5gQxCy61K6TD3U3ObCyqIqZnxJhfuIuYQxa1ThzeY9dDXSkq2kWSfGU_PETzuzhD8Ztl7UJFw3Wdt9FGRrrcBe06Q
    - row_index: 18
      token: AVxm44gJqRSrggIOVpq_bbWVW-UxSc9G_NIA5g_LooMLFDCOijQ-qP4-SE63_L8qqrIX5W0T3RVZQk82wlXl1Edgo5yJ2JTovSHndFkP4ZwjQhbeP3RKHGBlrgpGzlDgp5SXgjiecXIppzSeEoiO9tenuqWKZfItchqJbVy7Rpw
    - row_index: 21
      token: AVxmqEcEMJO8cDjOEiV75cdT9XKCiyniWwHHKA98cwzcYkobBsa_Bo6z-geWbEXXXxv8WMJUGvQgSSwmuhAlw09C-IzSPN66viy1xE4oaZjzVWwZqzyVPJKOmmswBUmgw3LpbtclWUxDFA07AvoUabztrdSzrNwrcupwn8cXQd2jXK0Bvw
  resumed_page_size: 2
- name: seed 11
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: true, rows: '38,0,37,true 7,1,6,true 101,2,100,true 81,3,80,true 5,4,4,true 71,5,70,true 3,6,2,true 22,7,21,true 15,8,14,true 11,9,10,true 78,10,77,true 40,11,39,true 83,12,82,true 85,13,84,true 41,14,40,true 55,15,54,true 42,16,41,true 57,17,56,true 90,18,89,true 10,19,9,true 36,20,35,true 95,21,94,true 84,22,83,true 53,23,52,true 2,24,1,true 1,25,0,true 51,26,50,true 62,27,61,true 82,28,81,true 46,29,45,true 27,30,26,true 23,31,22,true 102,32,101,true 87,33,86,true 21,34,20,true 72,35,71,true 77,36,76,true 34,37,33,true 49,38,48,true 66,39,65,true 48,40,47,true 69,41,68,true 29,42,28,true 6,43,5,true 18,44,17,true 39,45,38,true 16,46,15,true 37,47,36,true 47,48,46,true 70,49,69,true 86,50,85,true 19,51,18,true 52,52,51,true 43,53,42,true 44,54,43,true 98,55,97,true 50,56,49,true 30,57,29,true 91,58,90,true 8,59,7,true 24,60,23,true 58,61,57,true 60,62,59,true 9,63,8,true 89,64,88,true 14,65,13,true 35,66,34,true 17,67,16,true 74,68,73,true 79,69,78,true 56,70,55,true 45,71,44,true 100,72,99,true 92,73,91,true 31,74,30,true 63,75,62,true 73,76,72,true 96,77,95,true 26,78,25,true 25,79,24,true 99,80,98,true 20,81,19,true 94,82,93,true 88,83,87,true 54,84,53,true 33,85,32,true 12,86,11,true 65,87,64,true 4,88,3,true 59,89,58,true 13,90,12,true 28,91,27,true 64,92,63,true 32,93,31,true 80,94,79,true 76,95,75,true 68,96,67,true 97,97,96,true 67,98,66,true 61,99,60,true 93,100,92,true 75,101,74,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '33,0,32,true 6,1,5,true 26,2,25,true 29,3,28,true 34,4,33,true 23,5,22,true 35,6,34,true 14,7,13,true 7,8,6,true 10,9,9,true 40,10,39,true 11,11,10,true 21,12,20,true 41,13,40,true 9,14,8,true 22,15,21,true 4,16,3,true 42,17,41,true 18,18,17,true 32,19,31,true 16,20,15,true 24,21,23,true 3,22,2,true 31,23,30,true 5,24,4,true 12,25,11,true 20,26,19,true 2,27,1,true 19,28,18,true 38,29,37,true 39,30,38,true 25,31,24,true 36,32,35,true 30,33,29,true 8,34,7,true 15,35,14,true 1,36,0,true 27,37,26,true 13,38,12,true 17,39,16,true 37,40,36,true 28,41,27,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '10,0,9,true 30,0,29,true 34,0,33,true 37,0,36,true 45,0,44,true 55,0,54,true 75,0,74,true 79,0,78,true 1,1,0,true 6,1,5,true 9,1,8,true 13,1,12,true 16,1,15,true 24,1,23,true 28,1,27,true 31,1,30,true 42,1,41,true 51,1,50,true 52,1,51,true 53,1,52,true 61,1,60,true 63,1,62,true 64,1,63,true 65,1,64,true 83,1,82,true 92,1,91,true 5,2,4,true 7,2,6,true 27,2,26,true 29,2,28,true 39,2,38,true 46,2,45,true 73,2,72,true 80,2,79,true 81,2,80,true 89,2,88,true 18,3,17,true 21,3,20,true 23,3,22,true 40,3,39,true 43,3,42,true 47,3,46,true 56,3,55,true 66,3,65,true 69,3,68,true 70,3,69,true 78,3,77,true 82,3,81,true 84,3,83,true 87,3,86,true 91,3,90,true 4,4,3,true 11,4,10,true 15,4,14,true 19,4,18,true 20,4,19,true 22,4,21,true 26,4,25,true 50,4,49,true 71,4,70,true 77,4,76,true 90,4,89,true 2,5,1,true 14,5,13,true 48,5,47,true 54,5,53,true 57,5,56,true 58,5,57,true 72,5,71,true 86,5,85,true 17,6,16,true 38,6,37,true 41,6,40,true 44,6,43,true 49,6,48,true 59,6,58,true 60,6,59,true 62,6,61,true 67,6,66,true 68,6,67,true 76,6,75,true 85,6,84,true 88,6,87,true 3,7,2,true 8,7,7,true 12,7,11,true 25,7,24,true 32,7,31,true 33,7,32,true 35,7,34,true 36,7,35,true 74,7,73,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/38 b/33 c/10 a/7 a/101 a/81 a/5 a/71 a/3 a/22 a/15 a/11 a/78 b/6 b/26 b/29 b/34 b/23 b/35 b/14 b/7 b/10 b/40 b/11 b/21 b/41 b/9 b/22 c/30 c/34 c/37 c/45 a/40 a/83 a/85 a/41 a/55 a/42 a/57 a/90 a/10 a/36 b/4 b/42 b/18 b/32 b/16 b/24 b/3 b/31 b/5 b/12 c/55 c/75 c/79 c/1 c/6 a/95 a/84 a/53 a/2 a/1 a/51 a/62 a/82 a/46 a/27 b/20 b/2 b/19 b/38 b/39 b/25 c/9 c/13 c/16 c/24 c/28 a/23 a/102 a/87 a/21 a/72 a/77 a/34 a/49 a/66 a/48 b/36 b/30 b/8 b/15 b/1 b/27 b/13 b/17 b/37 b/28 c/31 c/42 c/51 c/52 c/53 a/69 a/29 a/6 a/18 a/39 a/16 a/37 a/47 a/70 a/86 c/61 c/63 c/64 c/65 c/83 a/19 a/52 a/43 a/44 a/98 a/50 a/30 a/91 a/8 a/24 c/92 c/5 c/7 c/27 c/29 a/58 a/60 a/9 a/89 a/14 a/35 a/17 a/74 a/79 a/56 c/39 c/46 c/73 c/80 c/81 a/45 a/100 a/92 a/31 a/63 a/73 a/96 a/26 a/25 a/99 c/89 c/18 c/21 c/23 c/40 a/20 a/94 a/88 a/54 a/33 a/12 a/65 a/4 a/59 a/13 c/43 c/47 c/56 c/66 c/69 a/28 a/64 a/32 a/80 a/76 a/68 a/97 a/67 a/61 a/93 c/70 c/78 c/82 c/84 c/87 a/75 c/91 c/4 c/11 c/15 c/19 c/20 c/22 c/26 c/50 c/71 c/77 c/90 c/2 c/14 c/48 c/54 c/57 c/58 c/72 c/86 c/17 c/38 c/41 c/44 c/49 c/59 c/60 c/62 c/67 c/68 c/76 c/85 c/88 c/3 c/8 c/12 c/25 c/32 c/33 c/35 c/36 c/74
  bookmarks:
    - row_index: 135
      token: AVxmmIJrFs74Bw8qXW1EB8TNaSiZhl8Zt7C8iPvF8vlyKCP6n4S6jvMqeosU2wDqQgdkm2vZa8RycZk9cF8joPfCQFsXu3j1A0aUNcClF1yKbB9vFlK-z2DxbOmQlKzkz8QxAZ4UpE23CuWBRzwGcaYEccdWgS_RyJGAGV_CUw5YM-THqqY
    - row_index: 153
      token: AVxmBawXGpJZzqrIRqZFa5VWf79ReA7_hA_NLAWo9DOqoi7a5qn84nzbfXWObd3gSsdyrFJq4EPxcHVuDN-_P3YX9eIJVaOKrFcC8oWKBvo3LKgMe1IhMBthzwH9DYA68qUK3Y3tBFEiSjkfO5aKlCnMFvqfIQ8BQdyKVeSfCh2q4loeOoQ1
    - row_index: 204
      token: AVxm4a3PbEtRE6G0yAa38cIL3cociD1tOY89df7kNfubBr5Zmhkm_E0TUf9xOG5KnZoxb6RA0UNSaEu4UMcSGOApTeSK2_Lyx7A88RbBK1Ct-uDbcLlwdBeQy2RZLqAhB6VnbY0q
    - row_index: 114
      token: AVxmSZplBRI3EOu_JeIAbGMPgsrPOQPlpSuFbhXRh77Oo4lpmgogTTPeDZXqSs66fBxmEIuUVCqqkdEuVK4O5RS5WWjiUBCBZfSjxC5U2ghzleZcKIcwPmNEHPVDZtWAuUrgESEo5t7jRRXNfo0_gHaJpkVqN1x18wWJOkqVZNwYfLvd0oE
    - row_index: 168
      token: AVxmH-z0uGtZKeoJl87g3U-BMQYwq1VGjZlg_f_CICzy35GWD8OCyjOKQFwOmYjMFHJxylNXzE23FhXURz4uiTz4sq1XVKOutvnmgkZlJ-FmVVgWdz-QEZM4dWv9S2ZBSmCEkEcLzGIbB4nr1yX_BvdzVJptphf3OL5hfa9mLyYKjU8i3IgN
    - row_index: 171
      token: AVxmRP59b9_Z50cX5GsNmmLwxanIlS8dZCjKI0nt8x7h5fl75GtfO0lMq6cm8ICvk8_FUKaCBMQchg6E8XCyXDkcgJXW81KIsWN0DngPunKFfWhrfnkukLPKnWOqEfeOFmn8QEt-c5uko2Jbi1Ugbn40CcBKMfDJCmpA8YxswEz9-dKHyMnz
  resumed_page_size: 2
- name: seed 12
  sources:
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '9,0,8,false 12,1,11,false 2,2,1,false 11,3,10,true 15,4,14,false 19,5,18,true 8,6,7,true 25,7,24,true 27,8,26,true 16,9,15,true 24,10,23,false 7,11,6,false 21,12,20,true 4,13,3,false 17,14,16,false 23,15,22,false 14,16,13,true 20,17,19,true 10,18,9,true 13,19,12,true 28,20,27,true 5,21,4,true 6,22,5,true 18,23,17,true 29,24,28,false 22,25,21,true 1,26,0,false 3,27,2,true 26,28,25,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
    - model: {paging: cursor, hides_offset: false, sends_short_replies: false, rows: '80,0,0,false 1,1,1,false 25,2,2,false 64,3,3,false 48,4,4,false 61,5,5,false 62,6,6,false 37,7,7,false 39,8,8,false 24,9,9,false 16,10,10,true 14,11,11,false 47,12,12,false 82,13,13,false 3,14,14,false 51,15,15,false 32,16,16,false 77,17,17,true 11,18,18,false 18,19,19,false 8,20,20,true 34,21,21,true 65,22,22,false 70,23,23,false 5,24,24,false 10,25,25,false 42,26,26,false 17,27,27,false 27,28,28,false 22,29,29,false 41,30,30,false 46,31,31,false 36,32,32,false 6,33,33,false 75,34,34,false 50,35,35,false 12,36,36,false 43,37,37,false 28,38,38,false 33,39,39,false 30,40,40,false 56,41,41,false 71,42,42,false 2,43,43,true 29,44,44,false 21,45,45,false 79,46,46,true 63,47,47,false 57,48,48,false 67,49,49,false 74,50,50,false 20,51,51,false 76,52,52,false 59,53,53,false 23,54,54,false 53,55,55,false 69,56,56,false 55,57,57,false 15,58,58,false 83,59,59,true 35,60,60,true 84,61,61,false 52,62,62,false 31,63,63,false 9,64,64,false 85,65,65,false 60,66,66,false 58,67,67,true 38,68,68,false 19,69,69,true 45,70,70,false 78,71,71,false 4,72,72,false 13,73,73,false 7,74,74,false 81,75,75,false 26,76,76,false 66,77,77,false 54,78,78,false 40,79,79,true 44,80,80,false 73,81,81,false 72,82,82,true 49,83,83,false 68,84,84,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '52,0,9,false 61,0,54,false 46,0,77,false 76,1,30,false 29,1,53,true 55,1,64,false 69,2,2,false 66,3,16,false 45,3,74,false 30,4,17,false 43,4,51,false 15,4,79,false 78,5,58,true 19,5,72,false 35,6,3,false 38,6,37,false 50,6,46,false 67,6,71,false 10,7,35,false 26,7,67,false 40,8,6,false 23,8,12,false 20,8,31,false 13,8,48,false 49,9,0,false 59,9,5,false 25,9,18,false 79,9,40,false 9,9,42,true 32,9,60,false 53,10,29,false 4,10,56,false 39,11,21,false 21,11,47,false 64,11,76,false 11,12,10,false 16,12,11,false 37,12,45,false 57,12,52,true 31,12,73,false 36,13,4,false 58,13,26,false 44,13,41,false 3,14,24,true 75,14,38,false 41,14,43,false 56,14,66,false 5,15,19,false 42,15,28,false 17,15,33,false 71,15,44,false 80,15,75,false 51,15,78,false 18,16,7,false 65,16,36,false 60,17,34,false 14,17,49,false 74,19,14,true 54,19,27,false 33,19,32,false 62,19,59,false 70,19,63,false 34,19,69,false 1,19,70,false 72,20,22,false 73,20,62,false 8,21,50,false 63,21,55,true 27,22,1,false 47,23,15,false 24,23,57,false 48,24,13,false 22,24,61,false 7,24,68,false 12,25,8,false 28,25,23,false 68,25,25,false 2,25,39,false 77,25,65,false 6,26,20,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
  rows: b/72 b/40 b/19 b/58 b/35 b/83 b/79 b/2 a/26 a/3 a/22 a/18 a/6 c/63 b/34 a/5 b/8 a/28 c/74 a/13 a/10 b/77 a/20 a/14 c/3 c/57 a/21 b/16 c/9 a/16 a/27 a/25 a/8 c/78 a/19 a/11 c/29
  bookmarks:
    - row_index: 6
      token: AVxmekYwZX-_T9skyf_eGqmp3e0QCsg4Wch-DHuKJvSknHCOaSttUAhhIqdbq6W3C2rkZDku4TyJP9miSd-baNMM7ugEDthUHD7bt0purwGp-S2E1CDNeqcOE2rFSKkBr6KtWupLxTRSCs9ZvpPfdwIfeYV-sRLpdEdURe4zvZPq80JnAkuICMoDhLjDTBN-zWXBb8nmWZMtgr8jHNv8VwEIzGH-xwRrrKm1dpXtMIPN9ypGuDSGE1_qQu6rzBzkCVo
    - row_index: 12
      token: AVxmVZdNxEJsqwWgTcoJGz2Fuk2-uF6lmiO4mQOVvMXLr3RJ_-fly2-yDfrrj28hBcxstXWpXe-fTyy7fHab5OZd8KIa-JvPtyQ0mBgk-bFvExXZQ265Bx2xNn48mRjueWMWoEcIVT0JWe7bn_IfLwN4J9hNq1UwvMHlyQdG2TNj6bCjLUHz9nRbxAa3mqJL8qnI6g7hHVJNO5c0riQZpRPbyRDkw8tA9QBnXhMdB7nczpV5WgZTsLOFM78vidBqq6UY3H6duDK5n6YBq9tGCO6FdkRr0KWy-WUufvYQfukD17M
    - row_index: 21
      token: AVxmOXNmAR_JX4BLpa1pORD5CwIi_xcklWs8EDhkjD6Mm6edjgUPqCZA8FOeNtcIOfmW4N7OIIvKgL2Zpoc5r8-gAZwq1lXkGyCvgfyTGMyoySCNvbuFGJrcYGkeXkbDUeg9BX2JlJxvy8PyRokFYooRHXOiDj5M_R2Zm4GWHIuocpZ3A9HQektsR0KPJ-ICYODFtsDyD5uKaU7mEjjPSR9wC0ZqLf52edylWWkr9-1Bfi226LRHI9vcZv5BvwJGtjurPAgfKlWMnSfoonmgTd_vw0DIaana6480GkX5ygIQwTaX4glApmwA-g
    - row_index: 36
      token: AVxmerfnLVBk7XYKAYbTkIQIvgxKXALhAQgcq5tPGBn1m-Wery7Pv2rIMCEdb6P7EEITbrsiJKDcQvzURpIidt7TgdvX0OnK-qdpTx8BdJeZ2nwQbHBLdm87lwEpafMJstp0yUoAxKPsu--YjAPf7fka4U_OVo40Ok7wcWhw-JQoPCJ3xg
    - row_index: 15
      token: AVxmkrRZwlNPK0_2WJDFKV0w0OoRkg7uiS9FhuFju2fg6kZiG-sYh2hcA7Db-_7o-tY7DTEBfAYDwHAF4Hf1wuIK_Vmo9q-Jj3nJC4NRfQOC7mTkZlw0Ehy0vQ58cduhNSzQ9mMCoZhqOVuj-tDb1nJ1hf61wzo2u27Ur2lj4i3uDrfRr-WgstfmdBYQAmAmIYFOTSggw34ZeIje2-n42YsE4eQvJEG65l93ifnmuXiiWu3fGg9cU1w-HahHHJ1ZM1CQPYv0FYHqCYyX7sdoRhqSoi2X3QAGbxuUBqvMm72LS38y2erg
    - row_index: 18
      token: AVxmAQ741NR9_nbk8niEerKsMz9zfWE1fFYM-W9fUFXF9Iw0EiwF33p--JKaBTiaS5bOod_L7pp3Ra_gitFZriuvfIotfMl1g4HkMuq87B1gS892oxxq7t78hTGMkdnG5Y7o5UEj2SfIeHANIPzEJ_eqnOJwluI9Epr5Ba61hamDI6UZLV0fvhAbw19iAIcISkAx5oo8adFZzS7aSRWYA_MO155n-TAuK0iEKHILYs1n_G8G5KIVS-sGT0-eI8huFA5pYPj2vZ8cvhbVItqHntZuExo1-L8T085tN8GPtjkZBerx83gifqI
  resumed_page_size: 2
- name: seed 13
  sources:
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '14,0,13,true 58,0,36,true 5,0,45,true 45,0,49,true 59,1,2,true 20,1,3,true 28,1,4,true 63,1,15,true 54,1,17,true 41,1,20,true 27,1,23,true 65,1,33,true 18,1,40,true 24,1,41,true 49,1,51,true 13,1,53,true 21,1,64,true 32,1,67,true 7,2,11,true 15,2,24,true 33,2,29,true 55,2,32,true 57,2,38,true 56,2,43,true 19,2,44,true 22,2,46,true 64,2,47,true 46,2,50,true 60,2,56,true 44,2,61,true 3,2,62,true 37,2,65,true 40,2,66,true 53,3,0,true 51,3,5,true 68,3,9,true 42,3,10,true 30,3,14,true 61,3,19,true 10,3,30,true 36,3,34,true 1,3,37,true 11,3,55,true 31,3,58,true 12,3,59,true 39,4,12,true 26,4,16,true 25,4,18,true 43,4,21,true 2,4,22,true 16,4,26,true 48,4,35,true 66,4,42,true 35,4,48,true 67,4,52,true 47,4,57,true 23,4,60,true 4,4,63,true 52,5,1,true 50,5,6,true 17,5,7,true 6,5,8,true 29,5,25,true 8,5,27,true 38,5,28,true 62,5,31,true 9,5,39,true 34,5,54,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/14 a/58 a/5 a/45 a/59 a/20 a/28 a/63 a/54 a/41 a/27 a/65 a/18 a/24 a/49 a/13 a/21 a/32 a/7 a/15 a/33 a/55 a/57 a/56 a/19 a/22 a/64 a/46 a/60 a/44 a/3 a/37 a/40 a/53 a/51 a/68 a/42 a/30 a/61 a/10 a/36 a/1 a/11 a/31 a/12 a/39 a/26 a/25 a/43 a/2 a/16 a/48 a/66 a/35 a/67 a/47 a/23 a/4 a/52 a/50 a/17 a/6 a/29 a/8 a/38 a/62 a/9 a/34
  bookmarks:
    - row_index: 30
      token: AVxmsqr9Kr-80zdRAXttTiZs9cCxSx10KNh1_E_rhVhThJs5Ypc0rlma62J9i5dkxsDfhH6mBXoq2E0nfmGwBOHT4a92Y3KTyW1dWwsVHT4tE4Cq_i1PnkWWKg2Xy_hcSBbeL9_0yLwPji3CJstXm5pKRjMQFFD83CJu6QyE
    - row_index: 39
      token: AVxmTx6UUFSXjDK3jmdeyUdIqD8xaLC7E5IJWz0e1pBM2a1vK3h99-_XfYQK7Ohmr6NSi2Topv8CkpNnTrADTOJ2beKCcDahv6amBFzOkRoMv4wgnwxoUVOiYrjZTDIovmKSOvAVcuRk99tv8PwiMwrozy88hZTn-AEW6Sy4ZcwX4yc
    - row_index: 24
      token: AVxmRtTvTEmq5L2XvXMtNwMjwcCz6N_R1lqeEPvNyZziIM325Gz8KWethrM6PvXGLHIWWVdEMMk8WK7IJjw1Qd0TQZJwmun68uI9BsAXh0B3xg1TXcsRjzTFDTjr3ySqXHRb27KqRpWR2OE9n0L3HxKBV7-RADs8eA2H
    - row_index: 21
      token: AVxmZQZkI2KkRwDwu-j1akKVQRame8lAZ8kh4BluOZczyjzcrjHKoF4E40pSgNRRMi03LBYwsLfMay9A1DWz6Lm-BandTDCWoHKjzQ00m3bLUYmU-wX9vJX3tPUQUOXCPQZdy8JefZlPkVA-3KHS1sYFaTPqT5aXjQ
    - row_index: 18
      token: AVxm3uLPs-g2eb8XJ1Z-lipXV3fB_7UvffTDN-pR5-DsJmMskixIgR3wnvDM-Tv6TIeZoF1vyGrynIJLarztRSyfAw9XQwQ-Mph4GTxodVRZuZlihbMsOLitZlCfTTr6GgQC6RwVYydUuT9MSh9woKInMfgbi6w
    - row_index: 45
      token: AVxmzCAK06DdXJ_bcsS-djl90f3amwFEN_VWQsRCsWlS6iUrhg13u2UHwwKyr5a_BVGh_DWLljW-OzIQuFSiRqAEdEF1_H5VZ8sCxnOpApZ5QTu5yBChWpTm8r_MYp0GOcXm8cFvCBgCo3vZqEFK_jG1JpZFOi35B7kemN-ZsM_BQpIiolg
  resumed_page_size: 40
- name: seed 14
  sources:
    - model: {paging: offset, hides_offset: false, sends_short_replies: false, rows: '83,0,0,true 65,1,1,true 52,2,2,false 50,3,3,false 32,4,4,false 8,5,5,true 72,6,6,false 35,7,7,false 36,8,8,false 49,9,9,true 74,10,10,false 53,11,11,true 42,12,12,true 38,13,13,false 55,14,14,true 64,15,15,true 41,16,16,true 11,17,17,true 75,18,18,true 34,19,19,true 2,20,20,true 69,21,21,true 57,22,22,false 18,23,23,true 9,24,24,true 17,25,25,true 5,26,26,false 7,27,27,true 78,28,28,false 82,29,29,false 45,30,30,true 51,31,31,false 23,32,32,false 10,33,33,true 37,34,34,false 76,35,35,true 25,36,36,true 79,37,37,true 6,38,38,true 24,39,39,true 73,40,40,true 60,41,41,false 27,42,42,false 71,43,43,false 13,44,44,true 68,45,45,true 15,46,46,true 39,47,47,true 59,48,48,true 16,49,49,false 1,50,50,true 12,51,51,false 40,52,52,false 21,53,53,false 84,54,54,false 56,55,55,true 46,56,56,true 62,57,57,true 54,58,58,false 58,59,59,true 63,60,60,true 77,61,61,true 19,62,62,false 48,63,63,false 14,64,64,false 67,65,65,true 61,66,66,true 28,67,67,false 30,68,68,false 26,69,69,false 44,70,70,true 33,71,71,false 22,72,72,true 66,73,73,true 29,74,74,true 70,75,75,true 3,76,76,true 4,77,77,true 80,78,78,true 20,79,79,false 47,80,80,true 81,81,81,true 31,82,82,false 43,83,83,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/83 a/65 a/52 a/50 a/32 a/8 a/72 a/35 a/36 a/49 a/74 a/53 a/42 a/38 a/55 a/64 a/41 a/11 a/75 a/34 a/2 a/69 a/57 a/18 a/9 a/17 a/5 a/7 a/78 a/82 a/45 a/51 a/23 a/10 a/37 a/76 a/25 a/79 a/6 a/24 a/73 a/60 a/27 a/71 a/13 a/68 a/15 a/39 a/59 a/16 a/1 a/12 a/40 a/21 a/84 a/56 a/46 a/62 a/54 a/58 a/63 a/77 a/19 a/48 a/14 a/67 a/61 a/28 a/30 a/26 a/44 a/33 a/22 a/66 a/29 a/70 a/3 a/4 a/80 a/20 a/47 a/81 a/31 a/43
  bookmarks:
    - row_index: 60
      token: AVxm2mike4pnOSjNZEbJjRt4seZ8l94T7dzywkzCxsLikp_zUh2iwlyFCZQaiusHXQsOqF9DzEnEAmR_OmlCgH1hdj6U9XzaoMg1kN9bqxUt_4-Eibw0yJ-DxEU_za3UFx3vk3-RnsnDhqlNLT9z8FCyU61QEqJUQI9LoQ5hRGkWKCDzlR2I4sIeHZyjPw
    - row_index: 80
      token: AVxmsqS0ktI8L3tMJFRpf0VmHJT6BSmlNCJYOBT07enBKXPt_z3fU0CHQFGJO7Gr1NQMPpXMRs6YVlh6-LLRltrbSOgWlPkMLIa6NMyyDZLvu3BRPQjoS2Fpt0jvT2ZH0IV0kT7s3TRNi2J9_dRJO1CNF_qS7ME9vO2y-vtXixHEjrsRijWgCrJQIIJ8rIqpPwbBYr_9KnzG
    - row_index: 0
      token: AVxmXiHNwodWXgTfZzHmadmI-CBwRDdLef8bQzKpwE70HmS_lIwnPmCjDhE4yEpyr0ddrvWPbZcZXnFl66ESDDOuRLMj
    - row_index: 40
      token: AVxmQ1trAl6syrYzfxJXp0OYIq2kXGMCzbZDZGUHY7-flLR5fmS1oy6B87vstneWyQhp0nqmalTDyzmzKpaH9Z-5jrBgnMw7FIQZcY32OOSP6WjANRw52AWbvW2EH61HJJFTq-zrAs5JKR4Mf34v9YxCS1nxKjY9PTeb-AnN_dIeekGb
    - row_index: 20
      token: AVxmzpC4BrIRF_3_Ab3wSflC88OwOASEm7pLDT__tgpKqdIIGyNU-yqaDcj_0mQ6Z9eyoH_LCHbPwxCq8H4IxDRMjkJTIvRRsGunLOftC1ssH694JyiJ8D5hfjnlP3-ukFja8APkEmjLUuEqfrzov49in6YC7yp4hZw
  resumed_page_size: 40
- name: seed 15
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '11,0,10,false 2,1,1,false 70,2,69,true 24,3,23,false 52,4,51,false 39,5,38,false 61,6,60,false 41,7,40,false 30,8,29,true 57,9,56,false 10,10,9,false 18,11,17,false 68,12,67,false 58,13,57,false 55,14,54,false 54,15,53,false 59,16,58,false 28,17,27,false 66,18,65,false 26,19,25,false 53,20,52,false 62,21,61,false 64,22,63,false 3,23,2,false 38,24,37,false 5,25,4,false 4,26,3,true 36,27,35,false 29,28,28,false 21,29,20,false 13,30,12,false 9,31,8,false 56,32,55,false 20,33,19,false 73,34,72,true 35,35,34,true 76,36,75,false 6,37,5,false 14,38,13,true 42,39,41,false 33,40,32,false 19,41,18,false 31,42,30,false 47,43,46,false 44,44,43,true 45,45,44,false 51,46,50,false 49,47,48,false 69,48,68,false 40,49,39,false 75,50,74,false 72,51,71,false 27,52,26,false 16,53,15,false 23,54,22,false 34,55,33,true 32,56,31,false 8,57,7,true 65,58,64,false 46,59,45,false 7,60,6,false 22,61,21,false 15,62,14,false 12,63,11,false 67,64,66,false 48,65,47,false 25,66,24,false 43,67,42,false 17,68,16,false 1,69,0,false 50,70,49,false 60,71,59,true 63,72,62,false 37,73,36,false 71,74,70,false 74,75,73,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/70 a/30 a/4 a/73 a/35 a/14 a/44 a/34 a/8 a/60
  bookmarks:
    - row_index: 6
      token: AVxmzTrMJlihxTMCt32B3tIFHNeo9j0mTjvnuJXZMeAcsR9fNHkhtVyBzlGFM18qzTeX5YNf_9ArdB9chio4_NcSLUJv04yU3HXBO3DQXADqsqLGnzjLg48DAHMxy8XlVO_7evuusAAJ_5HNB8QytA8QImwA_880XQrdHxpzUw
    - row_index: 3
      token: AVxmFgT52A_5Uk1M43z-3ysmifsBQkcee0AmNo6JmZIUCxU9Knf-zGloB9b4_4-YSXwFVHObTKuNVGkAD9qyWWpmBVjEgzKAOkbZe63D3klQOZO6sGHPXeh-r1yfsgeL-8cHEgEESQNXlStX3QXwsUkCKIRbzQtm021abHQ
    - row_index: 0
      token: AVxmxp-ffgjX-_YVWXrPhXmnU8s3ScjjK1ry8oEGgS5bVQNnQF-1jWwNvHWgE_BI9k9fOcliRp5U5Ilo7PLoIHuWZXrbJzsT7md7DYlWQXOL
    - row_index: 9
      token: AVxm7Ks6Cy-CHUhzl-Z1fvo4STCk4plsvSdUYUJLX1jRJZzl8BYes4Wx1eL6N1Ko4FdGIpFkYt5MpF9K8FI26xIDX_3sEvPdfg2lhJ9vch9x2ict9b9xw0tRX_avyVDFk5nMaJKCaQgbbfft2uuEx1kYAFLyeqJHixnQTpu4ZqJ-
  resumed_page_size: 40
- name: seed 16
  sources:
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '2,0,1,false 3,0,2,false 4,0,3,false 5,0,4,false 8,0,7,false 9,0,8,false 10,0,9,false 15,0,14,false 16,0,15,false 1,1,0,false 6,1,5,false 7,1,6,false 11,1,10,false 12,1,11,false 13,1,12,false 14,1,13,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/2 a/3 a/4 a/5 a/8 a/9 a/10 a/15 a/16 a/1 a/6 a/7 a/11 a/12 a/13 a/14
  bookmarks:
    - row_index: 0
      token: AVxmXiHNwodWXgTfZzHmadmI-CBwRDdLef8bQzKpwE70HmS_lIwnPmCjDhE4yEpyr0ddrvWPbZcZXnFl66ESDDOuRLMj
  resumed_page_size: 40
- name: seed 17
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: true, rows: '2,0,1,true 6,0,5,false 11,0,10,true 17,0,16,true 19,0,18,true 20,0,19,true 26,0,25,true 39,0,38,true 7,1,6,false 13,1,12,true 14,1,13,true 16,1,15,true 22,1,21,false 28,1,27,false 35,1,34,true 37,1,36,false 38,1,37,true 8,2,7,true 12,2,11,false 24,2,23,false 25,2,24,true 27,2,26,false 30,2,29,true 31,2,30,false 34,2,33,true 36,2,35,false 40,2,39,true 1,3,0,false 3,3,2,true 4,3,3,false 5,3,4,true 9,3,8,false 10,3,9,false 15,3,14,true 18,3,17,false 21,3,20,true 23,3,22,true 29,3,28,false 32,3,31,false 33,3,32,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 55
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/2 a/6 a/11 a/17 a/19 a/20 a/26 a/39 a/7 a/13 a/14 a/16 a/22 a/28 a/35 a/37 a/38 a/8 a/12 a/24 a/25 a/27 a/30 a/31 a/34 a/36 a/40 a/1 a/3 a/4 a/5 a/9 a/10 a/15 a/18 a/21 a/23 a/29 a/32 a/33
  bookmarks:
    - row_index: 0
      token: AVxmsdLI1tNUXfED341_xpHXmr4WJAx4eS0ghHIQifOklJsV8G8agp9j8zGL50-Z
    - row_index: 3
      token: AVxmHFBAorgL-qPN5XvBvqyHZI-vJ0YMe9gbujOwptcg48cPz0aK6J-uxnsq_Vloo5kiNlALCI93R_zAS2MiU2Xg5aUq9ZgefcuFGxRoKqFWB7tr86C09Hu64Srz5RqsoG-4usYqx9zDzaI
    - row_index: 15
      token: AVxmuJ1MPL6Sqoyj_Liy8Z-wC0u9HxBwI49UVc5Kq3yaDSafMsuQXHzk-7vvQSMWh1c6xsFj2fyAasICACAH5LQbCOEzGF7p6HAhX7vcfqLUzJOBuosfqkJ7y2DYY9GgKHgaKPax3LSWA1jwMQw_Skc8Z1i4
    - row_index: 18
      token: AVxm52jfCmmLaF4qSzSpZk73qn95TjVBSRkppRa25qjBsgZjH86bS-ZEwm46BxCYbYg7q_Wje2JmQXR5-zdEwFisB40-jUJcUIyphRr_2UW6CxkiA2rAELlGMAVKRWmVIKCbA4TuVAlKicqjyzzrbTNy7bwDqA
    - row_index: 21
      token: AVxmpD6CoIVpS67fSzR3aMMPYG8zUJcunJFahy0E1JRs3BHm8WU731xmMbjnIlIciyg33komrhDvHQAakVqV_nnFX-3P8RTXB3Gx5wOBDBfqImcENd214P2bjIW3En832nEYfMsClmFwEzuVhFUOPuVgDmubOm_D
    - row_index: 6
      token: AVxmQWnv-DZQ9v6TYYhfDcdXC4MWfurIdWslPk8CRVg_TOdyiFbyvMyyXYzMPHnnWLcEmKY2hCvrTevE1ISJkROHU3ka1VxECkfEJ9jKKWhirCgkPPOFqVcx25la2j5oUVZv0COabN8BKgOuR7c
  resumed_page_size: 2
- name: seed 18
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: true, rows: '23,0,22,true 33,0,32,true 37,0,36,false 38,0,37,true 43,0,42,false 59,0,58,true 74,0,73,true 83,0,82,false 92,0,91,true 5,1,4,true 21,1,20,true 27,1,26,false 30,1,29,true 36,1,35,false 48,1,47,true 55,1,54,true 57,1,56,true 64,1,63,false 66,1,65,true 70,1,69,true 73,1,72,false 87,1,86,false 19,2,18,true 20,2,19,true 39,2,38,false 56,2,55,true 63,2,62,false 77,2,76,true 88,2,87,true 90,2,89,true 1,3,0,true 2,3,1,true 6,3,5,false 14,3,13,false 18,3,17,true 41,3,40,false 60,3,59,true 67,3,66,false 69,3,68,false 72,3,71,true 84,3,83,false 10,4,9,true 53,4,52,true 91,4,90,false 96,4,95,true 4,5,3,false 11,5,10,true 22,5,21,false 28,5,27,true 29,5,28,false 31,5,30,true 46,5,45,true 49,5,48,false 50,5,49,true 52,5,51,false 58,5,57,true 81,5,80,false 85,5,84,true 3,6,2,false 7,6,6,true 8,6,7,true 13,6,12,true 16,6,15,false 32,6,31,false 35,6,34,false 40,6,39,true 47,6,46,false 54,6,53,true 71,6,70,true 86,6,85,true 15,7,14,false 26,7,25,false 42,7,41,true 44,7,43,true 45,7,44,true 61,7,60,false 62,7,61,true 65,7,64,true 68,7,67,false 78,7,77,false 79,7,78,true 80,7,79,true 93,7,92,true 94,7,93,true 97,7,96,false 9,8,8,true 12,8,11,true 17,8,16,true 24,8,23,false 25,8,24,false 34,8,33,false 51,8,50,false 75,8,74,true 76,8,75,true 82,8,81,true 89,8,88,false 95,8,94,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '18,0,0,true 19,1,1,false 1,2,2,true 2,3,3,true 7,4,4,true 16,5,5,true 4,6,6,true 17,7,7,false 21,8,8,true 20,9,9,true 22,10,10,true 15,11,11,false 6,12,12,true 5,13,13,false 3,14,14,false 11,15,15,true 9,16,16,true 10,17,17,false 13,18,18,true 8,19,19,true 12,20,20,true 14,21,21,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: page, hides_offset: true, sends_short_replies: false, rows: '1,0,0,true 6,0,5,true 9,0,8,false 19,0,18,true 28,0,27,true 37,0,36,false 71,0,70,false 105,0,104,true 106,0,105,true 21,1,20,true 25,1,24,false 34,1,33,true 35,1,34,true 43,1,42,false 48,1,47,false 70,1,69,true 79,1,78,false 93,1,92,false 97,1,96,false 107,1,106,false 3,2,2,false 14,2,13,false 46,2,45,true 63,2,62,false 67,2,66,false 75,2,74,true 78,2,77,false 90,2,89,true 99,2,98,true 104,2,103,true 108,2,107,false 8,3,7,false 10,3,9,false 13,3,12,false 29,3,28,false 36,3,35,true 62,3,61,true 65,3,64,true 69,3,68,true 76,3,75,true 81,3,80,true 87,3,86,false 102,3,101,false 12,4,11,false 27,4,26,true 33,4,32,false 45,4,44,true 56,4,55,false 72,4,71,true 77,4,76,false 103,4,102,false 2,5,1,false 15,5,14,false 18,5,17,false 20,5,19,true 32,5,31,true 41,5,40,true 53,5,52,true 55,5,54,true 57,5,56,true 59,5,58,true 60,5,59,true 61,5,60,true 82,5,81,false 89,5,88,true 94,5,93,true 101,5,100,true 110,5,109,true 115,5,114,true 16,6,15,true 17,6,16,false 23,6,22,false 39,6,38,false 42,6,41,true 52,6,51,true 64,6,63,true 66,6,65,false 68,6,67,true 74,6,73,true 85,6,84,false 111,6,110,true 112,6,111,true 113,6,112,false 4,7,3,true 11,7,10,true 24,7,23,false 38,7,37,true 40,7,39,false 44,7,43,true 47,7,46,true 88,7,87,true 92,7,91,true 98,7,97,false 109,7,108,false 5,8,4,false 7,8,6,false 30,8,29,false 51,8,50,true 58,8,57,true 83,8,82,true 84,8,83,true 91,8,90,true 100,8,99,false 22,9,21,false 26,9,25,true 31,9,30,true 49,9,48,true 50,9,49,true 54,9,53,false 73,9,72,true 80,9,79,false 86,9,85,true 95,9,94,true 96,9,95,true 114,9,113,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", page: "{page}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: page, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/23 a/33 a/37 a/38 a/43 a/59 a/74 a/83 a/92 b/18 c/1 c/6 c/9 c/19 c/28 c/37 c/71 c/105 c/106 a/5 a/21 a/27 a/30 a/36 a/48 a/55 a/57 a/64 a/66 a/70 a/73 a/87 b/19 c/21 c/25 c/34 c/35 c/43 c/48 c/70 c/79 c/93 c/97 c/107 a/19 a/20 a/39 a/56 a/63 a/77 a/88 a/90 b/1 c/3 c/14 c/46 c/63 c/67 c/75 c/78 c/90 c/99 c/104 c/108 a/1 a/2 a/6 a/14 a/18 a/41 a/60 a/67 a/69 a/72 a/84 b/2 c/8 c/10 c/13 c/29 c/36 c/62 c/65 c/69 c/76 c/81 c/87 c/102 a/10 a/53 a/91 a/96 b/7 c/12 c/27 c/33 c/45 c/56 c/72 c/77 c/103 a/4 a/11 a/22 a/28 a/29 a/31 a/46 a/49 a/50 a/52 a/58 a/81 a/85 b/16 c/2 c/15 c/18 c/20 c/32 c/41 c/53 c/55 c/57 c/59 c/60 c/61 c/82 c/89 c/94 c/101 c/110 c/115 a/3 a/7 a/8 a/13 a/16 a/32 a/35 a/40 a/47 a/54 a/71 a/86 b/4 c/16 c/17 c/23 c/39 c/42 c/52 c/64 c/66 c/68 c/74 c/85 c/111 c/112 c/113 a/15 a/26 a/42 a/44 a/45 a/61 a/62 a/65 a/68 a/78 a/79 a/80 a/93 a/94 a/97 b/17 c/4 c/11 c/24 c/38 c/40 c/44 c/47 c/88 c/92 c/98 c/109 a/9 a/12 a/17 a/24 a/25 a/34 a/51 a/75 a/76 a/82 a/89 a/95 b/21 c/5 c/7 c/30 c/51 c/58 c/83 c/84 c/91 c/100 b/20 c/22 c/26 c/31 c/49 c/50 c/54 c/73 c/80 c/86 c/95 c/96 c/114 b/22 b/15 b/6 b/5 b/3 b/11 b/9 b/10 b/13 b/8 b/12 b/14
  bookmarks:
    - row_index: 40
      token: AVxm3kQlthk3jQNQiXRJAjqBKtavPekeXii1uwuU-BlHJ631pIysX7igMU4IHS59DDGOGo2HVUOFr3K2LHv7g4WomPJQt6iC5VwPqRvIGf8YxjAC2gsVodzxl58PUVOSQQoknIN0mjpSFMtScBI6zR7741Uv5w980S1bxm58xQrrKbn5EsvTvFD61mdezzTrIpZU2Ux-VmBeV1UDog9_J4eVNrS0CIPkngawT2nhMZB9_tQ8VZ_U_IyKl6Q567BOmsQBzR_63ooHZBZ7bhXISujbji2jQuk0HBtI5AFDukQzOGMb
    - row_index: 200
      token: AVxmeU75qlJ0ZN7mAPKiUOn2wWaLzI5XQrFERuZ-5xEGTBAwkfp3vFPN4NO-o02kFhpOhlf6oOjRhhRf1dmVWcVRjH3BJ5ZvxpL-P81FE3WZTIU6pjdpyyNDv5sgCagPDy3Sz5mMCG4FfSe9fJNTy6P6JDtNajld2ynqAGlzO42ZvNTjX7ybslSunGE3oQ7jYP9QrtJwUiujWNJLNjWgOJPZbv_8Fd4LNtTRICunhDwAbQ9Tl2FauT1hUg14F8g-cMeftSUBleqnIFlfsBg3LZcLhJK7Z-qj79rUQbK81pZ-z5hXqxhK9QkDJYVqCmA
    - row_index: 100
      token: AVxmrLxaLCHCEgB083z1r6GTdsl5IwJk66qVdiGklQqVlp7v2RZEO7TAohOATN3lNcBowe3O8H2Llv_uZutivP8eU5fkvSmxWW3Nkxl2eoKRXrVsySbBcXM08AM2Oglbp1UrNa272pFIA-5KwLFze9Ly6h9oNNz8MOjug_zRQz_6Etv2TdQt3Cn0ZoHMDO-KMngJq-J6Zq-BW7htO7uJ8eUyrhzy3Sp9c5t6PnXMz0ZPj8PyNq268Ip2i9JdMoCqrkGifkmH9KxrDWpqpaH-1ALdTTHYEKcUfddwsSR8dfAD_buIoxVwQfFOZlaWDfmwDBiSQTPHsmI
    - row_index: 80
      token: AVxmM-PXRFHozZCvwGYUv3MEk77p6aRWje1J5Ex5PU-STaSjfKO-TfnqR4xYesEIiZ-E9Y1iroZ2WYHulPbjQDeHNzExPABwG9fDxbl3Bq6e5OyviVikiUCJ-vz51rJgJqYvzs3gC890TyLUBOekGGspAZa9SCMNeokIAxJwzkXappp2BOHUZNHMO90xTk1xHt7GHPVzeDdyKWSigF0KfCZ75ag6UB7L7FkBVk-PembPAa_EFeEZu7yIbRcJi_nVH28vcnIDxv3MmnbPbOolUOq6Ph5hzbsnUBo6dujT4TNG8uDvJmlg-2fPidafpoa9lw
    - row_index: 160
      token: AVxm2gSIru38rkCVPbxf635vXA8X1vxgto1Rrc-dpX4gqBxw_g32xCl91OZjN20FDywiUgwYw9Bm-9LNBx7QN76v9VZFPG1b998m07Tq759ctvaxXVZV0dJfTQsOWq5__i3egM1U_AqasRn3u-193-PN_mAnw7B_Fhx4WPokckg2eY-hZSIVXxR7Hb3NW1vDWqiQDkOpWlRu9LzcxCjzaCA_m5buPM3_cdBDXKhLJrHag4yO9ifPpFHyKppJL14IUy2dx8nAvcdGSveP8DEkfbWepz27dSDkSXdxg7wzwdLHqqGGOKI3Nw6p_VIeXeccFfqoQacxvU_7vHgNDQh3dKJc9UnHwN6lU1c
    - row_index: 20
      token: AVxm2g3LWs3A4ArMLTvNYPscbVinY4vgCDaXeql0c5gduiwiPYW93BWgNDwJKyPJu36bICrlNXOZ-k7AKtlsx0OkWJK_yjFlAEYP23WoS_sENSW67eNHy9KG1Q9-BYN_05_V9vAemttx8CdnE1vgwEtX5zS0-1Dm1QNO67LzOvF2BgW68B01agTaIDHC-pS3kalyHEK_x5vunKB3a8WGw_OXIoT4c4IXOVmwwXxPyuiB2_kWt-b-Jmtf0Ey_u6J6Q7XdNKc7_v1pKNxLeIiZfNzdZTkYYM8LxOF5kaWbPQ
  resumed_page_size: 40
- name: seed 19
  sources:
    - model: {paging: offset, hides_offset: true, sends_short_replies: false, rows: '28,0,27,true 5,1,4,true 44,2,43,true 42,3,41,true 72,4,71,true 76,5,75,true 74,6,73,true 19,7,18,true 40,8,39,true 56,9,55,true 47,10,46,true 23,11,22,true 75,12,74,true 8,13,7,true 65,14,64,true 3,15,2,true 38,16,37,true 21,17,20,true 6,18,5,true 62,19,61,true 35,20,34,true 39,21,38,true 63,22,62,true 37,23,36,true 60,24,59,true 57,25,56,true 70,26,69,true 15,27,14,true 69,28,68,true 31,29,30,true 33,30,32,true 66,31,65,true 22,32,21,true 4,33,3,true 30,34,29,true 50,35,49,true 32,36,31,true 25,37,24,true 73,38,72,true 54,39,53,true 12,40,11,true 34,41,33,true 48,42,47,true 71,43,70,true 26,44,25,true 46,45,45,true 51,46,50,true 11,47,10,true 14,48,13,true 29,49,28,true 55,50,54,true 77,51,76,true 53,52,52,true 18,53,17,true 27,54,26,true 9,55,8,true 7,56,6,true 10,57,9,true 13,58,12,true 41,59,40,true 2,60,1,true 17,61,16,true 20,62,19,true 67,63,66,true 43,64,42,true 1,65,0,true 58,66,57,true 45,67,44,true 61,68,60,true 52,69,51,true 68,70,67,true 24,71,23,true 64,72,63,true 36,73,35,true 16,74,15,true 59,75,58,true 49,76,48,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 2
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '94,0,93,true 50,1,49,true 88,2,87,true 70,3,69,true 69,4,68,true 39,5,38,true 33,6,32,true 89,7,88,true 64,8,63,true 13,9,12,true 41,10,40,true 1,11,0,true 11,12,10,true 40,13,39,true 26,14,25,true 25,15,24,true 12,16,11,true 46,17,45,true 21,18,20,true 49,19,48,true 61,20,60,true 51,21,50,true 54,22,53,true 73,23,72,true 87,24,86,true 31,25,30,true 4,26,3,true 5,27,4,true 62,28,61,true 97,29,96,true 68,30,67,true 59,31,58,true 74,32,73,true 77,33,76,true 15,34,14,true 47,35,46,true 53,36,52,true 24,37,23,true 22,38,21,true 65,39,64,true 91,40,90,true 76,41,75,true 55,42,54,true 78,43,77,true 56,44,55,true 27,45,26,true 66,46,65,true 60,47,59,true 58,48,57,true 48,49,47,true 37,50,36,true 72,51,71,true 71,52,70,true 3,53,2,true 30,54,29,true 16,55,15,true 7,56,6,true 63,57,62,true 52,58,51,true 90,59,89,true 36,60,35,true 79,61,78,true 14,62,13,true 6,63,5,true 67,64,66,true 80,65,79,true 20,66,19,true 35,67,34,true 75,68,74,true 18,69,17,true 57,70,56,true 92,71,91,true 28,72,27,true 96,73,95,true 81,74,80,true 29,75,28,true 44,76,43,true 93,77,92,true 84,78,83,true 82,79,81,true 17,80,16,true 83,81,82,true 86,82,85,true 98,83,97,true 2,84,1,true 45,85,44,true 95,86,94,true 43,87,42,true 38,88,37,true 9,89,8,true 10,90,9,true 32,91,31,true 23,92,22,true 34,93,33,true 8,94,7,true 42,95,41,true 19,96,18,true 85,97,84,true'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 50
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: none}}
    - model: {paging: offset, hides_offset: false, sends_short_replies: false, rows: '23,0,22,false 37,0,36,true 14,1,13,false 21,1,20,true 6,2,5,false 16,3,15,false 38,3,37,false 12,4,11,false 15,4,14,false 32,4,31,false 4,5,3,false 27,5,26,true 28,5,27,false 30,5,29,false 36,5,35,false 8,6,7,true 33,6,32,false 35,6,34,false 2,7,1,false 7,7,6,false 18,7,17,true 26,7,25,false 19,8,18,false 20,8,19,false 22,9,21,true 25,9,24,false 29,9,28,false 31,9,30,false 1,10,0,false 5,10,4,false 9,10,8,false 17,10,16,false 24,10,23,false 3,11,2,false 34,11,33,false 10,12,9,false 11,12,10,false 13,12,12,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", offset: "{offset}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: offset, has_more: more}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 24
        max_row_bytes: 1048576
        sortable: true
        fields:
            tag: {type: keyword}
            time: {type: time}
        warm_connections: 0
  rows: a/28 b/94 c/23 a/5 a/44 a/42 a/72 a/76 a/74 a/19 a/40 a/56 a/47 a/23 a/75 a/8 a/65 a/3 b/50 b/88 b/70 b/69 b/39 b/33 b/89 b/64 b/13 b/41 c/37 c/14 c/21 c/6 c/16 c/38 c/12 c/15 c/32 c/4 c/27 c/28 c/30 c/36 c/8 a/38 a/21 a/6 a/62 a/35 a/39 a/63 a/37 a/60 a/57 b/1 b/11 b/40 b/26 b/25 b/12 b/46 b/21 b/49 b/61 c/33 c/35 c/2 c/7 c/18 c/26 c/19 c/20 c/22 c/25 a/70 a/15 a/69 a/31 a/33 a/66 b/51 b/54 b/73 b/87 b/31 b/4 b/5 b/62 b/97 b/68 c/29 c/31 c/1 c/5 c/9 c/17 a/22 a/4 a/30 a/50 a/32 a/25 a/73 a/54 a/12 a/34 b/59 b/74 b/77 b/15 b/47 b/53 b/24 b/22 b/65 b/91 c/24 c/3 c/34 c/10 c/11 c/13 a/48 a/71 a/26 a/46 a/51 a/11 b/76 b/55 b/78 b/56 b/27 b/66 b/60 b/58 b/48 b/37 a/14 a/29 a/55 a/77 a/53 a/18 a/27 a/9 a/7 a/10 b/72 b/71 b/3 b/30 b/16 b/7 b/63 b/52 b/90 b/36 a/13 a/41 a/2 a/17 a/20 a/67 b/79 b/14 b/6 b/67 b/80 b/20 b/35 b/75 b/18 b/57 a/43 a/1 a/58 a/45 a/61 a/52 a/68 a/24 a/64 a/36 b/92 b/28 b/96 b/81 b/29 b/44 b/93 b/84 b/82 b/17 a/16 a/59 a/49 b/83 b/86 b/98 b/2 b/45 b/95 b/43 b/38 b/9 b/10 b/32 b/23 b/34 b/8 b/42 b/19 b/85
  bookmarks:
    - row_index: 140
      token: AVxmNv5KcTspku1BfjHvFZK9zoOSyT95-3pIjXUy8GvC0pMi6M7L67he7sd4J9kt7waQVmEQIZsDX8tKBHWMPsXyIcjrQYB2HlS_G3eurttcx1RBU81ma1pyTUI_2Y3ntJ5jEob3oRsuBp6mvkiFGXUmptMS7q4fZ0kbXO9ohYuCAv7KJLQvS4gMH_4SP7Dvu114PgWfAYhP5NmWGxuQrei8cYSookPhTNYMr4afDMP6jyi7j8lMczCD6yi0dPo2ZyvnrHLzFg
    - row_index: 100
      token: AVxme441PsgDwJ3BG1D7SOHEUwA_LC3BjODq8U2VTxDrQ-ukfWIrlCUAMgJA_9kBK2f_YDBLQQZ93TtFZXdRixOnCrX2D5cNVmN9ZojzjKs3v1MOvN1GuDBm5SVekjkoqMqfIC3OzwouBJWOB8x23uYYcEnJ6GYZqylifmoIQ_oBhAyELLK5ZlINcDk1hzWfssZ6_Z9_unEbyjQZ3pIIZ0rR1o-N8giw-a6FyjjKj-Qp7ekdpsQSseUI_1m3Qi3vZM2wEiA_Zdx1LwgretriiSNiYYWo5CF0tABPbnbmBUZONnlJMlVKgxNie2Tb1McSKZeVVj1ZOO2lXg
    - row_index: 120
      token: AVxmQVA3WSIjFrM3ezIsd5tIrs1SpsNYYBBtc5s7n5lBpChzL4AbpDS8qTUM8avwDaLXr1ErzADEeGoR_nIqQ-Q3Ac9uZIlvdnm9YeHNkEPhDXtmvSMbGjZh21kpPnMuFlLtERRsVL1HF6Vuq2I7XUmmQOvl5O7KtOT0J9I0NvcPa-h1ovtcVlXB8QleHpAyWCsK_noqxCSgvj6bCLMagRGt5Zfzvf_LnvedyI9X4IHLYQhKFpEug09rMps_0qTNBdSXI7HaxiLjlaQoLs4V02uz7cQYuWtZVdDmiAnhD7lpzINT9ZbuWaT7Ticz-2kriMt_WSFjUg15x0t2wG3McOHS7V0
    - row_index: 40
      token: AVxmTn-mW32y2f_D75rFcfvfgCZbaZnnssCkAbdyWWDCTKhrtkxYNNePG7-jnBeM3bjBwOK-INzETFr4G4h9RM93LODAfLUu2NSE5moKe2-iyE6g6QhAHG_PrLYdTg10z_AEAPVuJc0xgosWfsF_uTQi8W8wCAE4sodWfJM4MW900TbX3fOh2p9qEOhO5qL2O4Yx1_ySIt-KXQnjTTyZpHmGUjpXjzGsoFADelag5ffp4gtEOnwvGUnSUPFbjbCw1ZVL2oEcaSQ3KycJVXXt3inRNEM2zhyXXBXV
    - row_index: 160
      token: AVxm4DIGzqWMXqbIaHnJz-nHn1woUtNTyqR_NM--3OkgwN9paqWVX1r26QZWIUu3veRtFJhI18EZ7uybqSpA-b3wJUR_LXB3tr7TF6bXkX0GLhqpzvqEup5NdCwr9JYUPhA-tBSd88pzpJXwml2tQKzh07BinS3Lrat5VioOgbicLyEKNyJhU_4jckyto2GofSyaktx0IRj5aEGyowzLTJo7xCBjnDkKE8LrbVv-wBvB6ajBlfi1k8_oiuWBSUgJ6otsInDBjt5DCAkEeew50xo
    - row_index: 0
      token: AVxm9-DEZvLyAuu78C3vnr1JBbueiMZdBc3Cnnpzu7A3PJ2lqBsdV-yYLavvucRVpiApHQ5uNp2RqggjhGy1WmoEXwI
  resumed_page_size: 2
- name: seed 20
  sources:
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '4,0,3,false 75,1,74,false 61,2,60,false 33,3,32,false 46,4,45,false 55,5,54,false 53,6,52,false 5,7,4,false 71,8,70,true 64,9,63,false 78,10,77,false 8,11,7,false 76,12,75,true 28,13,27,false 48,14,47,true 73,15,72,true 18,16,17,false 80,17,79,false 42,18,41,true 74,19,73,false 24,20,23,false 1,21,0,false 52,22,51,false 35,23,34,false 45,24,44,false 2,25,1,false 6,26,5,true 50,27,49,false 21,28,20,false 19,29,18,true 44,30,43,false 65,31,64,false 63,32,62,false 77,33,76,true 60,34,59,false 72,35,71,false 10,36,9,false 17,37,16,false 49,38,48,false 66,39,65,false 68,40,67,true 26,41,25,false 20,42,19,true 7,43,6,false 67,44,66,false 23,45,22,true 30,46,29,false 57,47,56,false 31,48,30,false 14,49,13,false 81,50,80,false 9,51,8,false 34,52,33,false 58,53,57,false 15,54,14,false 36,55,35,false 32,56,31,true 11,57,10,false 47,58,46,false 25,59,24,false 82,60,81,false 12,61,11,true 69,62,68,false 22,63,21,false 83,64,82,false 41,65,40,false 54,66,53,false 70,67,69,true 59,68,58,false 27,69,26,false 79,70,78,false 29,71,28,false 38,72,37,true 43,73,42,false 3,74,2,false 56,75,55,false 16,76,15,false 40,77,39,false 39,78,38,false 37,79,36,true 51,80,50,false 62,81,61,false 13,82,12,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '12,0,11,false 7,1,6,false 23,2,22,false 30,3,29,true 6,4,5,false 16,5,15,false 27,6,26,false 18,7,17,false 1,8,0,true 10,9,9,false 21,10,20,false 35,11,34,false 28,12,27,false 25,13,24,false 20,14,19,false 2,15,1,false 26,16,25,false 13,17,12,false 22,18,21,true 11,19,10,false 14,20,13,false 33,21,32,false 19,22,18,true 4,23,3,false 17,24,16,true 5,25,4,false 32,26,31,false 9,27,8,false 3,28,2,false 24,29,23,false 8,30,7,false 15,31,14,false 34,32,33,false 31,33,30,false 29,34,28,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 5
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: true}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
    - model: {paging: cursor, hides_offset: true, sends_short_replies: false, rows: '1,0,0,true 17,1,16,true 36,2,35,true 18,3,17,true 20,4,19,false 21,5,20,true 10,6,9,true 25,7,24,true 32,8,31,false 29,9,28,true 26,10,25,false 24,11,23,true 2,12,1,false 4,13,3,true 34,14,33,true 14,15,13,true 5,16,4,true 6,17,5,false 33,18,32,true 9,19,8,true 27,20,26,true 22,21,21,true 35,22,34,true 13,23,12,true 30,24,29,true 28,25,27,true 8,26,7,true 23,27,22,false 7,28,6,false 15,29,14,true 12,30,11,false 11,31,10,false 16,32,15,true 19,33,18,false 3,34,2,false 31,35,30,true 37,36,36,false'}
      entry: |
        name: mail
        type: rest
        url: http://server.invalid
        max_page_size: 20
        orders: {source: asc, oldest: asc, newest: desc}
        request: {path: /rows, query: {limit: "{limit}", order: "{order}", cursor: "{cursor}", from: "{time.from}", to: "{time.to}"}}
        paging: {type: cursor, has_more: more, next: next, variable_limit: false}
        response: {rows: rows}
        fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
  rows: a/4 b/12 c/1 a/75 a/61 a/33 a/46 a/55 a/53 a/5 a/71 a/64 a/78 b/7 b/23 b/30 b/6 b/16 b/27 b/18 b/1 b/10 b/21 c/17 c/36 c/18 c/20 c/21 c/10 c/25 c/32 c/29 a/8 a/76 a/28 a/48 a/73 a/18 a/80 a/42 a/74 a/24 b/35 b/28 b/25 b/20 b/2 b/26 b/13 b/22 b/11 b/14 c/26 c/24 c/2 c/4 c/34 c/14 c/5 c/6 c/33 c/9 a/1 a/52 a/35 a/45 a/2 a/6 a/50 a/21 a/19 a/44 b/33 b/19 b/4 b/17 b/5 b/32 b/9 b/3 b/24 b/8 c/27 c/22 c/35 c/13 c/30 c/28 c/8 c/23 c/7 c/15 a/65 a/63 a/77 a/60 a/72 a/10 a/17 a/49 a/66 a/68 b/15 b/34 b/31 b/29 c/12 c/11 c/16 c/19 c/3 c/31 c/37 a/26 a/20 a/7 a/67 a/23 a/30 a/57 a/31 a/14 a/81 a/9 a/34 a/58 a/15 a/36 a/32 a/11 a/47 a/25 a/82 a/12 a/69 a/22 a/83 a/41 a/54 a/70 a/59 a/27 a/79 a/29 a/38 a/43 a/3 a/56 a/16 a/40 a/39 a/37 a/51 a/62 a/13
  bookmarks:
    - row_index: 80
      token: AVxmKCD_hxIdSvoOz0hxSRlPqpJr9kEDgyARkVYhKVwofexPO1tqMgyZTYcQ9WNrykWAHgE1pGpdKuSI24pVCpo5slruFu8Biq9LFmqs1Q2o-A9PbvjEaWm6j4Ipl1ybspgVbuLQBuIraOX2zm3MPe9-bYrlGVMEeyd2VZys1N-iC7BgY-Ih8nGUp7WLIBuoVvsEcTvgCia7QrNO6dn3a5CFduwEdyHsX9EN1nwl_3IxjsSGkXQKoaK9EsJMDmKGAzECG3k
    - row_index: 40
      token: AVxmyVR4cTK9NBCNbv1087KTIpVVV1eFslGJUlNKR0dcI32YCiVerG3uoBKpZHNaSGJ3K1FkKZgfB5tAQRNaaR3lBoC_f8gM8dauZKr0XGRxo9bKVSb-toV0PWoMh8bjp9FSARVGJ0Fwo4gz_SQ8hO5sLszVAl-qVIqROvG4h3dUMQXsaxL0VkLhpgg4kLO2F4Ja8C5WhlXS1oQvaM8vUGnPxzWz51VwYbc
    - row_index: 100
      token: AVxmjN37iJaQBhKjqUQcWZvzhPUqQ-L8R70cSHpbp_kteGC2JP6R7-iOG-_P7_9sZfrA5FqJfCor3sllR2YvQPeYlWCjlCrXNcvUIfW8BwXwOTHAxNCsVt_4ORJ5iy6vM5Cpx9N_LWIoaULah_g4Y-O8NgIS9bp66VogGz8bE_la9lg08zxpQFPwnJx8-LosfUCD6XPcHCdw_zG9sNBhNIoB7J7OMHsQ-DRQz_26VDXcQODgCystcK0ZH3158zw24LoP-gIQlZpcqsnPsB6H
    - row_index: 20
      token: AVxmM2zyVv0O6jVorBTB-iOX2p-bf-oqb3T27xwlkYdK7KiTseXHMR7GdBcK180hwFQujBJq_n8Rd2amPoYs6CKm6oRDFpUq_uLdmQYBbEyd9hx7qpH2K_jHy2VpHdzUGog6vRa3HXPjR5x3GDqtyhpdDz8yyTkgwOT87CsVtQeKInYTd4IANKunEcMwciKmJH64kQB2W_Q
    - row_index: 60
      token: AVxmUMJqXUV9zoUPNO69zEfQKYA0twYLOg3iJJqDE2sMS8yUxxczyKuyTSqhRLV_g4NPSf8Zm6BRve8skBdrApbE7cgpHkYWGw-pNiOgCJHV1l5cp1bct6W636nl6IJ1sUz-AdiEyU0yT3aWTIqc5GuTMUDC1EFDsT7UwEDG1k_bC9xq81gam_GJ5Lit8R7tuwgyjcrJUYbFrdZJUjW7xm0ONhZ_-BdU5xHXMRZWF3Ok3_To
    - row_index: 140
      token: AVxmykfWhRxFsexNaG2WJe2SbbmIzlB-o2c40qu74lIcka1N55UavqgKpc_o5DLGe8gwqH8YBsIdmUOP8FGxGupdEs2mmA5Fs4IPvgYUue5v_tUDCMZAoDqemiH-SN26t2tpiw_k3NSwcHkYABQ_O4WviSWR_gZ4X5WJCOZioaNc3ziMwns
  resumed_page_size: 2
